package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.FileEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

    /** Removes the files of the running job's selected tasks, and restores those that they replaced or deleted, which may have no other copy. */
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
        Set<Long> versions = new HashSet<>(accesses.takeDeletedVersions(isSelectedTask));
        versions.addAll(pathsByReplacedVersion.keySet());
        versions.remove(0L);
        if (versions.isEmpty()) {
            return;
        }
        // The job holds the horizon back, so these versions still have their blocks unless they were purged.
        List<FileEntry> restored = namespace.getRetiredFiles().stream()
                .filter(file -> versions.contains(file.getVersion()))
                .map(FileVersion::getEntry)
                .filter(file -> file.getCreatorJobId() != jobId || !isSelectedTask.test(file.getCreator()))
                .sorted(Comparator.comparingLong(FileEntry::getVersion).reversed())
                .toList();
        for (FileEntry file : restored) {
            restoreFile(file, pathsByReplacedVersion.getOrDefault(file.getVersion(), file.getPath()), timeMillis);
        }
    }

    /** An ingested file comes back held, since nothing has compared it with the values that were labeled meanwhile. */
    private void restoreFile(FileEntry file, String path, long timeMillis) {
        boolean isOccupied = namespace.findNode(path) != null;
        for (String parent = CatalogPaths.getParent(path);
                !parent.equals(CatalogPaths.ROOT);
                parent = CatalogPaths.getParent(parent)) {
            isOccupied |= namespace.findNode(parent) instanceof FileVersion;
        }
        if (!isOccupied) {
            namespace.addFile(
                    file.toBuilder().setPath(path).setHeld(file.hasTable()).build(), timeMillis, file.getOwner());
        }
    }
}
