package dev.cordon.client.submit;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DataInputBuffer;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.io.serializer.Deserializer;
import org.apache.hadoop.io.serializer.SerializationFactory;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/** Reads Hadoop's job.split file: a header, then each split's class name and serialized form, in task order. */
final class SplitReader {
    /** "SPL" and a version. */
    private static final int HEADER_BYTES = 7;

    /** The files that a split reads, and its range of the first one. */
    private record Extent(List<String> paths, long start, long length) {
        String getFirstPath() {
            return paths.isEmpty() ? "" : paths.getFirst();
        }
    }

    private record PositionedSplit(
            Extent extent, Split.Builder split, String className, Supplier<ByteString> serialized) {}

    private final DriverSession session;
    private final Configuration job;
    private final Class<?> plainSplitClass;

    SplitReader(DriverSession session, Configuration job) {
        this.session = session;
        this.job = job;
        plainSplitClass = job.getBoolean("mapred.mapper.new-api", false)
                ? FileSplit.class
                : org.apache.hadoop.mapred.FileSplit.class;
    }

    /** Returns the splits in input order, and the files that they read. A split of an unknown class may read any of {@code listedPaths}. */
    InputManifest readSplits(ByteSource splitFile, List<String> listedPaths) throws IOException {
        try {
            return createManifest(parse(splitFile.read()), listedPaths);
        } catch (ReflectiveOperationException e) {
            throw new IOException("Cannot read the job's input splits: " + e, e);
        }
    }

    /** As {@link #readSplits}, for an input format's plain splits, whose paths the cluster's file system has listed. */
    InputManifest convertSplits(List<FileSplit> fileSplits) throws IOException {
        List<PositionedSplit> splits = new ArrayList<>();
        for (FileSplit file : fileSplits) {
            Extent extent = new Extent(List.of(file.getPath().toUri().getPath()), file.getStart(), file.getLength());
            splits.add(new PositionedSplit(
                    extent,
                    Split.newBuilder(),
                    plainSplitClass.getName(),
                    () -> ByteString.copyFrom(WritableUtils.toByteArray(file))));
        }
        // Hadoop's submitter numbers the longest split first, and equal ones in the format's order.
        List<PositionedSplit> tasks = new ArrayList<>(splits);
        tasks.sort(Comparator.comparingLong(task -> -task.extent().length()));
        for (int index = 0; index < tasks.size(); index++) {
            tasks.get(index).split().setTaskIndex(index);
        }
        return createManifest(splits, List.of());
    }

    private InputManifest createManifest(List<PositionedSplit> splits, List<String> listedPaths) throws IOException {
        JobSpec.Builder spec = JobSpec.newBuilder();
        splits.sort(Comparator.comparing(
                PositionedSplit::extent,
                Comparator.comparing(Extent::getFirstPath).thenComparingLong(Extent::start)));
        Map<String, Integer> fileIndexes = new HashMap<>();
        for (PositionedSplit positioned : splits) {
            Extent extent = positioned.extent();
            for (String path : extent.paths()) {
                if (!fileIndexes.containsKey(path)) {
                    fileIndexes.put(path, addInputFile(path, spec));
                }
            }
            int fileIndex = extent.paths().size() == 1 ? fileIndexes.getOrDefault(extent.getFirstPath(), -1) : -1;
            if (fileIndex < 0 || !positioned.className().equals(plainSplitClass.getName())) {
                positioned
                        .split()
                        .setClassName(positioned.className())
                        .setSerialized(positioned.serialized().get());
            }
            spec.addSplits(positioned
                    .split()
                    .setFileIndex(fileIndex)
                    .setStart(extent.start())
                    .setLength(extent.length()));
        }
        if (splits.stream().anyMatch(split -> split.extent().paths().isEmpty())) {
            for (String path : listedPaths) {
                if (!fileIndexes.containsKey(path)) {
                    addInputFile(path, spec);
                }
            }
        }
        return InputManifest.extract(spec.build());
    }

    /** Returns the file's index, or -1 when the path is no file: generators name their splits with invented paths. */
    private int addInputFile(String path, JobSpec.Builder spec) throws IOException {
        try {
            spec.addInputFiles(InputFile.newBuilder().setPath(path).setVersion(session.getVersion(path)));
            return spec.getInputFilesCount() - 1;
        } catch (FileNotFoundException e) {
            return -1;
        }
    }

    private List<PositionedSplit> parse(byte[] bytes) throws IOException, ReflectiveOperationException {
        DataInputBuffer input = new DataInputBuffer();
        input.reset(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        SerializationFactory serializations = new SerializationFactory(job);
        List<PositionedSplit> splits = new ArrayList<>();
        while (input.getPosition() < bytes.length) {
            Class<?> splitClass = job.getClassByName(Text.readString(input));
            int startOffset = input.getPosition();
            Deserializer<?> deserializer = serializations.getDeserializer(splitClass);
            deserializer.open(input);
            Extent extent = findExtent(deserializer.deserialize(null));
            Split.Builder split = Split.newBuilder().setTaskIndex(splits.size());
            ByteString serialized = ByteString.copyFrom(bytes, startOffset, input.getPosition() - startOffset);
            splits.add(new PositionedSplit(extent, split, splitClass.getName(), () -> serialized));
        }
        return splits;
    }

    private Extent findExtent(Object split) throws IOException, ReflectiveOperationException {
        // MultipleInputs wraps splits in a package-private class, one for each API.
        String className = split.getClass().getName();
        if (className.startsWith("org.apache.hadoop.") && className.endsWith(".TaggedInputSplit")) {
            Method getter = split.getClass().getMethod("getInputSplit");
            getter.setAccessible(true);
            return findExtent(getter.invoke(split));
        }
        return switch (split) {
            case FileSplit file -> createExtent(file.getStart(), file.getLength(), file.getPath());
            case org.apache.hadoop.mapred.FileSplit file ->
                createExtent(file.getStart(), file.getLength(), file.getPath());
            case CombineFileSplit files
            when files.getNumPaths() > 0 -> createExtent(files.getOffset(0), files.getLength(), files.getPaths());
            default -> createExtent(0, 0);
        };
    }

    private Extent createExtent(long start, long length, Path... paths) throws IOException {
        List<String> clusterPaths = new ArrayList<>();
        for (Path path : paths) {
            clusterPaths.add(StagedJob.getClusterPath(session, path));
        }
        return new Extent(clusterPaths, start, length);
    }
}
