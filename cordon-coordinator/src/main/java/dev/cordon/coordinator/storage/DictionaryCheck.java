package dev.cordon.coordinator.storage;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.catalog.RecoverySettings;
import dev.cordon.coordinator.raft.ReplicatedCatalog;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.RebuildDictionary;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.ReplicaAnswers;
import dev.cordon.storage.Replication;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the dictionary if files that it names are gone, as after a recovery whose lost history merged or purged them. */
record DictionaryCheck(ReplicatedCatalog catalog, Transport transport, List<String> workerIds, StorageManager manager) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DictionaryCheck.class);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

    /** Blocks. A check that silent workers leave undecided stays due. */
    void runIfDue() {
        if (catalog.getLeadingTerm() < 0) {
            return;
        }
        try {
            if (catalog.readLocally(state -> state.getSetting(RecoverySettings.DICTIONARY_CHECK))
                    .isEmpty()) {
                checkRemovedSegments();
            } else if (checkState()) {
                catalog.putSetting(RecoverySettings.DICTIONARY_CHECK, ByteString.EMPTY)
                        .join();
            }
        } catch (CompletionException | StatusRuntimeException e) {
            LOGGER.info("The dictionary was not checked: {}", e.getMessage());
        }
    }

    /** No merge can subtract a segment that has no replica. The remaining segments give the same dictionary. */
    private void checkRemovedSegments() {
        List<FileEntry> removed = listFiles(DictionaryPaths.REMOVED);
        if (!removed.isEmpty() && lacksAnyBlock(removed, askAllWorkers(removed))) {
            List<FileEntry> segments = listFiles(DictionaryPaths.CONTENTS);
            if (listUnconfirmedFiles(segments, askAllWorkers(segments)).isEmpty()
                    && listFiles(DictionaryPaths.REMOVED).equals(removed)) {
                rebuildDictionary(List.of());
            }
        }
    }

    private boolean lacksAnyBlock(List<FileEntry> files, ReplicaAnswers answers) {
        return files.stream()
                .flatMap(file -> file.getBlocksList().stream())
                .anyMatch(block ->
                        answers.listConfirmingWorkers(listAllWorkers(block)).isEmpty()
                                && !answers.listLackingWorkers(block).isEmpty());
    }

    private void rebuildDictionary(List<String> lostPaths) {
        catalog.appendRecord(LogRecord.newBuilder()
                        .setRebuildDictionary(RebuildDictionary.newBuilder().addAllLostSegmentPaths(lostPaths)))
                .join();
        LOGGER.warn(
                "The dictionary is rebuilt from its segments, without {} that every worker has deleted: {}",
                lostPaths.size(),
                lostPaths);
    }

    /** Returns whether each file of the dictionary's state, and each segment, has a replica. */
    private boolean checkState() {
        List<FileEntry> files = Stream.of(DictionaryPaths.STATE, DictionaryPaths.CONTENTS)
                .flatMap(directory -> listFiles(directory).stream())
                .toList();
        ReplicaAnswers answers = askAllWorkers(files);
        List<FileEntry> unconfirmedFiles = listUnconfirmedFiles(files, answers);
        if (unconfirmedFiles.isEmpty()) {
            return true;
        }
        List<String> lostPaths = answers.hasSilentWorker() || hasNewDisks() ? List.of() : listLostSegmentPaths();
        // The segments hold every entry of the merged file, so replacing that needs no proof of its loss.
        List<FileEntry> mergeFiles = unconfirmedFiles.stream()
                .filter(file -> DictionaryPaths.isIn(DictionaryPaths.STATE, file.getPath())
                        && !DictionaryPaths.isIn(DictionaryPaths.ADDED, file.getPath()))
                .toList();
        if (lacksAnyBlock(mergeFiles, answers) || !lostPaths.isEmpty()) {
            rebuildDictionary(lostPaths);
        }
        return false;
    }

    /** Whether all replicas of a segment may be on disks that were replaced, or are not mounted, and were thus never purged. */
    private boolean hasNewDisks() {
        long lastRecordMillis = Objects.requireNonNullElse(
                Longs.tryParse(catalog.readLocally(state -> state.getSetting(RecoverySettings.DICTIONARY_CHECK))
                        .toStringUtf8()),
                0L);
        long earlierCount = manager.getLeaderState().getWorkers().statuses().values().stream()
                .filter(status -> status.getState() != NodeState.NODE_STATE_DOWN
                        && status.getBoundMillis() >= 0
                        && status.getBoundMillis() <= lastRecordMillis)
                .count();
        return earlierCount == 0 || workerIds.size() - earlierCount >= Replication.MINIMUM_REPLICA_COUNT;
    }

    /** A segment's values are no longer withheld once it is dropped, so every configured worker must have answered. */
    private List<String> listLostSegmentPaths() {
        List<FileEntry> segments = listFiles(DictionaryPaths.CONTENTS);
        ReplicaAnswers answers = askAllWorkers(segments);
        return answers.hasSilentWorker()
                ? List.of()
                : listUnconfirmedFiles(segments, answers).stream()
                        .map(FileEntry::getPath)
                        .toList();
    }

    private List<FileEntry> listUnconfirmedFiles(List<FileEntry> files, ReplicaAnswers answers) {
        return files.stream()
                .filter(file -> file.getBlocksList().stream()
                        .anyMatch(block -> answers.listConfirmingWorkers(listAllWorkers(block))
                                .isEmpty()))
                .toList();
    }

    private ReplicaAnswers askAllWorkers(List<FileEntry> files) {
        return ReplicaAnswers.askWorkers(
                        transport,
                        files.stream()
                                .flatMap(file -> file.getBlocksList().stream())
                                .map(this::listAllWorkers)
                                .toList(),
                        CONFIRMATION_TIMEOUT)
                .join();
    }

    /** Repair may have moved the replicas since the backup. */
    private Block listAllWorkers(Block block) {
        return block.toBuilder().clearReplicas().addAllReplicas(workerIds).build();
    }

    private List<FileEntry> listFiles(String directory) {
        ListStatusRequest request = ListStatusRequest.newBuilder()
                .setPath(directory)
                .setRecursive(true)
                .setIncludeBlocks(true)
                .build();
        try {
            return catalog.read(state -> state.listStatus(request)).join().stream()
                    .filter(status -> !status.getDirectory())
                    .map(PathStatus::getEntry)
                    .toList();
        } catch (CompletionException e) {
            if (Status.fromThrowable(e).getCode() == Status.Code.NOT_FOUND) {
                return List.of();
            }
            throw e;
        }
    }
}
