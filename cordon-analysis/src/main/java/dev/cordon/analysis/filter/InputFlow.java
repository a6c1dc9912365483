package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.CallKind.returnsObject;
import static dev.cordon.analysis.filter.Origins.derive;
import static dev.cordon.analysis.filter.Origins.hasInput;
import static dev.cordon.analysis.filter.Origins.inheritMark;
import static dev.cordon.analysis.filter.Origins.markAll;
import static dev.cordon.analysis.filter.Origins.markElement;
import static dev.cordon.analysis.filter.Origins.removeObjects;
import static dev.cordon.analysis.filter.Origins.selectDependences;
import static dev.cordon.analysis.filter.Origins.selectInput;
import static dev.cordon.analysis.filter.Origins.unwrap;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.cordon.analysis.ArithmeticOpcodes;
import dev.cordon.analysis.filter.Origin.Allocation;
import dev.cordon.analysis.filter.Origin.Constant;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Unprobed;
import dev.cordon.analysis.filter.OriginGraph.Capture;
import dev.cordon.analysis.filter.OriginGraph.Content;
import dev.cordon.analysis.filter.OriginGraph.Slot;
import dev.cordon.analysis.mapper.AnalysisCancellation;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.protocol.untrusted.MapperTraits;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Follows the input record, constants and settings through a mapper, whatever parser it uses, and lists where they meet.
 * It tells neither the calls of a method nor the objects of a job class apart.
 */
public final class InputFlow implements Opcodes {
    /** The job's tables and settings. */
    public interface Schema {
        /** Returns the markers of the column with the index or name {@code selector}: none if it is sensitive in no table. */
        Set<Marker> classifyColumn(String selector);

        /** Whether the mapper's key is the first field, so that its value has the other columns at other indexes. */
        boolean hasFieldKey();

        /** Whether splitting a line at {@code regex} gives its fields. */
        boolean isDelimiter(String regex);

        /** Whether the job has reducers, so that the emitted keys are compared with each other. */
        default boolean shufflesKeys() {
            return true;
        }

        /** Whether the mapper's key may hold the record. */
        default boolean mayHaveRecordInKey() {
            return false;
        }

        /** Only for the methods below: {@link FlowCache} stores what the analysis asks, and must store no value. */
        @Nullable
        String findSetting(String name);

        default boolean matchesSetting(String name, TextKind kind) {
            return kind.matchesText(findSetting(name));
        }

        /** As {@link #classifyColumn} for the value of a setting. A stored result then outlives a change of, say, a date. */
        default Set<Marker> classifySetting(String name) {
            return findSetting(name) instanceof String value ? classifyColumn(value) : Set.of();
        }
    }

    /** All that this analysis uses of the mapper's. The key of {@link FlowCache} must cover each component. */
    record Mapper(MapperTraits traits, Set<JobMethod> reachedMethods, Set<JobMethod> laterMethods) {}

    /**
     * A constant or a setting that meets a part of the record that may be sensitive.
     *
     * @param isNumeric whether they are compared as numbers
     * @param isOrdering whether only their order is tested
     * @param isSensitive whether the part may come from a column that is known to be sensitive
     * @param isParsed whether the part may be a number that is parsed from a field
     * @param isProbed whether a run has shown the field that this operand meets here
     */
    public record Operand(
            Origin origin,
            JobMethod method,
            AbstractInsnNode instruction,
            boolean isNumeric,
            boolean isOrdering,
            boolean isSensitive,
            boolean isParsed,
            boolean isProbed)
            implements Serializable {}

    /** {@code testedOrigins} are those that are parsed or compared with anything; see also {@link SelectorTests}. */
    public record Result(
            Collection<Operand> operands, List<Operand> selectors, Set<Origin> testedOrigins, List<Emission> emissions)
            implements Serializable {}

    private final ClassHierarchy hierarchy;
    private final OriginGraph graph;
    private final ColumnSelection columns;
    private final Predicate<AbstractInsnNode> isProbed;
    private final List<Operation> operations = new ArrayList<>();
    private final CallTargets callTargets;
    private final VerifiedParsers parsers;
    private final Supplier<ExecutionOrder> executionOrder;
    private final Set<AbstractInsnNode> stringElementReads = new HashSet<>();
    private final OperandCollector collector;
    /** The calls that change the content of the input's {@code Text}. */
    private final Set<Operation> lineWrites = new HashSet<>();

