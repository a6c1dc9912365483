package dev.cordon.coordinator.catalog;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import dev.cordon.coordinator.block.BlockId;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.cataloglog.RetiredFile;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.hadoop.util.CrcComposer;
import org.apache.hadoop.util.DataChecksum;
import org.jspecify.annotations.Nullable;

/** One version of a file. Compared by identity. */
final class FileVersion implements PathNode {
    /** The files of a dataset share one table, which is larger than the rest of their entries. */
    private static final Interner<Table> TABLES = Interners.newWeakInterner();

    private final List<StoredBlock> blocks;
    private final long sanitizedBytes;
    private volatile FileEntry metadata;
    private long withdrawnBytes;
    private int pinCount;
    private boolean retired;
    private long retiredMillis;

    private FileVersion(FileEntry metadata, List<StoredBlock> blocks) {
        this.metadata = metadata;
        this.blocks = blocks;
        sanitizedBytes =
                blocks.stream().mapToLong(StoredBlock::getSanitizedBytes).sum();
        withdrawnBytes = sumWithdrawnBytes();
    }

    /** Adds a reference to each of the entry's blocks. */
    static FileVersion create(FileEntry entry, BlockIndex blockIndex) {
        FileEntry.Builder metadata =
                entry.toBuilder().clearBlocks().setOwner(entry.getOwner().intern());
        if (entry.hasTable()) {
            metadata.setTable(TABLES.intern(entry.getTable()));
        }
        return new FileVersion(
                metadata.build(),
                entry.getBlocksList().stream().map(blockIndex::addReference).toList());
    }

    /** The entry without its blocks. */
    FileEntry getMetadata() {
        return metadata;
    }

    String getPath() {
        return metadata.getPath();
    }

    long getVersion() {
        return metadata.getVersion();
    }

    List<StoredBlock> getBlocks() {
        return blocks;
    }

    /**
     * Only an ingested file has a content hash, and the blocks of a file with a table are encoded. Such a file and a raw one
     * can therefore be compared only by their lengths.
     */
    boolean hasSameContent(FileVersion other) {
        if (!metadata.getContentHash().isEmpty()
                && !other.metadata.getContentHash().isEmpty()) {
            return metadata.getContentHash().equals(other.metadata.getContentHash());
        }
        return metadata.getLength() == other.metadata.getLength()
                && (metadata.hasTable()
                        || other.metadata.hasTable()
                        || Arrays.equals(computeChecksum(), other.computeChecksum()));
    }

    /** The CRC-32C of the concatenated blobs, which does not depend on the block boundaries. */
    private byte[] computeChecksum() {
        CrcComposer composer = CrcComposer.newCrcComposer(DataChecksum.Type.CRC32C, 0);
        blocks.forEach(block -> composer.update(block.toBlock().getStoredCrc32C(), block.getLength()));
        return composer.digest();
    }

    FileEntry getEntry() {
        return captureEntry().get();
    }

    /** The entry as it is now, which any thread may build later. Built entries would take four times the memory. */
    Supplier<FileEntry> captureEntry() {
        FileEntry captured = metadata;
        List<List<String>> replicaLists = List.copyOf(Lists.transform(blocks, StoredBlock::getReplicas));
        return () -> {
            FileEntry.Builder entry = captured.toBuilder();
            for (int index = 0; index < blocks.size(); index++) {
                entry.addBlocks(blocks.get(index).toBlock(replicaLists.get(index)));
            }
            return entry.build();
        };
    }

    Supplier<RetiredFile> captureRetiredFile() {
        Supplier<FileEntry> entry = captureEntry();
        long timeMillis = retiredMillis;
        return () -> RetiredFile.newBuilder()
                .setEntry(entry.get())
                .setRetiredMillis(timeMillis)
                .build();
    }

    void setPath(String path) {
        FileEntry.Builder renamed = metadata.toBuilder().setPath(path);
        if (!metadata.getFormerPathsList().contains(getPath())) {
            renamed.addFormerPaths(getPath());
        }
        metadata = renamed.build();
    }

    /** Records that this retired version had its present path. */
    void addRetiredPath() {
        if (!metadata.getRetiredPathsList().contains(getPath())) {
            metadata = metadata.toBuilder().addRetiredPaths(getPath()).build();
        }
    }

    @Override
    public NodeAttributes getAttributes() {
        return NodeAttributes.fromEntry(metadata);
    }

    void setAttributes(NodeAttributes attributes) {
        metadata = attributes.writeTo(metadata.toBuilder()).build();
    }

    /** Returns this version with other attributes, only to be read: the copy adds no references to the blocks. */
    FileVersion createView(NodeAttributes attributes) {
        return new FileVersion(attributes.writeTo(metadata.toBuilder()).build(), blocks);
    }

