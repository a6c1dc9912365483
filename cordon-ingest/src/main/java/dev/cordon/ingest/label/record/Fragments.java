package dev.cordon.ingest.label.record;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Assigns the pieces of a malformed record to the columns that they may belong to. */
public final class Fragments {
    /** The column of a piece that belongs to none, and so is sensitive. */
    static final int NO_COLUMN = -1;

    private static final int MAX_JOINED_FIELDS = 16;
    /** Bounds the total length of the inner objects that are read, as a multiple of their line's length. */
    private static final long MAX_LINE_READS = 64;

    /** The group is the object's spelling of a quote, which each level of escaping by backslashes or by doubling lengthens. */
    private static final Pattern JSON_OBJECT_START = Pattern.compile("\\{(?:\\s|\\\\++[nrt])*+(?<quote>\\\\*+\"++)");

    private static final Pattern JSON_STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");

    /** A string, which may lack its closing quote, or a bare word. */
    private static final Pattern JSON_VALUE =
            Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\\\\?(\")?|[^\"{}\\[\\],\\t]++");

    /** The start of an object whose first name has its quotes escaped by backslashes, or by doubling as in CSV. */
    private static final Pattern ESCAPED_OBJECT =
            Pattern.compile("[^{]*+\\{\\s*+(?:(?<backslash>\\\\++\"[^\"]*+(?<=\\\\)\")|\"{2,}+[^\":]++\"\")");

    /** The start of an object whose first name is not spelled as in JSON. */
    private static final Pattern PRINTED_OBJECT = Pattern.compile("[^{\"]*+\\{\\s*+(?:[^\"\\s]|\"[^\"]*+\"\\s*+=)");

    /** The start of a later line of such an object. An unquoted name is indented, unlike the level of a log line. */
    private static final Pattern PRINTED_MEMBER =
            Pattern.compile("(?:\\s*+[bu]?'[^']*+'|\\s++:?\\w++)\\s*+[:=]|\\s*+\"[^\"]*+\"\\s*+=");

    private static final Pattern CONSTRUCTOR = Pattern.compile("\\A\\s*+[\\w.]++\\((?=\\w++=)");
    private static final Pattern ALTERNATIVE_QUOTE = Pattern.compile("&quot;|&#34;|[“”]");
    private static final Pattern PRINTED_TOKEN = Pattern.compile(
            "(?:\\b[bu])?"
                    + "(?:'(?<single>(?:[^'\\\\]++|\\\\.)*+)'(?!\\w)|\"(?<double>(?:[^\"\\\\]++|\\\\.)*+)\")(?<colon>\\s*+(?::|=>))?"
                    + "|(?:\\A|(?<=[{,]))\\s*+:?(?<name>[A-Za-z_]\\w*+)\\s*+(?::|=>?)|\\b(?<long>\\d++)L\\b|\\b(?:None|nil)\\b");
    private static final Pattern NAME_END = Pattern.compile("(?<!\\\\)\"[\\s,\"]{0,3}:");
    private static final Pattern BEFORE_NAME = Pattern.compile("(?s).*(?:,(?=\\s*\")|\\{)");

    /**
     * @param isCertain false when the text may be only a part of a field, or belong to another column
     * @param isMapKey whether the text is the name of a member that is nested in the column
     */
    public record Fragment(String text, int column, boolean isCertain, boolean isMapKey) {
        Fragment(String text, int column, boolean isCertain) {
            this(text, column, isCertain, false);
        }
    }

    private Fragments() {}

