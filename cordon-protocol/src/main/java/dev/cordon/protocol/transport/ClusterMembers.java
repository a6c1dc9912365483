package dev.cordon.protocol.transport;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Compares a user's list of nodes with the coordinators'. A command that must reach every node would miss an added one. */
public final class ClusterMembers {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private ClusterMembers() {}

    public static CoordinatorState addMembers(CoordinatorState state, NodeConfig config) {
        CoordinatorState.Builder described = state.toBuilder();
        config.members().stream()
                .filter(member -> member.pool() == Pool.TRUSTED)
                .forEach(member ->
                        described.putRolesByMemberId(member.id(), member.role().name()));
        return described.build();
    }

    /** The nodes with one of {@code roles} that a reachable coordinator knows, and this process does not. */
    public static List<String> findUnknownIds(Transport transport, Role... roles) {
        List<ListenableFuture<CoordinatorState>> calls = transport.getConfig().getMembers(Role.COORDINATOR).stream()
                .map(member -> CoordinatorStateServiceGrpc.newFutureStub(transport.getChannel(member.id()))
                        .withDeadlineAfter(TIMEOUT)
                        .getCoordinatorState(GetCoordinatorStateRequest.getDefaultInstance()))
                .toList();
        List<String> knownIds =
                transport.getConfig().members().stream().map(Member::id).toList();
        List<String> roleNames = Stream.of(roles).map(Role::name).toList();
        return Objects.requireNonNull(Futures.getUnchecked(Futures.successfulAsList(calls))).stream()
                .filter(Objects::nonNull)
                .flatMap(state -> state.getRolesByMemberIdMap().entrySet().stream())
                .filter(member -> roleNames.contains(member.getValue()) && !knownIds.contains(member.getKey()))
                .map(Map.Entry::getKey)
                .distinct()
                .sorted()
                .toList();
    }

    /** Throws if {@link #findUnknownIds} finds any. */
    public static void checkKnown(Transport transport, Role... roles) throws IOException {
        List<String> unknownIds = findUnknownIds(transport, roles);
        if (!unknownIds.isEmpty()) {
            throw new IOException(
                    transport.getConfig().directory() + " does not list " + String.join(", ", unknownIds)
                            + "; use the directory that the latest 'cordon deploy' wrote, and restart the coordinators after a node's retirement");
        }
    }
}
