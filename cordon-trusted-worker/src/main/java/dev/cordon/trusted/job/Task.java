package dev.cordon.trusted.job;

import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.trusted.TaskException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A task in three steps, of which only {@link #run} occupies a CPU thread. An exception skips the later steps. */
public abstract class Task {

    /** In the order in which queued tasks run. */
    public enum Kind {
        PLAN,
        REDUCE,
        MAP
    }

    private final WritePermit writePermit = new WritePermit();
    private volatile LongConsumer externalReadListener = _ -> {};
    private volatile boolean cancelled;
    private volatile @Nullable Attempt runningAttempt;

    public abstract long getTaskId();

    public abstract Kind getKind();

    /** While a job's code has stalled: answers for the task's other jobs. Returns null when there are none. */
    public @Nullable WorkerEvent releaseOtherJobs() {
        return null;
    }

    /** Precedes {@link #run}. The task may answer for these jobs without running their code. */
    public void displaceJobs(Set<Long> jobIds) {}

    /** The job whose code {@link #run} analyzes, zero for an explanation; empty for any other task. */
    public OptionalLong findAnalyzedJobId() {
        return OptionalLong.empty();
    }

    /** Whether the analysis has run job code that has exceeded its CPU time, and cannot be stopped. */
    public boolean hasStuckProbe() {
        return false;
    }

    /** Fetches what the task needs. */
    public abstract void prepare() throws IOException;

    /** Follows {@link #prepare}. A task that returns false is answered at once, without the later steps. */
    public boolean needsCpuThread() {
        return true;
    }

    public abstract void run() throws IOException;

    /** Stores what the task wrote. */
    public void finish() throws IOException {}

    /** Releases the task's resources, and returns its answer. Called once, also when a step never returns. */
    public abstract WorkerEvent complete(@Nullable TaskFailure failure);

    public final void cancel() {
        cancelled = true;
        writePermit.deny();
        Attempt attempt = runningAttempt;
        if (attempt != null) {
            attempt.abort(TaskException.forCancellation());
        }
    }

    public final WritePermit getWritePermit() {
        return writePermit;
    }

    /** {@code listener} gets the job's ID before an attempt's first read outside the cluster. */
    public final void setExternalReadListener(LongConsumer listener) {
        externalReadListener = listener;
    }

    public final boolean isCancelled() {
        return cancelled;
    }

    public final void throwIfCancelled() {
        if (cancelled) {
            throw TaskException.forCancellation();
        }
    }

    public final @Nullable Attempt getRunningAttempt() {
        return runningAttempt;
    }

    public final <T> T callAttempt(Attempt attempt, Callable<T> body) {
        attempt.setTask(getKind(), getTaskId());
        attempt.connectToLeader(writePermit, externalReadListener);
        runningAttempt = attempt;
        try {
            throwIfCancelled();
            return attempt.call(body);
        } finally {
            runningAttempt = null;
        }
    }
}
