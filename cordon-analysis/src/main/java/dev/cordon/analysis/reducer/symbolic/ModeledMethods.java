package dev.cordon.analysis.reducer.symbolic;

import dev.cordon.bytecode.LibraryRules;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * The methods of mutable library classes that the analysis models, by class and parameter types. None of them changes
 * a parameter, and only those marked as writers change the receiver. Any other method has no model.
 */
final class ModeledMethods {
    /** What a listed method does to its receiver, and whether it may throw. */
    enum Effect {
        READS,
        READS_OR_THROWS,
        WRITES,
        WRITES_OR_THROWS,
        /** {@link CollectionCalls} has a model of its own, which does not apply to every receiver. */
        SPECIAL;

        boolean writesReceiver() {
            return this == WRITES || this == WRITES_OR_THROWS;
        }

        boolean mayThrow() {
            return this != READS && this != WRITES;
        }
    }

    private static final Pattern KEYED_CLASSES = Pattern.compile(
            "java/util/((Hash|LinkedHash|Tree|Sorted|Navigable|Enum)?(Set|Map)|concurrent/ConcurrentHashMap)");
    private static final Pattern SEQUENCE_CLASSES = Pattern.compile(
            "java/util/(List|ArrayList|LinkedList|Vector|Collection|Queue|Deque|ArrayDeque|PriorityQueue)");

    /** Stands for each keyed class and each sequence class. */
    private static final String COLLECTION = "java/util/Collection";

    private static final Map<String, Map<String, Effect>> METHODS = new HashMap<>();

    static {
        addMethods(COLLECTION, Effect.READS, "size() isEmpty() iterator() keySet() values() entrySet()");
        addMethods(
                COLLECTION,
                Effect.READS_OR_THROWS,
                "get(int) get(Object) getOrDefault(Object,Object) contains(Object) containsKey(Object) indexOf(Object)"
                        + " getFirst() getLast() floorKey(Object) ceilingKey(Object) toString()");
        addMethods(
                COLLECTION,
                Effect.SPECIAL,
                "<init>() <init>(int) <init>(int,float) <init>(Class) <init>(Comparator) <init>(int,Comparator)"
                        + " <init>(Collection) clear() add(Object) offer(Object) addAll(Collection) put(Object,Object)"
                        + " putIfAbsent(Object,Object) merge(Object,Object,BiFunction) compute(Object,BiFunction)"
                        + " computeIfAbsent(Object,Function) computeIfPresent(Object,BiFunction) peek() poll() remove()"
                        + " remove(Object) first() last() firstKey() lastKey() pollFirst() pollLast() pollFirstEntry()"
                        + " pollLastEntry() sort(Comparator) toArray() toArray(Object[]) stream()");
        addMethods("java/util/Map$Entry", Effect.READS, "getKey() getValue()");
        addMethods("java/util/Iterator", Effect.READS, "hasNext()");
        addMethods("java/util/Iterator", Effect.WRITES_OR_THROWS, "next()");

        String builders = "java/lang/StringBuilder java/lang/StringBuffer";
        addMethods(builders, Effect.READS, "<init>() length() isEmpty() toString()");
        addMethods(
                builders,
                Effect.READS_OR_THROWS,
                "<init>(int) <init>(String) charAt(int) indexOf(String) substring(int) substring(int,int)");
        addMethods(
                builders,
                Effect.WRITES,
                "append(Object) append(String) append(CharSequence) append(boolean) append(char) append(int)"
                        + " append(long) append(float) append(double) reverse()");
        addMethods(builders, Effect.WRITES_OR_THROWS, "setLength(int)");

        addMethods("java/util/StringJoiner", Effect.READS, "length() toString()");
        addMethods(
                "java/util/StringJoiner",
                Effect.READS_OR_THROWS,
                "<init>(CharSequence) <init>(CharSequence,CharSequence,CharSequence)");
        addMethods("java/util/StringJoiner", Effect.WRITES, "add(CharSequence)");

        addMethods(
                "java/util/StringTokenizer",
                Effect.READS_OR_THROWS,
                "<init>(String) <init>(String,String) <init>(String,String,boolean) hasMoreTokens() hasMoreElements()"
                        + " countTokens()");
        addMethods("java/util/StringTokenizer", Effect.WRITES_OR_THROWS, "nextToken() nextElement()");

        addMethods(
                "java/util/regex/Matcher",
                Effect.READS_OR_THROWS,
                "group() group(int) group(String) groupCount() start() start(int) end() end(int)");
        addMethods(
                "java/util/regex/Matcher",
                Effect.WRITES_OR_THROWS,
                "reset(CharSequence) find() matches() lookingAt() replaceAll(String) replaceFirst(String)");

        addMethods("java/util/Date", Effect.READS, "<init>(long) getTime() toString()");
        addMethods("java/util/Date", Effect.WRITES, "setTime(long)");
        addMethods("java/util/Date", Effect.SPECIAL, "after(Date) before(Date) compareTo(Date) compareTo(Object)");

        addMethods("java/util/BitSet", Effect.READS, "<init>() cardinality() isEmpty() length()");
        addMethods("java/util/BitSet", Effect.READS_OR_THROWS, "<init>(int) get(int)");
        addMethods("java/util/BitSet", Effect.WRITES_OR_THROWS, "set(int) clear(int) or(BitSet)");
        addMethods("java/util/BitSet", Effect.SPECIAL, "clear()");

        addMethods(
                "java/text/SimpleDateFormat java/text/DateFormat java/text/DecimalFormat java/text/NumberFormat",
                Effect.READS_OR_THROWS,
                "<init>(String) <init>(String,Locale) parse(String) format(Date) format(double) format(long)");
    }

    private ModeledMethods() {}

    private static void addMethods(String classNames, Effect effect, String signatures) {
        for (String className : LibraryRules.split(classNames)) {
            Map<String, Effect> methods = METHODS.computeIfAbsent(className, _ -> new HashMap<>());
            LibraryRules.split(signatures).forEach(signature -> methods.put(signature, effect));
        }
    }

    static boolean isKeyed(String className) {
        return KEYED_CLASSES.matcher(className).matches();
    }

    static boolean isSequence(String className) {
        return SEQUENCE_CLASSES.matcher(className).matches();
    }

    static boolean isCollection(String className) {
        return isKeyed(className) || isSequence(className);
    }

    static boolean isListedClass(String className) {
        return METHODS.containsKey(className) || isCollection(className);
    }

    /** Returns null unless the method is listed. */
    static @Nullable Effect findEffect(Call call) {
        String signature = Arrays.stream(Type.getArgumentTypes(call.descriptor()))
                .map(type -> type.getClassName().replaceFirst(".*\\.", ""))
                .collect(Collectors.joining(",", call.name() + "(", ")"));
        return METHODS.getOrDefault(isCollection(call.owner()) ? COLLECTION : call.owner(), Map.of())
                .get(signature);
    }
}
