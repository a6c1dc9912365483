package dev.cordon.tests.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a cluster directory that commit ce943a7 wrote; the script {@code upgrade/write-fixture} lists its content. When
 * a stored format changes, add a migration. Never write the fixture with a later build.
 */
@Timeout(900)
class ReleasedClusterTest {
    /** Below the ports that {@code LoopbackLayout} assigns. */
    private static final int LOCK_PORT = 9_999;

    @Test
    void releasedDirectoryOpensWhole(@TempDir Path directory) throws IOException, InterruptedException {
        extractFixture("released.zip", directory);
        NodeConfig config = new ClusterDirectory(directory.resolve("cluster")).readClusterConfig();
        issueCredentials(config, directory);
        Path jar = TestJars.writeJar(directory.resolve("job.jar"), WardCounts.class);
        try (var _ = lockHost(config.members().getFirst().host());
                TestCluster cordon = TestCluster.open(directory)) {
            assertThat(inspectUntrustedNode(cordon)).contains("Mr Lund", "renamed column");
            cordon.getCluster().start();
            assertThat(cordon.run("explain", jar, WardCounts.class.getName(), "/visits", "/out/explained")
                            .assertSuccess()
                            .output())
                    .contains("cordon upgrade");
            assertThat(runUpgradeUntilBlockCheck(cordon)).contains("reading labeled values");
            assertThat(runUpgradeUntilBlockCheck(cordon)).containsExactly("checking blocks");
            assertThat(cordon.run("cluster", "start").assertSuccess().errors())
                    .contains("/notes/short-name.csv: 1 block(s)", "/notes/two-headers.csv: 1 block(s)");

            assertThat(inspectUntrustedNode(cordon))
                    .contains("stable after visit 2999")
                    .doesNotContain("Mr Lund", "renamed column");

            assertThat(cordon.run("fs", "-ls", "-C", "/.cordon/dictionary/retained")
                            .assertSuccess()
                            .output())
                    .contains("retained/contents", "retained/state");

            Path actual = Files.createDirectory(directory.resolve("actual"));
            cordon.run("fs", "-get", "/patients", "/visits", "/notes", "/orders", "/held", "/out", "/plain.txt", actual)
                    .assertSuccess();
            assertThat(TestCluster.readTree(actual)).isEqualTo(TestCluster.readTree(directory.resolve("expected")));
            assertThat(cordon.run("job", "list", "--json").parseJson())
                    .extracting(report -> report.get("state").asText() + " "
                            + report.get("output_path").asText())
                    .containsExactly("SUCCEEDED /out/jar", "SUCCEEDED /out/batch");
            assertThat(cordon.run("audit").assertSuccess().output())
                    .contains("/visits/a.csv")
                    .doesNotContain("/held");

            Files.writeString(
                    directory.resolve("new.csv"),
                    "mrn,ward,note\nMRN9,W0,met Surname17\nMRN9,W0,met Formerly Listed\nMRN9,W0,met nobody\nMRN9,W0,the patient\n"
                            + "MRN9,bed of MRN8003,formerly\nMRN9,paid by Formerly Listed,formerly\n");
            cordon.run("ingest", "--wait", "new.csv", "/notes").assertSuccess();
            cordon.run("release", "--wait", "/held").assertSuccess();
            assertThat(inspectUntrustedNode(cordon))
                    .contains("stable after visit 2999", "compressed visit", "a held note", "met nobody", "the patient")
                    .doesNotContain("Surname17", "Formerly Listed", "MRN8003");

            cordon.run("jar", "--placement", "untrusted", jar, WardCounts.class.getName(), "/visits", "/out/again")
                    .assertSuccess();
            Map<String, String> expectedOutput = TestCluster.readTree(directory.resolve("expected/out/jar"));
            assertThat(cordon.downloadTree("/out/again")).isEqualTo(expectedOutput);
            JsonNode report = cordon.run("job", "report", "3", "--json").parseJson();
            assertThat(report.get("rows_mapped_untrusted").asLong()).isPositive();
        }
    }

    /** Commit bfbe6e28 wrote this directory, with {@code upgrade/write-second-fixture}. */
    @Test
    void theUpgradeOfTheSecondReleaseWithdrawsWhatIsNowWithheld(@TempDir Path directory)
            throws IOException, InterruptedException {
        extractFixture("second-release.zip", directory);
        NodeConfig config = new ClusterDirectory(directory.resolve("cluster")).readClusterConfig();
        issueCredentials(config, directory);
        try (var _ = lockHost(config.members().getFirst().host());
                TestCluster cordon = TestCluster.open(directory)) {
            assertThat(inspectUntrustedNode(cordon)).contains("<b>Zelda</b>", "Ms Vornquist");

            assertThat(cordon.run("cluster", "start").assertSuccess().errors())
                    .contains("/notes/markup.csv: 1 block(s)", "/notes/subject.csv: 1 block(s)")
                    .contains("/lost.csv has a block with no intact replica");

            assertThat(cordon.run("upgrade").assertSuccess().errors()).contains("/notes/markup.csv: 1 block(s)");

            assertThat(inspectUntrustedNode(cordon))
                    .contains("an ordinary note")
                    .doesNotContain("Zelda", "Vornquist");
            Path actual = Files.createDirectory(directory.resolve("actual"));
            cordon.run("fs", "-get", "/patients", "/notes", actual).assertSuccess();
            assertThat(TestCluster.readTree(actual)).isEqualTo(TestCluster.readTree(directory.resolve("expected")));
            cordon.run("relabel", "--wait", "/notes").assertSuccess();
            assertThat(inspectUntrustedNode(cordon))
                    .contains("beside the markup")
                    .doesNotContain("Zelda");
        }
    }

