package dev.cordon.runtime.hadoop.entry;

import dev.cordon.runtime.hadoop.isolation.JobClassLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.hadoop.io.RawComparator;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;

/** The job's sort and grouping comparators over encoded keys. An instance belongs to one thread. */
public final class KeyOrder {
    private static final int PREFETCH_COUNT = 64;

    private final EmissionCodec codec;
    private final EntryKind kind;
    private final boolean usesNewApi;
    private final boolean hasGroupingComparator;
    private final RawComparator<Object> sortComparator;
    private final RawComparator<Object> groupingComparator;
    private final KeyForm sortForm;
    private final KeyForm groupingForm;

    /** What a comparator is given. */
    private enum KeyForm {
        /** Nothing: keys sort as signed integers or unsigned bytes. */
        NATURAL,
        OBJECT,
        /** Objects, in place of bytes that WritableComparator would deserialize for each comparison. */
        WRITABLE,
        SERIALIZED
    }

    @SuppressWarnings("unchecked")
    public KeyOrder(JobConf configuration) {
        codec = EmissionCodec.forKeys(configuration);
        kind = codec.getKind();
        usesNewApi = configuration.getUseNewReducer();
        sortComparator = configuration.getOutputKeyComparator();
        hasGroupingComparator = configuration.get(MRJobConfig.GROUP_COMPARATOR_CLASS) != null;
        groupingComparator = hasGroupingComparator ? configuration.getOutputValueGroupingComparator() : sortComparator;
        boolean natural = configuration.get(MRJobConfig.KEY_COMPARATOR) == null
                && !(sortComparator.getClass().getClassLoader() instanceof JobClassLoader)
                && kind != EntryKind.SERIALIZED
                && kind != EntryKind.FLOAT
                && kind != EntryKind.DOUBLE;
        sortForm = natural ? KeyForm.NATURAL : selectForm(sortComparator);
        groupingForm = usesNewApi ? selectForm(groupingComparator) : KeyForm.OBJECT;
    }

    public EntryKind getKind() {
        return kind;
    }

    /** Whether keys sort as signed integers or unsigned bytes, so that only equal entries compare equal. */
    public boolean hasNaturalOrder() {
        return sortForm == KeyForm.NATURAL;
    }

    /** Whether a group is exactly the records with one entry. */
    public boolean groupsByEntry() {
        return hasNaturalOrder() && !hasGroupingComparator;
    }

    public SortKey createSortKey() {
        return new SortKey(sortForm);
    }

    public Grouping createGrouping() {
        return new Grouping();
    }

    /** The boundary is valid as long as {@code key}. */
    public Boundary createBoundary(EntryRef key) {
        return new Boundary(key);
    }

    public int compare(SortKey first, SortKey second) {
        if (sortForm != KeyForm.NATURAL) {
            return callComparator(sortComparator, first, second);
        }
        int comparison = Long.compareUnsigned(first.prefix, second.prefix);
        if (comparison == 0) {
            comparison = Long.compareUnsigned(first.secondWord, second.secondWord);
        }
        if (comparison != 0 || kind != EntryKind.TEXT) {
            return comparison;
        }
        return Math.min(first.entry.length, second.entry.length) <= 2 * Long.BYTES
                ? Integer.compare(first.entry.length, second.entry.length)
                : compareBytes(first.entry, second.entry);
    }

    /** Returns the rank of each ID of {@code keys}, from 0 without gaps. Keys that compare equal share a rank. */
    public int[] rankKeys(EntryTable keys) {
        int[] ids = IntStream.range(0, keys.getSize()).toArray();
        IdSorter.sortNaturally(keys, kind, ids);
        int[] ranks = new int[ids.length];
        if (hasNaturalOrder() || isAscending(keys, ids)) {
            for (int index = 0; index < ids.length; index++) {
                ranks[ids[index]] = index;
            }
            return ranks;
        }
        // Where byte order partly agrees with the job's own, the merge sort needs few comparisons.
        SortKey[] sortKeys = new SortKey[ids.length];
        Arrays.setAll(sortKeys, index -> createSortKey().set(keys.getEntry(ids[index], new EntryRef())));
        IdSorter.IdComparator comparator = (first, second) -> compare(sortKeys[first], sortKeys[second]);
        int[] indexes = IntStream.range(0, ids.length).toArray();
        IdSorter.mergeSort(indexes, 0, indexes.length, new int[indexes.length], comparator);
        for (int index = 1, rank = 0; index < indexes.length; index++) {
            rank += comparator.compare(indexes[index - 1], indexes[index]) == 0 ? 0 : 1;
            ranks[ids[indexes[index]]] = rank;
        }
        return ranks;
    }