    private final Set<Origin> testedOrigins = new HashSet<>();
    private final OutputCalls outputs;
    private final SelectorTests selectors;
    private final DeclaredLibraryFlow declared;

    private InputFlow(ClassHierarchy hierarchy, Mapper mapper, Schema schema, Predicate<AbstractInsnNode> isProbed) {
        graph = new OriginGraph(hierarchy, mapper.laterMethods());
        parsers = new VerifiedParsers(mapper.traits(), graph);
        outputs = new OutputCalls(graph);
        selectors = new SelectorTests(hierarchy, graph);
        this.hierarchy = hierarchy;
        callTargets = new CallTargets(hierarchy);
        executionOrder = Suppliers.memoize(() -> new ExecutionOrder(hierarchy, callTargets, operations));
        columns = new ColumnSelection(schema);
        this.isProbed = isProbed;
        collector = new OperandCollector(isProbed, graph::collectQuotableOrigins);
        declared = new DeclaredLibraryFlow(hierarchy, mapper, graph, collector, this::callBack);
    }

    /** {@code isProbed} accepts the instructions that have run. */
    static Result analyzeMethods(
            ClassHierarchy hierarchy, Mapper mapper, Schema schema, Predicate<AbstractInsnNode> isProbed)
            throws AnalyzerException {
        InputFlow flow = new InputFlow(hierarchy, mapper, schema, isProbed);
        for (JobMethod method : mapper.reachedMethods()) {
            if (!isUtility(method.owner())) {
                flow.addMethod(method);
            }
        }
        flow.propagateOrigins();
        flow.graph.markMerges(flow.operations);
        flow.propagateOrigins();
        flow.outputs.addKeyOperands(flow.collector, schema);
        return new Result(
                List.copyOf(flow.collector.listOperands()),
                flow.selectors.listSelectors(),
                flow.testedOrigins,
                flow.outputs.listEmissions());
    }

    private void propagateOrigins() {
        // Only the last pass sees all that a map holds.
        Worklist.propagateOrigins(graph, operations, collector::clearOperands, this::applyOperation);
    }

    /** Every mapper passes both constants and fields through these bundled classes, so their calls count as a library's. */
    static boolean isUtility(String owner) {
        return owner.startsWith("org/apache/commons/lang");
    }

    private void addMethod(JobMethod method) throws AnalyzerException {
        callTargets.addMethod(method);
        if (method.node().name.equals("map")
                && !method.hasAccess(ACC_STATIC)
                && Type.getArgumentCount(method.node().desc) >= 3) {
            for (int slot = columns.schema().mayHaveRecordInKey() ? 1 : 2; slot <= 2; slot++) {
                graph.addOrigins(new Slot(method, slot), Set.of(Marker.LINE, Marker.ROW_DEPENDENT));
            }
            if (columns.schema().hasFieldKey()) {
                graph.addOrigins(new Slot(method, 1), columns.selectColumn(Set.of(new Constant(0))));
            }
        }
        stringElementReads.addAll(StringArrays.findElementReads(method));
        boolean hasRun = Arrays.stream(method.node().instructions.toArray())
                .anyMatch(instruction -> instruction.getOpcode() >= 0 && isProbed.test(instruction));
        for (Operation operation : Operation.listOperations(method, load -> hasRun && !isProbed.test(load))) {
            operations.add(operation);
            collector.addOperation(operation);
        }
    }

