package dev.cordon.bench.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of a generated dataset under {@code directory}: the encounters, and the facility table that joins read. */
public record Dataset(Path directory) {
    private static final long MAX_FILE_BYTES = 256L << 20;
    private static final int MIN_FILE_COUNT = 4;
    private static final int BUFFER_BYTES = 1 << 16;

    /** Generates the files in parallel. The policies are written last, so their presence marks a complete dataset. */
    public static Dataset generate(DataSpec spec, Path directory) throws IOException {
        return generateShard(spec, directory, 0, 1);
    }

    /** Generates only the encounter files whose index is {@code shardIndex} modulo {@code shardCount}. */
    public static Dataset generateShard(DataSpec spec, Path directory, int shardIndex, int shardCount)
            throws IOException {
        long totalBytes = spec.rowCount() * spec.profile().meanRowBytes;
        int fileCount = (int) Math.max(MIN_FILE_COUNT, Math.ceilDiv(totalBytes, MAX_FILE_BYTES));
        return generate(spec, directory, fileCount, fileIndex -> fileIndex % shardCount == shardIndex);
    }

    /** Divides the encounters into {@code fileCount} files. */
    public static Dataset generate(DataSpec spec, Path directory, int fileCount) throws IOException {
        return generate(spec, directory, fileCount, _ -> true);
    }

    private static Dataset generate(DataSpec spec, Path directory, int fileCount, IntPredicate isIncluded)
            throws IOException {
        Dataset dataset = new Dataset(directory);
        Files.createDirectories(directory);
        Files.createDirectory(dataset.getEncountersDirectory());
        Files.createDirectory(dataset.getFacilitiesDirectory());
        Schema schema = new Schema(spec);
        RowGenerator rows = new RowGenerator(spec, schema);
        try {
            Arrays.stream(IntStream.range(0, fileCount).filter(isIncluded).toArray())
                    .parallel()
                    .forEach(fileIndex -> writeEncounters(
                            dataset.getEncountersDirectory()
                                    .resolve(String.format(Locale.ROOT, "encounters-%06d.csv", fileIndex)),
                            schema.formatHeader(),
                            rows,
                            spec.rowCount() * fileIndex / fileCount,
                            spec.rowCount() * (fileIndex + 1) / fileCount));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        Files.writeString(dataset.getFacilitiesDirectory().resolve("facilities.csv"), formatFacilities(spec.seed()));
        Files.writeString(
                dataset.getFacilitiesPolicy(),
                "format: csv\ncolumns:\n  facility: public\n  facility_name: public\n  bed_count: public\n");
        Files.writeString(dataset.getEncountersPolicy(), schema.formatPolicy());
        return dataset;
    }

    public Path getEncountersDirectory() {
        return directory.resolve("encounters");
    }

    public Path getEncountersPolicy() {
        return directory.resolve("policy.yaml");
    }

    public Path getFacilitiesDirectory() {
        return directory.resolve("facilities");
    }

    public Path getFacilitiesPolicy() {
        return directory.resolve("facilities-policy.yaml");
    }

    public List<Path> listEncounterFiles() throws IOException {
        try (Stream<Path> files = Files.list(getEncountersDirectory())) {
            return files.sorted().toList();
        }
    }

    private static void writeEncounters(Path file, String header, RowGenerator rows, long firstRow, long endRow) {
        try (OutputStream output = Files.newOutputStream(file)) {
            StringBuilder buffer = new StringBuilder(header);
            for (long rowIndex = firstRow; rowIndex < endRow; rowIndex++) {
                if (buffer.length() >= BUFFER_BYTES) {
                    output.write(buffer.toString().getBytes(ISO_8859_1));
                    buffer.setLength(0);
                }
                rows.appendRow(buffer, rowIndex);
            }
            output.write(buffer.toString().getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatFacilities(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder table = new StringBuilder("facility,facility_name,bed_count\n");
        for (int rank = 0; rank < Schema.FACILITY_COUNT; rank++) {
            table.append(
                    Schema.formatFacility(rank) + ",Lanford Clinic " + rank + "," + random.nextInt(20, 900) + "\n");
        }
        return table.toString();
    }
}
