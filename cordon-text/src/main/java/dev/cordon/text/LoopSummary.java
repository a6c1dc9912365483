package dev.cordon.text;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Proves what one iteration of a loop does with an <em>absent</em> token: one that equals none of the loop's constants and
 * is a key of none of its tables. It follows every path of such an iteration, and succeeds if all of them return to the
 * header, throw nothing, and only add the same constants to local variables. Instead of looking the token up, all paths
 * may add it to one set.
 */
final class LoopSummary implements Opcodes {
    static final int MAX_TABLE_COUNT = 2;

    private static final int MAX_STEP_COUNT = 512;
    private static final int NO_SLOT = -1;
    private static final Pattern MEMBERSHIP_TEST = Pattern.compile(
            "java/util/((Hash)?Set\\.contains|Collection\\.contains|(Hash)?Map\\.containsKey)\\(Ljava/lang/Object;\\)Z");
    private static final Pattern INSERTION =
            Pattern.compile("java/util/((Hash)?Set|Collection)\\.add\\(Ljava/lang/Object;\\)Z");
    private static final Pattern LOOKUP = Pattern.compile(
            "java/util/(Hash)?Map\\.(get\\(|getOrDefault\\(Ljava/lang/Object;)Ljava/lang/Object;\\)Ljava/lang/Object;");

    /** What an iteration adds to each local variable, by slot. */
    final Map<Integer, Number> increments = new TreeMap<>();

    final Set<String> constants = new LinkedHashSet<>();
    final Set<Variable> tables = new LinkedHashSet<>();
    /** Whether a test receives the token in lower case. */
    boolean lowersCase;

    @Nullable
    Insertion insertion;

    private final ClassNode owner;
    private final FrameNode header;
    private final @Nullable Fetch fetch;
    private final boolean hasFixedThis;
    private final Deque<Path> paths = new ArrayDeque<>();
    private boolean hasEndedPath;

    /** A reference that the header can also read: a local variable, a field of {@code this} or a static field. */
    record Variable(int opcode, int slot, String owner, String name, String descriptor) {}

    record Insertion(Variable set, boolean lowersCase) {}

    /** The {@code call} that returns the next token of the iterator or tokenizer in {@code slot}. */
    record Fetch(int slot, String call) {}

    private record Token(boolean isLowerCase) {}

    /** The value of the variable {@code slot} at the header, or zero for {@link #NO_SLOT}, plus {@code offset}. */
    private record Sum(int slot, Number offset) {}

    private record Boxed(Sum value) {}

    private enum Opaque {
        NUMBER,
        NULL,
        LOCALE
    }

    private static final class Path {
        final List<Object> stack = new ArrayList<>();
        final Map<Integer, Object> stores = new HashMap<>();
        boolean hasToken;

        @Nullable
        AbstractInsnNode next;

        @Nullable
        Insertion insertion;

        /** The stack is empty only before a call that the proof does not know. */
        Object pop() {
            return stack.isEmpty() ? Opaque.NUMBER : stack.removeLast();
        }

        boolean dropOperands(int count) {
            stack.subList(stack.size() - count, stack.size()).clear();
            return true;
        }
    }

    private LoopSummary(ClassNode owner, MethodNode method, FrameNode header, @Nullable Fetch fetch) {
        this.fetch = fetch;
        this.owner = owner;
        this.header = header;
        boolean isFixed = (method.access & ACC_STATIC) == 0 && !method.name.equals("<init>");
        for (AbstractInsnNode instruction : method.instructions) {
            isFixed &= !(instruction instanceof VarInsnNode store && store.getOpcode() >= ISTORE && store.var == 0);
        }
        hasFixedThis = isFixed;
    }

    /**
     * Returns null if the proof fails.
     *
     * @param header an expanded frame
     * @param load the instruction that leaves the iteration's token as the only operand
     */
    static @Nullable LoopSummary summarizeArrayLoop(
            ClassNode owner, MethodNode method, FrameNode header, AbstractInsnNode load) {
        Path first = new Path();
        first.stack.add(new Token(false));
        first.hasToken = true;
        first.next = load.getNext();
        return new LoopSummary(owner, method, header, null).summarizePaths(first);
    }

    /** As {@link #summarizeArrayLoop}, for a loop whose {@code test} has found a token that each path must fetch once. */
    static @Nullable LoopSummary summarizeCursorLoop(
            ClassNode owner, MethodNode method, FrameNode header, AbstractInsnNode test, Fetch fetch) {
        Path first = new Path();
        first.next = test.getNext();
        return new LoopSummary(owner, method, header, fetch).summarizePaths(first);
    }

    private @Nullable LoopSummary summarizePaths(Path first) {
        paths.add(first);
        return header.stack.isEmpty() && followPaths() ? this : null;
    }

