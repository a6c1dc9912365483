package dev.cordon.analysis.reducer.symbolic;

import com.google.common.collect.Sets;
import dev.cordon.analysis.reducer.symbolic.HeapObject.Origin;
import dev.cordon.analysis.reducer.symbolic.LoopSummary.Exit;
import dev.cordon.analysis.reducer.symbolic.Memory.Phase;
import dev.cordon.bytecode.JobMethod;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * One path through {@code reduce}: the code before the loop over the values, and then one <em>step</em> of the loop.
 * A step is an iteration, or the part of one between two passes over the header of an inner loop.
 */
final class ReducePath {
    static final Term VALUES = new HeapObject("values", Type.getType(Iterable.class), Origin.CALL).toTerm();
    static final Term ITERATOR = new HeapObject("iterator", Type.getType(Iterator.class), Origin.CALL).toTerm();

    private static final int MAXIMUM_UNROLLED_ITERATIONS = 32;

    final Exploration exploration;
    final Memory memory;
    final Interpreter interpreter;
    final Calls calls;
    final ValueReader valueReader;
    final List<Frame> frames = new ArrayList<>();
    private final Decisions decisions;
    private final Set<Term> checks = new LinkedHashSet<>();
    private final Set<Term> dereferenced = new HashSet<>();
    private final Set<Object> generalizedKeys = new HashSet<>();
    /** The contents that the latest {@link #generalizeLoop} has replaced by unknown functions of the current value. */
    private final List<Term> generalizedValues = new ArrayList<>();

    private @Nullable LoopRecording loop;
    /** The frame whose loop runs its first iteration as code before the loop, and that loop's call of hasNext. */
    private @Nullable Frame peeledFrame;

    private int peeledSiteIndex;
    private final LocalTypes peeledLocalTypes = new LocalTypes();
    private Object stepKey = "";
    private int stepStart;
    private int consumedCount;

    static final class PathEnd extends RuntimeException {
        private static final long serialVersionUID = 1L;

        PathEnd() {
            super(null, null, false, false);
        }
    }

    ReducePath(Exploration exploration, Decisions decisions) {
        this.exploration = exploration;
        this.decisions = decisions;
        memory = new Memory(exploration);
        interpreter = new Interpreter(this);
        calls = new Calls(this);
        valueReader = new ValueReader(this);
    }

    void runReduce(JobMethod reduce, List<Term> arguments) {
        dereferenced.add(arguments.getFirst());
        try {
            try {
                interpreter.execute(reduce, arguments);
            } catch (Interpreter.Thrown _) {
                // The job fails here, with or without a combiner.
                return;
            }
            endIfSettled();
            throw memory.phase == Phase.AFTER_LOOP
                    ? createUnsortedUse()
                    : UnprovenException.forUnsupported("keeps the iterator over the values in a field");
        } catch (PathEnd _) {
            return;
        }
    }

    void runToEnd(Runnable steps) {
        try {
            steps.run();
        } catch (PathEnd | Interpreter.Thrown _) {
            return;
        }
    }

    /** Returns the terms that may throw since the last call. */
    Set<Term> takeChecks() {
        Set<Term> taken = Set.copyOf(checks);
        checks.clear();
        return taken;
    }

    /** Returns a term that depends on the function's result and on each branch that it took. */
    Term runPureFunction(JobMethod function, List<Term> arguments) {
        memory.phase = Phase.IN_LOOP;
        memory.allocationOrigin = Origin.ITERATION;
        try {
            checks.add(interpreter.execute(function, arguments));
        } catch (Interpreter.Thrown | PathEnd _) {
            checks.add(Terms.NULL);
        }
        decisions.listSince(0).forEach(decision -> checks.add(decision.condition()));
        return Terms.ofTuple(List.copyOf(checks));
    }

    static boolean isValues(Term term) {
        return term == VALUES || term == ITERATOR;
    }

    static UnprovenException createEscape() {
        return UnprovenException.forUnsupported("passes its values to a library");
    }

