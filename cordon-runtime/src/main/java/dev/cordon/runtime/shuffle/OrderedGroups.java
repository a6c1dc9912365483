package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.hadoop.Reducers;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.ReduceContext;
import org.jspecify.annotations.Nullable;

/** Merged records as a reducer's groups. The two APIs differ in how they reuse objects, group and count. */
abstract sealed class OrderedGroups implements Shuffle.ReduceInput, Iterator<Object> {
    final SortedRecords records;
    final EmissionCodec keyCodec;
    final EmissionCodec valueCodec;
    private final JobConf configuration;
    private boolean isStarted;
    private final Iterable<Object> values = () -> this;

    @Nullable
    Object key;

    @Nullable
    Object value;

    long recordCount;
    /** Whether {@code records} is at a record that the reducer has not seen. */
    boolean hasRecord;

    boolean recordIsInGroup;

    private OrderedGroups(JobConf configuration, SortedRecords records) {
        this.configuration = configuration;
        this.records = records;
        keyCodec = EmissionCodec.forKeys(configuration);
        valueCodec = EmissionCodec.forValues(configuration);
    }

    /** The first step follows the reducer's creation, as on the reference, since it calls the comparators. */
    final void readFirstRecord() throws IOException {
        if (!isStarted) {
            isStarted = true;
            hasRecord = records.nextOrAbort();
            onFirstRecord();
        }
    }

    void onFirstRecord() throws IOException {}

    static OrderedGroups open(JobConf configuration, SortedRecords records, SpillSpace spillSpace) {
        return configuration.getUseNewReducer()
                ? new NewApi(configuration, records, spillSpace)
                : new OldApi(configuration, records);
    }

    @Override
    public JobConf getConfiguration() {
        return configuration;
    }

    @Override
    public Object createReducer() {
        Object reducer = Reducers.createReducer(configuration);
        try {
            readFirstRecord();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return reducer;
    }

    @Override
    public @Nullable Object getKey() {
        return key;
    }

    @Override
    public Iterable<Object> getValues() {
        return values;
    }

    @Override
    public long getRecordCount() {
        return recordCount;
    }

    @Override
    public void close() throws IOException {
        try (records) {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    /** Each record is read into the one key and the one value object, whether or not the reducer asks for it. */
    private static final class NewApi extends OrderedGroups implements ReduceContext.ValueIterator<Object> {
        private final SpillSpace spillSpace;
        private @Nullable MarkedValues markedValues;
        private boolean hasUnreadFirstValue;
        private boolean skipsRepeatedKeys;

        NewApi(JobConf configuration, SortedRecords records, SpillSpace spillSpace) {
            super(configuration, records);
            this.spillSpace = spillSpace;
        }

        @Override
        public boolean nextGroup() throws IOException {
            while (recordIsInGroup) {
                nextRecord();
            }
            readFirstRecord();
            return hasRecord && nextRecord();
        }

        @Override
        public void assumeUnchangedKey() {
            skipsRepeatedKeys = keyCodec.getKind() != EntryKind.SERIALIZED || hasOnlyValueFields(keyCodec.getType());
        }

        /** The identity of any other object that readFields creates would show how often it ran. */
        private static boolean hasOnlyValueFields(@Nullable Class<?> type) {
            return type == null
                    || (Arrays.stream(type.getDeclaredFields())
                                    .allMatch(field -> Modifier.isStatic(field.getModifiers())
                                            || (Modifier.isFinal(field.getModifiers())
                                                    && EntryKind.forClass(field.getType()) != EntryKind.SERIALIZED)
                                            || field.getType().isPrimitive()
                                            || field.getType() == String.class)
                            && hasOnlyValueFields(type.getSuperclass()));
        }

        @Override
        public boolean nextRecord() throws IOException {
            readFirstRecord();
            JobExecution.reportProgress();
            if (!hasRecord) {
                key = null;
                value = null;
                return false;
            }
            hasUnreadFirstValue = !recordIsInGroup;
            if (!skipsRepeatedKeys || !records.repeatsKey()) {
                key = keyCodec.decode(records.getKey(), key);
            }
            value = valueCodec.decode(records.getValue(), value);
            recordCount++;
            hasRecord = records.nextOrAbort();
            recordIsInGroup = hasRecord && !records.startsGroup();
            return true;
        }

        @Override
        public @Nullable Object getValue() {
            return value;
        }

        private Object getReadValue() {
            return Objects.requireNonNull(value);
        }

        @Override
        public boolean hasNext() {
            return hasUnreadFirstValue || recordIsInGroup || (markedValues != null && markedValues.hasNext());
        }

        @Override
        public Object next() {
            try {
                if (markedValues != null && markedValues.hasNext()) {
                    JobExecution.reportProgress();
                    value = markedValues.readNext(getReadValue());
                } else if (hasUnreadFirstValue) {
                    hasUnreadFirstValue = false;
                } else if (!recordIsInGroup) {
                    throw new NoSuchElementException(PAST_LAST_VALUE);
                } else {
                    nextRecord();
                    if (markedValues != null) {
                        markedValues.append(getReadValue());
                    }
                }
                return getReadValue();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void mark() throws IOException {
            if (markedValues == null) {
                markedValues = new MarkedValues(valueCodec, spillSpace);
            }
            markedValues.mark(getReadValue());
        }

        @Override
        public void reset() throws IOException {
            if (markedValues == null || !markedValues.reset()) {
                throw new IOException("Reset called without a previous mark");
            }
        }

        @Override
        public void clearMark() {
            if (markedValues != null) {
                markedValues.clearMark();
            }
        }

        @Override
        public void resetBackupStore() throws IOException {
            if (markedValues != null) {
                markedValues.close();
                markedValues = null;
            }
        }

        @Override
        public void close() throws IOException {
            try {
                resetBackupStore();
            } finally {
                super.close();
            }
        }
    }

    /** Two key objects alternate, each record is compared with the reducer's own key, and unread values do not count. */
    private static final class OldApi extends OrderedGroups {
        private final Comparator<Object> grouping;
        private @Nullable Object recordKey;

        @SuppressWarnings("unchecked")
        OldApi(JobConf configuration, SortedRecords records) {
            super(configuration, records);
            grouping = configuration.getOutputValueGroupingComparator();
        }

        @Override
        void onFirstRecord() throws IOException {
            recordKey = hasRecord ? keyCodec.decode(records.getKey(), null) : null;
        }

        @Override
        public boolean nextGroup() throws IOException {
            readFirstRecord();
            while (recordIsInGroup) {
                advance();
            }
            Object previousKey = key;
            key = recordKey;
            recordKey = previousKey;
            recordIsInGroup = hasRecord;
            return hasRecord;
        }

        @Override
        public boolean hasNext() {
            return recordIsInGroup;
        }

        @Override
        public Object next() {
            if (!recordIsInGroup) {
                throw new NoSuchElementException(PAST_LAST_VALUE);
            }
            JobExecution.reportProgress();
            try {
                Object decoded = valueCodec.decode(records.getValue(), value);
                value = decoded;
                recordCount++;
                advance();
                return decoded;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void advance() throws IOException {
            hasRecord = records.nextOrAbort();
            if (hasRecord) {
                recordKey = keyCodec.decode(records.getKey(), recordKey);
            }
            recordIsInGroup = hasRecord && grouping.compare(key, recordKey) == 0;
        }
    }
}
