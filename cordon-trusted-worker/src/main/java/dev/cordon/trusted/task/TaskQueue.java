package dev.cordon.trusted.task;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.ExclusiveProcess;
import dev.cordon.trusted.job.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes tasks through their steps, and answers each exactly once. */
final class TaskQueue implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskQueue.class);

    /** How long a task may ignore an abort: library code has no cancellation points. */
    static final Duration ABANDON_TIMEOUT = Duration.ofSeconds(3);

    /** As {@link #ABANDON_TIMEOUT}, while a holder of the write permit copies its output and calls its committer. */
    static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(5);

    /** How long a step may use no CPU time outside job code, which has {@code mapreduce.task.timeout} instead. */
    static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(60);

    /** How long job code may make no progress before other jobs get a thread in its place. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

    /**
     * How much CPU time the plan of one job may take, and how long with its waits for other analyses. Step limits normally end an
     * analysis much earlier, and alike on every machine.
     */
    static final Duration ANALYSIS_CPU_TIMEOUT = Duration.ofSeconds(45);

    static final Duration ANALYSIS_TIMEOUT = Duration.ofMinutes(5);
    /** As {@link #STALL_TIMEOUT}, and short enough that the leader knows before it would repeat the analysis elsewhere. */
    static final Duration ANALYSIS_STALL_TIMEOUT = Duration.ofSeconds(3);

    /** A signal that ends both this process and a job's subprocess may take effect on the subprocess first. */
    private static final Duration JOB_FAILURE_DELAY = Duration.ofMillis(500);

    private final ExecutorService ioThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("task-io-", 0).factory());
    private final ThreadPoolExecutor cpuThreads;
    private final Set<Entry> unanswered = ConcurrentHashMap.newKeySet();
    private final Set<Entry> abandoned = ConcurrentHashMap.newKeySet();
    private final AtomicLong arrivalCount = new AtomicLong();
    private final int threadCount;

    /** Null unless the process runs one task at a time. */
    final @Nullable ExclusiveProcess exclusiveProcess;

    private Map<Long, Long> stalledJobIdsByTask = Map.of();

    /** The jobs with a stalled task for each thread. The leader sends no more of their tasks, but a range may have queued many. */
    private volatile Set<Long> saturatedJobIds = Set.of();

    private interface Step {
        void run() throws IOException;
    }

    TaskQueue(int threadCount, @Nullable ExclusiveProcess exclusiveProcess) {
        this.threadCount = threadCount;
        this.exclusiveProcess = exclusiveProcess;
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
        task.getWritePermit()
                .setRequestSender(() -> reply.accept(WorkerEvent.newBuilder()
                        .setRequestWriteTaskId(task.getTaskId())
                        .build()));
        task.setExternalReadListener(jobId -> reply.accept(
                WorkerEvent.newBuilder().setExternalReadJobId(jobId).build()));
        unanswered.add(entry);
        ioThreads.execute(() -> entry.runStep(task::prepare, () -> {
            if (task.needsCpuThread()) {
                cpuThreads.execute(entry);
            } else {
                entry.answer(null);
            }
        }));
    }

    void cancelAll() {
        unanswered.forEach(entry -> entry.task.cancel());
    }

    void cancelTask(long taskId) {
        unanswered.stream().filter(entry -> entry.task.getTaskId() == taskId).forEach(entry -> entry.task.cancel());
    }

    void permitWrite(long taskId) {
        unanswered.stream()
                .filter(entry -> entry.task.getTaskId() == taskId)
                .forEach(entry -> entry.task.getWritePermit().grant());
    }

    /** Answers the tasks that are blocked or ignore an abort, and replaces their threads. One thread calls this. */
    void abandonStuckTasks(long nowNanos) {
        Map<Long, Long> stalled = new HashMap<>();
        for (Entry entry : unanswered) {
            if (entry.task.getRunningAttempt() instanceof Attempt attempt
                    && attempt.getSilentNanos() >= STALL_TIMEOUT.toNanos()) {
                entry.releaseOtherJobs();
                stalled.put(entry.task.getTaskId(), attempt.getResources().getJobId());
            }
            if (entry.holdsCpuThread
                    && entry.task.findAnalyzedJobId().isPresent()
                    && entry.measureRunNanos(nowNanos) >= ANALYSIS_STALL_TIMEOUT.toNanos()) {
                stalled.put(
                        entry.task.getTaskId(), entry.task.findAnalyzedJobId().getAsLong());
            }
            TaskException reason = entry.findAbandonReason(nowNanos);
            if (reason != null) {
                entry.abandon(reason);
            }
        }
        abandoned.removeIf(entry -> !entry.holdsCpuThread);
        stalledJobIdsByTask = stalled;
        saturatedJobIds = stalled.values().stream()
                .filter(jobId -> Collections.frequency(stalled.values(), jobId) >= threadCount)
                .collect(Collectors.toUnmodifiableSet());
        int poolSize = exclusiveProcess != null ? threadCount : threadCount + abandoned.size() + stalled.size();
        if (poolSize != cpuThreads.getCorePoolSize()) {
            cpuThreads.setMaximumPoolSize(Math.max(poolSize, cpuThreads.getCorePoolSize()));
            cpuThreads.setCorePoolSize(poolSize);
        }
    }

    /** As of the last {@link #abandonStuckTasks}, whose thread calls this. */
    Map<Long, Long> getStalledJobIdsByTask() {
        return stalledJobIdsByTask;
    }

    boolean hasAbandonedThread() {
        return !abandoned.isEmpty();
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
        private volatile @Nullable Thread stepThread;
        private volatile boolean holdsCpuThread;
        private volatile long initialCpuNanos;
        private @Nullable Long runStartNanos;
        private @Nullable Long abortNanos;
        private long observedCpuNanos = -1;
        private long progressNanos;

        Entry(Task task, Consumer<WorkerEvent> reply) {
            this.task = task;
            this.reply = reply;
        }

        @Override
        public void run() {
            initialCpuNanos = ThreadCpuTime.readNanos();
            holdsCpuThread = true;
            try {
                runStep(this::runTask, () -> ioThreads.execute(() -> runStep(task::finish, () -> answer(null))));
            } finally {
                holdsCpuThread = false;
                if (exclusiveProcess != null) {
                    exclusiveProcess.resetState();
                }
            }
        }

        private void runTask() throws IOException {
            task.displaceJobs(saturatedJobIds);
            task.run();
        }

        void runStep(Step step, Runnable next) {
            try {
                task.throwIfCancelled();
                stepThread = Thread.currentThread();
                step.run();
                stepThread = null;
                next.run();
            } catch (Throwable e) {
                TaskFailure failure = TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT)
                        .getFailure();
                if (failure.getKind() == FailureKind.FAILURE_KIND_JOB) {
                    Uninterruptibles.sleepUninterruptibly(JOB_FAILURE_DELAY);
                }
                answer(failure);
            }
        }

        /** The time since the first call. */
        long measureRunNanos(long nowNanos) {
            runStartNanos = Objects.requireNonNullElse(runStartNanos, nowNanos);
            return nowNanos - runStartNanos;
        }

        /** The task's other jobs do not wait for a stalled one, whose work is kept. */
        synchronized void releaseOtherJobs() {
            if (unanswered.contains(this) && task.releaseOtherJobs() instanceof WorkerEvent answer) {
                reply.accept(answer);
            }
        }

        @Nullable
        TaskException findAbandonReason(long nowNanos) {
            Attempt attempt = task.getRunningAttempt();
            TaskException abortReason = attempt == null ? null : attempt.findAbortReason();
            if (abortReason != null || task.isCancelled()) {
                abortNanos = Objects.requireNonNullElse(abortNanos, nowNanos);
                Duration timeout = attempt != null && attempt.hasStartedCleanup() ? CLEANUP_TIMEOUT : ABANDON_TIMEOUT;
                return nowNanos - abortNanos > timeout.toNanos()
                        ? Objects.requireNonNullElseGet(abortReason, TaskException::forCancellation)
                        : null;
            }
            abortNanos = null;
            Thread thread = stepThread;
            long cpuNanos = thread == null || attempt != null ? -1 : ThreadCpuTime.readNanos(thread);
            if (holdsCpuThread && task.findAnalyzedJobId().isPresent()) {
                return task.hasStuckProbe()
                                || cpuNanos - initialCpuNanos > ANALYSIS_CPU_TIMEOUT.toNanos()
                                || measureRunNanos(nowNanos) > ANALYSIS_TIMEOUT.toNanos()
                        ? new TaskException(FailureKind.FAILURE_KIND_ANALYSIS_TIMEOUT, "its analysis took too long")
                        : null;
            }
            if (cpuNanos < 0 || cpuNanos != observedCpuNanos) {
                observedCpuNanos = cpuNanos;
                progressNanos = nowNanos;
            }
            return nowNanos - progressNanos > BLOCKED_TIMEOUT.toNanos()
                    ? new TaskException(
                            FailureKind.FAILURE_KIND_TRANSIENT,
                            "A task was blocked for " + BLOCKED_TIMEOUT.toSeconds() + " s outside the job's code")
                    : null;
        }

        void abandon(TaskException reason) {
            Thread thread = stepThread;
            if (thread != null) {
                Throwable location = new Throwable("The stack of " + thread.getName());
                location.setStackTrace(thread.getStackTrace());
                LOG.warn("Abandoning the thread of task {}", task.getTaskId(), location);
            }
            task.cancel();
            abandoned.add(this);
            answer(reason.getFailure());
        }

        synchronized void answer(@Nullable TaskFailure failure) {
            if (unanswered.remove(this)) {
                reply.accept(task.complete(failure));
            }
        }
    }
}
