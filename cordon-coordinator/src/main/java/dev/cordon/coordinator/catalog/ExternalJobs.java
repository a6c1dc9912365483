package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import io.grpc.Status;
import java.util.Collection;

/**
 * Keeps a resume from repeating a job's writes outside the cluster, which no commit replaces. A resume often writes a job's
 * input again, so versions do not tell whether the job would do the same work.
 */
final class ExternalJobs {
    private static final String OUTPUT_TABLE_SETTING = "mapreduce.jdbc.output.table.name";
    private static final String TASK_COUNTER_GROUP = "org.apache.hadoop.mapreduce.TaskCounter";

    private ExternalJobs() {}

    /** Adds the digests to a batch's running job when {@code update} has the start of its first write. */
    static StoredJob.Builder addDigests(StoredJob job, JobReport update, PinnedManifest inputs) {
        return job.getSpec().getDriverKey().isEmpty()
                        || !job.getInputDigest().isEmpty()
                        || update.getExternalWritesMap().values().stream().allMatch(write -> write.getFinished())
                ? job.toBuilder()
                : job.toBuilder().setInputDigest(digestInput(inputs)).setWorkDigest(digestWork(job.getSpec(), inputs));
    }

    static boolean hasSameWork(StoredJob earlier, JobSpec spec, PinnedManifest inputs) {
        return earlier.getWorkDigest().equals(digestWork(spec, inputs));
    }

    /**
     * Whether the running {@code job}, which ends with {@code report}, has written nothing despite its permit: the only
     * transaction of its {@code DBOutputFormat} has failed.
     */
    static boolean hasRolledBack(StoredJob job, JobReport report) {
        Collection<ExternalWrite> writes =
                job.getReport().getExternalWritesMap().values();
        return report.getState() == JobState.JOB_STATE_FAILED
                && !report.getFailedTaskId().isEmpty()
                && job.getSpec().containsSettings(OUTPUT_TABLE_SETTING)
                && writes.size() == 1
                && writes.stream().noneMatch(ExternalWrite::getFinished);
    }

    /**
     * Whether {@code spec} does the work of {@code earlier}, a job of the same driver. A driver that skips finished jobs gives
     * their numbers to jobs with other input.
     */
    static boolean isSameJob(StoredJob earlier, JobSpec spec, PinnedManifest inputs) {
        JobReport report = earlier.getReport();
        boolean hasSameOutput = report.getOutputPath().equals(spec.getOutputPath());
        if (hasSameOutput && !spec.getOutputPath().isEmpty() && !JobOutputs.addsFiles(spec)) {
            return true;
        }
        boolean hasSameInput = earlier.getInputDigest().equals(digestInput(inputs));
        if (!earlier.getSpec().getStageName().equals(spec.getStageName())) {
            return hasSameOutput && hasSameInput && report.getName().equals(spec.getName());
        }
        return !spec.getMaySkipJobs()
                || hasSameInput
                || inputs.getSummarizedPaths().stream()
                        .anyMatch(path -> report.getInputPathsList().stream()
                                .anyMatch(earlierPath -> CatalogPaths.isOverlapping(path, earlierPath)));
    }

    /** Refuses to repeat {@code earlier}, which has digests, unless the driver has undone its writes. */
    static void validateRepetition(StoredJob earlier, JobSpec spec) {
        boolean hasDeletedItsRows = spec.getDeletedRowCount() > 0
                && earlier.getReport().getState() == JobState.JOB_STATE_SUCCEEDED
                && spec.getDeletedRowCount() == getOutputRecordCount(earlier.getReport(), spec);
        if (!spec.getTableEmptied() && !hasDeletedItsRows) {
            throw reject(
                    Status.ALREADY_EXISTS,
                    "job %d of this run has written outside the cluster, as to a database, and this job would repeat those writes;"
                            + " check or remove them, and call its driver in a new run",
                    earlier.getReport().getId());
        }
    }

    private static long getOutputRecordCount(JobReport report, JobSpec spec) {
        String name = spec.getReduceCount() == 0 ? "MAP_OUTPUT_RECORDS" : "REDUCE_OUTPUT_RECORDS";
        return report.getCountersList().stream()
                .filter(counter -> counter.getGroup().equals(TASK_COUNTER_GROUP)
                        && counter.getName().equals(name))
                .mapToLong(CounterValue::getValue)
                .sum();
    }

    private static String digestInput(PinnedManifest inputs) {
        Hasher hasher = Hashing.sha256().newHasher();
        inputs.getFiles().forEach(file -> {
            for (Block block : file.toEntry(0, file.blocks().size()).getBlocksList()) {
                hasher.putLong(block.getLength()).putInt(block.getStoredCrc32C());
            }
            hasher.putLong(-1);
        });
        return hasher.hash().toString();
    }

    private static String digestWork(JobSpec spec, PinnedManifest inputs) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putUnencodedChars(digestInput(inputs) + spec.getDriverKey() + spec.getJarPathsList())
                .putBytes(spec.getCredentials().asReadOnlyByteBuffer());
        inputs.getManifest().getFiles().forEach(file -> hasher.putUnencodedChars('\0' + file.getPath()));
        hasher.putUnencodedChars(StoredJobs.digestSettings(spec));
        return hasher.hash().toString();
    }
}
