package dev.cordon.trusted.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.ResolvedManifest;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.Split;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.storage.FileBlocks;
import dev.cordon.trusted.plan.FileRanges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** One manifest on a worker, which all jobs with that input share. Thread-safe. */
public final class JobInput {
    private static final int MAX_CACHED_BLOCKS = 1 << 16;

    private final InputManifest manifest;
    private final List<FileEntry> files;
    private final Supplier<Map<String, List<SplitRange>>> splitsByPath = Suppliers.memoize(this::indexSplits);
    private final Cache<String, FileEntry> entriesByPath = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BLOCKS)
            .<String, FileEntry>weigher((_, file) -> 1 + file.getBlocksCount())
            .executor(Runnable::run)
            .build();

    public JobInput(ResolvedManifest resolved) {
        manifest = InputManifest.unpack(resolved.getPackedManifest());
        TableReferences tables = new TableReferences();
        files = Streams.zip(
                        manifest.getFiles().stream(),
                        resolved.getFilesList().stream(),
                        (input, file) -> tables.decodeFile(file.toBuilder()
                                .setPath(input.getPath())
                                .setVersion(input.getVersion())
                                .build()))
                .toList();
    }

    public InputManifest getManifest() {
        return manifest;
    }

    /** With the blocks that {@link ResolvedManifest} keeps. */
    public List<FileEntry> getFiles() {
        return files;
    }

    /** The ranges of the file's table that its splits cover, in order. */
    public List<SplitRange> getSplitRanges(String path) {
        return splitsByPath.get().getOrDefault(path, List.of());
    }

    /** An input file with all of its blocks and without its table, which {@code fetchFile} gives unless it is cached. */
    FileEntry loadBlocks(String path, Function<String, FileEntry> fetchFile) {
        return entriesByPath.get(
                path, _ -> fetchFile.apply(path).toBuilder().clearTable().build());
    }

    private Map<String, List<SplitRange>> indexSplits() {
        Map<String, List<SplitRange>> index = new HashMap<>();
        List<Split> ranges;
        try {
            ranges = new ArrayList<>(new FileRanges(files).listRanges(manifest.getSplits()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // Where nothing depends on its splits, the first one stands for the whole table.
        ranges.removeIf(range -> range.getStart() > 0 && FileBlocks.isConverted(files.get(range.getFileIndex())));
        for (int position = 0; position < ranges.size(); position++) {
            Split range = ranges.get(position);
            FileEntry file = files.get(range.getFileIndex());
            int taskIndex = range.getTaskIndex();
            index.computeIfAbsent(file.getPath(), _ -> new ArrayList<>(1))
                    .add(new SplitRange(
                            range.getStart(),
                            FileBlocks.isConverted(file) ? file.getConvertedLength() : range.getLength(),
                            taskIndex,
                            position == 0 || ranges.get(position - 1).getTaskIndex() != taskIndex,
                            position == ranges.size() - 1
                                    || ranges.get(position + 1).getTaskIndex() != taskIndex));
        }
        return index;
    }
}
