package dev.cordon.coordinator.schedule.cost;

/** What one job costs in each pool and on the link, per byte of input, as measured on its recent slices. */
public final class CostModel {
    /** Assumed before any measurement: 50 ms for a block of 25 MB. */
    private static final double DEFAULT_NANOS_PER_BYTE = 2;

    private static final int REQUIRED_SAMPLE_COUNT = 2;
    private static final int MIN_COMPLETIONS_BEFORE_PROBE = 8;
    /** The share of a job's completion time that may go to measuring it inside when its saving is not in doubt. */
    private static final double PROBE_CPU_SHARE = 0.01;
    /** Slices between two measurements of the placement that is not in use. */
    private static final int PROBE_INTERVAL = 32;
    /** Below this ratio of mean completion time to mean untrusted time, offloading saves time beyond doubt. */
    private static final double CLEAR_SAVING_RATIO = 0.5;

    private static final int MAX_CONSECUTIVE_UNUSABLE_RESULTS = 4;

    private final CpuEstimate trusted = new CpuEstimate();
    private final CpuEstimate untrusted = new CpuEstimate();
    private final CpuEstimate completion = new CpuEstimate();
    private double linkBytesPerByte;
    private double linkBytesPerSanitizedByte;
    private int linkSampleCount;
    private double listedNanos;
    private double listedLength;
    private Work work = new Work();
    private int slicesSinceTrustedTask;
    private int slicesSinceUntrustedTask;
    private int consecutiveUnusableResults;

    public void recordTrusted(long cpuNanos, long length) {
        trusted.add(cpuNanos, length);
        work.wholeNanos += getTrustedNanos(length);
        work.wholeLength += length;
    }

    /** Slices that a worker had listed as cached, whether they hit or were mapped. */
    public void recordListed(long cpuNanos, double length) {
        listedNanos += Math.max(0, cpuNanos);
        listedLength += length;
    }

    public double getListedNanos() {
        return listedNanos;
    }

    public double getListedLength() {
        return listedLength;
    }

    /** A map task that has read a cached result. */
    public void recordHit(long cpuNanos) {
        work.hitNanos += Math.max(0, cpuNanos);
    }

    public void recordCompletion(long cpuNanos, long length) {
        completion.add(cpuNanos, length);
        work.completionNanos += getCompletionNanos(length);
        consecutiveUnusableResults = 0;
    }

    public void recordUntrusted(long cpuNanos, long linkBytes, long length, long sanitizedBytes) {
        untrusted.add(cpuNanos, length);
        work.untrustedNanos += getUntrustedNanos(length);
        linkSampleCount++;
        linkBytesPerByte += ((double) linkBytes / length - linkBytesPerByte) / Math.min(linkSampleCount, 2);
        linkBytesPerSanitizedByte += ((double) linkBytes / Math.max(1, sanitizedBytes) - linkBytesPerSanitizedByte)
                / Math.min(linkSampleCount, 2);
    }

    /** Returns the slices that were recorded since the last call. */
    public Work takeWork() {
        Work taken = work;
        work = new Work();
        return taken;
    }

    public void recordUnusableResult() {
        consecutiveUnusableResults++;
    }

    public void recordDispatch(boolean toUntrusted) {
        slicesSinceTrustedTask = toUntrusted ? slicesSinceTrustedTask + 1 : 0;
        slicesSinceUntrustedTask = toUntrusted ? 0 : slicesSinceUntrustedTask + 1;
    }

    public boolean hasMeasurement() {
        return trusted.sampleCount > 0 || untrusted.sampleCount > 0;
    }

    public boolean hasLinkEstimate() {
        return linkSampleCount > 0;
    }

    public boolean areResultsUnusable() {
        return consecutiveUnusableResults >= MAX_CONSECUTIVE_UNUSABLE_RESULTS;
    }

    /** Whether the next slice should run whole in the trusted pool, to learn if offloading saves anything. */
    public boolean needsTrustedProbe() {
        // A whole slice can be cheaper than its completion, however long the untrusted pool takes.
        if (completion.sampleCount >= MIN_COMPLETIONS_BEFORE_PROBE
                && slicesSinceTrustedTask * completion.value * PROBE_CPU_SHARE
                        >= trusted.get(untrusted.value + completion.value)) {
            return true;
        }
        // A worker's first completions run on cold code, and one job of each task is charged for the shared work.
        return completion.sampleCount >= MIN_COMPLETIONS_BEFORE_PROBE
                && Math.min(completion.value, completion.getMean())
                        > CLEAR_SAVING_RATIO * Math.max(untrusted.value, untrusted.getMean())
                && slicesSinceTrustedTask >= (trusted.sampleCount < REQUIRED_SAMPLE_COUNT ? 2 : PROBE_INTERVAL)
                // Mapping whole saves at most the completions. A job that is cheap only beside others costs far more
                // alone.
                && slicesSinceTrustedTask * completion.value >= trusted.get(0);
    }

    /** Whether a job that runs in the trusted pool should offload a slice, since its data may have changed. */
    public boolean needsUntrustedProbe() {
        return slicesSinceUntrustedTask >= (completion.sampleCount < 2 * REQUIRED_SAMPLE_COUNT ? 4 : PROBE_INTERVAL);
    }

    public double getTrustedNanos(double length) {
        if (untrusted.sampleCount == 0) {
            return trusted.get(DEFAULT_NANOS_PER_BYTE) * length;
        }
        // Mapping whole costs no more than both parts together, which bounds an estimate from cold code.
        double bothParts = untrusted.value + completion.get(0);
        return Math.min(trusted.get(bothParts), completion.sampleCount == 0 ? Double.MAX_VALUE : bothParts) * length;
    }

    public double getUntrustedNanos(double length) {
        return untrusted.get(trusted.get(DEFAULT_NANOS_PER_BYTE)) * length;
    }

    public double getCompletionNanos(double length) {
        return completion.get(0) * length;
    }

    public double getLinkBytes(double length) {
        return linkBytesPerByte * length;
    }

    /** The only estimate that may leave the trusted pool: a block's length counts its withheld bytes. */
    public double getLinkBytesBySanitizedSize(long sanitizedBytes) {
        return linkBytesPerSanitizedByte * Math.max(1, sanitizedBytes);
    }

    /** Trusted CPU time saved by offloading. */
    public double getSavedNanos(double length) {
        return getTrustedNanos(length) - getCompletionNanos(length);
    }

    /** The estimated cost of some recorded slices. */
    public static final class Work {
        public double wholeNanos;
        public double wholeLength;
        public double hitNanos;
        public double completionNanos;
        public double untrustedNanos;
    }

    /** Falls fast and rises slowly: class loading and compilation inflate each worker's first samples. */
    private static final class CpuEstimate {
        private double value;
        private double sum;
        private int sampleCount;

        void add(long cpuNanos, long length) {
            // An estimate rises by a factor, so it would never return from zero, and would diverge from below zero.
            if (cpuNanos <= 0) {
                return;
            }
            double sample = (double) cpuNanos / length;
            sum += sample;
            if (sampleCount++ == 0) {
                value = sample;
            } else if (sample < value) {
                value += (sample - value) * (sampleCount <= 4 ? 1 : 0.5);
            } else {
                value += (Math.min(sample, 3 * value) - value) * 0.2;
            }
        }

        double getMean() {
            return sum / Math.max(1, sampleCount);
        }

        double get(double defaultValue) {
            return sampleCount == 0 ? defaultValue : value;
        }
    }
}
