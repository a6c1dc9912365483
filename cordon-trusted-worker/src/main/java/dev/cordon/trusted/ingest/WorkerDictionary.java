package dev.cordon.trusted.ingest;

import dev.cordon.ingest.label.Dictionary;
import dev.cordon.ingest.label.DictionaryIndex;
import dev.cordon.ingest.label.DictionarySegment;
import dev.cordon.protocol.files.Block;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** This worker's index of the dictionary, brought up to date with the catalog on use. Thread-safe. */
public final class WorkerDictionary {
    private final StorageClient storage;
    private final Path directory;
    private final Set<String> indexedPaths = new HashSet<>();

    /** Also the files of which a failed load left some entries. */
    private final Set<String> partlyIndexedPaths = new HashSet<>();

    private DictionaryIndex index;
    private String indexHash = "";
    private long listingStartNanos;

    public WorkerDictionary(WorkerContext context) throws IOException {
        storage = context.getStorage();
        directory = context.getConfig().directory().resolve("dictionary");
        index = new DictionaryIndex(directory);
        context.addPurgeAction(_ -> dropOutdatedIndex(listDictionaryPaths()));
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the dictionary that {@code expectedHash} names, or a later one. */
    synchronized Dictionary getDictionary(String expectedHash) throws IOException {
        return !indexHash.isEmpty() && indexHash.equals(expectedHash) ? index : loadCurrentDictionary();
    }

    /** Returns a dictionary that was current at some time after {@code sinceNanos}, of {@link System#nanoTime}. */
    public synchronized Dictionary getDictionarySince(long sinceNanos) throws IOException {
        return !indexHash.isEmpty() && listingStartNanos - sinceNanos > 0 ? index : loadCurrentDictionary();
    }

    /** Returns the current dictionary, or empty if nothing was added to it since {@code version}. */
    Optional<Dictionary> findLaterDictionary(String version) throws IOException {
        List<String> paths = listDictionaryPaths();
        return DictionaryPaths.computeVersion(paths).equals(version)
                ? Optional.empty()
                : Optional.of(getDictionary(DictionaryPaths.computeIndexHash(paths)));
    }

    private synchronized Dictionary loadCurrentDictionary() throws IOException {
        long startNanos = System.nanoTime();
        for (List<String> paths = listDictionaryPaths(); ; ) {
            try {
                indexFiles(paths);
                listingStartNanos = startNanos;
                return index;
            } catch (IOException e) {
                // A merge or a purge erases its files at once.
                List<String> currentPaths = listDictionaryPaths();
                if (Set.copyOf(currentPaths).containsAll(paths)) {
                    throw e;
                }
                paths = currentPaths;
            }
        }
    }

    private List<String> listDictionaryPaths() throws IOException {
        return DictionaryPaths.selectIndexedPaths(storage.catalog().listFilePaths(DictionaryPaths.STATE));
    }

    private void indexFiles(List<String> paths) throws IOException {
        indexHash = "";
        dropOutdatedIndex(paths);
        List<String> missingPaths = new ArrayList<>(paths);
        missingPaths.removeIf(indexedPaths::contains);
        // All workers load at once, and in one order they would all ask the same three replicas.
        Collections.shuffle(missingPaths);
        // The merged file comes first, since it sizes the index.
        missingPaths.sort(Comparator.comparing(path -> !DictionaryPaths.isIn(DictionaryPaths.MERGED, path)));
        for (String path : missingPaths) {
            List<Block> blocks = new ArrayList<>(storage.catalog().getFile(path).getBlocksList());
            Collections.shuffle(blocks);
            partlyIndexedPaths.add(path);
            for (Block block : blocks) {
                index = index.addEntries(
                        DictionarySegment.decode(storage.blobs().readBlob(block))
                                .entries(),
                        blocks.size());
            }
            indexedPaths.add(path);
        }
        indexHash = DictionaryPaths.computeIndexHash(paths);
    }

    /** Starts an empty index when the current one holds a segment that is not among {@code paths}. */
    private synchronized void dropOutdatedIndex(List<String> paths) throws IOException {
        if (!Set.copyOf(paths).containsAll(partlyIndexedPaths)) {
            indexHash = "";
            index = new DictionaryIndex(directory);
            indexedPaths.clear();
            partlyIndexedPaths.clear();
        }
    }
}
