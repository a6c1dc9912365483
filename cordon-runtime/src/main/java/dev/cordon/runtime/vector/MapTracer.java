package dev.cordon.runtime.vector;

import static dev.cordon.runtime.vector.TracedPath.ZERO;
import static dev.cordon.runtime.vector.TracedPath.getConstant;
import static dev.cordon.runtime.vector.TracedPath.getExactType;
import static dev.cordon.runtime.vector.TracedPath.isNull;
import static dev.cordon.runtime.vector.UntraceableException.expect;
import static dev.cordon.runtime.vector.UntraceableException.require;

import dev.cordon.runtime.hadoop.JobClassLoader;
import dev.cordon.runtime.vector.Expression.Constant;
import dev.cordon.runtime.vector.Expression.Literal;
import dev.cordon.runtime.vector.Expression.PieceCount;
import dev.cordon.runtime.vector.Expression.Split;
import dev.cordon.runtime.vector.TracedPath.Allocation;
import dev.cordon.runtime.vector.TracedPath.Frame;
import dev.cordon.runtime.vector.TracedPath.Marker;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Executes a {@code map} method symbolically, on a real mapper that is set up and has seen no row. It follows both sides
 * of each jump that depends on the row. Exception handlers are ignored, because a row that would throw is rejected.
 */
final class MapTracer implements Opcodes {
    private static final String NEW_API_DESCRIPTOR =
            "(Ljava/lang/Object;Ljava/lang/Object;Lorg/apache/hadoop/mapreduce/Mapper$Context;)V";
    private static final String OLD_API_DESCRIPTOR = "(Ljava/lang/Object;Ljava/lang/Object;"
            + "Lorg/apache/hadoop/mapred/OutputCollector;Lorg/apache/hadoop/mapred/Reporter;)V";
    private static final int MAX_INSTRUCTIONS = 8000;
    private static final int MAX_CONDITIONS_PER_PATH = 16;
    /** By opcode, from {@code I2L} to {@code I2S}: the slots of the operand, and those of the result. */
    private static final String CONVERSION_SLOTS = "121112212122111212212221111111";

    private final JobClasses classes;
    private final HadoopModels hadoop;
    private final ValueModels values;
    private int instructionCount;

    /** Of an instruction's jumps, a row takes the first whose condition is nonzero, if any. */
    private record Jump(Expression condition, LabelNode target) {}

    private MapTracer(JobClassLoader loader, OutputTypes outputTypes) {
        classes = new JobClasses(loader);
        hadoop = new HadoopModels(outputTypes, this::serializeObject);
        values = new ValueModels(classes);
    }

    static MapPlan traceMapper(Object mapper, boolean usesNewApi, OutputTypes outputTypes) {
        if (!(mapper.getClass().getClassLoader() instanceof JobClassLoader loader)) {
            return MapPlan.REJECTION;
        }
        MapTracer tracer = new MapTracer(loader, outputTypes);
        TracedPath path = new TracedPath();
        path.stack.addAll(List.of(new Constant(mapper), Marker.INPUT_KEY, Marker.INPUT_VALUE, Marker.CONTEXT));
        if (!usesNewApi) {
            path.push(Marker.CONTEXT, 1);
        }
        try {
            tracer.enterMethod(path, mapper.getClass(), "map", usesNewApi ? NEW_API_DESCRIPTOR : OLD_API_DESCRIPTOR);
        } catch (UntraceableException _) {
            return MapPlan.REJECTION;
        }
        MapPlan plan = tracer.tracePath(path, List.of());
        return path.carriesState() ? MapPlan.REJECTION : plan;
    }

