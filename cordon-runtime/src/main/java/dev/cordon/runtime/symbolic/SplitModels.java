package dev.cordon.runtime.symbolic;

import dev.cordon.analysis.rewrite.Model;
import dev.cordon.runtime.symbolic.term.ConcatTerm;
import dev.cordon.runtime.symbolic.term.Placeholders;
import dev.cordon.text.TextCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.apache.hadoop.util.StringUtils;
import org.jspecify.annotations.Nullable;

/** Models of splitting a line, and of the views of its pieces. */
public final class SplitModels {
    private SplitModels() {}

    @Model
    public static @Nullable String[] split(String string, String regex) {
        return split(string, regex, 0);
    }

    @Model
    public static @Nullable String[] split(String string, String regex, int limit) {
        String realRegex = Guards.materialize(regex);
        return trySplit(string, realRegex, limit) instanceof SplitResult result
                ? result.getMarker()
                : TextCalls.split(Guards.materialize(string), realRegex, limit);
    }

    @Model
    public static @Nullable String[] split(Pattern pattern, CharSequence text) {
        return split(pattern, text, 0);
    }

    @Model
    public static @Nullable String[] split(Pattern pattern, CharSequence text, int limit) {
        return trySplit(pattern, text, limit) instanceof SplitResult result
                ? result.getMarker()
                : TextCalls.split(pattern, materializeText(text), limit);
    }

    static Object splitLazily(String string, String regex, int limit) {
        String realRegex = Guards.materialize(regex);
        return trySplit(string, realRegex, limit) instanceof SplitResult result
                ? result.getMarker()
                : TextCalls.splitLazily(Guards.materialize(string), realRegex, limit);
    }

    static Object splitLazily(Pattern pattern, CharSequence text, int limit) {
        return trySplit(pattern, text, limit) instanceof SplitResult result
                ? result.getMarker()
                : TextCalls.splitLazily(pattern, materializeText(text), limit);
    }

    private static @Nullable SplitResult trySplit(String string, String realRegex, int limit) {
        return SplitResult.trySplit(Placeholders.findTerm(string), realRegex, false, limit);
    }

    private static @Nullable SplitResult trySplit(Pattern pattern, CharSequence text, int limit) {
        return pattern.flags() == 0
                ? SplitResult.trySplit(Placeholders.findTerm(text), pattern.pattern(), false, limit)
                : null;
    }

    private static CharSequence materializeText(CharSequence text) {
        return (CharSequence) Objects.requireNonNull(Guards.materialize((Object) text));
    }

    @Model(owners = "org/apache/hadoop/util/StringUtils")
    public static @Nullable String[] split(String string, char separator) {
        return SplitResult.trySplit(Placeholders.findTerm(string), "\\Q" + separator + "\\E", false, 0)
                        instanceof SplitResult result
                ? result.getMarker()
                : StringUtils.split(Guards.materialize(string), separator);
    }

    @Model(owners = "java/util/Arrays")
    public static List<?> asList(Object[] array) {
        return SplitResult.find(array) instanceof SplitResult result ? new PieceList(result) : Arrays.asList(array);
    }

    @Model(use = Model.Use.PARTIAL_EVERY_CALL)
    public static @Nullable Object get(List<?> list, int index) {
        if (list instanceof ParsedList fields) {
            return fields.getElement(index);
        }
        return list instanceof PieceList pieces ? pieces.getPieces().getElement(index) : null;
    }

    @Model(use = Model.Use.PARTIAL_EVERY_CALL)
    public static @Nullable Object getFirst(List<?> list) {
        return list instanceof ParsedList && !list.isEmpty() ? get(list, 0) : null;
    }

    @Model(use = Model.Use.PARTIAL_EVERY_CALL)
    public static @Nullable Object get(Map<?, ?> map, @Nullable Object key) {
        return getOrDefault(map, key, null);
    }

    @Model(use = Model.Use.PARTIAL_EVERY_CALL)
    public static @Nullable Object getOrDefault(Map<?, ?> map, @Nullable Object key, @Nullable Object defaultValue) {
        return map instanceof ParsedObject members ? members.getMember(Guards.materialize(key), defaultValue) : null;
    }

    @Model(owners = "java/util/Arrays")
    public static @Nullable Object[] copyOfRange(Object[] array, int from, int to) {
        if (SplitResult.find(array) instanceof SplitResult result) {
            if (from < 0 || from >= to || !result.hasLengthAbove(to - 1)) {
                return Arrays.copyOfRange(result.materialize(), from, to);
            }
            @Nullable String[] copy = new String[to - from];
            for (int index = from; index < to; index++) {
                copy[index - from] = Guards.materialize(result.getElement(index));
            }
            return copy;
        }
        return Arrays.copyOfRange(array, from, to);
    }

    @Model(owners = "java/util/Arrays", name = "toString")
    public static String formatArray(Object @Nullable [] array) {
        SplitResult result = SplitResult.find(array);
        if (result != null && result.scope.sanitized) {
            if (result.scope.getPool().allocateConcatenation() instanceof ConcatTerm term) {
                term.add("[");
                for (int index = 0; result.hasLengthAbove(index); index++) {
                    term.add(index == 0 ? "" : ", ").add(StringModels.valueOf(result.getElement(index)));
                }
                return term.add("]").placeholder;
            }
        }
        if (result == null && array != null && Containers.mayHoldPlaceholder(array)) {
            return FormatModels.joinObjects("[", ", ", "]", Arrays.asList(array));
        }
        return Arrays.toString(result == null ? array : result.materialize());
    }

    @Model
    public static String nextToken(StringTokenizer tokenizer) {
        return tokenizer instanceof SymbolicTokenizer symbolic ? symbolic.nextSymbolicToken() : tokenizer.nextToken();
    }

    @Model
    public static Object nextElement(StringTokenizer tokenizer) {
        return tokenizer instanceof SymbolicTokenizer symbolic ? symbolic.nextSymbolicToken() : tokenizer.nextElement();
    }
}
