package dev.cordon.coordinator.raft;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks workers whether they still hold the blobs that are about to be published. Hours can pass between a write and its
 * publication, and a worker whose disk is replaced meanwhile cannot repair a blob that the catalog does not list yet.
 */
final class ReplicaCheck {
    /** A paused worker delays a commit by this much. It is also less than a worker needs to restart and reconcile. */
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    private final Transport transport;
    private final AtomicLong unconfirmedCount = new AtomicLong();

    ReplicaCheck(Transport transport) {
        this.transport = transport;
    }

    /** Grows after each publication that may list a missing replica, so that the workers reconcile their disks. */
    long getUnconfirmedCount() {
        return unconfirmedCount.get();
    }

    /** Passes {@code files} to {@code publisher} without their missing replicas. A silent worker's replicas stay. */
    <T> CompletableFuture<T> publishChecked(
            List<FileEntry> files,
            Predicate<Block> isPublished,
            Function<List<FileEntry>, CompletableFuture<T>> publisher) {
        SetMultimap<String, String> blobIdsByWorker = HashMultimap.create();
        files.stream()
                .flatMap(file -> file.getBlocksList().stream())
                .filter(isPublished.negate())
                .forEach(block -> block.getReplicasList().forEach(id -> blobIdsByWorker.put(id, block.getBlobId())));
        if (blobIdsByWorker.isEmpty()) {
            return publisher.apply(files);
        }
        long startNanos = System.nanoTime();
        Map<String, Set<String>> missingIdsByWorker = new ConcurrentHashMap<>();
        CompletableFuture<?>[] answers = blobIdsByWorker.asMap().entrySet().stream()
                .map(entry -> findMissingBlobs(entry.getKey(), entry.getValue(), missingIdsByWorker))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers)
                .thenCompose(_ -> publisher.apply(files.stream()
                        .map(file -> removeReplicas(file, missingIdsByWorker))
                        .toList()))
                .whenComplete((_, _) -> {
                    if (missingIdsByWorker.size() < answers.length
                            || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                        unconfirmedCount.incrementAndGet();
                    }
                });
    }

    private CompletableFuture<?> findMissingBlobs(
            String workerId, Collection<String> blobIds, Map<String, Set<String>> missingIdsByWorker) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        BlobServiceGrpc.newStub(transport.getChannel(workerId))
                // A wait for the connection reaches a worker that has just restarted.
                .withWaitForReady()
                .withDeadlineAfter(TIMEOUT.plusMillis(blobIds.size() / 10))
                .findMissingBlobs(
                        BlobIds.newBuilder().addAllBlobIds(blobIds).build(),
                        new StreamReceiver<>(
                                missing -> missingIdsByWorker.put(workerId, Set.copyOf(missing.getBlobIdsList())),
                                _ -> ended.complete(true)));
        return ended;
    }

    private static FileEntry removeReplicas(FileEntry file, Map<String, Set<String>> missingIdsByWorker) {
        if (missingIdsByWorker.values().stream().allMatch(Set::isEmpty)) {
            return file;
        }
        FileEntry.Builder checked = file.toBuilder();
        for (Block.Builder block : checked.getBlocksBuilderList()) {
            List<String> holderIds = block.getReplicasList().stream()
                    .filter(id -> !missingIdsByWorker.getOrDefault(id, Set.of()).contains(block.getBlobId()))
                    .toList();
            block.clearReplicas().addAllReplicas(holderIds);
        }
        return checked.build();
    }
}
