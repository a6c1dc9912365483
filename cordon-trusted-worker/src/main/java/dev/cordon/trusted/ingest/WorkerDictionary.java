package dev.cordon.trusted.ingest;

import dev.cordon.ingest.label.Dictionary;
import dev.cordon.ingest.label.DictionaryIndex;
import dev.cordon.ingest.label.DictionarySegment;
import dev.cordon.storage.StorageClient;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** This worker's index of the dictionary, brought up to date with the catalog on use. Thread-safe. */
public final class WorkerDictionary {
    private final StorageClient storage;
    private final Path directory;
    private final Set<String> indexedPaths = new HashSet<>();
    private DictionaryIndex index;
    private String version = "";

    public WorkerDictionary(WorkerContext context) throws IOException {
        storage = context.getStorage();
        directory = context.getConfig().directory().resolve("dictionary");
        index = new DictionaryIndex(directory);
        context.addPurgeAction(_ -> dropOutdatedIndex(storage.catalog().listFilePaths(DictionarySegment.DIRECTORY)));
    }

    /** Returns {@code minimumVersion} of the dictionary, or a later one. */
    synchronized Dictionary getDictionary(String minimumVersion) throws IOException {
        return !version.isEmpty() && version.equals(minimumVersion) ? index : loadCurrentDictionary();
    }

    public synchronized Dictionary loadCurrentDictionary() throws IOException {
        List<String> paths = storage.catalog().listFilePaths(DictionarySegment.DIRECTORY);
        version = "";
        dropOutdatedIndex(paths);
        List<String> missingPaths = new ArrayList<>(paths);
        missingPaths.removeIf(indexedPaths::contains);
        // All workers load at once, and in one order they would all ask the same three replicas.
        Collections.shuffle(missingPaths);
        for (String path : missingPaths) {
            try (InputStream segment = storage.openFile(storage.catalog().getFile(path))) {
                index = index.addEntries(DictionarySegment.decode(segment.readAllBytes()));
            }
            indexedPaths.add(path);
        }
        version = DictionarySegment.computeVersion(paths);
        return index;
    }

    /** Starts an empty index when the current one holds a segment that is not among {@code paths}. */
    private synchronized void dropOutdatedIndex(List<String> paths) throws IOException {
        if (!Set.copyOf(paths).containsAll(indexedPaths)) {
            version = "";
            index = new DictionaryIndex(directory);
            indexedPaths.clear();
        }
    }
}
