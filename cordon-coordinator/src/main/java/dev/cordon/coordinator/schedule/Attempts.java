package dev.cordon.coordinator.schedule;

import dev.cordon.protocol.task.StoreReference;
import org.jspecify.annotations.Nullable;

/** The trusted tasks that run one plan, slice or reduce unit at the same time. The first success counts. */
final class Attempts {
    private int runningCount = 1;
    private boolean isSpeculated;
    private boolean hasSucceeded;
    private boolean isWriting;
    private @Nullable StoreReference speculativeStore;

    void addSpeculativeAttempt() {
        runningCount++;
        isSpeculated = true;
    }

    boolean isSpeculated() {
        return isSpeculated;
    }

    void setSpeculativeStore(StoreReference store) {
        speculativeStore = store;
    }

    /** The store of a slice's speculative attempt, which holds nothing else. */
    @Nullable
    StoreReference findSpeculativeStore() {
        return speculativeStore;
    }

    /** One attempt has asked to write outside the cluster, so no other may. */
    void recordWrite() {
        isWriting = true;
    }

    boolean isWriting() {
        return isWriting;
    }

    boolean hasSucceeded() {
        return hasSucceeded;
    }

    /** Ends the first attempt that succeeded, and returns whether another one is still running. */
    boolean recordSuccess() {
        hasSucceeded = true;
        return --runningCount > 0;
    }

    /** Ends an attempt that failed or was lost, and returns whether the work has to be dispatched again. */
    boolean recordFailure() {
        return --runningCount == 0 && !hasSucceeded;
    }
}
