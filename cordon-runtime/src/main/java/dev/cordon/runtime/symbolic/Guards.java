package dev.cordon.runtime.symbolic;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.analysis.rewrite.Comparisons;
import dev.cordon.analysis.rewrite.Model;
import dev.cordon.analysis.rewrite.RuntimeClasses;
import dev.cordon.runtime.hadoop.isolation.JobClassLoader;
import dev.cordon.runtime.symbolic.term.AliasTerm;
import dev.cordon.runtime.symbolic.term.CaughtExceptions;
import dev.cordon.runtime.symbolic.term.ConcatTerm;
import dev.cordon.runtime.symbolic.term.FieldTerm;
import dev.cordon.runtime.symbolic.term.LazyText;
import dev.cordon.runtime.symbolic.term.OffsetKey;
import dev.cordon.runtime.symbolic.term.Placeholders;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.runtime.symbolic.term.Term;
import dev.cordon.runtime.symbolic.term.TextTest;
import dev.cordon.text.Tokens;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.jspecify.annotations.Nullable;

/** The methods that the rewrite inserts into job code. Each one passes a real object, or null, through unchanged. */
public final class Guards {
    public static final RuntimeClasses RUNTIME_CLASSES = new RuntimeClasses(
            Guards.class,
            Parsers.class,
            List.of(SymbolicText.class, SymbolicTokenizer.class, SymbolicReader.class),
            List.of(
                    StringModels.class,
                    AliasModels.class,
                    SplitModels.class,
                    SymbolicRow.class,
                    Guards.class,
                    NumberModels.class,
                    DateModels.class,
                    GsonModels.class,
                    BindingModels.class,
                    FormatModels.class,
                    WritableModels.class,
                    CommonsModels.class,
                    OpenCsvModels.class,
                    JacksonModels.class,
                    SymbolicCsvParser.class,
                    SymbolicCsvRecord.class),
            Map.of(CSVParser.class, SymbolicCsvParser.class, CSVRecord.class, SymbolicCsvRecord.class));

    private static final String WITHHELD_IN_LOG = "[withheld]";

    private Guards() {}

    public static String materialize(@Nullable String string) {
        return Placeholders.materialize(string);
    }

    public static @Nullable Object materialize(@Nullable Object object) {
        if (object instanceof String string) {
            return materialize(string);
        }
        if (object instanceof String[] array && SplitResult.find(array) instanceof SplitResult result) {
            return result.materialize();
        }
        if (object instanceof OffsetKey key) {
            key.materialize();
        }
        Containers.requireVisible(object);
        return JacksonModels.materializeNode(object);
    }

    public static StringBuilder materialize(StringBuilder builder) {
        if (RowScope.findCurrent() instanceof RowScope scope) {
            scope.pendingAppends.requireComplete(builder);
        }
        return builder;
    }

    /** Returns the real string of a visible field or of a real string; null for any other placeholder. */
    public static @Nullable String findRealString(@Nullable String string) {
        Term term = Placeholders.findTerm(string);
        if (term == null) {
            return string;
        }
        return term instanceof FieldTerm && !term.isWithheld() ? term.materialize() : null;
    }

    /** A log is no part of a job's result, so withheld content is left out of it and defers nothing. */
    public static @Nullable Object materializeForLog(@Nullable Object object) {
        if (findTerm(object) instanceof AliasTerm) {
            return WITHHELD_IN_LOG;
        }
        if (object instanceof Object[] array && SplitResult.find(array) == null) {
            Object[] copy = array.clone();
            for (int index = 0; index < copy.length; index++) {
                copy[index] = copy[index] instanceof Object[] ? copy[index] : materializeForLog(copy[index]);
            }
            return copy;
        }
        boolean isWithheld = object instanceof OffsetKey key
                ? key.isWithheld()
                : (findTerm(object) instanceof Term term && term.isWithheld())
                        || JacksonModels.isWithheldNode(object)
                        || ((object instanceof Collection || object instanceof Map)
                                && Containers.mayHoldPlaceholder(object));
        return isWithheld ? WITHHELD_IN_LOG : materialize(object);
    }