    private MapPlan tracePath(TracedPath path, List<Jump> pendingJumps) {
        try {
            List<Jump> jumps = takeConstantJumps(path, pendingJumps);
            while (jumps.isEmpty()) {
                if (path.frames.isEmpty()) {
                    return path.finishPath();
                }
                jumps = takeConstantJumps(path, executeInstruction(path));
            }
            require(path.conditions.size() < MAX_CONDITIONS_PER_PATH);
            Jump jump = jumps.getFirst();
            path.conditions.add(jump.condition);
            TracedPath taken = new TracedPath(path);
            taken.frames.getLast().next = jump.target;
            MapPlan ifNonzero = tracePath(taken, List.of());
            MapPlan ifZero = tracePath(path, jumps.subList(1, jumps.size()));
            return ifNonzero == MapPlan.REJECTION && ifZero == MapPlan.REJECTION
                    ? MapPlan.REJECTION
                    : new MapPlan.Branch(jump.condition, ifNonzero, ifZero);
        } catch (UntraceableException | ReflectiveOperationException | TypeNotPresentException | LinkageError _) {
            return MapPlan.REJECTION;
        }
    }

    /** Returns the jumps from the first one on whose condition depends on the row. */
    private static List<Jump> takeConstantJumps(TracedPath path, List<Jump> jumps) {
        for (int index = 0; index < jumps.size(); index++) {
            if (!(jumps.get(index).condition instanceof Literal literal)) {
                return jumps.subList(index, jumps.size());
            }
            if (literal.bits() != 0) {
                path.frames.getLast().next = jumps.get(index).target;
                break;
            }
        }
        return List.of();
    }

    private void enterMethod(TracedPath path, Class<?> type, String name, String descriptor) {
        MethodNode method = classes.findMethod(type, name, descriptor);
        if (method == null) {
            throw new UntraceableException();
        }
        path.enterMethod(method, Type.getArgumentsAndReturnSizes(descriptor) >> 2);
    }

    /** Traces the {@code write} method of a job's own Writable, which must not branch on the row. */
    private void serializeObject(TracedPath path, Object writable) throws ReflectiveOperationException {
        int depth = path.frames.size();
        path.stack.addAll(List.of(writable, Marker.OUTPUT));
        enterMethod(path, getExactType(writable), "write", "(Ljava/io/DataOutput;)V");
        while (path.frames.size() > depth) {
            require(takeConstantJumps(path, executeInstruction(path)).isEmpty());
        }
    }

    private List<Jump> executeInstruction(TracedPath path) throws ReflectiveOperationException {
        Frame frame = path.frames.getLast();
        AbstractInsnNode instruction = frame.next;
        frame.next = instruction.getNext();
        int opcode = instruction.getOpcode();
        if (opcode <= NOP) {
            return List.of();
        }
        require(++instructionCount <= MAX_INSTRUCTIONS);
        switch (instruction) {
            case JumpInsnNode jump -> {
                return List.of(new Jump(popCondition(path, opcode), jump.label));
            }
            case TableSwitchInsnNode table -> {
                List<Integer> keys =
                        IntStream.rangeClosed(table.min, table.max).boxed().toList();
                return listCases(path, keys, table.labels, table.dflt);
            }
            case LookupSwitchInsnNode lookup -> {
                return listCases(path, lookup.keys, lookup.labels, lookup.dflt);
            }
            case VarInsnNode variable -> {
                require(opcode != RET);
                int slotCount = opcode == LLOAD || opcode == DLOAD || opcode == LSTORE || opcode == DSTORE ? 2 : 1;
                if (opcode <= ALOAD) {
                    path.push(frame.locals[variable.var], slotCount);
                } else {
                    frame.locals[variable.var] = path.pop(slotCount);
                }
            }
            case IincInsnNode increment ->
                frame.locals[increment.var] = path.applyOperation(
                        IADD, expect(Expression.class, frame.locals[increment.var]), new Literal(increment.incr));
            case IntInsnNode number -> {
                require(opcode != NEWARRAY);
                path.push(new Literal(number.operand), 1);
            }
            case LdcInsnNode load ->
                path.push(
                        load.cst instanceof String text ? new Constant(text) : new Literal(Operations.unbox(load.cst)),
                        load.cst instanceof Long || load.cst instanceof Double ? 2 : 1);
            case FieldInsnNode field -> accessField(path, field);
            case MethodInsnNode call -> invokeMethod(path, call);
            case InvokeDynamicInsnNode call ->
                path.push(values.concatenateRecipe(path, call, popArguments(path, call.desc)), 1);
            case TypeInsnNode type -> {
                require(opcode == NEW || opcode == CHECKCAST);
                Class<?> target = classes.loadClass(type.desc, opcode == NEW);
                path.push(opcode == NEW ? new Allocation(target) : values.castValue(path, path.pop(1), target), 1);
            }
            default -> executeSimpleInstruction(path, opcode);
        }
        return List.of();
    }

