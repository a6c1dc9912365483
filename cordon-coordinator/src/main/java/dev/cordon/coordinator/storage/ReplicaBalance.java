package dev.cordon.coordinator.storage;

import static dev.cordon.storage.Replication.TARGET_REPLICA_COUNT;

import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.ReplicaSet;
import dev.cordon.protocol.catalog.ReplicaMoves;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Chooses the replicas that a new or replaced worker takes over, since a worker maps mostly the blocks that it holds. */
final class ReplicaBalance {
    /** Writes spread files unevenly, and a move costs the block's cached results, so only a large deficit counts. */
    private static final double STARTING_SHARE = 0.5;

    private static final double FINAL_SHARE = 0.95;
    private static final long MIN_STARTING_DEFICIT_BYTES = 64 << 20;
    private static final long MAX_BATCH_BYTES = 128 << 20;
    private static final int MAX_BATCH_BLOCK_COUNT = 256;

    private ReplicaBalance() {}

    /** Returns blocks of the fullest worker, or none. Nothing moves while a block is to be repaired. */
    static ReplicaMoves planMoves(Catalog catalog, WorkerView workers, String workerId, boolean isContinued) {
        Map<String, Long> bytesByWorkerId = new HashMap<>();
        workers.listTargetIds().forEach(id -> bytesByWorkerId.put(id, 0L));
        if (!bytesByWorkerId.containsKey(workerId) || bytesByWorkerId.size() <= TARGET_REPLICA_COUNT) {
            return ReplicaMoves.getDefaultInstance();
        }
        for (ReplicaSet set : catalog.getReplicaSets()) {
            if (workers.countMissingReplicas(set.getWorkerIds()) > 0) {
                return ReplicaMoves.getDefaultInstance();
            }
            set.getWorkerIds()
                    .forEach(id -> bytesByWorkerId.computeIfPresent(id, (_, sum) -> sum + set.getStoredBytes()));
        }
        long meanBytes =
                bytesByWorkerId.values().stream().mapToLong(Long::longValue).sum() / bytesByWorkerId.size();
        long heldBytes = bytesByWorkerId.getOrDefault(workerId, 0L);
        long deficitBytes = meanBytes - heldBytes;
        long usableBytes =
                Objects.requireNonNull(workers.statuses().get(workerId)).getUsableBytes();
        boolean isDue = isContinued
                ? heldBytes < FINAL_SHARE * meanBytes
                : heldBytes < STARTING_SHARE * meanBytes && deficitBytes >= MIN_STARTING_DEFICIT_BYTES;
        // A smaller disk keeps as much free as it holds.
        if (!isDue || usableBytes < heldBytes + 2 * MAX_BATCH_BYTES) {
            return ReplicaMoves.getDefaultInstance();
        }
        Map.Entry<String, Long> source = Collections.max(bytesByWorkerId.entrySet(), Map.Entry.comparingByValue());
        long remainingBytes = Math.min(MAX_BATCH_BYTES, Math.min(deficitBytes, source.getValue() - meanBytes));
        long gapBytes = source.getValue() - heldBytes;
        ReplicaMoves.Builder moves = ReplicaMoves.newBuilder().setSourceWorkerId(source.getKey());
        for (ReplicaSet set : catalog.getReplicaSets()) {
            if (set.getWorkerIds().contains(source.getKey())
                    && !set.getWorkerIds().contains(workerId)) {
                for (CompactBlock block : set.getBlocks()) {
                    if (remainingBytes <= 0 || moves.getBlocksCount() == MAX_BATCH_BLOCK_COUNT) {
                        return moves.build();
                    }
                    // A larger block would only exchange the two workers' roles, and then move back.
                    if (block.getStoredBytes() < gapBytes) {
                        moves.addBlocks(block.toBlock(set.getWorkerIds()));
                        remainingBytes -= block.getStoredBytes();
                        gapBytes -= 2L * block.getStoredBytes();
                    }
                }
            }
        }
        return moves.build();
    }
}
