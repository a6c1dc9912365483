package dev.cordon.trusted.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cordon.ingest.label.dictionary.AllowedWords;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.DictionaryIndex;
import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.ingest.label.dictionary.DictionaryState;
import dev.cordon.ingest.label.dictionary.ForwardingIndex;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import dev.cordon.trusted.WorkerContext;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This worker's index of the dictionary, brought up to date with the catalog on use. Thread-safe. */
public final class WorkerDictionary {
    /** Beyond this, each index of a block is compared whole with the dictionary once. */
    private static final int MAX_CHANGED_KEYS = 4 << 20;

    private final StorageClient storage;
    private final Path directory;
    private final Set<String> indexedPaths = new HashSet<>();

    /** Also the files of which a failed load left some entries. */
    private final Set<String> partlyIndexedPaths = new HashSet<>();

    /** As in {@link DictionaryState}. */
    private final List<long[]> changedKeys = new ArrayList<>();

    private long changedKeyCount;
    private long epoch;
    /** Whether a snapshot has the current epoch. Until then no change needs to be recorded. */
    private boolean isEpochPublished;

    private List<String> allowedWords = List.of();
    private DictionaryIndex index;
    private @Nullable IOException failure;
    private long failureNanos;
    /** Read without the lock, which a load holds for long. */
    private volatile @Nullable Snapshot snapshot;

    private record Snapshot(
            DictionaryState state,
            ForwardingIndex index,
            String indexHash,
            boolean needsUpgrade,
            long listingStartNanos) {}

