package dev.cordon.provision;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.protocol.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Brings a {@link ClusterDirectory} in line with a cluster file. It adds {@code users/NAME/}, a systemd unit and a
 * revocation list in each node's directory, and {@code hosts.txt}. An interrupted run is completed by the next one.
 */
public final class Deployment {
    /** One line for each node: its ID, host and pool, separated by spaces. */
    public static final String HOSTS_FILE = "hosts.txt";

    private static final Duration RENEWAL_PERIOD = Duration.ofDays(90);

    /** What a run did to a node or user. */
    public enum Change {
        ADDED,
        RENEWED,
        /** Its earlier certificates are revoked, and it has a new one. */
        REISSUED,
        /** Its certificates are revoked, and its directory is deleted. */
        RETIRED
    }

    private final ClusterDirectory cluster;
    private final ClusterFile file;
    private final CertificateAuthority authority;
    private final List<Member> members;
    private final RegionalSettings regionalSettings;
    private final Map<String, Role> rolesByName = new LinkedHashMap<>();

    /** @param changesCoordinators whether {@code file} may change them, as an edit of the trusted hosts can by default */
    public Deployment(ClusterFile file, Path directory, boolean changesCoordinators) throws IOException {
        this.file = file;
        cluster = new ClusterDirectory(directory.toAbsolutePath().normalize());
        boolean exists = Files.exists(cluster.getAuthorityDirectory().resolve(NodeConfig.CONFIG_FILE));
        List<Member> previous = exists ? cluster.readClusterConfig().members() : List.of();
        regionalSettings = (exists ? cluster.readClusterConfig().regionalSettings() : RegionalSettings.HOST)
                .override(file.timeZone(), file.locale(), file.charset());
        authority = CertificateAuthority.open(cluster.getAuthorityDirectory());
        members = MemberAssignment.assignMembers(file.nodes(), previous, authority.listHolders());
        if (exists) {
            checkCoordinators(filterCoordinators(previous), filterCoordinators(members), changesCoordinators);
            checkRetiredWorkers(previous);
        }
        members.forEach(member -> rolesByName.put(member.id(), member.role()));
        rolesByName.put(ClusterDirectory.ADMINISTRATOR_NAME, Role.ADMINISTRATOR);
        rolesByName.putAll(file.users());
    }

    /** Writes every file, and returns the changes by node ID or user name. Other holders keep their keys. */
    public Map<String, Change> apply(Set<String> renewedNames, Set<String> revokedNames) throws IOException {
        Set<String> unknownNames = Sets.difference(Sets.union(renewedNames, revokedNames), rolesByName.keySet());
        if (!unknownNames.isEmpty()) {
            throw new IOException("The cluster file has no node or user named " + String.join(", ", unknownNames));
        }
        Map<String, Change> changes = new LinkedHashMap<>();
        for (String name : new TreeSet<>(Sets.difference(authority.listHolders(), rolesByName.keySet()))) {
            if (authority.revokeCertificates(name)) {
                changes.put(name, Change.RETIRED);
            }
            if (Files.exists(getDirectory(name))) {
                MoreFiles.deleteRecursively(getDirectory(name));
                changes.put(name, Change.RETIRED);
            }
        }
        Map<String, Member> membersById = new HashMap<>();
        members.forEach(member -> membersById.put(member.id(), member));
        for (Map.Entry<String, Role> holder : rolesByName.entrySet()) {
            String name = holder.getKey();
            Path directory = getDirectory(name);
            // The directory may have been moved to its holder, so the authority's list decides.
            boolean hasDirectory = Files.exists(directory.resolve(NodeConfig.AUTHORITY_FILE));
            Collection<Optional<Role>> issuedRoles =
                    authority.listValidCertificates(name).values();
            boolean mayHaveOtherRole = issuedRoles.stream()
                    .anyMatch(role -> role.map(issued -> issued != holder.getValue())
                            .orElse(!hasDirectory && !membersById.containsKey(name)));
            if (!hasDirectory && issuedRoles.isEmpty()) {
                changes.put(name, Change.ADDED);
            } else if (revokedNames.contains(name)
                    || mayHaveOtherRole
                    || (hasDirectory && !isCertificateUsable(directory, holder.getValue()))) {
                authority.revokeCertificates(name);
                changes.put(name, Change.REISSUED);
            } else if (!hasDirectory || renewedNames.contains(name) || isCertificateExpiring(directory)) {
                changes.put(name, Change.RENEWED);
            } else {
                continue;
            }
            Member member = membersById.get(name);
            if (member == null) {
                authority.issueUserCredentials(name, holder.getValue(), directory);
            } else {
                authority.issueNodeCredentials(member, directory);
            }
        }
        writeConfiguration();
        return changes;
    }

