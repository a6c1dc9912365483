package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.block.JoinedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.RecordLabels;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Brings the data of an earlier release under the current matching rules. It derives every file's segments again, and
 * then withdraws each block that shows a field which the rules now withhold. Each step records the last file version
 * that it has done, so an interrupted upgrade goes on from there. The segments of replaced and deleted files stay, since
 * their originals are gone. A file that cannot be read keeps its segments too, and all its blocks are withdrawn.
 */
final class DictionaryUpgrade {
    private static final String REBUILT_VERSION_SETTING = "upgrade-8-rebuilt-file-version";
    private static final String CHECKED_VERSION_SETTING = "upgrade-8-checked-file-version";
    private static final int FILES_PER_STEP = 200;
    private static final int PATHS_PER_CHANGE = 10_000;

    private final Transport transport;
    private final StorageClient storage;
    private final CatalogClient catalog;
    private final IngestWorkers workers;
    private final TaskPool pool;
    private final Progress progress;

    interface FilesConsumer {
        void acceptFiles(List<FileEntry> files) throws IOException;
    }

    DictionaryUpgrade(
            Transport transport, StorageClient storage, IngestWorkers workers, TaskPool pool, Progress progress) {
        this.transport = transport;
        this.storage = storage;
        this.workers = workers;
        this.pool = pool;
        this.progress = progress;
        catalog = storage.catalog();
    }

    /** @param segmentWriter publishes the segments of the given files */
    void upgradeFiles(List<FileEntry> files, FilesConsumer segmentWriter) throws IOException {
        if (!files.isEmpty()) {
            // A downgrade restores a backup that names the files which this upgrade replaces.
            catalog.changeDictionary(ChangeDictionary.newBuilder().setRetainsFiles(true));
        }
        processRemainingFiles(files, REBUILT_VERSION_SETTING, step -> rebuildSegments(step, segmentWriter));
        List<String> segmentPaths = catalog.listFilePaths(DictionaryPaths.CONTENTS);
        if (!segmentPaths.isEmpty()) {
            Set<String> currentHashes =
                    files.stream().map(FileEntry::getContentHash).collect(Collectors.toSet());
            removeRebuiltSegments(segmentPaths, currentHashes);
            markFirstReleaseSegments();
            new DictionaryMerger(transport, storage, progress).mergeIfDue();
            long goneCount = selectHashes(segmentPaths, _ -> true).stream()
                    .filter(hash -> !currentHashes.contains(hash))
                    .count();
            if (goneCount > 0) {
                progress.reportWarning(
                        ("%,d replaced or deleted file(s) cannot be read again. Their values stay labeled, but only in the"
                                        + " spellings that the earlier release derived; ingest them with --hold to derive the others")
                                .formatted(goneCount));
            }
        }
        String indexHash = DictionaryPaths.computeIndexHash(catalog.listFilePaths(DictionaryPaths.STATE));
        processRemainingFiles(files, CHECKED_VERSION_SETTING, step -> withdrawBlocks(step, indexHash));
        // The log of an earlier release has the same change, so replaying it must not write this release's marker.
        catalog.changeDictionary(ChangeDictionary.newBuilder().setMarkComplete(true));
        // Concurrent commands each publish the marker, and only files with a content hash can be identical.
        catalog.publishFiles(
                List.of(FileEntry.newBuilder()
                        .setPath(DictionaryPaths.COMPLETE)
                        .setContentHash(Hashing.sha256().hashBytes(new byte[0]).toString())
                        .build()),
                ExistingFileRule.EXISTING_FILE_RULE_SKIP_IDENTICAL);
        // A new revision makes the workers list the state again.
        catalog.changeDictionary(ChangeDictionary.newBuilder());
    }

    /** A content without a segment of a later release was not readable, and keeps those of the first. */
    private void removeRebuiltSegments(List<String> segmentPaths, Set<String> currentHashes) throws IOException {
        Set<String> rebuiltHashes =
                Sets.intersection(currentHashes, selectHashes(segmentPaths, path -> !isOfFirstRelease(path)));
        List<String> removedPaths = segmentPaths.stream()
                .filter(path -> isOfFirstRelease(path) && rebuiltHashes.contains(DictionaryPaths.getContentHash(path)))
                .toList();
        for (List<String> batch : Lists.partition(removedPaths, PATHS_PER_CHANGE)) {
            catalog.changeDictionary(ChangeDictionary.newBuilder()
                    .addAllRemovedSegmentPaths(batch)
                    .setKeepsRetiredContents(true));
        }
    }

