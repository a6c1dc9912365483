package dev.cordon.trusted.blob;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.catalog.ListReplicaMovesRequest;
import dev.cordon.protocol.catalog.Orphans;
import dev.cordon.protocol.catalog.ReplicaMoves;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.storage.AssignedBlockCache;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.storage.ReplicaAnswers;
import dev.cordon.storage.Replication;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings this worker's disk into agreement with the catalog: it deletes orphans and copies what it lacks. */
final class ReplicaReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);

    private static final int ORPHAN_BATCH_SIZE = 10_000;
    private static final int REPLICA_BATCH_SIZE = 256;
    private static final int MAX_COPY_THREADS = 16;
    private static final long MAX_COPY_BYTES = 64 << 20;
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

    private final WorkerContext context;
    private final String workerId;
    private final CoordinatorCaller coordinator;
    private final LocalBlobStore store;
    private final BlobClient blobs;
    private final EarlierBlobs earlierBlobs;

    private final AssignedBlockCache assignment = new AssignedBlockCache();

    /** Held for a batch of copies. Fair, so that a purge waits for one batch only. */
    private final Lock copyLock = new ReentrantLock(true);

    /**
     * @param heldBlocks the assigned blocks that the worker holds
     * @param needsRetry whether a block is missing, or an unlisted copy is neither deleted nor listed yet
     */
    record Result(List<Block> heldBlocks, int missingBlockCount, boolean needsRetry) {}

    private enum CopyOutcome {
        STORED,
        NOT_FETCHED,
        NOT_STORED
    }

    ReplicaReconciler(WorkerContext context, EarlierBlobs earlierBlobs) {
        this.earlierBlobs = earlierBlobs;
        this.context = context;
        workerId = context.getConfig().id();
        coordinator = context.getTransport().getCoordinator();
        store = context.getBlobStore();
        blobs = context.getStorage().blobs();
    }

    /** The blocks for which the catalog lists this worker. */
    List<Block> listReplicas() throws IOException {
        return coordinator.call(assignment::listBlocks).stream()
                .filter(this::isListed)
                .toList();
    }

    Result reconcile() throws IOException {
        Set<String> earlierIds = earlierBlobs.getBlobIds();
        Set<String> unassignedIds = store.listBlobIds();
        Collection<Block> assignedBlocks = coordinator.call(assignment::listBlocks);
        List<Block> heldBlocks = new ArrayList<>();
        List<Block> neededBlocks = new ArrayList<>();
        for (Block block : assignedBlocks) {
            boolean present = unassignedIds.remove(block.getBlobId()) && store.appearsIntact(block);
            (present && isListed(block) ? heldBlocks : neededBlocks).add(block);
        }
        boolean areSettled = settleBlobs(unassignedIds);
        context.runPurgeActions();
        context.runReconciliationActions();
        if (Collections.disjoint(earlierIds, unassignedIds)) {
            earlierBlobs.clearBlobIds(earlierIds);
        }
        for (List<Block> batch : Iterables.partition(neededBlocks, REPLICA_BATCH_SIZE)) {
            List<Block> copiedBlocks;
            copyLock.lock();
            try {
                copiedBlocks = copyBlocks(batch);
            } finally {
                copyLock.unlock();
            }
            heldBlocks.addAll(copiedBlocks);
            // A purge or another worker's copy may have overtaken a copy.
            areSettled &= settleBlobs(listIds(copiedBlocks));
        }
        int missingBlockCount = assignedBlocks.size() - heldBlocks.size();
        return new Result(heldBlocks, missingBlockCount, missingBlockCount > 0 || !areSettled);
    }

    /** Copies the next replicas that this worker takes over from a fuller one, and returns their size. */
    long takeOverReplicas(boolean isContinued) throws IOException {
        ReplicaMoves moves = coordinator.call(channel -> ReplicaServiceGrpc.newBlockingStub(channel)
                .listReplicaMoves(ListReplicaMovesRequest.newBuilder()
                        .setIsContinued(isContinued)
                        .build()));
        List<Block> copiedBlocks;
        copyLock.lock();
        try {
            copiedBlocks = copyConcurrently(moves.getBlocksList()).get(CopyOutcome.STORED);
            // The source deletes its copy only once three listed workers confirm the block.
            addReplicas(listIds(copiedBlocks), List.of(moves.getSourceWorkerId()));
            // A purge may have overtaken the copy, and is confirmed under the lock.
            settleBlobs(listIds(copiedBlocks));
        } finally {
            copyLock.unlock();
        }
        return copiedBlocks.stream().mapToLong(Block::getStoredBytes).sum();
    }

    /** Deletes every blob that the catalog gives up, and returns their number. No copy brings one back afterwards. */
    int collectAllOrphans() throws IOException {
        copyLock.lock();
        try {
            int deletedCount = 0;
            for (List<String> batch : Iterables.partition(store.listBlobIds(), ORPHAN_BATCH_SIZE)) {
                List<String> orphanIds = findOrphans(batch).getBlobIdsList();
                store.deleteBlobs(orphanIds);
                deletedCount += orphanIds.size();
            }
            return deletedCount;
        } finally {
            copyLock.unlock();
        }
    }

    /** Deletes the orphans and the surplus copies among {@code blobIds}. Returns whether no unlisted copy remains. */
    private boolean settleBlobs(Collection<String> blobIds) throws IOException {
        boolean areSettled = true;
        for (List<String> batch : Iterables.partition(blobIds, ORPHAN_BATCH_SIZE)) {
            Orphans orphans = findOrphans(batch);
            areSettled &= tryDelete(orphans.getBlobIdsList());
            areSettled &= settleUnlistedCopies(orphans.getUnlistedBlocksList());
        }
        return areSettled;
    }

    /**
     * A restored catalog can list workers that have deleted a block since. So a copy is surplus only once a full set of listed
     * workers confirms the block, and is otherwise offered in place of those that lack it.
     */
    private boolean settleUnlistedCopies(List<Block> blocks) throws IOException {
        ReplicaAnswers answers = ReplicaAnswers.askWorkers(context.getTransport(), blocks, CONFIRMATION_TIMEOUT)
                .join();
        List<String> surplusIds = new ArrayList<>();
        ListMultimap<List<String>, String> offeredIdsByLackingWorkers = ArrayListMultimap.create();
        for (Block block : blocks) {
            if (answers.listConfirmingWorkers(block).size() >= Replication.TARGET_REPLICA_COUNT) {
                surplusIds.add(block.getBlobId());
            } else if (store.confirmBlob(block)) {
                offeredIdsByLackingWorkers.put(answers.listLackingWorkers(block), block.getBlobId());
            }
        }
        for (List<String> lackingIds : offeredIdsByLackingWorkers.keySet()) {
            addReplicas(offeredIdsByLackingWorkers.get(lackingIds), lackingIds);
        }
        return tryDelete(surplusIds) && offeredIdsByLackingWorkers.isEmpty();
    }

    /** A read-only disk must not keep the worker from giving up the replicas that it cannot repair. */
    private boolean tryDelete(List<String> blobIds) {
        try {
            if (!blobIds.isEmpty()) {
                store.deleteBlobs(blobIds);
            }
            return true;
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {} blobs: {}", blobIds.size(), e.toString());
            return false;
        }
    }

    private Orphans findOrphans(List<String> blobIds) throws IOException {
        BlobIds request = createRequest(blobIds)
                .addAllEarlierBlobIds(Iterables.filter(blobIds, earlierBlobs.getBlobIds()::contains))
                .build();
        return coordinator.call(
                channel -> ReplicaServiceGrpc.newBlockingStub(channel).findOrphans(request));
    }

    private void addReplicas(List<String> blobIds, List<String> lackingWorkerIds) throws IOException {
        if (!blobIds.isEmpty()) {
            BlobIds request = createRequest(blobIds)
                    .addAllLackingWorkerIds(lackingWorkerIds)
                    .build();
            coordinator.call(
                    channel -> ReplicaServiceGrpc.newBlockingStub(channel).addReplicas(request));
        }
    }

    /** Returns the blocks that are now intact here. */
    private List<Block> copyBlocks(List<Block> blocks) throws IOException {
        // The listing of blocks may be older than a purge.
        Set<String> orphanIds = Set.copyOf(findOrphans(listIds(blocks)).getBlobIdsList());
        ListMultimap<CopyOutcome, Block> blocksByOutcome = copyConcurrently(blocks.stream()
                .filter(block -> !orphanIds.contains(block.getBlobId()))
                .toList());
        List<Block> copiedBlocks = blocksByOutcome.get(CopyOutcome.STORED);
        addReplicas(listIds(Collections2.filter(copiedBlocks, block -> !isListed(block))), List.of());
        List<String> unstoredIds =
                listIds(Collections2.filter(blocksByOutcome.get(CopyOutcome.NOT_STORED), this::isListed));
        if (!unstoredIds.isEmpty()) {
            BlobIds request = createRequest(unstoredIds).build();
            coordinator.call(
                    channel -> ReplicaServiceGrpc.newBlockingStub(channel).removeReplicas(request));
        }
        return copiedBlocks;
    }

    /** A small blob's copy mostly waits for a peer and for fsync, so several overlap, within a memory bound. */
    private ListMultimap<CopyOutcome, Block> copyConcurrently(List<Block> blocks) throws IOException {
        long largestBytes =
                blocks.stream().mapToLong(Block::getStoredBytes).max().orElse(0);
        int threadCount = Math.clamp(MAX_COPY_BYTES / Math.max(1, largestBytes), 1, MAX_COPY_THREADS);
        ListMultimap<CopyOutcome, Block> blocksByOutcome = ArrayListMultimap.create();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().daemon().name("replica-copy-", 0).factory())) {
            List<Future<CopyOutcome>> copies = executor.invokeAll(blocks.stream()
                    .<Callable<CopyOutcome>>map(block -> () -> copyBlock(block))
                    .toList());
            for (int index = 0; index < blocks.size(); index++) {
                blocksByOutcome.put(copies.get(index).get(), blocks.get(index));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while copying replicas");
        } catch (ExecutionException e) {
            throw new IOException("A replica's copy failed", e);
        }
        return blocksByOutcome;
    }

    private CopyOutcome copyBlock(Block block) {
        CopyOutcome failure = CopyOutcome.NOT_FETCHED;
        try {
            if (!store.verifyBlob(block)) {
                ByteBuffer content = blobs.fetchBlob(block);
                failure = CopyOutcome.NOT_STORED;
                store.writeBlob(block, List.of(content));
            }
            return CopyOutcome.STORED;
        } catch (IOException e) {
            LOGGER.warn("Cannot repair blob {}: {}", block.getBlobId(), e.getMessage());
            return failure;
        }
    }

    private boolean isListed(Block block) {
        return block.getReplicasList().contains(workerId);
    }

    private static List<String> listIds(Collection<Block> blocks) {
        return blocks.stream().map(Block::getBlobId).toList();
    }

    /** The request names the incarnation, so that a worker which belongs to none yet deletes nothing. */
    private BlobIds.Builder createRequest(List<String> blobIds) {
        return BlobIds.newBuilder()
                .setIncarnationId(context.getTransport().getIncarnation().getId())
                .addAllBlobIds(blobIds);
    }
}