    private void writeConfiguration() throws IOException {
        if (!Files.exists(cluster.getAuthorityDirectory().resolve(NodeConfig.CONFIG_FILE))) {
            new FormatRequest(cluster).create();
        }
        ClusterDirectory.provision(
                cluster.root(), members, pool -> file.threadCounts().getOrDefault(pool, 1), null, regionalSettings);
        for (String name : file.users().keySet()) {
            cluster.writeUserConfig(name, getDirectory(name));
        }
        byte[] revocationList = authority.readRevocationList();
        for (String name : rolesByName.keySet()) {
            SecretFiles.write(getDirectory(name).resolve(NodeConfig.REVOCATION_FILE), revocationList);
        }
        List<String> hostLines = new ArrayList<>();
        for (Member member : members) {
            Files.writeString(
                    getDirectory(member.id()).resolve(SystemdUnit.getFileName(member.id())),
                    file.unit().formatUnit(member.id(), member.role()));
            setNodePermissions(member);
            hostLines.add(member.id() + " " + member.host() + " " + member.pool());
        }
        Files.write(cluster.root().resolve(HOSTS_FILE), hostLines);
    }

    /**
     * A copy as root gives the directory of a running node another owner until a chown follows. The node must still reach
     * its data and the revocation list, so each other entry is private, and the directory can be searched.
     */
    private void setNodePermissions(Member member) throws IOException {
        Path directory = getDirectory(member.id());
        if (member.role() == Role.TRUSTED_WORKER) {
            // Its operator puts credentials there.
            Files.createDirectories(directory.resolve("external"));
        }
        for (Path entry : MoreFiles.listFiles(directory)) {
            String permissions = Files.isDirectory(entry)
                    ? "rwx------"
                    : entry.endsWith(NodeConfig.REVOCATION_FILE) ? "rw-r--r--" : "rw-------";
            Files.setPosixFilePermissions(entry, PosixFilePermissions.fromString(permissions));
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    }

    private Path getDirectory(String name) {
        if (name.equals(ClusterDirectory.ADMINISTRATOR_NAME)) {
            return cluster.root();
        }
        return MemberAssignment.isNodeId(name)
                ? cluster.getNodeDirectory(name)
                : cluster.root().resolve("users").resolve(name);
    }

    private boolean isCertificateUsable(Path directory, Role role) throws IOException {
        try {
            Identity identity = Identity.parse(readCertificate(directory));
            return identity.role() == role && !authority.isRevoked(identity.serialNumber());
        } catch (CertificateException e) {
            throw new IOException("Invalid certificate in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static boolean isCertificateExpiring(Path directory) throws IOException {
        return readCertificate(directory)
                .getNotAfter()
                .toInstant()
                .isBefore(Instant.now().plus(RENEWAL_PERIOD));
    }

    private static X509Certificate readCertificate(Path directory) throws IOException {
        try {
            return Credentials.readCertificate(directory.resolve(NodeConfig.CERTIFICATE_FILE));
        } catch (CertificateException e) {
            throw new IOException("Invalid certificate in " + directory + ": " + e.getMessage(), e);
        }
    }

    /** The coordinators that stay must be able to restart without the others, and to outvote the new ones. */
    private static void checkCoordinators(List<Member> previous, List<Member> next, boolean allowsChange)
            throws IOException {
        if (!allowsChange && !previous.equals(next)) {
            throw new IOException("The coordinators cannot change without --change-coordinators; they are "
                    + previous.stream()
                            .map(member -> member.host() + ":" + member.port())
                            .toList());
        }
        long keptCount = next.stream().filter(previous::contains).count();
        long addedCount = next.size() - keptCount;
        long retiredCount = previous.size() - keptCount;
        if (addedCount >= keptCount || (addedCount > 0 && retiredCount > 0 && keptCount < retiredCount + 3)) {
            throw new IOException("The file keeps " + keptCount + " coordinators, adds " + addedCount + " and retires "
                    + retiredCount + "; add fewer than stay, and retire in a separate step");
        }
    }

    /** A block may have only two replicas, and a retired worker's certificates are revoked for good. */
    private void checkRetiredWorkers(List<Member> previous) throws IOException {
        List<String> keptIds = members.stream().map(Member::id).toList();
        List<String> retiredIds = previous.stream()
                .filter(member -> member.role() == Role.TRUSTED_WORKER && !keptIds.contains(member.id()))
                .map(member -> member.id() + " on " + member.host())
                .toList();
        if (retiredIds.size() > 1) {
            throw new IOException("The file retires " + String.join(", ", retiredIds)
                    + "; retire one trusted worker at a time, and wait until 'cordon catalog check' succeeds");
        }
    }

    private static List<Member> filterCoordinators(List<Member> members) {
        return members.stream()
                .filter(member -> member.role() == Role.COORDINATOR)
                .toList();
    }
}
