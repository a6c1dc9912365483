package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.JarPaths;
import dev.cordon.storage.Lease;
import io.grpc.Status;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Counts the purges, and applies each one to the files, the jobs' reports and the runs. */
final class PurgeLedger {
    private final Namespace namespace;
    private final BlockIndex blockIndex;
    private final JobTable jobs;
    private final RunningJobs running;
    private final RunTable runs;
    private final RecordParts parts;
    private final RequestHistory requests;
    private long purgeCount;
    private long sealedPurgeCount;
    private long lastPurgedJobId;

    PurgeLedger(
            Namespace namespace,
            BlockIndex blockIndex,
            JobTable jobs,
            RunTable runs,
            RecordParts parts,
            RequestHistory requests) {
        this.requests = requests;
        this.namespace = namespace;
        this.blockIndex = blockIndex;
        this.jobs = jobs;
        running = jobs.getRunningJobs();
        this.runs = runs;
        this.parts = parts;
    }

    ChangeResult.Builder purgePath(String path, long timeMillis) {
        Set<String> readPaths = new TreeSet<>(Set.of(path));
        namespace
                .listPurgedVersions(path)
                .forEach(file -> readPaths.addAll(file.getMetadata().getFormerPathsList()));
        if (!namespace.hasLegacyRules()) {
            validatePurge(path, readPaths);
        }
        if (!namespace.listVersions(path).isEmpty()) {
            clearPurgedPaths(path);
        }
        ChangeResult.Builder result = namespace.purgePath(path, timeMillis);
        if (namespace.erasesCopies()) {
            eraseJarCopies(readPaths, result, timeMillis);
        }
        redactReports(readPaths, result);
        if (readPaths.size() > 1 && !namespace.hasLegacyRules()) {
            recordPurgedPath(path, readPaths);
        }
        // An attempt may write for a while after its job's end. Earlier blobs are orphans already.
        listEndedWriterTags(blockIndex.getHorizonMillis() - Lease.GRACE_MILLIS)
                .forEach(writerTag -> blockIndex.fenceWriter(writerTag, timeMillis));
        // An incomplete record may hold a report.
        parts.dropRecordsBefore(Long.MAX_VALUE);
        purgeCount++;
        namespace.getRecoverySettings().recordPurge();
        // A mistyped path must not cost every job its log.
        if (!result.build().equals(ChangeResult.getDefaultInstance())) {
            lastPurgedJobId = jobs.getLastJobId();
            runs.redactFailures(!namespace.hasLegacyRules());
            if (namespace.erasesCopies()) {
                requests.redactRejections();
            }
        }
        return result;
    }

    /** Refuses a purge while a job that depends on one of {@code readPaths} runs, since it holds their data. */
    private void validatePurge(String path, Set<String> readPaths) {
        ReportRedactor redactor = new ReportRedactor(namespace, readPaths);
        jobs.visitJobs((jobId, job) -> {
            if (!running.isRunning(jobId)) {
                redactor.redactIfTainted(job);
            } else if (redactor.isTainted(job.toBuilder()
                    .addAllSideFilePaths(StoredJobs.listSideFilePaths(job.getSpec()))
                    .addAllPathStates(running.listPathStates(job))
                    .build())) {
                throw reject(
                        Status.FAILED_PRECONDITION,
                        "%s is read by a running job, directly or through a derived output; wait for job %d or kill it",
                        path,
                        jobId);
            }
        });
    }

    /** No copy is pinned, since a job that runs with one has its source as a side file, and the purge was refused. */
    private void eraseJarCopies(Set<String> readPaths, ChangeResult.Builder result, long timeMillis) {
        NavigableSet<String> paths = new TreeSet<>(readPaths);
        List<FileVersion> copies = namespace.listVersions(JarPaths.DIRECTORY).stream()
                .filter(file -> !file.isPinned()
                        && JarPaths.findSourcePath(file.getPath())
                                .filter(source -> CatalogPaths.isOverlappingAny(source, paths))
                                .isPresent())
                .toList();
        copies.forEach(copy -> namespace.removeSubtree(copy.getPath(), Set.of(), timeMillis));
        namespace.eraseVersions(copies, result);
    }

