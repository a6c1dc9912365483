package dev.cordon.loader;

import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.KeptFields;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The versions that a round replaces, and whose withheld fields stay withheld. A purge may have taken their cause from the
 * dictionary, and only a relabel returns a withdrawn column, since the pool could compare the two versions.
 *
 * @param filesByPath each with the withdrawals that stay, and with {@code has_purged_fields} if it precedes a purge
 */
record KeptVersions(BlobClient blobs, Map<String, FileEntry> filesByPath, List<String> allowedWords) {
    static KeptVersions selectVersions(
            StorageClient storage, Collection<FileEntry> replaced, List<String> statePaths, boolean isRelabel)
            throws IOException {
        CatalogClient catalog = storage.catalog();
        boolean hasPurged = !replaced.isEmpty() && catalog.getPurgeState().getPurgeCount() > 0;
        long recordedVersion = replaced.isEmpty() ? 0 : readVersion(catalog, DictionaryPaths.LAST_PURGE);
        // The purges of an earlier release have left no marker, and preceded the dictionary's upgrade.
        long purgeVersion = Math.max(recordedVersion, hasPurged ? readVersion(catalog, DictionaryPaths.COMPLETE) : 0);
        Map<String, FileEntry> filesByPath = new HashMap<>();
        for (FileEntry file : replaced) {
            boolean precedesPurge = file.getTable().getHasPurgedFields()
                    || (file.hasTable()
                            && DictionaryPaths.parseFileVersion(file.getTable().getDictionaryVersion()) < purgeVersion);
            if (precedesPurge
                    || (!isRelabel && (file.getTable().getHasKeptFields() || file.getWithdrawnIdsCount() > 0))) {
                FileEntry.Builder kept = file.toBuilder();
                kept.getTableBuilder().setHasPurgedFields(precedesPurge);
                boolean returnsColumns = isRelabel && file.getFirstWithdrawalVersion() >= recordedVersion;
                filesByPath.put(file.getPath(), (returnsColumns ? kept.clearRemaindersByWithdrawnId() : kept).build());
            }
        }
        return new KeptVersions(storage.blobs(), filesByPath, DictionaryPaths.listAllowedWords(statePaths));
    }

    /** Zero if {@code path} does not exist. */
    static long readVersion(CatalogClient catalog, String path) throws IOException {
        return catalog.findFiles(List.of(path), false)
                .getOrDefault(path, FileEntry.getDefaultInstance())
                .getVersion();
    }

    FileEntry getVersion(String path) {
        return filesByPath.getOrDefault(path, FileEntry.getDefaultInstance());
    }

    KeptFields readFields(String path) throws IOException {
        KeptFields fields = new KeptFields(allowedWords);
        FileEntry file = getVersion(path);
        if (!file.hasTable()) {
            return fields;
        }
        Schema schema = Schema.parse(file.getTable());
        for (Block block : FileBlocks.listMapBlocks(file)) {
            List<Integer> withdrawnColumns = listWithdrawnColumns(file, block);
            for (Block part : block.getKind() == BlockKind.BLOCK_KIND_JOINED ? block.getPartsList() : List.of(block)) {
                fields.addBlock(schema, openBlock(path, part), withdrawnColumns);
            }
        }
        return fields;
    }

    private OriginalBlock openBlock(String path, Block block) throws IOException {
        try {
            return OriginalBlock.open(blobs.readBlob(block));
        } catch (IOException e) {
            throw new IOException(
                    path + " keeps what its present version withholds, which is unreadable; if that is lost for"
                            + " good, delete it and ingest the file again: " + e.getMessage(),
                    e);
        }
    }

    /** A block that is withdrawn whole, as by an upgrade, names no column that showed a label. */
    private static List<Integer> listWithdrawnColumns(FileEntry file, Block block) {
        return file.getRemaindersByWithdrawnIdOrDefault(block.getSanitizedId(), BlockRemainder.getDefaultInstance())
                .getWithdrawnColumnsList();
    }
}