    private void applyOperation(Operation operation) {
        AnalysisCancellation.throwIfCancelled();
        AbstractInsnNode instruction = operation.instruction();
        List<Set<Origin>> values = operation.operands().stream()
                .map(sources -> readOperand(operation, sources))
                .toList();
        selectors.addOperation(operation, values);
        int opcode = instruction.getOpcode();
        Set<Origin> result = switch (instruction) {
            case MethodInsnNode call -> callMethod(operation, call, values);
            case InvokeDynamicInsnNode dynamic -> callDynamic(operation, dynamic, values);
            case FieldInsnNode field -> {
                String name = hierarchy.findFieldOwner(field.owner, field.name) + "." + field.name;
                if (opcode == PUTFIELD || opcode == PUTSTATIC) {
                    graph.assignOperand(name, operation, values.size() - 1, values.getLast());
                } else if (opcode == GETFIELD && Origins.isDeserialized(values.getFirst())) {
                    Set<Origin> members = graph.flatten(values.getFirst());
                    members.remove(Marker.MULTI_COLUMN);
                    members.add(Marker.ELEMENT);
                    graph.addOrigins(name, members);
                } else if (!lineWrites.isEmpty()
                        && !field.desc.equals("Ljava/lang/String;")
                        && graph.getOrigins(name).contains(Marker.LINE)) {
                    // No call site passes this reference to the input's Text.
                    graph.addOrigins(name, Origins.UNKNOWN_COLUMN);
                }
                yield name.startsWith("null.") ? Set.of(Marker.COMPUTED) : markUnprobed(field, graph.getOrigins(name));
            }
            case LdcInsnNode ldc when ldc.cst instanceof Type type -> graph.getOrigins(type.getInternalName());
            case LdcInsnNode ldc -> markUnprobed(ldc, Set.of(new Constant(ldc.cst)));
            case IntInsnNode push when opcode != NEWARRAY -> markUnprobed(push, Set.of(new Constant(push.operand)));
            case TypeInsnNode type
            when opcode == NEW && hierarchy.isSubtype(type.desc, "java/lang/Enum") -> {
                hierarchy
                        .getSupertypes(type.desc)
                        .forEach(name -> graph.addOrigins(name, Set.of(new Allocation(type))));
                yield Set.of(new Allocation(type));
            }
            case LookupSwitchInsnNode lookup -> addSwitch(operation, values.getFirst(), lookup.keys);
            case TableSwitchInsnNode table -> addSwitch(operation, values.getFirst(), List.of(table.min, table.max));
            default -> applyInstruction(operation, values);
        };
        graph.addOrigins(instruction, result);
        if (operation.inheritsDependences()) {
            graph.addOrigins(instruction, selectDependences(values));
        }
        // An operand from another branch may select another column.
        if (!selectInput(result).isEmpty()
                && (collector.isUnprobed(instruction)
                        || operation.operands().stream().flatMap(Set::stream).anyMatch(collector::isUnprobed))) {
            graph.addOrigins(instruction, Set.of(Marker.UNPROBED));
        }
    }

    private Set<Origin> readOperand(Operation operation, Set<AbstractInsnNode> sources) {
        Set<Origin> value = graph.collectOrigins(operation.method(), sources);
        if (value.contains(Marker.LINE)
                && lineWrites.stream().anyMatch(write -> executionOrder.get().mayFollow(operation, write))) {
            value.addAll(Origins.UNKNOWN_COLUMN);
        }
        return value;
    }

