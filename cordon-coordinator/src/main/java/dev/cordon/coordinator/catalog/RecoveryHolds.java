package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.storage.DictionaryPaths;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A recovery invalidates every earlier permission to leave the trusted pool, since a lost change may have withdrawn any of them.
 * No record of the lost changes is consulted.
 */
record RecoveryHolds(Namespace namespace) {
    /** An earlier release applied records of lower versions without these holds, and every member must replay them alike. */
    private static final int FIRST_FORMAT_VERSION = 7;

    /**
     * Follows each log record. Also covers the recovery of an earlier release. If that release has opened the link since, it has held
     * the files that a lost change had reached, so only the policies of the files that are still held are in doubt. All files of those
     * policies are held, since one file without the mark would pass its policy on.
     */
    void applyIfDue(int formatVersion, long timeMillis) {
        RecoverySettings settings = namespace.getRecoverySettings();
        if (formatVersion < FIRST_FORMAT_VERSION || !settings.consumePendingHolds()) {
            return;
        }
        if (settings.isLinkClosedByRecovery()) {
            namespace.setHeld(CatalogPaths.ROOT, true, _ -> true);
            revokeWords(timeMillis);
            revokeApprovals(timeMillis);
        } else {
            Set<String> policyHashes = streamHeldFiles()
                    .map(file -> file.getMetadata().getTable().getPolicyHash())
                    .collect(Collectors.toSet());
            namespace.setHeld(
                    CatalogPaths.ROOT,
                    true,
                    file -> policyHashes.contains(file.getTable().getPolicyHash()));
        }
        streamHeldFiles().forEach(FileVersion::markPolicyUnconfirmed);
    }

    private Stream<FileVersion> streamHeldFiles() {
        return namespace.listVersions(CatalogPaths.ROOT).stream()
                .filter(file ->
                        file.getMetadata().hasTable() && file.getMetadata().getHeld());
    }

    private void revokeApprovals(long timeMillis) {
        List<String> hashes = namespace
                .streamCurrentFiles(ApprovalPaths.APPROVALS)
                .map(file -> ApprovalPaths.getHash(file.getPath()))
                .toList();
        if (!hashes.isEmpty()) {
            new DictionaryFiles(namespace)
                    .applyChange(
                            ChangeDictionary.newBuilder()
                                    .addAllRevokedCodeHashes(hashes)
                                    .build(),
                            timeMillis,
                            "");
        }
    }

    private void revokeWords(long timeMillis) {
        List<String> words = namespace
                .streamCurrentFiles(DictionaryPaths.ALLOWED)
                .map(file -> file.getPath().substring(DictionaryPaths.ALLOWED.length() + 1))
                .toList();
        if (words.isEmpty()) {
            return;
        }
        new DictionaryFiles(namespace)
                .applyChange(
                        ChangeDictionary.newBuilder().addAllRevokedWords(words).build(), timeMillis, "");
        for (String word : words) {
            String path = RecoverySettings.REVOKED_WORDS_DIRECTORY + "/" + word;
            if (namespace.findFileOnPath(path) == null && namespace.findNode(path) == null) {
                namespace.addFile(FileEntry.newBuilder().setPath(path).build(), timeMillis, "");
            }
        }
    }

    /** Returns {@code file} with the mark that it gets at its publication. Only a release or another policy clears the mark. */
    FileEntry inheritMark(FileEntry file) {
        boolean keepsMarkedPolicy = namespace.findNode(file.getPath()) instanceof FileVersion replaced
                && replaced.getMetadata().getHasUnconfirmedPolicy()
                && replaced.getMetadata()
                        .getTable()
                        .getPolicyHash()
                        .equals(file.getTable().getPolicyHash());
        boolean isMarked = file.getHeld() && (file.getHasUnconfirmedPolicy() || keepsMarkedPolicy);
        return isMarked == file.getHasUnconfirmedPolicy()
                ? file
                : file.toBuilder().setHasUnconfirmedPolicy(isMarked).build();
    }
}