    private boolean followPaths() {
        AbstractInsnNode start = Instructions.findInstruction(header);
        for (int stepCount = 0; !paths.isEmpty(); stepCount++) {
            Path path = paths.getLast();
            AbstractInsnNode instruction = Instructions.findInstruction(path.next);
            if (instruction == null || stepCount == MAX_STEP_COUNT) {
                return false;
            }
            path.next = instruction.getNext();
            if (!(instruction == start ? endPath(paths.removeLast()) : execute(path, instruction))) {
                return false;
            }
        }
        return insertion == null ? tables.size() <= MAX_TABLE_COUNT : tables.isEmpty() && constants.isEmpty();
    }

    private boolean endPath(Path path) {
        Map<Integer, Number> added = new TreeMap<>();
        for (Map.Entry<Integer, Object> store : path.stores.entrySet()) {
            if (Instructions.isLive(header, store.getKey())) {
                if (!(store.getValue() instanceof Sum sum) || sum.slot != store.getKey()) {
                    return false;
                }
                if (sum.offset.longValue() != 0) {
                    added.put(sum.slot, sum.offset);
                }
            }
        }
        if (!hasEndedPath) {
            hasEndedPath = true;
            increments.putAll(added);
            insertion = path.insertion;
        }
        return path.hasToken && increments.equals(added) && Objects.equals(insertion, path.insertion);
    }

    /** Returns false for an instruction that may have another effect. */
    private boolean execute(Path path, AbstractInsnNode instruction) {
        if (Instructions.findConstant(instruction) instanceof Object constant) {
            return path.stack.add(constant instanceof Number number ? new Sum(NO_SLOT, number) : constant);
        }
        return switch (instruction) {
            case VarInsnNode variable -> accessLocal(path, variable);
            case IincInsnNode increment -> {
                Object sum = addNumbers(loadNumber(path, increment.var, 0), new Sum(NO_SLOT, increment.incr));
                path.stores.put(increment.var, sum);
                yield true;
            }
            case FieldInsnNode field -> readField(path, field);
            case JumpInsnNode jump -> followJump(path, jump);
            case MethodInsnNode call -> call.getOpcode() != INVOKESPECIAL && executeCall(path, call);
            case TypeInsnNode cast -> cast.getOpcode() == CHECKCAST && passesCast(path, cast.desc);
            default -> executeOperator(path, instruction.getOpcode());
        };
    }

    private static boolean executeOperator(Path path, int opcode) {
        return switch (opcode) {
            case ACONST_NULL -> path.stack.add(Opaque.NULL);
            case POP -> path.dropOperands(1);
            case DUP -> !path.stack.isEmpty() && path.stack.add(path.stack.getLast());
            case IADD, LADD -> path.stack.add(addNumbers(path.pop(), path.pop()));
            case LCMP -> path.dropOperands(2) && path.stack.add(Opaque.NUMBER);
            case I2L ->
                path.stack.add(
                        path.pop() instanceof Sum sum && sum.slot == NO_SLOT
                                ? new Sum(NO_SLOT, sum.offset.longValue())
                                : Opaque.NUMBER);
            default -> false;
        };
    }

    private static boolean accessLocal(Path path, VarInsnNode variable) {
        return switch (variable.getOpcode()) {
            case ILOAD -> path.stack.add(loadNumber(path, variable.var, 0));
            case LLOAD -> path.stack.add(loadNumber(path, variable.var, 0L));
            case ALOAD ->
                path.stack.add(path.stores.getOrDefault(variable.var, new Variable(ALOAD, variable.var, "", "", "")));
            case ISTORE, LSTORE, ASTORE -> {
                path.stores.put(variable.var, path.pop());
                yield true;
            }
            default -> false;
        };
    }

    private static Object loadNumber(Path path, int slot, Number zero) {
        return path.stores.getOrDefault(slot, new Sum(slot, zero));
    }

    private static Object addNumbers(Object first, Object second) {
        if (!(first instanceof Sum left && second instanceof Sum right) || Math.min(left.slot, right.slot) != NO_SLOT) {
            return Opaque.NUMBER;
        }
        int slot = Math.max(left.slot, right.slot);
        long offset = left.offset.longValue() + right.offset.longValue();
        return left.offset instanceof Long ? new Sum(slot, offset) : new Sum(slot, (int) offset);
    }

