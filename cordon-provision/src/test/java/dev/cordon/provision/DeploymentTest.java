package dev.cordon.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import dev.cordon.protocol.link.WorkerGroup;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.provision.Deployment.Change;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
    private static final String CLUSTER = """
            trusted: {threads: 8, hosts: [t1, t2, t3, t4, t5, t6]}
            untrusted: {threads: 4, hosts: [u1, u2]}
            users: {alice: analyst, olga: Auditor}
            """;

    @TempDir
    Path directory;

    @Test
    void appliesDefaultsAndKeepsSecretsInside() throws Exception {
        deploy(CLUSTER);
        NodeConfig trusted = readConfig("nodes/trusted-1");
        assertThat(trusted.getMembers(Role.COORDINATOR)).hasSize(5);
        assertThat(trusted.getMembers(Role.GATEWAY)).hasSize(2);
        assertThat(trusted.threadCount()).isEqualTo(8);
        NodeConfig untrusted = readConfig("nodes/untrusted-2");
        assertThat(untrusted.threadCount()).isEqualTo(4);
        assertThat(untrusted.members()).extracting(Member::pool).containsOnly(Pool.UNTRUSTED);
        assertThat(untrusted.directory().resolve(Provenance.KEY_FILE)).doesNotExist();
        assertThat(untrusted.directory().resolve("cordon-untrusted-2.service"))
                .content()
                .contains("ExecStart=/opt/cordon/bin/cordon-node /var/lib/cordon/untrusted-2\n");
        assertThat(deploy(CLUSTER)).isEmpty();
    }

    @Test
    void addsAndRetiresWithoutReusingAnIdOrChangingOtherKeys() throws Exception {
        deploy(CLUSTER);
        String keptSerial = readSerial("nodes/untrusted-2");
        List<String> retiredSerials = List.of(readSerial("nodes/untrusted-1"), readSerial("users/alice"));
        assertThat(deploy(CLUSTER.replace("u1", "u3").replace("alice: analyst, ", "")))
                .isEqualTo(Map.of("untrusted-1", Change.RETIRED, "alice", Change.RETIRED, "untrusted-3", Change.ADDED));
        assertThat(readSerial("nodes/untrusted-2")).isEqualTo(keptSerial);
        assertThat(readRevokedSerials()).containsExactlyInAnyOrderElementsOf(retiredSerials);
        assertThat(deploy(CLUSTER)).containsEntry("untrusted-4", Change.ADDED).containsEntry("alice", Change.ADDED);
        assertThat(readRevokedSerials()).doesNotContain(readSerial("users/alice"));
    }

    @Test
    void revokesEveryEarlierCertificateButRenewalRevokesNone() throws Exception {
        deploy(CLUSTER);
        String firstSerial = readSerial("users/alice");
        createDeployment(CLUSTER).apply(Set.of("alice"), Set.of());
        String secondSerial = readSerial("users/alice");
        assertThat(secondSerial).isNotEqualTo(firstSerial);
        assertThat(readRevokedSerials()).isEmpty();
        createDeployment(CLUSTER).apply(Set.of(), Set.of("alice"));
        assertThat(readRevokedSerials()).containsExactly(firstSerial, secondSerial);
    }

    @Test
    void revokesTheCertificateOfAFormerRole() throws Exception {
        deploy(CLUSTER);
        String analystSerial = readSerial("users/alice");
        assertThat(deploy(CLUSTER.replace("analyst", "auditor"))).isEqualTo(Map.of("alice", Change.REISSUED));
        assertThat(readRevokedSerials()).containsExactly(analystSerial);
    }

    @Test
    void retiresOneTrustedWorkerAtATime() throws Exception {
        String cluster = CLUSTER + "coordinators: [t1, t2, t3]\ngateways: [t1, t2]";
        deploy(cluster);
        assertThatThrownBy(() -> deploy(cluster.replace(", t5, t6", "")))
                .hasMessageContaining("one trusted worker at a time");
        assertThat(deploy(cluster.replace(", t6", ""))).isEqualTo(Map.of("trusted-6", Change.RETIRED));
    }

    @Test
    void onlyATrustedWorkersUnitLeavesExternalRootsAccessible() throws Exception {
        deploy(CLUSTER);
        assertThat(directory.resolve("out/nodes/trusted-1/cordon-trusted-1.service"))
                .content()
                .doesNotContain("ProtectSystem=strict", "ProtectHome", "PrivateTmp");
        assertThat(directory.resolve("out/nodes/gateway-1/cordon-gateway-1.service"))
                .content()
                .contains("\nProtectSystem=strict\n", "\nProtectHome=yes\n", "\nPrivateTmp=yes\n");
    }

    @Test
    void anotherAccountCanSearchANodesDirectoryAndReadOnlyItsRevocationList() throws Exception {
        deploy(CLUSTER);
        Path node = directory.resolve("out/nodes/trusted-1");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(node)))
                .isEqualTo("rwx--x--x");
        assertThat(MoreFiles.listFiles(node)).contains(node.resolve("external"));
        for (Path entry : MoreFiles.listFiles(node)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(entry)))
                    .as("%s", entry)
                    .endsWith(entry.endsWith(NodeConfig.REVOCATION_FILE) ? "r--r--" : "------");
        }
    }

    @Test
    void limitsWorkerGroupsAndMovesNoWorker() throws Exception {
        deploy(CLUSTER.replace("[u1, u2]", listHosts(100)));
        List<Member> before = readConfig("nodes/gateway-1").members();
        deploy(CLUSTER.replace("[u1, u2]", listHosts(130)));
        NodeConfig after = readConfig("nodes/gateway-1");
        assertThat(after.members()).containsAll(before);
        assertThat(WorkerGroup.listGroups(after).values())
                .extracting(WorkerGroup::getSize)
                .containsExactly(50, 50, 30);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "u1|t1|host t1 is in both pools",
                "u1|u2|two nodes listen on u2:7403",
                "t1|t7|cannot change",
                "threads: 4|thread: 4|cluster.yaml:2: unknown key thread",
                "threads: 4|threads: 0|untrusted.threads must be a positive number",
                "analyst|gateway|the role of user alice must be",
                "analyst|boss|cluster.yaml:3: invalid value for alice",
                "alice|..|must start with a letter or digit",
                "alice|trusted-9|is reserved",
                "u1|u 1|is not a host name",
            })
    void refusesABadFileAndChangesNothing(String original, String replacement, String message) throws Exception {
        deploy(CLUSTER);
        assertThatThrownBy(() -> deploy(CLUSTER.replace(original, replacement)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(message);
        assertThat(deploy(CLUSTER)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "a b c, a b c d e, true",
        "a b c d e, a b c, true",
        "a b c d e, a b c d f, true",
        "a b c d e, a b c f g, false",
        "a b c, a b d, false",
        "a b c, a b c d e f g, false"
    })
    void changesCoordinatorsOnlyInSafeSteps(String before, String after, boolean isSafe) throws Exception {
        deploy(CLUSTER + "coordinators: [" + before.replace(' ', ',') + "]");
        Path file = Files.writeString(
                directory.resolve("cluster.yaml"), CLUSTER + "coordinators: [" + after.replace(' ', ',') + "]");
        Throwable failure = catchThrowable(
                () -> new Deployment(ClusterFile.read(file), directory.resolve("out"), true).apply(Set.of(), Set.of()));
        assertThat(failure == null).isEqualTo(isSafe);
        assertThat(readConfig("").getMembers(Role.COORDINATOR))
                .extracting(Member::host)
                .containsExactly((isSafe ? after : before).split(" "));
    }

    @Test
    void noNodeDirectoryMayCreateACatalogAndALaterDeploymentRenewsNoRequest() throws IOException {
        deploy(CLUSTER + "coordinators: [a, b, c]");
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("out"));
        Path request = cluster.getAuthorityDirectory().resolve("format-request");
        Files.delete(request);
        Path file = Files.writeString(directory.resolve("cluster.yaml"), CLUSTER + "coordinators: [a, b, c, d, e]");

        new Deployment(ClusterFile.read(file), cluster.root(), true).apply(Set.of(), Set.of());

        assertThat(request).doesNotExist();
        assertThat(readConfig("").getMembers(Role.COORDINATOR))
                .hasSize(5)
                .noneMatch(member ->
                        Files.exists(cluster.getNodeDirectory(member.id()).resolve(NodeConfig.FORMAT_FILE)));
    }

    @Test
    void keepsRegionalSettingsThatALaterFileOmits() throws IOException {
        deploy(CLUSTER + "time_zone: Asia/Kolkata\nlocale: de_CH\ncharset: latin1");
        deploy(CLUSTER + "locale: fr_CH");
        RegionalSettings expected =
                new RegionalSettings(ZoneId.of("Asia/Kolkata"), Locale.of("fr", "CH"), StandardCharsets.ISO_8859_1);
        for (String holder : List.of("", "nodes/trusted-1", "nodes/untrusted-1")) {
            assertThat(readConfig(holder).regionalSettings()).isEqualTo(expected);
        }
        assertThat(catchThrowable(() -> deploy(CLUSTER + "time_zone: Chicago")))
                .hasMessageContaining("'Chicago' is not a time zone");
    }

    @Test
    void configurationWithoutRegionalSettingsHasUtcAndUsEnglish() throws IOException {
        deploy(CLUSTER + "time_zone: Asia/Kolkata");
        Path file = directory.resolve("out/authority").resolve(NodeConfig.CONFIG_FILE);
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^(time_zone|locale|charset)=.*$", ""));
        deploy(CLUSTER);
        assertThat(readConfig("nodes/trusted-1").regionalSettings()).isEqualTo(RegionalSettings.UTC_EN_US);
    }

    private static String listHosts(int hostCount) {
        return IntStream.rangeClosed(1, hostCount)
                .mapToObj(i -> "u" + i)
                .toList()
                .toString();
    }

    private Deployment createDeployment(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
        return new Deployment(ClusterFile.read(file), directory.resolve("out"), false);
    }

    private Map<String, Change> deploy(String text) throws IOException {
        return createDeployment(text).apply(Set.of(), Set.of());
    }

    private NodeConfig readConfig(String holder) throws IOException {
        return NodeConfig.read(directory.resolve("out").resolve(holder));
    }

    private String readSerial(String holder) throws Exception {
        return Credentials.readCertificate(
                        directory.resolve("out").resolve(holder).resolve(NodeConfig.CERTIFICATE_FILE))
                .getSerialNumber()
                .toString(16);
    }

    private List<String> readRevokedSerials() throws IOException {
        return Files.readAllLines(directory.resolve("out/nodes/trusted-1").resolve(NodeConfig.REVOCATION_FILE));
    }
}
