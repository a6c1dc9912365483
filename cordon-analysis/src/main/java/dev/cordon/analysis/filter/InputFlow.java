package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.Origins.derive;
import static dev.cordon.analysis.filter.Origins.inheritMark;
import static dev.cordon.analysis.filter.Origins.markAll;
import static dev.cordon.analysis.filter.Origins.selectInput;
import static dev.cordon.analysis.filter.Origins.unwrap;

import com.google.common.collect.Sets;
import dev.cordon.analysis.filter.Origin.Allocation;
import dev.cordon.analysis.filter.Origin.Constant;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Setting;
import dev.cordon.analysis.filter.Origin.Unprobed;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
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

        /** Whether splitting a line at {@code regex} gives its fields. */
        boolean isDelimiter(String regex);

        @Nullable
        String findSetting(String name);
    }

    /**
     * A constant or a setting that meets a part of the record that may be sensitive.
     *
     * @param isNumeric whether they are compared as numbers
     * @param isOrdering whether only their order is tested
     * @param isSensitive whether the part may come from a column that is known to be sensitive
     * @param isProbed whether a run has shown the field that this operand meets here
     */
    public record Operand(
            Origin origin,
            JobMethod method,
            AbstractInsnNode instruction,
            boolean isNumeric,
            boolean isOrdering,
            boolean isSensitive,
            boolean isProbed) {}

    /** {@code testedOrigins} are the constants and settings that are parsed or compared with anything. */
    public record Result(Collection<Operand> operands, Set<Origin> testedOrigins) {}

    /** A parameter by its index, or the result for -1. */
    private record Slot(JobMethod method, int index) {}

    private record Content(AbstractInsnNode allocation) {}

    /** Has an origin once a part of the record may be a key of {@code container}. */
    private record Keys(Origin container) {}

    private record Capture(AbstractInsnNode lambda) {}

    private final ClassHierarchy hierarchy;
    private final Schema schema;
    private final Predicate<AbstractInsnNode> isProbed;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<String, List<JobMethod>> methodsBySignature = new HashMap<>();
    private final Map<String, List<JobMethod>> callbacksByType = new HashMap<>();
    /** The keys are instructions, slots, contents, captures, and the names of fields and of enums. */
    private final Map<Object, Set<Origin>> originsByNode = new HashMap<>();
    /** A switch hashes its string before it reaches any case, which a withheld field does not allow. */
    private final Set<Set<AbstractInsnNode>> hashedValues = new HashSet<>();

    private final Map<List<Object>, Operand> operands = new LinkedHashMap<>();
    private final Set<Origin> testedOrigins = new HashSet<>();
    private boolean hasChanged;

    private InputFlow(ClassHierarchy hierarchy, Schema schema, Predicate<AbstractInsnNode> isProbed) {
        this.hierarchy = hierarchy;
        this.schema = schema;
        this.isProbed = isProbed;
    }

    /** {@code methods} are all that the mapper reaches, and {@code isProbed} accepts the instructions that have run. */
    public static Result analyzeMethods(
            ClassHierarchy hierarchy, Set<JobMethod> methods, Schema schema, Predicate<AbstractInsnNode> isProbed)
            throws AnalyzerException {
        InputFlow flow = new InputFlow(hierarchy, schema, isProbed);
        for (JobMethod method : methods) {
            if (!isUtility(method.owner())) {
                flow.addMethod(method);
            }
        }
        do {
            flow.hasChanged = false;
            // Only the last pass sees all that a map holds.
            flow.operands.clear();
            flow.operations.forEach(flow::applyOperation);
        } while (flow.hasChanged);
        return new Result(flow.operands.values(), flow.testedOrigins);
    }

    /** Every mapper passes both constants and fields through these bundled classes, so their calls count as a library's. */
    private static boolean isUtility(String owner) {
        return owner.startsWith("org/apache/commons/lang");
    }

    private void addMethod(JobMethod method) throws AnalyzerException {
        methodsBySignature
                .computeIfAbsent(method.node().name + method.node().desc, _ -> new ArrayList<>())
                .add(method);
        if (method.node().name.equals("map")
                && !method.hasAccess(ACC_STATIC)
                && Type.getArgumentCount(method.node().desc) >= 3) {
            addOrigins(new Slot(method, 2), Set.of(Marker.LINE));
        }
        boolean hasRun = Arrays.stream(method.node().instructions.toArray())
                .anyMatch(instruction -> instruction.getOpcode() >= 0 && isProbed.test(instruction));
        for (Operation operation : Operation.listOperations(method, load -> hasRun && !isProbed.test(load))) {
            operations.add(operation);
            if (Operation.isLoad(operation.instruction())
                    && hashedValues.contains(operation.operands().getFirst())) {
                hashedValues.add(Set.of(operation.instruction()));
            }
            if (operation.instruction() instanceof MethodInsnNode call
                    && (call.owner + "." + call.name).equals("java/lang/String.hashCode")
                    && isProbed.test(call)) {
                hashedValues.add(operation.operands().getFirst());
            }
        }
    }

    private void applyOperation(Operation operation) {
        AbstractInsnNode instruction = operation.instruction();
        List<Set<Origin>> values = operation.operands().stream()
                .map(sources -> collectOrigins(operation.method(), sources))
                .toList();
        int opcode = instruction.getOpcode();
        Set<Origin> result = switch (instruction) {
            case MethodInsnNode call -> callMethod(operation, call, values);
            case InvokeDynamicInsnNode dynamic -> callDynamic(operation, dynamic, values);
            case FieldInsnNode field -> {
                String name = hierarchy.findFieldOwner(field.owner, field.name) + "." + field.name;
                if (opcode == PUTFIELD || opcode == PUTSTATIC) {
                    addOrigins(name, values.getLast());
                }
                yield name.startsWith("null.") ? Set.of(Marker.COMPUTED) : markUnprobed(field, getOrigins(name));
            }
            case LdcInsnNode ldc when ldc.cst instanceof Type type -> getOrigins(type.getInternalName());
            case LdcInsnNode ldc -> markUnprobed(ldc, Set.of(new Constant(ldc.cst)));
            case IntInsnNode push when opcode != NEWARRAY -> markUnprobed(push, Set.of(new Constant(push.operand)));
            case TypeInsnNode type
            when opcode == NEW && hierarchy.isSubtype(type.desc, "java/lang/Enum") -> {
                hierarchy.getSupertypes(type.desc).forEach(name -> addOrigins(name, Set.of(new Allocation(type))));
                yield Set.of(new Allocation(type));
            }
            case LookupSwitchInsnNode lookup -> addSwitch(operation, values.getFirst(), lookup.keys);
            case TableSwitchInsnNode table -> addSwitch(operation, values.getFirst(), List.of(table.min, table.max));
            default -> applyInstruction(operation, values);
        };
        addOrigins(instruction, result);
        // An operand from another branch may select another column.
        if (!selectInput(result).isEmpty()
                && (isUnprobed(instruction)
                        || operation.operands().stream().flatMap(Set::stream).anyMatch(this::isUnprobed))) {
            addOrigins(instruction, Set.of(Marker.UNPROBED));
        }
    }

    private boolean isUnprobed(AbstractInsnNode instruction) {
        return !isProbed.test(instruction) && !hashedValues.contains(Set.of(instruction));
    }

    private Set<Origin> applyInstruction(Operation operation, List<Set<Origin>> values) {
        int opcode = operation.instruction().getOpcode();
        if (opcode >= ICONST_M1 && opcode <= ICONST_5) {
            return markUnprobed(operation.instruction(), Set.of(new Constant(opcode - ICONST_0)));
        }
        if (opcode == NEW || opcode == NEWARRAY || opcode == ANEWARRAY || opcode == MULTIANEWARRAY) {
            return Set.of(new Allocation(operation.instruction()));
        }
        if (Operation.isLoad(operation.instruction())) {
            return isUnprobed(operation.instruction()) ? markAll(values.getFirst()) : values.getFirst();
        }
        if (opcode == CHECKCAST) {
            Set<Origin> text = removeObjects(flatten(values.getFirst()));
            text.removeIf(
                    origin -> origin == Marker.UNPROBED && !values.getFirst().contains(origin));
            return text;
        }
        if (opcode >= IALOAD && opcode <= SALOAD) {
            return readElement(values.getFirst(), values.getLast());
        }
        if (opcode >= IASTORE && opcode <= SASTORE) {
            addContent(values.getFirst(), values.getLast());
        } else if (opcode >= IRETURN && opcode <= ARETURN) {
            addOrigins(new Slot(operation.method(), -1), values.getFirst());
        } else if ((opcode >= LCMP && opcode <= DCMPG) || (opcode >= IF_ICMPEQ && opcode <= IF_ICMPLE)) {
            int jump = opcode <= DCMPG ? operation.instruction().getNext().getOpcode() : opcode;
            boolean testsEquality = jump == IFEQ || jump == IFNE || jump == IF_ICMPEQ || jump == IF_ICMPNE;
            addOperands(operation, values, testsEquality ? CallKind.COMPARISON : CallKind.ORDERING, true);
        } else if (opcode >= I2L && opcode <= I2S) {
            return values.getFirst();
        } else if (opcode >= IADD && opcode <= IINC) {
            return derive(values.stream().map(Origins::selectInput).toList());
        }
        return Set.of(Marker.COMPUTED);
    }

    /** A switch over strings has the hash codes of its cases as its keys, and then compares the strings. */
    private Set<Origin> addSwitch(Operation operation, Set<Origin> value, List<Integer> keys) {
        if (operation.operands().getFirst().stream()
                .noneMatch(source -> source instanceof MethodInsnNode call && call.name.equals("hashCode"))) {
            Set<Origin> cases = keys.stream().map(Constant::new).collect(Collectors.toSet());
            addOperands(operation, List.of(value, cases), CallKind.COMPARISON, true);
        }
        return Set.of();
    }

    private Set<Origin> readElement(Set<Origin> array, Set<Origin> index) {
        Set<Origin> elements = new HashSet<>();
        for (Origin origin : array) {
            if (unwrap(origin) instanceof Allocation(AbstractInsnNode allocation)) {
                elements.addAll(inheritMark(origin, getOrigins(new Content(allocation))));
            } else {
                elements.add(origin);
            }
        }
        // A parser's rare branches fill the same positions as its usual ones.
        elements.remove(Marker.UNPROBED);
        if (elements.remove(Marker.FIELDS)) {
            elements.addAll(selectColumn(index));
        }
        return elements;
    }

    private Set<Origin> selectColumn(Set<Origin> selectors) {
        Set<Origin> column = new HashSet<>(Set.of(Marker.COMPUTED));
        for (Origin selector : selectors) {
            Set<Marker> markers = switch (unwrap(selector)) {
                case Constant(Object value) -> schema.classifyColumn(value.toString());
                // The default value is another selector.
                case Setting(String name, boolean _)
                when name != null ->
                    schema.findSetting(name) instanceof String value ? schema.classifyColumn(value) : Set.of();
                default -> Set.of(Marker.UNRESOLVED);
            };
            column.addAll(selector instanceof Unprobed ? markAll(Set.copyOf(markers)) : markers);
        }
        return column;
    }

    private Set<Origin> callDynamic(Operation operation, InvokeDynamicInsnNode dynamic, List<Set<Origin>> values) {
        if (dynamic.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
            values.forEach(value -> addOrigins(new Capture(dynamic), value));
            for (JobMethod target : listTargets((Handle) dynamic.bsmArgs[1])) {
                for (int index = 0; index < values.size(); index++) {
                    addOrigins(new Slot(target, index), values.get(index));
                }
            }
            return Set.of(new Allocation(dynamic));
        }
        List<Set<Origin>> parts = new ArrayList<>(values);
        for (Object argument : dynamic.bsmArgs) {
            if (argument instanceof Handle getter) {
                parts.add(getOrigins(getter.getOwner() + "." + getter.getName()));
            } else if (argument instanceof String text
                    && !dynamic.bsm.getOwner().endsWith("/ObjectMethods")) {
                parts.add(markUnprobed(dynamic, Set.of(new Constant(text))));
            }
        }
        if (dynamic.name.matches("equals|\\w+Switch")) {
            addOperands(operation, parts.stream().map(this::flatten).toList(), CallKind.COMPARISON, false);
            return Set.of(Marker.COMPUTED);
        }
        return removeObjects(derive(parts.stream().map(this::flatten).toList()));
    }

    private Set<Origin> callMethod(Operation operation, MethodInsnNode call, List<Set<Origin>> values) {
        Set<Origin> result = new HashSet<>();
        boolean isVirtual = call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE;
        for (JobMethod target : listTargets(call.owner, call.name, call.desc, isVirtual)) {
            // A library type stands for too many classes; its overrides run as callbacks of the objects at hand.
            if (hierarchy.isAnalyzed(call.owner)) {
                for (int index = 0; index < values.size(); index++) {
                    addOrigins(new Slot(target, index), markUnprobed(call, values.get(index)));
                }
                result.addAll(getOrigins(new Slot(target, -1)));
            }
        }
        if (isUtility(call.owner) || hierarchy.findAnalyzedMethod(call.owner, call.name, call.desc) == null) {
            String owner = isUtility(call.owner) ? call.owner : hierarchy.getLibrarySuperclass(call.owner);
            result.addAll(callLibrary(operation, new Handle(0, owner, call.name, call.desc, false), values));
        } else if (call.itf) {
            result.addAll(callBack(operation, values.subList(0, Math.min(1, values.size())), values));
        }
        return result;
    }

    private Set<Origin> callLibrary(Operation operation, Handle method, List<Set<Origin>> values) {
        String owner = method.getOwner();
        String name = method.getName();
        if (name.equals("getCurrentValue")) {
            return Set.of(Marker.LINE);
        }
        if (values.size() > 1 && hierarchy.isSubtype(owner, "org/apache/hadoop/conf/Configuration")) {
            return readSetting(operation, method, values);
        }
        List<Set<Origin>> flattened = values.stream().map(this::flatten).toList();
        if (values.size() == 2 && selectsColumn(owner, name, flattened)) {
            return selectColumn(values.getLast());
        }
        if (name.matches("parse.*|equals|startsWith|compareTo")) {
            flattened.forEach(value -> value.forEach(origin -> testedOrigins.add(unwrap(origin))));
        }
        CallKind kind = CallKind.classify(owner, name, method.getDesc());
        // Numbers and dates call no code of the job.
        Set<Origin> returned = kind == CallKind.ORDERING ? Set.of() : callBack(operation, values, values);
        if (name.equals("ordinal")
                && values.size() == 1
                && values.getFirst().stream().anyMatch(Unprobed.class::isInstance)) {
            return Set.of(new Unprobed(Marker.COMPUTED));
        }
        if (kind == CallKind.OUTPUT || values.isEmpty() || name.matches("length|size|getClass|ordinal|ofPattern")) {
            return returnsObject(method) ? Set.of(new Allocation(operation.instruction())) : Set.of(Marker.COMPUTED);
        }
        if (splitsLine(owner, name, values)) {
            addOrigins(new Content(operation.instruction()), Set.of(Marker.FIELDS));
            return Set.of(new Allocation(operation.instruction()));
        }
        if (name.matches("arraycopy|reset") && values.size() > 1) {
            boolean isCopy = name.equals("arraycopy");
            addContent(values.get(isCopy ? 2 : 0), isCopy ? flattened.getFirst() : selectInput(flattened.get(1)));
        }
        if (name.matches("reverse|sort|parallelSort|shuffle|rotate|shift|swap")) {
            // An index no longer identifies a column.
            flattened.getFirst().stream()
                    .filter(origin -> unwrap(origin) instanceof Allocation(AbstractInsnNode array)
                            && getOrigins(new Content(array)).contains(Marker.FIELDS))
                    .forEach(array -> addContent(Set.of(array), Set.of(Marker.UNRESOLVED)));
        }
        // The result of these holds no constant of a stream's earlier elements, or of a matcher's pattern.
        Set<Origin> first =
                name.matches("(flatM|m)ap(To\\w+)?|group") ? selectInput(flattened.getFirst()) : flattened.getFirst();
        List<Set<Origin>> sources = new ArrayList<>(List.of(first, returned));
        List<Set<Origin>> arguments = flattened.subList(1, flattened.size());
        switch (kind) {
            case STORE -> {
                if (!arguments.isEmpty() && !selectInput(arguments.getFirst()).isEmpty()) {
                    values.getFirst().forEach(map -> addOrigins(new Keys(unwrap(map)), Set.of(Marker.UNRESOLVED)));
                }
                if (testsMembership(operation, method)) {
                    addOperands(operation, flattened.subList(0, 2), CallKind.LOOKUP, false);
                }
                if (!owner.endsWith("Format")) {
                    values.subList(1, values.size()).forEach(value -> addContent(values.getFirst(), value));
                    addContent(values.getFirst(), returned);
                }
                if (method.getDesc().endsWith(")L" + owner + ";")) {
                    // A builder returns itself.
                    return values.getFirst();
                }
            }
            case COMBINATION -> sources.addAll(arguments);
            case SELECTION -> arguments.forEach(argument -> sources.add(selectInput(argument)));
            case LOOKUP -> {
                // A constant index only selects a part of the record, but a constant key may equal one.
                if (!arguments.isEmpty()
                        && (!selectInput(arguments.getFirst()).isEmpty()
                                || !(method.getDesc().startsWith("(I)L")
                                        || namesOwnEntry(flattened.getFirst(), arguments.getFirst())))) {
                    addOperands(operation, flattened.subList(0, 2), kind, false);
                }
                // As for an array's element.
                sources.replaceAll(source -> Sets.difference(source, Set.of(Marker.UNPROBED)));
                arguments.stream().skip(1).forEach(sources::add);
            }
            default -> {
                addOperands(operation, flattened, kind, owner.matches("java/(math/.*|lang/(Integer|Long|Double))"));
                if (method.getDesc().endsWith(")Z")) {
                    return Set.of(Marker.COMPUTED);
                }
                arguments.forEach(argument -> sources.add(selectInput(argument)));
            }
        }
        Set<Origin> result = derive(sources);
        if (values.size() == 1 && name.matches("toString|trim|strip|to\\w+Case|valueOf|parseInt|intValue")) {
            // These keep a line a line, and an index an index.
            result = new HashSet<>(flattened.getFirst());
            result.addAll(returned);
        }
        if (!returnsObject(method)) {
            return removeObjects(result);
        }
        // The result is a new object, an element, or a view of the first operand.
        addOrigins(new Content(operation.instruction()), result);
        result.add(new Allocation(operation.instruction()));
        return result;
    }

    /** Whether the code itself has stored {@code key} in {@code map}, and no key that is a part of the record. */
    private boolean namesOwnEntry(Set<Origin> map, Set<Origin> key) {
        Set<Origin> content = map.stream().map(Origins::unwrap).collect(Collectors.toSet());
        return key.stream().map(Origins::unwrap).allMatch(content::contains)
                && content.stream()
                        .noneMatch(origin -> origin instanceof Allocation(AbstractInsnNode creation)
                                && (!getOrigins(new Keys(origin)).isEmpty()
                                        || creation instanceof InvokeDynamicInsnNode));
    }

    /** Whether the code uses a result of {@code method} that tells whether a set or a map already had the key. */
    private static boolean testsMembership(Operation operation, Handle method) {
        return method.getOwner().matches("java/util/.*(Set|Map|Collection|Hashtable)")
                && method.getName().matches("add|addAll|put|putIfAbsent|merge")
                && operation.instruction().getNext().getOpcode() != POP;
    }

    /** Nothing can be stored in a string or a number. */
    private static Set<Origin> removeObjects(Set<Origin> origins) {
        origins.removeIf(origin -> unwrap(origin) instanceof Allocation);
        return origins;
    }

    private static boolean returnsObject(Handle method) {
        Type type = Type.getReturnType(method.getDesc());
        return type.getSort() >= Type.ARRAY
                && !type.getInternalName().matches("java/(lang/(String|Integer|Long|Double)|math/.*|time/.*)");
    }

    private static boolean selectsColumn(String owner, String name, List<Set<Origin>> values) {
        return !selectInput(values.getFirst()).isEmpty()
                && (owner.equals("dev/cordon/api/Row") || (owner.endsWith("/CSVRecord") && name.equals("get")));
    }

    /** With a positive limit, the last piece would hold several fields. */
    private boolean splitsLine(String owner, String name, List<Set<Origin>> values) {
        boolean isOpenCsv = owner.equals(LibraryRules.OPENCSV_MODELS) && name.equals("splitRecord");
        return (isOpenCsv || (owner.equals("java/lang/String") && name.equals("split")))
                && values.getFirst().contains(Marker.LINE)
                && !values.getFirst().contains(Marker.UNRESOLVED)
                && values.get(1).stream()
                        .allMatch(origin -> unwrap(origin) instanceof Constant(Object separator)
                                && schema.isDelimiter(
                                        separator instanceof Integer code
                                                ? Character.toString(code)
                                                : separator.toString()))
                && (values.size() != 3
                        || values.getLast().stream()
                                .allMatch(origin -> unwrap(origin) instanceof Constant(Integer limit) && limit <= 0));
    }

    private Set<Origin> readSetting(Operation operation, Handle method, List<Set<Origin>> values) {
        Set<Origin> names = flatten(values.get(1));
        boolean isNumber = method.getName().matches("get(Ints?|Long|Float|Double)");
        Set<Origin> result = new HashSet<>();
        values.stream().skip(2).map(this::flatten).forEach(result::addAll);
        for (Origin origin : names) {
            result.add(new Setting(unwrap(origin) instanceof Constant(String name) ? name : null, isNumber));
        }
        if (names.isEmpty()) {
            result.add(new Setting(null, isNumber));
        }
        // Such a read tests whether the field is among the names of a family of settings.
        if (!selectInput(names).isEmpty()) {
            boolean hasDefault = values.size() > 2 && !method.getName().equals("getBoolean");
            Set<Origin> families = new HashSet<>();
            for (Origin origin : names) {
                if (unwrap(origin) instanceof Constant(String recipe)) {
                    families.add(new Origin.SettingNames(recipe.replaceAll("(?s)\u0001.*", ""), hasDefault));
                }
            }
            addOperands(operation, List.of(selectInput(names), families), CallKind.LOOKUP, false);
        }
        if (!returnsObject(method)) {
            return result;
        }
        addOrigins(new Content(operation.instruction()), result);
        return Set.of(new Allocation(operation.instruction()));
    }

    /** Passes {@code values} to the lambdas and the job's objects among {@code callees}, and returns their results. */
    private Set<Origin> callBack(Operation operation, List<Set<Origin>> callees, List<Set<Origin>> values) {
        Set<Origin> results = new HashSet<>();
        Set<Origin> arguments = null;
        for (Origin callee : flatten(callees.stream().flatMap(Set::stream).collect(Collectors.toSet()))) {
            if (!(unwrap(callee) instanceof Allocation(AbstractInsnNode creation))
                    || !(creation instanceof InvokeDynamicInsnNode || creation.getOpcode() == NEW)) {
                continue;
            }
            List<JobMethod> targets = creation instanceof InvokeDynamicInsnNode lambda
                    ? listTargets((Handle) lambda.bsmArgs[1])
                    : listCallbacks(((TypeInsnNode) creation).desc);
            if (arguments == null && (!targets.isEmpty() || creation instanceof InvokeDynamicInsnNode)) {
                Set<Origin> elements =
                        flatten(values.stream().flatMap(Set::stream).collect(Collectors.toSet()));
                // A library does not pass a function to itself.
                values.forEach(value -> value.stream()
                        .filter(origin -> unwrap(origin) instanceof Allocation(InvokeDynamicInsnNode _))
                        .forEach(elements::remove));
                arguments = markUnprobed(operation.instruction(), elements);
            }
            int captureCount =
                    creation instanceof InvokeDynamicInsnNode lambda ? Type.getArgumentCount(lambda.desc) : 1;
            for (JobMethod target : targets) {
                int count = Type.getArgumentCount(target.node().desc) + (target.hasAccess(ACC_STATIC) ? 0 : 1);
                for (int index = captureCount; index < count && arguments != null; index++) {
                    addOrigins(new Slot(target, index), arguments);
                }
                results.addAll(getOrigins(new Slot(target, -1)));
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
        Set<Origin> captured = getOrigins(new Capture(reference));
        CallKind kind = CallKind.classify(method.getOwner(), method.getName(), method.getDesc());
        if (kind == CallKind.STORE) {
            addContent(captured, arguments);
        } else if (kind.compareTo(CallKind.LOOKUP) >= 0 && Type.getArgumentCount(method.getDesc()) > 0) {
            addOperands(operation, List.of(flatten(captured), arguments), kind, false);
        }
        return method.getDesc().endsWith(")Z") ? Set.of() : derive(List.of(flatten(captured), arguments));
    }

    private List<JobMethod> listCallbacks(String type) {
        return callbacksByType.computeIfAbsent(
                type,
                _ -> methodsBySignature.values().stream()
                        .flatMap(List::stream)
                        .filter(method -> !method.hasAccess(ACC_STATIC)
                                && !method.node().name.matches("<init>|write|readFields")
                                && hierarchy.isSubtype(type, method.owner())
                                && hierarchy.mayBeCalledByLibrary(method.node().name, method.node().desc))
                        .toList());
    }

    private List<JobMethod> listTargets(Handle handle) {
        return hierarchy.isAnalyzed(handle.getOwner())
                ? listTargets(
                        handle.getOwner(),
                        handle.getName(),
                        handle.getDesc(),
                        handle.getTag() == H_INVOKEVIRTUAL || handle.getTag() == H_INVOKEINTERFACE)
                : List.of();
    }

    private List<JobMethod> listTargets(String owner, String name, String descriptor, boolean isVirtual) {
        JobMethod resolved = hierarchy.findAnalyzedMethod(owner, name, descriptor);
        return methodsBySignature.getOrDefault(name + descriptor, List.of()).stream()
                .filter(method -> (resolved != null && method.owner().equals(resolved.owner()))
                        || (isVirtual && hierarchy.isSubtype(method.owner(), owner)))
                .toList();
    }

    private void addOperands(Operation operation, List<Set<Origin>> values, CallKind kind, boolean isNumeric) {
        AbstractInsnNode instruction = operation.instruction();
        if (values.size() < 2
                || values.stream().allMatch(value -> selectInput(value).isEmpty())) {
            return;
        }
        boolean isHashed = !operation.operands().isEmpty()
                && hashedValues.contains(operation.operands().getFirst());
        for (int index = 0; index < values.size(); index++) {
            List<Set<Origin>> others = new ArrayList<>(values);
            others.remove(index);
            if (others.stream().allMatch(value -> selectInput(value).isEmpty())) {
                continue;
            }
            for (Origin origin : values.get(index)) {
                if (!(unwrap(origin) instanceof Marker || unwrap(origin) instanceof Allocation)) {
                    boolean isShown = others.stream().noneMatch(value -> value.contains(Marker.UNPROBED))
                            && (isHashed
                                    || (isProbed.test(instruction)
                                            && !(origin instanceof Unprobed)
                                            && kind != CallKind.REPLACEMENT));
                    boolean isSensitive = others.stream().anyMatch(value -> value.contains(Marker.SENSITIVE));
                    operands.put(
                            List.of(instruction, unwrap(origin), isShown),
                            new Operand(
                                    unwrap(origin),
                                    operation.method(),
                                    instruction,
                                    isNumeric,
                                    kind == CallKind.ORDERING,
                                    isSensitive,
                                    isShown));
                }
            }
        }
    }

    /** Returns {@code value} and all that its objects hold. */
    private Set<Origin> flatten(Set<Origin> value) {
        Set<Origin> origins = new HashSet<>(value);
        for (Deque<Origin> pending = new ArrayDeque<>(value); !pending.isEmpty(); ) {
            Origin origin = pending.remove();
            if (unwrap(origin) instanceof Allocation(AbstractInsnNode allocation)) {
                inheritMark(origin, getOrigins(new Content(allocation))).stream()
                        .map(content -> content == Marker.FIELDS ? Marker.UNRESOLVED : content)
                        .filter(origins::add)
                        .forEach(pending::add);
            }
        }
        return origins;
    }

    private Set<Origin> markUnprobed(AbstractInsnNode instruction, Set<Origin> value) {
        return isProbed.test(instruction) ? value : markAll(value);
    }

    private void addContent(Set<Origin> containers, Set<Origin> content) {
        for (Origin origin : List.copyOf(containers)) {
            if (unwrap(origin) instanceof Allocation(AbstractInsnNode allocation)) {
                addOrigins(new Content(allocation), content);
            }
        }
    }

    private Set<Origin> collectOrigins(JobMethod method, Set<AbstractInsnNode> sources) {
        Set<Origin> origins = new HashSet<>();
        for (AbstractInsnNode source : sources) {
            origins.addAll(getOrigins(
                    source instanceof Operation.Parameter parameter ? new Slot(method, parameter.index) : source));
        }
        return origins;
    }

    private Set<Origin> getOrigins(Object node) {
        return originsByNode.getOrDefault(node, Set.of());
    }

    private void addOrigins(Object node, Set<Origin> origins) {
        if (!origins.isEmpty() && origins != originsByNode.get(node)) {
            hasChanged |=
                    originsByNode.computeIfAbsent(node, _ -> new HashSet<>()).addAll(origins);
        }
    }
}
