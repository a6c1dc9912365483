package dev.cordon.jvm;

import org.jspecify.annotations.Nullable;

/**
 * Separates the {@link ProcessState} of a driver that has its own JVM from that of the tasks which the reference runs there.
 * Without {@link #install}, the scopes do nothing.
 */
public final class TaskIsolation implements ProcessStateGuard.Listener {
    private static volatile @Nullable TaskIsolation instance;

    /** Null until job code first replaces some of the state. */
    private @Nullable ProcessState original;
    /** The driver's state while the reference runs {@link #runningJobCount} of its jobs. */
    private @Nullable ProcessState stateBeforeJobs;

    private int runningJobCount;

    /** A scope whose end cannot fail. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    private TaskIsolation() {}

    /** Declares that this JVM belongs to one driver or stage, whose code runs on this thread and on those that it starts. */
    public static void install() {
        instance = new TaskIsolation();
        ProcessStateGuard.replaceListener(instance);
        ProcessStateGuard.shareListenerWithPool();
    }

    public static boolean isInstalled() {
        return instance != null;
    }

    /** As {@link #isolateTask}, for jobs that several threads of a driver may run at once. The last to end restores the driver's state. */
    public static Scope isolateJob() {
        if (!(instance instanceof TaskIsolation isolation)) {
            return () -> {};
        }
        isolation.beginJob();
        return isolation::endJob;
    }

    /** Gives a task the original state, and discards its changes when the scope ends. */
    public static Scope isolateTask() {
        if (!(instance instanceof TaskIsolation isolation)) {
            return () -> {};
        }
        ProcessState driverState = isolation.restoreOriginal();
        return () -> isolation.restoreState(driverState);
    }

    @Override
    public synchronized void beforeOperation(String operation, ProcessStateGuard.Effect effect) {
        if ((effect == ProcessStateGuard.Effect.REPLACES_STATE || HadoopState.prepareOperation(operation))
                && original == null) {
            original = ProcessState.capture();
        }
    }

    private synchronized void beginJob() {
        if (runningJobCount++ == 0) {
            stateBeforeJobs = restoreOriginal();
        }
    }

    private synchronized void endJob() {
        if (--runningJobCount == 0) {
            restoreState(stateBeforeJobs);
        }
    }

    /** Null stands for the original state. */
    private synchronized void restoreState(@Nullable ProcessState state) {
        restoreOriginal();
        if (state != null) {
            state.restore();
        }
    }

    /** Returns the state that it replaced, or null if job code has replaced none. */
    private synchronized @Nullable ProcessState restoreOriginal() {
        if (original == null) {
            return null;
        }
        ProcessState replaced = ProcessState.capture();
        original.restore();
        return replaced;
    }
}
