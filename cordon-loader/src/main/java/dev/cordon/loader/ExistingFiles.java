package dev.cordon.loader;

import com.google.common.collect.Maps;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.pool.WaitForUploadRequest;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares an ingest's files with those at their paths, and decides which to skip. */
final class ExistingFiles {
    private final Ingester.Options options;
    private final Map<String, FileEntry> existingByPath;
    private final List<ScannedFile> changedFiles = new ArrayList<>();
    private final List<ScannedFile> labelingFiles = new ArrayList<>();
    private final List<FileEntry> skippedFiles = new ArrayList<>();
    private final List<FileEntry> newlyHeldFiles = new ArrayList<>();
    private final Map<String, FileEntry> identicalByPath = new LinkedHashMap<>();

    ExistingFiles(
            Transport transport,
            BlobClient blobs,
            List<ScannedFile> scanned,
            Map<String, FileEntry> existingByPath,
            Ingester.Options options)
            throws IOException {
        this.options = options;
        this.existingByPath = existingByPath;
        for (ScannedFile file : scanned) {
            if (existingByPath.get(file.source().path()) instanceof FileEntry existing && isIdentical(file, existing)) {
                identicalByPath.put(existing.getPath(), existing);
            }
        }
        Set<String> unreadablePaths = LostBlobs.findUnreadablePaths(blobs, identicalByPath.values());
        for (ScannedFile file : scanned) {
            FileEntry identical = identicalByPath.get(file.source().path());
            boolean hasPolicy = identical == null || hasSamePolicy(file, identical);
            if (hasPolicy) {
                labelingFiles.add(file);
            }
            if (identical != null && !unreadablePaths.contains(identical.getPath())) {
                skippedFiles.add(identical);
            } else if (hasPolicy) {
                changedFiles.add(file);
            } else {
                throw new InvalidInputException(file.source().path()
                        + " has a block with no reachable replica, and another policy; give --replace to replace it");
            }
        }
        if (options.hold()) {
            holdPendingFiles(transport);
        }
    }

    Map<String, FileEntry> getFilesByPath() {
        return existingByPath;
    }

    /** The files to sanitize and publish. */
    List<ScannedFile> getChangedFiles() {
        return changedFiles;
    }

    /** The files that have the ingest's policy afterwards, whose values must be in the dictionary. */
    List<ScannedFile> getLabelingFiles() {
        return labelingFiles;
    }

    List<FileEntry> getSkippedFiles() {
        return skippedFiles;
    }

    /** The held copies of the skipped files that have yet to leave. */
    List<FileEntry> getNewlyHeldFiles() {
        return newlyHeldFiles;
    }

    /** The versions that were found identical, which the publication must still find. */
    Map<String, Long> getExpectedVersions() {
        return Maps.transformValues(identicalByPath, FileEntry::getVersion);
    }

    /** Whether a changed file is published as held. Only a release ends a hold. */
    boolean isHeld(String path) {
        return options.hold() || (existingByPath.get(path) instanceof FileEntry existing && existing.getHeld());
    }

    /** Whether the pool can have no row of a changed file, so that its release may sanitize it again. */
    boolean isUnsent(String path) {
        return isHeld(path)
                && !(existingByPath.get(path) instanceof FileEntry existing
                        && existing.hasTable()
                        && !existing.getIsUnsent());
    }

    /** Warns of the {@code ingested} files that withhold a column of their earlier rows for the first time. */
    void reportWithdrawals(List<FileEntry> ingested, Progress progress) {
        ingested.stream()
                .filter(file -> file.getTable().getHasKeptFields()
                        && !file.getTable().getHasPurgedFields()
                        && !existingByPath
                                .getOrDefault(file.getPath(), FileEntry.getDefaultInstance())
                                .getTable()
                                .getHasKeptFields())
                .forEach(file -> progress.reportWarning(file.getPath()
                        + ": earlier rows showed a value that was labeled later, and may have left;"
                        + " that column of those rows stays inside until 'cordon relabel'"));
    }

    private boolean isIdentical(ScannedFile file, FileEntry existing) throws InvalidInputException {
        boolean sameContent = existing.getContentHash().equals(file.contentHash());
        if (!sameContent && !options.replace()) {
            throw new InvalidInputException(
                    existing.getPath() + " exists with other content; give --replace to replace it");
        }
        return sameContent && (hasSamePolicy(file, existing) || !options.replace());
    }

    private static boolean hasSamePolicy(ScannedFile file, FileEntry existing) {
        return existing.getTable().getPolicyHash().equals(file.source().policy().computeHash());
    }

    /** Holding a file that is wholly outside would protect nothing, and its release would send it again. */
    private void holdPendingFiles(Transport transport) throws IOException {
        Set<String> pendingPaths = new HashSet<>();
        findPendingPaths(
                transport,
                skippedFiles.stream()
                        .filter(file -> !file.getHeld())
                        .map(FileEntry::getPath)
                        .toList(),
                pendingPaths);
        skippedFiles.replaceAll(file -> pendingPaths.contains(file.getPath())
                ? file.toBuilder().setHeld(true).build()
                : file);
        skippedFiles.stream()
                .filter(file -> pendingPaths.contains(file.getPath()))
                .forEach(newlyHeldFiles::add);
    }

    /** Bisects {@code paths}, since the pool only counts pending blocks, and mostly has none. */
    private static void findPendingPaths(Transport transport, List<String> paths, Set<String> pendingPaths)
            throws IOException {
        WaitForUploadRequest request =
                WaitForUploadRequest.newBuilder().addAllPaths(paths).build();
        if (paths.isEmpty()
                || transport
                                .getCoordinator()
                                .call(channel ->
                                        PoolServiceGrpc.newBlockingStub(channel).waitForUpload(request))
                                .getPendingBlockCount()
                        == 0) {
            return;
        }
        if (paths.size() == 1) {
            pendingPaths.addAll(paths);
            return;
        }
        findPendingPaths(transport, paths.subList(0, paths.size() / 2), pendingPaths);
        findPendingPaths(transport, paths.subList(paths.size() / 2, paths.size()), pendingPaths);
    }
}
