package dev.cordon.trusted.plan;

import dev.cordon.protocol.job.Split;
import java.io.DataInputStream;
import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/** Reads the splits of the new API's MultipleInputs, whose class is not public. */
public final class TaggedSplits {
    private static final String TAGGED_SPLIT = "org.apache.hadoop.mapreduce.lib.input.TaggedInputSplit";

    private TaggedSplits() {}

    /** Returns the mapper of a tagged split that TextInputFormat reads, or else the empty string. */
    public static String findLineMapper(Split split) throws IOException {
        if (!split.getClassName().equals(TAGGED_SPLIT)) {
            return "";
        }
        // The split begins with the class names of its inner split, input format and mapper.
        DataInputStream input = new DataInputStream(split.getSerialized().newInput());
        Text.readString(input);
        return Text.readString(input).equals(TextInputFormat.class.getName()) ? Text.readString(input) : "";
    }
}