    /** Each such content gets the markers, so that they leave with the last purge. All share one blob. */
    private void markFirstReleaseSegments() throws IOException {
        Set<String> hashes =
                selectHashes(catalog.listFilePaths(DictionaryPaths.CONTENTS), DictionaryUpgrade::isOfFirstRelease);
        if (!hashes.isEmpty()) {
            Map<String, Block> markers = NewSegments.storeSegment(
                    storage.blobs(),
                    BlobNames.createWriterTag(),
                    List.of(),
                    DictionarySegment.listFirstReleaseMarkers());
            NewSegments.publishSegments(
                    storage,
                    hashes.stream()
                            .flatMap(hash -> NewSegments.createEntries(hash, markers).stream())
                            .toList());
        }
    }

    private static boolean isOfFirstRelease(String segmentPath) {
        return !segmentPath.endsWith(NewSegments.NAME_SUFFIX);
    }

    private static Set<String> selectHashes(List<String> segmentPaths, Predicate<String> isSelected) {
        return segmentPaths.stream()
                .filter(isSelected)
                .map(DictionaryPaths::getContentHash)
                .collect(Collectors.toSet());
    }

    /** Leaves out the files that fail the step and that no repetition could read. */
    private void rebuildSegments(List<FileEntry> files, FilesConsumer segmentWriter) throws IOException {
        try {
            segmentWriter.acceptFiles(files);
        } catch (IOException failure) {
            List<FileEntry> readable = new ArrayList<>();
            for (FileEntry file : files) {
                if (readFile(file, _ -> {}, "The dictionary keeps only what the earlier release found in it")) {
                    readable.add(file);
                }
            }
            if (readable.size() == files.size()) {
                throw failure;
            }
            segmentWriter.acceptFiles(readable);
        }
    }

    /** Returns false, after a warning that ends with {@code consequence}, if the file is refused or has lost a block. */
    private boolean readFile(FileEntry file, Source.BatchConsumer consumer, String consequence) throws IOException {
        String problem = file.getPath() + " has a block with no intact replica";
        if (LostBlobs.findUnreadablePaths(storage.blobs(), List.of(file)).isEmpty()) {
            try {
                Source.openStoredFile(storage, file, null).readBatches(Hashing.crc32c(), consumer);
                return true;
            } catch (InvalidInputException e) {
                problem = e.getMessage();
            }
        } else if (!LostBlobs.isLossConfirmed(transport, catalog, file)) {
            throw new IOException(
                    problem + " on the running trusted workers; repeat this when all are UP, or delete the file");
        }
        progress.reportWarning(problem + ". " + consequence);
        return false;
    }

    private void processRemainingFiles(List<FileEntry> files, String setting, FilesConsumer consumer)
            throws IOException {
        long doneVersion = Long.parseLong("0" + catalog.getSetting(setting).toStringUtf8());
        List<FileEntry> remaining = files.stream()
                .filter(file -> file.getVersion() > doneVersion)
                .sorted(Comparator.comparingLong(FileEntry::getVersion))
                .toList();
        for (List<FileEntry> step : Lists.partition(remaining, FILES_PER_STEP)) {
            consumer.acceptFiles(step);
            catalog.putSetting(
                    setting,
                    ByteString.copyFromUtf8(Long.toString(step.getLast().getVersion())));
        }
    }

    /** A held file needs no check, since its release sanitizes it again. */
    private void withdrawBlocks(List<FileEntry> files, String indexHash) throws IOException {
        List<FileCheck> checks = files.stream()
                .filter(file -> !file.getHeld())
                .map(FileCheck::new)
                .toList();
        LongConsumer meter = progress.startPass(
                "checking blocks",
                checks.stream()
                        .mapToLong(
                                check -> FileBlocks.getConvertedFile(check.file).getLength())
                        .sum());
        catalog.withdrawBlocks(pool.mapItems(checks, check -> check.findOutdatedBlocks(indexHash, meter)).stream()
                .flatMap(List::stream)
                .toList());
    }

