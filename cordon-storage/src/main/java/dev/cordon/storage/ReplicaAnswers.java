package dev.cordon.storage;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.catalog.Blocks;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What trusted workers have said about their replicas of some blocks.
 *
 * @param missingIdsByWorker has no entry for a worker that did not answer
 */
public record ReplicaAnswers(Map<String, Set<String>> missingIdsByWorker, boolean hasSilentWorker) {
    /** Asks each block's listed workers whether they hold it intact. The future does not fail. */
    public static CompletableFuture<ReplicaAnswers> askWorkers(
            Transport transport, Collection<Block> blocks, Duration timeout) {
        Map<String, Blocks.Builder> requestsByWorker = new HashMap<>();
        for (Block block : blocks) {
            Block summary = Block.newBuilder()
                    .setBlobId(block.getBlobId())
                    .setStoredBytes(block.getStoredBytes())
                    .setStoredCrc32C(block.getStoredCrc32C())
                    .build();
            block.getReplicasList()
                    .forEach(id -> requestsByWorker
                            .computeIfAbsent(id, _ -> Blocks.newBuilder())
                            .addBlocks(summary));
        }
        Map<String, Set<String>> missingIdsByWorker = new ConcurrentHashMap<>();
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        requestsByWorker.forEach((workerId, request) -> {
            CompletableFuture<Boolean> ended = new CompletableFuture<>();
            calls.add(ended);
            BlobServiceGrpc.newStub(transport.getChannel(workerId))
                    // A wait for the connection reaches a worker that has just restarted.
                    .withWaitForReady()
                    .withDeadlineAfter(timeout.plusMillis(request.getBlocksCount() / 10))
                    .findMissingReplicas(
                            request.build(),
                            new StreamReceiver<>(
                                    missing -> missingIdsByWorker.put(workerId, Set.copyOf(missing.getBlobIdsList())),
                                    _ -> ended.complete(true)));
        });
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        new ReplicaAnswers(Map.copyOf(missingIdsByWorker), missingIdsByWorker.size() < calls.size()));
    }

    /** The listed workers of {@code block}, which must be one that was asked about, that hold it intact. */
    public List<String> listConfirmingWorkers(Block block) {
        return block.getReplicasList().stream()
                .filter(id -> missingIdsByWorker.containsKey(id) && !lacksBlock(id, block))
                .toList();
    }

    /** The listed workers that have answered that they lack {@code block}. */
    public List<String> listLackingWorkers(Block block) {
        return block.getReplicasList().stream()
                .filter(id -> lacksBlock(id, block))
                .toList();
    }

    public boolean hasMinimumReplicas(Block block) {
        return listConfirmingWorkers(block).size() >= Replication.MINIMUM_REPLICA_COUNT;
    }

    public boolean areAllConfirmed() {
        return !hasSilentWorker && missingIdsByWorker.values().stream().allMatch(Set::isEmpty);
    }

    private boolean lacksBlock(String workerId, Block block) {
        return missingIdsByWorker.getOrDefault(workerId, Set.of()).contains(block.getBlobId());
    }
}
