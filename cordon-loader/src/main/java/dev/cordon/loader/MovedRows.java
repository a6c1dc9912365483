package dev.cordon.loader;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.cordon.ingest.label.MovedFields;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.loader.FileTaskDispatcher.Task;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.FileRequest;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.MovedFieldSet;
import dev.cordon.protocol.load.RecheckStep;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a reload whose rows may now be in other files, as when an export is split anew. The workers label those
 * again, to find the {@link MovedFields}.
 */
final class MovedRows {
    static final MovedRows NONE = new MovedRows();

    /** Each worker holds the keys on its heap, and a task's keys fit one message. */
    private static final int MAX_KEY_COUNT = 4 << 20;

    private static final int MAX_TASK_KEY_COUNT = 1 << 20;
    private static final int BLOCKS_PER_TASK = 2;

    /** Where the rows may be. */
    private final Set<String> datasets = new HashSet<>();

    private final Set<String> earlierPaths = new HashSet<>();
    /** Whether the pool may have one of those files. */
    private boolean hasSentFile;

    /** What a {@link Search} has found, with the entries of its segments. */
    record Fields(MovedFieldSet stored, EntrySet entries) {
        static final Fields NONE = new Fields(MovedFieldSet.getDefaultInstance(), new EntrySet());

        boolean appliesTo(String path) {
            return isBelowAny(path, stored.getDirectoriesList());
        }
    }

    private MovedRows() {}

    /** A row may move to any file of the command, as from the directory of open cases to that of closed ones. */
    MovedRows(List<Source> changed, Map<String, FileEntry> existingByPath, Collection<FileEntry> pruned) {
        List<FileEntry> earlier = new ArrayList<>(pruned);
        if (changed.size() > 1) {
            changed.forEach(
                    source -> earlier.add(existingByPath.getOrDefault(source.path(), FileEntry.getDefaultInstance())));
        }
        earlier.removeIf(file -> !file.hasTable());
        if (!earlier.isEmpty() && !changed.isEmpty()) {
            earlier.forEach(file -> earlierPaths.add(file.getPath()));
            changed.forEach(source -> datasets.add(InheritedPolicy.getDataset(source.path(), source.policy())));
            hasSentFile = earlier.stream().anyMatch(file -> !file.getIsUnsent());
        }
    }

    /** @param prunedPaths null unless the ingest prunes */
    static Collection<FileEntry> findPrunedFiles(
            CatalogClient catalog, @Nullable List<String> prunedPaths, List<Source> sources) throws IOException {
        Set<String> paths = new HashSet<>(prunedPaths == null ? List.of() : prunedPaths);
        sources.forEach(source -> paths.remove(source.path()));
        return paths.isEmpty()
                ? List.of()
                : catalog.findFiles(List.copyOf(paths), false).values();
    }

    private static boolean isBelowAny(String path, Collection<String> directories) {
        return directories.stream().anyMatch(directory -> path.startsWith(directory + "/"));
    }

    /** Whether the file may get rows that the pool has from another one. */
    boolean mayGetSentRows(String path) {
        return hasSentFile && isBelowAny(path, datasets);
    }

    Search startSearch(
            Transport transport, StorageClient storage, String writerTag, List<String> statePaths, Progress progress)
            throws IOException {
        Collection<FileEntry> earlier = earlierPaths.isEmpty()
                ? List.of()
                : storage.catalog().findFiles(List.copyOf(earlierPaths), true).values();
        return new Search(
                transport,
                KeptVersions.selectVersions(storage, earlier, statePaths, KeptVersions.Purpose.INGEST),
                writerTag,
                DictionaryPaths.computeIndexHash(statePaths),
                progress);
    }

    /** For one version of the dictionary. */
    final class Search {
        private final Transport transport;
        private final KeptVersions versions;
        private final String writerTag;
        private final RecheckStep step;
        private final Progress progress;
        private final MovedFields fields = new MovedFields(MAX_KEY_COUNT);
        private long[] entries = new long[0];

