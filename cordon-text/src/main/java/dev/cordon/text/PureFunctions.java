package dev.cordon.text;

import dev.cordon.bytecode.LibraryAccess;
import dev.cordon.bytecode.LibraryRules;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Proves that a job method's result depends only on its string argument, and names it by a hash of its instructions and
 * those of its callees. Such a method reads no field but {@link ConstantTables}, and modifies only
 * objects that it created.
 * It catches nothing, so a cancellation or an exhausted heap cannot turn into a result.
 */
final class PureFunctions implements Opcodes {
    private static final int MAX_METHOD_COUNT = 32;
    private static final Pattern SHAREABLE_DESCRIPTOR = Pattern.compile(
            "\\(Ljava/lang/String;\\)([ZCIJFD]|\\[?Ljava/lang/String;|Ljava/util/(List|ArrayList|Collection);)");
    /** The mutable library classes that a function may use; maps and sets only for lookups, since they may be tables. */
    private static final Pattern MUTABLE_CALL = Pattern.compile(
            "java/(lang/StringBuilder|util/(StringTokenizer|regex/Matcher|Iterator|(Array)?List))\\..*"
                    + "|java/util/Arrays\\.asList|java/util/(Hash)?(Map|Set)\\.(get|getOrDefault|containsKey|contains|size)");

    private static final Pattern CONSTANT_FIELD = Pattern.compile("java/util/Locale\\.(ROOT|US|ENGLISH)");
    private static final Pattern LIBRARY_TYPE = Pattern.compile("\\[*(L?java/.*|[ZBCSIJFD])");
    private static final Set<Integer> IMPURE_OPCODES =
            Set.of(MONITORENTER, MONITOREXIT, IF_ACMPEQ, IF_ACMPNE, JSR, MULTIANEWARRAY);

    private final Function<String, @Nullable ClassNode> jobClasses;
    private final ClassNode root;
    /** The closure in order of discovery. A method's index replaces its name, so that copies in other jobs agree. */
    private final List<Member> members = new ArrayList<>();

    private final List<String> tableNames = new ArrayList<>();

    private boolean hasLoop;
    private boolean readsTable;
    /** A copy of a table would expose its elements, which are not proven immutable. */
    private boolean copiesCollection;

    private record Member(ClassNode owner, MethodNode method) {}

    private PureFunctions(Function<String, @Nullable ClassNode> jobClasses, ClassNode root) {
        this.jobClasses = jobClasses;
        this.root = root;
    }

    /**
     * Returns null unless {@code method} is pure and loops, without which a lookup would cost as much as the call.
     *
     * @param jobClasses returns the unmodified class of an internal name, or null for a library class
     */
    static @Nullable String hashFunction(
            Function<String, @Nullable ClassNode> jobClasses, ClassNode owner, MethodNode method) {
        return SHAREABLE_DESCRIPTOR.matcher(method.desc).matches()
                ? new PureFunctions(jobClasses, owner).hashClosure(method)
                : null;
    }

