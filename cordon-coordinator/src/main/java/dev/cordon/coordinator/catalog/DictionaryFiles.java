package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;
import static dev.cordon.storage.DictionaryPaths.ADDED;
import static dev.cordon.storage.DictionaryPaths.MERGED;
import static dev.cordon.storage.DictionaryPaths.REMOVED;
import static dev.cordon.storage.DictionaryPaths.STATE;

import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.CodeApproval;
import dev.cordon.protocol.catalog.CommitDictionaryMerge;
import dev.cordon.protocol.cataloglog.RebuildDictionary;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.storage.DictionaryPaths;
import io.grpc.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the invariant of {@link DictionaryPaths}: the merged file, plus the added segments, less the removed ones,
 * counts each segment of an ingested content exactly once, unless it has a witness.
 */
record DictionaryFiles(Namespace namespace) {
    /** A segment is named by its hash, so one that replaces another only repairs it, and is counted in its place. */
    void addSegment(FileEntry segment, long timeMillis, String user) {
        boolean isMerged = false;
        if (namespace.findNode(segment.getPath()) instanceof FileVersion replaced) {
            isMerged = !hasWitness(replaced) && namespace.findNode(getLinkPath(replaced, ADDED)) == null;
            eraseSubtree(getLinkPath(replaced, ADDED), timeMillis);
            eraseSubtree(segment.getPath(), timeMillis);
        }
        namespace.addFile(segment, timeMillis, user);
        if (!isMerged) {
            linkSegment(namespace.getFile(segment.getPath()), ADDED, timeMillis);
        }
    }

    /** Adds the segments whose witness is gone to the dictionary. Ends each log record that has {@code changedFiles}. */
    void activateSegments(Collection<FileVersion> changedFiles, long timeMillis) {
        if (changedFiles.stream()
                .noneMatch(file -> hasWitness(file)
                        || (file.isRetired() && file.getMetadata().hasTable()))) {
            return;
        }
        List<FileVersion> segments = namespace
                .streamCurrentFiles(DictionaryPaths.CONTENTS)
                .filter(DictionaryFiles::hasWitness)
                .toList();
        if (segments.isEmpty()) {
            return;
        }
        Set<String> currentHashes = namespace
                .streamCurrentFiles(CatalogPaths.ROOT)
                .map(FileVersion::getMetadata)
                .filter(FileEntry::hasTable)
                .map(FileEntry::getContentHash)
                .collect(Collectors.toSet());
        for (FileVersion segment : segments) {
            if (!currentHashes.contains(segment.getMetadata().getWitnessHash())) {
                // The new version, which names the dictionary's, takes its reference to the blob before the old one
                // ends.
                FileEntry entry = segment.getEntry();
                namespace.addFile(entry.toBuilder().clearWitnessHash().build(), timeMillis, entry.getOwner());
                if (!segment.isPinned()) {
                    namespace.eraseVersions(List.of(segment), ChangeResult.newBuilder());
                }
                linkSegment(namespace.getFile(entry.getPath()), ADDED, timeMillis);
            }
        }
    }

    private static boolean hasWitness(FileVersion segment) {
        return !segment.getMetadata().getWitnessHash().isEmpty();
    }

    /** Whether the addition of {@code file} gave the dictionary a new version. */
    static boolean isNewVersion(FileVersion file) {
        return !file.isRetired()
                && (DictionaryPaths.isIn(ADDED, file.getPath())
                        || DictionaryPaths.isIn(DictionaryPaths.REVISION, file.getPath()));
    }

    String computeVersion() {
        return DictionaryPaths.computeVersion(
                namespace.streamCurrentFiles(STATE).map(FileVersion::getPath).toList());
    }

