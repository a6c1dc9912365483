package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.rewrite.RuntimeClasses.ModelMethod;
import dev.cordon.bytecode.ClassHierarchy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;

/**
 * Finds the values of one method that may be symbolic, so that the others need no guard, and the builders and arrays
 * that never leave it. Library code returns no placeholder, and an ordinary array holds none.
 */
final class MethodFlow extends Interpreter<FlowValue> implements Opcodes {
    /** Supplies the sizes of results, for which it ignores the operands. */
    private static final BasicInterpreter SIZES = new BasicInterpreter();

    private static final Set<String> LOGGER_TYPES = Set.of(
            "org/slf4j/Logger",
            "org/apache/commons/logging/Log",
            "org/apache/log4j/Logger",
            "org/apache/logging/log4j/Logger",
            "java/util/logging/Logger");

    private final ClassHierarchy hierarchy;
    private final RuntimeClasses runtime;
    /** See {@link BuilderFields}. */
    private final Set<String> builderFields;

    private final Map<AbstractInsnNode, Frame<FlowValue>> frames = new HashMap<>();
    private final Set<AbstractInsnNode> escapedOrigins = new HashSet<>();

    MethodFlow(
            ClassHierarchy hierarchy,
            RuntimeClasses runtime,
            String owner,
            MethodNode method,
            Set<String> builderFields) {
        super(ASM9);
        this.builderFields = builderFields;
        this.hierarchy = hierarchy;
        this.runtime = runtime;
        try {
            Frame<FlowValue>[] analyzed = new Analyzer<>(this).analyzeAndComputeMaxs(owner, method);
            for (int index = 0; index < analyzed.length; index++) {
                frames.put(method.instructions.get(index), analyzed[index]);
            }
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException("Invalid bytecode in " + owner + "." + method.name, e);
        }
    }

    boolean readsBuilderField(FieldInsnNode field) {
        return (field.getOpcode() == GETFIELD || field.getOpcode() == GETSTATIC)
                && builderFields.contains(BuilderFields.getName(field));
    }

    boolean isReachable(AbstractInsnNode instruction) {
        return frames.get(instruction) != null;
    }

    /** The stack entry {@code depth} below the top, before a reachable instruction. */
    FlowValue getOperand(AbstractInsnNode instruction, int depth) {
        Frame<FlowValue> frame = Objects.requireNonNull(frames.get(instruction));
        return frame.getStack(frame.getStackSize() - 1 - depth);
    }

    /** Whether {@code value} is surely an object that only this method's builder, model and logging calls see. */
    boolean isConfined(FlowValue value) {
        return !value.untracked() && value.origins().stream().noneMatch(escapedOrigins::contains);
    }

    /** Whether the call only prints its arguments to the job's log. */
    static boolean isLoggingCall(MethodInsnNode call, FlowValue firstOperand) {
        if (call.getOpcode() == INVOKESTATIC || call.name.equals("<init>")) {
            return false;
        }
        if (call.owner.equals("java/io/PrintStream")) {
            return !firstOperand.untracked();
        }
        return call.desc.endsWith(")V")
                && (LOGGER_TYPES.contains(call.owner)
                        || (call.owner.startsWith("org/apache/hadoop/mapred") && call.name.equals("setStatus")));
    }

    @Override
    public @Nullable FlowValue newValue(@Nullable Type type) {
        if (type == null) {
            return FlowValue.createUntracked(1, false, false);
        }
        return type.getSort() == Type.VOID ? null : createValue(type, Types.mayBeSymbolic(type));
    }

