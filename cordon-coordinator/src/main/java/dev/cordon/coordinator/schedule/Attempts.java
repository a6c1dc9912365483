package dev.cordon.coordinator.schedule;

/** The trusted tasks that run one plan, slice or reduce unit at the same time. The first success counts. */
final class Attempts {
    private int runningCount = 1;
    private boolean isSpeculated;
    private boolean hasSucceeded;

    void addSpeculativeAttempt() {
        runningCount++;
        isSpeculated = true;
    }

    boolean isSpeculated() {
        return isSpeculated;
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
