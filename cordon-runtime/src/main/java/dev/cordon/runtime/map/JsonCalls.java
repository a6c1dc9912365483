package dev.cordon.runtime.map;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.ClassFiles;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.runtime.symbolic.BindingModels;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Replaces the calls of Jackson and Gson that use reflection, where their operands are constants, by code that the
 * analysis can follow and that reads columns. Each instruction keeps its index. Any other such call stays, and is refused.
 */
final class JsonCalls implements Opcodes {
    private static final String GSON = "com/google/gson/Gson";
    private static final String OBJECT_MAPPER = Type.getInternalName(ObjectMapper.class);
    /** The descriptor of {@code readTree} for a range of bytes. */
    static final String BYTE_READ = "([BII)Lcom/fasterxml/jackson/databind/JsonNode;";

    private static final String OBJECT_READER = "com/fasterxml/jackson/databind/ObjectReader";
    private static final String TEXT = "org/apache/hadoop/io/Text";
    private static final String TYPE_REFERENCE = "com/fasterxml/jackson/core/type/TypeReference";
    private static final Type MODELS = Type.getType(BindingModels.class);
    private static final Pattern READ = Pattern.compile(
            "(" + GSON + "\\.fromJson|" + OBJECT_MAPPER + "\\.readValue)\\(Ljava/lang/String;Ljava/lang/Class;\\).*");
    /** A call, and the constant that is its first argument. */
    private static final Pattern OPTION =
            Pattern.compile("(configure|disable) com/fasterxml/.*/DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES"
                    + "|setPropertyNamingStrategy com/fasterxml/.*/PropertyNamingStrategies.SNAKE_CASE"
                    + "|setFieldNamingPolicy com/google/gson/FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES");

    private final JobCode code;
    private final Map<String, ClassNode> changedClasses = new HashMap<>();

    private JsonCalls(JobCode code) {
        this.code = code;
    }

    /** Returns the class files that differ from those of {@code code}, by internal name. */
    static Map<String, byte[]> replaceCalls(JobCode code) {
        JsonCalls calls = new JsonCalls(code);
        // A job's own version of Jackson may bind differently, and so may a subclass.
        boolean hasOwnMapper = code.getHierarchy().listClassesWith(OBJECT_MAPPER).stream()
                .anyMatch(node -> code.getHierarchy().isSubtype(node.name, OBJECT_MAPPER));
        for (String library : hasOwnMapper ? List.of(GSON) : List.of(GSON, OBJECT_MAPPER)) {
            code.getHierarchy().listClassesWith(library).stream()
                    .filter(caller -> !caller.name.matches("com/(fasterxml|google/gson)/.*"))
                    .forEach(caller -> calls.replaceInClass(caller.name));
        }
        if (!hasOwnMapper) {
            calls.groupReaderClasses().forEach(calls::replaceReaders);
        }
        return ClassFiles.writeClasses(calls.changedClasses);
    }

    private ClassNode editClass(String name) {
        return changedClasses.computeIfAbsent(name, _ -> Objects.requireNonNull(code.readClass(name)));
    }

