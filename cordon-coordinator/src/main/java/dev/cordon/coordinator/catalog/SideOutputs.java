package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.FileEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The files that tasks publish outside their job's output directory. Those of a lost attempt or a failed job are removed. */
record SideOutputs(Namespace namespace) {
    /** Notes in each file its job, and the version that the path had before the job wrote it. */
    Publish markFiles(Publish request, long jobId) {
        Publish.Builder marked = request.toBuilder();
        for (FileEntry.Builder file : marked.getFilesBuilderList()) {
            file.setCreatorJobId(jobId);
            if (namespace.findNode(file.getPath()) instanceof FileVersion existing) {
                FileEntry metadata = existing.getMetadata();
                file.setReplacedVersion(
                        metadata.getCreatorJobId() == jobId ? metadata.getReplacedVersion() : metadata.getVersion());
            }
        }
        return marked.build();
    }

    /** Removes the files of the running job's selected tasks, and restores the raw files that they replaced. */
    void rollBackFiles(long jobId, TaskAccesses accesses, Predicate<String> isSelectedTask, long timeMillis) {
        Map<Long, String> pathsByReplacedVersion = new HashMap<>();
        for (String path : namespace.getHistory().listOwnPaths(jobId)) {
            if (namespace.findNode(path) instanceof FileVersion file
                    && file.getMetadata().getCreatorJobId() == jobId
                    && isSelectedTask.test(file.getMetadata().getCreator())) {
                namespace.removeSubtree(path, Set.of(), timeMillis);
                pathsByReplacedVersion.put(file.getMetadata().getReplacedVersion(), path);
            }
        }
        for (String directory : accesses.takeRenamedDirectories(isSelectedTask)) {
            if (namespace.streamCurrentFiles(directory).findAny().isEmpty()) {
                namespace.removeSubtree(directory, Set.of(), timeMillis);
            }
        }
        pathsByReplacedVersion.remove(0L);
        if (pathsByReplacedVersion.isEmpty()) {
            return;
        }
        // The job holds the horizon back, so these versions still have their blocks unless they were purged.
        for (FileVersion replaced : namespace.getRetiredFiles().stream().toList()) {
            if (pathsByReplacedVersion.get(replaced.getVersion()) instanceof String path
                    && !replaced.getMetadata().hasTable()) {
                namespace.addFile(
                        replaced.getEntry().toBuilder()
                                .setPath(path)
                                .clearCreator()
                                .build(),
                        timeMillis,
                        replaced.getMetadata().getOwner());
            }
        }
    }
}
