package dev.cordon.loader;

import dev.cordon.ingest.label.UnlabeledKeys;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.table.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the unlabeled keys of a file's batches while they are few, which saves its second read. A batch has the keys of the
 * columns whose candidates were known by then. The first batches may precede some, so they are kept whole.
 */
final class UnlabeledKeyLog {
    private static final int MAX_KEPT_BATCHES = 3;

    private final Set<Long> columnKeys = ConcurrentHashMap.newKeySet();
    private final List<Records> firstBatches = new ArrayList<>();
    private final List<UnlabeledKeys> keysByBatch = new ArrayList<>();
    private long freeBytes;
    private volatile boolean isComplete;

    /** @param maxBytes of the keys; 0 to keep nothing */
    UnlabeledKeyLog(long maxBytes) {
        freeBytes = maxBytes;
        isComplete = maxBytes > 0;
    }

    /** Takes the batches in order. */
    void addBatch(Records batch) {
        if (isComplete && firstBatches.size() < MAX_KEPT_BATCHES) {
            firstBatches.add(batch);
        }
    }

    /** Only this method may be called from other threads. */
    ValueCollector.Values collectValues(Records batch) {
        return isComplete ? ValueCollector.collectValues(batch, columnKeys) : ValueCollector.collectValues(batch);
    }

    /** Takes the keys of the batches in order. */
    void addKeys(UnlabeledKeys keys) {
        freeBytes -= keys.getHeapBytes();
        if (isComplete && freeBytes >= 0) {
            keysByBatch.add(keys);
        } else {
            isComplete = false;
            keysByBatch.clear();
            firstBatches.clear();
        }
    }

    /** Returns those of {@code candidateKeys} that the file holds unlabeled, or empty if only the file can tell. */
    Optional<EntrySet> findClearedKeys(EntrySet candidateKeys) {
        if (!isComplete
                || !keysByBatch.stream()
                        .skip(firstBatches.size())
                        .allMatch(keys -> keys.coversCandidates(candidateKeys))) {
            return Optional.empty();
        }
        EntrySet cleared = new EntrySet();
        for (int index = 0; index < keysByBatch.size(); index++) {
            UnlabeledKeys keys = keysByBatch.get(index);
            (keys.coversCandidates(candidateKeys)
                            ? keys
                            : UnlabeledKeys.readKeys(firstBatches.get(index), candidateKeys))
                    .findClearedKeys(candidateKeys, cleared);
        }
        return Optional.of(cleared);
    }
}
