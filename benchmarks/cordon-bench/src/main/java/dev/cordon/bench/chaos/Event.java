package dev.cordon.bench.chaos;

import java.util.List;
import java.util.Map;

/** One entry of a night's history. Content appears as SHA-256 digests by relative path. */
public sealed interface Event {
    /** From the call to its return, in milliseconds on the clients' shared monotonic clock. */
    record Interval(long startMillis, long endMillis) {
        boolean precedes(Interval other) {
            return endMillis < other.startMillis;
        }

        boolean overlaps(Interval other) {
            return !precedes(other) && !other.precedes(this);
        }
    }

    /** The interval ends when the fault is undone or, after the loss of a trusted disk, when its node is up. */
    record FaultInjected(Interval interval, Fault fault, List<String> nodeIds) implements Event {}

    /** A driver's run; {@code failure} is empty on success. */
    record JobRun(Interval interval, String path, Map<String, String> reference, String failure) implements Event {}

    /** A driver whose job fails on a single machine, and so must fail and leave no output. */
    record MisbehavingJobRun(String path, String failure) implements Event {}

    /** An ingest or a job that replaces all of {@code path}. One with a {@code failure} may take effect or not. */
    record Write(Interval interval, String path, Map<String, String> content, boolean isJob, String failure)
            implements Event {}

    /**
     * One listing of a directory and the content of its files, which is empty when the directory does not exist.
     *
     * @param copyCount the least number of trusted workers' disks that hold one of its blocks
     * @param isFinal made after the last fault was undone, when it must succeed
     */
    record Read(
            Interval interval, String path, Map<String, String> content, int copyCount, boolean isFinal, String failure)
            implements Event {}

    /**
     * The decoded files of an untrusted node.
     *
     * @param publicValueCount shows that the search covered data
     */
    record Inspection(String nodeId, long canaryCount, long publicValueCount, String failure) implements Event {}

    /** A job's last report. */
    record JobMetered(long jobId, long untrustedRowCount, long bytesToUntrusted, long bytesToTrusted)
            implements Event {}

    /**
     * The night's bytes in both directions, as the emulator and the gateways counted them.
     *
     * @param emulatorBytes those that entered the link
     * @param deliveredBytes without those that the link lost
     */
    record LinkMetered(long emulatorBytes, long deliveredBytes, long jobBytes, long uploadBytes, long controlBytes)
            implements Event {}
}
