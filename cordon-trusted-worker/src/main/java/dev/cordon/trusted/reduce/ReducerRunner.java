package dev.cordon.trusted.reduce;

import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.job.HadoopTask;
import dev.cordon.trusted.job.RecordSink;
import java.io.IOException;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.ReduceContext;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.reduce.WrappedReducer;
import org.apache.hadoop.mapreduce.task.TaskInputOutputContextImpl;
import org.jspecify.annotations.Nullable;

/** Runs a reducer of either API over a partition's groups; it is also the new API's context. */
final class ReducerRunner extends TaskInputOutputContextImpl<Object, Object, Object, Object>
        implements ReduceContext<Object, Object, Object, Object> {
    private final HadoopTask task;
    private final Shuffle.ReduceInput input;
    private final Counter groupCounter;
    private final Counter recordCounter;

    private ReducerRunner(
            HadoopTask task, Shuffle.ReduceInput input, RecordSink output, @Nullable OutputCommitter committer) {
        super(task.getConfiguration(), task.getContext().getTaskAttemptID(), output, committer, task);
        this.task = task;
        this.input = input;
        groupCounter = task.getCounter(TaskCounter.REDUCE_INPUT_GROUPS);
        recordCounter = task.getCounter(TaskCounter.REDUCE_INPUT_RECORDS);
        task.supplyCounter(TaskCounter.REDUCE_INPUT_RECORDS, input::getRecordCount);
    }

    /** Closes {@code output}. Only a reducer that cannot ask for the {@code committer} may lack one. */
    @SuppressWarnings("unchecked")
    static void runReducer(
            HadoopTask task, Shuffle.ReduceInput input, RecordSink output, @Nullable OutputCommitter committer)
            throws Exception {
        try (output) {
            ReducerRunner runner = new ReducerRunner(task, input, output, committer);
            if (task.usesNewApi()) {
                ((Reducer<Object, Object, Object, Object>) input.createReducer())
                        .run(new WrappedReducer<>().getReducerContext(runner));
            } else {
                try (var reducer =
                        (org.apache.hadoop.mapred.Reducer<Object, Object, Object, Object>) input.createReducer()) {
                    while (runner.nextKey()) {
                        reducer.reduce(input.getKey(), input.getValues().iterator(), output, task);
                    }
                }
            }
            runner.recordCounter.increment(input.getRecordCount());
            task.supplyCounter(TaskCounter.REDUCE_INPUT_RECORDS, () -> 0);
            output.markComplete();
        }
    }

    @Override
    public boolean nextKey() throws IOException {
        task.progress();
        boolean hasGroup = input.nextGroup();
        groupCounter.increment(hasGroup ? 1 : 0);
        return hasGroup;
    }

    @Override
    public boolean nextKeyValue() throws IOException {
        return input.nextRecord();
    }

    @Override
    public @Nullable Object getCurrentKey() {
        return input.getKey();
    }

    @Override
    public @Nullable Object getCurrentValue() {
        return input.getValue();
    }

    @Override
    public Iterable<Object> getValues() {
        return input.getValues();
    }
}
