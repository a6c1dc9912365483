package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.BaseDependents;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.DictionaryPaths;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The contents that a purge has erased, but whose segments other versions still have as a base. Only a purge removes the last
 * version of a content. The segments can go once each such version has all of its entries in its own.
 */
record PurgedBases(Namespace namespace) {
    BaseDependents listDependents() {
        List<FileVersion> versions = namespace.listVersions(CatalogPaths.ROOT);
        Set<String> purgedHashes = findPurgedHashes(versions);
        Set<String> keptHashes = new HashSet<>();
        Set<String> keepingPaths = new TreeSet<>();
        for (FileVersion file : versions) {
            if (hasBase(file, purgedHashes) && !hasCurrentContent(file)) {
                keptHashes.addAll(file.getMetadata().getDictionaryBasesList());
                keepingPaths.add(file.getPath());
            }
        }
        purgedHashes.removeAll(keptHashes);
        return BaseDependents.newBuilder()
                .addAllCurrentPaths(versions.stream()
                        .filter(file -> !file.isRetired() && hasBase(file, purgedHashes))
                        .map(FileVersion::getPath)
                        .toList())
                .addAllRetiredPaths(keepingPaths)
                .build();
    }

    /** Erases the purged bases that only {@code completeVersions}, and the same contents before them at their paths, have. */
    void detachVersions(List<Long> completeVersions, long timeMillis) {
        if (completeVersions.isEmpty()) {
            return;
        }
        Set<Long> completeVersionSet = Set.copyOf(completeVersions);
        List<FileVersion> versions = namespace.listVersions(CatalogPaths.ROOT);
        Set<String> purgedHashes = findPurgedHashes(versions);
        for (FileVersion file : versions) {
            if (hasBase(file, purgedHashes)
                    && hasCurrentContent(file)
                    && completeVersionSet.contains(
                            namespace.getFile(file.getPath()).getVersion())) {
                file.removeDictionaryBases(purgedHashes);
            }
        }
        versions.forEach(file -> file.getMetadata().getDictionaryBasesList().forEach(purgedHashes::remove));
        new DictionaryFiles(namespace).purgeContents(purgedHashes, timeMillis);
    }

    private Set<String> findPurgedHashes(List<FileVersion> versions) {
        Set<String> hashes = new TreeSet<>();
        versions.forEach(file -> hashes.addAll(file.getMetadata().getDictionaryBasesList()));
        versions.forEach(file -> hashes.remove(file.getMetadata().getContentHash()));
        hashes.removeIf(hash -> !namespace.hasDescendants(DictionaryPaths.getContentDirectory(hash)));
        return hashes;
    }

    private static boolean hasBase(FileVersion file, Set<String> hashes) {
        return file.getMetadata().getDictionaryBasesList().stream().anyMatch(hashes::contains);
    }

    private boolean hasCurrentContent(FileVersion file) {
        FileEntry metadata = file.getMetadata();
        return namespace.findNode(file.getPath()) instanceof FileVersion current
                && current.getMetadata().hasTable()
                && current.getMetadata().getContentHash().equals(metadata.getContentHash());
    }
}
