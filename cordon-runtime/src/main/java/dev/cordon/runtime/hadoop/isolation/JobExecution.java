package dev.cordon.runtime.hadoop.isolation;

import dev.cordon.jvm.FileSystemScope;
import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.jvm.TaskLocal;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.jvm.access.AccessObserver;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.runtime.HeapShortageException;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.NewClassesRequiredException;
import dev.cordon.runtime.ProcessRequiredException;
import dev.cordon.runtime.ThreadCpuTime;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of job code on one thread, and on the threads that it starts. Another thread may cancel it. An exit or a
 * cancellation ends it with an exception even when the job catches everything.
 */
public final class JobExecution implements ProcessStateGuard.Listener {
    /** Most executions end within this time by themselves, which spares all job code a deoptimization. */
    private static final long CANCELLATION_GRACE_MILLIS = 300;

    private static final TaskLocal<JobExecution> CURRENT = new TaskLocal<>();

    private static final long INITIALIZER_GRACE_NANOS = 2_000_000_000L;

    // These are created early, since the heap is full when they are needed.
    private static final HeapShortageException HEAP_SHORTAGE = new HeapShortageException(false);
    private static final HeapShortageException OWN_HEAP_SHORTAGE = new HeapShortageException(true);

    private static final String FAILED_INITIALIZATION = "Could not initialize class ";
    private static final Pattern FOREIGN_FAILURE =
            Pattern.compile("OutOfMemoryError|StackOverflowError|JobExecution\\$Termination");

    /** Code that needs more isolation than this JVM gives is stopped. */
    private static volatile Isolation processIsolation = Isolation.ISOLATION_EXCLUSIVE;

    private final ClassLoader classLoader;
    private final OutputStream log;
    private final Queue<Process> subprocesses = new ConcurrentLinkedQueue<>();
    private final LoaderLeases leases = new LoaderLeases();
    private volatile Consumer<String> externalWriteListener = _ -> {};
    private volatile @Nullable AccessObserver accessObserver;
    private volatile Consumer<Throwable> caughtFailureListener = _ -> {};
    private volatile Runnable commonPoolListener = () -> {};
    private volatile Function<String, @Nullable URL> sideResources = _ -> null;
    private volatile boolean cancelled;
    private volatile long cancelledNanos;
    private volatile @Nullable RuntimeException outcome;
    private volatile long initialAllocatedBytes;
    private long setupBytes;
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

    /** Declares how this JVM is shared, and starts its {@link HeapGuard}. Call once in a process that runs tasks. */
    public static void initializeProcess(Isolation isolation) {
        processIsolation = isolation;
        HeapGuard.start(isolation != Isolation.ISOLATION_EXCLUSIVE);
        NodeProcess.ignoreFailuresOf(() -> CURRENT.get() != null);
    }

    /** Adds what the current thread has allocated since {@code startBytes} to the estimated size of its execution's mappers. */
    public static void recordSetup(long startBytes) {
        if (CURRENT.get() instanceof JobExecution execution) {
            execution.setupBytes += ThreadCpuTime.readAllocatedBytes(Thread.currentThread()) - startBytes;
        }
    }

    /** An upper bound on the size of the mappers that the current thread's execution has set up. */
    public static long getCurrentSetupBytes() {
        return CURRENT.get() instanceof JobExecution execution ? execution.setupBytes : 0;
    }