    /**
     * Assumes one defect: the fields before it are aligned with the first columns, and those after it with the last.
     * Every position of the defect under which the most fields have a shape of their column counts.
     */
    public static Set<Fragment> alignFields(RecordParser line, int columnCount, ColumnShapes shapes) {
        int fieldCount = line.getFieldCount();
        int shift = columnCount - fieldCount;
        int surplus = Math.max(0, -shift);
        int[] fieldShapes = IntStream.range(0, fieldCount)
                .map(field -> ColumnShapes.computeShape(line, field))
                .toArray();
        // Under position p, the fields before p keep their index, and those from p + surplus on are shifted.
        int[] scores = new int[fieldCount - surplus + 1];
        int bestScore = 0;
        for (int position = 1; position < scores.length; position++) {
            int field = position - 1;
            scores[position] = scores[field]
                    + (shapes.hasShape(field, fieldShapes[field]) ? 1 : 0)
                    - (shapes.hasShape(field + surplus + shift, fieldShapes[field + surplus]) ? 1 : 0);
            bestScore = Math.max(bestScore, scores[position]);
        }
        int threshold = bestScore;
        int[] positions = IntStream.range(0, scores.length)
                .filter(position -> scores[position] == threshold)
                .toArray();
        int first = positions[0];
        int last = positions[positions.length - 1];
        Set<Fragment> fragments = new LinkedHashSet<>();
        for (int field = 0; field < fieldCount; field++) {
            String text = line.getFieldText(field);
            boolean isLast = field == fieldCount - 1;
            if (field < last) {
                fragments.add(new Fragment(text, field, shift == 0 || (field < first && !isLast)));
            }
            if (field >= first + surplus) {
                fragments.add(new Fragment(text, field + shift, shift == 0 || (field > last + surplus && !isLast)));
            }
            // Between two defects, a field is shifted by only a part of the surplus.
            for (int column = Math.max(0, field + shift + 1);
                    column < Math.min(field, columnCount) && surplus <= MAX_JOINED_FIELDS;
                    column++) {
                if (ColumnShapes.isStructured(fieldShapes[field]) && shapes.hasShape(column, fieldShapes[field])) {
                    fragments.add(new Fragment(text, column, false));
                    if (column > 0) {
                        fragments.add(new Fragment(joinFields(line, column - 1, field - 1), column - 1, false));
                    }
                }
            }
            boolean fitsNoColumn = !(field < last && shapes.hasShape(field, fieldShapes[field]))
                    && !(field >= first + surplus && shapes.hasShape(field + shift, fieldShapes[field]));
            // Away from the defect, such a field shows that the record has another one.
            if (fitsNoColumn && shift != 0 && (field < first - 1 || field > last + surplus)) {
                fragments.add(new Fragment(text, NO_COLUMN, false));
            }
        }
        for (int position : surplus > 0 && surplus <= MAX_JOINED_FIELDS ? positions : new int[0]) {
            for (int column = Math.max(0, position - 1); column <= Math.min(position, columnCount - 1); column++) {
                fragments.add(new Fragment(joinFields(line, column, column + surplus), column, false));
            }
        }
        return fragments;
    }

    /**
     * If {@code fragment} is a field of {@code line}, returns it without the fields that an unclosed quote may have appended:
     * as many as the line lacks. Returns nothing if those do not have the shapes of their columns.
     */
    public static Optional<Fragment> removeJoinedFields(
            Fragment fragment, RecordParser line, Schema schema, ColumnShapes shapes) {
        int missingCount = schema.getColumnCount() - line.getFieldCount();
        int field = IntStream.of(fragment.column(), fragment.column() - missingCount)
                .filter(index -> index >= 0
                        && index < line.getFieldCount()
                        && line.getFieldText(index).equals(fragment.text()))
                .findFirst()
                .orElse(-1);
        if (field < 0 || fragment.text().strip().lines().count() > 1) {
            return Optional.empty();
        }
        String delimiter = Character.toString(schema.getDelimiter());
        List<String> parts = Splitter.on(delimiter).splitToList(fragment.text().strip());
        int keptCount = parts.size() - missingCount;
        if (keptCount < 1 || keptCount >= parts.size()) {
            return Optional.of(fragment);
        }
        long misfitCount = IntStream.range(keptCount, parts.size())
                .filter(index ->
                        !shapes.hasShape(field + 1 + index - keptCount, ColumnShapes.computeShape(parts.get(index))))
                .count();
        return misfitCount > 1
                ? Optional.empty()
                : Optional.of(new Fragment(
                        String.join(delimiter, parts.subList(0, keptCount)), fragment.column(), fragment.isCertain()));
    }

