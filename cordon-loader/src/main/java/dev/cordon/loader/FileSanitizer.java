package dev.cordon.loader;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.primitives.Longs;
import dev.cordon.ingest.block.BlockCutter;
import dev.cordon.ingest.block.BlockJoiner;
import dev.cordon.ingest.block.LabeledRecords;
import dev.cordon.ingest.block.PartReader;
import dev.cordon.ingest.label.KeptFields;
import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.MatchedFields;
import dev.cordon.ingest.label.MovedFields;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.loader.FilePasses.Round;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Labels one file's records, cuts them into blocks, and stores those. */
final class FileSanitizer {
    private static final int SOURCE_BLOB_BYTES = 16 << 20;

    /** The cutter looks 2.3 blocks ahead, and some batches are being labeled. */
    private static final int MAX_REPLAYED_BYTES = 96 << 20;

    private final Round round;
    private final BlockWriter writer;
    private final TaskPool calls;
    private final ReplayStream replay;
    private final ScannedFile file;
    private final @Nullable KeptFields keptFields;
    private final @Nullable MatchedFields matchedFields;
    private final LabelSummary summary = new LabelSummary();
    private final HashingInputStream input;
    private final List<Block> blocks = new ArrayList<>();
    private final TaskPool.Sequence<Block> stores;
    private final Table.Builder framing = Table.newBuilder();
    private Table table = Table.getDefaultInstance();
    private @Nullable Cutting cutting;

    private record Cutting(BlockCutter cutter, PartReader parts, TaskPool.Sequence<RecordLabels> labelings) {}

    private FileSanitizer(
            Round round,
            BlockWriter writer,
            TaskPool calls,
            ScannedFile file,
            ReplayStream replay,
            KeptVersions.Withdrawals found)
            throws IOException {
        keptFields = round.keptVersions().readFields(file.source().path(), found);
        matchedFields = found.equals(KeptVersions.Withdrawals.NONE)
                ? round.keptVersions().startComparison(file.source().path())
                : null;
        this.writer = writer;
        this.calls = calls;
        this.replay = replay;
        this.round = round;
        this.file = file;
        input = new HashingInputStream(Hashing.crc32c(), replay);
        stores = calls.startSequence(block -> {
            blocks.add(block);
            round.meter().accept(block.getLength());
        });
    }

    /** Returns the stored but unpublished file. */
    static FileEntry sanitizeFile(Round round, BlockWriter writer, TaskPool calls, ScannedFile file)
            throws IOException {
        return sanitizeFile(round, writer, calls, file, KeptVersions.Withdrawals.NONE);
    }

    /** Starts over, once, if the earlier version showed a field that now matches. */
    private static FileEntry sanitizeFile(
            Round round, BlockWriter writer, TaskPool calls, ScannedFile file, KeptVersions.Withdrawals earlierFound)
            throws IOException {
        KeptVersions.Withdrawals found;
        try (ReplayStream replay = new ReplayStream(file.source().opener(), MAX_REPLAYED_BYTES)) {
            FileSanitizer sanitizer = new FileSanitizer(round, writer, calls, file, replay, earlierFound);
            FileEntry entry = sanitizer.storeFile().build();
            found = sanitizer.matchedFields instanceof MatchedFields matched
                    ? round.keptVersions().findWithdrawals(entry, matched)
                    : KeptVersions.Withdrawals.NONE;
            if (found.equals(KeptVersions.Withdrawals.NONE)) {
                round.summary().addCounts(sanitizer.summary.getCounts());
                return entry;
            }
        }
        return sanitizeFile(round, writer, calls, file, found);
    }

