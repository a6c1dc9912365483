package dev.cordon.jvm;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One driver's hold on the {@link ProcessState} of a JVM that runs several. Drivers share the lock until one replaces
 * some of the state. That driver holds it exclusively from then on, and the original state is restored whenever it
 * releases the lock: while all of its threads sleep or wait for a job, and at its end.
 */
public final class ProcessStateLock implements ProcessStateGuard.Listener, AutoCloseable {
    private static final int ALL_PERMITS = Integer.MAX_VALUE;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);
    private static final Semaphore PERMITS = new Semaphore(ALL_PERMITS);

    /** Null while the lock is shared. */
    private @Nullable ProcessState original;

    /** The driver's state while its exclusive hold is suspended. */
    private @Nullable ProcessState suspendedState;

    private final Set<Thread> waitingThreads = new HashSet<>();
    private int heldPermitCount;
    private boolean closed;

    /** A scope whose end cannot fail. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    /** Waits for a shared hold. */
    public ProcessStateLock() {
        acquirePermits(1);
    }

    /** Lets other drivers run until the scope ends, unless the current driver has another thread that could run meanwhile. */
    public static Scope releaseWhileWaiting() {
        return ProcessStateGuard.findListener() instanceof ProcessStateLock lock ? lock.startWait() : () -> {};
    }

    /** Replaces {@code Thread.sleep} in a driver's classes. */
    public static void sleep(long millis) throws InterruptedException {
        try (var _ = releaseWhileWaiting()) {
            Thread.sleep(millis);
        }
    }

    /** Gives a task on the current driver's thread the original state, and discards its changes when the scope ends. */
    public static Scope isolateTask() {
        if (!(ProcessStateGuard.findListener() instanceof ProcessStateLock lock)) {
            return () -> {};
        }
        ProcessState driverState = lock.restoreOriginal();
        return () -> {
            lock.restoreOriginal();
            if (driverState != null) {
                driverState.restore();
            }
        };
    }

    @Override
    public synchronized void beforeOperation(String operation, ProcessStateGuard.Effect effect) {
        if (effect == ProcessStateGuard.Effect.REPLACES_STATE && original == null) {
            if (closed) {
                throw new IllegalStateException("A thread called " + operation + " after its driver had ended");
            }
            releasePermits();
            acquirePermits(ALL_PERMITS);
            original = ProcessState.capture();
        }
    }

    @Override
    public synchronized void close() {
        restoreOriginal();
        original = null;
        closed = true;
        releasePermits();
    }

    private synchronized Scope startWait() {
        Thread current = Thread.currentThread();
        waitingThreads.add(current);
        Thread[] threads = new Thread[current.getThreadGroup().activeCount() + 1];
        int threadCount = current.getThreadGroup().enumerate(threads);
        if (heldPermitCount > 0
                && !current.isDaemon()
                && Arrays.stream(threads, 0, threadCount)
                        .allMatch(thread -> thread.isDaemon() || waitingThreads.contains(thread))) {
            suspendedState = restoreOriginal();
            original = null;
            releasePermits();
        }
        return () -> endWait(current);
    }

    private synchronized void endWait(Thread thread) {
        waitingThreads.remove(thread);
        if (!closed && heldPermitCount == 0 && !thread.isDaemon()) {
            acquirePermits(suspendedState == null ? 1 : ALL_PERMITS);
            if (suspendedState != null) {
                original = ProcessState.capture();
                suspendedState.restore();
            }
        }
    }

    /** Returns the state that it replaced, or null while the lock is shared. */
    private synchronized @Nullable ProcessState restoreOriginal() {
        if (original == null) {
            return null;
        }
        ProcessState replaced = ProcessState.capture();
        original.restore();
        return replaced;
    }

    private void acquirePermits(int count) {
        // A thread that queued behind a waiting exclusive holder would also wait for every shared one.
        while (!PERMITS.tryAcquire(count)) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
        heldPermitCount = count;
    }

    private void releasePermits() {
        PERMITS.release(heldPermitCount);
        heldPermitCount = 0;
    }
}
