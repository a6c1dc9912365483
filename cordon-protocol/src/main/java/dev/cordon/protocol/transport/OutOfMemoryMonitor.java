package dev.cordon.protocol.transport;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Repairs or ends a process after an {@link OutOfMemoryError}, which any thread can get halfway through a change of a
 * library's state, and which libraries catch. The JVM clears every soft reference before it throws one.
 */
public final class OutOfMemoryMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Lets a leader record the failure of the job that exhausted its heap, which the next leader would inherit. */
    private static final int POLLS_BEFORE_EXIT = 10;

    private static final int MAX_CAUSE_DEPTH = 10;
    /** Also the parent of Netty's loggers. The logging framework holds it only weakly. */
    private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc");

    private final Transport transport;
    private final boolean runsJobCode;
    private SoftReference<Object> sentinel = new SoftReference<>(new Object());
    private boolean needsNewConnections;

    private OutOfMemoryMonitor(Transport transport, boolean runsJobCode) {
        this.transport = transport;
        this.runsJobCode = runsJobCode;
    }

    /**
     * Call once in a process. With {@code runsJobCode}, the process exits only after a sign of damage, since its exit costs
     * every job its map output. Any other process exits after each exhaustion, and must keep unused soft references.
     */
    public static void start(Transport transport, boolean runsJobCode) {
        GRPC_LOGGER.addHandler(new LoggedErrorHandler());
        Thread.ofPlatform()
                .daemon()
                .name("out-of-memory-monitor")
                .start(new OutOfMemoryMonitor(transport, runsJobCode)::monitorProcess);
    }

    private void monitorProcess() {
        int exhaustedPollCount = 0;
        while (true) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            try {
                if (transport.findFailure() instanceof String failure) {
                    NodeProcess.exitForRestart(failure);
                } else if (runsJobCode) {
                    replaceConnectionsAfterExhaustion();
                } else if (sentinel.get() == null && ++exhaustedPollCount >= POLLS_BEFORE_EXIT) {
                    NodeProcess.exitForRestart("The heap was exhausted");
                }
            } catch (OutOfMemoryError e) {
                // The heap is still full, and the next poll repeats the step.
            }
        }
    }

    private void replaceConnectionsAfterExhaustion() {
        if (sentinel.get() == null) {
            needsNewConnections = true;
            sentinel = new SoftReference<>(new Object());
        } else if (needsNewConnections) {
            transport.replaceConnections();
            needsNewConnections = false;
        }
    }

    /** A library that logs an error has dropped the rest of that step, such as the callback that ends a call. */
    private static final class LoggedErrorHandler extends Handler {
        @Override
        public void publish(LogRecord record) {
            Throwable error = record.getThrown();
            for (int depth = 0; error != null && depth < MAX_CAUSE_DEPTH; depth++, error = error.getCause()) {
                // Each later use of a class whose initializer failed has only the name of the original error.
                if (error instanceof OutOfMemoryError
                        || (error instanceof ExceptionInInitializerError
                                && String.valueOf(error.getMessage()).contains(OutOfMemoryError.class.getName()))) {
                    NodeProcess.exitForRestart("gRPC or Netty caught an OutOfMemoryError");
                }
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
