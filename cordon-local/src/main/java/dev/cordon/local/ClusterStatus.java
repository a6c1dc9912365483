package dev.cordon.local;

import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's processes and link.
 *
 * @param uncountedGatewayIds the gateways whose bytes the link's totals lack, since the leader has not heard them
 * @param leaderId null without a coordinator leader
 * @param blocksPendingUpload null without a coordinator leader
 */
public record ClusterStatus(
        List<Node> nodes,
        long linkBytesToUntrusted,
        long linkBytesToTrusted,
        List<String> uncountedGatewayIds,
        @Nullable String leaderId,
        @Nullable Long blocksPendingUpload) {
    /** RECOVERING is a process that runs, but that the cluster does not count on. */
    public enum State {
        UP,
        RECOVERING,
        DOWN
    }

    /**
     * {@code processId} is null when the node is down. It and {@code directory} are null on another machine.
     *
     * @param reason null unless the node is RECOVERING, or lacks blocks
     */
    public record Node(
            Member member,
            @Nullable Long processId,
            @Nullable Path directory,
            State state,
            @Nullable String reason) {}

    /** Returns the status of a deployed cluster. Without a leader, it lists no untrusted worker. */
    public static ClusterStatus queryCoordinators(Path clientDirectory) throws IOException {
        try (Transport transport = Transport.open(clientDirectory)) {
            ClusterHealth health = ClusterHealth.probe(transport);
            PoolStatus pool = health.poolStatus();
            List<Member> members = new ArrayList<>(transport.getConfig().members());
            if (pool != null) {
                // A client's configuration has no untrusted addresses.
                pool.getWorkersList()
                        .forEach(worker -> members.add(
                                new Member(worker.getId(), Role.UNTRUSTED_WORKER, "", 0, 0, worker.getGroup())));
            }
            LinkBytes link = health.sumLinkBytes();
            return new ClusterStatus(
                    members.stream().map(member -> createNode(member, health)).toList(),
                    link.getToUntrusted(),
                    link.getToTrusted(),
                    health.listUncountedGatewayIds(members),
                    health.leaderId(),
                    pool == null ? null : pool.getBlocksPendingUpload());
        }
    }

    private static Node createNode(Member member, ClusterHealth health) {
        return switch (health.getState(member.id())) {
            case NODE_STATE_UP -> new Node(member, null, null, State.UP, health.describeMissingBlocks(member));
            case NODE_STATE_RECOVERING ->
                new Node(member, null, null, State.RECOVERING, health.describeRecovery(member));
            case NODE_STATE_DOWN, UNRECOGNIZED -> new Node(member, null, null, State.DOWN, null);
        };
    }
}