    /**
     * Removes those of {@code segmentPaths} whose content no version needs but the corrected ones. These have that content,
     * at a path where one of {@code files} has it too.
     */
    void removeSupersededSegments(List<String> segmentPaths, List<FileEntry> files, long timeMillis, String user) {
        Map<String, String> publishedHashesByPath = new HashMap<>();
        Set<String> hashes = new HashSet<>();
        for (FileEntry file : files) {
            if (file.hasTable()) {
                publishedHashesByPath.put(file.getPath(), file.getContentHash());
                hashes.addAll(Namespace.listDictionaryHashes(namespace.getFile(file.getPath())));
            }
        }
        for (FileVersion other : namespace.listVersions(CatalogPaths.ROOT)) {
            String publishedHash = publishedHashesByPath.get(other.getPath());
            for (String hash : Namespace.listDictionaryHashes(other)) {
                boolean isCorrected = namespace.correctsOnlyPublishedContents()
                        ? hash.equals(publishedHash)
                                && hash.equals(other.getMetadata().getContentHash())
                        : publishedHash != null;
                if (!isCorrected) {
                    hashes.remove(hash);
                }
            }
        }
        Set<String> directories =
                hashes.stream().map(DictionaryPaths::getContentDirectory).collect(Collectors.toSet());
        List<String> removedPaths = segmentPaths.stream()
                .filter(path -> directories.contains(CatalogPaths.getParent(path)))
                .toList();
        if (!removedPaths.isEmpty()) {
            applyChange(
                    ChangeDictionary.newBuilder()
                            .addAllRemovedSegmentPaths(removedPaths)
                            .build(),
                    timeMillis,
                    user);
        }
    }

    /** Returns the number of segments. Those that are merged keep their blobs until the next merge subtracts them. */
    int purgeContents(Set<String> contentHashes, long timeMillis) {
        int segmentCount = 0;
        for (String contentHash : contentHashes) {
            String directory = DictionaryPaths.getContentDirectory(contentHash);
            for (FileVersion segment : namespace.streamCurrentFiles(directory).toList()) {
                unlinkSegment(segment, timeMillis);
                segmentCount++;
            }
            eraseSubtree(directory, timeMillis);
            eraseSubtree(DictionaryPaths.getRetainedDirectory(directory), timeMillis);
        }
        if (!contentHashes.isEmpty()) {
            eraseSubtree(DictionaryPaths.RETAINED_STATE, timeMillis);
        }
        if (segmentCount > 0) {
            fenceMerges(timeMillis);
            recordPurge(timeMillis);
        }
        return segmentCount;
    }

    /** The new version makes a running command start over, which may otherwise use the smaller dictionary unawares. */
    private void recordPurge(long timeMillis) {
        if (namespace.keepsFieldsWithheld()) {
            replaceMarker(DictionaryPaths.LAST_PURGE, DictionaryPaths.LAST_PURGE, timeMillis, "");
            addRevision(timeMillis, "");
        }
    }

    /** Has the workers search those of {@code files} that are released with the blocks of an earlier dictionary. */
    void searchOutdatedFiles(List<FileEntry> files, long timeMillis, String user) {
        String version = computeVersion();
        if (files.stream()
                .anyMatch(file -> file.hasTable()
                        && !file.getHeld()
                        && !file.getTable().getDictionaryVersion().equals(version))) {
            addRevision(timeMillis, user);
        }
    }

