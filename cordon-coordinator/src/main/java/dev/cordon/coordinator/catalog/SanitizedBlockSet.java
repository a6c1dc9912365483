package dev.cordon.coordinator.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.cordon.coordinator.SanitizedBlockListener.SanitizedBlock;
import dev.cordon.coordinator.block.BlockId;
import dev.cordon.coordinator.block.BlockIdMap;
import dev.cordon.protocol.files.BlockRemainder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The released sanitized blocks. Every member keeps it, so that a new leader need not build it. */
final class SanitizedBlockSet {
    /** The source of each block that listeners know. */
    private final BlockIdMap<Source> sourcesBySanitizedId = new BlockIdMap<>();

    /** Several files may hold the same block. */
    private final SetMultimap<BlockId, Source> spareSources = LinkedHashMultimap.create();

    /** A file's metadata no longer names a remainder that a later withdrawal has replaced. */
    private final Map<FileVersion, Map<Source, BlockId>> remainderSourcesByFile = new HashMap<>();

    private record Source(
            FileVersion file,
            int blockIndex,
            long firstRow,
            @Nullable BlockRemainder remainder) {
        SanitizedBlock toBlock() {
            StoredBlock stored = file.getBlocks().get(blockIndex);
            return new SanitizedBlock(
                    remainder == null ? stored : new RemainderBlock(stored, remainder),
                    file.getMetadata(),
                    blockIndex,
                    firstRow);
        }
    }

    record Difference(List<SanitizedBlock> addedBlocks, List<String> removedSanitizedIds) {}

    /** Thread-safe. */
    Optional<SanitizedBlock> findBlock(String sanitizedId) {
        return Optional.ofNullable(sourcesBySanitizedId.findValue(BlockId.tryParse(sanitizedId)))
                .map(Source::toBlock);
    }

    /** A copy, whose elements are built when they are read. */
    List<SanitizedBlock> listBlocks() {
        return Lists.transform(sourcesBySanitizedId.listValues(), Source::toBlock);
    }

    void updateFiles(List<FileVersion> changedFiles) {
        changedFiles.forEach(this::updateSources);
    }

    /** As {@link #updateFiles}, and returns what listeners must be told. */
    Difference updateAndCompareFiles(List<FileVersion> changedFiles) {
        Map<BlockId, @Nullable Source> earlierSources = new LinkedHashMap<>();
        for (FileVersion file : changedFiles) {
            forEachSource(
                    file,
                    (sanitizedId, _) -> earlierSources.put(sanitizedId, sourcesBySanitizedId.findValue(sanitizedId)));
        }
        updateFiles(changedFiles);
        List<SanitizedBlock> added = new ArrayList<>();
        List<String> removed = new ArrayList<>();
        earlierSources.forEach((sanitizedId, earlier) -> {
            Source source = sourcesBySanitizedId.findValue(sanitizedId);
            if (source == null && earlier != null) {
                removed.add(sanitizedId.toString());
            } else if (source != null && !source.equals(earlier)) {
                added.add(source.toBlock());
            }
        });
        return new Difference(added, removed);
    }

    private void updateSources(FileVersion file) {
        Set<String> withdrawnIds = Set.copyOf(file.getMetadata().getWithdrawnIdsList());
        Map<Source, BlockId> remainderSources = new LinkedHashMap<>();
        forEachSource(file, (sanitizedId, source) -> {
            boolean isCurrent = source.remainder() == null
                    ? withdrawnIds.isEmpty() || !withdrawnIds.contains(sanitizedId.toString())
                    : Objects.equals(
                            source.remainder(),
                            file.findRemainder(file.getBlocks().get(source.blockIndex())));
            if (file.isReleased() && isCurrent) {
                if (source.remainder() != null) {
                    remainderSources.put(source, sanitizedId);
                }
                Source known = sourcesBySanitizedId.findValue(sanitizedId);
                if (known == null) {
                    sourcesBySanitizedId.setValue(sanitizedId, source);
                } else if (!known.equals(source)) {
                    spareSources.put(sanitizedId, source);
                }
            } else if (!spareSources.remove(sanitizedId, source)
                    && source.equals(sourcesBySanitizedId.findValue(sanitizedId))) {
                Source spare = Iterables.getFirst(spareSources.get(sanitizedId), null);
                spareSources.remove(sanitizedId, spare);
                sourcesBySanitizedId.setValue(sanitizedId, spare);
            }
        });
        remainderSourcesByFile.compute(file, (_, _) -> remainderSources.isEmpty() ? null : remainderSources);
    }

    /** Gives the file's blocks and remainders, and the remainders that it had at its last update. */
    private void forEachSource(FileVersion file, BiConsumer<BlockId, Source> action) {
        remainderSourcesByFile.getOrDefault(file, Map.of()).forEach((source, id) -> action.accept(id, source));
        boolean hasRemainders = file.getMetadata().getRemaindersByWithdrawnIdCount() > 0;
        long firstRow = 0;
        for (int blockIndex = 0; blockIndex < file.getBlocks().size(); blockIndex++) {
            StoredBlock block = file.getBlocks().get(blockIndex);
            if (block.findSanitizedId() instanceof BlockId sanitizedId) {
                action.accept(sanitizedId, new Source(file, blockIndex, firstRow, null));
                if (hasRemainders && file.findRemainder(block) instanceof BlockRemainder remainder) {
                    action.accept(
                            BlockId.parse(remainder.getSanitizedId()),
                            new Source(file, blockIndex, firstRow, remainder));
                }
                firstRow += block.getRowCount();
            }
        }
    }
}
