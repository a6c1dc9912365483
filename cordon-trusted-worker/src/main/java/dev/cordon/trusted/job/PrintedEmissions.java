package dev.cordon.trusted.job;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Passes the emissions of a job with no reducer to its text output, and keeps what they print for an {@link ObservedSplit}. */
final class PrintedEmissions implements RecordSink.Consumer, ObservedSplit.BatchOutput {
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private final EmissionCodec keys;
    private final EmissionCodec values;
    private final RecordSink sink;
    private final ObservedSplit split;
    private final EmissionBatch batch = new EmissionBatch();
    private final EntryRef entry = new EntryRef();

    PrintedEmissions(JobConf configuration, RecordSink sink, ObservedSplit split) {
        keys = EmissionCodec.forKeys(configuration);
        values = EmissionCodec.forValues(configuration);
        this.sink = sink;
        this.split = split;
    }

    @Override
    public void accept(Object key, Object value) throws IOException {
        long keyEntry;
        long valueEntry;
        try {
            keyEntry = keys.encode(key, batch.getKeys());
            valueEntry = values.encode(value, batch.getValues());
        } catch (RuntimeException e) {
            // Hadoop's writer leaves a partial line, and the mapper may catch the exception.
            split.refuse("the toString of a key or value fails");
            sink.collect(key, value);
            return;
        }
        batch.add(batch.getSize(), keyEntry, valueEntry);
        writeEmission(batch.getSize() - 1);
        if (batch.getByteCount() > MAX_BATCH_BYTES) {
            captureBatch();
        }
    }

    /** Ends a batch that is already written. */
    void captureBatch() throws IOException {
        try {
            split.captureBatch(this);
        } catch (IOException | RuntimeException e) {
            throw JobExecution.abortCurrent(e);
        }
        batch.clear();
    }

    @Override
    public EmissionBatch getBatch() {
        return batch;
    }

    @Override
    public int @Nullable [] getPartitions() {
        return null;
    }

    @Override
    public void flushBatch() throws IOException {
        for (int index = 0; index < batch.getSize(); index++) {
            writeEmission(index);
        }
        batch.clear();
    }

    private void writeEmission(int index) throws IOException {
        Object key = keys.decode(entry.set(keys.getKind(), batch.getKeys().getEntries()[index], batch.getKeys()), null);
        sink.collect(
                key,
                values.decode(
                        entry.set(values.getKind(), batch.getValues().getEntries()[index], batch.getValues()), null));
    }
}