    static UnprovenException createUnsortedUse() {
        return new UnprovenException(
                "the reducer uses a collection of its values in input order",
                "Sort the collection in natural order before any other use.");
    }

    boolean decide(Term condition) {
        if (memory.phase == Phase.AFTER_LOOP && condition.readsState()) {
            throw createUnsortedUse();
        }
        if (isInPeeledLoop() && loop != null && findCellComparedWithZero(condition) instanceof Cell counter) {
            loop.positiveCells.add(counter);
            return ((int) condition.getDetail() & Ordering.GREATER) != 0;
        }
        return decisions.decide(condition);
    }

    private boolean isInPeeledLoop() {
        return memory.phase == Phase.IN_LOOP && peeledFrame != null;
    }

    private static @Nullable Cell findCellComparedWithZero(Term condition) {
        if (condition.getKind() != Term.Kind.TEST || condition.getArgument(0).getDetail() != Ordering.INTEGER) {
            return null;
        }
        Term left = condition.getArgument(0).getArgument(0);
        return left.getKind() == Term.Kind.STATE
                        && condition.getArgument(0).getArgument(1) == Terms.getDefault(left.getType())
                ? (Cell) left.getDetail()
                : null;
    }

    /** Has the combiner check {@code condition} for each value that takes this path. */
    void assume(Term condition) {
        checks.add(Terms.callStatic(ValueReader.FUNCTIONS, "require", "(Z)I", condition));
    }

    /** From here on, the input symbols stand for another value. */
    void forgetInput() {
        for (Frame caller : frames) {
            caller.listLiveSlots().forEach(slot -> caller.locals[slot] = hideInput(caller.getLocal(slot)));
        }
        memory.cells.replaceAll((_, value) -> hideInput(value));
        dereferenced.removeIf(Term::readsInput);
        decisions.forgetImplications();
    }

    /** From here on, code that is not modeled may have changed what the decided conditions read. */
    void forgetImplications() {
        decisions.forgetImplications();
    }

    boolean isNull(Term reference) {
        return !isKnownNonNull(reference) && decide(Terms.isNull(reference));
    }

    private boolean isKnownNonNull(Term reference) {
        return Terms.isNonNull(reference)
                || dereferenced.contains(reference)
                || reference == exploration.key
                || (reference.getDetail() instanceof HeapObject object
                        && object.identity() instanceof Cell.Field field
                        && (exploration
                                                .getField(field.className(), field.name())
                                                .node()
                                                .access
                                        & Opcodes.ACC_FINAL)
                                != 0);
    }

    Term dereference(Term reference) {
        if (reference == Terms.NULL
                || (reference.readsState() && !listHandlerTypes().isEmpty() && isNull(reference))) {
            throw new Interpreter.Thrown(memory.allocate(Type.getType(NullPointerException.class)));
        }
        if (loop != null && reference.getKind() == Term.Kind.STATE && !hasTestedState()) {
            loop.dereferencedCells.add((Cell) reference.getDetail());
        }
        if (!reference.readsState() && !isKnownNonNull(reference)) {
            check(Terms.callStatic(
                    "java/util/Objects", "requireNonNull", "(Ljava/lang/Object;)Ljava/lang/Object;", reference));
            dereferenced.add(reference);
        }
        return reference;
    }

    void recordClassUse(String className) {
        if (exploration.getInitializers().mayRunInitializer(className)) {
            exploration.getInitializers().requireNoInterference(className, this);
            if (loop != null) {
                checks.add(LoopSummary.CLASS_INITIALIZATION);
            }
        }
    }

    void recordCast(Term operand, Type type) {
        if (loop != null && operand.getKind() == Term.Kind.STATE) {
            loop.castTypes.put((Cell) operand.getDetail(), type);
        }
    }

    /** Records that storing {@code value} may throw. The term of a local has only the type of its initial value. */
    void checkArrayStore(Term value, Type elementType) {
        if (loop != null && value.getKind() == Term.Kind.STATE && value.getDetail() instanceof Cell.Local local) {
            loop.elementTypes.put(local, elementType);
        } else if (!exploration.classes.isSubtype(value.getType().getInternalName(), elementType.getInternalName())) {
            check(Terms.ofOpaque("store", elementType, memory.takeSnapshot(value)));
        }
    }

