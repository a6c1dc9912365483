package dev.cordon.coordinator.catalog;

import dev.cordon.coordinator.block.BlockId;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.protocol.files.BlockRemainder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored block as tasks and uploads take it once some of its columns are withdrawn. */
final class RemainderBlock extends CompactBlock {
    private final StoredBlock stored;
    private final List<Integer> withdrawnColumns;

    RemainderBlock(StoredBlock stored, BlockRemainder remainder) {
        super(
                stored.toBlock().toBuilder()
                        .setSanitizedId(remainder.getSanitizedId())
                        .setSanitizedBytes(remainder.getSanitizedBytes())
                        .build(),
                List.of());
        this.stored = stored;
        withdrawnColumns = remainder.getWithdrawnColumnsList();
    }

    @Override
    public @Nullable BlockId findWithdrawnId() {
        return stored.findSanitizedId();
    }

    @Override
    public List<Integer> getWithdrawnColumns() {
        return withdrawnColumns;
    }

    @Override
    public List<String> getReplicas() {
        return stored.getReplicas();
    }
}
