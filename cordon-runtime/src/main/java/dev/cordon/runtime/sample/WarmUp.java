package dev.cordon.runtime.sample;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import dev.cordon.runtime.ThreadCpuTime;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample work while a new worker is idle, so that the JVM compiles the engine before the first job needs it. The
 * work's results are dropped.
 */
public final class WarmUp {
    /**
     * Launchers set this for a worker with cores of its own. It is off otherwise, since a worker that shares its cores
     * cannot tell that they are idle. The gain is in journal/cold-workers.md.
     */
    private static final String ENABLING_PROPERTY = "cordon.warm-up";

    /** The sample jobs that run between two pauses. */
    public static final int JOBS_PER_STEP = 8;

    private static final Duration IDLE_INTERVAL = Duration.ofMillis(50);

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private long checkNanos = System.nanoTime();
    private long otherCpuNanos;

    /** Calls {@code pause} between steps that each take a fraction of a second. */
    public interface Work {
        void run(Runnable pause) throws Exception;
    }

    private WarmUp() {}

    /** Returns at once. */
    public static void start(Work work) {
        if (Boolean.getBoolean(ENABLING_PROPERTY)) {
            Thread.ofPlatform().daemon().name("warm-up").start(() -> runWork(work));
        }
    }

    private static void runWork(Work work) {
        Logger logger = LoggerFactory.getLogger(WarmUp.class);
        try {
            WarmUp warmUp = new WarmUp();
            warmUp.waitUntilIdle();
            work.run(warmUp::waitUntilIdle);
            logger.info("The warm-up is complete");
        } catch (Exception | OutOfMemoryError e) {
            logger.info("The warm-up ended with {}", e.getClass().getName());
        }
    }

    /** Yields to tasks, to an ingest, and to the compilers, if they have used CPU time during the last step. */
    private void waitUntilIdle() {
        while (!wereOtherThreadsIdle()) {
            Uninterruptibles.sleepUninterruptibly(IDLE_INTERVAL);
        }
    }

    /** Covers the time since the last call. */
    private boolean wereOtherThreadsIdle() {
        long previousNanos = checkNanos;
        long previousCpuNanos = otherCpuNanos;
        checkNanos = System.nanoTime();
        otherCpuNanos = system.getProcessCpuTime() - ThreadCpuTime.readNanos();
        return otherCpuNanos - previousCpuNanos < (checkNanos - previousNanos) / 4;
    }
}