    private Set<Origin> applyInstruction(Operation operation, List<Set<Origin>> values) {
        int opcode = operation.instruction().getOpcode();
        if (Arithmetic.findImplicitConstant(opcode) instanceof Integer number) {
            return markUnprobed(operation.instruction(), Set.of(new Constant(number)));
        }
        if (opcode == MULTIANEWARRAY) {
            // The allocation also stands for the nested arrays.
            graph.addOrigins(new Content(operation.instruction()), Set.of(new Allocation(operation.instruction())));
        }
        if (opcode == NEW || opcode == NEWARRAY || opcode == ANEWARRAY || opcode == MULTIANEWARRAY) {
            return Set.of(new Allocation(operation.instruction()));
        }
        if (Operation.isLoad(operation.instruction())) {
            return collector.isUnprobed(operation.instruction()) ? markAll(values.getFirst()) : values.getFirst();
        }
        if (opcode == CHECKCAST) {
            return removeObjects(graph.flatten(values.getFirst()));
        }
        if (opcode >= IASTORE && opcode <= SASTORE) {
            graph.addIndexes(values.getFirst(), values.get(1));
            outputs.addElements(values.getFirst(), operation, List.of(values.getLast()));
        }
        if ((opcode >= IALOAD && opcode <= SALOAD) || (opcode >= IASTORE && opcode <= SASTORE)) {
            // An array that a field indexes is a set of numbers.
            collector.addOperands(
                    operation, List.of(graph.collectIndexes(values.getFirst()), values.get(1)), CallKind.LOOKUP, true);
        }
        if (opcode >= IALOAD && opcode <= SALOAD) {
            return Origins.addSelector(readElement(operation, values.getFirst(), values.getLast()), values.getLast());
        }
        if (opcode >= IASTORE && opcode <= SASTORE) {
            graph.addContent(values.getFirst(), opcode == AASTORE ? markElement(values.getLast()) : values.getLast());
        } else if (opcode >= IRETURN && opcode <= ARETURN) {
            graph.assignOperand(new Slot(operation.method(), -1), operation, 0, values.getFirst());
        } else if (opcode >= LCMP && opcode <= IF_ICMPLE) {
            CallKind kind = operation.testsEquality() ? CallKind.UNKNOWN : CallKind.ORDERING;
            collector.addOperands(operation, Arithmetic.listComparedValues(values), kind, true);
        } else if (opcode == IF_ACMPEQ || opcode == IF_ACMPNE) {
            collector.addOperands(operation, values, CallKind.UNKNOWN, false);
        } else if (opcode >= I2L && opcode <= I2S) {
            return values.getFirst();
        } else if (opcode >= IADD && opcode <= IINC) {
            // Unlike a difference, a quotient or a remainder, a product does not show whether its operands are equal.
            if (operation.instruction() instanceof IincInsnNode increment) {
                List<Set<Origin>> addends =
                        List.of(values.getFirst(), markUnprobed(increment, Set.of(new Constant(increment.incr))));
                collector.addOperands(operation, Arithmetic.selectOperands(addends, true), CallKind.UNKNOWN, true);
            } else if (opcode < IMUL || opcode > DMUL) {
                collector.addOperands(
                        operation,
                        Arithmetic.selectOperands(values, ArithmeticOpcodes.computesDifference(opcode)),
                        CallKind.UNKNOWN,
                        true);
            }
            return graph.markLoopOffset(operation, Arithmetic.deriveResult(opcode, values));
        }
        return Set.of(Marker.COMPUTED);
    }

    private Set<Origin> addSwitch(Operation operation, Set<Origin> value, List<Integer> keys) {
        if (!operation.switchesOnHashCode()) {
            Set<Origin> cases = keys.stream().map(Constant::new).collect(Collectors.toSet());
            collector.addOperands(operation, List.of(value, cases), CallKind.UNKNOWN, true);
        }
        return Set.of();
    }

    private Set<Origin> readElement(Operation operation, Set<Origin> array, Set<Origin> index) {
        Set<Origin> elements = new HashSet<>();
        for (Origin origin : array) {
            if (unwrap(origin) instanceof Allocation(AbstractInsnNode allocation)) {
                elements.addAll(inheritMark(origin, graph.getOrigins(new Content(allocation))));
            } else {
                elements.add(origin);
            }
        }
        if (stringElementReads.contains(operation.instruction())) {
            // A copy of a container refers to its source, whose other elements a string does not hold.
            elements.remove(Marker.ELEMENT);
            elements = removeObjects(graph.flatten(elements));
        }
        if (elements.remove(Marker.FIELDS)) {
            elements.addAll(columns.selectColumn(index));
        }
        return operation.instruction().getOpcode() == AALOAD
                ? ColumnSelection.applySelector(operation, elements, index)
                : elements;
    }

