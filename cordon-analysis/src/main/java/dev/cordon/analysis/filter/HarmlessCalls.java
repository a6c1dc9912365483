package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.CallKind.ARITHMETIC;
import static dev.cordon.analysis.filter.CallKind.COMBINATION;
import static dev.cordon.analysis.filter.CallKind.COMPARING_STORE;
import static dev.cordon.analysis.filter.CallKind.DATE_PATTERN;
import static dev.cordon.analysis.filter.CallKind.INDEPENDENT;
import static dev.cordon.analysis.filter.CallKind.KEYED_STORE;
import static dev.cordon.analysis.filter.CallKind.LOOKUP;
import static dev.cordon.analysis.filter.CallKind.ORDERING;
import static dev.cordon.analysis.filter.CallKind.OUTPUT;
import static dev.cordon.analysis.filter.CallKind.PRODUCT;
import static dev.cordon.analysis.filter.CallKind.REPLACEMENT;
import static dev.cordon.analysis.filter.CallKind.SELECTION;
import static dev.cordon.analysis.filter.CallKind.STORE;
import static dev.cordon.analysis.filter.CallKind.TRANSFER;
import static dev.cordon.analysis.filter.CallKind.UNKNOWN;

import dev.cordon.bytecode.LibraryRules;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * The library calls that are known to compare less than an {@link CallKind#UNKNOWN} one, by owner and name. A missing
 * entry only keeps more constants inside. An entry must hold for every overload, and for every subclass of its owner.
 */
final class HarmlessCalls {
    private static final String STRING = "java/lang/(String|CharSequence)";
    private static final String BUILDER = "java/lang/(StringBuilder|StringBuffer|Appendable)|java/util/StringJoiner";
    private static final String STRING_UTILITY = "org/apache/(commons/lang3?|hadoop/util)/StringUtils";
    private static final String NUMBER =
            "java/(math/Big.*|lang/(Number|Byte|Short|Integer|Long|Float|Double|(Strict)?Math))";
    private static final String BOX = "java/lang/(Boolean|Character)";
    private static final String TIME =
            "java/(time/.*|util/(Date|(Gregorian)?Calendar))|dev/cordon/runtime/joda/LocalDate";
    private static final String DATE_FORMAT = "java/text/(Simple)?DateFormat";
    private static final String LIST =
            "java/util/((Array|Linked)?List|(Array)?Deque|Vector|Stack)|dev/cordon/runtime/orc/OrcList";
    private static final String SET_OR_MAP =
            "java/util/(concurrent/)?(\\w*(Set|Map|Collection|Queue)|Hashtable|Properties)";
    private static final String COLLECTION = LIST + "|" + SET_OR_MAP + "|java/lang/Iterable";
    private static final String STREAM = "java/util/stream/\\w*Stream";
    private static final String WRITABLE = "org/apache/hadoop/io/(Text|WritableUtils|(?!\\w*Map)\\w*Writable)";
    private static final String IO = "java/io/\\w*(Reader|Writer|Stream|DataInput|DataOutput)";
    private static final String CSV_FORMAT = "org/apache/commons/csv/CSVFormat.*";
    private static final String BINDING_MODELS = "dev/cordon/runtime/symbolic/BindingModels";
    private static final String JSON = "com/(fasterxml/jackson/databind|google/gson)/.*|dev/cordon/runtime/gson/.*";

    private static final String OUTPUT_STAND_IN =
            "dev/cordon/runtime/(avro/(Avro(Key|Value|Wrapper)|OwnRecord)|orc/(Orc(Struct|Key|Value)|\\w+Writable))";

    private record Rule(CallKind kind, Pattern owners, Pattern names) {}

    /** The first match decides. */
    private static final List<Rule> RULES = List.of(
            createRule(
                    OUTPUT, "org/apache/hadoop/mapred.*", "write|collect|getCounter|incrCounter|increment|setStatus"),
            // The job's own comparison follows this call.
            createRule(OUTPUT, LibraryRules.DATE_RECORDER, "recordComparison"),
            createRule(INDEPENDENT, ".*", "getClass"),
            createRule(INDEPENDENT, "java/lang/Enum|java/time/.*", "ordinal"),
            createRule(INDEPENDENT, join(STRING, BUILDER, COLLECTION, JSON, ".*/CSVRecord"), "length|size"),
            // They give an index or a length, and their constants are the names of members.
            createRule(INDEPENDENT, BINDING_MODELS, "beginRecord|findObject|countElements"),
            // The content of a file is not derived from its path.
            createRule(INDEPENDENT, "java/nio/file/Files|java/io/File(Reader|InputStream)", ".*"),
            createRule(INDEPENDENT, "org/apache/hadoop/fs/FileSystem", "open"),
            createRule(DATE_PATTERN, "java/time/format/.*|" + DATE_FORMAT, "(of|append|apply)Pattern|<init>"),
            createRule(PRODUCT, "java/math/Big.*", "multiply"),
            createRule(ARITHMETIC, "java/math/Big.*", "add|subtract|divide"),
            createRule(ORDERING, TIME, "is(Before|After)|before|after|compareTo"),
            createRule(ORDERING, NUMBER, "compare(To)?|min|max|clamp"),
            createRule(
                    COMBINATION,
                    TIME,
                    "(of|get|to|at|with|plus|minus|set|append)([A-Z]\\w*)?|<init>|from|add|format|truncatedTo"),
            createRule(COMBINATION, NUMBER + "|" + BOX, "valueOf|toString|\\w+Value(Exact)?"),
            createRule(
                    COMBINATION,
                    NUMBER,
                    "abs|negate|signum|round|rint|floor|ceil|sqrt|log|log10|setScale|movePoint\\w+|stripTrailingZeros"
                            + "|toPlainString|toIntExact|is(NaN|Infinite|Finite)"),
            createRule(COMBINATION, STRING, "concat|format|formatted|join|valueOf"),
            createRule(COMBINATION, "java/text/\\w*Format", "format"),
            createRule(COMBINATION, STRING_UTILITY, "join|default(String|IfBlank|IfEmpty)"),
            createRule(
                    COMBINATION,
                    join(LIST, STREAM, "java/util/Optional\\w*"),
                    "of|ofNullable|copyOf|concat|orElse(Get)?"),
            createRule(COMBINATION, "java/util/(Arrays|Objects|Map)", "asList|hash|requireNonNullElse|entry"),
            createRule(COMBINATION, "java/util/stream/Collectors", "joining"),
            createRule(
                    STORE,
                    join(STRING, BUILDER, NUMBER, WRITABLE, IO, LIST, "java/lang/(Object|Record|Enum)"),
                    "<init>"),
            createRule(STORE, join(BUILDER, WRITABLE, IO), "append|insert|add|set|write\\w*|print(ln|f)?"),
            createRule(STORE, OUTPUT_STAND_IN, "<init>|datum|set\\w*|write"),
            createRule(STORE, LIST, "add(All|First|Last)?|offer|push|set"),
            createRule(STORE, "java/security/MessageDigest|java/util/zip/\\w+", "update"),
            createRule(COMPARING_STORE, "java/util/StringTokenizer", "<init>"),
            createRule(KEYED_STORE, SET_OR_MAP, "<init>|add(All)?|offer|put(All|IfAbsent)?|merge|compute(IfAbsent)?"),
            createRule(SELECTION, STRING + "|" + BUILDER, "substring|subSequence|charAt|to(Lower|Upper)Case|getBytes"),
            createRule(SELECTION, STRING_UTILITY + "|" + BOX, "substring|to(Lower|Upper)Case|(left|right)Pad"),
            createRule(SELECTION, NUMBER + "|" + BOX, "parse\\w+"),
            createRule(SELECTION, "java/util/regex/Match\\w+", "group"),
            createRule(SELECTION, CSV_FORMAT, "(set|with)Header"),
            createRule(SELECTION, "java/util/Objects", "requireNonNull"),
            createRule(SELECTION, JSON, "as(Text|Int|Long|Double)|read(Tree|Value)|parse(String)?"),
            createRule(SELECTION, BINDING_MODELS, "readTree"),
            createRule(SELECTION, IO + "|" + WRITABLE, "read\\w*|getBytes"),
            createRule(LOOKUP, COLLECTION + "|" + JSON, "get|getOrDefault|getProperty|path|at|required|has|hasNonNull"),
            createRule(LOOKUP, "java/lang/Enum", "valueOf"),
            createRule(REPLACEMENT, STRING + "|" + STRING_UTILITY, "replace\\w*"),
            createRule(TRANSFER, ".*", "toString"),
            createRule(TRANSFER, "\\[.*", "clone"),
            createRule(TRANSFER, STRING + "|" + BUILDER, "trim|strip|is(Empty|Blank)|setLength"),
            createRule(TRANSFER, STRING_UTILITY, "trim\\w*|is(Not)?(Empty|Blank)"),
            createRule(TRANSFER, WRITABLE, "get|getLength|clear"),
            createRule(
                    TRANSFER,
                    COLLECTION,
                    "isEmpty|clear|iterator|stream|forEach|toArray|subList|get(First|Last)|keySet|values|entrySet"),
            createRule(TRANSFER, "java/util/(Iterator|Map\\$Entry)", "hasNext|next|getKey|getValue"),
            createRule(
                    TRANSFER,
                    "java/util/(Arrays|Collections)|java/lang/System",
                    "stream|copyOf(Range)?|fill|arraycopy|unmodifiable\\w+"),
            createRule(
                    TRANSFER,
                    STREAM + "|java/util/Optional\\w*",
                    "(flatM|m)ap(To\\w+)?|filter|forEach|(any|all|none)Match|findFirst|skip|limit|to(List|Array)|count"
                            + "|get|is(Present|Empty)|ifPresent|orElseThrow"),
            createRule(TRANSFER, "java/util/function/.*|java/lang/ThreadLocal", ".*"));

    private static final Map<String, CallKind> KINDS_BY_METHOD = new ConcurrentHashMap<>();

    private HarmlessCalls() {}

    static CallKind classifyCall(String owner, String name) {
        if (LibraryRules.isLogging(owner) || CallKind.isThrowable(owner)) {
            return OUTPUT;
        }
        return KINDS_BY_METHOD.computeIfAbsent(
                owner + "." + name,
                _ -> RULES.stream()
                        .filter(rule -> rule.names.matcher(name).matches()
                                && rule.owners.matcher(owner).matches())
                        .map(Rule::kind)
                        .findFirst()
                        .orElse(UNKNOWN));
    }

    /** Whether the arguments of a selection by {@code owner} are only positions, or names of groups, charsets and columns. */
    static boolean selectsByName(String owner) {
        return owner.matches(join("java/(lang/String.*|util/regex/.*)", CSV_FORMAT));
    }

    /** Whether the call puts its operands side by side in one text. */
    static boolean concatenates(String owner, String name) {
        return (Patterns.matches(owner, BUILDER) && Patterns.matches(name, "<init>|append|insert|add"))
                || (Patterns.matches(owner, STRING) && Patterns.matches(name, "concat|format|formatted|join"));
    }

    static boolean isNumber(String owner) {
        return owner.matches(NUMBER);
    }

    private static Rule createRule(CallKind kind, String owners, String names) {
        return new Rule(kind, Pattern.compile(owners), Pattern.compile(names));
    }

    private static String join(String... alternatives) {
        return String.join("|", alternatives);
    }
}
