package dev.cordon.runtime.hadoop;

import dev.cordon.runtime.JobFailedException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of job code on one thread, and on the threads that it starts. Another thread may cancel it. An exit or a
 * cancellation ends it with an exception even when the job catches everything.
 */
public final class JobExecution {
    /** Most executions end within this time by themselves, which spares all job code a deoptimization. */
    private static final long CANCELLATION_GRACE_MILLIS = 300;

    private static final InheritableThreadLocal<@Nullable JobExecution> CURRENT = new InheritableThreadLocal<>();

    private final ClassLoader classLoader;
    private final OutputStream log;
    private final Queue<Process> subprocesses = new ConcurrentLinkedQueue<>();
    private volatile boolean cancelled;
    private volatile @Nullable Error exit;
    private volatile @Nullable Thread thread;
    private boolean requestedPolling;
    /** Not volatile, since it is set for each record and read twice a second. */
    private boolean madeProgress = true;

    /** {@code log} receives what the job prints, once {@link #redirectStandardStreams} has been called. */
    public JobExecution(ClassLoader classLoader, OutputStream log) {
        this.classLoader = classLoader;
        this.log = log;
    }

    /** Sends what job code prints to the log of its execution. Call once in a worker process. */
    public static void redirectStandardStreams() {
        System.setOut(new PrintStream(new DispatchingStream(System.out), false, StandardCharsets.UTF_8));
        System.setErr(new PrintStream(new DispatchingStream(System.err), false, StandardCharsets.UTF_8));
    }

    /** Records progress of the current thread's execution, and throws when it is cancelled. For long engine loops. */
    public static void reportProgress() {
        JobExecution execution = CURRENT.get();
        if (execution != null) {
            execution.recordProgress();
        }
    }

    /** Throws when the execution is cancelled. */
    public void recordProgress() {
        madeProgress = true;
        if (cancelled) {
            throw new Termination("The task was cancelled");
        }
    }

    /** Whether progress was recorded since the last call. */
    public boolean takeProgress() {
        boolean taken = madeProgress;
        madeProgress = false;
        return taken;
    }

    /** Throws when the current thread's execution is cancelled. */
    public static void checkCancellation() {
        JobExecution execution = CURRENT.get();
        if (execution != null && execution.cancelled) {
            throw new Termination("The task was cancelled");
        }
    }

    /**
     * Runs {@code body} on the calling thread, and passes its exceptions on.
     *
     * @throws CancellationException if the execution was cancelled before {@code body} ended
     * @throws JobFailedException if the job tried to exit the process
     */
    public <T> T call(Callable<T> body) throws Exception {
        Thread current = Thread.currentThread();
        ClassLoader previousLoader = current.getContextClassLoader();
        JobExecution previous = CURRENT.get();
        thread = current;
        CURRENT.set(this);
        current.setContextClassLoader(classLoader);
        try {
            checkOutcome();
            T result = body.call();
            checkOutcome();
            return result;
        } catch (Exception | Error e) {
            checkOutcome();
            throw e;
        } finally {
            current.setContextClassLoader(previousLoader);
            CURRENT.set(previous);
            detachThread();
        }
    }

    /** Returns at once. A blocked or looping thread is stopped after a short grace period, as is each subprocess. */
    public void cancel() {
        cancelled = true;
        CompletableFuture.delayedExecutor(CANCELLATION_GRACE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    killSubprocesses();
                    interruptUntilDetached();
                });
    }

    public boolean hasSubprocesses() {
        return subprocesses.stream().anyMatch(Process::isAlive);
    }

    static void addSubprocess(Process process) {
        JobExecution execution = CURRENT.get();
        if (execution != null) {
            execution.subprocesses.removeIf(earlier -> !earlier.isAlive());
            execution.subprocesses.add(process);
            if (execution.cancelled) {
                execution.killSubprocesses();
            }
        }
    }

    private void killSubprocesses() {
        for (Process process; (process = subprocesses.poll()) != null; ) {
            // Process.destroyForcibly also closes the pipes, which waits for a thread that is blocked on one.
            List<ProcessHandle> descendants =
                    process.isAlive() ? process.descendants().toList() : List.of();
            process.toHandle().destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }

    static Error recordExit(int status) {
        Error error = new Termination("The job called exit(" + status + ")");
        JobExecution execution = CURRENT.get();
        if (execution != null) {
            execution.exit = error;
            execution.cancel();
        }
        return error;
    }

    private void checkOutcome() {
        Error recordedExit = exit;
        if (recordedExit != null) {
            throw new JobFailedException("Task", recordedExit);
        }
        if (cancelled) {
            throw new CancellationException("The task was cancelled");
        }
    }

    private synchronized void interruptUntilDetached() {
        Thread running = thread;
        if (running == null) {
            return;
        }
        if (!requestedPolling) {
            requestedPolling = true;
            JobGuard.addPollingRequests(1);
        }
        running.interrupt();
        cancel();
    }

    private synchronized void detachThread() {
        thread = null;
        if (requestedPolling) {
            requestedPolling = false;
            JobGuard.addPollingRequests(-1);
        }
        // Neither a cancellation nor the job's own interrupt may reach the thread's next task.
        Thread.interrupted();
    }

    private static final class Termination extends Error {
        private static final long serialVersionUID = 1L;

        Termination(String message) {
            super(message);
        }
    }

    private static final class DispatchingStream extends OutputStream {
        private final OutputStream processStream;

        DispatchingStream(OutputStream processStream) {
            this.processStream = processStream;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            JobExecution execution = CURRENT.get();
            // A pooled thread that was created during an execution inherits it, and outlives it.
            (execution != null && execution.thread != null ? execution.log : processStream)
                    .write(bytes, offset, length);
        }
    }
}
