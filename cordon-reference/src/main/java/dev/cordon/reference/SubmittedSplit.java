package dev.cordon.reference;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.serializer.Deserializer;
import org.apache.hadoop.io.serializer.SerializationFactory;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.split.JobSplit;
import org.apache.hadoop.mapreduce.split.SplitMetaInfoReader;

/**
 * One split in the job.split file.
 *
 * @param taskIndex the split's index in that file, where Hadoop's submitter puts the largest first
 */
record SubmittedSplit(int taskIndex, Path splitFile, long byteOffset, InputPosition position) {
    record InputPosition(String path, long offset) {}

    /** Orders the splits by path, then offset. Splits that name no file stay in task order. */
    static List<SubmittedSplit> readInInputOrder(JobID jobId, JobConf configuration, File directory) throws Exception {
        JobSplit.TaskSplitMetaInfo[] index = SplitMetaInfoReader.readSplitMetaInfo(
                jobId, FileSystem.getLocal(configuration), configuration, new Path(directory.toURI()));
        List<SubmittedSplit> splits = new ArrayList<>();
        for (JobSplit.TaskSplitMetaInfo entry : index) {
            Path splitFile = new Path(entry.getSplitLocation());
            Object inputSplit = readSplit(configuration, splitFile, entry.getStartOffset());
            splits.add(new SubmittedSplit(splits.size(), splitFile, entry.getStartOffset(), findPosition(inputSplit)));
        }
        splits.sort(Comparator.comparing(
                SubmittedSplit::position,
                Comparator.comparing(InputPosition::path).thenComparingLong(InputPosition::offset)));
        return splits;
    }

    /** Returns an input split of either API, of a class from {@code configuration}'s class loader. */
    Object readSplit(JobConf configuration) throws IOException, ClassNotFoundException {
        return readSplit(configuration, splitFile, byteOffset);
    }

    private static Object readSplit(JobConf configuration, Path splitFile, long byteOffset)
            throws IOException, ClassNotFoundException {
        try (FSDataInputStream input = splitFile.getFileSystem(configuration).open(splitFile)) {
            input.seek(byteOffset);
            Deserializer<?> deserializer = new SerializationFactory(configuration)
                    .getDeserializer(configuration.getClassByName(Text.readString(input)));
            deserializer.open(input);
            return deserializer.deserialize(null);
        }
    }

    private static InputPosition findPosition(Object split) throws ReflectiveOperationException {
        // MultipleInputs wraps splits in a package-private class, one for each API.
        if (split.getClass().getName().matches("org\\.apache\\.hadoop\\..*\\.TaggedInputSplit")) {
            Method getter = split.getClass().getMethod("getInputSplit");
            getter.setAccessible(true);
            return findPosition(getter.invoke(split));
        }
        return switch (split) {
            case FileSplit file -> new InputPosition(file.getPath().toUri().getPath(), file.getStart());
            case org.apache.hadoop.mapred.FileSplit file ->
                new InputPosition(file.getPath().toUri().getPath(), file.getStart());
            case CombineFileSplit files
            when files.getNumPaths() > 0 ->
                new InputPosition(files.getPath(0).toUri().getPath(), files.getOffset(0));
            default -> new InputPosition("", 0);
        };
    }
}
