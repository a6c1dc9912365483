package dev.cordon.trusted.task;

import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import java.io.IOException;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes tasks through their steps, and answers each exactly once. */
final class TaskQueue implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskQueue.class);

    private final ExecutorService ioThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("task-io-", 0).factory());
    private final ThreadPoolExecutor cpuThreads;
    private final Set<Entry> unanswered = ConcurrentHashMap.newKeySet();
    private final Set<Entry> abandoned = ConcurrentHashMap.newKeySet();
    private final AtomicLong arrivalCount = new AtomicLong();
    private final int threadCount;

    private interface Step {
        void run() throws IOException;
    }

    TaskQueue(int threadCount) {
        this.threadCount = threadCount;
        Comparator<Runnable> order = Comparator.comparing(
                Entry.class::cast,
                Comparator.comparing((Entry entry) -> entry.task.getKind())
                        .thenComparingLong(entry -> entry.arrivalIndex));
        cpuThreads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(threadCount, order),
                Thread.ofPlatform().daemon().name("task-", 0).factory());
    }

    void submit(Task task, Consumer<WorkerEvent> reply) {
        Entry entry = new Entry(task, reply);
        unanswered.add(entry);
        ioThreads.execute(() -> entry.runStep(task::prepare, () -> cpuThreads.execute(entry)));
    }

    void cancelAll() {
        cancelTasks(_ -> true);
    }

    void cancelTasks(Predicate<Task> filter) {
        unanswered.stream().map(entry -> entry.task).filter(filter).forEach(Task::cancel);
    }

    /** Answers the tasks that ignore an abort, and replaces their threads. */
    void abandonStuckTasks(long nowNanos) {
        for (Entry entry : unanswered) {
            Attempt attempt = entry.task.getRunningAttempt();
            TaskException reason = attempt == null ? null : attempt.findIgnoredAbort(nowNanos);
            if (reason != null && abandoned.add(entry)) {
                LOG.warn("Abandoning the thread of a task that ignores its cancellation");
                entry.task.cancel();
                entry.answer(reason.getFailure());
            }
        }
        abandoned.removeIf(entry -> entry.task.getRunningAttempt() == null);
        int poolSize = threadCount + abandoned.size();
        if (poolSize != cpuThreads.getCorePoolSize()) {
            cpuThreads.setMaximumPoolSize(Math.max(poolSize, cpuThreads.getCorePoolSize()));
            cpuThreads.setCorePoolSize(poolSize);
        }
    }

    @Override
    public void close() {
        cancelAll();
        cpuThreads.shutdownNow();
        ioThreads.shutdownNow();
    }

    private final class Entry implements Runnable {
        private final long arrivalIndex = arrivalCount.getAndIncrement();
        private final Task task;
        private final Consumer<WorkerEvent> reply;

        Entry(Task task, Consumer<WorkerEvent> reply) {
            this.task = task;
            this.reply = reply;
        }

        @Override
        public void run() {
            runStep(task::run, () -> ioThreads.execute(() -> runStep(task::finish, () -> answer(null))));
        }

        void runStep(Step step, Runnable next) {
            try {
                task.throwIfCancelled();
                step.run();
                next.run();
            } catch (Throwable e) {
                answer(TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT)
                        .getFailure());
            }
        }

        void answer(@Nullable TaskFailure failure) {
            if (unanswered.remove(this)) {
                reply.accept(task.complete(failure));
            }
        }
    }
}
