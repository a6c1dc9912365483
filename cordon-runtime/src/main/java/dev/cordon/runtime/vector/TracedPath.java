package dev.cordon.runtime.vector;

import static dev.cordon.runtime.vector.UntraceableException.expect;
import static dev.cordon.runtime.vector.UntraceableException.require;

import dev.cordon.runtime.vector.Expression.Arithmetic;
import dev.cordon.runtime.vector.Expression.Constant;
import dev.cordon.runtime.vector.Expression.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The state of one path through a {@code map} method. A value is an {@link Expression}, an {@link Expression.Split}, an
 * {@link Allocation}, a {@link MapPlan.Counter} or a {@link Marker}. Writes never reach the job's real objects.
 */
final class TracedPath {
    static final Literal ZERO = new Literal(0);
    static final Constant NULL = new Constant(null);

    private static final int MAX_CALL_DEPTH = 16;
    private static final int MAX_EXPRESSION_NODES = 64;

    enum Marker {
        INPUT_KEY,
        INPUT_VALUE,
        LINE,
        /** The mapper's context, collector or reporter. */
        CONTEXT,
        /** The {@code DataOutput} that a key or a value is written to. */
        OUTPUT,
        /** The second slot of a long or a double, or a result that may only be discarded. */
        UNUSABLE
    }

    /** An object that the path created. */
    static final class Allocation {
        final Class<?> type;

        Allocation(Class<?> type) {
            this.type = type;
        }
    }

    static final class Frame {
        final Object[] locals;
        final int stackBase;
        AbstractInsnNode next;

        Frame(Object[] locals, int stackBase, AbstractInsnNode next) {
            this.stackBase = stackBase;
            this.locals = locals;
            this.next = next;
        }
    }

    /** A member of an object, which is compared by identity. */
    private record Location(Object owner, Object member) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Location location && owner == location.owner && member.equals(location.member);
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(owner) ^ member.hashCode();
        }
    }

    final List<Frame> frames = new ArrayList<>();
    /** The operand stacks of all frames, with two slots for a long or a double. */
    final List<Object> stack = new ArrayList<>();

    final List<Expression> conditions = new ArrayList<>();
    final List<Expression> entries = new ArrayList<>();
    final List<MapPlan.Increment> increments = new ArrayList<>();
    private final List<Expression> checks = new ArrayList<>();
    private final Map<Location, Object> heap = new HashMap<>();
    /** Both are shared by all paths of a method. */
    private final Set<Location> initialReads;

    private final Set<Location> writes;

    TracedPath() {
        initialReads = new HashSet<>();
        writes = new HashSet<>();
    }

    TracedPath(TracedPath other) {
        other.frames.forEach(frame -> frames.add(new Frame(frame.locals.clone(), frame.stackBase, frame.next)));
        stack.addAll(other.stack);
        conditions.addAll(other.conditions);
        entries.addAll(other.entries);
        increments.addAll(other.increments);
        checks.addAll(other.checks);
        heap.putAll(other.heap);
        initialReads = other.initialReads;
        writes = other.writes;
    }

    /** Whether one row can see what another wrote, on the paths that were traced. */
    boolean carriesState() {
        return initialReads.stream().anyMatch(writes::contains);
    }

    void push(Object value, int slotCount) {
        require(!(value instanceof Expression expression) || expression.countNodes() <= MAX_EXPRESSION_NODES);
        for (int slot = 0; slot < slotCount; slot++) {
            stack.add(slot == 0 ? value : Marker.UNUSABLE);
        }
    }

    Object pop(int slotCount) {
        for (int slot = 1; slot < slotCount; slot++) {
            stack.removeLast();
        }
        return stack.removeLast();
    }

    Expression popExpression(int slotCount) {
        return expect(Expression.class, pop(slotCount));
    }

    /** Calls {@code method} with the topmost {@code slotCount} slots. */
    void enterMethod(MethodNode method, int slotCount) {
        require(frames.size() < MAX_CALL_DEPTH && method.instructions.size() > 0);
        Object[] locals = new Object[method.maxLocals];
        for (int slot = slotCount - 1; slot >= 0; slot--) {
            locals[slot] = stack.removeLast();
        }
        frames.add(new Frame(locals, stack.size(), method.instructions.getFirst()));
    }

    void leaveMethod(int resultSlotCount) {
        stack.subList(frames.removeLast().stackBase, stack.size() - resultSlotCount)
                .clear();
    }

    /** Records that the path goes on only if {@code expression} does not fail. */
    Expression addCheck(Expression expression) {
        checks.add(expression);
        return expression;
    }

    Expression applyOperation(int opcode, Expression left, Expression right) {
        boolean mayFail = Operations.isIntegerDivision(opcode) && !(right instanceof Literal(long bits) && bits != 0);
        if (mayFail) {
            return addCheck(new Arithmetic(opcode, left, right));
        }
        return left instanceof Literal first && right instanceof Literal second
                ? new Literal(Operations.apply(opcode, first.bits(), second.bits()))
                : new Arithmetic(opcode, left, right);
    }

    /** {@code readInitial} gives the value of a member that the path has not written. */
    Object readMember(Object owner, Object member, Supplier<Object> readInitial) {
        Location location = locate(owner, member);
        Object value = heap.get(location);
        if (value != null) {
            return value;
        }
        if (owner instanceof Constant) {
            initialReads.add(location);
        }
        return readInitial.get();
    }

    void writeMember(Object owner, Object member, Object value) {
        Location location = locate(owner, member);
        heap.put(location, value);
        writes.add(location);
    }

    MapPlan finishPath() {
        List<Expression> evaluated = new ArrayList<>(conditions);
        evaluated.addAll(entries);
        increments.forEach(increment -> evaluated.add(increment.amount()));
        List<Expression> remainingChecks = new ArrayList<>();
        for (Expression check : checks.reversed()) {
            if (evaluated.stream().noneMatch(expression -> expression.containsNode(check))) {
                remainingChecks.add(check);
                evaluated.add(check);
            }
        }
        return new MapPlan.Return(remainingChecks, entries, increments);
    }

    static boolean isNull(Object value) {
        return value instanceof Constant constant && constant.object() == null;
    }

    /** The exact class of an allocation or of a constant that is not null. */
    static Class<?> getExactType(Object value) {
        return value instanceof Allocation allocation
                ? allocation.type
                : getConstant(value, Object.class).getClass();
    }

    static <T> T getConstant(Object value, Class<T> type) {
        if (value instanceof Constant constant && type.isInstance(constant.object())) {
            return type.cast(constant.object());
        }
        throw new UntraceableException();
    }

    private static Location locate(Object owner, Object member) {
        return new Location(owner instanceof Allocation ? owner : getConstant(owner, Object.class), member);
    }
}
