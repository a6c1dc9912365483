package dev.cordon.runtime.combine;

import dev.cordon.analysis.reducer.Combiner;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.hadoop.Reducers;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.InputBuffer;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.shuffle.MergedRecords;
import dev.cordon.runtime.shuffle.Shuffle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/**
 * The records of {@link CombiningBuffer} as a reducer's groups. The reducer may catch a rejection, so {@link
 * #nextGroup} and {@link #close} throw it again.
 */
final class CombinedGroups implements Shuffle.ReduceInput, Iterator<Object> {
    final GroupSums sums;
    private final JobConf configuration;
    private final boolean ownsLoader;
    private final Combiner combiner;
    private final boolean usesNewApi;
    private final boolean predictsForEach;
    private final boolean predictsStream;
    private final boolean hasValueSymbols;
    private final MergedRecords records;
    private final KeyCheck keyCheck;
    private final EmissionCodec keyCodec;
    private final EmissionCodec valueCodec;
    private final long totalRecordCount;
    private final Iterable<Object> values = new Values();
    private final InputBuffer record = new InputBuffer();
    private final EntryRef valueEntry = new EntryRef();
    /** The key of the last record that was taken; under a grouping comparator, it changes within a group. */
    private final EntryRef keyEntry = new EntryRef();

    private @Nullable Object key;
    private @Nullable Object value;
    private @Nullable CombinerRejectedException rejection;
    private boolean hasRecord;
    private boolean recordIsInGroup;
    private boolean keyIsStale;
    /** How often the reducer is still to read {@code valueEntry}, which is part of the current record. */
    private long remainingRepeats;

    private boolean recordIsTaken;
    private boolean isGroupRead;
    private boolean isGroupExhausted;
    private boolean isReadAnnounced;
    private long readValueCount;

    CombinedGroups(
            JobConf configuration,
            boolean ownsLoader,
            CombinerProgram program,
            Combiner combiner,
            KeyOrder order,
            MergedRecords records,
            long totalRecordCount)
            throws IOException {
        this.configuration = configuration;
        this.ownsLoader = ownsLoader;
        this.combiner = combiner;
        this.records = records;
        this.totalRecordCount = totalRecordCount;
        sums = new GroupSums(program, combiner, configuration.getClassLoader(), this::reject);
        usesNewApi = configuration.getUseNewReducer();
        predictsForEach = combiner.readSites().stream().anyMatch(Combiner::isForEach);
        predictsStream = combiner.readSites().stream().anyMatch(Combiner::isStream);
        hasValueSymbols = program.valueKind.hasSymbols();
        keyCheck = new KeyCheck(order);
        keyCodec = EmissionCodec.forKeys(configuration);
        valueCodec = EmissionCodec.forValues(configuration);
        advance();
    }

    @Override
    public JobConf getConfiguration() {
        return configuration;
    }

    @Override
    public Object createReducer() {
        return Reducers.createReducer(configuration);
    }

    @Override
    public boolean nextGroup() throws IOException {
        finishGroup();
        if (!hasRecord) {
            return false;
        }
        // A key's sums precede its values, so a group of one key that starts otherwise has only uncombined values.
        sums.startGroup(keyCheck.mayChangeWithinGroup() || readTag() == StateEncoder.SUMS_TAG);
        recordIsInGroup = true;
        isGroupRead = false;
        isGroupExhausted = false;
        keyEntry.copyFrom(records.getKey());
        key = keyCodec.decode(keyEntry, key);
        keyIsStale = false;
        if (usesNewApi && combiner.retainsValue() && findValue()) {
            value = valueCodec.decode(valueEntry, value);
        }
        return true;
    }

    /** Under the new API, Hadoop deserializes even the records that the reducer skips. */
    private void finishGroup() throws IOException {
        throwIfRejected();
        if (combiner.site() != null && isGroupExhausted && isGroupRead && !sums.areTotalsApplied()) {
            // For example, a library class inherits the loop, and is linked to its unmodified superclass.
            throw reject("the reducer read its values in a loop that was not rewritten");
        }
        if (key == null || isGroupExhausted) {
            return;
        }
        if (isGroupRead && combiner.requiresExhaustion()) {
            throw reject("the reducer left its loop before the last value");
        }
        if (!usesNewApi && !keyCheck.hasEntry(key, keyEntry, keyCodec)) {
            throw reject("the reducer changed its key before it had read all values");
        }
        while (findValue()) {
            remainingRepeats = 0;
            if (usesNewApi) {
                value = valueCodec.decode(valueEntry, value);
            }
        }
        refreshKey();
        isGroupExhausted = true;
    }