    /** Labels one file again, and compares each row of its blocks with the result. */
    private final class FileCheck {
        final FileEntry file;
        final Deque<Block> remainingBlocks;
        final List<Block> outdatedBlocks = new ArrayList<>();
        /** For each row that is not compared yet, the stored indexes of the columns that it now withholds. */
        final Map<Long, int[]> withheldColumnsByOffset = new HashMap<>();

        long labeledBytes;
        long comparedBytes;

        FileCheck(FileEntry file) {
            this.file = file;
            remainingBlocks = new ArrayDeque<>(FileBlocks.listMapBlocks(file));
        }

        List<WithdrawnBlock> findOutdatedBlocks(String indexHash, LongConsumer meter) throws IOException {
            readFile(
                    file,
                    batch -> {
                        if (labeledBytes == 0) {
                            verifyReading(batch.schema());
                        }
                        addLabels(batch, Schema.parse(file.getTable()), workers.labelRecords(batch, indexHash));
                        compareLabeledBlocks();
                        meter.accept(batch.length());
                    },
                    "Its remaining blocks stay in the trusted pool");
            outdatedBlocks.addAll(remainingBlocks);
            return outdatedBlocks.stream()
                    .filter(block -> block.getRowCount() > 0)
                    .map(block -> WithdrawnBlock.newBuilder()
                            .setFileVersion(file.getVersion())
                            .setSanitizedId(block.getSanitizedId())
                            .build())
                    .toList();
        }

        /** The stored columns are other fields than those labeled now, if the earlier release guessed another layout. */
        private void verifyReading(Schema current) throws IOException {
            TypedOriginals.verifyOriginal(storage, file, current.getPolicy());
            Table stored = file.getTable();
            if (current.getDelimiter() >= 0
                    && !(stored.getDelimiter().equals(current.getTable().getDelimiter())
                            && stored.getTitleRowCount() == current.getTable().getTitleRowCount())) {
                throw new InvalidInputException(
                        "the earlier release read it with another delimiter or header, which jobs use until you relabel it");
            }
        }

        private void addLabels(Records batch, Schema stored, RecordLabels labels) {
            int field = 0;
            for (int index = 0; index < labels.getLengthsCount(); index++) {
                int[] columns = new int[labels.getWithheldCounts(index)];
                for (int count = 0; count < columns.length; count++) {
                    int column = WithholdingReason.getColumnIndex(labels.getWithheldFields(field++));
                    columns[count] = stored.getColumnCount() == batch.schema().getColumnCount()
                            ? column
                            : stored.findColumn(batch.schema().getColumn(column).name());
                }
                if (labels.getWeights(index) > 0) {
                    withheldColumnsByOffset.put(labeledBytes, columns);
                }
                labeledBytes += labels.getLengths(index);
            }
        }

        private void compareLabeledBlocks() {
            while (!remainingBlocks.isEmpty()
                    && comparedBytes + remainingBlocks.getFirst().getLength() <= labeledBytes) {
                Block block = remainingBlocks.removeFirst();
                OriginalBlock head = openBlock(block);
                if (showsWithheldField(
                        block.getPartsCount() == 0
                                ? head
                                : new JoinedBlock(head, block.getPartsList(), this::openBlock))) {
                    outdatedBlocks.add(block);
                }
                comparedBytes += block.getLength();
                withheldColumnsByOffset.keySet().removeIf(offset -> offset < comparedBytes);
            }
        }

        private boolean showsWithheldField(OriginalView block) {
            for (int row = 0; row < block.getRowCount(); row++) {
                int[] columns = withheldColumnsByOffset.get(comparedBytes + block.getRowOffset(row));
                if (columns == null) {
                    return true;
                }
                for (int column : columns) {
                    if (column >= 0
                            && Arrays.binarySearch(block.getSanitizedView().getWithheldRows(column), row) < 0) {
                        return true;
                    }
                }
            }
            return false;
        }

        private OriginalBlock openBlock(Block block) {
            try {
                return OriginalBlock.open(storage.blobs().readBlob(block));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
