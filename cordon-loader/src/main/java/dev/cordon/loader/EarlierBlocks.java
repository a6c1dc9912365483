package dev.cordon.loader;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.storage.ReplicaAnswers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Lets a file's new version keep the unchanged blobs of the one that it replaces, whose IDs name cached results. */
public final class EarlierBlocks {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

    private EarlierBlocks() {}

    /** Returns the table of each file by its path, with the blocks that have enough intact replicas to be published. */
    static Map<String, FileEntry> confirmBlocks(Transport transport, Collection<FileEntry> files) {
        ReplicaAnswers answers = ReplicaAnswers.askWorkers(
                        transport,
                        files.stream()
                                .flatMap(file -> file.getBlocksList().stream())
                                .toList(),
                        CONFIRMATION_TIMEOUT)
                .join();
        return files.stream()
                .collect(Collectors.toMap(
                        FileEntry::getPath,
                        file -> FileEntry.newBuilder()
                                .setTable(file.getTable())
                                .addAllBlocks(file.getBlocksList().stream()
                                        .filter(answers::hasMinimumReplicas)
                                        .toList())
                                .build()));
    }

    /** The blocks that a new one may equal. A cached result also depends on the table, such as its types. */
    static List<Block> listCandidates(FileEntry earlier, Table table, BlockKind kind, long length) {
        if (!clearLabelingResults(earlier.getTable()).equals(clearLabelingResults(table))) {
            return List.of();
        }
        return earlier.getBlocksList().stream()
                .filter(block -> block.getKind() == kind && block.getLength() == length)
                .toList();
    }

    private static Table clearLabelingResults(Table table) {
        return table.toBuilder()
                .clearDictionaryVersion()
                .clearHasUnclosedQuote()
                .clearHasEmptyDecimal()
                .clearHasKeptFields()
                .clearHasPurgedFields()
                .build();
    }

    /** Returns the one of {@code candidates} that stores {@code bytes}, as {@link BlobClient#writeBlob} returns a blob. */
    public static Optional<Block> findEqualBlob(BlobClient blobs, List<Block> candidates, byte[] bytes)
            throws IOException {
        int checksum = candidates.isEmpty() ? 0 : LocalBlobStore.computeChecksum(List.of(ByteBuffer.wrap(bytes)));
        for (Block block : candidates) {
            if (block.getStoredBytes() == bytes.length
                    && block.getStoredCrc32C() == checksum
                    && hasBytes(blobs, block, bytes)) {
                return Optional.of(Block.newBuilder()
                        .setBlobId(block.getBlobId())
                        .setLength(bytes.length)
                        .setStoredBytes(bytes.length)
                        .setStoredCrc32C(checksum)
                        .addAllReplicas(block.getReplicasList())
                        .build());
            }
        }
        return Optional.empty();
    }

    private static boolean hasBytes(BlobClient blobs, Block block, byte[] bytes) throws IOException {
        try {
            return blobs.readBlob(block).equals(ByteBuffer.wrap(bytes));
        } catch (ClusterUnavailableException e) {
            return false;
        }
    }
}