    void setHeld(boolean held) {
        metadata = metadata.toBuilder()
                .setHeld(held)
                .clearIsUnsent()
                .setHasUnconfirmedPolicy(held && metadata.getHasUnconfirmedPolicy())
                .build();
    }

    void removeDictionaryBases(Set<String> hashes) {
        metadata = metadata.toBuilder()
                .clearDictionaryBases()
                .addAllDictionaryBases(metadata.getDictionaryBasesList().stream()
                        .filter(hash -> !hashes.contains(hash))
                        .toList())
                .build();
    }

    void markPolicyUnconfirmed() {
        // A lost change may have released it.
        metadata = metadata.toBuilder()
                .setHasUnconfirmedPolicy(true)
                .clearIsUnsent()
                .build();
    }

    /** As {@link #getBlocks}, with each remainder in place of its withdrawn block. */
    List<? extends CompactBlock> listRemainingBlocks() {
        if (metadata.getRemaindersByWithdrawnIdCount() == 0) {
            return blocks;
        }
        return blocks.stream()
                .<CompactBlock>map(block -> findRemainder(block) instanceof BlockRemainder remainder
                        ? new RemainderBlock(block, remainder)
                        : block)
                .toList();
    }

    @Nullable
    BlockRemainder findRemainder(StoredBlock block) {
        return metadata.getRemaindersByWithdrawnIdMap().get(Objects.toString(block.findSanitizedId(), ""));
    }

    /** No withdrawn column returns, whatever the order in which concurrent searches report. */
    void withdrawBlocks(Collection<WithdrawnBlock> withdrawals, long lastVersion) {
        Set<String> withdrawnIds = new LinkedHashSet<>(metadata.getWithdrawnIdsList());
        Map<String, BlockRemainder> remainders = new TreeMap<>(metadata.getRemaindersByWithdrawnIdMap());
        for (WithdrawnBlock withdrawal : withdrawals) {
            BlockRemainder requested = withdrawal.getRemainder();
            boolean isFirst = withdrawnIds.add(withdrawal.getSanitizedId());
            if (BlockId.tryParse(requested.getSanitizedId()) == null) {
                remainders.remove(withdrawal.getSanitizedId());
            } else if (isFirst) {
                remainders.put(withdrawal.getSanitizedId(), requested);
            } else {
                remainders.computeIfPresent(
                        withdrawal.getSanitizedId(), (_, current) -> findSmallerRemainder(current, requested));
            }
        }
        metadata = metadata.toBuilder()
                .setFirstWithdrawalVersion(
                        metadata.getWithdrawnIdsCount() == 0 ? lastVersion : metadata.getFirstWithdrawalVersion())
                .clearWithdrawnIds()
                .addAllWithdrawnIds(withdrawnIds)
                .clearRemaindersByWithdrawnId()
                .putAllRemaindersByWithdrawnId(remainders)
                .build();
        withdrawnBytes = sumWithdrawnBytes();
    }

    /** Includes the withdrawn bytes. */
    long getSanitizedBytes() {
        return sanitizedBytes;
    }

    long getWithdrawnBytes() {
        return withdrawnBytes;
    }

    private long sumWithdrawnBytes() {
        Set<String> withdrawnIds = Set.copyOf(metadata.getWithdrawnIdsList());
        return withdrawnIds.isEmpty()
                ? 0
                : blocks.stream()
                        .filter(block -> withdrawnIds.contains(Objects.toString(block.findSanitizedId(), "")))
                        .mapToLong(block -> block.getSanitizedBytes()
                                - (findRemainder(block) instanceof BlockRemainder remainder
                                        ? remainder.getSanitizedBytes()
                                        : 0))
                        .sum();
    }

    /** Returns null if each has a column that the other withdraws. */
    private static @Nullable BlockRemainder findSmallerRemainder(BlockRemainder first, BlockRemainder second) {
        if (first.getWithdrawnColumnsList().containsAll(second.getWithdrawnColumnsList())) {
            return first;
        }
        return second.getWithdrawnColumnsList().containsAll(first.getWithdrawnColumnsList()) ? second : null;
    }

    void addPins(int count) {
        pinCount += count;
    }

    boolean isPinned() {
        return pinCount > 0;
    }

    void retire(long timeMillis) {
        retired = true;
        retiredMillis = timeMillis;
    }

    boolean isRetired() {
        return retired;
    }

    long getRetiredMillis() {
        return retiredMillis;
    }

    /**
     * Whether the file's sanitized blocks, less the withdrawn ones, belong in the untrusted pool. Those of a retired
     * version never do, since its replacement may have corrected its labels.
     */
    boolean isReleased() {
        return metadata.hasTable() && !metadata.getHeld() && !retired;
    }
}
