package dev.cordon.trusted.plan;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;

/** Finds the ranges of a job's input files that its splits read. */
public final class FileRanges {
    private final List<FileEntry> files;
    private final Map<String, Integer> indexesByPath = new HashMap<>();

    public FileRanges(List<FileEntry> files) {
        this.files = files;
    }

    /** Returns the ranges of all {@code splits}, in the order in which they are read. */
    public List<Split> listRanges(List<Split> splits) throws IOException {
        List<Split> ranges = new ArrayList<>(splits.size());
        for (Split split : splits) {
            ranges.addAll(listRanges(split));
        }
        return ranges;
    }

    /** Returns {@code split} without its tag, or for a combined one a plain split with its task index for each file. */
    public List<Split> listRanges(Split split) throws IOException {
        if (split.getClassName().isEmpty()) {
            return List.of(split);
        }
        TaggedSplits.Tag tag = TaggedSplits.readTag(split);
        if (!(tag.combined() instanceof CombineFileSplit combined) || combined.getNumPaths() == 0) {
            return List.of(split.toBuilder()
                    .setClassName(tag.splitClass())
                    .clearSerialized()
                    .build());
        }
        List<Split> ranges = new ArrayList<>();
        for (int index = 0; index < combined.getNumPaths(); index++) {
            Split.Builder range = Split.newBuilder()
                    .setFileIndex(findFile(combined.getPath(index).toUri().getPath()))
                    .setStart(combined.getOffset(index))
                    .setLength(combined.getLength(index))
                    .setTaskIndex(split.getTaskIndex());
            if (!ranges.isEmpty()
                    && ranges.getLast().getFileIndex() == range.getFileIndex()
                    && ranges.getLast().getStart() + ranges.getLast().getLength() == range.getStart()) {
                Split previous = ranges.removeLast();
                range.setStart(previous.getStart()).setLength(previous.getLength() + range.getLength());
            }
            ranges.add(range.build());
        }
        return ranges;
    }

    /** Returns -1 for a path that is no input. */
    private int findFile(String path) {
        for (int index = indexesByPath.size(); index < files.size(); index++) {
            indexesByPath.put(files.get(index).getPath(), index);
        }
        return indexesByPath.getOrDefault(path, -1);
    }
}
