package dev.cordon.provision;

import com.google.common.net.HostAndPort;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The generated files of a whole cluster. {@code root} itself is the administrator's client directory;
 * {@code authority/} holds the cluster's secrets and member list, and {@code nodes/ID/} is each node's directory.
 */
public record ClusterDirectory(Path root) {
    static final String ADMINISTRATOR_NAME = "admin";

    /** Provisions a loopback cluster with one thread on each worker and no link proxy. It starts nothing. */
    public static ClusterDirectory provisionLoopback(
            Path root, int coordinatorCount, int gatewayCount, int trustedCount, int untrustedCount)
            throws IOException {
        List<Member> members =
                new LoopbackLayout().createMembers(coordinatorCount, gatewayCount, trustedCount, untrustedCount);
        return provision(root, members, 1, null);
    }

    /** For a cluster whose nodes run in these directories. A new one's coordinators may create a catalog. */
    public static ClusterDirectory provision(
            Path root, List<Member> members, int threadCount, @Nullable HostAndPort linkProxy) throws IOException {
        new ClusterDirectory(root).writeFormatFiles(members);
        return provision(root, members, _ -> threadCount, linkProxy, RegionalSettings.UTC_EN_US);
    }

    /** Writes every node's configuration, and the credentials and keys that do not exist yet. */
    public static ClusterDirectory provision(
            Path root,
            List<Member> members,
            ToIntFunction<Pool> threadCounts,
            @Nullable HostAndPort linkProxy,
            RegionalSettings regionalSettings)
            throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(root.toAbsolutePath().normalize());
        CertificateAuthority authority = CertificateAuthority.open(cluster.getAuthorityDirectory());
        long poolVersion = cluster.computePoolVersion(members);
        new NodeConfig(
                        cluster.getAuthorityDirectory(),
                        "authority",
                        members,
                        threadCounts.applyAsInt(Pool.TRUSTED),
                        linkProxy,
                        regionalSettings,
                        poolVersion)
                .write();
        byte[] provenanceKey = cluster.getOrCreateProvenanceKey();
        for (Member member : members) {
            Path directory = cluster.getNodeDirectory(member.id());
            if (!Files.exists(directory.resolve(NodeConfig.AUTHORITY_FILE))) {
                authority.issueNodeCredentials(member, directory);
            }
            if (member.role() == Role.TRUSTED_WORKER || member.role() == Role.GATEWAY) {
                SecretFiles.write(directory.resolve(Provenance.KEY_FILE), provenanceKey);
            }
            List<Member> peers = member.pool() == Pool.TRUSTED ? members : filterMembers(members, Pool.UNTRUSTED);
            HostAndPort proxy = member.role() == Role.GATEWAY ? linkProxy : null;
            new NodeConfig(
                            directory,
                            member.id(),
                            peers,
                            threadCounts.applyAsInt(member.pool()),
                            proxy,
                            regionalSettings,
                            poolVersion)
                    .write();
        }
        if (!Files.exists(root.resolve(NodeConfig.AUTHORITY_FILE))) {
            authority.issueUserCredentials(ADMINISTRATOR_NAME, Role.ADMINISTRATOR, root);
        }
        cluster.writeUserConfig(ADMINISTRATOR_NAME, root);
        return cluster;
    }

    /** A version is at least the time, so it also exceeds those that a restored copy of this directory has lost. */
    private long computePoolVersion(List<Member> members) throws IOException {
        if (!Files.exists(getAuthorityDirectory().resolve(NodeConfig.CONFIG_FILE))) {
            return 0;
        }
        NodeConfig previous = readClusterConfig();
        return previous.getMembers(Role.UNTRUSTED_WORKER).equals(filterMembers(members, Pool.UNTRUSTED))
                ? previous.poolVersion()
                : Math.max(previous.poolVersion() + 1, System.currentTimeMillis());
    }

    /** Any coordinator may be the first leader. */
    private void writeFormatFiles(List<Member> members) throws IOException {
        if (!Files.exists(getAuthorityDirectory().resolve(NodeConfig.CONFIG_FILE))) {
            for (Path file : listFormatFiles(members)) {
                SecretFiles.write(file, new byte[0]);
            }
        }
    }

    private List<Path> listFormatFiles(List<Member> members) {
        return members.stream()
                .filter(member -> member.role() == Role.COORDINATOR)
                .map(member -> getNodeDirectory(member.id()).resolve(NodeConfig.FORMAT_FILE))
                .toList();
    }

    /** For a cluster that has a catalog. An earlier release's deployment left these files in the directories that hosts are installed from. */
    public void deleteFormatFiles(List<Member> members) throws IOException {
        for (Path file : listFormatFiles(members)) {
            if (Files.exists(file)) {
                Files.deleteIfExists(file);
            }
        }
    }

    public Path getNodeDirectory(String nodeId) {
        return root.resolve("nodes").resolve(nodeId);
    }

    public Path getAuthorityDirectory() {
        return root.resolve("authority");
    }

    /** Returns every member, the thread count and the link proxy, as last provisioned. */
    public NodeConfig readClusterConfig() throws IOException {
        return NodeConfig.read(getAuthorityDirectory());
    }

    public Transport openNodeTransport(String nodeId) throws IOException {
        return Transport.open(getNodeDirectory(nodeId));
    }

    public Transport openAdministratorTransport() throws IOException {
        return Transport.open(root);
    }

    /** Writes a client directory for a user. */
    public void provisionUser(String name, Role role, Path directory) throws IOException {
        if (!role.isUser()) {
            throw new IllegalArgumentException("Role " + role + " is not a user role");
        }

        CertificateAuthority.open(getAuthorityDirectory()).issueUserCredentials(name, role, directory);
        writeUserConfig(name, directory);
    }

    private byte[] getOrCreateProvenanceKey() throws IOException {
        Path file = getAuthorityDirectory().resolve(Provenance.KEY_FILE);
        if (!Files.exists(file)) {
            byte[] key = new byte[Provenance.KEY_BYTES];
            new SecureRandom().nextBytes(key);
            SecretFiles.write(file, key);
        }
        return Files.readAllBytes(file);
    }

    void writeUserConfig(String name, Path directory) throws IOException {
        NodeConfig config = readClusterConfig();
        new NodeConfig(
                        directory,
                        name,
                        filterMembers(config.members(), Pool.TRUSTED),
                        1,
                        null,
                        config.regionalSettings(),
                        0)
                .write();
    }

    private static List<Member> filterMembers(List<Member> members, Pool pool) {
        return members.stream().filter(member -> member.pool() == pool).toList();
    }
}