    private Set<Origin> callDynamic(Operation operation, InvokeDynamicInsnNode dynamic, List<Set<Origin>> values) {
        if (dynamic.bsm.getOwner().equals(Operation.LAMBDA_FACTORY)) {
            values.forEach(value -> graph.addOrigins(new Capture(dynamic), value));
            for (JobMethod target : callTargets.listTargets((Handle) dynamic.bsmArgs[1])) {
                for (int index = 0; index < values.size(); index++) {
                    graph.addOrigins(new Slot(target, index), values.get(index));
                }
            }
            return Set.of(new Allocation(dynamic));
        }
        List<Set<Origin>> parts = new ArrayList<>(values);
        for (Object argument : dynamic.bsmArgs) {
            if (argument instanceof Handle getter) {
                // A record's equals compares a component with the same one of another instance.
                parts.addAll(Collections.nCopies(2, graph.getOrigins(getter.getOwner() + "." + getter.getName())));
            } else if (argument instanceof String text
                    && !dynamic.bsm.getOwner().endsWith("/ObjectMethods")) {
                parts.add(markUnprobed(dynamic, Set.of(new Constant(text))));
            }
        }
        if (!Patterns.matches(dynamic.name, "makeConcat\\w*|toString|hashCode")) {
            collector.addOperands(operation, parts.stream().map(graph::flatten).toList(), CallKind.UNKNOWN, false);
            return Set.of(Marker.COMPUTED);
        }
        outputs.addConcatenation(operation, parts);
        return removeObjects(derive(parts.stream().map(graph::flatten).toList()));
    }

    private Set<Origin> callMethod(Operation operation, MethodInsnNode call, List<Set<Origin>> values) {
        Set<Origin> result = new HashSet<>();
        boolean isVirtual = call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE;
        for (JobMethod target : callTargets.listTargets(call.owner, call.name, call.desc, isVirtual)) {
            // A library type stands for too many classes; its overrides run as callbacks of the objects at hand.
            if (hierarchy.isAnalyzed(call.owner)) {
                for (int index = 0; index < values.size(); index++) {
                    graph.assignOperand(
                            new Slot(target, index), operation, index, markUnprobed(call, values.get(index)));
                }
                // The result belongs to this call site alone.
                Set<Origin> returned =
                        Sets.difference(graph.getOrigins(new Slot(target, -1)), Set.of(Marker.CALLER_DEPENDENT));
                result.addAll(
                        parsers.parsesLine(target, values)
                                ? parsers.createResult(call, returned, isProbed.test(call))
                                : returned);
                if (values.stream().anyMatch(value -> value.contains(Marker.CALLER_DEPENDENT))) {
                    result.add(Marker.CALLER_DEPENDENT);
                }
            }
        }
        if (isUtility(call.owner) || hierarchy.findAnalyzedMethod(call.owner, call.name, call.desc) == null) {
            String owner = isUtility(call.owner) ? call.owner : hierarchy.getLibrarySuperclass(call.owner);
            Handle method = new Handle(0, owner, call.name, call.desc, false);
            result.addAll(callLibrary(operation, method, Arithmetic.removePunctuation(method, values)));
            result.addAll(declared.applyCall(operation, method, values));
            result.addAll(selectDependences(values));
            values.forEach(graph::addLibraryValue);
            graph.addLibraryValue(result);
        } else if (call.itf) {
            result.addAll(callBack(operation, values.subList(0, Math.min(1, values.size())), values));
        }
        return result;
    }

