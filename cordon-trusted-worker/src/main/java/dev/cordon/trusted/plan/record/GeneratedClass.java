package dev.cordon.trusted.plan.record;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * A record or an enum that Avro's compiler has generated, read from its bytecode.
 *
 * @param fields those of a record, in the schema's order
 * @param conversions the simple names of the conversions that its data model has
 */
record GeneratedClass(ClassNode node, Schema schema, List<FieldNode> fields, Set<String> conversions) {
    static final String SCHEMA_FIELD = "SCHEMA$";
    private static final String RECORD_BASE = "org/apache/avro/specific/SpecificRecordBase";

    /** Returns null unless the class fills and returns its fields as generated code does. */
    static @Nullable GeneratedClass parseClass(ClassNode node) {
        boolean isEnum = (node.access & Opcodes.ACC_ENUM) != 0;
        if (!(isEnum || RECORD_BASE.equals(node.superName)) || !(parseSchema(node) instanceof Schema schema)) {
            return null;
        }
        List<FieldNode> fields = node.fields.stream()
                .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
                .toList();
        if (isEnum) {
            return schema.getType() == Schema.Type.ENUM ? new GeneratedClass(node, schema, fields, Set.of()) : null;
        }
        Set<String> conversions = listConversions(node);
        return conversions != null
                        && schema.getType() == Schema.Type.RECORD
                        && schema.getFields().size() == fields.size()
                        && hasPlainMethod(node, "put(ILjava/lang/Object;)V", fields)
                        && hasPlainMethod(node, "get(I)Ljava/lang/Object;", fields)
                        && hasPlainMethod(node, "<init>()V", List.of())
                ? new GeneratedClass(node, schema, fields, conversions)
                : null;
    }

    boolean isEnum() {
        return schema.getType() == Schema.Type.ENUM;
    }

    List<String> listConstantNames() {
        return node.fields.stream()
                .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
                .map(field -> field.name)
                .toList();
    }

    /** Returns the index of the field that the method returns and does nothing else with, or -1. */
    int findGetterField(String name, String descriptor) {
        List<AbstractInsnNode> body = listInstructions(node, name + descriptor);
        return descriptor.startsWith("()")
                        && body.size() == 3
                        && body.get(0) instanceof VarInsnNode
                        && body.get(1) instanceof FieldInsnNode read
                        && descriptor.equals("()" + read.desc)
                ? fields.stream().map(field -> field.name).toList().indexOf(read.name)
                : -1;
    }

    /** Returns the instructions of the static initializer that parse the schema and store it. */
    static List<AbstractInsnNode> listSchemaInitialization(ClassNode node) {
        List<AbstractInsnNode> statement = new ArrayList<>();
        for (AbstractInsnNode instruction : listInstructions(node, "<clinit>()V")) {
            statement.add(instruction);
            if (instruction instanceof FieldInsnNode store && store.getOpcode() == Opcodes.PUTSTATIC) {
                if (store.name.equals(SCHEMA_FIELD)) {
                    return statement;
                }
                statement.clear();
            }
        }
        return List.of();
    }

    private static @Nullable Schema parseSchema(ClassNode node) {
        StringBuilder json = new StringBuilder();
        for (AbstractInsnNode instruction : listSchemaInitialization(node)) {
            if (instruction instanceof LdcInsnNode ldc && ldc.cst instanceof String part) {
                json.append(part);
            } else if (instruction instanceof MethodInsnNode call
                    && !call.owner.equals("org/apache/avro/Schema$Parser")) {
                return null;
            }
        }
        try {
            return json.isEmpty() ? null : new Schema.Parser().parse(json.toString());
        } catch (AvroRuntimeException e) {
            return null;
        }
    }

    /** Returns null if the initializer runs code that is not the library's, such as a custom conversion. */
    private static @Nullable Set<String> listConversions(ClassNode node) {
        Set<String> names = new HashSet<>();
        String previousOwner = "";
        for (AbstractInsnNode instruction : listInstructions(node, "<clinit>()V")) {
            if (instruction instanceof MethodInsnNode call) {
                if (!call.owner.startsWith("org/apache/avro/")) {
                    return null;
                }
                if (call.name.equals("addLogicalTypeConversion")) {
                    names.add(previousOwner.substring(previousOwner.lastIndexOf('$') + 1));
                }
                previousOwner = call.owner;
            }
        }
        return names;
    }

    /** Whether the method accesses each of {@code fields} in turn, and otherwise only boxes, casts or throws. */
    private static boolean hasPlainMethod(ClassNode node, String signature, List<FieldNode> fields) {
        MethodNode method = findMethod(node, signature);
        if (method == null) {
            return false;
        }
        List<MemberUse> uses = MemberUse.listUses(new JobMethod(node.name, method));
        return uses.stream()
                        .filter(use -> use.instruction() instanceof FieldInsnNode)
                        .map(MemberUse::name)
                        .toList()
                        .equals(fields.stream().map(field -> field.name).toList())
                && uses.stream()
                        .filter(use -> use.instruction() instanceof MethodInsnNode)
                        .allMatch(use -> use.name().matches("<init>|valueOf|\\w+Value|toString|append")
                                && use.owner().matches("java/lang/\\w+|org/apache/avro/.*"));
    }

    private static @Nullable MethodNode findMethod(ClassNode node, String signature) {
        return node.methods.stream()
                .filter(method -> signature.equals(method.name + method.desc))
                .findFirst()
                .orElse(null);
    }

    private static List<AbstractInsnNode> listInstructions(ClassNode node, String signature) {
        return findMethod(node, signature) instanceof MethodNode method
                ? List.of(method.instructions.toArray()).stream()
                        .filter(instruction -> instruction.getOpcode() >= 0)
                        .toList()
                : List.of();
    }
}
