package dev.cordon.trusted.task;

import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A task in three steps, of which only {@link #run} occupies a CPU thread. An exception skips the later steps. */
abstract class Task {

    /** In the order in which queued tasks run. */
    enum Kind {
        PLAN,
        REDUCE,
        MAP
    }

    private volatile boolean cancelled;
    private volatile @Nullable Attempt runningAttempt;

    abstract long getTaskId();

    abstract Kind getKind();

    /** Fetches what the task needs. */
    abstract void prepare() throws IOException;

    abstract void run() throws IOException;

    /** Stores what the task wrote. */
    void finish() throws IOException {}

    /** Releases the task's resources, and returns its answer. Called once, also when a step never returns. */
    abstract WorkerEvent complete(@Nullable TaskFailure failure);

    final void cancel() {
        cancelled = true;
        Attempt attempt = runningAttempt;
        if (attempt != null) {
            attempt.abort(TaskException.forCancellation());
        }
    }

    final boolean isCancelled() {
        return cancelled;
    }

    final void throwIfCancelled() {
        if (cancelled) {
            throw TaskException.forCancellation();
        }
    }

    final @Nullable Attempt getRunningAttempt() {
        return runningAttempt;
    }

    final <T> T callAttempt(Attempt attempt, Callable<T> body) {
        runningAttempt = attempt;
        try {
            throwIfCancelled();
            return attempt.call(body);
        } finally {
            runningAttempt = null;
        }
    }
}
