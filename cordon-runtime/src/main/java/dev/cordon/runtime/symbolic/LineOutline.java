package dev.cordon.runtime.symbolic;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A line of the current row in which one character, a <em>gap</em>, stands for each withheld field. */
final class LineOutline {
    static final char GAP = '\uFFFF';
    private static final int MIN_RARE_LENGTH = 3;

    final LineTerm line;
    final int number;
    final String text;

    /** The index of the first gap, or the length. Up to it, indexes equal those of the real line. */
    final int firstGapIndex;

    private final NavigableMap<Integer, FieldTerm> fieldsByGapIndex = new TreeMap<>();
    private final int[] fieldStarts;

    /** Assumes that no withheld field is empty, apart from the label. */
    LineOutline(LineTerm line, int number) {
        this.line = line;
        this.number = number;
        RowScope scope = line.scope;
        StringBuilder builder = new StringBuilder();
        fieldStarts = new int[scope.shape.columnCount - line.firstColumnIndex];
        for (int index = 0; index < fieldStarts.length; index++) {
            if (index > 0) {
                builder.append((char) scope.shape.delimiter);
            }
            fieldStarts[index] = builder.length();
            FieldTerm field = scope.getField(line.firstColumnIndex + index);
            if (!field.isWithheld()) {
                builder.append(field.materialize());
            } else if (field.test(TextTest.HAS_MINIMUM_LENGTH, "", 1)) {
                fieldsByGapIndex.put(builder.length(), field);
                builder.append(GAP);
            }
        }
        text = builder.toString();
        firstGapIndex = fieldsByGapIndex.isEmpty() ? text.length() : fieldsByGapIndex.firstKey();
    }

    @Nullable
    FieldTerm findGap(int index) {
        return index >= firstGapIndex && text.charAt(index) == GAP ? fieldsByGapIndex.get(index) : null;
    }

    /** The fields of the gaps from {@code begin} up to, and without, {@code end}. */
    Collection<FieldTerm> listGaps(int begin, int end) {
        return fieldsByGapIndex.subMap(begin, end).values();
    }

    /** Answers CONTAINS or ENDS_WITH, or defers the row. A match is assumed to include no withheld field. */
    boolean test(TextTest test, String target) {
        if (target.indexOf(GAP) >= 0
                || (test == TextTest.ENDS_WITH
                        && !listGaps(text.length() - target.length(), text.length())
                                .isEmpty())) {
            return test.evaluate(line.materialize(), target, 0);
        }
        boolean matches = test.evaluate(text, target, 0);
        if (!matches
                && test == TextTest.CONTAINS
                && fieldsByGapIndex.values().stream().anyMatch(field -> mayOverlap(field, target))) {
            throw line.scope.deferRow(null);
        }
        return matches;
    }

    /** Whether a match of {@code target}, which has a delimiter, may include a character of the withheld field. */
    private static boolean mayOverlap(FieldTerm field, String target) {
        String delimiter = Character.toString(field.scope.shape.delimiter);
        String[] pieces = target.split(Pattern.quote(delimiter), -1);
        for (int index = 0; index < pieces.length; index++) {
            String piece = pieces[index];
            // A short piece occurs in many fields that do not equal it.
            boolean needsEquality = index > 0 && index < pieces.length - 1 && piece.length() < MIN_RARE_LENGTH;
            if (!piece.isEmpty()
                    && (needsEquality
                            ? !field.test(TextTest.HAS_MINIMUM_LENGTH, "", piece.length() + 1)
                            : field.test(TextTest.CONTAINS, piece, 0))) {
                return true;
            }
        }
        return field.test(TextTest.CONTAINS, delimiter, 0);
    }

    /** Returns the real string, or a placeholder. */
    String cut(int begin, int end) {
        if (listGaps(begin, end).isEmpty()) {
            return text.substring(begin, end);
        }
        int fieldIndex = Arrays.binarySearch(fieldStarts, begin);
        if (fieldIndex >= 0 && end == text.length()) {
            return line.scope.getPool().getRemainder(line.firstColumnIndex + fieldIndex).placeholder;
        }
        if (!(line.scope.getPool().allocateConcatenation() instanceof ConcatTerm result)) {
            throw line.scope.deferRow(null);
        }
        int start = begin;
        for (Map.Entry<Integer, FieldTerm> gap :
                fieldsByGapIndex.subMap(begin, end).entrySet()) {
            result.add(text.substring(start, gap.getKey())).add(gap.getValue().placeholder);
            start = gap.getKey() + 1;
        }
        return result.add(text.substring(start, end)).placeholder;
    }
}
