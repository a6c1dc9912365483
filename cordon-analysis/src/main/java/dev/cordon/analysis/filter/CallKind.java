package dev.cordon.analysis.filter;

import dev.cordon.bytecode.LibraryRules;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** What a library call does with its operands, as far as filters are concerned. Any unlisted call may compare them. */
enum CallKind {
    /** Logs, counts or emits. */
    OUTPUT,
    /** Gives a value that contains or is derived from all operands. */
    COMBINATION,
    /** Adds its arguments to its receiver. */
    STORE,
    /** Gives a part or another form of its receiver, which the arguments only select. */
    SELECTION,
    /** Finds an argument in its receiver, and gives what the receiver holds for it. */
    LOOKUP,
    /** Compares numbers or dates. */
    ORDERING,
    /** Replaces parts of a text. The untrusted pool can do that without the text, so a run does not show its column. */
    REPLACEMENT,
    COMPARISON;

    private static final Set<String> OUTPUT_NAMES =
            LibraryRules.split("write collect getCounter incrCounter increment setStatus");
    private static final Set<String> COMBINATION_NAMES = LibraryRules.split(
            "concat format formatted join joining valueOf of ofNullable asList entry copyOf orElse orElseGet"
                    + " requireNonNullElse defaultString defaultIfBlank defaultIfEmpty hash min max abs round add subtract"
                    + " multiply divide setScale");
    private static final Set<String> STORE_NAMES = LibraryRules.split(
            "append insert set add addAll addFirst addLast offer push put putAll putIfAbsent merge compute"
                    + " computeIfAbsent update writeUTF writeString");
    private static final Set<String> SELECTION_NAMES = LibraryRules.split(
            "substring subSequence charAt toLowerCase toUpperCase getBytes group asText asInt asLong asDouble"
                    + " requireNonNull leftPad rightPad");
    private static final Set<String> LOOKUP_NAMES =
            LibraryRules.split("get getOrDefault getProperty path has hasNonNull");

    private static final Pattern READ_ONLY_OWNERS = Pattern.compile(
            "java/(lang/(String|Object|Enum|Character|Integer|Long|Double)|math/.*|time/.*|text/(Simple)?DateFormat"
                    + "|util/(Objects|Optional.*|Comparator|regex/Pattern|stream/.*|function/.*))|org/apache/commons/lang3?/StringUtils");
    private static final Pattern READ_ONLY_NAMES = Pattern.compile(
            "(contains|equals|compare|is[A-Z]|has|find|index|lastIndex|floor|ceiling|higher|lower|head|tail|sub|copyOf|split).*"
                    + "|forEach|remove(If|All)?|retainAll|sort|stream|binarySearch|disjoint|frequency|before|after");

    /** Whether a call that {@link #classify} has no rule for may copy one of its operands into another. */
    static boolean mayMutateOperands(String owner, String name) {
        return name.matches("toArray|getChars")
                || !(READ_ONLY_OWNERS.matcher(owner).matches()
                        || READ_ONLY_NAMES.matcher(name).matches());
    }

    /** The content of a file is not derived from its path. */
    static boolean opensFile(String owner, String name) {
        return owner.matches("java/nio/file/Files|java/io/File(Reader|InputStream)")
                || (owner.equals("org/apache/hadoop/fs/FileSystem") && name.equals("open"));
    }

    /** Whether the call gives the element of its receiver that its first argument names, or one at a fixed position. */
    static boolean selectsElement(String name, int argumentCount) {
        return argumentCount == 0
                ? name.matches("getFirst|getLast")
                : name.matches("(get|opt)(?!Bytes|Chars).*|path|at|required|elementAt|findText");
    }

    /** Whether the call puts several values into one container. */
    static boolean collectsElements(String owner, String name, int operandCount) {
        return name.matches("collect|toList|toArray")
                || (operandCount > 1
                        && owner.matches("java/util/.*|com/google/common/collect/.*")
                        && (STORE_NAMES.contains(name) || name.matches("of|concat|addElement|setProperty")));
    }

    /** Whether the code uses a result of {@code method} that tells whether a set or a map already had the key. */
    static boolean testsMembership(Operation operation, Handle method) {
        return method.getOwner().matches("java/util/.*(Set|Map|Collection|Hashtable)")
                && method.getName().matches("add|addAll|put|putIfAbsent|merge|compute(IfAbsent)?")
                && operation.instruction().getNext().getOpcode() != Opcodes.POP;
    }

    /** Whether the call gives the message, the cause or the input of an exception, which may quote any field. */
    static boolean readsMessage(String owner, String name) {
        return isThrowable(owner)
                && name.matches("get((Localized)?Message|Cause|Suppressed|ParsedString|Input|Pattern)|toString");
    }

    static boolean isThrowable(String owner) {
        return owner.matches(".*(Exception|Error|Throwable)");
    }

    /** Whether the call creates an object that writes to its first argument. */
    static boolean wrapsOutput(String owner, String name) {
        return name.equals("<init>") && owner.matches(".*(Writer|OutputStream|Printer|/Formatter)");
    }

    /** Whether the result may call the lambdas among the operands later, as that of {@code andThen} does. */
    static boolean returnsFunction(Handle method) {
        return method.getDesc().matches(".*\\)Ljava/util/(function/\\w+|Comparator|stream/Collector);");
    }

    static boolean returnsObject(Handle method) {
        Type type = Type.getReturnType(method.getDesc());
        return type.getSort() >= Type.ARRAY
                && !type.getInternalName().matches("java/(lang/(String|Integer|Long|Double)|math/.*|time/.*)");
    }

    static CallKind classify(String owner, String name, String descriptor) {
        boolean isNumeric = owner.matches("java/(math/.*|lang/(Integer|Long|Double|Float|Short|Math))");
        if (LibraryRules.isLogging(owner)
                // The job's own comparison follows this call.
                || (owner + "." + name).equals("dev/cordon/runtime/date/DateRecorder.recordComparison")
                || isThrowable(owner)
                || (owner.startsWith("org/apache/hadoop/mapred") && OUTPUT_NAMES.contains(name))) {
            return OUTPUT;
        }
        if (owner.matches("java/(time/.*|text/.*Format|util/(Date|.*Calendar))")) {
            return name.matches("equals|isEqual|between|until|datesUntil")
                    ? COMPARISON
                    : name.matches("is(Before|After)|before|after|compareTo") ? ORDERING : COMBINATION;
        }
        if (name.equals("<init>") || (STORE_NAMES.contains(name) && !isNumeric)) {
            return STORE;
        }
        if (COMBINATION_NAMES.contains(name)) {
            return owner.equals("java/lang/Enum") ? LOOKUP : COMBINATION;
        }
        if (SELECTION_NAMES.contains(name) || name.startsWith("parse") || name.startsWith("read")) {
            return SELECTION;
        }
        if (LOOKUP_NAMES.contains(name)) {
            return LOOKUP;
        }
        if (isNumeric && !name.equals("equals")) {
            return ORDERING;
        }
        return name.matches("(replace|remove|strip).*") && descriptor.endsWith(")Ljava/lang/String;")
                ? REPLACEMENT
                : COMPARISON;
    }
}
