package dev.cordon.coordinator.raft;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks coordinators for their state. */
@FunctionalInterface
interface PeerProber {
    Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** Blocks, and returns empty when the member does not answer. */
    Optional<CoordinatorState> probeMember(String memberId, GetCoordinatorStateRequest request);

    default Optional<CoordinatorState> probeMember(String memberId) {
        return probeMember(memberId, GetCoordinatorStateRequest.getDefaultInstance());
    }

    /** Probes concurrently, and returns the answers by member ID. */
    default Map<String, CoordinatorState> probeMembers(
            Collection<String> memberIds, GetCoordinatorStateRequest request) {
        Map<String, CompletableFuture<Optional<CoordinatorState>>> probes = new HashMap<>();
        for (String id : memberIds) {
            probes.put(id, CompletableFuture.supplyAsync(() -> probeMember(id, request), Thread::startVirtualThread));
        }
        Map<String, CoordinatorState> states = new HashMap<>();
        probes.forEach((id, probe) -> probe.join().ifPresent(state -> states.put(id, state)));
        return states;
    }

    static PeerProber create(Transport transport) {
        return (memberId, request) -> {
            try {
                return Optional.of(callMember(transport, memberId, request));
            } catch (StatusRuntimeException e) {
                return Optional.empty();
            }
        };
    }

    /** Whether the member's host refuses connections, as it does when no process listens. Blocks. */
    static boolean isStopped(Transport transport, String memberId) {
        try {
            callMember(transport, memberId, GetCoordinatorStateRequest.getDefaultInstance());
            return false;
        } catch (StatusRuntimeException e) {
            return e.getCause() instanceof ConnectException && !(e.getCause() instanceof ConnectTimeoutException);
        }
    }

    private static CoordinatorState callMember(
            Transport transport, String memberId, GetCoordinatorStateRequest request) {
        return CoordinatorStateServiceGrpc.newBlockingStub(transport.getChannel(memberId))
                .withDeadlineAfter(PROBE_TIMEOUT)
                .getCoordinatorState(request);
    }
}
