package dev.cordon.storage;

/** Where a job keeps a copy of each local file that its tasks move into its private output directory, until it commits. */
public final class RecoveryPaths {
    private RecoveryPaths() {}

    public static String getJobDirectory(long jobId) {
        return "/.cordon/recovery-" + jobId;
    }
}
