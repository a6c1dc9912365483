package dev.cordon.coordinator.raft;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.ReplicaAnswers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Asks workers whether they still hold the blobs that are about to be published. Hours can pass between a write and its
 * publication, and a worker whose disk is replaced meanwhile cannot repair a blob that the catalog does not list yet.
 */
final class ReplicaCheck {
    /** The timeout of each round of questions. Their sum is less than the timeout of a client's attempt. */
    private static final List<Duration> ROUND_TIMEOUTS =
            List.of(Duration.ofMillis(500), Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(2));

    private final Transport transport;
    private final AtomicLong unconfirmedCount = new AtomicLong();
    private final Set<CompletableFuture<?>> pendingPublications = ConcurrentHashMap.newKeySet();

    ReplicaCheck(Transport transport) {
        this.transport = transport;
    }

    /** Grows after each publication that may list a missing replica, so that the workers reconcile their disks. */
    long getUnconfirmedCount() {
        return unconfirmedCount.get();
    }

    /** Completes once each publication that may have asked a worker before this call has been applied, or has failed. */
    CompletableFuture<?> waitForPendingPublications() {
        return CompletableFuture.allOf(pendingPublications.toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Passes {@code files} to {@code publisher} without their missing replicas. A silent worker's replica stays only
     * beside enough confirmed ones, since that worker may have lost it.
     *
     * @param stagedBlocksById staged blocks, with their current replicas
     * @param isIndexed whether a staged or a published file refers to the block
     */
    <T> CompletableFuture<T> publishChecked(
            List<FileEntry> files,
            Map<String, Block> stagedBlocksById,
            Predicate<Block> isIndexed,
            Function<List<FileEntry>, CompletableFuture<T>> publisher) {
        Map<String, Block> askedBlocksById = new HashMap<>();
        files.stream()
                .flatMap(file -> file.getBlocksList().stream())
                .filter(block -> stagedBlocksById.containsKey(block.getBlobId()) || !isIndexed.test(block))
                .forEach(block -> askedBlocksById.put(
                        block.getBlobId(), stagedBlocksById.getOrDefault(block.getBlobId(), block)));
        if (askedBlocksById.isEmpty()) {
            return publisher.apply(files);
        }
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        pendingPublications.add(ended);
        return confirmReplicas(askedBlocksById.values())
                .thenCompose(answers -> publisher
                        .apply(
                                answers.areAllConfirmed()
                                        ? files
                                        : files.stream()
                                                .map(file -> removeReplicas(
                                                        file, askedBlocksById, stagedBlocksById.keySet(), answers))
                                                .toList())
                        .whenComplete((_, _) -> unconfirmedCount.addAndGet(answers.areAllConfirmed() ? 0 : 1)))
                .whenComplete((_, _) -> {
                    pendingPublications.remove(ended);
                    ended.complete(true);
                });
    }

    /** Asks again while a silent worker keeps a block below the minimum of replicas. */
    CompletableFuture<ReplicaAnswers> confirmReplicas(Collection<Block> blocks) {
        CompletableFuture<ReplicaAnswers> result = askWorkers(blocks, ROUND_TIMEOUTS.getFirst());
        for (Duration timeout : Iterables.skip(ROUND_TIMEOUTS, 1)) {
            result = result.thenCompose(answers -> isUndecided(blocks, answers)
                    ? askWorkers(blocks, timeout)
                    : CompletableFuture.completedFuture(answers));
        }
        return result;
    }

    /** An undecided round lasts its whole timeout, since a call on a connection that has just broken fails at once. */
    private CompletableFuture<ReplicaAnswers> askWorkers(Collection<Block> blocks, Duration timeout) {
        long endNanos = System.nanoTime() + timeout.toNanos();
        return ReplicaAnswers.askWorkers(transport, blocks, timeout)
                .thenCompose(answers -> isUndecided(blocks, answers)
                        ? CompletableFuture.supplyAsync(
                                () -> answers,
                                CompletableFuture.delayedExecutor(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
                        : CompletableFuture.completedFuture(answers));
    }

    private static boolean isUndecided(Collection<Block> blocks, ReplicaAnswers answers) {
        return answers.hasSilentWorker() && !blocks.stream().allMatch(answers::hasMinimumReplicas);
    }

    private static FileEntry removeReplicas(
            FileEntry file, Map<String, Block> askedBlocksById, Set<String> stagedIds, ReplicaAnswers answers) {
        FileEntry.Builder checked = file.toBuilder();
        for (Block.Builder block : checked.getBlocksBuilderList()) {
            if (askedBlocksById.get(block.getBlobId()) instanceof Block asked) {
                List<String> holderIds = new ArrayList<>(asked.getReplicasList());
                holderIds.removeAll(answers.listLackingWorkers(asked));
                if (!answers.hasMinimumReplicas(asked)) {
                    holderIds =
                            stagedIds.contains(block.getBlobId()) ? List.of() : answers.listConfirmingWorkers(asked);
                }
                block.clearReplicas().addAllReplicas(holderIds);
            }
        }
        return checked.build();
    }
}
