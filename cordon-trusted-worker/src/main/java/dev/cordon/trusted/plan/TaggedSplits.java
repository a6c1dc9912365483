package dev.cordon.trusted.plan;

import dev.cordon.protocol.job.Split;
import java.io.DataInputStream;
import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.jspecify.annotations.Nullable;

/** Reads the splits of MultipleInputs, whose classes are not public, and those of combined files. */
public final class TaggedSplits {
    private static final String TAGGED_SPLIT = "org.apache.hadoop.mapreduce.lib.input.TaggedInputSplit";

    private static final String OLD_TAGGED_SPLIT = "org.apache.hadoop.mapred.lib.TaggedInputSplit";

    /**
     * The names of a split's classes. The input format and the mapper are empty unless it has a tag that can be read.
     *
     * @param splitClass that of the inner split; empty for a plain {@code FileSplit}
     * @param combined null unless that is a {@code CombineFileSplit}
     */
    public record Tag(
            String splitClass,
            String inputFormat,
            String mapper,
            @Nullable CombineFileSplit combined) {}

    private TaggedSplits() {}

    public static Tag readTag(Split split) throws IOException {
        boolean isOld = split.getClassName().equals(OLD_TAGGED_SPLIT);
        boolean isNew = split.getClassName().equals(TAGGED_SPLIT);
        // The class names of the inner split, input format and mapper. In the old API, the inner split follows its
        // name.
        DataInputStream input = new DataInputStream(split.getSerialized().newInput());
        String splitClass = isOld || isNew ? Text.readString(input) : split.getClassName();
        String inputFormat = isNew ? Text.readString(input) : "";
        String mapper = isNew ? Text.readString(input) : "";
        boolean isPlain = splitClass.matches("org\\.apache\\.hadoop\\.mapred(uce\\.lib\\.input)?\\.FileSplit");
        CombineFileSplit combined = splitClass.matches("org\\.apache\\.hadoop\\.mapred[\\w.]*\\.CombineFileSplit")
                ? new CombineFileSplit()
                : null;
        if ((isPlain && isOld) || combined != null) {
            Writable inner = combined != null ? combined : new FileSplit();
            inner.readFields(input);
            if (isOld) {
                inputFormat = Text.readString(input);
                mapper = Text.readString(input);
            }
        }
        return new Tag(isPlain ? "" : splitClass, inputFormat, mapper, combined);
    }

    /** Returns the mapper of a tagged split that TextInputFormat reads, or else the empty string. */
    public static String findLineMapper(Split split) throws IOException {
        Tag tag = readTag(split);
        boolean readsLines = tag.inputFormat().equals(TextInputFormat.class.getName())
                || tag.inputFormat().equals(org.apache.hadoop.mapred.TextInputFormat.class.getName());
        return readsLines && tag.splitClass().isEmpty() ? tag.mapper() : "";
    }
}