    private void executeSimpleInstruction(TracedPath path, int opcode) throws ReflectiveOperationException {
        if (opcode <= DCONST_1) {
            pushConstant(path, opcode);
        } else if (opcode >= IALOAD && opcode <= SALOAD) {
            Expression index = path.popExpression(1);
            path.push(values.loadElement(path, path.pop(1), index), opcode == LALOAD || opcode == DALOAD ? 2 : 1);
        } else if (opcode == ARRAYLENGTH) {
            Object array = path.pop(1);
            path.push(
                    array instanceof Split split
                            ? new PieceCount(split, Integer.MAX_VALUE)
                            : new Literal(Array.getLength(getConstant(array, Object.class))),
                    1);
        } else if (opcode == POP || opcode == POP2) {
            path.pop(opcode - POP + 1);
        } else if (opcode >= DUP && opcode <= DUP2_X2) {
            int size = path.stack.size();
            int start = size - (opcode >= DUP2 ? 2 : 1);
            path.stack.addAll(start - (opcode - DUP) % 3, List.copyOf(path.stack.subList(start, size)));
        } else if (opcode >= IADD && opcode <= DCMPG) {
            executeArithmetic(path, opcode);
        } else {
            require(opcode >= IRETURN && opcode <= RETURN);
            path.leaveMethod(opcode == RETURN ? 0 : opcode == LRETURN || opcode == DRETURN ? 2 : 1);
        }
    }

    private static void pushConstant(TracedPath path, int opcode) {
        if (opcode == ACONST_NULL) {
            path.push(TracedPath.NULL, 1);
        } else if (opcode <= ICONST_5) {
            path.push(new Literal(opcode - ICONST_0), 1);
        } else if (opcode <= LCONST_1) {
            path.push(new Literal(opcode - LCONST_0), 2);
        } else if (opcode <= FCONST_2) {
            path.push(new Literal(Float.floatToIntBits((float) (opcode - FCONST_0))), 1);
        } else {
            path.push(new Literal(Double.doubleToLongBits(opcode - DCONST_0)), 2);
        }
    }

    private static void executeArithmetic(TracedPath path, int opcode) {
        if (opcode >= I2L && opcode <= I2S) {
            Expression operand = path.popExpression(CONVERSION_SLOTS.charAt(2 * (opcode - I2L)) - '0');
            path.push(
                    opcode == I2L ? operand : path.applyOperation(opcode, operand, ZERO),
                    CONVERSION_SLOTS.charAt(2 * (opcode - I2L) + 1) - '0');
            return;
        }
        // Up to LXOR, the odd opcodes are those of longs and doubles.
        int slotCount = opcode <= LXOR ? 1 + (opcode & 1) : opcode == FCMPL || opcode == FCMPG ? 1 : 2;
        Expression right = opcode >= INEG && opcode <= DNEG
                ? ZERO
                : path.popExpression(opcode >= ISHL && opcode <= LUSHR ? 1 : slotCount);
        Expression left = path.popExpression(slotCount);
        // The row at offset 0 is never evaluated.
        boolean isPositiveOffset = opcode == LCMP && left instanceof Expression.RowOffset && right.equals(ZERO);
        path.push(
                isPositiveOffset ? new Literal(1) : path.applyOperation(opcode, left, right),
                opcode <= LXOR ? slotCount : 1);
    }

