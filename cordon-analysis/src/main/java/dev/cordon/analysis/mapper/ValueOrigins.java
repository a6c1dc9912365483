package dev.cordon.analysis.mapper;

import com.google.common.collect.Sets;
import dev.cordon.analysis.mapper.PointsToAnalysis.Call;
import dev.cordon.analysis.mapper.Referent.Constant;
import dev.cordon.analysis.mapper.Referent.Field;
import dev.cordon.analysis.mapper.Referent.Opaque;
import dev.cordon.analysis.mapper.Referent.Setting;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Follows constants, settings and input fields through immutable values. */
final class ValueOrigins {
    private static final char ARGUMENT_TAG = '\u0001';
    private static final char CONSTANT_TAG = '\u0002';
    private static final Set<String> CONVERSION_NAMES = LibraryRules.split(
            "trim strip toLowerCase toUpperCase substring replace toString valueOf intern parseInt parseLong intValue"
                    + " requireNonNull");
    private static final Set<String> COMPARISON_NAMES = LibraryRules.split(
            "equals equalsIgnoreCase contentEquals startsWith endsWith contains matches compareTo compareToIgnoreCase"
                    + " regionMatches indexOf containsKey get getOrDefault matcher reset binarySearch");

    private static final Set<String> FIELD_LIST_NAMES = LibraryRules.split("asList of stream map toList collect get");

    private ValueOrigins() {}

    /** Returns the origin of the immutable result of a library call. */
    static ValueSet derive(Call call) {
        if (call.name().equals("getClass")) {
            return ValueSet.of(new Constant(Type.getType(Object.class)));
        }
        if (call.describe().equals("java.util.regex.Pattern.compile")) {
            return ValueSet.copyOf(call.arguments().getFirst().referents().stream()
                    .<Referent>map(source ->
                            source instanceof Constant(String text) ? new Referent.Regex(text) : Opaque.UNKNOWN)
                    .toList());
        }
        if (!CONVERSION_NAMES.contains(call.name()) || call.arguments().isEmpty()) {
            return ValueSet.UNKNOWN;
        }
        List<Referent> origins = new ArrayList<>();
        for (Referent referent : call.arguments().getFirst().referents()) {
            boolean keepsNumber = call.name().equals("valueOf") || call.name().equals("intValue");
            origins.add(
                    switch (referent) {
                        case HeapObject object when object.traits.contains(HeapObject.Trait.INPUT_VALUE) -> Opaque.LINE;
                        case Constant(Integer _)
                        when keepsNumber && !call.owner().endsWith("String") -> referent;
                        // A replacement could add a time zone to a date pattern.
                        case Setting _ when call.name().equals("replace") -> Opaque.UNKNOWN;
                        case Field _, Setting _ -> referent;
                        default -> referent == Opaque.LINE ? referent : Opaque.UNKNOWN;
                    });
        }
        return ValueSet.copyOf(origins);
    }

    /** The hash code of a class is that of its identity. */
    static boolean isClass(Referent referent) {
        return referent instanceof Constant(Type _);
    }

    /** Returns the marker of an identity hash, if {@code type} is immutable and has one. */
    static ValueSet markIdentityHash(ClassHierarchy hierarchy, Type type) {
        return type.getSort() == Type.OBJECT
                        && LibraryRules.isImmutable(type)
                        && !type.equals(Type.getType(Class.class))
                        && hierarchy.findMethod(type.getInternalName(), "hashCode", "()I") instanceof JobMethod method
                        && method.owner().equals(ClassHierarchy.OBJECT)
                        && !hierarchy.mayBeSubclassed(type.getInternalName())
                ? ValueSet.of(Opaque.IDENTITY_HASHED)
                : ValueSet.EMPTY;
    }

    static boolean splitsLine(Call call) {
        return call.name().startsWith("split")
                && (call.owner().equals(LibraryRules.OPENCSV_MODELS)
                        || call.arguments().stream().anyMatch(value -> value.contains(Opaque.LINE)));
    }

    /** Whether the call's first operand holds the input's fields in order, and so may its result. */
    static boolean holdsInputFields(Call call) {
        return call.owner().endsWith("/CSVRecord")
                || (!call.arguments().isEmpty()
                        && FIELD_LIST_NAMES.contains(call.name())
                        && call.arguments().getFirst().getObjects().stream()
                                .anyMatch(object -> object.traits.contains(HeapObject.Trait.INPUT_FIELDS)));
    }

    static ValueSet selectFields(ValueSet columns) {
        return ValueSet.copyOf(columns.referents().stream()
                .filter(column -> column instanceof Constant || column instanceof Setting)
                .map(Field::new)
                .toList());
    }

    /** Returns the constant that a string concatenation yields, or its constant prefix. */
    static ValueSet concatenate(InvokeDynamicInsnNode concatenation, List<ValueSet> arguments) {
        if (concatenation.bsmArgs.length == 0 || !(concatenation.bsmArgs[0] instanceof String recipe)) {
            return ValueSet.UNKNOWN;
        }
        if (arguments.stream().anyMatch(argument -> argument.referents().isEmpty())) {
            return ValueSet.UNKNOWN;
        }
        StringBuilder text = new StringBuilder();
        int argumentIndex = 0;
        for (char character : recipe.toCharArray()) {
            if (character != ARGUMENT_TAG && character != CONSTANT_TAG) {
                text.append(character);
                continue;
            }
            Set<Referent> referents =
                    character == ARGUMENT_TAG ? arguments.get(argumentIndex++).referents() : Set.of();
            if (referents.size() != 1 || !(referents.iterator().next() instanceof Constant(String constant))) {
                return ValueSet.of(text.isEmpty() ? Opaque.UNKNOWN : new Referent.Prefix(text.toString()));
            }
            text.append(constant);
        }
        return ValueSet.of(new Constant(text.toString()));
    }

    /** Records each input field that the call compares with something other than a field. */
    static void recordComparison(Findings findings, Site site, Call call) {
        if (!COMPARISON_NAMES.contains(call.name()) || call.arguments().size() < 2) {
            return;
        }
        for (int side = 0; side < 2; side++) {
            ValueSet other = call.arguments().get(1 - side);
            for (Referent referent : call.arguments().get(side).referents()) {
                boolean testsFirstField = referent == Opaque.LINE && call.name().equals("startsWith");
                if (testsFirstField || referent instanceof Field) {
                    Referent column = referent instanceof Field field ? field.column() : new Constant(0);
                    for (Referent operand : Sets.difference(other.referents(), Set.of(Opaque.IDENTITY_HASHED))) {
                        findings.comparisons.add(new MapperAnalysis.Comparison(
                                column,
                                switch (operand) {
                                    case HeapObject object ->
                                        object.isFilledByRecords() ? Opaque.COLLECTED : Opaque.UNKNOWN;
                                    case Referent.Regex(String text) -> new Constant(text);
                                    default -> operand;
                                },
                                site.createReason("", "")));
                    }
                }
            }
        }
    }
}