    /** Stands where the code check has removed a constant. */
    public static void deferRow() {
        throw RowScope.deferCurrentRow();
    }

    /** Starts each exception handler. After an exception that the rewrite may have caused, the row's result is dropped. */
    public static void inspectCaught(Throwable caught) {
        if (RowScope.findCurrent() instanceof RowScope scope) {
            CaughtExceptions.inspectException(scope, caught);
        }
    }

    /** Guards a test of the class of {@code object}. */
    public static @Nullable Object unwrapResult(@Nullable Object object) {
        return object instanceof LazyResult result ? result.materialize() : object;
    }

    public static int translateIndex(Object[] array, int index) {
        return SplitResult.find(array) instanceof SplitResult result ? result.translateIndex(index) : index;
    }

    public static void storeElement(@Nullable Object[] array, int index, @Nullable Object element) {
        if (SplitResult.find(array) instanceof SplitResult result) {
            result.setElement(index, element);
        } else {
            array[index] = materialize(element);
        }
    }

    public static int getLength(Object[] array) {
        return SplitResult.find(array) instanceof SplitResult result ? result.getLength() : array.length;
    }

    /** {@link String#split}, for a caller that passes the result only to {@link #countPieces} and {@link #getPiece}. */
    public static Object splitLazily(String string, String regex, int limit) {
        return SplitModels.splitLazily(string, regex, limit);
    }

    public static Object splitLazily(Pattern pattern, CharSequence text, int limit) {
        return SplitModels.splitLazily(pattern, text, limit);
    }

    public static int countPieces(Object pieces) {
        return pieces instanceof Tokens tokens ? tokens.size() : getLength((Object[]) pieces);
    }

    /** As a model, it may return a placeholder. */
    @Model(owners = "dev/cordon/runtime/symbolic/Guards", use = Model.Use.EVERY_CALL)
    public static String getPiece(Object pieces, int index) {
        return pieces instanceof String[] array
                ? array[translateIndex(array, index)]
                : ((Tokens) pieces).getElement(index);
    }

    /** Tests a relation of {@link Comparisons} between the length of {@code object} and {@code bound}. */
    public static boolean compareLength(Object object, int bound, int relation) {
        if (object instanceof String[] array) {
            return SplitResult.find(array) instanceof SplitResult result
                    ? compareLength(result, bound, relation)
                    : compare(array.length, bound, relation);
        }
        if (object instanceof String string) {
            return Placeholders.findTerm(string) instanceof Term term
                    ? compareLength(term, bound, relation)
                    : compare(string.length(), bound, relation);
        }
        return compareOtherLength(object, bound, relation);
    }

    /** {@code string.substring(0, string.indexOf(separator))}. As a model, it may return a placeholder. */
    @Model(owners = "dev/cordon/runtime/symbolic/Guards", use = Model.Use.EVERY_CALL)
    public static @Nullable String cutBefore(String string, String separator) {
        if (CurrentLine.find(string) != null
                && SplitResult.trySplit(Placeholders.findTerm(string), "\\Q" + separator + "\\E", false, -1)
                        instanceof SplitResult pieces) {
            return pieces.getElement(0);
        }
        String real = materialize(string);
        return real.substring(0, real.indexOf(separator));
    }

    /** {@code Math.min(string.length(), bound)}. */
    public static int limitLength(String string, int bound) {
        return StringModels.findWithheldTerm(string) instanceof Term term
                        && term.test(TextTest.HAS_MINIMUM_LENGTH, "", bound)
                ? bound
                : Math.min(materialize(string).length(), bound);
    }

    /** The test {@code string.charAt(0) == character.charAt(0)}, which throws for an empty string. */
    public static boolean hasFirstCharacter(String string, String character) {
        return Placeholders.findTerm(string) instanceof Term term && term.test(TextTest.HAS_MINIMUM_LENGTH, "", 1)
                ? term.test(TextTest.STARTS_WITH, character, 0)
                : materialize(string).charAt(0) == character.charAt(0);
    }

