package dev.cordon.coordinator;

import dev.cordon.coordinator.block.CompactFile;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated state of jobs. Reads are linearizable, and no method blocks. A future fails with a gRPC
 * {@code StatusRuntimeException}, UNAVAILABLE when this coordinator does not lead.
 */
public interface JobCatalog {
    /** Records the job, pins its inputs and reserves its output path; or returns the report of an earlier submission. */
    CompletableFuture<JobReport> submitJob(JobSpec spec);

    /**
     * Ends a running job with {@code report}'s state. For a success, the same log entry publishes {@code outputFiles},
     * whose paths are relative to the output directory; it fails with FAILED_PRECONDITION when a block has fewer than
     * two replicas, and with DATA_LOSS when the attempt that last changed or undid a task's other paths is not among
     * {@code acceptedAttemptNumbers}. A job that has already ended keeps its report, which is returned.
     */
    CompletableFuture<JobReport> endJob(
            JobReport report, List<FileEntry> outputFiles, Set<Long> acceptedAttemptNumbers);

    /** Replaces a running job's stored report, so that its priority and totals survive a failover. */
    CompletableFuture<JobReport> updateJob(JobReport report);

    CompletableFuture<JobReport> getJob(long jobId);

    CompletableFuture<List<JobReport>> listJobs();

    /** The current versions of the files that {@code spec} reads. */
    CompletableFuture<List<FileEntry>> getInputs(JobSpec spec);

    /**
     * A job that has not ended. Jobs with one {@code manifest_hash} share {@code inputs}, and the lists of files and
     * splits in {@code spec}.
     *
     * @param ageMillis the time since its submission, on the catalog clock
     */
    record RunningJob(JobReport report, JobSpec spec, List<CompactFile> inputs, long ageMillis) {}

    /** Told of changes in log order, only while this coordinator leads. Implementations must not block. */
    interface Listener {
        /** Called once the leader has applied every earlier entry; {@link #onJobStarted} follows for each running job. */
        void onLeadershipAcquired(long term);

        void onLeadershipLost();

        void onJobStarted(RunningJob job);

        void onJobEnded(JobReport report);
    }
}