    private FileEntry.Builder storeFile() throws IOException {
        Schema schema = file.readAgain(this::labelBatch);
        if (cutting != null) {
            cutting.labelings().awaitResults();
            storeBlocks(cutting.cutter().finishFile(), cutting.parts());
        }
        stores.awaitResults();
        file.verifyChecksum(input.hash());
        framing.setHasPurgedFields(framing.getHasKeptFields()
                && round.keptVersions().mayKeepPurgedFields(file.source().path()));
        long length = blocks.stream().mapToLong(Block::getLength).sum();
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath(file.source().path())
                .setContentHash(file.contentHash())
                .setTable(schema.getTable().toBuilder()
                        .mergeFrom(framing.build())
                        .setDictionaryVersion(round.dictionaryVersion()))
                .addAllBlocks(blocks);
        Source.Original original = file.source().original();
        return original == null
                ? entry.setLength(length)
                : storeOriginal(
                        original, entry.setConversion(original.conversion()).setConvertedLength(length));
    }

    private void labelBatch(Records batch) throws IOException {
        replay.addBatch(batch.bytes(), batch.length());
        if (cutting == null) {
            table = batch.schema().getTable();
            BlockCutter cutter =
                    new BlockCutter(batch.schema(), batch.schema().getPolicy().blockWeight());
            PartReader parts = new PartReader(input, batch.schema(), batch.preambleBytes());
            cutting = new Cutting(cutter, parts, calls.startSequence(labels -> {
                summary.addLabels(batch.schema(), labels);
                Labeler.recordFraming(labels, framing);
                storeBlocks(cutter.addLabels(labels), parts);
            }));
        }
        cutting.labelings().submitTask(() -> {
            RecordLabels labels = writer.labelRecords(batch, round.dictionaryIndexHash(), listKeptPositions(batch));
            if (matchedFields != null) {
                matchedFields.addBatch(batch, labels);
            }
            return labels;
        });
    }

    private long[] listKeptPositions(Records batch) {
        long[] kept = keptFields == null ? new long[0] : keptFields.listPositions(batch);
        MovedRows.Fields moved = round.keptVersions().moved();
        if (moved.appliesTo(file.source().path())) {
            kept = Longs.concat(kept, MovedFields.listPositions(moved.entries(), batch));
            Arrays.sort(kept);
        }
        return kept;
    }

    private void storeBlocks(List<List<RecordLabels>> cuts, PartReader parts) throws IOException {
        for (List<RecordLabels> cut : cuts) {
            for (RecordLabels labels : cut) {
                LabeledRecords part = parts.readPart(labels);
                List<Block> earlier = listEarlierBlocks(
                        cut.size() > 1 ? BlockKind.BLOCK_KIND_PART : BlockKind.BLOCK_KIND_WHOLE,
                        part.records().length());
                stores.submitTask(() -> writer.storeBlock(part, earlier, round.writerTag()));
            }
            if (cut.size() > 1) {
                stores.awaitResults();
                List<Block> stored = blocks.subList(blocks.size() - cut.size(), blocks.size());
                stored.replaceAll(BlockJoiner::convertToPart);
                stored.addFirst(writer.joinBlocks(
                        stored, listEarlierBlocks(BlockKind.BLOCK_KIND_JOINED, 0), round.writerTag()));
            }
        }
    }

    private List<Block> listEarlierBlocks(BlockKind kind, long length) {
        return EarlierBlocks.listCandidates(
                round.getEarlierVersion(file.source().path()), table, kind, length);
    }

    private FileEntry.Builder storeOriginal(Source.Original original, FileEntry.Builder entry) throws IOException {
        try (HashingInputStream bytes =
                new HashingInputStream(Hashing.sha256(), original.opener().openStream())) {
            for (byte[] blob = bytes.readNBytes(SOURCE_BLOB_BYTES);
                    blob.length > 0;
                    blob = bytes.readNBytes(SOURCE_BLOB_BYTES)) {
                Block block = writer.storeBytes(
                        blob, listEarlierBlocks(BlockKind.BLOCK_KIND_SOURCE, blob.length), round.writerTag());
                entry.addBlocks(block.toBuilder().setKind(BlockKind.BLOCK_KIND_SOURCE))
                        .setLength(entry.getLength() + blob.length);
            }
            file.verifyUnchanged(bytes.hash().toString().equals(file.contentHash()));
        }
        return entry;
    }
}