    private void replaceInClass(String name) {
        for (MethodNode method : List.copyOf(editClass(name).methods)) {
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (instruction instanceof MethodInsnNode call && call.name.equals("<init>")) {
                    removeMapReference(method.instructions, call);
                } else if (instruction instanceof MethodInsnNode call && call.getOpcode() == INVOKEVIRTUAL) {
                    if (READ.matcher(call.owner + "." + call.name + call.desc).matches()) {
                        replaceRead(method.instructions, call);
                    } else if ((call.owner + "." + call.name + call.desc)
                            .startsWith(OBJECT_MAPPER + ".readValue(Ljava/lang/String;L" + TYPE_REFERENCE)) {
                        replaceMapRead(call);
                    } else if ((call.owner + "." + call.name + call.desc)
                            .startsWith(OBJECT_MAPPER + ".readTree" + BYTE_READ)) {
                        replaceByteRead(method.instructions, call);
                    } else if (call.owner.equals(OBJECT_MAPPER) || call.owner.equals(GSON + "Builder")) {
                        replaceOption(name, method, call);
                    }
                }
            }
        }
    }

    private void replaceRead(InsnList instructions, MethodInsnNode call) {
        if (!(getPrevious(call) instanceof LdcInsnNode constant && constant.cst instanceof Type type)) {
            return;
        }
        boolean isGson = call.owner.equals(GSON);
        String name = type.getInternalName();
        if (isGson && name.matches("com/google/gson/Json(Object|Element)")) {
            call.name = "readTree";
        } else if (!isGson && name.matches("java/util/((Linked)?Hash)?Map")) {
            // A class object that reaches a library would make the job's class names leave.
            instructions.set(constant, new InsnNode(ACONST_NULL));
            replaceMapRead(call);
        } else {
            replaceByBinder(call, name);
        }
    }

    /** Changes nothing unless the class {@code name} can be bound. */
    private void replaceByBinder(MethodInsnNode call, String name) {
        boolean isGson = call.owner.equals(GSON);
        Map<String, ClassBinding> bindings = ClassBinding.findBindings(code, name, isGson);
        if (bindings.isEmpty()) {
            return;
        }
        Type library = Type.getObjectType(call.owner);
        bindings.forEach(
                (bound, binding) -> new BinderGenerator(editClass(bound), library, isGson).addObjectBinder(binding));
        String descriptor = "(" + library + call.desc.substring(1);
        new BinderGenerator(editClass(name), library, isGson).addRecordBinder(descriptor);
        makeStatic(call, name, BinderGenerator.RECORD_BINDER, descriptor);
    }

    /** Replaces {@code readTree(text.getBytes(), 0, text.getLength())}. */
    private static void replaceByteRead(InsnList instructions, MethodInsnNode call) {
        if (getPrevious(call) instanceof MethodInsnNode length
                && (length.owner + "." + length.name).equals(TEXT + ".getLength")
                && getPrevious(length) instanceof VarInsnNode second
                && getPrevious(second) instanceof InsnNode offset
                && offset.getOpcode() == ICONST_0
                && getPrevious(offset) instanceof MethodInsnNode bytes
                && (bytes.owner + "." + bytes.name).equals(TEXT + ".getBytes")
                && getPrevious(bytes) instanceof VarInsnNode first
                && first.getOpcode() == ALOAD
                && first.var == second.var) {
            bytes.name = "toString";
            bytes.desc = "()Ljava/lang/String;";
            Stream.of(offset, second, length).forEach(instruction -> instructions.set(instruction, new InsnNode(NOP)));
            makeStatic(
                    call,
                    MODELS.getInternalName(),
                    call.name,
                    "(L" + OBJECT_MAPPER + ";Ljava/lang/String;)" + Type.getReturnType(call.desc));
        }
    }

    /**
     * Puts an ObjectMapper in place of each ObjectReader of the classes {@code names}, if all are created for one constant
     * class, only read strings, and are shared with no other class.
     */
    private void replaceReaders(Set<String> names) {
        List<MethodInsnNode> creations = new ArrayList<>();
        List<MethodInsnNode> reads = new ArrayList<>();
        Map<LdcInsnNode, InsnList> constants = new HashMap<>();
        for (MethodNode method :
                names.stream().flatMap(name -> editClass(name).methods.stream()).toList()) {
            for (AbstractInsnNode instruction : method.instructions) {
                if ((instruction instanceof FieldInsnNode field
                                && field.desc.contains(OBJECT_READER)
                                && !names.contains(field.owner))
                        || (instruction instanceof TypeInsnNode cast && cast.desc.contains(OBJECT_READER))) {
                    return;
                }
                if (!(instruction instanceof MethodInsnNode call && (call.owner + call.desc).contains(OBJECT_READER))
                        || names.contains(call.owner)) {
                    continue;
                }
                String signature = call.owner + "." + call.name + call.desc;
                if (signature.startsWith(OBJECT_MAPPER + ".readerFor(Ljava/lang/Class;)")
                        && getPrevious(call) instanceof LdcInsnNode constant) {
                    creations.add(call);
                    constants.put(constant, method.instructions);
                } else if (signature.startsWith(OBJECT_READER + ".readValue(Ljava/lang/String;)")) {
                    reads.add(call);
                } else {
                    return;
                }
            }
        }
        List<Object> types = constants.keySet().stream()
                .map(constant -> constant.cst)
                .distinct()
                .toList();
        if (types.size() != 1
                || !(types.getFirst() instanceof Type type)
                || ClassBinding.findBindings(code, type.getInternalName(), false)
                        .isEmpty()) {
            return;
        }
        constants.forEach((constant, instructions) -> instructions.set(constant, new InsnNode(ACONST_NULL)));
        creations.forEach(call -> makeStatic(
                call,
                MODELS.getInternalName(),
                "createReader",
                "(L%s;Ljava/lang/Object;)L%1$s;".formatted(OBJECT_MAPPER)));
        for (MethodInsnNode call : reads) {
            call.owner = OBJECT_MAPPER;
            replaceByBinder(call, type.getInternalName());
        }
        for (String name : names) {
            ClassNode renamed = new ClassNode();
            editClass(name).accept(new ClassRemapper(renamed, new SimpleRemapper(ASM9, OBJECT_READER, OBJECT_MAPPER)));
            changedClasses.put(name, renamed);
        }
    }

    /** Groups the job's classes that name ObjectReader by their top-level class. */
    private Collection<Set<String>> groupReaderClasses() {
        Map<String, Set<String>> groups = new TreeMap<>();
        for (ClassNode node : code.getHierarchy().listClassesWith(OBJECT_READER)) {
            groups.computeIfAbsent(node.name.replaceFirst("\\$.*", ""), _ -> new TreeSet<>())
                    .add(node.name);
        }
        return groups.values();
    }

    private static void replaceMapRead(MethodInsnNode call) {
        makeStatic(
                call,
                MODELS.getInternalName(),
                "readMap",
                "(L" + OBJECT_MAPPER + ";Ljava/lang/String;Ljava/lang/Object;)Ljava/lang/Object;");
    }

    /** Replaces the creation of an empty {@code TypeReference<Map<String, Object>>} by null. Creating any other one is refused. */
    private void removeMapReference(InsnList instructions, MethodInsnNode constructor) {
        AbstractInsnNode last = constructor.getPrevious();
        AbstractInsnNode duplicate = last instanceof VarInsnNode outer && outer.var == 0 ? last.getPrevious() : last;
        if (duplicate != null
                && duplicate.getOpcode() == DUP
                && duplicate.getPrevious().getOpcode() == NEW
                && code.getHierarchy().findAnalyzedClass(constructor.owner) instanceof ClassNode node
                && ("L" + TYPE_REFERENCE + "<Ljava/util/Map<Ljava/lang/String;Ljava/lang/Object;>;>;")
                        .equals(node.signature)
                && node.methods.size() == 1
                && MemberUse.listUses(new JobMethod(node.name, node.methods.getFirst())).stream()
                        .allMatch(use -> use.name().matches("<init>|this\\$\\d|requireNonNull"))) {
            instructions.set(duplicate.getPrevious(), new InsnNode(ACONST_NULL));
            Stream.of(duplicate, last, constructor)
                    .distinct()
                    .forEach(instruction -> instructions.set(instruction, new InsnNode(NOP)));
        }
    }

    /** The analysis takes an ObjectMapper for immutable, so an option must be set before any record can see the mapper. */
    private static void replaceOption(String owner, MethodNode method, MethodInsnNode call) {
        int argumentCount = Type.getArgumentCount(call.desc);
        AbstractInsnNode first = getPrevious(call);
        if (argumentCount == 2 && (first.getOpcode() == ICONST_0 || first.getOpcode() == ICONST_1)) {
            first = getPrevious(first);
        }
        if (!(first instanceof FieldInsnNode option)
                || !call.desc.startsWith("(" + (call.name.startsWith("set") ? "" : option.desc))
                || !OPTION.matcher(call.name + " " + option.owner + "." + option.name)
                        .matches()) {
            return;
        }
        AbstractInsnNode receiver = getPrevious(option);
        if (!call.owner.equals(OBJECT_MAPPER)) {
            call.name = "useUnderscores";
            call.desc = "(Ljava/lang/Object;)L" + call.owner + ";";
        } else if (isNewMapper(receiver)
                || method.name.matches("setup|configure") && method.desc.startsWith("(Lorg/apache/hadoop/mapred")
                || (method.name.equals("<clinit>")
                        && receiver instanceof FieldInsnNode field
                        && field.owner.equals(owner))) {
            makeStatic(
                    call,
                    MODELS.getInternalName(),
                    call.name,
                    "(L%s;Ljava/lang/Object;%s)L%1$s;".formatted(OBJECT_MAPPER, argumentCount == 2 ? "Z" : ""));
        } else {
            return;
        }
        method.instructions.set(option, new InsnNode(ACONST_NULL));
    }

    /** Whether {@code instruction} ends {@code new ObjectMapper()}, or a chain of options on it. */
    private static boolean isNewMapper(AbstractInsnNode instruction) {
        if (!(instruction instanceof MethodInsnNode call)) {
            return false;
        }
        if (!call.owner.equals(MODELS.getInternalName())) {
            return call.owner.equals(OBJECT_MAPPER)
                    && (call.name + call.desc).equals("<init>()V")
                    && getPrevious(call).getOpcode() == DUP;
        }
        AbstractInsnNode receiver = call;
        for (int index = 0; index < Type.getArgumentCount(call.desc); index++) {
            receiver = getPrevious(receiver);
        }
        return isNewMapper(receiver);
    }

    /** Skips a line number. At the target of a jump, which could bring other operands, it returns the frame. */
    private static AbstractInsnNode getPrevious(AbstractInsnNode instruction) {
        AbstractInsnNode previous = instruction.getPrevious();
        return previous instanceof LineNumberNode && previous.getPrevious().getPrevious() != null
                ? previous.getPrevious().getPrevious()
                : previous;
    }

    private static void makeStatic(MethodInsnNode call, String owner, String name, String descriptor) {
        call.setOpcode(INVOKESTATIC);
        call.owner = owner;
        call.name = name;
        call.desc = descriptor;
    }
}