    /** Reading a static field of another class could run its initializer. */
    private boolean readField(Path path, FieldInsnNode field) {
        if (field.getOpcode() == GETSTATIC && PureFunctions.isConstantLocale(field)) {
            return path.stack.add(Opaque.LOCALE);
        }
        boolean isReadable = field.getOpcode() == GETFIELD
                ? hasFixedThis && path.pop().equals(new Variable(ALOAD, 0, "", "", ""))
                : field.getOpcode() == GETSTATIC
                        && field.owner.equals(owner.name)
                        && owner.fields.stream()
                                .anyMatch(declared ->
                                        declared.name.equals(field.name) && declared.desc.equals(field.desc));
        return isReadable
                && path.stack.add(
                        field.desc.length() == 1
                                ? Opaque.NUMBER
                                : new Variable(field.getOpcode(), 0, field.owner, field.name, field.desc));
    }

    private static boolean passesCast(Path path, String type) {
        Object value = path.pop();
        boolean passes = value == Opaque.NULL
                || (value instanceof Token && type.equals("java/lang/String"))
                || (value instanceof Boxed boxed
                        && type.equals(boxed.value.offset instanceof Long ? "java/lang/Long" : "java/lang/Integer"));
        return passes && path.stack.add(value);
    }

    private boolean followJump(Path path, JumpInsnNode jump) {
        int opcode = jump.getOpcode();
        if (opcode == GOTO) {
            path.next = jump.label;
            return true;
        }
        Object value = path.pop();
        if (opcode == IFNULL || opcode == IFNONNULL) {
            path.next = (value == Opaque.NULL) == (opcode == IFNULL) ? jump.label : path.next;
            return value == Opaque.NULL || value instanceof Token || value instanceof Boxed;
        }
        if (opcode > IF_ICMPLE) {
            return false;
        }
        if (opcode <= IFLE && value instanceof Sum sum && sum.slot == NO_SLOT) {
            path.next = Instructions.isJumpTaken(opcode, sum.offset.intValue()) ? jump.label : path.next;
            return true;
        }
        if (opcode > IFLE) {
            path.pop();
        }
        Path other = new Path();
        other.stack.addAll(path.stack);
        other.stores.putAll(path.stores);
        other.hasToken = path.hasToken;
        other.insertion = path.insertion;
        other.next = jump.label;
        return paths.add(other);
    }

    private boolean executeCall(Path path, MethodInsnNode call) {
        String target = Instructions.describeCall(call);
        Object last = path.pop();
        if (fetch != null && target.equals(fetch.call) && !path.hasToken) {
            path.hasToken = true;
            return last.equals(new Variable(ALOAD, fetch.slot, "", "", "")) && path.stack.add(new Token(false));
        }
        Object result = switch (target) {
            case "java/lang/String.length()I", "java/lang/String.isEmpty()Z" ->
                last instanceof Token ? Opaque.NUMBER : null;
            case "java/lang/String.toLowerCase()Ljava/lang/String;" -> last instanceof Token ? new Token(true) : null;
            case "java/lang/String.toLowerCase(Ljava/util/Locale;)Ljava/lang/String;" ->
                last == Opaque.LOCALE && path.pop() instanceof Token ? new Token(true) : null;
            case "java/lang/String.equals(Ljava/lang/Object;)Z" -> {
                Object receiver = path.pop();
                yield addConstant(receiver, last) || addConstant(last, receiver) ? new Sum(NO_SLOT, 0) : null;
            }
            case "java/lang/Integer.valueOf(I)Ljava/lang/Integer;", "java/lang/Long.valueOf(J)Ljava/lang/Long;" ->
                last instanceof Sum sum ? new Boxed(sum) : null;
            case "java/lang/Integer.intValue()I", "java/lang/Long.longValue()J" ->
                last instanceof Boxed boxed ? boxed.value : null;
            default -> executeTableCall(path, target, last);
        };
        return result != null && path.stack.add(result);
    }

    /** Returns the call's result, or null if it is not known. */
    private @Nullable Object executeTableCall(Path path, String target, Object lastOperand) {
        boolean hasDefault = target.contains(".getOrDefault(");
        if (!((hasDefault ? path.pop() : lastOperand) instanceof Token token && path.pop() instanceof Variable table)) {
            return null;
        }
        if (INSERTION.matcher(target).matches() && path.insertion == null) {
            path.insertion = new Insertion(table, token.isLowerCase);
            return Opaque.NUMBER;
        }
        tables.add(table);
        lowersCase |= token.isLowerCase;
        if (LOOKUP.matcher(target).matches()) {
            return hasDefault ? lastOperand : Opaque.NULL;
        }
        return MEMBERSHIP_TEST.matcher(target).matches() ? new Sum(NO_SLOT, 0) : null;
    }

    private boolean addConstant(Object first, Object second) {
        if (first instanceof Token token && second instanceof String constant) {
            constants.add(constant);
            lowersCase |= token.isLowerCase;
            return true;
        }
        return false;
    }
}