    /** Records that evaluating {@code term} may throw, and branches to each handler that would catch that. */
    Term check(Term term) {
        if (memory.phase == Phase.AFTER_LOOP && term.readsState()) {
            throw createUnsortedUse();
        }
        List<String> handlerTypes = listHandlerTypes();
        handlerTypes.removeIf(type -> !exploration.classes.isSubtype(getOnlyException(term, type), type));
        if (!handlerTypes.isEmpty() && !term.readsState() && hasTestedState()) {
            exploration.catchesAfterStateTest = true;
            handlerTypes.removeIf(_ -> exploration.ignoresHandlersAfterStateTests);
        }
        for (String type : handlerTypes) {
            if (decide(Term.create(Term.Kind.THROWS, Type.INT_TYPE, type, List.of(term)))) {
                throw new Interpreter.Thrown(
                        Terms.ofOpaque(Terms.NEW_OBJECT, Type.getObjectType(getOnlyException(term, type)), term));
            }
        }
        checks.add(term);
        return term;
    }

    private boolean hasTestedState() {
        return decisions.listSince(stepStart).stream()
                .anyMatch(decision -> decision.condition().readsState());
    }

    private static String getOnlyException(Term term, String otherwise) {
        if (term.getDetail().equals(CollectionCalls.CLASS_CHECK)) {
            return "java/lang/ClassCastException";
        }
        if (term.getDetail().equals("bounds") || term.getKind() == Term.Kind.OPERATION) {
            boolean divides = term.getDetail() instanceof Integer opcode && opcode >= Opcodes.IDIV;
            return divides ? "java/lang/ArithmeticException" : "java/lang/ArrayIndexOutOfBoundsException";
        }
        return Terms.isCall(term, "java/util/Objects", "requireNonNull")
                        || term.getDetail().equals(CollectionCalls.NULL_CHECK)
                ? "java/lang/NullPointerException"
                : otherwise;
    }

    /** Lists the exception classes that are caught without leaving the loop over the values, innermost first. */
    List<String> listHandlerTypes() {
        List<String> types = new ArrayList<>();
        LoopRecording current = memory.phase == Phase.IN_LOOP ? loop : null;
        for (int depth = frames.size() - 1; depth >= (current == null ? 0 : current.depth); depth--) {
            Frame frame = frames.get(depth);
            for (TryCatchBlockNode block : frame.code.findHandlers(frame.index)) {
                String type = block.type == null ? "java/lang/Throwable" : block.type;
                if (!exploration.classes.isJobClass(type)
                        && !type.equals("java/lang/InterruptedException")
                        && !leavesLoop(frame, frame.code.indexOf(block.handler))
                        && types.stream().noneMatch(earlier -> exploration.classes.isSubtype(type, earlier))) {
                    types.add(type);
                }
            }
        }
        return types;
    }

    /** Equal opaque terms may have different values in two iterations, so only constants and objects count. */
    private static boolean isUnchanged(@Nullable Term content, Term value) {
        return content == value && (value.isConstant() || value.getKind() == Term.Kind.OBJECT);
    }

    void storeLocal(Frame frame, int slot, Term value) {
        if (isInPeeledLoop()
                && loop != null
                && frames.size() - 1 == loop.depth
                && !isUnchanged(frame.locals[slot], value)) {
            exploration.modifiedSlots.set(slot);
        }
        frame.locals[slot] = value;
        if (loop != null && frames.size() - 1 == loop.depth && loop.locals.containsKey(slot)) {
            loop.writeLocations.put(loop.locals.get(slot), frame.getLocation());
        }
    }