    private Set<Origin> callLibrary(Operation operation, Handle method, List<Set<Origin>> values) {
        String owner = method.getOwner();
        String name = method.getName();
        if (name.equals("getCurrentValue")
                || (name.equals("getCurrentKey") && columns.schema().mayHaveRecordInKey())) {
            return Set.of(Marker.LINE, Marker.ROW_DEPENDENT);
        }
        if (owner.equals("java/lang/Object")
                && name.equals("<init>")
                && operation.method().owner().equals("org/apache/hadoop/mapreduce/Mapper")) {
            // It is empty, so it calls no method of a chain's stage.
            return Set.of();
        }
        if (CallKind.readsMessage(owner, name)) {
            return Origins.UNKNOWN_COLUMN;
        }
        graph.addIndirectContent(owner, name, values);
        if (owner.equals("org/apache/hadoop/io/Text")
                && Patterns.matches(name, "set|append|readFields")
                && values.getFirst().contains(Marker.LINE)) {
            lineWrites.add(operation);
        }
        if (values.size() > 1 && hierarchy.isSubtype(owner, "org/apache/hadoop/conf/Configuration")) {
            return new SettingReads(graph, collector).readSetting(operation, method, values);
        }
        List<Set<Origin>> flattened = values.stream().map(graph::flatten).toList();
        if (ColumnSelection.selectsColumn(owner, name, flattened)) {
            return Sets.union(columns.selectMember(operation, values), graph.getMemberWrites(owner));
        }
        if (ColumnSelection.readsBoundMember(owner, name, flattened)) {
            Set<Origin> member = new HashSet<>(columns.selectColumn(Sets.union(values.get(2), values.get(3))));
            member.remove(Marker.MULTI_COLUMN);
            // An absent member keeps the property's initial value.
            member.addAll(flattened.getFirst());
            return removeObjects(member);
        }
        if (Patterns.matches(name, "parse.*|equals|startsWith|compareTo")) {
            flattened.forEach(value -> value.forEach(origin -> testedOrigins.add(unwrap(origin))));
        }
        CallKind kind = HarmlessCalls.classifyCall(owner, name);
        if (kind == CallKind.ORDERING && name.startsWith("compare") && operation.testsEquality()) {
            kind = CallKind.UNKNOWN;
        }
        // Numbers and dates call no code of the job.
        Set<Origin> returned = kind == CallKind.ORDERING ? Set.of() : callBack(operation, values, values);
        if (name.equals("ordinal")
                && values.size() == 1
                && values.getFirst().stream().anyMatch(Unprobed.class::isInstance)) {
            return Set.of(new Unprobed(Marker.COMPUTED));
        }
        if (kind == CallKind.OUTPUT && Patterns.matches(name, "write|collect") && values.size() > 2) {
            outputs.addCall(operation, values.get(1), values.get(2));
        }
        if (kind == CallKind.OUTPUT || kind == CallKind.INDEPENDENT || values.isEmpty()) {
            return returnsObject(method)
                    ? Set.of(new Allocation(operation.instruction()))
                    : Origins.deriveLength(kind, name, flattened);
        }
        if (columns.splitsLine(owner, name, values)) {
            return graph.addRecordContainer(operation.instruction(), Set.of(Marker.FIELDS));
        }
        if (Patterns.matches(name, "arraycopy|reset") && values.size() > 1) {
            boolean isCopy = name.equals("arraycopy");
            graph.addContent(values.get(isCopy ? 2 : 0), isCopy ? flattened.getFirst() : selectInput(flattened.get(1)));
            if (isCopy && !ColumnSelection.isSameConstant(values.get(1), values.get(3))) {
                graph.markReordered(values.get(2));
            }
        }
        if (ColumnSelection.movesElements(owner, name, flattened)) {
            graph.markReordered(values.getFirst());
        }
        // The result holds only those constants of a stream's earlier elements that the lambda returns.
        boolean mapsElements = Patterns.matches(name, "(flatM|m)ap(To\\w+)?")
                && values.getLast().stream().anyMatch(Origins::isLambda);
        Set<Origin> first = mapsElements ? selectInput(flattened.getFirst()) : flattened.getFirst();
        if (HarmlessCalls.concatenates(owner, name)) {
            outputs.addConcatenation(operation, values);
        }
        boolean collectsElements = CallKind.collectsElements(owner, name, values.size());
        if (collectsElements && kind == CallKind.COMBINATION) {
            outputs.addElements(Set.of(new Allocation(operation.instruction())), operation, flattened);
        }
        if (name.equals("<init>") && ColumnSelection.parsesNumber(method) && hasInput(flattened.get(1))) {
            graph.addContent(values.getFirst(), Set.of(Marker.PARSED));
        }
        List<Set<Origin>> sources = new ArrayList<>(List.of(first, returned));
        List<Set<Origin>> arguments = flattened.subList(1, flattened.size());
        switch (kind) {
            case STORE, KEYED_STORE, COMPARING_STORE -> {
                if (kind == CallKind.KEYED_STORE && !arguments.isEmpty()) {
                    addKey(operation, values.getFirst(), arguments.getFirst());
                } else if (kind == CallKind.COMPARING_STORE) {
                    collector.addOperands(operation, arguments, kind, false);
                }
                // The key of an entry is no result of a lookup.
                boolean isEntry = kind == CallKind.KEYED_STORE && arguments.size() > 1 && !name.equals("<init>");
                values.subList(isEntry ? 2 : 1, values.size())
                        .forEach(value ->
                                graph.addContent(values.getFirst(), collectsElements ? markElement(value) : value));
                graph.addContent(values.getFirst(), returned);
                if (method.getDesc().endsWith(")L" + owner + ";")) {
                    // A builder returns itself.
                    return values.getFirst();
                }
                if (method.getDesc().endsWith(")Z")) {
                    // Whether the container has changed follows from the comparison of its keys above.
                    return Set.of(Marker.COMPUTED);
                }
            }
            case DATE_PATTERN -> {
                Set<Origin> literals = new HashSet<>();
                flattened.forEach(literals::addAll);
                literals.removeIf(origin -> Origins.isDependence(origin) || columns.isPlainDatePattern(origin));
                graph.addContent(values.getFirst(), literals);
                sources.set(0, literals);
            }
            case COMBINATION -> {
                sources.addAll(arguments);
                if (Patterns.matches(name, "<init>|append.*")
                        || (Patterns.matches(name, "set.*|add") && CallKind.mayMutateOperands(owner, name))) {
                    arguments.forEach(argument -> graph.addContent(values.getFirst(), argument));
                }
            }
            case PRODUCT -> {
                sources.addAll(arguments);
                sources.replaceAll(source -> Sets.filter(source, origin -> !columns.isSmallNumber(origin)));
            }
            case ARITHMETIC -> {
                sources.addAll(arguments);
                collector.addOperands(
                        operation,
                        Arithmetic.selectOperands(flattened, Patterns.matches(name, "add|subtract")),
                        CallKind.UNKNOWN,
                        true);
            }
            case SELECTION ->
                arguments.forEach(
                        argument -> sources.add(HarmlessCalls.selectsByName(owner) ? selectInput(argument) : argument));
            case LOOKUP -> {
                // A constant index only selects a part of the record, but a constant key may equal one.
                if (!arguments.isEmpty()
                        && (!selectInput(arguments.getFirst()).isEmpty()
                                || !(method.getDesc().startsWith("(I)L")
                                        || graph.namesOwnEntry(flattened.getFirst(), arguments.getFirst())))) {
                    collector.addOperands(operation, flattened.subList(0, 2), kind, false);
                }
                sources.set(0, graph.flattenValues(values.getFirst()));
                arguments.stream().skip(1).forEach(sources::add);
            }
            default -> {
                collector.addOperands(operation, flattened, kind, HarmlessCalls.isNumber(owner));
                if (CallKind.mayMutateOperands(owner, name)) {
                    if (kind == CallKind.UNKNOWN) {
                        arguments.forEach(argument -> graph.addKeys(values.getFirst(), argument));
                        values.stream()
                                .skip(1)
                                .forEach(value -> graph.addContent(values.getFirst(), Origins.selectObjects(value)));
                    }
                    graph.copyOperands(values, flattened);
                }
                if (method.getDesc().endsWith(")Z")) {
                    return Set.of(Marker.COMPUTED);
                }
                // An index or the sign of a comparison holds no argument.
                boolean returnsInt =
                        method.getDesc().endsWith(")I") && Patterns.matches(name, "compare.*|.*[iI]ndexOf|find");
                arguments.forEach(argument -> sources.add(
                        returnsInt
                                ? selectInput(argument)
                                : Sets.filter(
                                        argument,
                                        origin -> !Origins.isLambda(origin) || CallKind.returnsFunction(method))));
            }
        }
        Set<Origin> result = ColumnSelection.markColumns(operation, method, flattened, first, derive(sources));
        if (kind == CallKind.LOOKUP && !arguments.isEmpty()) {
            result = new HashSet<>(Origins.addSelector(result, arguments.getFirst()));
        }
        if (values.size() == 1 && Patterns.matches(name, "toString|trim|strip|to\\w+Case|valueOf|parseInt|intValue")) {
            // These keep a line a line, and an index an index.
            result = new HashSet<>(flattened.getFirst());
            result.addAll(returned);
        }
        if (hasInput(result) && ColumnSelection.parsesNumber(method)) {
            result.add(Marker.PARSED);
        }
        if (!returnsObject(method)) {
            return removeObjects(result);
        }
        // The result is a new object, an element, or a view of the first operand.
        graph.addOrigins(new Content(operation.instruction()), result);
        result.add(new Allocation(operation.instruction()));
        return result;
    }