    /** Whether each key of {@code ids} repeats the one before it, or sorts after it. Byte order mostly gives that. */
    public boolean isAscending(EntrySource keys, int[] ids) {
        EntryRef[] entries = {new EntryRef(), new EntryRef()};
        SortKey[] sortKeys = {createSortKey(), createSortKey()};
        for (int index = 0, current = 0; index < ids.length; index++) {
            if (index % PREFETCH_COUNT == 0) {
                keys.prefetchEntries(ids, index, Math.min(ids.length, index + PREFETCH_COUNT));
            }
            keys.getEntry(ids[index], entries[current]);
            if (index == 0 || !entries[0].hasSameContent(entries[1])) {
                sortKeys[current].set(entries[current]);
                if (index > 0 && compare(sortKeys[1 - current], sortKeys[current]) >= 0) {
                    return false;
                }
                current = 1 - current;
            }
        }
        return true;
    }

    public static int compareBytes(EntryRef first, EntryRef second) {
        return Arrays.compareUnsigned(
                first.bytes,
                first.offset,
                first.offset + first.length,
                second.bytes,
                second.offset,
                second.offset + second.length);
    }

    private KeyForm selectForm(RawComparator<Object> comparator) {
        try {
            Class<?> declaringClass = comparator
                    .getClass()
                    .getMethod("compare", byte[].class, int.class, int.class, byte[].class, int.class, int.class)
                    .getDeclaringClass();
            if (declaringClass != WritableComparator.class) {
                return KeyForm.SERIALIZED;
            }
            // The comparator deserializes into this object, which may be null or of a class that reads only a prefix.
            Field instance = WritableComparator.class.getDeclaredField("key1");
            instance.setAccessible(true);
            return instance.get(comparator) instanceof Object key && key.getClass() == codec.getType()
                    ? KeyForm.WRITABLE
                    : KeyForm.SERIALIZED;
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
    }

    private static int callComparator(RawComparator<Object> comparator, SortKey first, SortKey second) {
        EntryRef a = first.entry;
        EntryRef b = second.entry;
        return switch (first.form) {
            case WRITABLE ->
                ((WritableComparator) (RawComparator<?>) comparator)
                        .compare((WritableComparable<?>) first.object, (WritableComparable<?>) second.object);
            case OBJECT -> comparator.compare(first.object, second.object);
            case NATURAL, SERIALIZED -> comparator.compare(a.bytes, a.offset, a.length, b.bytes, b.offset, b.length);
        };
    }

    /** A key that is prepared once for many comparisons. It is valid as long as the entry from which it was set. */
    public final class SortKey {
        private static final EntryRef UNSET = new EntryRef();

        private final KeyForm form;
        private EntryRef entry = UNSET;
        private long prefix;
        private long secondWord;
        private @Nullable Object object;

        private SortKey(KeyForm form) {
            this.form = form;
        }

        /** Under a natural order: with {@link #getSecondWord}, the key's first 16 bytes as unsigned numbers that sort alike. */
        public long getFirstWord() {
            return prefix;
        }

        public long getSecondWord() {
            return secondWord;
        }

        public SortKey set(EntryRef key) {
            entry = key;
            try {
                if (form == KeyForm.NATURAL) {
                    prefix = IdSorter.readPrefix(kind, key, 0);
                    secondWord = IdSorter.readPrefix(kind, key, Long.BYTES);
                } else if (form != KeyForm.SERIALIZED) {
                    object = codec.decode(key, object);
                } else if (kind != EntryKind.SERIALIZED) {
                    entry = codec.serializeEntry(key);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return this;
        }
    }

    /** The start of the group of one key. */
    public final class Boundary {
        private final SortKey sortKey;
        private final SortKey groupKey;
        private final SortKey otherGroupKey = new SortKey(groupingForm);

        private Boundary(EntryRef key) {
            sortKey = createSortKey().set(key);
            groupKey = new SortKey(groupingForm).set(key);
        }

        /** Whether {@code key}, from which {@code keySortKey} was set, is in an earlier group. */
        public boolean isPrecededBy(EntryRef key, SortKey keySortKey) {
            return compare(keySortKey, sortKey) < 0
                    && (!hasGroupingComparator
                            || callComparator(groupingComparator, otherGroupKey.set(key), groupKey) != 0);
        }
    }

    /** Finds the group boundaries in a sequence of sorted keys. */
    public final class Grouping {
        private final EntryRef[] entries = {new EntryRef(), new EntryRef()};
        private final SortKey[] keys = {new SortKey(groupingForm), new SortKey(groupingForm)};
        /** Index of the key that the next is compared with: the previous key, or under the old API the group's first. */
        private int earlier = -1;

        private boolean earlierEqualsItself;

        private Grouping() {}

        /** {@code repeatsKey} says whether {@code key} has the same content as the previous one. */
        public boolean startsGroup(EntryRef key, boolean repeatsKey) {
            if (groupsByEntry()) {
                return !repeatsKey;
            }
            // Some comparators never return zero, so that each record is its own group.
            if (repeatsKey && earlierEqualsItself) {
                return false;
            }
            int current = earlier == 0 ? 1 : 0;
            entries[current].copyFrom(key);
            keys[current].set(entries[current]);
            boolean starts = earlier < 0 || callComparator(groupingComparator, keys[earlier], keys[current]) != 0;
            earlierEqualsItself = repeatsKey && !starts;
            if (starts || usesNewApi) {
                earlier = current;
            }
            return starts;
        }
    }
}
