package dev.cordon.analysis.parser;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobField;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A method and its callees, which read only the method's arguments, constants and the {@link ReceiverFields}, and change
 * only objects that they create. The arguments are immutable, so that needs no analysis of the heap.
 */
final class PureClosure implements Opcodes {
    /** Part of each hash, so that no verdict is taken from a worker that hashes less code. */
    private static final int HASH_VERSION = 2;

    private static final int MAX_METHOD_COUNT = 64;
    /** The methods of a mapper that only Hadoop calls. */
    private static final Pattern TASK_METHOD =
            Pattern.compile(".*\\(.*Lorg/apache/hadoop/(mapred|conf/).*|getConf\\(\\).*|close\\(\\)V");

    private static final Pattern LIBRARY_METHOD = Pattern.compile(
            "(java/(lang|math|util|util/(regex|stream|function))/(?!Class\\.|IO\\.|System\\.(?!arraycopy))[\\w$]+|java/io/(String|Buffered|)Reader|java/io/\\w*Exception|\\[.*)\\.(?!printStackTrace).*"
                    + "|org/apache/hadoop/io/Text\\.toString");
    private static final Pattern SPLITTING_METHOD =
            Pattern.compile("(java/.*|.*/StringUtils)\\.split\\w*|java/util/StringTokenizer\\..*");

    private final ClassHierarchy hierarchy;
    private final Set<JobMethod> reachedMethods;
    private final List<JobMethod> methods = new ArrayList<>();
    private final Set<String> createdTypes = new HashSet<>();
    private final Set<JobField> fields = new LinkedHashSet<>();
    /** The enums and switch tables that the methods read. */
    private final Set<ClassNode> constantClasses = new LinkedHashSet<>();
    /** The constants from which the static fields that the methods read are initialized, in order of discovery. */
    private final List<String> constants = new ArrayList<>();

    private boolean splitsText;

    private PureClosure(ClassHierarchy hierarchy, Set<JobMethod> reachedMethods) {
        this.hierarchy = hierarchy;
        this.reachedMethods = reachedMethods;
    }

    /** Returns null unless {@code root} is pure. */
    static @Nullable PureClosure findClosure(ClassHierarchy hierarchy, Set<JobMethod> reachedMethods, JobMethod root) {
        PureClosure closure = new PureClosure(hierarchy, reachedMethods);
        closure.methods.add(root);
        if (!root.hasAccess(ACC_STATIC)) {
            closure.addCallbacks(root.owner(), true);
        }
        for (int index = 0; index < closure.methods.size(); index++) {
            JobMethod method = closure.methods.get(index);
            if (index == MAX_METHOD_COUNT
                    || method.hasAccess(ACC_NATIVE | ACC_ABSTRACT)
                    || !MemberUse.listUses(method).stream().allMatch(closure::addUse)
                    || !closure.addClassConstants(method)) {
                return null;
            }
        }
        boolean readsEnumField =
                closure.fields.stream().anyMatch(field -> hierarchy.isSubtype(field.owner(), "java/lang/Enum"));
        return readsEnumField || closure.isOverridden(root) ? null : closure;
    }

    /** The receiver is the one object that the methods did not create. */
    List<JobField> listReceiverFields() {
        JobMethod root = methods.getFirst();
        return fields.stream()
                .filter(field -> !root.hasAccess(ACC_STATIC)
                        && (hierarchy.isSubtype(root.owner(), field.owner())
                                || hierarchy.isSubtype(field.owner(), root.owner())))
                .toList();
    }

    /** The root comes first. */
    List<JobMethod> listMethods() {
        return methods;
    }

    /** Whether the methods call a splitting method of a library, which has a model that needs no verification. */
    boolean splitsText() {
        return splitsText;
    }