    void applyChange(ChangeDictionary request, long timeMillis, String user) {
        List<String> allowedPaths = getWordPaths(request.getAllowedWordsList());
        List<String> revokedPaths = getWordPaths(request.getRevokedWordsList());
        List<String> approvedPaths = request.getApprovedCodeList().stream()
                .map(DictionaryFiles::getApprovalPath)
                .toList();
        List<String> unapprovedPaths = request.getRevokedCodeHashesList().stream()
                .map(DictionaryFiles::getApprovalDirectory)
                .toList();
        for (String path : request.getRemovedSegmentPathsList()) {
            if (!DictionaryPaths.isIn(DictionaryPaths.CONTENTS, CatalogPaths.validatePath(path))) {
                throw reject(Status.INVALID_ARGUMENT, "%s is not below %s", path, DictionaryPaths.CONTENTS);
            }
        }
        if (request.getRetainsFiles()) {
            retainFiles(timeMillis);
        }
        new PurgedBases(namespace).detachVersions(request.getCompleteVersionsList(), timeMillis);
        allowedPaths.forEach(path -> replaceMarker(path, path, timeMillis, user));
        revokedPaths.forEach(path -> eraseSubtree(path, timeMillis));
        approvedPaths.forEach(path -> replaceMarker(CatalogPaths.getParent(path), path, timeMillis, user));
        unapprovedPaths.forEach(path -> eraseSubtree(path, timeMillis));
        Set<String> keptHashes = request.getKeepsRetiredContents() ? listRetiredContents() : Set.of();
        for (String path : request.getRemovedSegmentPathsList()) {
            if (namespace.findNode(path) instanceof FileVersion segment
                    && !keptHashes.contains(DictionaryPaths.getContentHash(path))) {
                retainForBackup(
                        segment, DictionaryPaths.getRetainedDirectory(CatalogPaths.getParent(path)), timeMillis);
                unlinkSegment(segment, timeMillis);
                eraseSubtree(path, timeMillis);
            }
        }
        if (request.getMarkEarlierComplete() || request.getMarkComplete()) {
            replaceMarker(DictionaryPaths.EARLIER_COMPLETE, DictionaryPaths.EARLIER_COMPLETE, timeMillis, user);
        }
        if (request.getMarkComplete()) {
            replaceMarker(
                    DictionaryPaths.THIRD_RELEASE_COMPLETE, DictionaryPaths.THIRD_RELEASE_COMPLETE, timeMillis, user);
        }
        addRevision(timeMillis, user);
    }

    private void addRevision(long timeMillis, String user) {
        String revisionName = DictionaryPaths.formatSegmentName(namespace.getLastVersion() + 1, "");
        replaceMarker(DictionaryPaths.REVISION, DictionaryPaths.REVISION + "/" + revisionName, timeMillis, user);
    }

    private Set<String> listRetiredContents() {
        return namespace.getRetiredFiles().stream()
                .map(FileVersion::getMetadata)
                .filter(retired -> !(namespace.findNode(retired.getPath()) instanceof FileVersion current
                        && current.getMetadata().getContentHash().equals(retired.getContentHash())))
                .map(FileEntry::getContentHash)
                .collect(Collectors.toSet());
    }

    private static List<String> getWordPaths(List<String> words) {
        return words.stream()
                .map(word -> CatalogPaths.validatePath(DictionaryPaths.ALLOWED + "/" + word))
                .toList();
    }

    private static String getApprovalPath(CodeApproval approval) {
        if (approval.getFileName().isEmpty() || approval.getFileName().contains("/")) {
            throw reject(
                    Status.INVALID_ARGUMENT,
                    "file_name is '%s', expected a name without a slash",
                    approval.getFileName());
        }
        return CatalogPaths.validatePath(getApprovalDirectory(approval.getHash()) + "/" + approval.getFileName());
    }

    private static String getApprovalDirectory(String hash) {
        if (!hash.matches("[0-9a-f]{64}")) {
            throw reject(Status.INVALID_ARGUMENT, "hash is '%s', expected 64 hexadecimal digits", hash);
        }
        return ApprovalPaths.APPROVALS + "/" + hash;
    }

    private void replaceMarker(String erasedPath, String path, long timeMillis, String user) {
        eraseSubtree(erasedPath, timeMillis);
        namespace.addFile(FileEntry.newBuilder().setPath(path).build(), timeMillis, user);
    }

    private void unlinkSegment(FileVersion segment, long timeMillis) {
        String addedPath = getLinkPath(segment, ADDED);
        if (namespace.findNode(addedPath) instanceof FileVersion) {
            eraseSubtree(addedPath, timeMillis);
        } else {
            linkSegment(segment, REMOVED, timeMillis);
        }
    }

    /** A restored catalog can name a merged file, and segments, that a later merge or purge has erased. */
    void rebuildState(RebuildDictionary request, long timeMillis) {
        request.getLostSegmentPathsList().forEach(path -> eraseSubtree(path, timeMillis));
        if (request.getLostSegmentPathsCount() > 0) {
            recordPurge(timeMillis);
        }
        List.of(MERGED, ADDED, REMOVED).forEach(path -> eraseSubtree(path, timeMillis));
        namespace
                .streamCurrentFiles(DictionaryPaths.CONTENTS)
                .toList()
                .forEach(segment -> linkSegment(segment, ADDED, timeMillis));
        fenceMerges(timeMillis);
        applyChange(ChangeDictionary.getDefaultInstance(), timeMillis, "");
    }

