package dev.cordon.coordinator.block;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored {@link Block} in one object, where the message takes five. Only its replica list changes. Thread-safe. */
public class CompactBlock {
    private final long blobIdHigh;
    private final long blobIdLow;
    private final boolean hasSanitizedId;
    private final long sanitizedIdHigh;
    private final long sanitizedIdLow;
    private final long length;
    private final long storedBytes;
    private final long sanitizedBytes;
    private final int storedCrc32c;
    private final int rowCount;
    private final int kindValue;
    private volatile List<String> replicas;

    /** Keeps {@code replicas}, which blocks share, in place of the message's. */
    public CompactBlock(Block block, List<String> replicas) {
        BlockId blobId = BlockId.parse(block.getBlobId());
        blobIdHigh = blobId.high();
        blobIdLow = blobId.low();
        hasSanitizedId = !block.getSanitizedId().isEmpty();
        BlockId sanitizedId = hasSanitizedId ? BlockId.parse(block.getSanitizedId()) : blobId;
        sanitizedIdHigh = sanitizedId.high();
        sanitizedIdLow = sanitizedId.low();
        length = block.getLength();
        storedBytes = block.getStoredBytes();
        sanitizedBytes = block.getSanitizedBytes();
        storedCrc32c = block.getStoredCrc32C();
        rowCount = block.getRowCount();
        kindValue = block.getKindValue();
        this.replicas = replicas;
    }

    public final Block toBlock() {
        return toBlock(getReplicas());
    }

    public final Block toBlock(List<String> listedReplicas) {
        return Block.newBuilder()
                .setBlobId(getBlobId().toString())
                .setSanitizedId(findSanitizedId() instanceof BlockId id ? id.toString() : "")
                .setLength(length)
                .setStoredBytes(storedBytes)
                .setSanitizedBytes(sanitizedBytes)
                .setStoredCrc32C(storedCrc32c)
                .setRowCount(rowCount)
                .setKindValue(kindValue)
                .addAllReplicas(listedReplicas)
                .addAllWithdrawnColumns(getWithdrawnColumns())
                .setWithdrawnId(findWithdrawnId() instanceof BlockId id ? id.toString() : "")
                .build();
    }

    public final BlockId getBlobId() {
        return new BlockId(blobIdHigh, blobIdLow);
    }

    public final @Nullable BlockId findSanitizedId() {
        return hasSanitizedId ? new BlockId(sanitizedIdHigh, sanitizedIdLow) : null;
    }

    public final long getLength() {
        return length;
    }

    public final long getStoredBytes() {
        return storedBytes;
    }

    public final long getSanitizedBytes() {
        return sanitizedBytes;
    }

    public final int getRowCount() {
        return rowCount;
    }

    public final boolean hasKind(BlockKind kind) {
        return kindValue == kind.getNumber();
    }

    /** For a remainder, the ID of the sanitized block with all columns. */
    public @Nullable BlockId findWithdrawnId() {
        return null;
    }

    public List<Integer> getWithdrawnColumns() {
        return List.of();
    }

    public List<String> getReplicas() {
        return replicas;
    }

    protected final void setReplicas(List<String> newReplicas) {
        replicas = newReplicas;
    }
}