    /** Equal for copies of the methods in other classes, if they use no other objects of the job's classes. */
    String computeHash() {
        List<String> names = new ArrayList<>();
        Remapper numbering = new Remapper(ASM9) {
            @Override
            public String map(String name) {
                if (hierarchy.isJobClass(name) && !names.contains(name)) {
                    names.add(name);
                }
                return hierarchy.isJobClass(name) ? "c" + names.indexOf(name) : name;
            }
        };
        ClassWriter writer = new ClassWriter(0);
        writer.visit(V1_5, 0, "Closure" + HASH_VERSION, null, ClassHierarchy.OBJECT, null);

        constants.forEach(constant -> writer.visitField(0, "constant", "Ljava/lang/String;", null, constant));
        List<JobMethod> hashedMethods = new ArrayList<>(methods);
        for (ClassNode owner : constantClasses) {
            hashedMethods.add(Objects.requireNonNull(hierarchy.findDeclaredMethod(owner.name, "<clinit>", "()V")));
        }
        synchronized (hierarchy) {
            for (JobMethod method : hashedMethods) {
                MethodNode node = method.node();
                MethodVisitor output = new MethodRemapper(
                        writer.visitMethod(
                                node.access & ACC_STATIC,
                                numbering.map(method.owner()) + node.name,
                                numbering.mapMethodDesc(node.desc),
                                null,
                                null),
                        numbering);
                node.instructions.resetLabels();
                node.tryCatchBlocks.forEach(block -> block.accept(output));
                for (AbstractInsnNode instruction : node.instructions) {
                    if (!(instruction instanceof LineNumberNode || instruction instanceof FrameNode)) {
                        instruction.accept(output);
                    }
                }
                node.instructions.resetLabels();
            }
        }
        // Dispatch and handlers depend on the classes' supertypes, and a record or an exception prints its class's
        // name.
        for (String name : List.copyOf(names)) {
            if (createdTypes.contains(name)
                    || constantClasses.stream().anyMatch(owner -> hierarchy.isSubtype(name, owner.name))) {
                writer.visitField(
                        0, "supertypes", "Ljava/lang/String;", null, String.join(";", hierarchy.getSupertypes(name)));
            }
        }
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(writer.toByteArray()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }

    private boolean addUse(MemberUse use) {
        if (!use.isCall()) {
            if (use.instruction().getOpcode() == GETSTATIC || use.instruction().getOpcode() == PUTSTATIC) {
                return use.instruction().getOpcode() == GETSTATIC && addConstant(use);
            }
            JobField field = hierarchy.findField(use.owner(), use.name());
            if (field != null) {
                fields.add(field);
            }
            return field != null && hierarchy.isJobClass(field.owner());
        }
        if (LibraryRules.isLogging(use.owner())
                && use.descriptor().endsWith(")V")
                && !use.name().equals("<init>")) {
            return true;
        }
        splitsText |= !use.owner().equals(use.method().owner())
                && SPLITTING_METHOD.matcher(use.owner() + "." + use.name()).matches();
        if (!(hierarchy.findAnalyzedMethod(use.owner(), use.name(), use.descriptor()) instanceof JobMethod callee)) {
            String owner = hierarchy.getLibrarySuperclass(use.owner());
            // A library method that the receiver inherits may read its state.
            boolean mayBeReceiver = hierarchy.isSubtype(methods.getFirst().owner(), use.owner())
                    && !methods.getFirst().hasAccess(ACC_STATIC)
                    && !use.name().equals("<init>");
            return !mayBeReceiver
                    && LIBRARY_METHOD.matcher(owner + "." + use.name()).matches()
                    && LibraryRules.isAllowed(owner, use.name(), use.descriptor());
        }
        if (use.name().equals("<init>") && createdTypes.add(use.owner())) {
            addCallbacks(use.owner(), false);
        }
        addMethod(callee);
        return !isOverridden(callee);
    }

    /** Library code may call any method of an object that it is given, whichever class or interface declares it. */
    private void addCallbacks(String type, boolean includesSubclasses) {
        Set<String> exactTypes = new HashSet<>(Set.of(type));
        reachedMethods.stream()
                .map(JobMethod::owner)
                .filter(owner -> includesSubclasses && hierarchy.isSubtype(owner, type))
                .forEach(exactTypes::add);
        reachedMethods.stream()
                .filter(method -> exactTypes.stream().anyMatch(exact -> hierarchy.isSubtype(exact, method.owner()))
                        && !method.hasAccess(ACC_STATIC)
                        && !method.node().name.equals("<init>")
                        && hierarchy.mayBeCalledByLibrary(method.node().name, method.node().desc)
                        && !TASK_METHOD
                                .matcher(method.node().name + method.node().desc)
                                .matches())
                .sorted(Comparator.comparing(method -> method.node().name + method.node().desc + method.owner()))
                .forEach(this::addMethod);
    }

    /** A library finds an enum's constants through its class. Returns false for the class object of another job class. */
    private boolean addClassConstants(JobMethod method) {
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof LdcInsnNode constant
                    && constant.cst instanceof Type type
                    && hierarchy.isJobClass(type.getInternalName())) {
                if (!hierarchy.isSubtype(type.getInternalName(), "java/lang/Enum")) {
                    return false;
                }
                addConstantClass(type.getInternalName());
            }
        }
        return true;
    }

    private void addConstantClass(String name) {
        if (constantClasses.add(Objects.requireNonNull(hierarchy.findClass(name)))) {
            // A constant with a body is an instance of a subclass.
            addCallbacks(name, true);
        }
    }

    private void addMethod(JobMethod method) {
        if (!methods.contains(method)) {
            methods.add(method);
        }
    }

    private boolean isOverridden(JobMethod method) {
        MethodNode node = method.node();
        return !method.hasAccess(ACC_STATIC | ACC_PRIVATE)
                && !node.name.equals("<init>")
                && reachedMethods.stream()
                        .anyMatch(other -> !other.equals(method)
                                && other.node().name.equals(node.name)
                                && other.node().desc.equals(node.desc)
                                && hierarchy.isSubtype(other.owner(), method.owner()));
    }

    /** Accepts a logger, an enum constant, a library's immutable constant, and a final field that holds a pattern compiled from constants. */
    private boolean addConstant(MemberUse read) {
        if (LibraryRules.isLogging(Type.getType(read.descriptor()).getInternalName())) {
            return true;
        }
        if (hierarchy.isJobClass(read.owner())
                && hierarchy.findField(read.owner(), read.name()) instanceof JobField constant
                && (constant.hasAccess(ACC_ENUM)
                        || (constant.hasAccess(ACC_SYNTHETIC) && read.name().startsWith("$SwitchMap$")))) {
            addConstantClass(constant.owner());
            return true;
        }
        if (!hierarchy.isJobClass(read.owner())) {
            return LibraryRules.isImmutable(Type.getType(read.descriptor()));
        }
        if (!(hierarchy.findField(read.owner(), read.name()) instanceof JobField field)
                || !field.hasAccess(ACC_FINAL)
                || !(hierarchy.findDeclaredMethod(field.owner(), "<clinit>", "()V") instanceof JobMethod initializer)) {
            return false;
        }
        List<MemberUse> stores = MemberUse.listUses(initializer).stream()
                .filter(use ->
                        use.instruction().getOpcode() == PUTSTATIC && use.name().equals(read.name()))
                .toList();
        if (stores.size() != 1
                || !(stores.getFirst().instruction().getPrevious() instanceof MethodInsnNode call)
                || !(call.owner + "." + call.name).equals("java/util/regex/Pattern.compile")) {
            return false;
        }
        boolean hasFrames = (Objects.requireNonNull(hierarchy.findClass(field.owner())).version & 0xFFFF) > V1_6;
        AbstractInsnNode operand = call;
        for (int index = 0; index < Type.getArgumentCount(call.desc); index++) {
            // A frame marks the target of a jump, which could bring other operands.
            do {
                operand = operand.getPrevious();
            } while (hasFrames && (operand instanceof LabelNode || operand instanceof LineNumberNode));
            switch (operand) {
                case LdcInsnNode constant -> constants.add(String.valueOf(constant.cst));
                case IntInsnNode number -> constants.add(String.valueOf(number.operand));
                case InsnNode number
                when number.getOpcode() <= ICONST_5 -> constants.add(String.valueOf(number.getOpcode() - ICONST_0));
                default -> {
                    return false;
                }
            }
        }
        return true;
    }
}
