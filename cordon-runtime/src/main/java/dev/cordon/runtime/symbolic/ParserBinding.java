package dev.cordon.runtime.symbolic;

import dev.cordon.analysis.closure.Aliases;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.format.BlockView;
import dev.cordon.protocol.residue.ParserUse;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.symbolic.ParsedObject.NoValue;
import dev.cordon.runtime.symbolic.term.Column;
import dev.cordon.runtime.symbolic.term.FieldTerm;
import dev.cordon.runtime.symbolic.term.JsonTokens;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.runtime.symbolic.term.Term;
import dev.cordon.runtime.symbolic.term.TextTest;
import dev.cordon.runtime.symbolic.term.Transform;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * How the result of a {@link ParserCall} relates to the columns of a block: it is an array or a list of all fields, a
 * map of all members, or one field. That is learned from made-up lines, and holds for a row only if {@link
 * #findMisreadRows} does not list it.
 */
final class ParserBinding implements ParsedObject.MemberReader {
    private static final int MAX_LEARNED_TOKENS = 1024;
    private static final String WITHHELD_FILLER = "x";

    private final RowScope scope;
    private final ParserCall call;
    private final boolean isJson;
    /** By column index. For JSON, only the members whose names this pool knows. */
    private final Map<Integer, String> names = new TreeMap<>();

    private final LineFormat format;

    /** The members whose names in made-up lines are not the real ones, which the parser might treat differently. */
    private final BitSet aliasedColumns = new BitSet();

    private final Map<Integer, Map<String, @Nullable Object>> valuesByToken = new HashMap<>();
    private final Function<String, Object> realParser = this::parseVerifiedLine;

    private Class<?> resultClass = Object.class;
    /** The column that the result is, or -1 if it holds all. */
    private int onlyColumnIndex = -1;

    private boolean unquotes;
    private boolean trims;
    private boolean keepsNumberText;

    private ParserBinding(RowScope scope, ParserCall call) {
        this.scope = scope;
        this.call = call;
        isJson = scope.shape.isJson;
        format = new LineFormat(isJson, isJson ? "" : Character.toString(scope.shape.delimiter), names);
        if (isJson) {
            Parsers.of(scope).listMembers().forEach((name, column) -> {
                names.put(column.getIndex(), Aliases.toWord(name));
                aliasedColumns.set(column.getIndex(), Aliases.isAlias(name));
            });
        } else {
            IntStream.range(0, scope.shape.columnCount).forEach(index -> names.put(index, ""));
        }
    }

    /** Returns null unless {@code call} returns fields of a made-up line. */
    static @Nullable ParserBinding learnBinding(RowScope scope, ParserCall call) {
        ParserBinding binding = new ParserBinding(scope, call);
        return binding.probeParser() ? binding : null;
    }

    ParserUse describe(ParserUse use) {
        return use.toBuilder()
                .setColumnIndex(onlyColumnIndex)
                .setUnquotes(unquotes)
                .setTrims(trims)
                .setKeepsNumberText(keepsNumberText)
                .build();
    }

    /** The probe outlives the scope. */
    ParserShiftProbe createShiftProbe() {
        BitSet sensitiveColumns = new BitSet();
        names.keySet()
                .forEach(index -> sensitiveColumns.set(
                        index, scope.getView().getFacts(index).alwaysWithheld()));
        return new ParserShiftProbe(call, format, sensitiveColumns, onlyColumnIndex);
    }

    /** Returns the result for the current row, or {@link NoValue#UNKNOWN}. */
    @Nullable
    Object createResult(CurrentLine line, boolean allowsContainers) {
        if (onlyColumnIndex >= 0) {
            Column column = scope.getColumn(onlyColumnIndex);
            return isJson
                    ? readMember(column)
                    : getPlaceholder(unquotes ? column.getUnquoted().getTerm() : column.getTerm());
        }
        if (isJson) {
            return new ParsedObject(line, this);
        }
        if (!(SplitResult.trySplitRecord(scope, unquotes, trims) instanceof SplitResult fields)) {
            return NoValue.UNKNOWN;
        }
        if (resultClass == String[].class) {
            return fields.getMarker();
        }
        if (resultClass == ArrayList.class && (allowsContainers || call.getResultType() == ArrayList.class)) {
            return new ArrayList<>(Arrays.asList(allowsContainers ? fields.expand() : fields.materialize()));
        }
        return new ParsedList(line, fields, realParser);
    }

    @Override
    public @Nullable Object readMember(Column column) {
        if (JsonTokens.findString(column) instanceof FieldTerm string) {
            return getPlaceholder(string);
        }
        return getLiteralValue(column.getIndex(), column.getTerm().materialize());
    }

    @Override
    @SuppressWarnings("unchecked")
    public Map<String, @Nullable Object> parseMembers(String line) {
        return (Map<String, @Nullable Object>) parseVerifiedLine(line);
    }

    /**
     * Runs the parser on the line of each of {@code checkedRows}. In a sanitized block a filler stands for each withheld field, so that
     * the rows which the parser misreads for a visible reason can be deferred.
     */
    BitSet findMisreadRows(BitSet checkedRows) {
        BlockView view = scope.getView();
        BitSet rows = new BitSet();
        int[] indexes = onlyColumnIndex >= 0
                ? new int[] {onlyColumnIndex}
                : names.keySet().stream().mapToInt(Integer::intValue).toArray();
        // In a scope of its own, this pass does not count as the job's reading of columns.
        try (RowScope reader = RowScope.open(view, scope.sanitized)) {
            int[] fieldEnds = new int[view.getColumnCount()];
            for (int rowIndex = checkedRows.nextSetBit(0);
                    rowIndex >= 0;
                    rowIndex = checkedRows.nextSetBit(rowIndex + 1)) {
                if (!scope.shape.mayHaveLineBreak(view, rowIndex) && !readsRow(reader, rowIndex, indexes, fieldEnds)) {
                    rows.set(rowIndex);
                }
            }
            JobExecution.checkCancellation();
            if (reader.isAbandoned()) {
                rows.set(0, view.getRowCount());
            }
        } finally {
            scope.resume();
        }
        return rows;
    }

    private boolean readsRow(RowScope reader, int rowIndex, int[] columnIndexes, int[] fieldEnds) {
        String line = isJson && reader.sanitized
                ? format.formatLine(index -> reader.getColumn(index).isWithheld(rowIndex)
                        ? format.quoteForJson(WITHHELD_FILLER)
                        : reader.getColumn(index).getString(rowIndex))
                : readLine(reader, rowIndex, fieldEnds);
        boolean hasFieldOffsets = !isJson && line.length() == reader.lineBuffer.getLength();
        Object result = call.parseLine(line);
        if (!hasResultShape(result)) {
            return false;
        }
        for (int index : columnIndexes) {
            Object value = selectValue(result, index);
            if (!(hasFieldOffsets
                            && equalsPlainField(
                                    value, line, index == 0 ? 0 : fieldEnds[index - 1] + 1, fieldEnds[index]))
                    && !equalsField(value, reader.getColumn(index), rowIndex)) {
                return false;
            }
        }
        return true;
    }

    /** Stores the byte offset at which each field of a delimited line ends in {@code fieldEnds}. */
    private String readLine(RowScope reader, int rowIndex, int[] fieldEnds) {
        OutputBuffer line = reader.lineBuffer;
        line.reset();
        if (isJson) {
            reader.appendLine(rowIndex, 0, true, line);
        }
        for (int index = 0; !isJson && index < fieldEnds.length; index++) {
            if (index > 0) {
                line.write(scope.shape.delimiter);
            }
            if (reader.getColumn(index).isWithheld(rowIndex)) {
                Term.appendUtf8(WITHHELD_FILLER, line);
            } else {
                reader.getColumn(index).appendUtf8(rowIndex, true, line);
            }
            fieldEnds[index] = line.getLength();
        }
        return new String(line.getBytes(), 0, line.getLength(), StandardCharsets.UTF_8);
    }

    /** Whether {@code value} is that part of {@code line}, and neither unquoting nor trimming would change it. */
    private static boolean equalsPlainField(@Nullable Object value, String line, int start, int end) {
        return value instanceof String string
                && string.length() == end - start
                && (start == end
                        || (line.charAt(start) > '"' && line.charAt(end - 1) > ' ' && line.startsWith(string, start)));
    }

    private boolean equalsField(@Nullable Object value, Column column, int rowIndex) {
        if (column.isWithheld(rowIndex)) {
            return WITHHELD_FILLER.equals(value);
        }
        if (isJson && !column.evaluate(rowIndex, TextTest.IS_JSON_STRING, "", 0)) {
            Object expected = getLiteralValue(column.getIndex(), column.getString(rowIndex));
            return expected == NoValue.UNKNOWN || Objects.equals(expected, value);
        }
        Column values = unquotes ? column.getUnquoted() : column;
        return value instanceof String string
                && (trims && values.getFacts().hasOuterWhitespace()
                        ? string.equals(values.getString(rowIndex).trim())
                        : values.evaluate(rowIndex, TextTest.EQUALS, string, 0));
    }

    private boolean probeParser() {
        Object result = call.parseLine(format.formatLine(index -> format.quoteForJson("v" + index)));
        if (result == null || result == ParserCall.FAILED || names.isEmpty()) {
            return false;
        }
        resultClass = result.getClass();
        for (int index : names.keySet()) {
            onlyColumnIndex = result.equals("v" + index) ? index : onlyColumnIndex;
        }
        Set<Integer> indexes = onlyColumnIndex >= 0 ? Set.of(onlyColumnIndex) : names.keySet();
        if (!hasResultShape(result)
                || !indexes.stream().allMatch(index -> ("v" + index).equals(selectValue(result, index)))) {
            return false;
        }
        int index = indexes.iterator().next();
        unquotes = isJson || !"\"v\"".equals(probeField(index, "\"v\""));
        trims = "v".equals(probeField(index, format.quoteForJson(" v ")));
        keepsNumberText = isJson && Stream.of("12", "-1.50").allMatch(token -> token.equals(probeField(index, token)));
        return true;
    }

    /** Returns what the parser makes of one field. A line of JSON has no other column, which one pool may not know. */
    private @Nullable Object probeField(int columnIndex, String field) {
        Object result = call.parseLine(
                isJson
                        ? JsonTokens.formatObject(Map.of(Objects.requireNonNull(names.get(columnIndex)), field))
                        : format.formatLine(index -> index == columnIndex ? field : "v"));
        return hasResultShape(result) ? selectValue(result, columnIndex) : NoValue.UNKNOWN;
    }

    private @Nullable Object getLiteralValue(int columnIndex, String token) {
        if (keepsNumberText && JsonTokens.isNumber(token)) {
            return token;
        }
        if (aliasedColumns.get(columnIndex) && !(token.isEmpty() && onlyColumnIndex < 0)) {
            return NoValue.UNKNOWN;
        }
        Map<String, @Nullable Object> values = valuesByToken.computeIfAbsent(columnIndex, _ -> new HashMap<>());
        Object value = values.get(token);
        if (value == null && !values.containsKey(token)) {
            value = JsonTokens.isLiteral(token) ? probeField(columnIndex, token) : NoValue.UNKNOWN;
            value = value == null
                            || value instanceof NoValue
                            || LibraryRules.isImmutable(Type.getType(value.getClass()))
                    ? value
                    : NoValue.UNKNOWN;
            if (values.size() < MAX_LEARNED_TOKENS) {
                values.put(token, value);
            }
        }
        return value;
    }

    private boolean hasResultShape(@Nullable Object result) {
        if (onlyColumnIndex >= 0) {
            return result != ParserCall.FAILED;
        }
        return result != null
                && result.getClass() == resultClass
                && switch (result) {
                    case String[] array -> !isJson && array.length == names.size();
                    case List<?> list -> !isJson && list.size() == names.size();
                    default -> isJson && call.getResultType() == Map.class;
                };
    }

    private @Nullable Object selectValue(@Nullable Object result, int columnIndex) {
        return onlyColumnIndex >= 0
                ? result
                : switch (result) {
                    case String[] array -> array[columnIndex];
                    case List<?> list -> list.get(columnIndex);
                    case Map<?, ?> map ->
                        map.containsKey(names.get(columnIndex)) ? map.get(names.get(columnIndex)) : NoValue.ABSENT;
                    case null, default -> NoValue.UNKNOWN;
                };
    }

    private String getPlaceholder(FieldTerm field) {
        return trims ? field.transform(Transform.TRIM) : field.placeholder;
    }

    private Object parseVerifiedLine(String line) {
        Object result = call.parseLine(line);
        if (result == null || result == ParserCall.FAILED) {
            throw RowScope.abandonRun();
        }
        return result;
    }
}