    void write(Cell cell, Term value) {
        if (valueReader.isActive()
                && cell.findOwner() instanceof Term owner
                && HeapObject.hasOrigin(owner, Origin.EXISTING)) {
            throw new UnprovenException(
                    "deserializing a value changes a static variable", "Change only the value in readFields.");
        }
        if (isInPeeledLoop()
                && cell instanceof Cell.Field field
                && !field.className().isEmpty()
                && isUnchanged(memory.cells.get(cell), value)) {
            return;
        }
        if (memory.write(cell, value) && loop != null) {
            frames.reversed().stream()
                    .filter(frame -> exploration.classes.isJobClass(frame.code.className))
                    .findFirst()
                    .ifPresent(
                            frame -> Objects.requireNonNull(loop).writeLocations.put(cell, frame.getLocation()));
        }
    }

    void beforeInstruction(Frame frame) {
        exploration.countInstruction();
        if (memory.phase == Phase.AFTER_LOOP
                && (memory.dependsOnState(memory.escaped)
                        || frame.stack.stream().anyMatch(this::mayAliasUnsorted))) {
            throw createUnsortedUse();
        }
        if (loop != null && consumedCount == 0 && frame.stack.stream().anyMatch(this::mayBePartOfKey)) {
            // Under a grouping comparator, the key is then still that of the previous value.
            throw UnprovenException.forUnsupported("reads its key between hasNext and next");
        }
        int type = frame.code.instructions[frame.index].getType();
        if (memory.phase != Phase.IN_LOOP && type != AbstractInsnNode.VAR_INSN && type < AbstractInsnNode.LABEL) {
            endIfSettled();
        }
    }

    private boolean mayBePartOfKey(Term term) {
        return term.isReference()
                && !LibraryCalls.isImmutable(term.getType())
                && !term.findSubterms(part -> part == exploration.key).isEmpty();
    }

    /** Whether {@code term} is an older collection, which may be a view or a container of an unsorted one in a field. */
    private boolean mayAliasUnsorted(Term term) {
        return (term.getKind() == Term.Kind.OPAQUE || HeapObject.hasOrigin(term, Origin.EXISTING))
                && ModeledMethods.isCollection(term.getType().getInternalName())
                && !exploration.unorderedCells.contains(Memory.getContent(term))
                && exploration.unorderedCells.stream()
                        .anyMatch(
                                cell -> HeapObject.hasOrigin(Objects.requireNonNull(cell.findOwner()), Origin.EXISTING)
                                        && memory.read(cell).readsState());
    }

    /** Ends the path once the rest of it cannot matter: it reaches neither the values nor an unsorted collection. */
    private void endIfSettled() {
        if (memory.phase == Phase.AFTER_LOOP ? memory.dependsOnState(listRoots()) : canReachValues()) {
            return;
        }
        if (memory.phase == Phase.BEFORE_LOOP) {
            exploration.hasPathWithoutLoop = true;
            exploration.readsFirstValueAlone |= consumedCount > 0;
        }
        throw new PathEnd();
    }

    private boolean canReachValues() {
        Set<Term> reachable = memory.findReachable(listRoots());
        return valueReader.isActive() || reachable.contains(VALUES) || reachable.contains(ITERATOR);
    }

    private List<Term> listRoots() {
        List<Term> roots = memory.listExistingObjects();
        for (Frame frame : frames) {
            roots.addAll(frame.stack);
            frame.listLiveSlots().forEach(slot -> roots.add(frame.getLocal(slot)));
        }
        return roots;
    }

    private boolean leavesLoop(Frame frame, int target) {
        return memory.phase == Phase.IN_LOOP
                && loop != null
                && frame == frames.get(loop.depth)
                && (target < 0
                        || !frame.code.getCycle(loop.site.instructionIndex()).get(target));
    }

    /** Called before an exception goes to {@code handler}, or out of the frame when that is negative. */
    void beforeUnwinding(Frame frame, int handler) {
        if (leavesLoop(frame, handler)) {
            recordStep(Exit.THROW.toTerm());
            throw new PathEnd();
        }
    }