    /** Commit c18c3ae8 wrote this directory, with {@code upgrade/write-third-fixture}. */
    @Test
    void upgradeOfThirdReleaseRebuildsDictionaryAndKeepsValuesOfDeletedFiles(@TempDir Path directory)
            throws IOException, InterruptedException {
        extractFixture("third-release.zip", directory);
        NodeConfig config = new ClusterDirectory(directory.resolve("cluster")).readClusterConfig();
        issueCredentials(config, directory);

        try (var _ = lockHost(config.members().getFirst().host());
                TestCluster cordon = TestCluster.open(directory)) {
            assertThat(inspectUntrustedNode(cordon)).contains("Pellworth", "1961");

            assertThat(cordon.run("cluster", "start").assertSuccess().errors())
                    .contains("/notes/list.csv: 1 block(s)", "/notes/reference.csv: 1 block(s)");

            assertThat(inspectUntrustedNode(cordon))
                    .contains("an ordinary note")
                    .doesNotContain("Pellworth", "born");
            Path actual = Files.createDirectory(directory.resolve("actual"));
            cordon.run("fs", "-get", "/patients", "/notes", actual).assertSuccess();
            assertThat(TestCluster.readTree(actual)).isEqualTo(TestCluster.readTree(directory.resolve("expected")));
            Files.writeString(
                    directory.resolve("new.csv"),
                    "id,note\n9,met Zelda Quillfeather\n9,met Zofia Drevany\n9,met nobody\n");
            cordon.run("ingest", "--wait", "new.csv", "/notes").assertSuccess();
            assertThat(inspectUntrustedNode(cordon)).contains("met nobody").doesNotContain("Zelda", "Zofia");
        }
    }

    /** Commit bbf7751b wrote this directory, with {@code upgrade/write-fourth-fixture}. */
    @Test
    void upgradeOfFourthReleaseWithdrawsOtherSpellingsOfNumbersDatesAndNames(@TempDir Path directory)
            throws IOException, InterruptedException {
        extractFixture("fourth-release.zip", directory);
        NodeConfig config = new ClusterDirectory(directory.resolve("cluster")).readClusterConfig();
        issueCredentials(config, directory);
        String[] copies = {"Pellworth, Ignatius", "Ignatius feels", "555-0131", "UTC 1961"};

        try (var _ = lockHost(config.members().getFirst().host());
                TestCluster cordon = TestCluster.open(directory)) {
            assertThat(inspectUntrustedNode(cordon)).contains(copies);

            assertThat(cordon.run("cluster", "start").assertSuccess().errors())
                    .contains("/notes/name.csv: 1 block(s)")
                    .doesNotContain("/notes/ordinary.csv");

            assertThat(inspectUntrustedNode(cordon))
                    .contains("an ordinary note")
                    .doesNotContain(copies);
            Path actual = Files.createDirectory(directory.resolve("actual"));
            cordon.run("fs", "-get", "/patients", "/notes", actual).assertSuccess();
            assertThat(TestCluster.readTree(actual)).isEqualTo(TestCluster.readTree(directory.resolve("expected")));
            Files.writeString(
                    directory.resolve("new.csv"),
                    "id,note\n9,met Zelda Quillfeather\n9,met Pellworth Ignatius\n9,met nobody\n");
            cordon.run("ingest", "--wait", "new.csv", "/notes").assertSuccess();
            assertThat(inspectUntrustedNode(cordon)).contains("met nobody").doesNotContain("Zelda", "Pellworth");
        }
    }

    /** Interrupts an upgrade in its last phase, and returns the phases that it began. */
    private static Set<String> runUpgradeUntilBlockCheck(TestCluster cordon) throws IOException {
        Set<String> phases = ConcurrentHashMap.newKeySet();
        Progress progress = new Progress() {
            @Override
            public void reportProgress(double fraction, String phase) {
                phases.add(phase);
                checkState(!phase.equals("checking blocks"), "interrupted");
            }

            @Override
            public void reportWarning(String message) {}
        };
        try (Transport transport =
                        new ClusterDirectory(cordon.getCluster().getDirectory()).openAdministratorTransport();
                Ingester ingester = new Ingester(transport, 2, progress)) {
            assertThatThrownBy(ingester::upgradeDictionary).hasMessage("interrupted");
        }
        return phases;
    }

    private static String inspectUntrustedNode(TestCluster cordon) throws IOException {
        return cordon.run("inspect", cordon.getCluster().getNodeDirectory("untrusted-1"))
                .assertSuccess()
                .output();
    }

    private static void extractFixture(String name, Path directory) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(ReleasedClusterTest.class.getResourceAsStream("/upgrade/" + name))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        Files.createDirectory(directory.resolve("cluster/run"));
    }

    /** The fixture has no keys or certificates, which would expire. Its configuration files stay as they were written. */
    private static void issueCredentials(NodeConfig config, Path directory) throws IOException {
        Path issued = directory.resolve("credentials");
        ClusterDirectory.provision(issued, config.members(), config.threadCount(), config.linkProxy());
        try (Stream<Path> files = Files.walk(issued)) {
            for (Path file : files.filter(path -> path.toString().matches(".*(\\.pem|\\.key|issued\\.txt)"))
                    .toList()) {
                Files.copy(
                        file,
                        directory.resolve("cluster").resolve(issued.relativize(file)),
                        StandardCopyOption.REPLACE_EXISTING,
                        StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** The Raft log fixes the coordinators' loopback addresses, so builds on one machine must take turns. */
    private static ServerSocket lockHost(String host) throws IOException, InterruptedException {
        while (true) {
            try {
                return new ServerSocket(LOCK_PORT, 1, InetAddress.getByName(host));
            } catch (BindException e) {
                Thread.sleep(500);
            }
        }
    }
}
