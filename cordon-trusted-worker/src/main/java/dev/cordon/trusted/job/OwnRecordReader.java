package dev.cordon.trusted.job;

import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.InputFormat;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.apache.hadoop.util.ReflectionUtils;
import org.jspecify.annotations.Nullable;

/** Reads a whole file with the job's own input format, of either API, for a comparison. The reader's counters are dropped. */
public final class OwnRecordReader implements Closeable {
    private final @Nullable Attempt attempt = Attempt.findCurrent();
    private @Nullable RecordReader<Object, Object> reader;
    private org.apache.hadoop.mapred.@Nullable RecordReader<Object, Object> oldReader;
    private @Nullable Object key;
    private @Nullable Object value;

    /** Close this object even if the call fails. */
    @SuppressWarnings("unchecked")
    public void openFile(JobConf configuration, Path path) throws Exception {
        if (attempt != null) {
            attempt.setReadsOriginal(true);
        }
        long length = path.getFileSystem(configuration).getFileStatus(path).getLen();
        InputSplit split = SplitMapper.createFileSplit(configuration, path, 0, length);
        if (configuration.getUseNewMapper()) {
            TaskAttemptContext context = new TaskAttemptContextImpl(configuration, new TaskAttemptID());
            reader = ((InputFormat<Object, Object>)
                            ReflectionUtils.newInstance(context.getInputFormatClass(), configuration))
                    .createRecordReader(split, context);
            reader.initialize(split, context);
        } else {
            oldReader = configuration
                    .getInputFormat()
                    .getRecordReader((org.apache.hadoop.mapred.InputSplit) split, configuration, Reporter.NULL);
            key = oldReader.createKey();
            value = oldReader.createValue();
        }
    }

    public boolean readNextRecord() throws IOException, InterruptedException {
        if (reader == null) {
            return Objects.requireNonNull(oldReader).next(key, value);
        }
        boolean hasRecord = reader.nextKeyValue();
        key = hasRecord ? reader.getCurrentKey() : null;
        value = hasRecord ? reader.getCurrentValue() : null;
        return hasRecord;
    }

    public @Nullable Object getKey() {
        return key;
    }

    public @Nullable Object getValue() {
        return value;
    }

    @Override
    public void close() throws IOException {
        try (Closeable _ = reader != null ? reader : oldReader) {
            if (attempt != null) {
                attempt.setReadsOriginal(false);
            }
        }
    }
}