    void moveTo(Frame frame, int target) {
        boolean isBackward = target <= frame.index;
        frame.index = target;
        if (leavesLoop(frame, target)) {
            if (canReachValues()) {
                throw UnprovenException.forUnsupported("leaves the loop early, and may then read more values");
            }
            recordStep((frame.code.alwaysThrows(target) ? Exit.THROW : Exit.BREAK).toTerm());
            throw new PathEnd();
        }
        if (!frame.code.isLoopHeader(target)) {
            return;
        }
        if (!isBackward) {
            frame.decisionCountsAtEntry.put(target, decisions.getCount());
        } else if (!isHeaderOfValueLoop(frame, target) && !unrollIteration(frame, target)) {
            generalizeLoop(frame);
        }
    }

    private boolean unrollIteration(Frame frame, int header) {
        int vectorLength = exploration.specialization.vectorLength();
        return (exploration.specialization.unrollsBranches()
                        || frame.decisionCountsAtEntry.getOrDefault(header, -1) == decisions.getCount())
                && ++frame.unrolledIterationCount <= MAXIMUM_UNROLLED_ITERATIONS + 4 * vectorLength;
    }

    private boolean isHeaderOfValueLoop(Frame frame, int header) {
        if (memory.phase == Phase.BEFORE_LOOP) {
            return frame == peeledFrame && frame.code.getLoopBody(header).get(peeledSiteIndex);
        }
        return memory.phase == Phase.IN_LOOP
                && loop != null
                && frame == frames.get(loop.depth)
                && frame.code.getLoopBody(header).get(loop.site.instructionIndex());
    }

    /** Continues from an arbitrary iteration of another loop, unless an earlier path already did. */
    private void generalizeLoop(Frame loopFrame) {
        exploration.generalizesInnerLoop |= memory.phase == Phase.IN_LOOP;
        List<Object> key = new ArrayList<>(List.of(memory.phase, consumedCount, loop == null ? "" : loop));
        Map<Cell, Term> carried = readCarriedLocals();
        Memory before = memory.copy();
        generalizedValues.clear();
        BitSet stored = loopFrame.code.findStoredLocals(loopFrame.code.getLoopBody(loopFrame.index));
        List<Term> temporaries = new ArrayList<>();
        for (Frame frame : frames) {
            key.add(frame.getLocation());
            temporaries.addAll(frame.stack);
            for (int slot : frame.listLiveSlots()) {
                if (!isCarriedLocal(frame, slot)) {
                    Term value = frame.getLocal(slot);
                    if (frame == loopFrame && stored.get(slot)) {
                        frame.locals[slot] = generalize(List.of(frame.getLocation(), slot), value);
                    }
                    temporaries.add(frame.getLocal(slot));
                }
            }
        }
        key.add(List.copyOf(temporaries));
        temporaries.addAll(memory.listExistingObjects());
        temporaries.addAll(valueReader.listObjects());
        Set<Term> reachable = memory.findReachable(temporaries);
        key.add(generalizeHeap(loopFrame.getLocation(), reachable));
        key.add(Set.copyOf(Sets.intersection(reachable, memory.frozen)));
        if (memory.phase == Phase.IN_LOOP && temporaries.stream().anyMatch(Term::readsState)) {
            throw createInnerLoopOnState();
        }
        if (memory.phase == Phase.IN_LOOP && loop != null) {
            before.cells.putAll(carried);
            // The exit must read no state, so no test of the state may choose what a temporary held.
            Term exit = Terms.ofOpaque(key, Terms.OBJECT, generalizedValues);
            loop.addStep(stepKey, decisions.listSince(stepStart), before, checks, exit);
        }
        if (!exploration
                        .continuingPaths
                        .computeIfAbsent(key, _ -> decisions.listOutcomes())
                        .equals(decisions.listOutcomes())
                || !generalizedKeys.add(key)) {
            throw new PathEnd();
        }
        loopFrame.decisionCountsAtEntry.remove(loopFrame.index);
        startStep(key);
    }

