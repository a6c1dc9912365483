package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.cataloglog.JobLinkBytes;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Running jobs with their pinned inputs and reserved outputs, and a bounded history of ended jobs. */
final class JobTable {
    static final int HISTORY_LIMIT = 5_000;

    private final NavigableMap<Long, StoredJob> jobs = new TreeMap<>();
    /** For each running job, its pinned inputs and jars by the paths under which it submitted them. */
    private final Map<Long, Map<String, FileVersion>> pinsByJobId = new TreeMap<>();

    private final Map<String, Long> jobIdsBySubmission = new HashMap<>();
    private final Map<Stage, Long> jobIdsByStage = new HashMap<>();
    private final Namespace namespace;
    private final Publisher publisher;
    private long lastJobId;

    private record Stage(String runId, String stageKey) {
        Stage(JobSpec spec) {
            this(spec.getRunId(), spec.getStageKey());
        }
    }

    JobTable(Namespace namespace, Publisher publisher) {
        this.namespace = namespace;
        this.publisher = publisher;
    }

    JobReport submitJob(JobSpec spec, long timeMillis) {
        if (spec.getSubmissionId().isEmpty()) {
            throw reject(Status.INVALID_ARGUMENT, "submission_id is empty");
        }
        Long earlierJobId = jobIdsBySubmission.get(spec.getSubmissionId());
        if (earlierJobId != null) {
            return getJob(earlierJobId).getReport();
        }
        Long stageJobId = jobIdsByStage.get(new Stage(spec));
        if (stageJobId != null && isReusable(getJob(stageJobId), spec)) {
            return getJob(stageJobId).getReport();
        }
        validateOutput(spec);
        Map<String, FileVersion> pins = new HashMap<>();
        spec.getInputFilesList().forEach(input -> pins.put(input.getPath(), getCurrentInput(input)));
        StoredJob.Builder job = StoredJob.newBuilder().setSpec(spec);
        for (String jarPath : spec.getJarPathsList()) {
            job.addJarVersions(pins.computeIfAbsent(jarPath, namespace::getFile).getVersion());
        }
        job.setReport(JobReport.newBuilder()
                .setId(++lastJobId)
                .setName(spec.getName())
                .setState(JobState.JOB_STATE_RUNNING)
                .setOutputPath(spec.getOutputPath())
                .setSubmittedMillis(timeMillis)
                .setUser(spec.getUser())
                .setRunId(spec.getRunId())
                .setPriority(spec.getPriority())
                .setDeadlineMillis(spec.getDeadlineMillis())
                .addAllInputPaths(StoredJobs.summarizeInputPaths(spec)));
        addJob(job.build(), pins);
        return job.getReport();
    }

    private void addJob(StoredJob job, Map<String, FileVersion> pins) {
        long jobId = job.getReport().getId();
        jobs.put(jobId, job);
        jobIdsBySubmission.put(job.getSpec().getSubmissionId(), jobId);
        if (!job.getSpec().getRunId().isEmpty() && !job.getSpec().getStageKey().isEmpty()) {
            jobIdsByStage.put(new Stage(job.getSpec()), jobId);
        }
        if (job.getReport().getState() == JobState.JOB_STATE_RUNNING) {
            pinsByJobId.put(jobId, pins);
            namespace.addPins(pins.values(), 1);
        }
    }

    /** A stage is reused while it runs, and after a success for as long as all of its output files are in place. */
    private boolean isReusable(StoredJob job, JobSpec spec) {
        String outputPath = job.getReport().getOutputPath();
        if (job.getRedacted() || !outputPath.equals(spec.getOutputPath())) {
            return false;
        }
        long firstVersion = job.getFirstOutputVersion();
        long endVersion = firstVersion + job.getOutputFileCount();
        return switch (job.getReport().getState()) {
            case JOB_STATE_RUNNING -> true;
            case JOB_STATE_SUCCEEDED ->
                outputPath.isEmpty()
                        || namespace
                                        .streamCurrentFiles(outputPath)
                                        .filter(file ->
                                                file.getVersion() >= firstVersion && file.getVersion() < endVersion)
                                        .count()
                                == job.getOutputFileCount();
            default -> false;
        };
    }