        private Search(
                Transport transport, KeptVersions versions, String writerTag, String indexHash, Progress progress) {
            this.transport = transport;
            this.versions = versions;
            this.writerTag = writerTag;
            this.progress = progress;
            step = RecheckStep.newBuilder()
                    .setDictionaryIndexHash(indexHash)
                    .addAllAllowedWords(versions.allowedWords())
                    .build();
        }

        /** Checks the files that keep fields. These usually have some, so this precedes the sanitizing. */
        Fields checkKeptFiles() throws IOException {
            return checkBlocks(KeptVersions::keepsFields, Set.of()).orElse(Fields.NONE);
        }

        /** Checks those blocks of the other files that {@code sanitized} lack. Empty unless they add a field. */
        Optional<Fields> checkChangedBlocks(List<FileEntry> sanitized) throws IOException {
            return versions.filesByPath().isEmpty()
                    ? Optional.empty()
                    : checkBlocks(
                            file -> !KeptVersions.keepsFields(file),
                            sanitized.stream()
                                    .flatMap(file -> file.getBlocksList().stream())
                                    .map(Block::getSanitizedId)
                                    .collect(Collectors.toSet()));
        }

        private Optional<Fields> checkBlocks(Predicate<FileEntry> isChecked, Set<String> unchangedIds)
                throws IOException {
            List<Task> tasks = new ArrayList<>();
            for (FileEntry file : Collections2.filter(versions.filesByPath().values(), isChecked::test)) {
                List<Block> blocks = FileBlocks.listMapBlocks(file).stream()
                        .filter(block ->
                                (block.getRowCount() > 0 || file.getTable().getHasPurgedFields())
                                        && !unchangedIds.contains(block.getSanitizedId()))
                        .toList();
                Lists.partition(blocks, BLOCKS_PER_TASK)
                        .forEach(batch -> tasks.add(createTask(file, batch, step, fields)));
            }
            if (!tasks.isEmpty()) {
                long byteCount =
                        tasks.stream().mapToLong(task -> task.byteCount).sum();
                FileTaskDispatcher.runTasks(transport, tasks, progress.startPass("checking replaced files", byteCount));
            }
            long[] earlierEntries = entries;
            entries = fields.listEntries();
            if (Arrays.equals(entries, earlierEntries)) {
                return Optional.empty();
            }
            EntrySet entrySet = new EntrySet();
            LongStream.of(entries).forEach(entrySet::addEntry);
            return Optional.of(new Fields(
                    MovedFieldSet.newBuilder()
                            .addAllDirectories(datasets)
                            .addAllSegments(NewSegments.storeKeys(versions.blobs(), writerTag, entries))
                            .build(),
                    entrySet));
        }
    }

    private static Task createTask(FileEntry file, List<Block> blocks, RecheckStep step, MovedFields fields) {
        SourceLocation location = SourceLocation.newBuilder()
                .setStored(file.toBuilder()
                        .clearConversion()
                        .clearBlocks()
                        .addAllBlocks(blocks)
                        .setLength(blocks.stream().mapToLong(Block::getLength).sum()))
                .build();
        return new Task(
                List.of(new Source.Remote(location, "")),
                () -> FileTask.newBuilder()
                        .addFiles(FileRequest.newBuilder().setLocation(location).setPath(file.getPath()))
                        .setRecheck(step)
                        .build(),
                result -> {
                    synchronized (fields) {
                        result.getMovedEntriesList().forEach(fields::addEntry);
                    }
                });
    }

    /** A worker's part of a {@link Search}. */
    static List<Long> recheckBlocks(StorageClient storage, FileTask task, BlockWriter writer, LongConsumer meter)
            throws IOException {
        FileEntry file = task.getFiles(0).getLocation().getStored();
        RecheckStep step = task.getRecheck();
        MovedFields fields = new MovedFields(MAX_TASK_KEY_COUNT);
        new KeptVersions(storage.blobs(), Map.of(), step.getAllowedWordsList(), Fields.NONE)
                .addMovedFields(file, fields, rows -> {
                    meter.accept(rows.length());
                    return writer.labelRecords(rows, step.getDictionaryIndexHash(), new long[0]);
                });
        return Longs.asList(fields.listEntries());
    }
}
