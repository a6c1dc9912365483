package dev.cordon.analysis.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Which declared types can hold a symbolic object. */
final class Types {
    static final Type OBJECT = Type.getType(Object.class);
    static final Type STRING = Type.getType(String.class);
    static final String STRING_BUILDER = "java/lang/StringBuilder";
    static final String TEXT = "org/apache/hadoop/io/Text";
    static final String LONG_WRITABLE = "org/apache/hadoop/io/LongWritable";

    static final String JSON_NODE = "com/fasterxml/jackson/databind/JsonNode";

    private static final Set<String> STRING_SUPERTYPES = Set.of(
            "java/lang/String",
            "java/lang/Object",
            "java/lang/CharSequence",
            "java/lang/Comparable",
            "java/io/Serializable",
            "java/lang/constant/Constable",
            "java/lang/constant/ConstantDesc");
    /** Their symbolic subclasses override every method, so library code may hold them. */
    private static final Set<String> SELF_MATERIALIZING_TYPES = Set.of(
            TEXT,
            "org/apache/hadoop/io/Writable",
            "org/apache/hadoop/io/WritableComparable",
            "java/util/StringTokenizer",
            "dev/cordon/api/Row");

    private static final Pattern JSON_VALUE_TYPES = Pattern.compile(
            "com/fasterxml/jackson/.*Node|com/google/gson/Json(Element|Primitive)|java/math/Big\\w+|java/lang/(Number|Integer|Long|Double|Float|Iterable)");

    private Types() {}

    /** Whether a value of {@code type} may be a string or a string array. */
    static boolean mayHoldString(Type type) {
        if (type.getSort() == Type.ARRAY) {
            return type.getDimensions() == 1 && isStringSupertype(type.getElementType());
        }
        return isStringSupertype(type) || isClass(type, "java/lang/Cloneable");
    }

    /** Whether a value of {@code type} must be materialized before library code sees it. */
    static boolean needsGuard(Type type) {
        // LongWritable reads the private field of its argument, which the offset key sets only on demand.
        return mayHoldString(type) || isClass(type, LONG_WRITABLE) || isClass(type, JSON_NODE);
    }

    /** Whether a value of {@code type} may be what a JSON parser returns for a member. */
    static boolean mayBeJsonValue(Type type) {
        return type.getSort() == Type.OBJECT
                && JSON_VALUE_TYPES.matcher(type.getInternalName()).matches();
    }

    static boolean mayBeSymbolic(Type type) {
        return needsGuard(type)
                || (type.getSort() == Type.OBJECT && SELF_MATERIALIZING_TYPES.contains(type.getInternalName()));
    }

    static boolean isClass(Type type, String internalName) {
        return type.getSort() == Type.OBJECT && type.getInternalName().equals(internalName);
    }

    /** The receiver's type, if there is one, and the argument types. */
    static List<Type> getOperandTypes(MethodInsnNode call) {
        List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
        if (call.getOpcode() != Opcodes.INVOKESTATIC) {
            types.addFirst(Type.getObjectType(call.owner));
        }
        return types;
    }

    private static boolean isStringSupertype(Type type) {
        return type.getSort() == Type.OBJECT && STRING_SUPERTYPES.contains(type.getInternalName());
    }
}
