package dev.cordon.provision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.provision.Deployment.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deployments after a directory has been moved to its holder. */
class MovedDirectoryTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "users/alice, analyst, true, true, REISSUED",
        "users/alice, auditor, false, true, REISSUED",
        "users/alice, analyst, false, true, RENEWED",
        "users/alice, analyst, false, false, REISSUED",
        "users/alice, '', false, true, RETIRED",
        "nodes/trusted-1, analyst, true, true, REISSUED",
        "nodes/trusted-1, analyst, false, false, RENEWED"
    })
    void revokesByTheIssuedCertificates(
            String holder, String role, boolean revokes, boolean recordsRoles, Change expected) throws Exception {
        deploy("analyst", Set.of());
        Path moved = Files.move(directory.resolve("out").resolve(holder), directory.resolve("moved"));
        if (!recordsRoles) {
            Path issued = directory.resolve("out/authority/issued.txt");
            Files.writeString(issued, Files.readString(issued).replaceAll(" [A-Z_]+\n", "\n"));
        }
        String name = Path.of(holder).getFileName().toString();

        assertThat(deploy(role, revokes ? Set.of(name) : Set.of())).isEqualTo(Map.of(name, expected));

        String serialNumber = Credentials.readCertificate(moved.resolve(NodeConfig.CERTIFICATE_FILE))
                .getSerialNumber()
                .toString(16);
        assertThat(Files.readAllLines(directory.resolve("out/nodes/trusted-2").resolve(NodeConfig.REVOCATION_FILE)))
                .isEqualTo(expected == Change.RENEWED ? List.of() : List.of(serialNumber));
    }

    private Map<String, Change> deploy(String role, Set<String> revokedNames) throws IOException {
        Path file = Files.writeString(
                directory.resolve("cluster.yaml"),
                "trusted: {threads: 1, hosts: [t1, t2, t3]}\nuntrusted: {threads: 1, hosts: [u1]}\nusers: {%s}\n"
                        .formatted(role.isEmpty() ? "" : "alice: " + role));
        return new Deployment(ClusterFile.read(file), directory.resolve("out"), false).apply(Set.of(), revokedNames);
    }
}
