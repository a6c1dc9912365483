package dev.cordon.runtime;

import org.jspecify.annotations.Nullable;

/** Keeps one idle batch for each thread, so that consecutive slices reuse its arrays. */
public final class BatchPool {
    private static final ThreadLocal<@Nullable EmissionBatch> IDLE = new ThreadLocal<>();

    private BatchPool() {}

    public static EmissionBatch acquireBatch() {
        EmissionBatch batch = IDLE.get();
        IDLE.set(null);
        return batch != null ? batch : new EmissionBatch();
    }

    /** Do not release a batch after a failure: it may be what exhausted the heap. */
    public static void releaseBatch(EmissionBatch batch) {
        IDLE.set(batch);
    }
}
