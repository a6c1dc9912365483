package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.coordinator.block.BlockId;
import dev.cordon.coordinator.block.BlockIdMap;
import dev.cordon.protocol.cataloglog.AddReplicas;
import dev.cordon.protocol.cataloglog.RemoveReplicas;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.Replication;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every blob that a file version refers to, and the fence for those that none does.
 *
 * <p>An unreferenced blob is an orphan once it is older than the horizon, or purged. The same test refuses its
 * publication, so a blob is never both collected and published, whatever the clocks say.
 */
final class BlockIndex {
    private final BlockIdMap<StoredBlock> blocks = new BlockIdMap<>();
    private final NavigableSet<String> purgedBlobIds = new TreeSet<>();
    private final Map<String, Long> fencedMillisByWriterTag = new TreeMap<>();
    private final Map<String, String> internedWorkerIds = new HashMap<>();
    private final Map<List<String>, ReplicaSet> setsByWorkerIds = new LinkedHashMap<>();
    private final SetMultimap<String, ReplicaSet> setsByWorkerId = HashMultimap.create();
    private final Set<ReplicaSet> underReplicatedSets = new HashSet<>();
    private volatile long horizonMillis;

    private long underReplicatedAdditionCount;

    void validateBlock(String path, Block block) {
        String blobId = block.getBlobId();
        if (!BlobNames.isValidId(blobId)
                || block.getLength() < 0
                || (!block.getSanitizedId().isEmpty() && BlockId.tryParse(block.getSanitizedId()) == null)) {
            throw reject(Status.INVALID_ARGUMENT, "%s: a block has a malformed blob_id, sanitized_id or length", path);
        }
        StoredBlock existing = findStoredBlock(blobId);
        if (existing != null) {
            if (!existing.toBlock(block.getReplicasList()).equals(block)) {
                throw reject(Status.INVALID_ARGUMENT, "%s: blob %s is published with other attributes", path, blobId);
            }
            // The leader clears the list of a staged block that too few workers confirm.
            if (block.getReplicasCount() == 0) {
                throw reject(
                        Status.FAILED_PRECONDITION,
                        "%s: fewer than %d workers confirm staged blob %s; write it again",
                        path,
                        Replication.MINIMUM_REPLICA_COUNT,
                        blobId);
            }
            return;
        }
        if (isOrphan(blobId)) {
            throw reject(
                    Status.FAILED_PRECONDITION,
                    "%s: blob %s was purged, or its writer's lease expired before publication" + Failures.RETRY_ADVICE,
                    path,
                    blobId);
        }
        int replicaCount = Set.copyOf(block.getReplicasList()).size();
        if (replicaCount < Replication.MINIMUM_REPLICA_COUNT) {
            throw reject(
                    Status.FAILED_PRECONDITION,
                    "%s: blob %s has %d replicas; at least %d are required" + Failures.RETRY_ADVICE,
                    path,
                    blobId,
                    replicaCount,
                    Replication.MINIMUM_REPLICA_COUNT);
        }
    }

    StoredBlock addReference(Block block) {
        StoredBlock stored = findStoredBlock(block.getBlobId());
        if (stored == null) {
            stored = new StoredBlock(block);
            addToSet(stored, block.getReplicasList());
            blocks.setValue(stored.getBlobId(), stored);
        }
        stored.referenceCount++;
        if (stored.getReplicas().size() < Replication.TARGET_REPLICA_COUNT) {
            underReplicatedAdditionCount++;
        }
        return stored;
    }

    /** Returns whether that was the last reference. */
    boolean removeReference(StoredBlock stored) {
        if (--stored.referenceCount > 0) {
            return false;
        }
        blocks.setValue(stored.getBlobId(), null);
        removeFromSet(stored);
        return true;
    }

    void addReplicas(AddReplicas request) {
        for (String blobId : request.getBlobIdsList()) {
            StoredBlock stored = findStoredBlock(blobId);
            if (stored == null || stored.getReplicas().contains(request.getWorkerId())) {
                continue;
            }
            long remainingCount = stored.getReplicas().stream()
                    .filter(id -> !request.getLostWorkerIdsList().contains(id))
                    .count();
            if (request.getSkipsReplicatedBlocks() && remainingCount >= Replication.TARGET_REPLICA_COUNT) {
                continue;
            }
            List<String> replicas = new ArrayList<>(stored.getReplicas());
            replicas.add(request.getWorkerId());
            for (String lostWorkerId : request.getLostWorkerIdsList()) {
                if (replicas.size() > Replication.TARGET_REPLICA_COUNT) {
                    replicas.remove(lostWorkerId);
                }
            }
            removeFromSet(stored);
            addToSet(stored, replicas);
        }
    }

