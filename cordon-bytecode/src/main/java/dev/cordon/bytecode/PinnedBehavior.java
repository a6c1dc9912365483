package dev.cordon.bytecode;

import java.io.Serializable;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * What rewritten job code calls where each virtual machine would make its own choice. An immutable set or map iterates
 * in the order of its source, an enum constant has the hash code of its name, and a logger has Hadoop's default level.
 */
public final class PinnedBehavior {
    private static final sun.misc.Unsafe UNSAFE = loadUnsafe();
    private static final long ENUM_HASH_OFFSET = findEnumHashOffset();

    private PinnedBehavior() {}

    /** {@code Enum.hashCode} is final, but returns a field once that is set. An earlier use of the hash code prevails. */
    @SuppressWarnings("removal")
    public static void pinHashCode(Enum<?> constant) {
        int hashCode = constant.name().hashCode();
        UNSAFE.compareAndSwapInt(constant, ENUM_HASH_OFFSET, 0, hashCode == 0 ? 1 : hashCode);
    }

    /** Whether a logger at the level INFO logs a message of {@code levelName}. */
    public static boolean isLevelEnabled(Object logger, String levelName) {
        Objects.requireNonNull(logger);
        return !levelName.equals("DEBUG") && !levelName.equals("TRACE");
    }

    /** A logger that is off stays so: an untrusted worker runs only logging calls whose formatting has no effect. */
    public static Logger pinLevel(Logger logger) {
        return logger.isErrorEnabled() && !logger.isInfoEnabled() ? new PinnedLogger(logger) : logger;
    }

    /** Collects the arguments of a call from the top of the stack. */
    public static LinkedList<Object> prependArgument(Object argument, LinkedList<Object> arguments) {
        arguments.addFirst(argument);
        return arguments;
    }

    public static Set<Object> createSet(LinkedList<Object> elements) {
        return of(elements.toArray());
    }

    public static Map<Object, Object> createMap(LinkedList<Object> keysAndValues) {
        Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[keysAndValues.size() / 2];
        Arrays.setAll(entries, _ -> Map.entry(keysAndValues.removeFirst(), keysAndValues.removeFirst()));
        return ofEntries(entries);
    }

    public static Set<Object> of(Object[] elements) {
        return new OrderedSet<>(Set.of(elements), List.of(elements));
    }

    public static Set<Object> copyOf(Collection<?> elements) {
        return of(new LinkedHashSet<>(elements).toArray());
    }

    public static Map<Object, Object> ofEntries(Map.Entry<?, ?>[] entries) {
        return new OrderedMap(
                Map.ofEntries(entries),
                Arrays.stream(entries).<Object>map(Map.Entry::getKey).toList());
    }

    public static Map<Object, Object> copyOf(Map<?, ?> map) {
        return ofEntries(map.entrySet().toArray(new Map.Entry<?, ?>[0]));
    }

    public static Collector<Object, ?, Set<Object>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(Collectors.toList(), PinnedBehavior::copyOf);
    }

    public static Collector<Object, ?, Map<Object, Object>> toUnmodifiableMap(
            Function<Object, Object> key, Function<Object, Object> value) {
        return Collectors.collectingAndThen(Collectors.toMap(key, value), PinnedBehavior::copyOf);
    }

    public static Collector<Object, ?, Map<Object, Object>> toUnmodifiableMap(
            Function<Object, Object> key, Function<Object, Object> value, BinaryOperator<Object> merge) {
        return Collectors.collectingAndThen(Collectors.toMap(key, value, merge), PinnedBehavior::copyOf);
    }

    private static sun.misc.Unsafe loadUnsafe() {
        try {
            java.lang.reflect.Field instance = sun.misc.Unsafe.class.getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            return (sun.misc.Unsafe) instance.get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("sun.misc.Unsafe is inaccessible", e);
        }
    }

    @SuppressWarnings("removal")
    private static long findEnumHashOffset() {
        try {
            return UNSAFE.objectFieldOffset(Enum.class.getDeclaredField("hash"));
        } catch (NoSuchFieldException e) {
            throw new LinkageError("java.lang.Enum has no field hash", e);
        }
    }

    @SuppressWarnings("serial")
    private static final class OrderedSet<E> extends AbstractSet<E> implements Serializable {
        private final Set<E> members;
        private final List<E> order;

        OrderedSet(Set<E> members, List<E> order) {
            this.members = members;
            this.order = order;
        }

        @Override
        public boolean contains(Object element) {
            return members.contains(element);
        }

        @Override
        public Iterator<E> iterator() {
            return order.iterator();
        }

        @Override
        public int size() {
            return order.size();
        }
    }

    @SuppressWarnings("serial")
    private static final class OrderedMap extends AbstractMap<Object, Object> implements Serializable {
        private final Map<Object, Object> members;
        private final List<Object> keys;

        OrderedMap(Map<Object, Object> members, List<Object> keys) {
            this.members = members;
            this.keys = keys;
        }

        @Override
        public @Nullable Object get(Object key) {
            return members.get(key);
        }

        @Override
        public Object getOrDefault(Object key, Object defaultValue) {
            return members.getOrDefault(key, defaultValue);
        }

        @Override
        public boolean containsKey(Object key) {
            return members.containsKey(key);
        }

        @Override
        public int size() {
            return keys.size();
        }

        @Override
        public Set<Map.Entry<Object, Object>> entrySet() {
            return new OrderedSet<>(
                    members.entrySet(),
                    keys.stream()
                            .map(key -> Map.entry(key, Objects.requireNonNull(members.get(key))))
                            .toList());
        }
    }
}
