package dev.cordon.reference;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * The outputs of one job's map tasks, kept so that other machines can reduce them. The directory is named by the job's
 * output path. For each split it holds the sorted runs and an index: a version, the counters, and each run's segments.
 */
record SavedMapOutputs(Path directory) {
    private static final int FORMAT_VERSION = 1;

    /** Empty unless {@link ReferenceSettings#MAP_OUTPUTS} is set. */
    static Optional<SavedMapOutputs> find(JobConf configuration) {
        return Optional.ofNullable(configuration.get(ReferenceSettings.MAP_OUTPUTS))
                .map(root -> new SavedMapOutputs(Path.of(root, encode(configuration.get(FileOutputFormat.OUTDIR)))));
    }

    void save(SubmittedSplit split, MapOutput output) throws IOException {
        Path index = getIndexFile(split);
        Files.createDirectories(directory);
        try (DataOutputStream stream = new DataOutputStream(Files.newOutputStream(index))) {
            stream.writeInt(FORMAT_VERSION);
            output.counters().write(stream);
            stream.writeInt(output.runs().size());
            for (int runIndex = 0; runIndex < output.runs().size(); runIndex++) {
                SortedRun run = output.runs().get(runIndex);
                Files.move(run.file().toPath(), getRunFile(index, runIndex).toPath());
                stream.writeInt(run.segments().size());
                for (SortedRun.Segment segment : run.segments()) {
                    stream.writeLong(segment.byteOffset());
                    stream.writeInt(segment.recordCount());
                }
            }
        }
    }

    Optional<MapOutput> load(SubmittedSplit split) throws IOException {
        Path index = getIndexFile(split);
        if (!Files.exists(index)) {
            return Optional.empty();
        }
        try (DataInputStream stream = new DataInputStream(Files.newInputStream(index))) {
            if (stream.readInt() != FORMAT_VERSION) {
                throw new IOException(index + " does not have format version " + FORMAT_VERSION);
            }
            Counters counters = new Counters();
            counters.readFields(stream);
            List<SortedRun> runs = new ArrayList<>();
            for (int runCount = stream.readInt(); runs.size() < runCount; ) {
                List<SortedRun.Segment> segments = new ArrayList<>();
                for (int segmentCount = stream.readInt(); segments.size() < segmentCount; ) {
                    segments.add(new SortedRun.Segment(stream.readLong(), stream.readInt()));
                }
                runs.add(new SortedRun(getRunFile(index, runs.size()), segments));
            }
            return Optional.of(new MapOutput(runs, counters));
        }
    }

    private Path getIndexFile(SubmittedSplit split) {
        return directory.resolve(
                encode(split.position().path()) + "-" + split.position().offset());
    }

    private static File getRunFile(Path index, int runIndex) {
        return new File(index + "." + runIndex);
    }

    private static String encode(String path) {
        return URLEncoder.encode(path, StandardCharsets.UTF_8);
    }
}
