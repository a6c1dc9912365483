package dev.cordon.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Proves that a class's private static maps, sets and patterns hold what its initializer's code alone determines, for
 * as long as the class exists: the initializer fills them from constants, and only pure methods read them.
 */
final class ConstantTables implements Opcodes {
    private static final Pattern TABLE_TYPE = Pattern.compile("Ljava/util/((Hash)?Map|(Hash)?Set|regex/Pattern);");
    /** Such a method cannot pass a table to its caller, in its result or in an argument. */
    private static final Pattern CLOSED_DESCRIPTOR =
            Pattern.compile("\\(([ZBCSIJFD]|Ljava/lang/String;)*\\)([ZBCSIJFD]|Ljava/lang/String;)");

    private static final Pattern INITIALIZER_CALL = Pattern.compile("java/util/(Hash)?(Map|Set)\\.(<init>|put|add|of)"
            + "|java/util/Arrays\\.asList|java/util/regex/Pattern\\.compile|java/util/Collections\\.unmodifiable(Map|Set)"
            + "|java/lang/(Integer|Long|Double|Boolean|Character)\\.valueOf");
    /** These calls can make an array or a list a value that a lookup returns, and that its caller could modify. */
    private static final Pattern VALUE_STORE = Pattern.compile("java/util/(Hash)?Map\\.(put|of)");

    private ConstantTables() {}

    static boolean isTableRead(ClassNode owner, AbstractInsnNode instruction) {
        return instruction instanceof FieldInsnNode field
                && field.getOpcode() == GETSTATIC
                && field.owner.equals(owner.name)
                && owner.fields.stream()
                        .anyMatch(declared -> declared.name.equals(field.name)
                                && declared.desc.equals(field.desc)
                                && isTable(declared));
    }

    /**
     * Returns the initializer that determines the tables of {@code owner}, or null if they are not proven constant.
     *
     * @param isPure whether a method and its callees are pure, given that the tables are constant
     */
    static @Nullable MethodNode findInitializer(
            ClassNode owner, Function<String, @Nullable ClassNode> jobClasses, Predicate<MethodNode> isPure) {
        // The initializer of a supertype could call the class before its tables are filled.
        if (jobClasses.apply(owner.superName) != null || !owner.interfaces.isEmpty()) {
            return null;
        }
        MethodNode initializer = null;
        for (MethodNode method : owner.methods) {
            if (method.name.equals("<clinit>")) {
                initializer = method;
            } else if (accessesTable(owner, method)
                    && !(CLOSED_DESCRIPTOR.matcher(method.desc).matches() && isPure.test(method))) {
                return null;
            }
        }
        boolean isAccessedByNestmate = listNestmates(owner, jobClasses).stream()
                .flatMap(nestmate -> nestmate.methods.stream())
                .anyMatch(method -> accessesTable(owner, method));
        return initializer != null && !isAccessedByNestmate && fillsFromConstants(owner, initializer)
                ? initializer
                : null;
    }

    private static boolean isTable(FieldNode field) {
        int required = ACC_PRIVATE | ACC_STATIC | ACC_FINAL;
        return (field.access & required) == required
                && TABLE_TYPE.matcher(field.desc).matches();
    }

    /** Matches by name alone, since a reference to the field may name a subclass. */
    private static boolean accessesTable(ClassNode owner, MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof FieldInsnNode field
                    && owner.fields.stream().anyMatch(table -> isTable(table) && table.name.equals(field.name))) {
                return true;
            }
        }
        return false;
    }

    private static List<ClassNode> listNestmates(ClassNode owner, Function<String, @Nullable ClassNode> jobClasses) {
        ClassNode host = owner.nestHostClass == null ? owner : jobClasses.apply(owner.nestHostClass);
        List<ClassNode> nestmates = new ArrayList<>();
        if (host != null && host != owner) {
            nestmates.add(host);
        }
        for (String name : host == null || host.nestMembers == null ? List.<String>of() : host.nestMembers) {
            if (!name.equals(owner.name) && jobClasses.apply(name) instanceof ClassNode member) {
                nestmates.add(member);
            }
        }
        return nestmates;
    }

    private static boolean fillsFromConstants(ClassNode owner, MethodNode initializer) {
        boolean createsArray = false;
        boolean storesValue = false;
        for (AbstractInsnNode instruction : initializer.instructions) {
            boolean isAllowed = switch (instruction) {
                case MethodInsnNode call -> {
                    storesValue |=
                            VALUE_STORE.matcher(call.owner + "." + call.name).matches();
                    yield INITIALIZER_CALL.matcher(call.owner + "." + call.name).matches();
                }
                // A table that is also stored in a field of another kind could be modified through it.
                case FieldInsnNode field ->
                    isTableRead(owner, new FieldInsnNode(GETSTATIC, field.owner, field.name, field.desc));
                case LdcInsnNode constant -> constant.cst instanceof String || constant.cst instanceof Number;
                case TypeInsnNode type -> type.desc.startsWith("java/");
                default -> instruction.getOpcode() != INVOKEDYNAMIC && instruction.getOpcode() != MULTIANEWARRAY;
            };
            if (!isAllowed) {
                return false;
            }
            createsArray |= instruction.getOpcode() == ANEWARRAY || instruction.getOpcode() == NEWARRAY;
        }
        return initializer.tryCatchBlocks.isEmpty() && !(createsArray && storesValue);
    }
}