    private static String joinFields(RecordParser line, int firstField, int lastField) {
        return CharMatcher.is(',')
                .trimFrom(IntStream.rangeClosed(firstField, lastField)
                        .mapToObj(line::getFieldText)
                        .collect(Collectors.joining(",")));
    }

    /**
     * Gives the syntax of JSON to an object that was escaped, or that a program printed in its own notation.
     *
     * @param mayStartWithMember whether {@code line} may be a later line of a printed object
     */
    private static String restoreObject(String line, boolean mayStartWithMember) {
        String content = line.strip();
        Matcher escaped = ESCAPED_OBJECT.matcher(content);
        boolean isEscaped = escaped.lookingAt();
        boolean isQuoted =
                (isEscaped || content.startsWith("\"{")) && content.startsWith("\"") && content.endsWith("\"");
        if (isEscaped || isQuoted) {
            String inner = isQuoted ? content.substring(1, content.length() - 1) : content;
            // Each pass halves the escapes of the first name, which bounds the recursion.
            String decoded = isEscaped && escaped.group("backslash") == null
                    ? inner.replace("\"\"", "\"")
                    : inner.replaceAll("\\\\([\"\\\\])", "$1");
            return restoreObject(decoded, mayStartWithMember);
        }
        return PRINTED_OBJECT.matcher(content).lookingAt()
                        || (mayStartWithMember && PRINTED_MEMBER.matcher(line).lookingAt())
                ? PRINTED_TOKEN.matcher(content).replaceAll(token -> Matcher.quoteReplacement(formatJsonToken(token)))
                : line;
    }

    private static String formatJsonToken(MatchResult token) {
        String colon = token.group("colon") != null || token.group("name") != null ? ":" : "";
        if (token.group("single") instanceof String text) {
            return '"' + text.replace('"', '\'') + '"' + colon;
        }
        return Stream.of("double", "name")
                .map(token::group)
                .filter(Objects::nonNull)
                .findFirst()
                .map(text -> '"' + text + '"' + colon)
                .orElse(Objects.requireNonNullElse(token.group("long"), "null"));
    }

    /** Reads the members of a line that is not valid JSON. */
    public static List<Fragment> readMembers(String malformedLine, Schema schema) {
        String quoted = malformedLine.contains("\"")
                ? malformedLine
                : ALTERNATIVE_QUOTE.matcher(malformedLine).replaceAll("\"");
        String line = restoreObject(CONSTRUCTOR.matcher(quoted).replaceFirst("{"), true);
        // The text before the first brace may instead be an envelope, and the object after it the record.
        return Stream.of(line, quoted.contains("{") ? restoreObject(quoted, false) : line)
                .distinct()
                .flatMap(candidate -> splitMembers(candidate, schema).stream())
                .distinct()
                .toList();
    }

    /** Returns the columns' members of each object within {@code line} that has the subject column, as a record in an envelope has. */
    public static List<List<Fragment>> readEnvelopedRecords(String line, Schema schema) {
        List<List<Fragment>> enveloped = new ArrayList<>();
        int start = line.indexOf('{');
        long remainingLength = MAX_LINE_READS * line.length();
        while (remainingLength > 0 && (start = line.indexOf('{', start + 1)) >= 0) {
            int end = findObjectEnd(line, start);
            remainingLength -= end - start;
            List<Fragment> members = readMembers(line.substring(start, end), schema).stream()
                    .filter(member -> member.column() != NO_COLUMN && !member.isMapKey())
                    .toList();
            if (members.stream().anyMatch(member -> member.column() == schema.getSubjectColumn())) {
                enveloped.add(members);
            }
        }
        return enveloped;
    }

