package dev.cordon.loader;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.KeptFields;
import dev.cordon.ingest.label.MatchedFields;
import dev.cordon.ingest.label.MovedFields;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.FileEntryOrBuilder;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a round replaces, and whose withheld fields stay withheld. A purge may have taken their cause from the
 * dictionary, and only a relabel returns a withdrawn column, since the pool could compare the two versions.
 *
 * @param filesByPath each with the withdrawals that stay, with {@code has_purged_fields} if it precedes a purge, and with
 *     {@code is_unsent} unless it must be {@linkplain #findWithdrawals compared} with its next version
 */
record KeptVersions(
        BlobClient blobs, Map<String, FileEntry> filesByPath, List<String> allowedWords, MovedRows.Fields moved) {
    /** Why a round sanitizes files. */
    enum Purpose {
        INGEST,
        /** A release, or the end of a correction by an ingest. */
        REFRESH,
        RELABEL
    }

    /**
     * The columns that a reload finds to show a labeled value before any search has withdrawn them.
     *
     * @param wholeColumns those that may do so in an unreadable block
     */
    record Withdrawals(Map<String, List<Integer>> columnsBySanitizedId, List<Integer> wholeColumns) {
        static final Withdrawals NONE = new Withdrawals(Map.of(), List.of());
    }

    static KeptVersions selectVersions(
            StorageClient storage, Collection<FileEntry> replaced, List<String> statePaths, Purpose purpose)
            throws IOException {
        CatalogClient catalog = storage.catalog();
        long recordedVersion = replaced.isEmpty() ? 0 : readVersion(catalog, DictionaryPaths.LAST_PURGE);
        long upgradeVersion = replaced.isEmpty() ? 0 : readVersion(catalog, DictionaryPaths.COMPLETE);
        // The purges of an earlier release have left no marker, and preceded the dictionary's upgrade.
        boolean hasPurged = !replaced.isEmpty() && catalog.getPurgeState().getPurgeCount() > 0;
        long purgeVersion = Math.max(recordedVersion, hasPurged ? upgradeVersion : 0);
        String dictionaryVersion = DictionaryPaths.computeVersion(statePaths);
        Map<String, FileEntry> filesByPath = new HashMap<>();
        for (FileEntry file : replaced) {
            if (!file.hasTable()) {
                continue;
            }
            long version = DictionaryPaths.parseFileVersion(file.getTable().getDictionaryVersion());
            FileEntry.Builder kept = file.toBuilder()
                    .setIsUnsent(file.getIsUnsent()
                            || purpose != Purpose.INGEST
                            || file.getTable().getDictionaryVersion().equals(dictionaryVersion));
            kept.getTableBuilder().setHasPurgedFields(file.getTable().getHasPurgedFields() || version < purgeVersion);
            if (purpose == Purpose.RELABEL && file.getFirstWithdrawalVersion() >= recordedVersion) {
                kept.clearWithdrawnIds().clearRemaindersByWithdrawnId();
            } else if (file.getFirstWithdrawalVersion() >= upgradeVersion) {
                addEmptyRemainders(kept);
            }
            if (purpose == Purpose.RELABEL
                    ? kept.getTable().getHasPurgedFields()
                    : keepsFields(kept) || !kept.getIsUnsent()) {
                filesByPath.put(file.getPath(), kept.build());
            }
        }
        return new KeptVersions(
                storage.blobs(), filesByPath, DictionaryPaths.listAllowedWords(statePaths), MovedRows.Fields.NONE);
    }

    KeptVersions withMovedFields(MovedRows.Fields fields) {
        return new KeptVersions(blobs, filesByPath, allowedWords, fields);
    }

    /** A search withdraws a block whole when every visible column shows a label. An upgrade does so whatever the columns show. */
    private static void addEmptyRemainders(FileEntry.Builder file) {
        for (String sanitizedId : file.getWithdrawnIdsList()) {
            if (!file.containsRemaindersByWithdrawnId(sanitizedId)) {
                file.putRemaindersByWithdrawnId(
                        sanitizedId,
                        BlockRemainder.newBuilder()
                                .addAllWithdrawnColumns(ContiguousSet.closedOpen(
                                        0, file.getTable().getColumnsCount()))
                                .build());
            }
        }
    }

    static boolean keepsFields(FileEntryOrBuilder file) {
        return file.getTable().getHasPurgedFields()
                || file.getTable().getHasKeptFields()
                || file.getWithdrawnIdsCount() > 0;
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

    /** Null if nothing is kept. */
    @Nullable
    KeptFields readFields(String path, Withdrawals found) throws IOException {
        FileEntry file = getVersion(path);
        if (!keepsFields(file) && found.equals(Withdrawals.NONE)) {
            return null;
        }
        KeptFields fields = new KeptFields(Schema.parse(file.getTable()), allowedWords);
        fields.addWholeColumns(found.wholeColumns());
        List<Block> blocks = FileBlocks.listMapBlocks(file).stream()
                .filter(block ->
                        keepsFields(file) || found.columnsBySanitizedId().containsKey(block.getSanitizedId()))
                .toList();
        readBlocks(file, blocks, found, fields::addBlock);
        if (fields.hasTexts() && found.wholeColumns().isEmpty()) {
            readBlocks(file, FileBlocks.listMapBlocks(file), found, fields::addShownFields);
        }
        return fields;
    }

    private void readBlocks(
            FileEntry file, List<Block> blocks, Withdrawals found, BiConsumer<OriginalBlock, List<Integer>> consumer)
            throws IOException {
        for (Block block : blocks) {
            List<Integer> withdrawnColumns = new ArrayList<>(listWithdrawnColumns(file, block));
            withdrawnColumns.addAll(found.columnsBySanitizedId().getOrDefault(block.getSanitizedId(), List.of()));
            for (Block part : listParts(block)) {
                consumer.accept(openBlock(file.getPath(), part), withdrawnColumns);
            }
        }
    }

    /** Null unless the pool may have the file's version, and the dictionary has changed since that was sanitized. */
    @Nullable
    MatchedFields startComparison(String path) throws IOException {
        FileEntry file = getVersion(path);
        return file.hasTable() && !file.getIsUnsent() ? new MatchedFields(Schema.parse(file.getTable())) : null;
    }

    /** Reads only the blocks that {@code next} has changed. */
    Withdrawals findWithdrawals(FileEntry next, MatchedFields matched) throws IOException {
        FileEntry file = getVersion(next.getPath());
        Set<String> unchangedIds = Set.copyOf(Lists.transform(next.getBlocksList(), Block::getSanitizedId));
        Map<String, List<Integer>> columnsBySanitizedId = new HashMap<>();
        for (Block block : matched.listColumns().isEmpty() ? List.<Block>of() : FileBlocks.listMapBlocks(file)) {
            if (block.getRowCount() == 0 || unchangedIds.contains(block.getSanitizedId())) {
                continue;
            }
            Set<Integer> columns = new TreeSet<>(columnsBySanitizedId.getOrDefault(block.getSanitizedId(), List.of()));
            for (Block part : listParts(block)) {
                if (!(findBlock(part) instanceof OriginalBlock original)) {
                    return new Withdrawals(Map.of(), matched.listColumns());
                }
                columns.addAll(matched.findShowingColumns(original));
            }
            columns.removeAll(listWithdrawnColumns(file, block));
            if (!columns.isEmpty()) {
                columnsBySanitizedId.put(block.getSanitizedId(), List.copyOf(columns));
            }
        }
        return new Withdrawals(columnsBySanitizedId, List.of());
    }

    /** Whether a purge may have erased the cause of a field that the file keeps. */
    boolean mayKeepPurgedFields(String path) {
        return getVersion(path).getTable().getHasPurgedFields()
                || (moved.appliesTo(path) && MovedFields.hasPurgedField(moved.entries()));
    }

    /** @param file one of {@link #filesByPath}, with only some of its {@linkplain FileBlocks#listMapBlocks map blocks} */
    void addMovedFields(FileEntry file, MovedFields fields, MovedFields.RecordLabeler labeler) throws IOException {
        Schema schema = Schema.parse(file.getTable());
        MovedFields.EarlierFile earlier = new MovedFields.EarlierFile(
                schema,
                keepsFields(file) ? new KeptFields(schema, allowedWords) : null,
                file.getTable().getHasPurgedFields(),
                !file.getIsUnsent());
        for (Block block : file.getBlocksList()) {
            for (Block part : listParts(block)) {
                OriginalBlock original = keepsFields(file) ? openBlock(file.getPath(), part) : findBlock(part);
                if (original != null) {
                    fields.addBlock(earlier, original, listWithdrawnColumns(file, block), labeler);
                }
            }
        }
    }

    /** Null if the block is unreadable. A reload is how a lost block is repaired. */
    private @Nullable OriginalBlock findBlock(Block block) throws InterruptedIOException {
        try {
            return OriginalBlock.open(blobs.readBlob(block));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            return null;
        }
    }

    private static List<Block> listParts(Block block) {
        return block.getKind() == BlockKind.BLOCK_KIND_JOINED ? block.getPartsList() : List.of(block);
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

    private static List<Integer> listWithdrawnColumns(FileEntry file, Block block) {
        return file.getRemaindersByWithdrawnIdOrDefault(block.getSanitizedId(), BlockRemainder.getDefaultInstance())
                .getWithdrawnColumnsList();
    }
}
