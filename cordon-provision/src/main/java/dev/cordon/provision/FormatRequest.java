package dev.cordon.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The permission to create the catalog of a new deployment, once. It stays in the administrator's directory, since a copy of a
 * node's directory could use it again. It names the inode and the creation time of the authority's certificate, so it is void
 * in a copy of the administrator's directory too.
 */
public final class FormatRequest {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ClusterDirectory cluster;
    private final Path file;

    public FormatRequest(ClusterDirectory cluster) {
        this.cluster = cluster;
        file = cluster.getAuthorityDirectory().resolve("format-request");
    }

    void create() throws IOException {
        SecretFiles.write(file, describeDirectory());
    }

    /** Once every coordinator answers, makes them create the catalog and waits for that. Any existing catalog ends the request. */
    public void sendIfPending() throws IOException {
        if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), describeDirectory())) {
            return;
        }
        try (Transport transport = cluster.openAdministratorTransport()) {
            List<Optional<CoordinatorState>> states = probeCoordinators(transport, false);
            if (states.stream().anyMatch(FormatRequest::isUp)) {
                Files.deleteIfExists(file);
            } else if (states.stream().allMatch(Optional::isPresent) && Files.deleteIfExists(file)) {
                // Any coordinator may be the leader, so one that has missed the request gets it again.
                long deadlineNanos = System.nanoTime() + CREATION_TIMEOUT.toNanos();
                while (!probeCoordinators(transport, true).stream().allMatch(FormatRequest::isUp)
                        && System.nanoTime() - deadlineNanos < 0) {
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for the new catalog");
        }
    }

    private static boolean isUp(Optional<CoordinatorState> state) {
        return state.isPresent() && state.get().getState() == NodeState.NODE_STATE_UP;
    }

    private static List<Optional<CoordinatorState>> probeCoordinators(Transport transport, boolean requestsFormat) {
        return transport.getConfig().getMembers(Role.COORDINATOR).stream()
                .map(member -> probeCoordinator(transport, member, requestsFormat))
                .toList();
    }

    private static Optional<CoordinatorState> probeCoordinator(
            Transport transport, Member member, boolean requestsFormat) {
        try {
            return Optional.of(CoordinatorStateServiceGrpc.newBlockingStub(transport.getChannel(member.id()))
                    .withDeadlineAfter(PROBE_TIMEOUT)
                    .getCoordinatorState(GetCoordinatorStateRequest.newBuilder()
                            .setRequestsFormat(requestsFormat)
                            .build()));
        } catch (StatusRuntimeException e) {
            return Optional.empty();
        }
    }

    private byte[] describeDirectory() throws IOException {
        Path certificate = cluster.getAuthorityDirectory().resolve(NodeConfig.CERTIFICATE_FILE);
        return new TreeMap<>(Files.readAttributes(certificate, "unix:ino,creationTime"))
                .toString()
                .getBytes(UTF_8);
    }
}