    public static int getSign(LongWritable number) {
        return number instanceof OffsetKey key ? key.getSign() : Long.signum(number.get());
    }

    /** The {@code ==} operator. Fields and tokens share their strings, so where identity is in doubt, the run is abandoned. */
    public static boolean isSameObject(@Nullable Object first, @Nullable Object second) {
        if (!(first instanceof String firstString && second instanceof String secondString)) {
            if ((first instanceof SharedValue && second instanceof SharedValue) || mayBeSameEntry(first, second)) {
                throw RowScope.abandonRun();
            }
            if (first != null && second != null && mayBeSameMember(first, second)) {
                throw RowScope.deferCurrentRow();
            }
            return getIdentity(first) == getIdentity(second);
        }
        if (RowScope.findCurrent() instanceof RowScope scope
                && (scope.hasTypedRecords || Parsers.of(scope).hasResults())
                && StringModels.isEmpty(firstString)
                && StringModels.isEmpty(secondString)) {
            throw RowScope.abandonRun();
        }
        Term firstTerm = Placeholders.findTerm(firstString);
        Term secondTerm = Placeholders.findTerm(secondString);
        if (firstTerm == null && secondTerm == null) {
            // Whether equal tokens are one object depends on the block's other jobs. A literal is never replaced.
            if (!first.equals(second) || isInterned(firstString) || isInterned(secondString)) {
                return first == second;
            }
        } else if ((firstTerm instanceof FieldTerm && secondTerm == null && isInterned(secondString))
                || (secondTerm instanceof FieldTerm && firstTerm == null && isInterned(firstString))) {
            return StringModels.isEmpty(firstTerm == null ? firstString : secondString)
                    && StringModels.isEmpty(firstTerm == null ? secondString : firstString);
        } else if (!materialize(firstString).equals(materialize(secondString))) {
            return false;
        }
        throw RowScope.abandonRun();
    }

    /** Returns {@code concatenation} if there is one; otherwise begins one if {@code operand} is symbolic. */
    public static @Nullable Object beginConcatenation(@Nullable Object concatenation, @Nullable Object operand) {
        if (concatenation == null && findTerm(operand) instanceof Term term) {
            return term.scope.getPool().allocateConcatenation();
        }
        return concatenation;
    }

    public static Object concatenate(Object concatenation, @Nullable Object operand) {
        return ((ConcatTerm) concatenation).add(Objects.requireNonNullElse(StringModels.valueOf(operand), "null"));
    }

    public static String endConcatenation(Object concatenation) {
        return ((ConcatTerm) concatenation).placeholder;
    }

    /** Appends to a builder that never leaves its method or its private field; a withheld term is kept aside. */
    public static StringBuilder appendLazily(StringBuilder builder, @Nullable Object operand) {
        String string = StringModels.valueOf(operand);
        if (Placeholders.findTerm(string) instanceof Term term
                && term.isWithheld()
                && term.scope.pendingAppends.tryAdd(builder, term)) {
            return builder;
        }
        return builder.append(materialize(string));
    }

    public static void setLength(StringBuilder builder, int length) {
        if (length == 0 && RowScope.findCurrent() instanceof RowScope scope) {
            scope.pendingAppends.removeTerms(builder);
        }
        materialize(builder).setLength(length);
    }

    public static String buildString(StringBuilder builder) {
        return RowScope.findCurrent() instanceof RowScope scope
                ? scope.pendingAppends.buildString(builder, scope)
                : builder.toString();
    }

    /** The term of a placeholder, or of a Text or a {@link LazyText} that holds one. */
    static @Nullable Term findTerm(@Nullable Object object) {
        if (object instanceof LazyText text) {
            return text.findTerm();
        }
        return object instanceof SymbolicText text ? text.findTerm() : Placeholders.findTerm(object);
    }