    private Map<Cell, Term> generalizeHeap(Location header, Set<Term> reachable) {
        Map<Cell, Term> kept = new LinkedHashMap<>();
        for (Map.Entry<Cell, Term> entry : List.copyOf(memory.cells.entrySet())) {
            Cell cell = entry.getKey();
            Term owner = cell.findOwner();
            boolean isInvariant = memory.phase == Phase.IN_LOOP
                    && owner != null
                    && !HeapObject.hasOrigin(owner, Origin.ITERATION)
                    && !HeapObject.hasOrigin(owner, Origin.VALUE);
            if (owner == null || isInvariant || !reachable.contains(owner) || !memory.cells.containsKey(cell)) {
                continue;
            }
            if (cell instanceof Cell.Element) {
                generalize(cell, memory.readObject(owner));
                memory.listElements(owner).forEach(memory.cells::remove);
                memory.cells.remove(Memory.getDimensions(owner));
                kept.remove(Memory.getDimensions(owner));
            } else {
                boolean isShape = cell.equals(Memory.getDimensions(owner)) || cell.equals(Memory.getLength(owner));
                kept.put(cell, isShape ? entry.getValue() : generalize(List.of(header, cell), entry.getValue()));
            }
        }
        memory.cells.putAll(kept);
        return kept;
    }

    private Term generalize(Object name, Term value) {
        if (value.readsState() && memory.phase == Phase.IN_LOOP) {
            throw createInnerLoopOnState();
        }
        if (value.getKind() == Term.Kind.OBJECT || value.readsState()) {
            return value;
        }
        generalizedValues.add(value);
        return Terms.ofOpaque(name, value.getType());
    }

    private static UnprovenException createInnerLoopOnState() {
        return UnprovenException.forUnsupported("has an inner loop that depends on earlier values");
    }

    private boolean isCarriedLocal(Frame frame, int slot) {
        return memory.phase == Phase.IN_LOOP
                && loop != null
                && frame == frames.get(loop.depth)
                && loop.locals.containsKey(slot);
    }

    private Map<Cell, Term> readCarriedLocals() {
        Map<Cell, Term> values = new LinkedHashMap<>();
        if (loop != null) {
            Frame frame = frames.get(loop.depth);
            loop.locals.forEach((slot, cell) -> values.put(cell, frame.getLocal(slot)));
        }
        return values;
    }

    private void recordStep(Term exit) {
        Memory after = memory.copy();
        after.cells.putAll(readCarriedLocals());
        Objects.requireNonNull(loop).addStep(stepKey, decisions.listSince(stepStart), after, checks, exit);
    }

    private void startStep(Object key) {
        decisions.forgetImplications();
        if (memory.phase == Phase.IN_LOOP && loop != null) {
            stepKey = key;
            stepStart = decisions.getCount();
            checks.clear();
            Frame frame = frames.get(loop.depth);
            loop.locals.forEach((slot, cell) -> frame.locals[slot] = cell.toTerm());
            memory.cells.keySet().removeIf(cell -> memory.isLoopCarried(cell) && !LoopRecording.isInValue(cell));
        }
    }

    /** Records the current call as one that may read the values. The combined values refuse any other. */
    private void recordRead(String methodName) {
        Frame frame = frames.getLast();
        if (!(frame.code.instructions[frame.index] instanceof MethodInsnNode call && call.name.equals(methodName))) {
            throw UnprovenException.forUnsupported("reads its values through a method reference");
        }
        exploration.readSites.add(frame.getLocation());
    }

    boolean hasNextValue() {
        recordRead("hasNext");
        Frame frame = frames.getLast();
        if (memory.phase == Phase.AFTER_LOOP) {
            return false;
        }
        if (loop != null) {
            if (frames.size() - 1 != loop.depth || !frame.getLocation().equals(loop.site) || consumedCount != 1) {
                throw UnprovenException.forUnsupported("does not read exactly one value in each iteration");
            }
            recordStep(Exit.CONTINUE.toTerm());
            throw new PathEnd();
        }
        if (frame.code.getCycle(frame.index).isEmpty()) {
            if (consumedCount > 0) {
                throw UnprovenException.forUnsupported("tests for a second value outside a loop");
            }
            exploration.assumesFirstValue = true;
            return true;
        }
        if (exploration.specialization.peelsFirstIteration() && consumedCount == 0) {
            peeledFrame = frame;
            peeledSiteIndex = frame.index;
            peeledLocalTypes.recordTypes(frame);
            exploration.assumesFirstValue = true;
            return true;
        }
        enterLoop(frame);
        return memory.phase == Phase.IN_LOOP;
    }

