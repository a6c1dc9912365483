package dev.cordon.protocol.node;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node or user, stored in its directory as a Java properties file:
 *
 * <pre>
 * cordon_config_version=1
 * id=ID
 * thread_count=N
 * link_proxy=HOST:PORT                 (optional)
 * time_zone=ID                         (optional; likewise locale and charset)
 * members=ID,ID,...
 * member.ID.role=ROLE                  (likewise host, port, raft_port and group)
 * pool_version=N                       (optional)
 * </pre>
 *
 * @param id the node's ID, or the user's name
 * @param members every node for a trusted node, the untrusted workers for an untrusted one, and the trusted nodes
 *     for a user
 * @param threadCount the number of task threads on a worker
 * @param linkProxy the HTTP CONNECT proxy through which a gateway dials untrusted workers
 * @param poolVersion zero at first, and higher after each change of the untrusted workers. The catalog keeps the list
 *     with the highest version.
 */
public record NodeConfig(
        Path directory,
        String id,
        List<Member> members,
        int threadCount,
        @Nullable HostAndPort linkProxy,
        RegionalSettings regionalSettings,
        long poolVersion) {
    public static final String CONFIG_FILE = "node.properties";
    public static final String CERTIFICATE_FILE = "certificate.pem";
    public static final String KEY_FILE = "key.pem";
    public static final String AUTHORITY_FILE = "authority.pem";
    /** Optional: serial numbers of revoked certificates, in hex, one on each line. */
    public static final String REVOCATION_FILE = "revoked.txt";

    /** In the same format, and written by a trusted node: every revocation that it has ever known of. */
    public static final String KNOWN_REVOCATIONS_FILE = "revoked-known.txt";

    /** Optional, beside a trusted worker's certificate: a serialized {@code Delegation}, whose user the holder acts as. */
    public static final String DELEGATION_FILE = "delegation";

    /** An empty file that allows a coordinator to create a catalog. The coordinator deletes it once a catalog exists. */
    public static final String FORMAT_FILE = "format-catalog";

    private static final int VERSION = 1;

    public NodeConfig {
        members = List.copyOf(members);
    }

    public NodeConfig(
            Path directory, String id, List<Member> members, int threadCount, @Nullable HostAndPort linkProxy) {
        this(directory, id, members, threadCount, linkProxy, RegionalSettings.UTC_EN_US, 0);
    }

    public static NodeConfig read(Path directory) throws IOException {
        Path file = directory.resolve(CONFIG_FILE);
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
            return parse(directory.toAbsolutePath().normalize(), properties);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    public void write() throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add("cordon_config_version=" + VERSION);
        lines.add("id=" + id);
        lines.add("thread_count=" + threadCount);
        if (linkProxy != null) {
            lines.add("link_proxy=" + linkProxy);
        }
        lines.add("time_zone=" + regionalSettings.timeZone().getId());
        lines.add("locale=" + regionalSettings.locale().toLanguageTag());
        lines.add("charset=" + regionalSettings.charset().name());
        lines.add("members=" + members.stream().map(Member::id).collect(Collectors.joining(",")));
        for (Member member : members) {
            String prefix = "member." + member.id();
            lines.add(prefix + ".role=" + member.role().name().toLowerCase(Locale.ROOT));
            lines.add(prefix + ".host=" + member.host());
            lines.add(prefix + ".port=" + member.port());
            lines.add(prefix + ".raft_port=" + member.raftPort());
            lines.add(prefix + ".group=" + member.group());
        }
        // Last, so that a partly copied file has no version.
        lines.add("pool_version=" + poolVersion);
        Files.write(directory.resolve(CONFIG_FILE), lines);
    }

    /** Returns this node's own entry. A user has none. */
    public Member getSelf() {
        return getMember(id);
    }

    public Member getMember(String memberId) {
        return findMember(memberId)
                .orElseThrow(() -> new IllegalArgumentException("The cluster has no node with ID " + memberId));
    }

    public Optional<Member> findMember(String memberId) {
        return members.stream().filter(member -> member.id().equals(memberId)).findFirst();
    }

    public List<Member> getMembers(Role role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }

    private static NodeConfig parse(Path directory, Properties properties) {
        int version = getInteger(properties, "cordon_config_version");
        if (version != VERSION) {
            throw new IllegalArgumentException("cordon_config_version is " + version + ", expected " + VERSION);
        }
        List<Member> members = new ArrayList<>();
        for (String id : Splitter.on(',').trimResults().omitEmptyStrings().split(getText(properties, "members"))) {
            String prefix = "member." + id;
            members.add(new Member(
                    id,
                    Role.valueOf(getText(properties, prefix + ".role").toUpperCase(Locale.ROOT)),
                    getText(properties, prefix + ".host"),
                    getInteger(properties, prefix + ".port"),
                    getInteger(properties, prefix + ".raft_port"),
                    getInteger(properties, prefix + ".group")));
        }
        String linkProxy = properties.getProperty("link_proxy");
        return new NodeConfig(
                directory,
                getText(properties, "id"),
                members,
                getInteger(properties, "thread_count"),
                linkProxy == null ? null : HostAndPort.fromString(linkProxy),
                RegionalSettings.UTC_EN_US.override(
                        properties.getProperty("time_zone"),
                        properties.getProperty("locale"),
                        properties.getProperty("charset")),
                Long.parseLong(properties.getProperty("pool_version", "0").strip()));
    }

    private static String getText(Properties properties, String name) {
        String value = properties.getProperty(name);
        if (value == null) {
            throw new IllegalArgumentException(name + " is missing");
        }
        return value.strip();
    }

    private static int getInteger(Properties properties, String name) {
        try {
            return Integer.parseInt(getText(properties, name));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(name + " must be an integer", e);
        }
    }
}
