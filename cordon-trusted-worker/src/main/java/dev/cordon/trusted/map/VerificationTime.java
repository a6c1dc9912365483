package dev.cordon.trusted.map;

/**
 * The part of a slice's CPU time that its comparison takes. The CPU time of interleaved steps is an estimate, so the
 * comparison gets a share of that estimate: a measurement of its own could exceed it.
 */
final class VerificationTime {
    private long stepNanos;
    private long verificationStepNanos;
    private long finalCpuNanos;

    void addStep(long elapsedNanos) {
        stepNanos += elapsedNanos;
    }

    /** The comparison's part of a step. */
    void addVerificationStep(long elapsedNanos) {
        verificationStepNanos += elapsedNanos;
    }

    /** The comparison after the last step, in the thread's CPU time. */
    void addFinalCpu(long cpuNanos) {
        finalCpuNanos += cpuNanos;
    }

    /** {@code stepCpuNanos} is the CPU time that the slice is charged for all its steps. */
    long getCpuNanos(long stepCpuNanos) {
        return finalCpuNanos + (long) ((double) verificationStepNanos / Math.max(1, stepNanos) * stepCpuNanos);
    }
}