    private static boolean compareOtherLength(Object object, int bound, int relation) {
        if (object instanceof PieceList list) {
            return compareLength(list.getPieces(), bound, relation);
        }
        if (object instanceof SymbolicTokenizer tokenizer && tokenizer.findPieces() instanceof SplitResult pieces) {
            long total = (long) bound + tokenizer.getPosition();
            return compareLength(pieces, Math.clamp(total, -1, Integer.MAX_VALUE), relation);
        }
        if (object instanceof StringBuilder builder && Containers.mayHoldPlaceholder(builder)) {
            return compareLength(buildString(builder), bound, relation);
        }
        if (bound == 0 && object instanceof SymbolicText text && text.findTerm() instanceof Term term) {
            return compareLength(term, bound, relation);
        }
        int length = switch (object) {
            case CharSequence sequence -> sequence.length();
            case List<?> list -> list.size();
            case StringTokenizer tokenizer -> tokenizer.countTokens();
            case Text text -> text.getLength();
            default -> Array.getLength(object);
        };
        return compare(length, bound, relation);
    }

    private static boolean compareLength(SplitResult pieces, int bound, int relation) {
        if (relation == Comparisons.ABOVE) {
            return pieces.hasLengthAbove(bound);
        }
        return relation == Comparisons.AT_LEAST
                ? bound <= 0 || pieces.hasLengthAbove(bound - 1)
                : bound >= 0 && !pieces.hasLengthAbove(bound) && pieces.hasLengthAbove(bound - 1);
    }

    private static boolean compareLength(Term term, int bound, int relation) {
        if (relation == Comparisons.EQUAL) {
            return bound == 0
                    ? !term.test(TextTest.HAS_MINIMUM_LENGTH, "", 1)
                    : term.test(TextTest.HAS_LENGTH, "", bound);
        }
        return relation == Comparisons.AT_LEAST
                ? term.test(TextTest.HAS_MINIMUM_LENGTH, "", bound)
                : bound < Integer.MAX_VALUE && term.test(TextTest.HAS_MINIMUM_LENGTH, "", bound + 1);
    }

    private static boolean compare(int length, int bound, int relation) {
        return relation == Comparisons.EQUAL
                ? length == bound
                : relation == Comparisons.AT_LEAST ? length >= bound : length > bound;
    }

    /** A real reader may give one object for two reads or two equal entries where the stand-ins give two, and the reverse. */
    private static boolean mayBeSameEntry(@Nullable Object first, @Nullable Object second) {
        return first != null
                && second != null
                && first.getClass() == second.getClass()
                && !(first instanceof Enum || first instanceof Class || first instanceof Boolean)
                && !(first.getClass().getClassLoader() instanceof JobClassLoader)
                && (!(first instanceof Number) || first.equals(second))
                && RowScope.findCurrent() instanceof RowScope scope
                && scope.hasTypedRecords;
    }

    /** Equal values of JSON members may be one object where the real parser has two, and the reverse. */
    private static boolean mayBeSameMember(Object first, Object second) {
        boolean isEqualValue = switch (first) {
            case JsonNode node -> (node.isTextual() || node.isNumber()) && JacksonModels.equals(node, second);
            case Number number -> number.getClass().getClassLoader() == null && number.equals(second);
            default ->
                first.getClass() == second.getClass()
                        && first.getClass().getName().equals("com.google.gson.JsonPrimitive");
        };
        return isEqualValue
                && RowScope.findCurrent() instanceof RowScope scope
                && scope.shape.isJson
                && Parsers.of(scope).hasResults();
    }

    private static @Nullable Object getIdentity(@Nullable Object object) {
        return object instanceof String[] array && SplitResult.find(array) instanceof SplitResult result
                ? result.getIdentity()
                : object;
    }

    /** Interns a copy, since interning {@code string} itself could make it the canonical one. */
    private static boolean isInterned(String string) {
        return new String(string).intern() == string;
    }
}
