package dev.cordon.loader;

import static dev.cordon.storage.DictionaryPaths.ADDED;
import static dev.cordon.storage.DictionaryPaths.MERGED;
import static dev.cordon.storage.DictionaryPaths.REMOVED;
import static dev.cordon.storage.DictionaryPaths.STATE;

import dev.cordon.loader.FileTaskDispatcher.Task;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.MergeInputs;
import dev.cordon.protocol.load.MergeStep;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Replaces the files of the dictionary's state by one merged file, whose ranges of entries the trusted workers write. The
 * catalog accepts one of concurrent merges.
 */
public final class DictionaryMerger {
    /** Fewer segments cost a worker less than the new index that follows a merge. */
    private static final int MIN_ADDED_SEGMENTS = 32;

    /** Bounds the listing that each ingest and each job's code check reads. */
    private static final int MAX_ADDED_SEGMENTS = 1_000;

    /** A smaller range takes less time than the calls that read it. */
    private static final long MIN_RANGE_BYTES = 16 << 20;

    /** Each range costs one read of every segment. A worker with one core runs two tasks. */
    private static final int MAX_RANGES_PER_WORKER = 2;

    private static final int MAX_REFUSED_COMMITS = 3;

    private final Transport transport;
    private final StorageClient storage;
    private final Progress progress;
    private final long minRangeBytes;

    /** Differs after each change that erases the inputs or the blobs of a running merge. */
    private record Stamp(List<String> statePaths, long purgeCount) {}

    DictionaryMerger(Transport transport, StorageClient storage, Progress progress) {
        this(transport, storage, progress, MIN_RANGE_BYTES);
    }

    /** @param minRangeBytes of all inputs, for each range */
    public DictionaryMerger(Transport transport, StorageClient storage, Progress progress, long minRangeBytes) {
        this.transport = transport;
        this.storage = storage;
        this.progress = progress;
        this.minRangeBytes = minRangeBytes;
    }

    /** On return, the merged file counts no segment that was purged before the call. */
    public void mergeIfDue() throws IOException {
        for (int refusalCount = 0; isMergeDue(listState()); ) {
            Stamp stamp = readStamp();
            String writerTag = BlobNames.createWriterTag();
            boolean isWritten = false;
            try (var _ = storage.catalog().openLease()) {
                // Before the listing, so that a later purge reaches the blobs of this merge.
                storage.catalog()
                        .declareIngest(List.of(FileEntry.newBuilder()
                                .setPath(MERGED)
                                .setWriterTag(writerTag)
                                .build()));
                List<FileEntry> inputs = listState();
                if (isMergeDue(inputs)) {
                    FileEntry merged = writeMergedFile(inputs, stamp, writerTag);
                    isWritten = true;
                    storage.catalog().commitDictionaryMerge(listPaths(inputs), merged);
                }
                return;
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                // A purge or another merge fails this one, and the loss of a new replica its commit. It then starts
                // over.
                if (stamp.equals(readStamp()) && (!isWritten || ++refusalCount == MAX_REFUSED_COMMITS)) {
                    throw e;
                }
            }
        }
    }

    private Stamp readStamp() throws IOException {
        return new Stamp(
                storage.catalog().listFilePaths(STATE),
                storage.catalog().getPurgeState().getPurgeCount());
    }

    private List<FileEntry> listState() throws IOException {
        return storage.catalog().findStatus(STATE).isEmpty()
                ? List.of()
                : storage.catalog().listFiles(STATE).stream()
                        .filter(file -> Stream.of(MERGED, ADDED, REMOVED)
                                .anyMatch(parent -> DictionaryPaths.isIn(parent, file.getPath())))
                        .toList();
    }

    /** Below the maximum count, the added segments must outweigh the merged file, which bounds the cost of merges. */
    private static boolean isMergeDue(List<FileEntry> state) {
        List<Block> added = listBlocks(state, ADDED);
        return !listBlocks(state, REMOVED).isEmpty()
                || added.size() >= MAX_ADDED_SEGMENTS
                || (added.size() >= MIN_ADDED_SEGMENTS && sumLengths(added) >= sumLengths(listBlocks(state, MERGED)));
    }

    private FileEntry writeMergedFile(List<FileEntry> inputs, Stamp stamp, String writerTag) throws IOException {
        FileEntry.Builder merged = FileEntry.newBuilder()
                .setPath(
                        DictionaryPaths.formatMergedPath(DictionaryPaths.computeVersion(listPaths(inputs)), writerTag));
        MergeInputs segments = MergeInputs.newBuilder()
                .addAllMerged(listBlocks(inputs, MERGED))
                .addAllAdded(listBlocks(inputs, ADDED))
                .addAllRemoved(listBlocks(inputs, REMOVED))
                .build();
        mergeRanges(segments, stamp, writerTag).forEach(merged::addAllBlocks);
        return merged.setLength(sumLengths(merged.getBlocksList())).build();
    }

    /** Returns the segments of each range, in order. */
    private Collection<List<Block>> mergeRanges(MergeInputs inputs, Stamp stamp, String writerTag) throws IOException {
        long spooledBytes = sumLengths(inputs.getAddedList()) + sumLengths(inputs.getRemovedList());
        long inputBytes = spooledBytes + sumLengths(inputs.getMergedList());
        int rangeCount = Math.clamp(
                inputBytes / minRangeBytes,
                1,
                MAX_RANGES_PER_WORKER
                        * FileTaskDispatcher.listWorkerIds(transport).size());
        Block inputsBlob = storage.blobs().writeBlob(ByteBuffer.wrap(inputs.toByteArray()), writerTag);
        Map<Integer, List<Block>> segmentsByRange = new ConcurrentSkipListMap<>();
        List<Task> tasks = new ArrayList<>();
        for (int index = 0; index < rangeCount; index++) {
            int rangeIndex = index;
            FileTask message = FileTask.newBuilder()
                    .setWriterTag(writerTag)
                    .setMerge(MergeStep.newBuilder()
                            .setInputs(inputsBlob)
                            .setRangeIndex(rangeIndex)
                            .setRangeCount(rangeCount))
                    .build();
            AtomicBoolean isRetry = new AtomicBoolean();
            tasks.add(new Task(
                    "range " + rangeIndex + " of the dictionary",
                    () -> {
                        // No retry could read a blob that the change has erased.
                        if (isRetry.getAndSet(true) && !stamp.equals(readStamp())) {
                            throw new IOException("A purge or another command has changed the dictionary");
                        }
                        return message;
                    },
                    result -> segmentsByRange.put(rangeIndex, result.getMergedSegmentsList())));
        }
        FileTaskDispatcher.runTasks(
                transport, tasks, progress.startPass("merging the dictionary", inputBytes + spooledBytes));
        return segmentsByRange.values();
    }

    private static List<String> listPaths(List<FileEntry> files) {
        return files.stream().map(FileEntry::getPath).toList();
    }

    private static List<Block> listBlocks(List<FileEntry> state, String directory) {
        return state.stream()
                .filter(file -> DictionaryPaths.isIn(directory, file.getPath()))
                .flatMap(file -> file.getBlocksList().stream())
                .toList();
    }

    private static long sumLengths(List<Block> blocks) {
        return blocks.stream().mapToLong(Block::getLength).sum();
    }
}
