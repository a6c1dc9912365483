package dev.cordon.gateway;

import dev.cordon.protocol.link.LinkLimits;

/** Whether a worker may still store an upload whose attachment has ended. Thread-safe. */
final class AbandonedUploads {
    private volatile long lastAbandonedNanos;

    /** The gateway's previous process may have sent uploads until {@code startNanos}. */
    AbandonedUploads(long startNanos) {
        lastAbandonedNanos = startNanos;
    }

    void recordAbandonment(long nowNanos) {
        lastAbandonedNanos = nowNanos;
    }

    boolean haveExpired(long nowNanos) {
        return nowNanos - lastAbandonedNanos >= LinkLimits.EPOCH_TIMEOUT_NANOS;
    }
}