    private @Nullable String hashClosure(MethodNode method) {
        ClassWriter writer = createWriter();
        if (!writeClosure(method, writer) || !hasLoop) {
            return null;
        }
        if (readsTable) {
            MethodNode initializer = ConstantTables.findInitializer(
                    root,
                    jobClasses,
                    reader -> new PureFunctions(jobClasses, root).writeClosure(reader, createWriter()));
            if (initializer == null) {
                return null;
            }
            MethodVisitor output = writer.visitMethod(ACC_STATIC, initializer.name, initializer.desc, null, null);
            initializer.instructions.forEach(instruction -> writeInstruction(instruction, output));
            initializer.instructions.resetLabels();
        }
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(writer.toByteArray()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }

    private static ClassWriter createWriter() {
        ClassWriter writer = new ClassWriter(0);
        writer.visit(V1_5, 0, "Closure", null, "java/lang/Object", null);
        return writer;
    }

    /** Writes {@code method} and its callees; returns false if one of them is not pure. */
    private boolean writeClosure(MethodNode method, ClassWriter writer) {
        members.add(new Member(root, method));
        for (int index = 0; index < members.size(); index++) {
            MethodNode member = members.get(index).method();
            MethodVisitor output = writer.visitMethod(member.access & ACC_STATIC, "m" + index, member.desc, null, null);
            boolean isPure = index < MAX_METHOD_COUNT && writePureMethod(member, output);
            // A label keeps its offset in the class that it was written to.
            member.instructions.resetLabels();
            if (!isPure) {
                return false;
            }
        }
        return !(readsTable && copiesCollection);
    }

    /** A table's number replaces its name, which differs between the copies of a class that jobs send to the untrusted pool. */
    private void writeInstruction(AbstractInsnNode instruction, MethodVisitor output) {
        if (instruction instanceof FieldInsnNode field && field.owner.equals(root.name)) {
            if (!tableNames.contains(field.name + field.desc)) {
                tableNames.add(field.name + field.desc);
            }
            output.visitFieldInsn(
                    field.getOpcode(), "Closure", "f" + tableNames.indexOf(field.name + field.desc), field.desc);
        } else if (!(instruction instanceof LineNumberNode || instruction instanceof FrameNode)) {
            instruction.accept(output);
        }
    }

    /** Writes the instructions without debug information; returns false if the method is not pure. */
    private boolean writePureMethod(MethodNode method, MethodVisitor output) {
        if ((method.access & (ACC_SYNCHRONIZED | ACC_NATIVE | ACC_ABSTRACT)) != 0 || !method.tryCatchBlocks.isEmpty()) {
            return false;
        }
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call && findCallee(call) instanceof Member callee) {
                if (!members.contains(callee)) {
                    members.add(callee);
                }
                output.visitMethodInsn(INVOKESTATIC, "Closure", "m" + members.indexOf(callee), call.desc, false);
            } else if (ConstantTables.isTableRead(root, instruction)) {
                readsTable = true;
                writeInstruction(instruction, output);
            } else if (isPure(method, instruction)) {
                writeInstruction(instruction, output);
            } else {
                return false;
            }
            copiesCollection |= instruction instanceof MethodInsnNode call && call.desc.contains("/Collection;");
            hasLoop |= instruction instanceof JumpInsnNode jump
                    && method.instructions.indexOf(jump.label) < method.instructions.indexOf(jump);
        }
        return true;
    }

    /** Resolves a static call of job code, unless skipping it could skip a class's initializer. */
    private @Nullable Member findCallee(MethodInsnNode call) {
        ClassNode owner = call.owner.equals(root.name) ? root : jobClasses.apply(call.owner);
        if (call.getOpcode() != INVOKESTATIC || owner == null || (owner != root && hasInitializer(owner))) {
            return null;
        }
        return owner.methods.stream()
                .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
                .filter(method -> (method.access & ACC_STATIC) != 0)
                .map(method -> new Member(owner, method))
                .findFirst()
                .orElse(null);
    }

    static boolean hasInitializer(ClassNode node) {
        return !node.superName.equals("java/lang/Object")
                || !node.interfaces.isEmpty()
                || node.methods.stream().anyMatch(method -> method.name.equals("<clinit>"));
    }

    static boolean isConstantLocale(FieldInsnNode field) {
        return CONSTANT_FIELD.matcher(field.owner + "." + field.name).matches();
    }

    private static boolean isPure(MethodNode method, AbstractInsnNode instruction) {
        return switch (instruction) {
            case MethodInsnNode call -> isPureCall(call);
            case FieldInsnNode field -> field.getOpcode() == GETSTATIC && isConstantLocale(field);
            case InvokeDynamicInsnNode dynamic ->
                dynamic.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")
                        && dynamic.desc.matches("\\(([ZBCSIJFD]|Ljava/lang/String;)*\\).*");
            case LdcInsnNode constant -> constant.cst instanceof String || constant.cst instanceof Number;
            case TypeInsnNode type -> LIBRARY_TYPE.matcher(type.desc).matches();
            case VarInsnNode variable -> variable.var != 0 || (method.access & ACC_STATIC) != 0;
            default -> !IMPURE_OPCODES.contains(instruction.getOpcode());
        };
    }

    private static boolean isPureCall(MethodInsnNode call) {
        return call.owner.startsWith("java/")
                && LibraryRules.isAllowed(call.owner, call.name, call.desc)
                && !LibraryRules.mayExposeIdentity(call.owner, call.name, call.desc)
                && (LibraryAccess.isFunction(call.owner, call.name, call.desc)
                        || call.owner.equals("java/lang/String")
                        || MUTABLE_CALL.matcher(call.owner + "." + call.name).matches());
    }
}
