package dev.cordon.coordinator;

import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.protocol.files.FileEntry;
import java.util.List;

/**
 * Follows the set of sanitized blocks that belong in the untrusted pool: those of the current ingested files
 * that are not held. Called in log order, only while this coordinator leads. Implementations
 * must not block.
 */
public interface SanitizedBlockListener {
    /**
     * One source of a sanitized block.
     *
     * @param block the original block that embeds it
     * @param file the file's entry, without its blocks
     * @param firstRow the number of sanitized rows that precede the block in the file
     */
    record SanitizedBlock(CompactBlock block, FileEntry file, int blockIndex, long firstRow) {}

    /** Gives the whole set, with one element for each {@code sanitized_id}. Any thread may read the list later. */
    void onLeadershipAcquired(long term, List<SanitizedBlock> blocks);

    void onLeadershipLost();

    /**
     * Reports one log entry's effect. A block that is already in the set is added again when its source is removed
     * and another file still holds it.
     */
    void onBlocksChanged(List<SanitizedBlock> addedBlocks, List<String> removedSanitizedIds);

    /** The dictionary may have gained a value. */
    default void onDictionaryChanged() {}
}
