package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;

/** Resumes runs after changes of their code, settings and input. */
class ResumeTest extends ResumeFixture {
    @Test
    void resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise() throws IOException {
        createInput("seeded");
        writeSettings(1);
        Files.writeString(directory.resolve("chain-factor"), "1\n");
        Path manifest = writeManifest(Stream.of("plain", "lookup", "cache", "side", "chain", "daily")
                .map(mode -> describeJob(mode, "-conf, site.xml, " + mode + ", '${ROOT}'"))
                .toArray(String[]::new));
        String runId =
                getRunId(cordon.run("batch", "--set=ROOT=/seeded", manifest).assertSuccess());
        Random random = new Random(1);
        List<String> changes = new ArrayList<>(
                List.of("rate", "settings", "local file", "flag", "earlier day", "key", "output", "code"));
        Collections.shuffle(changes, random);
        for (String change : changes) {
            applyChange(change, 2 + random.nextInt(50));
            cordon.run("batch", "--resume", runId, "--set=ROOT=/seeded", manifest)
                    .assertSuccess();
            Path expected = directory.resolve("expected " + change);
            PathUtils.copyDirectory(directory.resolve("seeded"), expected);
            cordon.run("batch", "--reference", "--set=ROOT=" + expected, manifest)
                    .assertSuccess();
            assertThat(cordon.downloadTree("/seeded/out"))
                    .as(change)
                    .isEqualTo(TestCluster.readTree(expected.resolve("out")));
        }
        assertThat(cordon.run("fs", "-ls", "/seeded/out/plain").output())
                .contains("LAB")
                .doesNotContain("ICU");

        List<String> states = listStates(runId);
        cordon.run("batch", "--resume", runId, "--set=ROOT=/seeded", manifest).assertSuccess();
        assertThat(listStates(runId)).isEqualTo(states);
    }

    private static void applyChange(String change, int number) throws IOException {
        switch (change) {
            case "rate" -> putFile("seeded/rates/rate", number + "\n");
            case "settings" -> writeSettings(number);
            case "local file" -> Files.writeString(directory.resolve("chain-factor"), number + "\n");
            case "earlier day" -> putFile("seeded/days/1/visits", "LAB\t" + number + "\n");
            case "key" -> putFile("seeded/days/2/visits", "LAB\t" + number + "\n");
            case "output" ->
                cordon.run("fs", "-rm", "/seeded/out/chain/*/part-*", "/seeded/out/side-copy/part-*")
                        .assertSuccess();
            case "flag" -> {
                Files.createDirectory(directory.resolve("seeded/flag"));
                cordon.run("fs", "-mkdir", "/seeded/flag").assertSuccess();
            }
            default -> addJarEntry("revision-" + number);
        }
    }

    @Test
    void driverThatDeletesItsOutputFirstOrRewritesItsLogIsCalledAgain() throws IOException {
        createInput("cleared");
        writeSettings(2);
        Path factor = Files.writeString(directory.resolve("cleared/factor"), "2");
        Path manifest =
                writeManifest(describeJob("cleared", "cleared, /cleared"), describeJob("logged", "logged, /cleared"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        writeSettings(3);
        Files.writeString(factor, "3");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(readOutput("/cleared/out/*")).contains("ICU=3=1\n", "ICU\t30\n");
    }

    @Test
    void driverIsCalledAgainWhenAVariableInASettingHasChanged() throws IOException {
        createInput("variable");
        Path manifest = writeManifest(describeJob("job", "variable, /variable"));
        String runId = getRunId(cordon.startJava(List.of("-Dreport.factor=2"), "batch", manifest)
                .result()
                .join()
                .assertSuccess());
        cordon.startJava(List.of("-Dreport.factor=3"), "batch", "--resume", runId, manifest)
                .result()
                .join()
                .assertSuccess();
        assertThat(readOutput("/variable/out/variable")).isEqualTo("ICU\t30\n");
    }

    @Test
    void skippedDriverSeesWhatOnlyHadoopReadsAndSkippedJobKeepsItsId() throws IOException {
        createInput("expanded");
        Path resource = Files.writeString(directory.resolve("expanded site.xml"), "<configuration/>");
        Path manifest = writeManifest(
                describeJob("expanded", "'-Dresource=" + resource + "', expanded, /expanded"),
                describeJob("named", "named, /expanded"));
        putFile("expanded/days/3/visits", "LAB\t1\n");
        String runId = getRunId(runWithDay(2, "batch", manifest));

        runWithDay(3, "batch", "--resume", runId, manifest);
        assertThat(readOutput("/expanded/out/expanded")).isEqualTo("LAB\t1\n");

        Files.writeString(resource, "<configuration><property name='factor' value='2'/></configuration>");
        putFile("expanded/days/4/visits", "LAB\t4\n");
        runWithDay(3, "batch", "--resume", runId, manifest);
        assertThat(readOutput("/expanded/out/expanded")).isEqualTo("LAB\t2\n");
        assertThat(cordon.downloadTree("/expanded/ids")).hasSize(3);
    }

    private static CommandResult runWithDay(int day, Object... arguments) throws IOException {
        return cordon.startJava(List.of("-Dreport.day=" + day), arguments)
                .result()
                .join()
                .assertSuccess();
    }
}