    public long getSetupBytes() {
        return setupBytes;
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

    public static boolean isCurrentCancelled() {
        return CURRENT.get() instanceof JobExecution execution && execution.cancelled;
    }

    /** Throws when the current thread's execution is cancelled. */
    public static void checkCancellation() {
        JobExecution execution = CURRENT.get();
        if (execution != null && execution.cancelled && !execution.awaitsInitializer()) {
            throw new Termination("The task was cancelled");
        }
    }

    /**
     * Runs {@code body} on the calling thread, and passes its exceptions on.
     *
     * @throws CancellationException if the execution was cancelled before {@code body} ended
     * @throws JobFailedException if the job tried to exit the process
     * @throws HeapShortageException if the heap was exhausted meanwhile
     * @throws ProcessRequiredException if the job was about to affect other jobs
     */
    public <T> T call(Callable<T> body) throws Exception {
        Thread current = Thread.currentThread();
        ClassLoader previousLoader = current.getContextClassLoader();
        JobExecution previous = CURRENT.get();
        ProcessStateGuard.Listener previousListener = ProcessStateGuard.replaceListener(this);
        AccessObserver previousObserver = AccessAgent.replaceObserver(accessObserver);
        initialAllocatedBytes = ThreadCpuTime.readAllocatedBytes(current);
        thread = current;
        CURRENT.set(this);
        current.setContextClassLoader(classLoader);
        try {
            checkOutcome();
            JobThreadLocals.removeIfStale();
            T result;
            SoftReference<byte[]> reserve = HeapGuard.beginExecution(this);
            try (FileSystemScope _ = FileSystemScope.open()) {
                result = body.call();
            } finally {
                HeapGuard.endExecution(this, reserve);
            }
            checkOutcome();
            leases.returnReleasedLoaders();
            return result;
        } catch (Exception | Error e) {
            inspectFailure(e);
            checkOutcome();
            throw e;
        } finally {
            current.setContextClassLoader(previousLoader);
            CURRENT.set(previous);
            ProcessStateGuard.replaceListener(previousListener);
            AccessAgent.replaceObserver(previousObserver);
            detachThread();
        }
    }

    @Override
    public void beforeOperation(String operation, ProcessStateGuard.Effect effect) {
        if (effect == ProcessStateGuard.Effect.WRITES_EXTERNALLY) {
            externalWriteListener.accept(operation);
            return;
        }
        Isolation needed = effect == ProcessStateGuard.Effect.OUTLIVES_TASK
                ? Isolation.ISOLATION_PROCESS
                : Isolation.ISOLATION_EXCLUSIVE;
        if (requireIsolation(needed, "its code calls " + operation)) {
            throw new Termination("The job needs a process of its own");
        }
        if (effect == ProcessStateGuard.Effect.USES_COMMON_POOL) {
            CURRENT.shareWithPool();
            ProcessStateGuard.shareListenerWithPool();
            AccessAgent.shareObserverWithPool();
            commonPoolListener.run();
        }
    }

    /** Call before {@link #call}. {@code listener} runs before job code gives work to the common pool. */
    public void setCommonPoolListener(Runnable listener) {
        commonPoolListener = listener;
    }

    /** Call before {@link #call}. {@code listener} gets each JDBC call that may write, and throws to prevent it. */
    public void setExternalWriteListener(Consumer<String> listener) {
        externalWriteListener = listener;
    }

    /** Call before {@link #call}. */
    public void setAccessObserver(AccessObserver observer) {
        accessObserver = observer;
    }

    /** Call before {@link #call}. {@code listener} gets each exception that job code catches. */
    public void setCaughtFailureListener(Consumer<Throwable> listener) {
        caughtFailureListener = listener;
    }

    /** Call before {@link #call}. {@code resolver} finds a resource name in the job's distributed cache. */
    public void setSideResources(Function<String, @Nullable URL> resolver) {
        sideResources = resolver;
    }

    static @Nullable URL findSideResource(String name) {
        return CURRENT.get() instanceof JobExecution execution ? execution.sideResources.apply(name) : null;
    }

    /**
     * Throws if a task of this execution has reusable classes, which cannot serve it because of {@code reason}. The execution is then
     * void, and later tasks of its job get new classes.
     */
    public void requireNewClasses(String reason) {
        // A cancellation may end an initializer, which says nothing about the job.
        if (leases.tryAbandonLoaders(cancelled ? null : reason)) {
            if (!cancelled) {
                outcome = new NewClassesRequiredException(reason);
                cancel();
            }
            throw new Termination("The task needs new classes");
        }
    }

    /** Calls {@link #requireNewClasses} unless reusable classes can serve {@code classFile}, which the job defines itself. */
    public void inspectGeneratedClass(byte[] classFile) {
        if (!leases.allowsGeneratedClass(classFile)) {
            requireNewClasses("a class that it generates needs barriers");
        }
    }

    /** Null unless the current thread runs an execution that reports its threads and class definitions. */
    static @Nullable JobExecution findObserved() {
        return CURRENT.get() instanceof JobExecution execution
                        && execution.thread == Thread.currentThread()
                        && execution.accessObserver != null
                        && AccessAgent.isInstalled()
                ? execution
                : null;
    }

    LoaderLeases getLeases() {
        return leases;
    }

    static void inspectCaughtFailure(Throwable failure) {
        if (CURRENT.get() instanceof JobExecution execution && execution.thread != null) {
            execution.caughtFailureListener.accept(failure);
        }
    }

    static void beforeOperationOfCurrent(String operation, ProcessStateGuard.Effect effect) {
        if (CURRENT.get() instanceof JobExecution execution) {
            execution.beforeOperation(operation, effect);
        }
    }

    /** Voids the current execution if {@code failure}, which job code may have caught, would not occur in a JVM of its own. */
    static void inspectFailure(Throwable failure) {
        if (!(CURRENT.get() instanceof JobExecution execution)) {
            return;
        }
        int depth = 0;
        for (Throwable error = failure; error != null && depth++ < 10; error = error.getCause()) {
            if (error instanceof OutOfMemoryError && HeapGuard.voidsResults() && !execution.cancelled) {
                execution.abortForHeap(true);
            } else if (error instanceof NoClassDefFoundError
                    && error.getMessage() instanceof String message
                    && message.startsWith(FAILED_INITIALIZATION)
                    && (error.getCause() == null
                            || FOREIGN_FAILURE
                                    .matcher(error.getCause().toString())
                                    .find())) {
                String className = message.substring(FAILED_INITIALIZATION.length());
                if (execution.classLoader instanceof JobClassLoader loader
                        && loader.getCode().findClassFile(className.replace('.', '/')) != null) {
                    execution.requireIsolation(
                            Isolation.ISOLATION_EXCLUSIVE, "an earlier task left " + className + " uninitialized");
                } else {
                    NodeProcess.exitForRestart("Class " + className + " can no longer be initialized");
                }
            }
        }
    }

    /**
     * Voids the current execution if job code has caught the failure of a static initializer. The first use of the class
     * in each of Hadoop's tasks throws another error than the later ones, so each task needs its own classes.
     */
    static void inspectInitializationFailure(Throwable caught) {
        if (CURRENT.get() instanceof JobExecution execution
                && !execution.cancelled
                && (caught instanceof ExceptionInInitializerError
                        || (caught instanceof NoClassDefFoundError
                                && String.valueOf(caught.getMessage()).startsWith(FAILED_INITIALIZATION)))) {
            execution.requireIsolation(
                    Isolation.ISOLATION_EXCLUSIVE, "its code catches the failure of a static initializer");
        }
    }

    /** Stops the code without a grace period, since it may be filling the heap. */
    synchronized void abortForHeap(boolean isSuspect) {
        if (!cancelled || (isSuspect && outcome == HEAP_SHORTAGE)) {
            outcome = isSuspect ? OWN_HEAP_SHORTAGE : HEAP_SHORTAGE;
            markCancelled();
            interruptUntilDetached();
        }
    }

    /** What the running call has allocated. */
    long readAllocatedBytes() {
        return thread instanceof Thread running ? ThreadCpuTime.readAllocatedBytes(running) - initialAllocatedBytes : 0;
    }

    /** Returns whether this JVM lacks that isolation, and the execution is therefore void. */
    private boolean requireIsolation(Isolation needed, String cause) {
        boolean isLacking = needed.getNumber() > processIsolation.getNumber();
        if (isLacking) {
            outcome = new ProcessRequiredException(needed, cause);
            cancel();
        }
        return isLacking;
    }

    /** An exception in a static initializer would leave its class unusable for the other jobs of the same jar. */
    private boolean awaitsInitializer() {
        return outcome == null
                && System.nanoTime() - cancelledNanos < INITIALIZER_GRACE_NANOS
                && StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    }

    private void markCancelled() {
        if (!cancelled) {
            cancelledNanos = System.nanoTime();
            cancelled = true;
        }
    }

    /** Returns at once. A blocked or looping thread is stopped after a short grace period, as is each subprocess. */
    public void cancel() {
        markCancelled();
        CompletableFuture.delayedExecutor(CANCELLATION_GRACE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    killSubprocesses();
                    interruptUntilDetached();
                });
    }

