package dev.cordon.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.night.ClinicWorkload;
import dev.cordon.bench.night.OutputDigests;
import dev.cordon.bench.night.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClinicWorkloadTest {
    @TempDir
    Path directory;

    @Test
    void seedDeterminesTheBytes() throws IOException {
        OutputDigests first = generateDigests("first", 1);
        assertThat(generateDigests("second", 1)).isEqualTo(first);
        assertThat(generateDigests("third", 2)).isNotEqualTo(first);
    }

    @Test
    void fewRowsAreMalformed() throws IOException {
        new ClinicWorkload(20_000, 1, null).generate(directory);
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory.resolve("encounters"))) {
            for (Path file : files.toList()) {
                Files.readAllLines(file).stream().skip(1).forEach(lines::add);
            }
        }
        assertThat(lines).hasSize(20_000);
        assertThat(lines.stream()
                        .map(line -> line.replaceAll("\"[^\"]*\"", ""))
                        .filter(line -> line.contains("\"") || line.split(",", -1).length != 21)
                        .count())
                .isBetween(20L, 60L);
    }

    @Test
    void nightHasTheDefinedRuns() throws IOException {
        List<Workload.Run> runs = new ClinicWorkload(1, 1, null).listRuns();
        assertThat(runs.stream().map(Workload.Run::name).distinct()).hasSize(180);
        assertThat(runs.stream().map(Workload.Run::className).distinct()).hasSizeGreaterThanOrEqualTo(60);
        assertThat(runs).filteredOn(run -> run.group().equals("notes")).hasSize(20);
        assertThat(runs)
                .filteredOn(run -> run.arguments().toString().contains("${DATE}"))
                .hasSize(60);
    }

    private OutputDigests generateDigests(String name, long seed) throws IOException {
        new ClinicWorkload(500, seed, null).generate(directory.resolve(name));
        return OutputDigests.compute(directory.resolve(name));
    }
}