    private void validateOutput(JobSpec spec) {
        String path = spec.getOutputPath();
        if (path.isEmpty()) {
            return;
        }
        CatalogPaths.validateOutsideDictionary(CatalogPaths.validatePath(path));
        // A driver may write side files into the directory before it submits, so only an earlier output conflicts.
        if (!spec.getReplaceOutput() && namespace.findNode(path + "/_SUCCESS") != null) {
            throw reject(Status.ALREADY_EXISTS, "Output directory %s already exists", path);
        }
        namespace.validateDirectoryPath(path);
        for (long jobId : pinsByJobId.keySet()) {
            JobSpec other = getJob(jobId).getSpec();
            boolean replacing = spec.getReplaceOutput() || other.getReplaceOutput();
            if (path.equals(other.getOutputPath())
                    || (replacing
                            && !other.getOutputPath().isEmpty()
                            && CatalogPaths.isOverlapping(path, other.getOutputPath()))) {
                throw reject(Status.ALREADY_EXISTS, "Output directory %s is reserved by running job %d", path, jobId);
            }
        }
    }

    FileVersion getCurrentInput(InputFile input) {
        FileVersion file = namespace.getFile(input.getPath());
        if (file.getVersion() != input.getVersion()) {
            throw reject(
                    Status.ABORTED,
                    "input %s has version %d, but the splits were computed from version %d",
                    input.getPath(),
                    file.getVersion(),
                    input.getVersion());
        }
        return file;
    }

    JobReport updateJob(JobReport report) {
        StoredJob job = getJob(report.getId());
        if (!isRunning(report.getId())) {
            return job.getReport();
        }
        JobReport updated = StoredJobs.mergeReport(job, report)
                .setState(JobState.JOB_STATE_RUNNING)
                .build();
        jobs.put(report.getId(), job.toBuilder().setReport(updated).build());
        return updated;
    }

    /** Applies to ended jobs too, since a result that is no longer needed may still be crossing the link. */
    void recordLinkBytes(JobLinkBytes record) {
        record.getBytesByJobMap()
                .forEach((jobId, bytes) -> jobs.computeIfPresent(
                        jobId, (_, job) -> StoredJobs.mergeLinkBytes(job, record.getIncarnation(), bytes)));
    }

    JobReport endJob(JobReport report, List<FileEntry> outputFiles, long timeMillis) {
        long jobId = report.getId();
        StoredJob job = getJob(jobId);
        if (!isRunning(jobId)) {
            return job.getReport();
        }
        if (report.getState() == JobState.JOB_STATE_RUNNING || report.getState() == JobState.UNRECOGNIZED) {
            throw reject(Status.INVALID_ARGUMENT, "job %d cannot end in state %s", jobId, report.getState());
        }
        JobSpec spec = job.getSpec();
        JobReport.Builder finalReport = StoredJobs.mergeReport(job, report);
        StoredJob.Builder ended = StoredJob.newBuilder()
                .putAllLinkBytesByIncarnation(job.getLinkBytesByIncarnationMap())
                .addAllSideFilePaths(StoredJobs.listSideFilePaths(spec))
                .setSpec(JobSpec.newBuilder()
                        .setSubmissionId(spec.getSubmissionId())
                        .setRunId(spec.getRunId())
                        .setStageKey(spec.getStageKey()));
        if (report.getState() == JobState.JOB_STATE_SUCCEEDED
                && !spec.getOutputPath().isEmpty()) {
            outputFiles.forEach(publisher::validateBlocks);
            ended.setFirstOutputVersion(namespace.getLastVersion() + 1).setOutputFileCount(outputFiles.size());
            try {
                publishOutput(spec, outputFiles, timeMillis);
            } catch (StatusRuntimeException conflict) {
                // The blocks are valid, so the paths conflict, and no further attempt can succeed.
                finalReport
                        .setState(JobState.JOB_STATE_FAILED)
                        .setFailure("Cannot commit the output: "
                                + conflict.getStatus().getDescription());
            }
        }
        jobs.put(jobId, ended.setReport(finalReport).build());
        namespace.addPins(Objects.requireNonNull(pinsByJobId.remove(jobId)).values(), -1);
        trimHistory(jobId);
        return ended.getReport();
    }

    private void publishOutput(JobSpec spec, List<FileEntry> outputFiles, long timeMillis) {
        String directory = spec.getOutputPath();
        namespace.validateDirectoryPath(directory);
        Publish.Builder publish = Publish.newBuilder();
        if (spec.getReplaceOutput()) {
            publish.setReplacedDirectory(directory).setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
        }
        outputFiles.forEach(file -> publish.addFiles(file.toBuilder().setPath(directory + "/" + file.getPath())));
        publisher.publishFiles(publish.build(), timeMillis, spec.getUser());
        namespace.createDirectories(directory, timeMillis, spec.getUser());
    }