    public WorkerDictionary(WorkerContext context) throws IOException {
        storage = context.getStorage();
        directory = context.getConfig().directory().resolve("dictionary");
        index = new DictionaryIndex(directory);
        context.addPurgeAction(_ -> dropOutdatedIndex(DictionaryPaths.selectIndexedPaths(listStatePaths())));
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the dictionary that {@code expectedHash} names, or a later one. */
    Dictionary getDictionary(String expectedHash) throws IOException {
        return getState(expectedHash).getDictionary();
    }

    /** As {@link #getDictionary}. */
    DictionaryState getState(String expectedHash) throws IOException {
        return getSnapshot(known -> known.indexHash().equals(expectedHash)).state();
    }

    /** Returns a dictionary that was current at some time after {@code sinceNanos}, of {@link System#nanoTime}. */
    public Dictionary getDictionarySince(long sinceNanos) throws IOException {
        Snapshot current = getSnapshot(known -> known.listingStartNanos() - sinceNanos > 0);
        verifyUpgraded(current.needsUpgrade());
        return current.state().getDictionary();
    }

    /** Returns the current dictionary, or empty if nothing was added to it since {@code version}. */
    Optional<Dictionary> findLaterDictionary(String version) throws IOException {
        List<String> paths = listStatePaths();
        // An ingested file exists, so even an empty dictionary is an earlier release's unless it is marked.
        verifyUpgraded(!paths.contains(DictionaryPaths.COMPLETE));
        return DictionaryPaths.computeVersion(paths).equals(version)
                ? Optional.empty()
                : Optional.of(getDictionary(DictionaryPaths.computeIndexHash(paths)));
    }

    private static void verifyUpgraded(boolean needsUpgrade) throws IOException {
        if (needsUpgrade) {
            throw new IOException("an earlier release wrote it; run 'cordon upgrade'");
        }
    }

    private Snapshot getSnapshot(Predicate<Snapshot> isCurrent) throws IOException {
        if (snapshot instanceof Snapshot known && isCurrent.test(known)) {
            return known;
        }
        long requestNanos = System.nanoTime();
        synchronized (this) {
            if (snapshot instanceof Snapshot known && isCurrent.test(known)) {
                return known;
            }
            // The threads that waited for a load share its failure, and do not each repeat its retries.
            if (failure != null && failureNanos - requestNanos > 0) {
                throw new IOException(failure.getMessage(), failure);
            }
            try {
                return loadSnapshot();
            } catch (IOException e) {
                failure = e;
                failureNanos = System.nanoTime();
                throw e;
            }
        }
    }

    private Snapshot loadSnapshot() throws IOException {
        long startNanos = System.nanoTime();
        for (List<String> paths = listStatePaths(); ; ) {
            try {
                indexFiles(DictionaryPaths.selectIndexedPaths(paths));
                if (!allowedWords.equals(DictionaryPaths.listAllowedWords(paths))) {
                    allowedWords = DictionaryPaths.listAllowedWords(paths);
                    startEpoch();
                }
                isEpochPublished = true;
                ForwardingIndex forwarding = new ForwardingIndex(
                        index,
                        released -> getSnapshot(known -> !known.index().equals(released))
                                .index());
                Snapshot loaded = new Snapshot(
                        new DictionaryState(
                                allowedWords.isEmpty() ? forwarding : new AllowedWords(forwarding, allowedWords),
                                epoch,
                                List.copyOf(changedKeys)),
                        forwarding,
                        DictionaryPaths.computeIndexHash(paths),
                        DictionaryPaths.needsUpgrade(paths),
                        startNanos);
                snapshot = loaded;
                return loaded;
            } catch (IOException e) {
                // A merge or a purge erases its files at once.
                List<String> currentPaths = listStatePaths();
                if (Set.copyOf(currentPaths).containsAll(paths)) {
                    throw e;
                }
                paths = currentPaths;
            }
        }
    }

    private List<String> listStatePaths() throws IOException {
        return storage.catalog().listFilePaths(DictionaryPaths.STATE);
    }

    private void indexFiles(List<String> paths) throws IOException {
        dropOutdatedIndex(paths);
        List<String> missingPaths = new ArrayList<>(paths);
        missingPaths.removeIf(indexedPaths::contains);
        // All workers load at once, and in one order they would all ask the same three replicas.
        Collections.shuffle(missingPaths);
        // The merged file comes first, since it sizes the index.
        missingPaths.sort(Comparator.comparing(path -> !DictionaryPaths.isIn(DictionaryPaths.MERGED, path)));
        Map<String, FileEntry> filesByPath = storage.catalog().findFiles(missingPaths, true);
        for (String path : missingPaths) {
            FileEntry file = filesByPath.get(path);
            if (file == null) {
                throw new FileNotFoundException(path);
            }
            List<Block> blocks = spreadReads(file.getBlocksList());
            int rangeCount = blocks.isEmpty()
                    ? 0
                    : (int) Math.ceilDiv(file.getLength(), blocks.getFirst().getLength());
            partlyIndexedPaths.add(path);
            for (Block block : blocks) {
                long[] entries = DictionarySegment.decode(storage.blobs().readBlob(block))
                        .entries();
                recordChanges(entries);
                index = index.addEntries(entries, rangeCount);
            }
            indexedPaths.add(path);
        }
    }

    private void recordChanges(long[] addedEntries) {
        if (isEpochPublished) {
            changedKeys.add(DictionaryState.listChangedKeys(index, addedEntries));
            changedKeyCount += changedKeys.getLast().length + 1;
        }
        if (changedKeyCount > MAX_CHANGED_KEYS) {
            startEpoch();
        }
    }

    private void startEpoch() {
        epoch++;
        isEpochPublished = false;
        changedKeys.clear();
        changedKeyCount = 0;
    }

    /**
     * Returns the blocks and their replicas in random order, but with a worker that holds all blocks last. The writer of
     * the merged file would otherwise send it to every other worker.
     */
    private static List<Block> spreadReads(List<Block> blocks) {
        Multiset<String> blockCounts = HashMultiset.create();
        blocks.forEach(block -> blockCounts.addAll(block.getReplicasList()));
        List<Block> reordered = new ArrayList<>();
        for (Block block : blocks) {
            List<String> replicas = new ArrayList<>(block.getReplicasList());
            Collections.shuffle(replicas);
            replicas.sort(Comparator.comparing(workerId -> blockCounts.count(workerId) == blocks.size()));
            reordered.add(
                    block.toBuilder().clearReplicas().addAllReplicas(replicas).build());
        }
        Collections.shuffle(reordered);
        // The first block sizes the index. Sized by a short one, the index would take quadratic time to fill.
        reordered.stream()
                .max(Comparator.comparingLong(Block::getLength))
                .ifPresent(longest -> Collections.swap(reordered, 0, reordered.indexOf(longest)));
        return reordered;
    }

    /** Starts an empty index when the current one holds a segment that is not among {@code paths}. */
    private synchronized void dropOutdatedIndex(List<String> paths) throws IOException {
        if (!Set.copyOf(paths).containsAll(partlyIndexedPaths)) {
            snapshot = null;
            DictionaryIndex outdated = index;
            index = new DictionaryIndex(directory);
            startEpoch();
            indexedPaths.clear();
            partlyIndexedPaths.clear();
            outdated.releaseFiles();
        }
    }
}