    private static Expression popCondition(TracedPath path, int opcode) {
        if (opcode >= IFEQ && opcode <= IF_ICMPLE) {
            Expression right = opcode <= IFLE ? ZERO : path.popExpression(1);
            Expression left = path.popExpression(1);
            return path.applyOperation(
                    opcode <= IFLE ? opcode - IFEQ + IF_ICMPEQ : opcode,
                    limitPieceCount(left, right),
                    limitPieceCount(right, left));
        }
        boolean isTaken = switch (opcode) {
            case GOTO -> true;
            case IFNULL, IFNONNULL -> {
                Object value = path.pop(1);
                require(value != Marker.UNUSABLE);
                yield isNull(value) == (opcode == IFNULL);
            }
            case IF_ACMPEQ, IF_ACMPNE -> {
                Enum<?> right = getConstant(path.pop(1), Enum.class);
                yield right.equals(getConstant(path.pop(1), Enum.class)) == (opcode == IF_ACMPEQ);
            }
            default -> throw new UntraceableException();
        };
        return new Literal(isTaken ? 1 : 0);
    }

    /** A comparison with a constant needs no exact count, which depends on the trailing fields. */
    private static Expression limitPieceCount(Expression operand, Expression other) {
        return operand instanceof PieceCount count && other instanceof Literal bound
                ? new PieceCount(count.split(), Math.clamp(bound.bits() + 1, 0, Integer.MAX_VALUE))
                : operand;
    }

    private static List<Jump> listCases(TracedPath path, List<Integer> keys, List<LabelNode> labels, LabelNode other) {
        Expression selector = path.popExpression(1);
        List<Jump> jumps = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            jumps.add(new Jump(
                    path.applyOperation(IF_ICMPEQ, selector, new Literal(keys.get(index))), labels.get(index)));
        }
        jumps.add(new Jump(new Literal(1), other));
        return jumps;
    }

    private void accessField(TracedPath path, FieldInsnNode access) throws ReflectiveOperationException {
        int opcode = access.getOpcode();
        require(opcode != PUTSTATIC);
        Field field = classes.resolveField(classes.loadClass(access.owner, false), access.name, access.desc);
        int slotCount = Type.getType(access.desc).getSize();
        if (opcode == PUTFIELD) {
            Object value = path.pop(slotCount);
            path.writeMember(path.pop(1), field, value);
            return;
        }
        Object owner = opcode == GETSTATIC ? new Constant(field.getDeclaringClass()) : path.pop(1);
        Expression initial = owner instanceof Allocation
                ? (field.getType().isPrimitive() ? ZERO : TracedPath.NULL)
                : ValueModels.toConstant(field.getType(), field.get(getConstant(owner, Object.class)));
        path.push(path.readMember(owner, field, () -> initial), slotCount);
    }

    private void invokeMethod(TracedPath path, MethodInsnNode call) throws ReflectiveOperationException {
        boolean isStatic = call.getOpcode() == INVOKESTATIC;
        int slotCount = (Type.getArgumentsAndReturnSizes(call.desc) >> 2) - (isStatic ? 1 : 0);
        Object receiver = isStatic ? null : path.stack.get(path.stack.size() - slotCount);
        Class<?> owner = classes.loadClass(call.owner, isStatic);
        MethodNode target = findJobMethod(call, owner, receiver);
        if (target != null) {
            path.enterMethod(target, slotCount);
            return;
        }
        List<Object> operands = popArguments(path, call.desc);
        if (!isStatic) {
            operands.addFirst(path.pop(1));
        }
        Object result = hadoop.traceCall(path, owner, call, operands);
        path.push(
                result != null ? result : values.traceCall(path, owner, call, operands),
                Type.getReturnType(call.desc).getSize());
    }

    private @Nullable MethodNode findJobMethod(MethodInsnNode call, Class<?> owner, @Nullable Object receiver) {
        if (receiver == null || call.getOpcode() == INVOKESPECIAL) {
            require(receiver == null || !isNull(receiver));
            return classes.findMethod(owner, call.name, call.desc);
        }
        return receiver instanceof Allocation || receiver instanceof Constant
                ? classes.selectMethod(owner, getExactType(receiver), call.name, call.desc)
                : null;
    }

    private static List<Object> popArguments(TracedPath path, String descriptor) {
        List<Object> arguments = new ArrayList<>();
        for (Type type : List.of(Type.getArgumentTypes(descriptor)).reversed()) {
            arguments.addFirst(path.pop(type.getSize()));
        }
        return arguments;
    }
}
