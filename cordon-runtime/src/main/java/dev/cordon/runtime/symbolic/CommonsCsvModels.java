package dev.cordon.runtime.symbolic;

import dev.cordon.analysis.rewrite.Model;
import dev.cordon.analysis.rewrite.Model.Use;
import java.io.IOException;
import java.io.Reader;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * Models of Commons CSV. In place of a withheld line, the real parser reads the line's column indexes, and a record's
 * {@code get} turns an index into the field. Any other use of such a record defers the row.
 */
public final class CommonsCsvModels {
    private static final String PARSER = "org/apache/commons/csv/CSVParser";

    private CommonsCsvModels() {}

    @Model(owners = PARSER, use = Use.EVERY_CALL)
    public static CSVParser parse(String text, CSVFormat format) throws IOException {
        return StringModels.findWithheldTerm(text) != null
                ? parse(format, new SymbolicReader(text))
                : CSVParser.parse(Guards.materialize(text), format);
    }

    @Model(owners = PARSER, use = Use.EVERY_CALL)
    public static CSVParser parse(Reader reader, CSVFormat format) throws IOException {
        return parse(format, reader);
    }

    @Model(owners = PARSER, name = "<init>", use = Use.EVERY_CALL)
    public static CSVParser createParser(Reader reader, CSVFormat format) throws IOException {
        return parse(Objects.requireNonNull(format, "format"), reader);
    }

    @Model(use = Use.EVERY_CALL)
    public static CSVParser parse(CSVFormat format, Reader reader) throws IOException {
        if (!(SymbolicReader.takeWithheldText(reader) instanceof String text)) {
            return format.parse(reader);
        }
        if (!(Placeholders.findTerm(text) instanceof LineTerm line) || !followsColumns(format, line)) {
            throw RowScope.deferCurrentRow();
        }
        if (format.getEscapeCharacter() instanceof Character escape
                && line.test(TextTest.CONTAINS, escape.toString(), 0)) {
            throw RowScope.deferCurrentRow();
        }
        String indexes = IntStream.range(0, line.scope.shape.columnCount)
                .mapToObj(index -> LineOutline.GAP + Integer.toString(index))
                .collect(Collectors.joining(format.getDelimiterString()));
        CSVParser parser = CSVParser.parse(indexes, format);
        Containers.markRow(line.scope);
        ContainerState.getState(line.scope).csvFormats.put(parser, format);
        return parser;
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable String get(CSVRecord record, int index) {
        return resolveField(record, record.get(index));
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable String get(CSVRecord record, String name) {
        return resolveField(record, record.get(Guards.materialize(name)));
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable String get(CSVRecord record, Enum<?> name) {
        return resolveField(record, record.get(name));
    }

    private static boolean followsColumns(CSVFormat format, LineTerm line) {
        String[] header = format.getHeader();
        return line.firstColumnIndex == 0
                && line.scope.shape.columnCount > 1
                && format.getDelimiterString().equals(Character.toString(line.scope.shape.delimiter))
                && (Objects.equals(format.getQuoteCharacter(), '"')
                        || (format.getQuoteCharacter() == null && line.lacksQuotes()))
                && (header == null || header.length > 0)
                && format.getNullString() == null
                && format.getQuoteMode() != QuoteMode.ALL_NON_NULL
                && format.getQuoteMode() != QuoteMode.NON_NUMERIC
                && !format.getTrailingDelimiter()
                && (!format.getIgnoreSurroundingSpaces() || line.scope.shape.delimiter > ' ')
                && (format.getCommentMarker() == null
                        || !line.test(
                                TextTest.STARTS_WITH, format.getCommentMarker().toString(), 0));
    }

    private static @Nullable String resolveField(CSVRecord record, @Nullable String value) {
        if (value == null
                || !(RowScope.findCurrent() instanceof RowScope scope)
                || !(ContainerState.getState(scope).csvFormats.get(record.getParser()) instanceof CSVFormat format)) {
            return value;
        }
        FieldTerm field = scope.getField(Integer.parseInt(value.substring(1)));
        if (format.getIgnoreSurroundingSpaces() && field.test(TextTest.HAS_OUTER_WHITESPACE, "", 0)) {
            throw scope.deferRow(null);
        }
        String unquoted = field.transform(Transform.UNQUOTE);
        return format.getTrim() ? StringModels.trim(unquoted) : unquoted;
    }
}
