package dev.cordon.reference;

import java.io.IOException;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Where a mapper or reducer of either API emits. It counts the records. */
final class TaskOutput extends RecordWriter<Object, Object> implements OutputCollector<Object, Object> {
    private final RecordWriter<Object, Object> writer;
    private final Counter recordCounter;

    TaskOutput(RecordWriter<Object, Object> writer, Counter recordCounter) {
        this.writer = writer;
        this.recordCounter = recordCounter;
    }

    @Override
    public void write(Object key, Object value) throws IOException, InterruptedException {
        writer.write(key, value);
        recordCounter.increment(1);
    }

    /** Synchronized as Hadoop's collector is: a multithreaded map runner calls it from several threads. */
    @Override
    public synchronized void collect(Object key, Object value) throws IOException {
        try {
            write(key, value);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted while writing a record", e);
        }
    }

    @Override
    public void close(TaskAttemptContext context) throws IOException, InterruptedException {
        writer.close(context);
    }
}