    public boolean hasSubprocesses() {
        return subprocesses.stream().anyMatch(Process::isAlive);
    }

    /** A cancellation kills {@code process}. */
    public void addSubprocess(Process process) {
        subprocesses.removeIf(earlier -> !earlier.isAlive());
        subprocesses.add(process);
        if (cancelled) {
            killSubprocesses();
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

    /**
     * Ends the current thread's execution with {@code failure}, which the engine had in a call from job code. Returns an error to
     * throw; the execution is void even if the job catches that. Without an execution, it throws {@code failure}.
     */
    public static Error abortCurrent(Throwable failure) {
        RuntimeException reason = switch (failure) {
            case RuntimeException unchecked -> unchecked;
            case IOException io -> new UncheckedIOException(io);
            default -> new JobFailedException("Task", failure);
        };
        if (!(CURRENT.get() instanceof JobExecution execution)) {
            throw reason;
        }
        // After a cancellation, the failure is a consequence of it.
        if (!execution.cancelled) {
            execution.outcome = reason;
            execution.cancel();
        }
        return new Termination("The task was aborted");
    }

    static Error recordExit(int status) {
        Error error = new Termination("The job called exit(" + status + ")");
        JobExecution execution = CURRENT.get();
        if (execution != null) {
            execution.outcome = new JobFailedException("Task", error);
            execution.cancel();
        }
        return error;
    }

    private void checkOutcome() {
        if (outcome instanceof RuntimeException recorded) {
            throw recorded;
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