    private void addKey(Operation operation, Set<Origin> container, Set<Origin> key) {
        graph.addKeys(container, key);
        collector.addOperands(operation, List.of(graph.collectKeys(container), key), CallKind.UNKNOWN, false);
    }

    /** Passes {@code values} to the lambdas and the job's objects among {@code callees}, and returns their results. */
    private Set<Origin> callBack(Operation operation, List<Set<Origin>> callees, List<Set<Origin>> values) {
        Set<Origin> results = new HashSet<>();
        Set<Origin> arguments = null;
        for (Origin callee : graph.flatten(callees.stream().flatMap(Set::stream).collect(Collectors.toSet()))) {
            if (!(unwrap(callee) instanceof Allocation(AbstractInsnNode creation))
                    || !(creation instanceof InvokeDynamicInsnNode || creation.getOpcode() == NEW)) {
                continue;
            }
            List<JobMethod> targets = creation instanceof InvokeDynamicInsnNode lambda
                    ? callTargets.listTargets((Handle) lambda.bsmArgs[1])
                    : callTargets.listCallbacks(((TypeInsnNode) creation).desc);
            if (arguments == null && (!targets.isEmpty() || creation instanceof InvokeDynamicInsnNode)) {
                Set<Origin> elements =
                        graph.flatten(values.stream().flatMap(Set::stream).collect(Collectors.toSet()));
                // A library does not pass a function to itself.
                values.forEach(value -> value.stream().filter(Origins::isLambda).forEach(elements::remove));
                // Reading an element would remove UNPROBED from a container that only a skipped call passes.
                if (hasInput(elements) && !isProbed.test(operation.instruction())) {
                    elements.add(Marker.ROW_SELECTED);
                }
                arguments = markUnprobed(operation.instruction(), elements);
            }
            int captureCount =
                    creation instanceof InvokeDynamicInsnNode lambda ? Type.getArgumentCount(lambda.desc) : 1;
            for (JobMethod target : targets) {
                int count = Type.getArgumentCount(target.node().desc) + (target.hasAccess(ACC_STATIC) ? 0 : 1);
                for (int index = captureCount; index < count && arguments != null; index++) {
                    graph.addOrigins(new Slot(target, index), arguments);
                }
                results.addAll(graph.getOrigins(new Slot(target, -1)));
            }
            if (arguments != null && targets.isEmpty() && creation instanceof InvokeDynamicInsnNode reference) {
                results.addAll(callReference(operation, reference, arguments));
            }
        }
        return results;
    }

