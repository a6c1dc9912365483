package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.cataloglog.StoredJobOrBuilder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.OutputKind;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.OutputRule;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Checks and publishes the output directories of jobs. */
record JobOutputs(Namespace namespace, Publisher publisher) {
    private static final String SUCCESS_MARKER = "_SUCCESS";

    static boolean addsFiles(JobSpec spec) {
        return spec.getOutputRule() == OutputRule.OUTPUT_RULE_ADD
                || spec.getOutputRule() == OutputRule.OUTPUT_RULE_ACCEPT;
    }

    /** The paths of the files in {@code outputPath} that remain from the last success of the job's stage. */
    List<String> listStageFiles(StoredJobOrBuilder job, String outputPath) {
        long firstVersion = job.getFirstOutputVersion();
        return namespace
                .streamCurrentFiles(outputPath)
                .filter(file -> file.getVersion() >= firstVersion
                        && file.getVersion() < firstVersion + job.getOutputFileCount())
                .map(FileVersion::getPath)
                .toList();
    }

    /** What the running job's tasks find in its output directory. The earlier output that the job replaces is left out. */
    List<FileEntry> listExistingOutputs(StoredJob job) {
        JobSpec spec = job.getSpec();
        if (spec.getOutputPath().isEmpty() || (spec.getReplaceOutput() && !addsFiles(spec))) {
            return List.of();
        }
        List<FileEntry> entries = new ArrayList<>();
        long jobId = job.getReport().getId();
        for (PathStatus status : namespace.listSubtree(spec.getOutputPath(), jobId)) {
            FileEntry entry = status.getEntry();
            long stageIndex = entry.getVersion() - job.getFirstOutputVersion();
            if (status.getDirectory() || stageIndex < 0 || stageIndex >= job.getOutputFileCount()) {
                entries.add(NodeAttributes.fromEntry(entry)
                        .writeTo(FileEntry.newBuilder())
                        .setPath(entry.getPath())
                        .setLength(entry.getLength())
                        .setOutputKind(
                                status.getDirectory() ? OutputKind.OUTPUT_KIND_DIRECTORY : OutputKind.OUTPUT_KIND_FILE)
                        .build());
            }
        }
        return entries;
    }

    /** Refuses a directory that holds another job's output. */
    void validateDirectory(StoredJobOrBuilder job) {
        JobSpec spec = job.getSpec();
        String path = spec.getOutputPath();
        CatalogPaths.validateOutsideDictionary(CatalogPaths.validatePath(path));
        if (!spec.getReplaceOutput() && !addsFiles(spec)) {
            List<String> stageFiles = listStageFiles(job, path);
            String marker = path + "/" + SUCCESS_MARKER;
            // A driver may write files into the directory after the output format's check, and after the job.
            boolean hasOtherFiles = spec.getOutputRule() == OutputRule.OUTPUT_RULE_RESUME
                    && stageFiles.isEmpty()
                    && namespace.streamCurrentFiles(path).findAny().isPresent();
            if (hasOtherFiles || (namespace.findNode(marker) != null && !stageFiles.contains(marker))) {
                throw reject(Status.ALREADY_EXISTS, "Output directory %s already exists", path);
            }
        }
        namespace.validateDirectoryPath(path);
        validateReplacement(spec);
    }

    /** No job writes an ingested file, so a directory that holds one is no earlier output. */
    private void validateReplacement(JobSpec spec) {
        if (spec.getReplaceOutput() && !addsFiles(spec) && namespace.protectsReplacedFiles()) {
            namespace
                    .streamCurrentFiles(spec.getOutputPath())
                    .filter(file -> file.getMetadata().hasTable())
                    .findFirst()
                    .ifPresent(file -> {
                        throw reject(
                                Status.ALREADY_EXISTS,
                                "Output directory %s holds the ingested file %s, which --replace-output does not delete",
                                spec.getOutputPath(),
                                file.getPath());
                    });
        }
    }

