package dev.cordon.trusted.ingest;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.IngestServiceGrpc;
import dev.cordon.protocol.ingest.SearchBlocksRequest;
import dev.cordon.protocol.ingest.SelectBlocksRequest;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksRequest;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.ReplicaAnswers;
import dev.cordon.storage.Replication;
import dev.cordon.trusted.WorkerContext;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whenever the dictionary has changed, has the workers search the released blocks for its values, and withdraws the
 * columns that show one. A block's first search, after its ingest, builds its index. The first live worker leads the search; if two do, they only repeat work. A block that is published
 * during a search is checked before its upload instead.
 */
final class BlockWithdrawal {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockWithdrawal.class);

    /** The dictionary version of the last complete search. */
    private static final String SEARCHED_VERSION_SETTING = "searched-dictionary-version";

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);
    private static final int BLOCKS_PER_CALL = 8;
    private static final int BLOCKS_PER_SELECTION = 1024;
    /** Each worker with a replica, and one more. */
    private static final int MAX_WORKERS_PER_BLOCK = Replication.TARGET_REPLICA_COUNT + 1;
    /** While a job runs, a search pauses for this many times as long as it worked. */
    private static final int PAUSE_RATIO = 19;

    private static final Duration PAUSE_STEP = Duration.ofSeconds(1);

    private final Transport transport;
    private final CatalogClient catalog;
    private final ScheduledExecutorService leader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("block-withdrawal").factory());

    private final SharedRequests<WithdrawOutdatedBlocksResponse> searches =
            new SharedRequests<>(leader, this::searchBlocks);

    /** The blocks that are done for one version of the dictionary. */
    private final Set<TargetKey> searchedBlocks = ConcurrentHashMap.newKeySet();

    private String searchedBlocksVersion = "";

    private record Target(Block block, WithdrawnBlock id) {
        /** Two blocks of a file may have one sanitized ID, but other subjects. */
        TargetKey getKey() {
            return new TargetKey(id.getFileVersion(), block.getBlobId());
        }
    }

    private record TargetKey(long fileVersion, String blobId) {}

    private record Batch(Destination destination, List<Target> targets) {}

    /** @param isIndexing whether the blocks were sanitized against the current dictionary, and only lack an index */
    private record Destination(Table table, String workerId, boolean isIndexing) {}

    BlockWithdrawal(WorkerContext context) {
        transport = context.getTransport();
        catalog = context.getStorage().catalog();
        context.addStartAction(() -> {
            var unused = leader.scheduleWithFixedDelay(
                    NodeProcess.retryAfterOutOfMemory(this::searchIfLeading),
                    POLL_INTERVAL.toMillis(),
                    POLL_INTERVAL.toMillis(),
                    TimeUnit.MILLISECONDS);
        });
        context.addStopAction(leader::shutdownNow);
    }

    /** Waits for the search that the request names, or else for the next one that starts. */
    WithdrawOutdatedBlocksResponse requestSearch(WithdrawOutdatedBlocksRequest request) throws IOException {
        SharedRequests.Request<WithdrawOutdatedBlocksResponse> search = searches.joinRequest(request.getSearchId());
        try {
            return search.result().get(request.getWaitMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            return WithdrawOutdatedBlocksResponse.newBuilder()
                    .setSearchId(search.id())
                    .build();
        } catch (ExecutionException e) {
            return WithdrawOutdatedBlocksResponse.newBuilder()
                    .setFailure(String.valueOf(e.getCause()))
                    .build();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The worker is stopping");
        }
    }

    private void searchIfLeading() {
        try {
            if (listLiveWorkers().indexOf(transport.getConfig().id()) == 0
                    && !isSearched(catalog.listFilePaths(DictionaryPaths.STATE))) {
                searchBlocks();
            }
        } catch (IOException | ExecutionException | RuntimeException e) {
            LOGGER.warn("The search for later labels failed, and will be repeated: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private List<String> listLiveWorkers() throws IOException {
        return catalog.listWorkers().stream()
                .filter(worker -> worker.getState() != NodeState.NODE_STATE_DOWN)
                .map(WorkerStatus::getWorkerId)
                .sorted()
                .toList();
    }

    /** The upgrade checks the blocks of an earlier release itself. */
    private boolean isSearched(List<String> statePaths) throws IOException {
        return DictionaryPaths.needsUpgrade(statePaths)
                || DictionaryPaths.selectIndexedPaths(statePaths).isEmpty()
                || catalog.getSetting(SEARCHED_VERSION_SETTING)
                        .toStringUtf8()
                        .equals(DictionaryPaths.computeVersion(statePaths));
    }

    private WithdrawOutdatedBlocksResponse searchBlocks() throws IOException, ExecutionException, InterruptedException {
        List<String> statePaths = catalog.listFilePaths(DictionaryPaths.STATE);
        List<FileEntry> files = catalog.listReleasedFiles();
        boolean isSearched = isSearched(statePaths);
        String version = DictionaryPaths.computeVersion(statePaths);
        if (!version.equals(searchedBlocksVersion)) {
            searchedBlocks.clear();
            searchedBlocksVersion = version;
        }
        List<FileEntry> searchedFiles = files.stream()
                .filter(file ->
                        !isSearched || file.getTable().getDictionaryVersion().equals(version))
                .toList();
        if (!DictionaryPaths.needsUpgrade(statePaths)
                && searchFiles(searchedFiles, version, DictionaryPaths.computeIndexHash(statePaths))) {
            files = catalog.listReleasedFiles();
        }
        if (!isSearched) {
            catalog.putSetting(SEARCHED_VERSION_SETTING, ByteString.copyFromUtf8(version));
        }
        WithdrawOutdatedBlocksResponse.Builder response =
                WithdrawOutdatedBlocksResponse.newBuilder().setIsComplete(true);
        files.stream()
                .filter(file -> file.getWithdrawnIdsCount() > 0)
                .forEach(file -> response.putWithdrawnCountsByPath(file.getPath(), file.getWithdrawnIdsCount()));
        return response.build();
    }

    /** Returns whether it withdrew a block. */
    private boolean searchFiles(List<FileEntry> files, String version, String indexHash)
            throws IOException, ExecutionException, InterruptedException {
        List<String> workerIds = listLiveWorkers();
        ListMultimap<String, Callable<Batch>> selections = ArrayListMultimap.create();
        listTargets(files, version, workerIds)
                .forEach((destination, targets) -> Lists.partition(targets, BLOCKS_PER_SELECTION)
                        .forEach(batch -> selections.put(
                                destination.workerId(), () -> selectTargets(destination, batch, indexHash))));
        int callsPerWorker = transport.getConfig().threadCount();
        ListMultimap<String, Callable<Boolean>> calls = ArrayListMultimap.create();
        // A search that can withdraw a block precedes the building of indexes.
        for (Batch selected : WorkerQueues.runCalls(selections, callsPerWorker).stream()
                .sorted(Comparator.comparing(batch -> batch.destination().isIndexing()))
                .toList()) {
            Lists.partition(selected.targets(), BLOCKS_PER_CALL)
                    .forEach(batch -> calls.put(
                            selected.destination().workerId(),
                            () -> searchOnAnyWorker(selected.destination(), batch, indexHash, workerIds)));
        }
        return WorkerQueues.runCalls(calls, callsPerWorker).contains(true);
    }

    private Map<Destination, List<Target>> listTargets(List<FileEntry> files, String version, List<String> workerIds) {
        Map<Destination, List<Target>> targets = new HashMap<>();
        for (FileEntry file : files) {
            if (file.getTable().getColumnsList().stream()
                    .allMatch(column -> column.getColumnClass() == ColumnClass.COLUMN_CLASS_SENSITIVE)) {
                continue;
            }
            Table table = file.getTable().toBuilder().clearDictionaryVersion().build();
            boolean isIndexing = file.getTable().getDictionaryVersion().equals(version);
            Set<String> withdrawnIds = Set.copyOf(file.getWithdrawnIdsList());
            for (Block block : file.getBlocksList()) {
                WithdrawnBlock id = WithdrawnBlock.newBuilder()
                        .setFileVersion(file.getVersion())
                        .setPath(file.getPath())
                        .setSanitizedId(block.getSanitizedId())
                        .build();
                BlockRemainder remainder = file.getRemaindersByWithdrawnIdMap().get(block.getSanitizedId());
                Target target = new Target(
                        remainder == null
                                ? block
                                : block.toBuilder()
                                        .addAllWithdrawnColumns(remainder.getWithdrawnColumnsList())
                                        .build(),
                        id);
                if (block.getRowCount() > 0
                        && (remainder != null || !withdrawnIds.contains(block.getSanitizedId()))
                        && !searchedBlocks.contains(target.getKey())) {
                    String workerId = block.getReplicasList().stream()
                            .filter(workerIds::contains)
                            .findFirst()
                            .orElse(transport.getConfig().id());
                    targets.computeIfAbsent(new Destination(table, workerId, isIndexing), _ -> new ArrayList<>())
                            .add(target);
                }
            }
        }
        return targets;
    }

    /** Drops the targets in which the worker's index excludes a match. */
    private Batch selectTargets(Destination destination, List<Target> targets, String indexHash) {
        SelectBlocksRequest.Builder request =
                SelectBlocksRequest.newBuilder().setTable(destination.table()).setDictionaryIndexHash(indexHash);
        targets.forEach(target -> request.addBlocksBuilder()
                .setBlobId(target.block().getBlobId())
                .addAllWithdrawnColumns(target.block().getWithdrawnColumnsList()));
        try {
            Set<Integer> selectedIndexes = Set.copyOf(
                    createStub(destination).selectBlocks(request.build()).getBlockIndexesList());
            List<Target> selected = new ArrayList<>();
            for (int index = 0; index < targets.size(); index++) {
                if (selectedIndexes.contains(index)) {
                    selected.add(targets.get(index));
                } else {
                    searchedBlocks.add(targets.get(index).getKey());
                }
            }
            return new Batch(destination, selected);
        } catch (StatusRuntimeException e) {
            LOGGER.debug("{} cannot select blocks: {}", destination.workerId(), e.getMessage());
            return new Batch(destination, targets);
        }
    }

    private IngestServiceGrpc.IngestServiceBlockingStub createStub(Destination destination) {
        return IngestServiceGrpc.newBlockingStub(transport.getChannel(destination.workerId()))
                .withDeadlineAfter(CALL_TIMEOUT);
    }

    /** Repeats a failed batch one block at a time, so that neither a worker nor a block delays the other blocks. */
    private boolean searchOnAnyWorker(
            Destination destination, List<Target> batch, String indexHash, List<String> workerIds)
            throws IOException, InterruptedException {
        try {
            return searchBatch(destination, batch, indexHash);
        } catch (StatusRuntimeException failure) {
            if (destination.isIndexing()) {
                // The next search builds the indexes.
                searchedBlocks.addAll(Lists.transform(batch, Target::getKey));
                return false;
            }
            List<String> awaitedIds = listAwaitedWorkers();
            List<Target> targets = batch.stream()
                    .map(target -> addLiveWorkers(target, workerIds, awaitedIds))
                    .toList();
            ReplicaAnswers answers = ReplicaAnswers.askWorkers(
                            transport, Lists.transform(targets, Target::block), CONFIRMATION_TIMEOUT)
                    .join();
            boolean hasWithdrawn = false;
            for (Target target : targets) {
                hasWithdrawn |= retryBlock(destination, target, indexHash, answers);
            }
            if (!searchedBlocks.containsAll(Lists.transform(batch, Target::getKey))) {
                throw failure;
            }
            return hasWithdrawn;
        }
    }

    /** The configured workers, less the lost ones if most are live. Otherwise the cluster may be restarting. */
    private List<String> listAwaitedWorkers() throws IOException {
        List<WorkerStatus> workers = catalog.listWorkers();
        long liveCount = workers.stream()
                .filter(worker -> worker.getState() != NodeState.NODE_STATE_DOWN)
                .count();
        List<String> lostIds = workers.stream()
                .filter(WorkerStatus::getIsLost)
                .map(WorkerStatus::getWorkerId)
                .toList();
        return transport.getConfig().getMembers(Role.TRUSTED_WORKER).stream()
                .map(Member::id)
                .filter(id -> 2 * liveCount <= workers.size() || !lostIds.contains(id))
                .toList();
    }

    /** Lists every worker that may hold the block, since repair may have moved it after a restored backup. */
    private static Target addLiveWorkers(Target target, List<String> workerIds, List<String> awaitedIds) {
        List<String> askedIds = Stream.concat(
                        workerIds.stream(),
                        awaitedIds.stream().filter(target.block().getReplicasList()::contains))
                .distinct()
                .toList();
        return new Target(
                target.block().toBuilder()
                        .clearReplicas()
                        .addAllReplicas(askedIds)
                        .build(),
                target.id());
    }

    /** A block that no disk holds can never be searched, so it is withdrawn. One on a silent worker waits until that is lost. */
    private boolean retryBlock(Destination failed, Target target, String indexHash, ReplicaAnswers answers)
            throws IOException, InterruptedException {
        Block asked = target.block();
        List<String> holderIds = answers.listConfirmingWorkers(asked);
        if (holderIds.isEmpty()) {
            if (answers.hasSilentWorker()) {
                return false;
            }
            catalog.withdrawBlocks(List.of(target.id()));
            searchedBlocks.add(target.getKey());
            LOGGER.warn(
                    "Withdrew the sanitized block {}, whose original has no intact replica", asked.getSanitizedId());
            return true;
        }
        List<String> candidateIds = Stream.concat(holderIds.stream(), answers.listLackingWorkers(asked).stream())
                .limit(MAX_WORKERS_PER_BLOCK)
                .sorted(Comparator.comparing(failed.workerId()::equals))
                .toList();
        for (String workerId : candidateIds) {
            try {
                return searchBatch(new Destination(failed.table(), workerId, false), List.of(target), indexHash);
            } catch (StatusRuntimeException e) {
                LOGGER.debug("{} cannot search blob {}: {}", workerId, asked.getBlobId(), e.getMessage());
            }
        }
        return false;
    }

    private boolean searchBatch(Destination destination, List<Target> batch, String indexHash)
            throws IOException, InterruptedException {
        Stopwatch searchTime = Stopwatch.createStarted();
        Map<Integer, BlockRemainder> remaindersByIndex = createStub(destination)
                .searchBlocks(SearchBlocksRequest.newBuilder()
                        .setTable(destination.table())
                        .addAllBlocks(Lists.transform(batch, Target::block))
                        .setDictionaryIndexHash(indexHash)
                        .setIsIndexing(destination.isIndexing())
                        .build())
                .getRemaindersByBlockIndexMap();
        Duration pause = searchTime.elapsed().multipliedBy(destination.isIndexing() ? 0 : PAUSE_RATIO);
        List<WithdrawnBlock> withdrawals = remaindersByIndex.entrySet().stream()
                .filter(_ -> !destination.isIndexing())
                .map(entry -> batch.get(entry.getKey()).id().toBuilder()
                        .setRemainder(entry.getValue())
                        .build())
                .toList();
        if (!withdrawals.isEmpty()) {
            catalog.withdrawBlocks(withdrawals);
            LOGGER.warn(
                    "Withdrew columns of the sanitized blocks {}, which show a value that was labeled later",
                    Lists.transform(withdrawals, WithdrawnBlock::getSanitizedId));
        }
        searchedBlocks.addAll(Lists.transform(batch, Target::getKey));
        while (pause.isPositive() && catalog.getPurgeState().getRunningJobIdsCount() > 0) {
            Thread.sleep(Collections.min(List.of(pause, PAUSE_STEP)));
            pause = pause.minus(PAUSE_STEP);
        }
        return !withdrawals.isEmpty();
    }
}