    /** Moves to the group's next value, if there is one, and adds up the sums on the way. */
    private boolean findValue() throws IOException {
        while (remainingRepeats == 0) {
            if (recordIsTaken) {
                advance();
            }
            if (!recordIsInGroup) {
                return false;
            }
            recordIsTaken = true;
            if (keyCheck.mayChangeWithinGroup() && usesNewApi && !keyEntry.hasSameContent(records.getKey())) {
                keyEntry.copyFrom(records.getKey());
                keyIsStale = true;
            }
            long tag = readTag();
            if (tag == StateEncoder.SUMS_TAG) {
                sums.addRecord(record);
                continue;
            }
            if (hasValueSymbols) {
                record.readBytes(record.available(), valueEntry);
            } else {
                valueEntry.value = record.readSignedVarint();
            }
            if (tag == StateEncoder.UNCOMBINED_TAG) {
                sums.addValue(valueEntry);
            }
            remainingRepeats = Math.max(1, tag - StateEncoder.UNCOMBINED_TAG);
        }
        return true;
    }

    /** Starts to read the current record. */
    private long readTag() throws IOException {
        EntryRef bytes = records.getValue();
        return record.reset(bytes.bytes, bytes.offset, bytes.length).readVarint();
    }

    private void advance() throws IOException {
        recordIsTaken = false;
        hasRecord = records.nextOrAbort();
        recordIsInGroup = hasRecord && !records.startsGroup();
        if (hasRecord && !keyCheck.acceptsNext(records.getKey())) {
            throw reject("the job's comparators do not treat a key as equal to itself alone");
        }
    }

    private void refreshKey() throws IOException {
        if (keyIsStale) {
            key = keyCodec.decode(keyEntry, key);
            keyIsStale = false;
        }
    }

    void announceRead() {
        isReadAnnounced = true;
    }

    /** After the last value, any read has the reference's result. */
    private void checkRead() {
        if (!isReadAnnounced && !isGroupExhausted && rejection == null) {
            throw reject(
                    "the reducer read its values in code that the analysis did not predict, or that was not rewritten");
        }
        isReadAnnounced = false;
    }

    @Override
    public boolean hasNext() {
        checkRead();
        return hasNextValue();
    }

    boolean hasNextValue() {
        if (rejection != null) {
            // A reducer that has caught the rejection must still end.
            return false;
        }

        isGroupRead = true;
        try {
            if (remainingRepeats > 0 || findValue()) {
                return true;
            }
            refreshKey();
            isGroupExhausted = true;
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Object next() {
        checkRead();
        if (!hasNextValue()) {
            throw new NoSuchElementException(PAST_LAST_VALUE);
        }
        JobExecution.reportProgress();
        remainingRepeats--;
        readValueCount++;
        if (sums.awaitsFirstValue()) {
            sums.excludeFirstValue(valueEntry);
        }
        try {
            refreshKey();
            Object decoded = valueCodec.decode(valueEntry, value);
            value = decoded;
            return decoded;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void forEachRemaining(Consumer<? super Object> action) {
        Objects.requireNonNull(action);
        // The JDK's loop cannot be rewritten, so this one has its hooks. Its only local object is the action.
        int hookCount = combiner.site() != null && Combiner.isForEach(combiner.site()) && !sums.areTotalsApplied()
                ? combiner.sums().size()
                : 0;
        while (true) {
            for (int index = 0; index < hookCount; index++) {
                LoopHooks.updateMember(this, action, index);
            }
            isReadAnnounced = predictsForEach;
            if (!hasNext()) {
                return;
            }
            isReadAnnounced = predictsForEach;
            action.accept(next());
        }
    }

    private final class Values implements Iterable<Object> {
        @Override
        public Iterator<Object> iterator() {
            return CombinedGroups.this;
        }

        @Override
        public void forEach(Consumer<? super Object> action) {
            forEachRemaining(action);
        }

        @Override
        public Spliterator<Object> spliterator() {
            return Spliterators.spliteratorUnknownSize(new StreamedValues(), 0);
        }
    }

    private final class StreamedValues implements Iterator<Object> {
        @Override
        public boolean hasNext() {
            isReadAnnounced = predictsStream;
            return CombinedGroups.this.hasNext();
        }

        @Override
        public Object next() {
            isReadAnnounced = predictsStream;
            return CombinedGroups.this.next();
        }
    }

    @Override
    public @Nullable Object getKey() {
        return key;
    }

    @Override
    public boolean nextRecord() {
        throw reject("the reducer read a record through its context");
    }

    @Override
    public Object getValue() {
        throw reject("the reducer read a value through its context");
    }

    @Override
    public Iterable<Object> getValues() {
        return values;
    }

    /** Only the total over all partitions is the reference's. */
    @Override
    public long getRecordCount() {
        return combiner.countsReadValues() ? readValueCount : totalRecordCount;
    }

    private CombinerRejectedException reject(String reason) {
        CombinerRejectedException exception = new CombinerRejectedException(reason);
        rejection = exception;
        return exception;
    }

    private void throwIfRejected() {
        if (rejection != null) {
            throw new CombinerRejectedException(String.valueOf(rejection.getMessage()));
        }
    }

    @Override
    public void close() throws IOException {
        try (records) {
            if (ownsLoader) {
                JobClassLoaders.releaseLoader(configuration);
            }
        }
        throwIfRejected();
    }
}