    /** An earlier release has recorded no backup, so one is assumed. It cannot rebuild its state either. */
    private void retainFiles(long timeMillis) {
        RecoverySettings settings = namespace.getRecoverySettings();
        if (settings.getLatestBackup().getLastVersion() == 0) {
            settings.setLatestBackup(SnapshotHeader.newBuilder()
                    .setLastVersion(namespace.getLastVersion())
                    .setCatalogMillis(timeMillis)
                    .build());
        }
        for (String directory : List.of(MERGED, REMOVED)) {
            namespace
                    .streamCurrentFiles(directory)
                    .toList()
                    .forEach(file -> retainForBackup(file, DictionaryPaths.RETAINED_STATE, timeMillis));
        }
    }

    /** Gives a file that the latest backup may name a second path, so that its blobs outlive its removal. */
    private void retainForBackup(FileVersion file, String directory, long timeMillis) {
        // A coordinator that has missed this change may name a segment too, and its lag may not be recorded yet.
        boolean isSegment =
                namespace.keepsFieldsWithheld() && DictionaryPaths.isIn(DictionaryPaths.CONTENTS, file.getPath());
        if ((isSegment
                        || file.getVersion()
                                <= namespace
                                        .getRecoverySettings()
                                        .getLatestBackup()
                                        .getLastVersion())
                && !file.getBlocks().isEmpty()
                && namespace.findNode(getLinkPath(file, directory)) == null) {
            linkSegment(file, directory, timeMillis);
        }
    }

    void validateMerge(CommitDictionaryMerge request) {
        String mergedPath = CatalogPaths.validatePath(request.getMerged().getPath());
        Set<String> inputPaths = Set.copyOf(request.getInputPathsList());
        if (!CatalogPaths.getParent(mergedPath).equals(MERGED)
                || !inputPaths.stream().allMatch(path -> DictionaryPaths.isIn(STATE, path))) {
            throw reject(Status.INVALID_ARGUMENT, "merged must be in %s, and input_paths below %s", MERGED, STATE);
        }
        namespace.validateDirectoryPath(MERGED);
        if (!inputPaths.stream().allMatch(path -> namespace.findNode(path) instanceof FileVersion)
                || !namespace.streamCurrentFiles(MERGED).allMatch(file -> inputPaths.contains(file.getPath()))) {
            throw reject(Status.ABORTED, "a purge or another merge has changed the dictionary");
        }
    }

    void eraseMergeInputs(CommitDictionaryMerge request, long timeMillis) {
        request.getInputPathsList().forEach(path -> eraseSubtree(path, timeMillis));
        fenceMerges(timeMillis);
    }

    /** The blobs of a running or failed merge may hold entries that are purged. */
    private void fenceMerges(long timeMillis) {
        namespace.fenceWriters(namespace.listVersions(MERGED), timeMillis);
    }

    /** A segment with a witness is neither added nor merged, so it needs no link. */
    private void linkSegment(FileVersion segment, String directory, long timeMillis) {
        if (hasWitness(segment)) {
            return;
        }
        FileEntry entry = segment.getEntry();
        namespace.addFile(
                entry.toBuilder()
                        .setPath(getLinkPath(segment, directory))
                        .clearContentHash()
                        .build(),
                timeMillis,
                entry.getOwner());
    }

    private static String getLinkPath(FileVersion segment, String directory) {
        return directory + "/"
                + DictionaryPaths.formatSegmentName(
                        segment.getVersion(), segment.getMetadata().getContentHash());
    }

    private void eraseSubtree(String path, long timeMillis) {
        List<FileVersion> unpinnedFiles = namespace
                .streamCurrentFiles(path)
                .filter(file -> !file.isPinned())
                .toList();
        namespace.removeSubtree(path, Set.of(), timeMillis);
        namespace.eraseVersions(unpinnedFiles, ChangeResult.newBuilder());
    }
}