    @Override
    public @Nullable FlowValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
        return switch (instruction) {
            case FieldInsnNode field
            when field.owner.equals("java/lang/System") || readsBuilderField(field) -> FlowValue.createTracked(field);
            case FieldInsnNode field -> newValue(Type.getType(field.desc));
            case TypeInsnNode type
            when type.desc.equals(Types.STRING_BUILDER) && !runtime.allowsContainers() -> FlowValue.createTracked(type);
            case TypeInsnNode type ->
                createValue(Type.getObjectType(type.desc), runtime.findSubstitute(type.desc) != null);
            case LdcInsnNode constant when constant.cst instanceof String -> FlowValue.createUntracked(1, false, true);
            default -> createOfSize(SIZES.newOperation(instruction));
        };
    }

    @Override
    public FlowValue copyOperation(AbstractInsnNode instruction, FlowValue value) {
        if (instruction.getOpcode() == ALOAD) {
            return value.withLocalIndex(((VarInsnNode) instruction).var);
        }
        return instruction.getOpcode() == ASTORE ? value.withLocalIndex(-1) : value;
    }

    @Override
    public @Nullable FlowValue unaryOperation(AbstractInsnNode instruction, FlowValue value) throws AnalyzerException {
        escapedOrigins.addAll(value.origins());
        return switch (instruction.getOpcode()) {
            case GETFIELD ->
                readsBuilderField((FieldInsnNode) instruction)
                        ? FlowValue.createTracked(instruction)
                        : newValue(Type.getType(((FieldInsnNode) instruction).desc));
            case ANEWARRAY ->
                runtime.allowsContainers()
                        ? createValue(
                                Type.getType("["
                                        + Type.getObjectType(((TypeInsnNode) instruction).desc)
                                                .getDescriptor()),
                                false)
                        : FlowValue.createTracked(instruction);
            case CHECKCAST -> {
                Type type = Type.getObjectType(((TypeInsnNode) instruction).desc);
                yield createValue(type, value.symbolic() && Types.mayBeSymbolic(type));
            }
            default -> createOfSize(SIZES.unaryOperation(instruction, BasicValue.UNINITIALIZED_VALUE));
        };
    }

    @Override
    public @Nullable FlowValue binaryOperation(AbstractInsnNode instruction, FlowValue first, FlowValue second)
            throws AnalyzerException {
        escapedOrigins.addAll(first.origins());
        escapedOrigins.addAll(second.origins());
        if (instruction.getOpcode() == AALOAD) {
            return FlowValue.createUntracked(1, first.symbolic(), true);
        }
        return createOfSize(
                SIZES.binaryOperation(instruction, BasicValue.UNINITIALIZED_VALUE, BasicValue.UNINITIALIZED_VALUE));
    }

    @Override
    public @Nullable FlowValue ternaryOperation(
            AbstractInsnNode instruction, FlowValue array, FlowValue index, FlowValue element) {
        escapedOrigins.addAll(element.origins());
        return null;
    }

    @Override
    public @Nullable FlowValue naryOperation(AbstractInsnNode instruction, List<? extends FlowValue> operands) {
        if (instruction instanceof MethodInsnNode call) {
            return interpretCall(call, operands);
        }
        operands.forEach(operand -> escapedOrigins.addAll(operand.origins()));
        if (instruction instanceof InvokeDynamicInsnNode dynamic) {
            return createValue(
                    Type.getReturnType(dynamic.desc),
                    Bridges.isConcatenation(dynamic) && operands.stream().anyMatch(FlowValue::symbolic));
        }
        return createValue(Type.getType(((MultiANewArrayInsnNode) instruction).desc), false);
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, FlowValue value, FlowValue expected) {
        escapedOrigins.addAll(value.origins());
    }

    @Override
    public FlowValue merge(FlowValue first, FlowValue second) {
        return first.merge(second);
    }

    private FlowValue interpretCall(MethodInsnNode call, List<? extends FlowValue> operands) {
        ModelMethod model = runtime.findModel(call);
        boolean isBuilderCall = call.owner.equals(Types.STRING_BUILDER);
        boolean takesPlaceholderArray = model != null
                ? model.use() == Model.Use.VARIABLE_ARGUMENTS
                : !operands.isEmpty() && isLoggingCall(call, operands.getFirst());
        takesPlaceholderArray &= call.desc.matches(".*\\[L[^;]+;\\).*");
        Type returnType = Type.getReturnType(call.desc);
        for (int index = 0; index < operands.size(); index++) {
            // chars() and codePoints() return views of the builder.
            boolean staysConfined = index == 0
                    ? isBuilderCall && !call.desc.endsWith("Stream;")
                    : takesPlaceholderArray && index == operands.size() - 1;
            if (!staysConfined) {
                escapedOrigins.addAll(operands.get(index).origins());
            }
        }
        if (isBuilderCall && (Types.isClass(returnType, Types.STRING_BUILDER) || call.desc.endsWith("Appendable;"))) {
            return operands.getFirst().withLocalIndex(-1);
        }
        if (isBuilderCall && call.name.equals("toString")) {
            return createValue(returnType, !operands.getFirst().origins().isEmpty());
        }
        if (model != null && (model.use() == Model.Use.EVERY_CALL || model.use() == Model.Use.PARTIAL_EVERY_CALL)) {
            return createValue(returnType, Types.mayBeSymbolic(returnType));
        }
        if (model != null && (takesPlaceholderArray || operands.stream().anyMatch(FlowValue::symbolic))) {
            return createValue(returnType, returnType.getSort() >= Type.ARRAY);
        }
        return createValue(
                returnType, hierarchy.isJobMethod(call.owner, call.name, call.desc) && Types.mayBeSymbolic(returnType));
    }

    private FlowValue createValue(Type type, boolean symbolic) {
        boolean mayComeFromContainer = runtime.allowsContainers()
                && (type.getSort() == Type.ARRAY
                        ? Types.mayHoldString(type.getElementType())
                        : Types.mayBeSymbolic(type));
        return FlowValue.createUntracked(
                type.getSize(),
                symbolic || mayComeFromContainer || Types.isClass(type, Types.JSON_NODE),
                Types.mayHoldString(type) || Types.mayBeJsonValue(type));
    }

    private static @Nullable FlowValue createOfSize(@Nullable BasicValue value) {
        return value == null ? null : FlowValue.createUntracked(value.getSize(), false, false);
    }
}