    /** The writer tags of the jobs that ended at or after {@code cutoffMillis}. A tag that a running job shares is left out. */
    private Set<String> listEndedWriterTags(long cutoffMillis) {
        Set<String> writerTags = new TreeSet<>();
        jobs.visitJobs((jobId, job) -> {
            if (job.getEndedCatalogMillis() != 0 && job.getEndedCatalogMillis() >= cutoffMillis) {
                writerTags.add(BlobNames.computeJobWriterTag(jobId));
            }
        });
        running.getJobIds().forEach(jobId -> writerTags.remove(BlobNames.computeJobWriterTag(jobId)));
        return writerTags;
    }

    /** Redacts the ended jobs that depend on one of {@code paths}, and adds their outputs to {@code result}. */
    private void redactReports(Set<String> paths, ChangeResult.Builder result) {
        ReportRedactor redactor = new ReportRedactor(namespace, paths);
        jobs.replaceJobs((jobId, job) -> running.isRunning(jobId) ? job : redactor.redactIfTainted(job));
        result.addAllDerivedOutputs(redactor.getDerivedOutputs());
        if (!namespace.hasLegacyRules()) {
            result.setRedactedJobCount(redactor.getRedactedCount());
        }
    }

    /** Records that a receipt has listed the outputs that depend on the purged paths at or below {@code path}. */
    void acknowledgePurge(String path) {
        jobs.replaceJobs((_, job) -> {
            if (job.getUnacknowledgedPurgedPathsCount() == 0) {
                return job;
            }
            StoredJob.Builder updated = job.toBuilder().clearUnacknowledgedPurgedPaths();
            for (String purgedPath : job.getUnacknowledgedPurgedPathsList()) {
                if (CatalogPaths.isWithin(purgedPath, path)) {
                    updated.addPurgedPaths(purgedPath);
                } else {
                    updated.addUnacknowledgedPurgedPaths(purgedPath);
                }
            }
            return updated.build();
        });
    }

    /** A purge that erases versions at {@code path} repeats no acknowledged purge. */
    private void clearPurgedPaths(String path) {
        jobs.replaceJobs((_, job) -> job.getPurgedPathsCount() == 0
                ? job
                : job.toBuilder()
                        .clearPurgedPaths()
                        .addAllPurgedPaths(job.getPurgedPathsList().stream()
                                .filter(purgedPath ->
                                        !CatalogPaths.isOverlappingAny(purgedPath, new TreeSet<>(Set.of(path))))
                                .toList())
                        .build());
    }

    /** Lets a repeated purge of {@code path} find the ended jobs that only the other {@code readPaths} lead to. */
    private void recordPurgedPath(String path, Set<String> readPaths) {
        ReportRedactor firstPurge = new ReportRedactor(namespace, readPaths);
        ReportRedactor repeatedPurge = new ReportRedactor(namespace, Set.of(path));
        jobs.replaceJobs((jobId, job) -> {
            if (running.isRunning(jobId)) {
                return job;
            }
            boolean isMissed = firstPurge.isTainted(job) && !repeatedPurge.isTainted(job);
            return repeatedPurge.redactIfTainted(
                    isMissed
                            ? job.toBuilder().addUnacknowledgedPurgedPaths(path).build()
                            : job);
        });
    }

    void sealPurges(long count) {
        sealedPurgeCount = Math.max(sealedPurgeCount, count);
    }

    long getPurgeCount() {
        return purgeCount;
    }

    long getSealedPurgeCount() {
        return sealedPurgeCount;
    }

    PurgeState getState() {
        return PurgeState.newBuilder()
                .setPurgeCount(purgeCount)
                .setLastPurgedJobId(lastPurgedJobId)
                .addAllRunningJobIds(running.getJobIds())
                .build();
    }

    SnapshotHeader.Builder writeSnapshot(SnapshotHeader.Builder header) {
        return header.setPurgeCount(purgeCount)
                .setSealedPurgeCount(sealedPurgeCount)
                .setLastPurgedJobId(lastPurgedJobId);
    }

    void restoreSnapshot(SnapshotHeader header) {
        purgeCount = header.getPurgeCount();
        sealedPurgeCount = header.getSealedPurgeCount();
        lastPurgedJobId = header.getLastPurgedJobId();
    }
}