    /** A reference to a library method, such as {@code CODES::contains}. */
    private Set<Origin> callReference(Operation operation, InvokeDynamicInsnNode reference, Set<Origin> arguments) {
        Handle method = (Handle) reference.bsmArgs[1];
        Set<Origin> captured = graph.getOrigins(new Capture(reference));
        CallKind kind = HarmlessCalls.classifyCall(method.getOwner(), method.getName());
        if (kind == CallKind.STORE || kind == CallKind.KEYED_STORE) {
            graph.addContent(captured, markElement(arguments));
            if (kind == CallKind.KEYED_STORE) {
                addKey(operation, captured, arguments);
            }
        } else if (kind == CallKind.OUTPUT && Patterns.matches(method.getName(), "write|collect")) {
            outputs.addCall(operation, arguments, arguments);
        } else if (kind.compareTo(CallKind.LOOKUP) >= 0) {
            collector.addOperands(operation, List.of(graph.flatten(captured), arguments), kind, false);
            if (kind != CallKind.LOOKUP && CallKind.mayMutateOperands(method.getOwner(), method.getName())) {
                graph.copyOperands(List.of(captured, arguments), List.of(graph.flatten(captured), arguments));
            }
        }
        Set<Origin> kept = declared.applyReference(operation, method, List.of(captured, arguments));
        return method.getDesc().endsWith(")Z") ? Set.of() : derive(List.of(graph.flatten(captured), arguments, kept));
    }

    private Set<Origin> markUnprobed(AbstractInsnNode instruction, Set<Origin> value) {
        return isProbed.test(instruction) ? value : markAll(value);
    }
}
