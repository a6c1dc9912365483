package dev.cordon.runtime.symbolic;

import com.google.common.base.CharMatcher;
import dev.cordon.runtime.symbolic.term.DeferralTrace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a parser drops, merges or replaces fields, so that a filter on a public position meets a sensitive field in
 * some rows. The made-up lines depend only on the job and on the classes of the columns.
 *
 * @param onlyColumnIndex the column that the parser's result is, or -1 if it holds all
 */
record ParserShiftProbe(ParserCall call, LineFormat format, BitSet sensitiveColumns, int onlyColumnIndex)
        implements DeferralTrace.BoundParser {
    private static final String SENSITIVE_MARKER = "zqj";

    /** As they are written in a line. */
    private static final List<String> EMPTY_FIELDS = List.of("", " ", "\"\"", "\" \"", "null");

    /** Unbalanced quotes and escapes change the framing of the line. */
    private static final CharMatcher FRAMING = CharMatcher.anyOf("\"'\\").or(CharMatcher.javaIsoControl());

    @Override
    public boolean movesSensitiveField(Set<String> texts) {
        Stream<String> values = Stream.concat(
                        texts.stream(), IntStream.rangeClosed('!', '~').mapToObj(Character::toString))
                .filter(text -> FRAMING.matchesNoneOf(text) && (format.isJson() || !text.contains(format.delimiter())))
                .map(format::quoteForJson);
        return Stream.concat(EMPTY_FIELDS.stream(), values)
                        .anyMatch(field -> movesSensitiveField(field, index -> !sensitiveColumns.get(index)))
                // A parser may reject a line that lacks many fields.
                || format.names().keySet().stream().anyMatch(empty -> movesSensitiveField("", index -> index == empty));
    }

    private boolean movesSensitiveField(String field, IntPredicate isReplaced) {
        Object result = call.parseLine(format.formatLine(index -> isReplaced.test(index)
                ? field
                : format.quoteForJson((sensitiveColumns.get(index) ? SENSITIVE_MARKER : "v") + index)));
        return format.names().keySet().stream()
                .anyMatch(index -> !sensitiveColumns.get(index)
                        && selectValue(result, index) instanceof String value
                        && value.toLowerCase(Locale.ROOT).contains(SENSITIVE_MARKER));
    }

    private @Nullable Object selectValue(@Nullable Object result, int columnIndex) {
        return switch (result) {
            case Object[] array -> selectValue(Arrays.asList(array), columnIndex);
            case List<?> list -> columnIndex < list.size() ? list.get(columnIndex) : null;
            case Map<?, ?> map -> map.get(format.names().get(columnIndex));
            case null, default -> columnIndex == onlyColumnIndex ? result : null;
        };
    }
}
