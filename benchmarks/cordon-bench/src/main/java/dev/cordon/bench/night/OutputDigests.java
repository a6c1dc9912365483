package dev.cordon.bench.night;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The SHA-256 of each output file of a night, by relative path. */
public record OutputDigests(Map<String, String> digestsByPath) {
    /** Leaves out the checksum files of Hadoop's local file system. */
    public static OutputDigests compute(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return new OutputDigests(
                    paths
                            .filter(Files::isRegularFile)
                            .filter(path -> !path.toString().endsWith(".crc"))
                            .toList()
                            .parallelStream()
                            .collect(Collectors.toMap(
                                    path -> root.relativize(path).toString(), OutputDigests::hashFile)));
        }
    }

    /** Reads the format of {@code sha256sum}. */
    public static OutputDigests read(Path file) throws IOException {
        return new OutputDigests(Files.readAllLines(file).stream()
                .map(line -> line.split(" {2}", 2))
                .collect(Collectors.toMap(parts -> parts[1], parts -> parts[0])));
    }

    private static String hashFile(Path file) {
        try {
            return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void write(Path file) throws IOException {
        Files.write(
                file,
                new TreeMap<>(digestsByPath)
                        .entrySet().stream()
                                .map(entry -> entry.getValue() + "  " + entry.getKey())
                                .toList());
    }

    /** Keeps the files whose relative path passes {@code filter}. */
    public OutputDigests filterPaths(Predicate<String> filter) {
        return new OutputDigests(Map.copyOf(Maps.filterKeys(digestsByPath, filter::test)));
    }

    /** The paths that differ, are missing or are extra. */
    public List<String> findDifferences(OutputDigests expected) {
        var difference = Maps.difference(digestsByPath, expected.digestsByPath);
        TreeSet<String> paths = new TreeSet<>(difference.entriesDiffering().keySet());
        paths.addAll(difference.entriesOnlyOnLeft().keySet());
        paths.addAll(difference.entriesOnlyOnRight().keySet());
        return List.copyOf(paths);
    }
}
