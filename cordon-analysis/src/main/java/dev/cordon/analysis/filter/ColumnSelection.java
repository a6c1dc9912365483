package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.Origins.markAll;
import static dev.cordon.analysis.filter.Origins.markElement;
import static dev.cordon.analysis.filter.Origins.selectInput;
import static dev.cordon.analysis.filter.Origins.unwrap;

import dev.cordon.analysis.filter.Origin.Constant;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Setting;
import dev.cordon.analysis.filter.Origin.Unprobed;
import dev.cordon.bytecode.LibraryRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Decides which columns of the record an index, a name or a delimiter selects. */
record ColumnSelection(InputFlow.Schema schema) {
    private static final String PARQUET_GROUP = "dev/cordon/runtime/parquet/Group";
    private static final String ORC_STRUCT = "dev/cordon/runtime/orc/OrcStruct";
    private static final String MUTABLE_MEMBER =
            "org/apache/hadoop/io/\\w+|dev/cordon/runtime/orc/(Orc\\w+|\\w+Writable)"
                    + "|java/util/(\\w*(List|Map|Collections?|Iterator)|Map\\$Entry)";

    /** Returns the one of {@code elements} that {@code selector}, the second operand of {@code operation}, selects. */
    static Set<Origin> applySelector(Operation operation, Set<Origin> elements, Set<Origin> selector) {
        Set<Origin> element = new HashSet<>(elements);
        if (operation.operands().size() > 1
                && Operation.isLoopCounter(operation.operands().get(1))) {
            if (element.contains(Marker.MULTI_COLUMN)) {
                boolean hasFixedStart =
                        operation.operands().get(1).size() == 2 && !selector.contains(Marker.ROW_DEPENDENT);
                element.add(hasFixedStart ? Marker.ITERATED : Marker.ROW_SELECTED);
            }
            return element;
        }
        if (element.remove(Marker.MULTI_COLUMN) && selector.contains(Marker.ROW_DEPENDENT)) {
            element.add(Marker.ROW_SELECTED);
        }
        return element;
    }

    /** Returns {@code derived}, the result of a library call, with the markers of the columns that the call selects. */
    static Set<Origin> markColumns(
            Operation operation, Handle method, List<Set<Origin>> flattened, Set<Origin> first, Set<Origin> derived) {
        String owner = method.getOwner();
        String name = method.getName();
        List<Set<Origin>> arguments = flattened.subList(1, flattened.size());
        Set<Origin> result = derived;
        if ((first.contains(Marker.MULTI_COLUMN) && shiftsElements(operation, owner, name, arguments))
                || (result.contains(Marker.MULTI_COLUMN) && omitsEmptyFields(owner, name))) {
            result.add(Marker.ROW_SELECTED);
        }
        if (CallKind.selectsElement(name, arguments.size())) {
            // An element may be a container itself.
            result = applySelector(
                    operation, markElement(result), arguments.isEmpty() ? Set.of() : arguments.getFirst());
            result.add(Marker.ELEMENT);
        } else if (Patterns.matches(name, "next(Token|Element)?|group") && !operation.isInLoop()) {
            // The earlier calls on a cursor decide its position, and a row may make more of them.
            if (result.contains(Marker.MULTI_COLUMN)
                    && (!name.equals("group")
                            || Origins.selectDependences(arguments).contains(Marker.ROW_DEPENDENT))) {
                result.add(Marker.ROW_SELECTED);
            }
            result.remove(Marker.MULTI_COLUMN);
            result.add(Marker.ELEMENT);
        } else if (name.equals("next") && result.contains(Marker.MULTI_COLUMN)) {
            result.add(Marker.ITERATED);
        } else if (CallKind.collectsElements(owner, name, flattened.size())) {
            result = new HashSet<>(markElement(result));
        }
        return result;
    }

    /** Whether the row decides at which index the result of a call has an element of its first operand. */
    private static boolean shiftsElements(Operation operation, String owner, String name, List<Set<Origin>> arguments) {
        if (Patterns.matches(name, "copyOfRange|subList|skip")) {
            return !arguments.isEmpty()
                    && (arguments.getFirst().contains(Marker.ROW_DEPENDENT)
                            || Operation.isLoopCounter(operation.operands().get(1)));
        }
        return (owner.equals("java/util/stream/Stream")
                        && Patterns.matches(name, "filter|sorted|distinct|dropWhile|flatMap"))
                || (owner.endsWith("/ArrayUtils") && Patterns.matches(name, "remove.*|insert|addFirst"))
                || (owner.endsWith("Set") && Patterns.matches(name, "toArray|stream"));
    }

    /** Whether a call splits a text and drops its empty pieces, so that an empty field shifts the later ones. */
    private static boolean omitsEmptyFields(String owner, String name) {
        return owner.endsWith("/StringUtils")
                && Patterns.matches(name, "split(ByWholeSeparator)?|get(Trimmed)?String(s|Collection)");
    }

    static boolean parsesNumber(Handle method) {
        return (HarmlessCalls.isNumber(method.getOwner()) && method.getDesc().startsWith("(Ljava/lang/String;"))
                || Patterns.matches(
                        method.getOwner() + "." + method.getName(), "java/lang/Character\\.(digit|getNumericValue)");
    }

