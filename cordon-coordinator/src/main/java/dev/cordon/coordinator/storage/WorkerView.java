package dev.cordon.coordinator.storage;

import static dev.cordon.storage.Replication.TARGET_REPLICA_COUNT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.ReplicaSet;
import dev.cordon.protocol.catalog.CountReplicasRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.storage.Replication;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The trusted workers at one moment, and which of them should hold a block. */
record WorkerView(Map<String, WorkerStatus> statuses, Set<String> lostWorkerIds) {
    /** Bounds the copies of a block that no worker can fetch. */
    private static final int MAX_FAILING_TARGET_COUNT = 2;

    List<String> listLiveWorkerIds() {
        return listWorkerIds(status -> status.getState() != NodeState.NODE_STATE_DOWN);
    }

    /** The workers that can take further replicas. */
    List<String> listTargetIds() {
        return listWorkerIds(status -> status.getState() == NodeState.NODE_STATE_UP && status.getUsableBytes() > 0);
    }

    /** The workers whose latest copies failed. */
    List<String> listFailingIds() {
        return listWorkerIds(status -> status.getMissingBlockCount() > 0);
    }

    private List<String> listWorkerIds(Predicate<WorkerStatus> isSelected) {
        return statuses.values().stream()
                .filter(isSelected)
                .map(WorkerStatus::getWorkerId)
                .toList();
    }

    ReplicaCounts countReplicas(Catalog catalog, CountReplicasRequest request) {
        Set<String> countedIds = Set.copyOf(listWorkerIds(status -> request.getIsVerified()
                ? status.getState() != NodeState.NODE_STATE_DOWN
                        && request.containsMissingIdsByWorker(status.getWorkerId())
                : status.getState() == NodeState.NODE_STATE_UP));
        ReplicaCounts.Builder counts = ReplicaCounts.newBuilder();
        for (ReplicaSet set : catalog.getReplicaSets()) {
            addBlocks(
                    counts,
                    set.getBlocks().size(),
                    set.getStoredBytes(),
                    set.getWorkerIds().stream().filter(countedIds::contains).count());
        }
        SetMultimap<String, String> lackingIdsByBlobId = HashMultimap.create();
        request.getMissingIdsByWorkerMap()
                .forEach((workerId, missing) ->
                        missing.getBlobIdsList().forEach(blobId -> lackingIdsByBlobId.put(blobId, workerId)));
        lackingIdsByBlobId
                .asMap()
                .forEach((blobId, lackingIds) -> catalog.findBlock(blobId).ifPresent(block -> {
                    List<String> listedIds = block.getReplicasList().stream()
                            .filter(countedIds::contains)
                            .toList();
                    // Its replica set has counted it with every listed replica.
                    addBlocks(counts, -1, -block.getStoredBytes(), listedIds.size());
                    addBlocks(
                            counts,
                            1,
                            block.getStoredBytes(),
                            listedIds.stream()
                                    .filter(id -> !lackingIds.contains(id))
                                    .count());
                }));
        return counts.build();
    }

    private void addBlocks(ReplicaCounts.Builder counts, int blockCount, long storedBytes, long replicaCount) {
        int expectedCount = Math.clamp(statuses.size(), 1, TARGET_REPLICA_COUNT);
        counts.setBlockCount(counts.getBlockCount() + blockCount)
                .setStoredBytes(counts.getStoredBytes() + replicaCount * storedBytes)
                .setUnderReplicatedCount(
                        counts.getUnderReplicatedCount() + (replicaCount < expectedCount ? blockCount : 0))
                .setUnavailableCount(counts.getUnavailableCount() + (replicaCount == 0 ? blockCount : 0));
    }

    /** Some blocks of one replica set, or none when the worker knows {@code fingerprint}. */
    record Assignment(long fingerprint, List<String> replicas, List<CompactBlock> blocks) {}

    /** The blocks of which the worker has a listed replica, or is chosen to make up for a missing one. */
    List<Assignment> listAssignedBlocks(Catalog catalog, String workerId, Set<Long> knownFingerprints) {
        List<String> targetIds = listTargetIds();
        List<Assignment> assignments = new ArrayList<>();
        for (ReplicaSet set : catalog.findReplicaSets(id -> id.equals(workerId) || isLost(id))) {
            List<String> replicas = set.getWorkerIds();
            int missingCount = countMissingReplicas(replicas);
            long fingerprint = set.getFingerprint();
            List<CompactBlock> assigned = List.of();
            if (replicas.contains(workerId)) {
                assigned = set.getBlocks();
            } else if (missingCount > 0) {
                // One ranking for the whole set keeps a file's blocks together.
                List<String> candidates = Replication.rankWorkers(
                        String.join(",", replicas),
                        targetIds.stream().filter(id -> !replicas.contains(id)).toList());
                assigned = new ArrayList<>();
                for (CompactBlock block : set.getBlocks()) {
                    if (isChosen(workerId, candidates, missingCount, block.getStoredBytes())) {
                        assigned.add(block);
                    } else {
                        fingerprint -= block.getBlobId().getFingerprint();
                    }
                }
            }
            if (!assigned.isEmpty()) {
                assignments.add(new Assignment(
                        fingerprint,
                        replicas,
                        knownFingerprints.contains(fingerprint) ? List.of() : List.copyOf(assigned)));
            }
        }
        return assignments;
    }

    /** A candidate whose copies fail keeps trying, and the next one is chosen as well. */
    private boolean isChosen(String workerId, List<String> candidates, int missingCount, long storedBytes) {
        int chosenCount = 0;
        int failingCount = 0;
        for (String id : candidates) {
            WorkerStatus status = Objects.requireNonNull(statuses.get(id));
            if (status.getUsableBytes() < storedBytes) {
                continue;
            }
            if (id.equals(workerId)) {
                return true;
            }
            boolean isFailing = status.getMissingBlockCount() > 0 && failingCount++ < MAX_FAILING_TARGET_COUNT;
            if (!isFailing && ++chosenCount >= missingCount) {
                return false;
            }
        }
        return false;
    }

    int countMissingReplicas(List<String> replicas) {
        return TARGET_REPLICA_COUNT
                - (int) replicas.stream().filter(id -> !isLost(id)).count();
    }

    /** The workers with listed replicas that are lost, or no longer configured. */
    List<String> listLostHolderIds(Catalog catalog) {
        return catalog.findReplicaSets(this::isLost).stream()
                .flatMap(set -> set.getWorkerIds().stream())
                .filter(this::isLost)
                .distinct()
                .sorted()
                .toList();
    }

    private boolean isLost(String workerId) {
        return lostWorkerIds.contains(workerId) || !statuses.containsKey(workerId);
    }
}
