package dev.cordon.trusted.reduce;

import dev.cordon.protocol.task.FailureKind;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs the job code that serves a fetch on a thread of its own, which is abandoned if it ignores an abort. Thread-safe. */
final class FetchThreads {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int POLLS_AFTER_ABORT = 6;

    private final ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform()
            .daemon()
            .inheritInheritableThreadLocals(false)
            .name("fetch-", 0)
            .factory());
    private final Set<Future<?>> abandoned = ConcurrentHashMap.newKeySet();

    /** As {@link Attempt#call}, and also throws when a loop in a library outlasts the task timeout or the job. */
    <T> T callAttempt(Attempt attempt, Callable<T> body) {
        Future<T> result = threads.submit(() -> attempt.call(body));
        int abortedPollCount = 0;
        while (true) {
            try {
                return result.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw TaskException.classify(Objects.requireNonNull(e.getCause()), FailureKind.FAILURE_KIND_TRANSIENT);
            } catch (InterruptedException e) {
                attempt.abort(TaskException.forCancellation());
            } catch (TimeoutException e) {
                if (attempt.findAbortReason() instanceof TaskException reason
                        && ++abortedPollCount > POLLS_AFTER_ABORT) {
                    abandoned.add(result);
                    throw reason;
                }
            }
        }
    }

    boolean hasAbandonedThread() {
        abandoned.removeIf(Future::isDone);
        return !abandoned.isEmpty();
    }
}
