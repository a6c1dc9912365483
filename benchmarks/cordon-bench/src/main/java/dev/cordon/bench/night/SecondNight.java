package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Times two nights, each with and without reuse. Between them arrive 1% new rows and the correction of one file, of
 * which the first night reads an altered copy. The ingest is not part of a night.
 */
public record SecondNight(
        Launcher launcher, NightWorkspace workspace, NightRunner runner, NightReport report, boolean uploads) {
    private record Pair(NightResult withReuse, NightResult withoutReuse) {}

    private record Round(Pair first, Pair second, long cacheBytes) {
        Stream<NightResult> streamNights() {
            return Stream.of(first.withoutReuse, first.withReuse, second.withoutReuse, second.withReuse);
        }
    }

    /**
     * Runs one round to compile the code, and then {@code roundCount} that alternate in whether reuse comes first.
     * Returns the nights of all rounds: the first without and with reuse, and then the second.
     */
    public List<NightResult> runNights(String placement, int roundCount, @Nullable OutputDigests expected)
            throws IOException {
        List<Round> rounds = new ArrayList<>();
        for (int index = 0; index <= roundCount; index++) {
            rounds.add(runRound(placement, index % 2 == 1, expected));
            printRatios(placement + (index == 0 ? ", warm-up" : ", round " + index), List.of(rounds.getLast()));
        }
        report.print("%n== The last second night");
        report.printNight(rounds.getLast().second.withReuse);
        printRatios(placement + ", all rounds but the warm-up", rounds.subList(1, rounds.size()));
        return rounds.stream().flatMap(Round::streamNights).toList();
    }

    private Round runRound(String placement, boolean startsWithReuse, @Nullable OutputDigests expected)
            throws IOException {
        Path corrected = chooseCorrectedFile();
        replaceFile(corrected, writeAlteredCopy(corrected));
        Pair first = runPair(placement, startsWithReuse, false, null);
        long cacheBytes = measureCacheBytes();
        List<String> newPaths = runner.ingestFiles(true);
        replaceFile(corrected, corrected);
        Pair second = runPair(placement, startsWithReuse, true, expected);
        for (String path : newPaths) {
            // This also empties the cache.
            launcher.run("purge", path);
        }
        return new Round(first, second, cacheBytes);
    }

    /** The reference has no digests for the altered copy, so without {@code expected} the two must equal each other. */
    private Pair runPair(
            String placement, boolean startsWithReuse, boolean hasNewRows, @Nullable OutputDigests expected)
            throws IOException {
        NightResult earlier = runner.runNight(
                new NightRunner.Options(placement, startsWithReuse, hasNewRows, false), report.runs(), expected);
        NightResult later = runner.runNight(
                new NightRunner.Options(placement, !startsWithReuse, hasNewRows, false),
                report.runs(),
                Objects.requireNonNullElse(expected, runner.getLastDigests()));
        return startsWithReuse ? new Pair(earlier, later) : new Pair(later, earlier);
    }

    private void printRatios(String title, List<Round> rounds) {
        Round last = rounds.getLast();
        List<JsonNode> jobs = last.second.withReuse.jobs();
        double reusedRows = NightResult.sum(jobs, "rows_reused");
        double mappedRows =
                NightResult.sum(jobs, "rows_mapped_trusted") + NightResult.sum(jobs, "rows_mapped_untrusted");
        report.print("%nPlacement %s, with reuse and without:", title);
        report.print("  First night: %s", formatRatios(Lists.transform(rounds, Round::first)));
        report.print("  Second night: %s", formatRatios(Lists.transform(rounds, Round::second)));
        report.print(
                "  %d of %d stages reused rows, %.0f%% of all; the first night cached %.1f MB; %d wrong files",
                jobs.stream()
                        .filter(job -> job.path("rows_reused").asLong() > 0)
                        .count(),
                jobs.size(),
                100 * reusedRows / (reusedRows + mappedRows),
                last.cacheBytes / 1e6,
                rounds.stream()
                        .flatMap(Round::streamNights)
                        .mapToInt(night -> night.wrongFiles().size())
                        .sum());
    }

    private static String formatRatios(List<Pair> pairs) {
        return "makespan %s, trusted CPU time %s"
                .formatted(
                        formatRatio(pairs, NightResult::makespanSeconds),
                        formatRatio(pairs, NightResult::trustedCpuSeconds));
    }

    private static String formatRatio(List<Pair> pairs, ToDoubleFunction<NightResult> seconds) {
        double withReuse =
                pairs.stream().map(Pair::withReuse).mapToDouble(seconds).sum() / pairs.size();
        double withoutReuse =
                pairs.stream().map(Pair::withoutReuse).mapToDouble(seconds).sum() / pairs.size();
        return "%.1f s / %.1f s = %.2f".formatted(withReuse, withoutReuse, withReuse / withoutReuse);
    }

    /** The largest uncompressed text file. */
    private Path chooseCorrectedFile() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String table : getPolicies().keySet()) {
            files.addAll(workspace.listFiles(table, false));
        }
        return files.stream()
                .filter(file -> file.toString().matches(".*\\.(csv|tsv|jsonl)"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow(() -> new IOException("The workload has no text file to correct"));
    }

    private Path writeAlteredCopy(Path file) throws IOException {
        return Files.write(
                Files.createDirectories(workspace.getScratchDirectory()).resolve(file.getFileName()),
                alterLastDigit(Files.readAllBytes(file)));
    }

    /** Lowers the last digit above 1, which leaves any number or date valid. Returns {@code bytes}. */
    static byte[] alterLastDigit(byte[] bytes) {
        int index = bytes.length - 1;
        while (bytes[index] < '2' || bytes[index] > '9') {
            index--;
        }
        bytes[index]--;
        return bytes;
    }

    private void replaceFile(Path file, Path content) throws IOException {
        String table = file.getName(file.getNameCount() - 2).toString();
        launcher.run("ingest", "--replace", content, runner.getTablePath(table));
        if (uploads) {
            runner.upload();
        }
    }

    private Map<String, Path> getPolicies() throws IOException {
        return workspace.getWorkload().getPolicies(workspace.getDataDirectory());
    }

    private long measureCacheBytes() throws IOException {
        try (Stream<Path> paths =
                Files.find(launcher.clusterDirectory(), 5, (path, _) -> path.endsWith("cache/results"))) {
            return paths.mapToLong(results -> FileUtil.getDU(results.toFile())).sum();
        }
    }
}