    void removeReplicas(RemoveReplicas request) {
        for (String blobId : request.getBlobIdsList()) {
            StoredBlock stored = findStoredBlock(blobId);
            if (stored != null && stored.getReplicas().size() > 1) {
                List<String> replicas = stored.getReplicas().stream()
                        .filter(id -> !id.equals(request.getWorkerId()))
                        .toList();
                removeFromSet(stored);
                addToSet(stored, replicas);
                underReplicatedAdditionCount++;
            }
        }
    }

    private void addToSet(StoredBlock stored, List<String> replicas) {
        ReplicaSet set = setsByWorkerIds.get(replicas);
        if (set == null) {
            List<String> workerIds = replicas.stream()
                    .distinct()
                    .map(id -> internedWorkerIds.computeIfAbsent(id, _ -> id))
                    .toList();
            set = setsByWorkerIds.computeIfAbsent(workerIds, ReplicaSet::new);
            for (String workerId : workerIds) {
                setsByWorkerId.put(workerId, set);
            }
            if (workerIds.size() < Replication.TARGET_REPLICA_COUNT) {
                underReplicatedSets.add(set);
            }
        }
        set.addBlock(stored);
    }

    private void removeFromSet(StoredBlock stored) {
        ReplicaSet set = Objects.requireNonNull(setsByWorkerIds.get(stored.getReplicas()));
        set.removeBlock(stored);
        if (set.getBlocks().isEmpty()) {
            setsByWorkerIds.remove(set.getWorkerIds());
            set.getWorkerIds().forEach(workerId -> setsByWorkerId.remove(workerId, set));
            underReplicatedSets.remove(set);
        }
    }

    @Nullable
    Block findBlock(String blobId) {
        StoredBlock stored = findStoredBlock(blobId);
        return stored == null ? null : stored.toBlock();
    }

    private @Nullable StoredBlock findStoredBlock(String blobId) {
        return blocks.findValue(BlockId.tryParse(blobId));
    }

    Set<ReplicaSet> findReplicaSets(Predicate<String> isSelectedWorker) {
        Set<ReplicaSet> sets = new HashSet<>(underReplicatedSets);
        setsByWorkerId.keySet().stream()
                .filter(isSelectedWorker)
                .forEach(workerId -> sets.addAll(setsByWorkerId.get(workerId)));
        return sets;
    }

    Collection<ReplicaSet> getReplicaSets() {
        return setsByWorkerIds.values();
    }

    boolean isOrphan(String blobId) {
        return findStoredBlock(blobId) == null
                && (BlobNames.getCreatedMillis(blobId) < horizonMillis
                        || purgedBlobIds.contains(blobId)
                        || fencedMillisByWriterTag.containsKey(BlobNames.getWriterTag(blobId)));
    }

    void markPurged(String blobId) {
        if (BlobNames.getCreatedMillis(blobId) >= horizonMillis) {
            purgedBlobIds.add(blobId);
        }
    }

    /** Makes orphans of a writer's unpublished blobs. While the writer lives, its lease keeps the fence from expiring. */
    void fenceWriter(String writerTag, long timeMillis) {
        fencedMillisByWriterTag.put(writerTag, timeMillis);
    }

    Map<String, Long> getFencedWriters() {
        return fencedMillisByWriterTag;
    }

    Set<String> getPurgedBlobIds() {
        return purgedBlobIds;
    }

    void advanceHorizon(long timeMillis) {
        horizonMillis = Math.max(horizonMillis, timeMillis);
        fencedMillisByWriterTag.values().removeIf(fencedMillis -> fencedMillis < horizonMillis);
        purgedBlobIds.removeIf(blobId -> BlobNames.getCreatedMillis(blobId) < horizonMillis);
    }

    long getHorizonMillis() {
        return horizonMillis;
    }

    long getUnderReplicatedAdditionCount() {
        return underReplicatedAdditionCount;
    }
}
