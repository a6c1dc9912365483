package dev.cordon.client.submit;

import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.run.DriverStates;
import java.io.IOException;
import java.util.List;

/**
 * What one call of a driver asks of its command, which may be another process, so arguments and results are serializable. Only
 * the first three methods apply outside a run. A method that precedes a change throws to prevent it.
 */
interface CallSupervisor {
    /** Follows the submission, and every poll. */
    void onReport(JobReport report, boolean isSubmission) throws IOException;

    /** See {@link JobListener#onOtherFramework}. */
    void onOtherFramework(String description) throws IOException;

    void onExplanation(JobSpec spec, JobExplanation explanation) throws IOException;

    /** Whether {@code --rerun} names the driver. */
    boolean isRerun() throws IOException;

    /** See {@link ClusterRunner#computeDriverKey}. */
    String computeDriverKey() throws IOException;

    /** See {@link ClusterRunner#listUnreusableJobIds}. */
    List<Long> listUnreusableJobIds() throws IOException;

    /** {@code effect} is the predicate of a sentence about the driver, such as "started a subprocess". */
    void beforeExternalEffect(String effect) throws IOException;

    /** Precedes an {@code effect} on the cluster tree {@code path}. */
    void beforeChange(String effect, String path) throws IOException;

    /** Precedes the deletion of the existing cluster tree {@code path}, of which the call has read no original input. */
    void beforeDeletion(String path) throws IOException;

    /** The driver has named {@code path} as a job's output directory. The submission may yet fail, as for a missing input. */
    void recordOutput(String path) throws IOException;

    /** Precedes a submission in a resume. {@code originalPaths} are the {@code inputPaths} that the call has not produced. */
    void beforeResumedSubmission(
            String stageName, String outputPath, List<String> inputPaths, List<String> originalPaths)
            throws IOException;

    /** Throws why a change was prevented, if one was. */
    void rethrowFailure() throws IOException;

    /** {@code jobs} are in the order of their submission, and {@code observed} has what the driver's JVM has seen. */
    void recordEnd(boolean hasSucceeded, List<JobReport> jobs, DriverStates observed) throws IOException;
}