    /** Returns the index after the brace that closes the one at {@code start}, or the length of {@code line}. */
    private static int findObjectEnd(String line, int start) {
        Matcher object = JSON_OBJECT_START.matcher(line).region(start, line.length());
        String quote = object.lookingAt() ? object.group("quote") : "";
        // One more backslash than the quote has spells a backslash of the object.
        String backslash = "\\".repeat(quote.indexOf('"') + 1);
        boolean isInString = false;
        int end = start + 1;
        for (int depth = 1; depth > 0 && end < line.length(); ) {
            if (!quote.isEmpty() && line.startsWith(quote, end)) {
                isInString = !isInString;
                end += quote.length();
            } else if (isInString && line.startsWith(backslash, end)) {
                end += backslash.length();
                end += line.startsWith(quote, end)
                        ? quote.length()
                        : line.startsWith(backslash, end) ? backslash.length() : 1;
            } else {
                char character = line.charAt(end++);
                depth += isInString ? 0 : character == '{' ? 1 : character == '}' ? -1 : 0;
            }
        }
        return Math.min(end, line.length());
    }

    /** Cuts {@code line} at each name, so a stray quote spoils one member. */
    private static List<Fragment> splitMembers(String line, Schema schema) {
        List<Fragment> fragments = new ArrayList<>();
        int column = NO_COLUMN;
        int parentColumn = NO_COLUMN;
        int start = 0;
        int depth = 0;
        for (Matcher nameEnd = NAME_END.matcher(line); nameEnd.find(); start = nameEnd.end()) {
            Matcher beforeName = BEFORE_NAME.matcher(line).region(start, nameEnd.start());
            int nameStart = beforeName.lookingAt() ? beforeName.end() : nameEnd.start();
            String values = line.substring(start, nameStart);
            addValues(values, column, schema, fragments);
            String syntax = JSON_STRING.matcher(values).replaceAll("");
            depth += CharMatcher.is('{').countIn(syntax) - CharMatcher.is('}').countIn(syntax);
            String name = line.substring(nameStart, nameEnd.start());
            if (depth > 1) {
                // The depth is in doubt, so a nested member that may leave counts as unlisted.
                column = schema.findSensitiveMember(parentColumn, name);
                String key = CharMatcher.is('"').trimFrom(name.strip());
                if (!schema.isCommonName(key)) {
                    fragments.add(new Fragment(key, parentColumn, true, true));
                }
            } else {
                parentColumn = schema.findSimilarColumn(name);
                column = parentColumn >= 0 && schema.isStructure(parentColumn) ? NO_COLUMN : parentColumn;
            }
        }
        addValues(line.substring(start), column, schema, fragments);
        return fragments;
    }

    private static void addValues(String text, int column, Schema schema, List<Fragment> fragments) {
        List<String> values = new ArrayList<>();
        List<MatchResult> tokens = JSON_VALUE
                .matcher(text)
                .results()
                .filter(token ->
                        !token.group().isBlank() && !token.group().strip().equals("null"))
                .toList();
        for (MatchResult token : tokens) {
            boolean isString = token.group(1) != null;
            String value = isString ? token.group(1) : token.group();
            boolean isNamed = values.isEmpty() && column != NO_COLUMN;
            if (isString && !isNamed && token.end() == text.length() && schema.startsColumnName(value)) {
                continue;
            }
            // A further string may belong to a member whose name is damaged.
            int valueColumn = isNamed || !isString || column == schema.getLabelColumn() ? column : NO_COLUMN;
            fragments.add(new Fragment(value, valueColumn, token.group(2) != null && tokens.size() == 1));
            values.add(value);
        }
        if (values.size() > 1) {
            fragments.add(new Fragment(String.join(" ", values), column, false));
        }
    }
}