    private void enterLoop(Frame frame) {
        valueReader.getValueObject();
        if (!frame.stack.isEmpty()) {
            throw UnprovenException.forUnsupported("loops over the values inside an expression");
        }
        frames.forEach(caller -> refuseResumingHandlers(caller, caller == frame));
        if (peeledFrame != null) {
            peeledLocalTypes.requireSameTypes(frame);
            carryIntegersOfFirstValue(frame);
        }
        LoopRecording entered = exploration.loops.computeIfAbsent(
                decisions.listOutcomes(),
                _ -> new LoopRecording(
                        exploration, frames, memory, findCarriedSlots(frame), consumedCount > 0, isValueReachable()));
        forgetInput();
        memory.cells.keySet().removeIf(memory::isLoopCarried);
        consumedCount = 0;
        if (exploration.unorderedCells.isEmpty()) {
            loop = entered;
            memory.phase = Phase.IN_LOOP;
            memory.allocationOrigin = Origin.ITERATION;
            startStep("");
            return;
        }
        memory.phase = Phase.AFTER_LOOP;
        entered.locals.forEach((slot, cell) -> frame.locals[slot] = Terms.ofOpaque(cell, cell.type()));
        exploration.unorderedCells.forEach(cell -> memory.cells.put(cell, cell.toTerm()));
    }

    /** Makes them state at once; as unknown invariants, a test of a counter would repeat the first iteration's writes. */
    private void carryIntegersOfFirstValue(Frame frame) {
        Predicate<Term> isInputInteger = term -> term.readsInput()
                && (term.getType().getSort() == Type.INT || term.getType().getSort() == Type.LONG);
        frame.listLiveSlots().stream()
                .filter(slot -> isInputInteger.test(frame.getLocal(slot)))
                .forEach(exploration.modifiedSlots::set);
        memory.cells.forEach((cell, value) -> {
            boolean isInternal =
                    cell instanceof Cell.Field field && field.className().isEmpty();
            if (!isInternal && !LoopRecording.isInValue(cell) && isInputInteger.test(value)) {
                exploration.addModified(cell);
            }
        });
    }

    private BitSet findCarriedSlots(Frame frame) {
        BitSet slots = (BitSet)
                frame.code.findStoredLocals(frame.code.getCycle(frame.index)).clone();
        if (peeledFrame != null) {
            slots.and(exploration.modifiedSlots);
        }
        return slots;
    }

    /** A handler outside the loop must not read the values that an exception left unread. */
    private void refuseResumingHandlers(Frame frame, boolean holdsLoop) {
        BitSet cycle = holdsLoop ? frame.code.getCycle(frame.index) : new BitSet();
        for (TryCatchBlockNode block : frame.code.findHandlers(frame.index)) {
            int handler = frame.code.indexOf(block.handler);
            List<Term> live = frame.code.getLiveBefore(handler).stream()
                    .mapToObj(slot -> Objects.requireNonNullElse(frame.locals[slot], Terms.NULL))
                    .toList();
            Set<Term> reachable = memory.findReachable(live);
            if (!cycle.get(handler) && (reachable.contains(VALUES) || reachable.contains(ITERATOR))) {
                throw UnprovenException.forUnsupported("may read more values after an exception ends its loop");
            }
        }
    }

    private boolean isValueReachable() {
        return memory.findReachable(listRoots()).stream().anyMatch(term -> HeapObject.hasOrigin(term, Origin.VALUE));
    }

    private static Term hideInput(Term term) {
        return Terms.replace(
                term, part -> part.getKind() == Term.Kind.INPUT ? Terms.ofOpaque(part, part.getType()) : null);
    }

    Term readNextValue() {
        recordRead("next");
        if (++consumedCount > 1 || memory.phase == Phase.AFTER_LOOP) {
            throw UnprovenException.forUnsupported("reads several values outside a plain loop");
        }
        return valueReader.readValue();
    }
}
