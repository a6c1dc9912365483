package dev.cordon.loader;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.ReplicaAnswers;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the files that cannot be read, so that an ingest of the same content or a resume stores them again. */
public final class LostBlobs {
    private static final int CONCURRENT_CALL_COUNT = 16;
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration BATCH_QUERY_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private LostBlobs() {}

    /**
     * The path of one of {@code files} that has lost a block.
     *
     * @throws ClusterUnavailableException if a block is unreadable, but a worker that does not answer may hold it
     */
    public static Optional<String> findLostPath(Transport transport, StorageClient storage, List<FileEntry> files)
            throws IOException {
        // Unlike hasIntactReplica, this query reads no replica that its worker has already verified.
        ReplicaAnswers answers = ReplicaAnswers.askWorkers(
                        transport,
                        files.stream()
                                .flatMap(file -> file.getBlocksList().stream())
                                .toList(),
                        BATCH_QUERY_TIMEOUT)
                .join();
        for (FileEntry file : files) {
            for (Block block : file.getBlocksList()) {
                if (!answers.listConfirmingWorkers(block).isEmpty()
                        || storage.blobs().hasIntactReplica(block)) {
                    continue;
                }
                if (isLossConfirmed(
                        transport,
                        storage.catalog(),
                        FileEntry.newBuilder().addBlocks(block).build())) {
                    return Optional.of(file.getPath());
                }
                // A worker that was recovering may have reported its replica by now.
                if (!storage.blobs().hasIntactReplica(storage.catalog().getBlock(block.getBlobId()))) {
                    throw new ClusterUnavailableException(
                            "No intact replica of " + file.getPath() + " is reachable; start every trusted worker");
                }
            }
        }
        return Optional.empty();
    }

    /** The paths of those {@code files} that have a block of which no worker confirms an intact replica. */
    static Set<String> findUnreadablePaths(BlobClient blobs, Collection<FileEntry> files) throws IOException {
        List<Map.Entry<String, Block>> blocks = files.stream()
                .flatMap(file -> file.getBlocksList().stream().map(block -> Map.entry(file.getPath(), block)))
                .toList();
        Set<String> paths = ConcurrentHashMap.newKeySet();
        try (TaskPool calls = new TaskPool(CONCURRENT_CALL_COUNT)) {
            calls.mapItems(blocks, block -> !blobs.hasIntactReplica(block.getValue()) && paths.add(block.getKey()));
        }
        return paths;
    }

    /** Whether every trusted worker is UP, and has answered that it lacks one and the same block of {@code file}. */
    static boolean isLossConfirmed(Transport transport, CatalogClient catalog, FileEntry file) throws IOException {
        List<WorkerStatus> workers = waitForRecoveries(catalog);
        if (workers.stream().anyMatch(worker -> worker.getState() != NodeState.NODE_STATE_UP)) {
            return false;
        }
        // After a restore, the catalog may not list the worker to which a repair has moved a replica.
        List<String> workerIds = workers.stream().map(WorkerStatus::getWorkerId).toList();
        List<Block> blocks = file.getBlocksList().stream()
                .map(block -> block.toBuilder()
                        .clearReplicas()
                        .addAllReplicas(workerIds)
                        .build())
                .toList();
        ReplicaAnswers answers = ReplicaAnswers.askWorkers(transport, blocks, CONFIRMATION_TIMEOUT)
                .join();
        return !answers.hasSilentWorker()
                && blocks.stream()
                        .anyMatch(block -> answers.listConfirmingWorkers(block).isEmpty());
    }

    /** The leader shows a worker that has just started as RECOVERING until a later heartbeat. */
    private static List<WorkerStatus> waitForRecoveries(CatalogClient catalog) throws IOException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            List<WorkerStatus> workers = catalog.listWorkers();
            if (workers.stream().noneMatch(worker -> worker.getState() == NodeState.NODE_STATE_RECOVERING)
                    || System.nanoTime() - deadlineNanos > 0) {
                return workers;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }
}