    /** Returns the number of files published, which have consecutive versions. */
    int publishOutput(StoredJob job, List<FileEntry> changes, long timeMillis) {
        List<FileEntry> outputFiles =
                changes.stream().filter(entry -> !isOutputDeletion(entry)).toList();
        boolean deletesDirectory = outputFiles.size() < changes.size();
        JobSpec spec = job.getSpec();
        String directory = spec.getOutputPath();
        namespace.validateDirectoryPath(directory);
        validateReplacement(spec);
        List<String> stageFiles = listStageFiles(job, directory);
        Publish.Builder publish = Publish.newBuilder();
        if (spec.getReplaceOutput() && !addsFiles(spec)) {
            publish.setReplacedDirectory(directory);
        }
        if (spec.getReplaceOutput() || addsFiles(spec) || !stageFiles.isEmpty()) {
            publish.setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
        }
        for (FileEntry file : outputFiles) {
            String path = CatalogPaths.validatePath(resolvePath(directory, file));
            // An existing marker belongs to the output of the job that created the directory.
            boolean keepsMarker = addsFiles(spec)
                    && file.getPath().equals(SUCCESS_MARKER)
                    && namespace.findNode(path) != null
                    && !stageFiles.contains(path);
            if (file.getFollowsLookup()
                    && file.getOutputKind() != OutputKind.OUTPUT_KIND_DIRECTORY
                    && !file.getPath().equals(SUCCESS_MARKER)
                    && publish.getReplacedDirectory().isEmpty()) {
                validateUnchangedFile(path, job.getReport().getId());
            }
            if (!keepsMarker && file.getOutputKind() == OutputKind.OUTPUT_KIND_FILE) {
                publish.addFiles(file.toBuilder().setPath(path).clearFollowsLookup());
            }
        }
        publisher.publishFiles(publish.build(), Set.copyOf(stageFiles), timeMillis, spec.getUser());
        for (String path : listStageFiles(job, directory)) {
            namespace.removeSubtree(path, Set.of(), timeMillis);
            if (!spec.getClientId().isEmpty()) {
                removeEmptyDirectories(CatalogPaths.getParent(path), directory, timeMillis);
            }
        }
        if (!deletesDirectory && (!addsFiles(spec) || !outputFiles.isEmpty())) {
            namespace.createDirectories(directory, timeMillis, spec.getUser());
        }
        outputFiles.forEach(
                entry -> applyOtherChange(resolvePath(directory, entry), entry.getOutputKind(), spec, timeMillis));
        outputFiles.stream()
                .filter(entry -> entry.getOutputKind() == OutputKind.OUTPUT_KIND_DELETION)
                .map(entry -> directory + "/" + entry.getPath())
                .sorted(Comparator.reverseOrder())
                .forEach(path -> removeDirectoryIfEmpty(path, timeMillis));
        if (deletesDirectory) {
            removeDirectoryIfEmpty(directory, timeMillis);
        }
        for (FileEntry entry : outputFiles) {
            String path = resolvePath(directory, entry);
            if (entry.hasAttributes() && namespace.findNode(path) instanceof PathNode.Directory) {
                new PathOperations(namespace).replaceAttributes(path, entry.getAttributes());
            }
        }
        return publish.getFilesCount();
    }

    /** An empty path names the output directory itself. */
    private static String resolvePath(String directory, FileEntry entry) {
        return entry.getPath().isEmpty() ? directory : directory + "/" + entry.getPath();
    }

    private static boolean isOutputDeletion(FileEntry entry) {
        return entry.getOutputKind() == OutputKind.OUTPUT_KIND_DELETION
                && entry.getPath().isEmpty();
    }

    /** Refuses a file that another writer has published since the submission, so that the job's lookups missed it. */
    private void validateUnchangedFile(String path, long jobId) {
        if (namespace.findNode(path) instanceof FileVersion current
                && namespace.getHistory().findState(path, jobId, TaskStage.TASK_STAGE_REDUCE)
                        instanceof PathHistory.State submitted
                // A new modification time creates a version with the same blocks.
                && !(submitted.node() instanceof FileVersion earlier
                        && earlier.getBlocks().equals(current.getBlocks()))) {
            throw reject(
                    Status.ALREADY_EXISTS,
                    "another writer has written %s since job %d was submitted; run the job again",
                    path,
                    jobId);
        }
    }

    /** The files are published already, so this refuses nothing: another task's file takes precedence over a directory. */
    private void applyOtherChange(String path, OutputKind kind, JobSpec spec, long timeMillis) {
        if (kind == OutputKind.OUTPUT_KIND_DELETION && namespace.findNode(path) instanceof FileVersion) {
            namespace.removeSubtree(path, Set.of(), timeMillis);
        } else if (kind == OutputKind.OUTPUT_KIND_DIRECTORY && namespace.findFileOnPath(path) == null) {
            namespace.createDirectories(path, timeMillis, spec.getUser());
        }
    }

    private void removeDirectoryIfEmpty(String path, long timeMillis) {
        if (namespace.findNode(path) instanceof PathNode.Directory
                && namespace.listStatus(path, false, false).isEmpty()) {
            namespace.removeSubtree(path, Set.of(), timeMillis);
        }
    }

    private void removeEmptyDirectories(String path, String outputPath, long timeMillis) {
        if (!path.equals(outputPath) && namespace.listStatus(path, false, false).isEmpty()) {
            namespace.removeSubtree(path, Set.of(), timeMillis);
            removeEmptyDirectories(CatalogPaths.getParent(path), outputPath, timeMillis);
        }
    }
}