    private void trimHistory(long keptJobId) {
        var iterator = jobs.entrySet().iterator();
        while (jobs.size() - pinsByJobId.size() > HISTORY_LIMIT) {
            var entry = iterator.next();
            Long jobId = entry.getKey();
            if (!isRunning(jobId) && jobId != keptJobId) {
                jobIdsBySubmission.remove(entry.getValue().getSpec().getSubmissionId());
                jobIdsByStage.remove(new Stage(entry.getValue().getSpec()), jobId);
                iterator.remove();
            }
        }
    }

    /**
     * Erases the report fields that job code can fill with input values, for the jobs that read one of {@code paths} or,
     * transitively, the output of such a job. Returns their outputs.
     */
    List<DerivedOutput> redactReports(Set<String> paths) {
        NavigableSet<String> taintedPaths = new TreeSet<>(paths);
        List<DerivedOutput> outputs = new ArrayList<>();
        for (var entry : jobs.entrySet()) {
            JobReport report = entry.getValue().getReport();
            if (isRunning(entry.getKey())
                    || Stream.concat(
                                    report.getInputPathsList().stream(),
                                    entry.getValue().getSideFilePathsList().stream())
                            .noneMatch(input -> CatalogPaths.isOverlappingAny(input, taintedPaths))) {
                continue;
            }
            JobReport.Builder redacted = report.toBuilder().clearCounters();
            if (!report.getFailure().isEmpty()) {
                redacted.setFailure("Erased by a purge of the job's input");
            }
            entry.setValue(entry.getValue().toBuilder()
                    .setReport(redacted)
                    .setRedacted(true)
                    .build());
            if (report.getState() == JobState.JOB_STATE_SUCCEEDED
                    && !report.getOutputPath().isEmpty()) {
                taintedPaths.add(report.getOutputPath());
                outputs.add(DerivedOutput.newBuilder()
                        .setJobId(report.getId())
                        .setOutputPath(report.getOutputPath())
                        .build());
            }
        }
        return outputs;
    }

    StoredJob getJob(long jobId) {
        StoredJob job = jobs.get(jobId);
        if (job == null) {
            throw reject(Status.NOT_FOUND, "job %d does not exist", jobId);
        }
        return job;
    }

    boolean isRunning(long jobId) {
        return pinsByJobId.containsKey(jobId);
    }

    Set<Long> getRunningJobIds() {
        return pinsByJobId.keySet();
    }

    @Nullable
    FileVersion findPinnedFile(long jobId, String path) {
        return getPins(jobId).get(path);
    }

    private Map<String, FileVersion> getPins(long jobId) {
        Map<String, FileVersion> pins = pinsByJobId.get(jobId);
        if (pins == null) {
            throw reject(Status.FAILED_PRECONDITION, "job %d is not running", jobId);
        }
        return pins;
    }

    RunningJob getRunningJob(long jobId) {
        Map<String, FileVersion> pins = getPins(jobId);
        StoredJob job = getJob(jobId);
        List<FileEntry> inputs = job.getSpec().getInputFilesList().stream()
                .map(InputFile::getPath)
                .map(path -> namespace
                        .getStatus(path, Objects.requireNonNull(pins.get(path)), true)
                        .getEntry())
                .toList();
        return new RunningJob(job.getReport(), job.getSpec(), inputs);
    }

    Collection<StoredJob> getJobs() {
        return jobs.values();
    }

    long getLastJobId() {
        return lastJobId;
    }

    void restoreLastJobId(long jobId) {
        lastJobId = jobId;
    }

    void restoreJob(StoredJob job, Map<Long, FileVersion> filesByVersion) {
        Map<String, FileVersion> pins = new HashMap<>();
        for (InputFile input : job.getSpec().getInputFilesList()) {
            pins.put(input.getPath(), Objects.requireNonNull(filesByVersion.get(input.getVersion())));
        }
        for (int index = 0; index < job.getJarVersionsCount(); index++) {
            pins.put(
                    job.getSpec().getJarPaths(index),
                    Objects.requireNonNull(filesByVersion.get(job.getJarVersions(index))));
        }
        addJob(job, pins);
    }
}