    /** Whether a call may put another column at an index of its first operand. */
    static boolean movesElements(String owner, String name, List<Set<Origin>> values) {
        if (Patterns.matches(
                name, "reverse|sort|parallelSort|shuffle|rotate|shift|swap|removeIf|removeAll|retainAll")) {
            return true;
        }
        return Patterns.matches(
                        owner,
                        "java/util/(concurrent/)?(\\w*(List|Queue|Deque|Iterator|Collections?)|Stack|Vector|Arrays)")
                && (Patterns.matches(name, "(remove|poll).*|pop|copy")
                        || (name.equals("fill") && Origins.hasInput(values.getLast())));
    }

    static boolean isSameConstant(Set<Origin> first, Set<Origin> second) {
        List<Origin> origins = Stream.concat(first.stream(), second.stream())
                .map(Origins::unwrap)
                .distinct()
                .toList();
        return origins.size() == 1 && origins.getFirst() instanceof Constant;
    }

    boolean isSmallNumber(Origin origin) {
        return TextKind.SMALL_NUMBER.matchesOrigin(origin, schema);
    }

    boolean isPlainDatePattern(Origin origin) {
        return TextKind.PLAIN_DATE_PATTERN.matchesOrigin(origin, schema);
    }

    Set<Origin> selectColumn(Set<Origin> selectors) {
        Set<Origin> column = new HashSet<>(Set.of(Marker.COMPUTED, Marker.ROW_DEPENDENT));
        for (Origin selector : selectors) {
            Set<Marker> markers = switch (unwrap(selector)) {
                case Marker marker when Origins.isDependence(marker) -> Set.of(marker);
                case Constant(Object value) -> schema.classifyColumn(value.toString());
                // The default value is another selector.
                case Setting(String name, boolean _) when name != null -> schema.classifySetting(name);
                default -> Set.of(Marker.UNRESOLVED);
            };
            column.addAll(selector instanceof Unprobed ? markAll(Set.copyOf(markers)) : markers);
        }
        return markElement(column);
    }

    /** For a call that {@link #selectsColumn}. A third operand selects one of a Parquet field's repetitions. */
    Set<Origin> selectMember(Operation operation, List<Set<Origin>> values) {
        Set<Origin> member = applySelector(operation, selectColumn(values.get(1)), values.get(1));
        if (values.size() > 2 && Origins.hasInput(values.get(2))) {
            member.addAll(values.get(2));
        }
        return member;
    }

    static boolean selectsColumn(String owner, String name, List<Set<Origin>> values) {
        return (values.size() == 2 || (values.size() == 3 && owner.equals(PARQUET_GROUP)))
                && !selectInput(values.getFirst()).isEmpty()
                && (owner.equals("dev/cordon/api/Row")
                        || (Patterns.matches(owner, "dev/cordon/runtime/avro/\\w+Record") && name.startsWith("get"))
                        || (owner.equals(PARQUET_GROUP) && name.startsWith("get"))
                        || (owner.equals(ORC_STRUCT)
                                && name.equals("getFieldValue")
                                && values.getFirst().stream().noneMatch(ColumnSelection::isOwnStruct))
                        || (owner.endsWith("/CSVRecord") && name.equals("get")));
    }

    /** Whether the members of a record of the class {@code owner} are objects that the mapper can change. */
    static boolean hasMutableMembers(String owner) {
        return owner.equals(ORC_STRUCT);
    }

    /** Whether a call may store its arguments in the record or in a member of it, which is no allocation. */
    static boolean mayChangeMember(String owner, String name, Set<Origin> receiver) {
        return Patterns.matches(owner, MUTABLE_MEMBER)
                && Patterns.matches(name, "(set|add|put|replace|compute)\\w*|append|merge|readFields")
                && receiver.contains(Marker.ROW_DEPENDENT)
                && (receiver.contains(Marker.LINE) || receiver.contains(Marker.COMPUTED))
                && receiver.stream().noneMatch(ColumnSelection::isOwnStruct);
    }

    /** A struct that the mapper has created may hold any column at any position. */
    private static boolean isOwnStruct(Origin origin) {
        return unwrap(origin) instanceof Origin.Allocation(AbstractInsnNode instruction)
                && (instruction instanceof TypeInsnNode created
                        ? created.desc.equals(ORC_STRUCT)
                        : instruction instanceof MethodInsnNode call
                                && call.owner.equals(ORC_STRUCT)
                                && call.name.startsWith("create"));
    }

    /** Whether generated code reads a bean's property from the line. The operands at 2 and 3 spell its name. */
    static boolean readsBoundMember(String owner, String name, List<Set<Origin>> values) {
        return owner.equals("dev/cordon/runtime/symbolic/BindingModels")
                && name.equals("readMember")
                && isLine(values.get(1));
    }

    static boolean isLine(Set<Origin> value) {
        return value.contains(Marker.LINE) && !value.contains(Marker.UNRESOLVED);
    }

    /** With a positive limit, the last piece would hold several fields. */
    boolean splitsLine(String owner, String name, List<Set<Origin>> values) {
        boolean isOpenCsv = owner.equals(LibraryRules.OPENCSV_MODELS) && name.equals("splitRecord");
        return (isOpenCsv || (owner.equals("java/lang/String") && name.equals("split")))
                && isLine(values.getFirst())
                && values.get(1).stream()
                        .filter(origin -> !Origins.isDependence(origin))
                        .allMatch(origin -> unwrap(origin) instanceof Constant(Object separator)
                                && schema.isDelimiter(
                                        separator instanceof Integer code
                                                ? Character.toString(code)
                                                : separator.toString()))
                && (values.size() != 3
                        || values.getLast().stream()
                                .filter(origin -> !Origins.isDependence(origin))
                                .allMatch(origin -> unwrap(origin) instanceof Constant(Integer limit) && limit <= 0));
    }
}
