package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import io.grpc.Status;
import java.util.Collection;

/**
 * Keeps a resume from repeating a job's writes outside the cluster, which no commit replaces. A resume often writes a job's
 * input again, so versions do not tell whether the job would do the same work.
 */
final class ExternalJobs {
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
     * Refuses to replace {@code earlier}, which has digests, unless the driver has undone its writes, or the user has changed
     * the driver or an input. A file that another of the run's {@code jobs} has written may differ without such a change.
     */
    static void validateRepetition(StoredJob earlier, JobSpec spec, PinnedManifest inputs, Collection<StoredJob> jobs) {
        if ((spec.getRepeatsSideEffects() && !spec.getDeletesOtherTables())
                || !earlier.getSpec().getDriverKey().equals(spec.getDriverKey())
                // An unknown output format needs a permit even if it only writes cluster files.
                || earlier.getPathStatesList().stream().anyMatch(PathState::getWritten)) {
            return;
        }
        if (earlier.getInputDigest().equals(digestInput(inputs))
                || jobs.stream()
                        .map(StoredJob::getReport)
                        .filter(job -> job.getRunId().equals(spec.getRunId())
                                && !job.getOutputPath().isEmpty())
                        .anyMatch(job -> inputs.getSummarizedPaths().stream()
                                .anyMatch(path -> CatalogPaths.isWithin(path, job.getOutputPath())))) {
            throw reject(
                    Status.ALREADY_EXISTS,
                    "job %d of this run has written outside the cluster, as to a database, and this job would repeat those writes;"
                            + " check or remove them, and call its driver in a new run",
                    earlier.getReport().getId());
        }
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
