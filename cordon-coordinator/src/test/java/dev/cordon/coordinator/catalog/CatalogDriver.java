package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Purge;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.SetHeld;
import dev.cordon.protocol.cataloglog.EndJob;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import java.util.List;
import java.util.function.Consumer;

/** Builds log records and applies them to a catalog. */
public final class CatalogDriver {
    public final Catalog catalog = new Catalog();
    long timeMillis = 1_000_000_000;
    Consumer<LogRecord> recordObserver = _ -> {};
    int formatVersion = CatalogFormat.VERSION;
    private long idCount;

    public FileEntry createFile(String path, String contentHash, String... sanitizedIds) {
        FileEntry.Builder file = FileEntry.newBuilder().setPath(path).setContentHash(contentHash);
        if (sanitizedIds.length > 0) {
            file.setTable(Table.newBuilder().setFormat("csv"));
        }
        for (String sanitizedId : sanitizedIds.length > 0 ? sanitizedIds : new String[] {""}) {
            file.addBlocks(Block.newBuilder()
                    .setBlobId("%012x%020x".formatted(timeMillis, ++idCount))
                    .setLength(1)
                    .setSanitizedId(sanitizedId.isEmpty() ? "" : formatSanitizedId(sanitizedId))
                    .addAllReplicas(List.of("w1", "w2")));
        }
        return file.setLength(file.getBlocksCount()).build();
    }

    static String formatSanitizedId(String name) {
        return "%032x".formatted(name.hashCode());
    }

    LogResult apply(LogRecord.Builder record) {
        LogResult result = catalog.applyRecord(record.setFormatVersion(formatVersion)
                .setTimeMillis(++timeMillis)
                .setCatalogMillis(timeMillis)
                .build());
        recordObserver.accept(record.build());
        return result;
    }

    Change.Builder createChange() {
        return Change.newBuilder().setRequestId("request-" + ++idCount).setIssuedMillis(timeMillis);
    }

    LogResult applyChange(Change.Builder change) {
        return apply(LogRecord.newBuilder().setChange(change));
    }

    LogResult publishFiles(ExistingFileRule rule, FileEntry... files) {
        return applyChange(createChange()
                .setPublish(Publish.newBuilder().setExistingFileRule(rule).addAllFiles(List.of(files))));
    }

    public LogResult replaceFiles(FileEntry... files) {
        return publishFiles(ExistingFileRule.EXISTING_FILE_RULE_REPLACE, files);
    }

    LogResult deletePath(String path) {
        return applyChange(
                createChange().setDelete(Delete.newBuilder().setPath(path).setRecursive(true)));
    }

    LogResult renamePath(String source, String target, boolean replace) {
        return applyChange(createChange()
                .setRename(
                        Rename.newBuilder().setSource(source).setTarget(target).setReplace(replace)));
    }

    LogResult setHeld(String path, boolean held) {
        return applyChange(
                createChange().setSetHeld(SetHeld.newBuilder().setPath(path).setHeld(held)));
    }

    LogResult purgePath(String path) {
        return applyChange(createChange().setPurge(Purge.newBuilder().setPath(path)));
    }

    void advanceHorizonToNow() {
        apply(LogRecord.newBuilder().setAdvanceHorizonMillis(timeMillis + 1));
    }

    JobSpec.Builder createJob(String outputPath, String... inputPaths) {
        JobSpec.Builder spec =
                JobSpec.newBuilder().setSubmissionId("submission-" + ++idCount).setOutputPath(outputPath);
        for (String path : inputPaths) {
            spec.addInputFiles(InputFile.newBuilder()
                    .setPath(path)
                    .setVersion(getFile(path, 0).getVersion()));
        }
        return spec;
    }

    LogResult submitJob(JobSpec.Builder spec) {
        return apply(LogRecord.newBuilder().setSubmitJob(spec));
    }

    LogResult endJob(long jobId, JobState state, FileEntry... outputFiles) {
        return apply(LogRecord.newBuilder()
                .setEndJob(EndJob.newBuilder()
                        .setReport(JobReport.newBuilder()
                                .setId(jobId)
                                .setState(state)
                                .setFailure(state == JobState.JOB_STATE_FAILED ? "canary" : ""))
                        .addAllOutputFiles(List.of(outputFiles))));
    }

    FileEntry getFile(String path, long jobId) {
        return catalog.getStatus(GetStatusRequest.newBuilder()
                        .setPath(path)
                        .setIncludeBlocks(true)
                        .setJobId(jobId)
                        .build())
                .getEntry();
    }

    List<FileEntry> listFiles() {
        return listFiles(0);
    }

    List<FileEntry> listFiles(long jobId) {
        return catalog
                .listStatus(ListStatusRequest.newBuilder()
                        .setPath("/")
                        .setJobId(jobId)
                        .setRecursive(true)
                        .setIncludeBlocks(true)
                        .build())
                .stream()
                .filter(status -> !status.getDirectory())
                .map(status -> status.getEntry())
                .toList();
    }

    List<String> listFilePaths() {
        return listFiles().stream().map(FileEntry::getPath).toList();
    }
}
