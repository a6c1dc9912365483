package dev.cordon.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.data.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class GenerateCommandTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(Profile.class)
    void rowsHaveTheDefinedShape(Profile profile) throws Exception {
        boolean isWide = profile == Profile.WIDE;
        int rowCount = 5_600;
        List<String> lines = readRows(Dataset.generate(new DataSpec(profile, rowCount, 1), directory));
        List<String[]> rows = lines.stream().map(line -> line.split(",", -1)).toList();
        assertThat(rows).hasSize(rowCount).allMatch(fields -> fields.length == (isWide ? 200 : 24));
        assertThat(lines.stream().mapToDouble(line -> line.length() + 1).sum() / rowCount / (isWide ? 11_400 : 240))
                .isBetween(0.98, 1.02);
        assertThat(rows.stream().map(fields -> fields[0]).distinct()).hasSize(rowCount / 70);
        assertThat(rows.stream()
                        .collect(Collectors.groupingBy(fields -> fields[2], Collectors.counting()))
                        .values())
                .containsOnly(8L);
        assertThat(rows.stream().filter(fields -> fields[10].startsWith("E")).count() / (double) rowCount)
                .isBetween(0.085, 0.115);
        assertThat(rows.stream()
                                .filter(fields ->
                                        fields[22].contains(fields[0]) || (isWide && fields[22].contains(fields[23])))
                                .count()
                        / (double) rowCount)
                .isBetween(0.03, 0.05);
        double labelCount = rows.stream()
                .map(fields -> fields[fields.length - 1])
                .filter(labels -> !labels.isEmpty())
                .mapToInt(labels -> labels.split(";").length)
                .sum();
        assertThat(labelCount / rowCount / (isWide ? 194 : 21)).isBetween(0.014, 0.016);
    }

    @Test
    void seedDeterminesTheBytesAndNothingIsOverwritten() throws Exception {
        assertThat(List.of(generate("a", "1"), generate("b", "1"), generate("c", "2")))
                .containsOnly(0);
        assertThat(generate("a", "2")).isEqualTo(1);
        assertThat(generate("d", "1", "--withheld-notes", "20")).isEqualTo(2);
        assertThat(readRows(new Dataset(directory.resolve("a"))))
                .isEqualTo(readRows(new Dataset(directory.resolve("b"))))
                .doesNotContainAnyElementsOf(readRows(new Dataset(directory.resolve("c"))));
        assertThat(directory.resolve("a").toFile().list()).contains("policy.yaml", "jobs.jar", "night.yaml");
    }

    private int generate(String name, String seed, String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                "generate",
                "--profile",
                "narrow",
                "--rows",
                "100",
                "--seed",
                seed,
                directory.resolve(name).toString()));
        arguments.addAll(List.of(options));
        return new CommandLine(new BenchCommand()).execute(arguments.toArray(String[]::new));
    }

    private static List<String> readRows(Dataset dataset) throws IOException {
        List<String> rows = new ArrayList<>();
        for (Path file : dataset.listEncounterFiles()) {
            Files.readAllLines(file).stream().skip(1).forEach(rows::add);
        }
        return rows;
    }
}
