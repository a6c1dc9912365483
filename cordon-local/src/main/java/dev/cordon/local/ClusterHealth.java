package dev.cordon.local;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.GetWorkerStatusRequest;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.ListWorkersRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.GetPoolStatusRequest;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.pool.UntrustedWorkerStatus;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinators say about the nodes.
 *
 * @param states the state of each trusted node that answered, and of each node that the leader reports
 * @param reasons what each RECOVERING node waits for
 * @param unwritableWorkerIds the workers that serve their blocks, and are RECOVERING only because they can store no more
 * @param poolStatus null when no leader answered
 */
public record ClusterHealth(
        Map<String, NodeState> states,
        Map<String, String> reasons,
        Set<String> unwritableWorkerIds,
        Map<String, WorkerStatus> trustedWorkers,
        @Nullable String leaderId,
        @Nullable PoolStatus poolStatus) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** Asks each trusted node itself, so it also answers without a quorum. */
    public static ClusterHealth probe(Transport transport) {
        Map<String, NodeState> states = new LinkedHashMap<>();
        Map<String, String> reasons = new LinkedHashMap<>();
        String leaderId = null;
        List<Member> coordinators = transport.getConfig().getMembers(Role.COORDINATOR);
        // The first call also loads this process's TLS classes, which can exceed the timeout on a busy machine.
        for (Member coordinator : Iterables.concat(coordinators, List.of(coordinators.getFirst()))) {
            if (states.containsKey(coordinator.id())) {
                continue;
            }
            Optional<CoordinatorState> state =
                    tryCall(() -> CoordinatorStateServiceGrpc.newBlockingStub(transport.getChannel(coordinator.id()))
                            .withDeadlineAfter(PROBE_TIMEOUT)
                            .getCoordinatorState(GetCoordinatorStateRequest.getDefaultInstance()));
            state.ifPresent(answer -> {
                states.put(coordinator.id(), answer.getState());
                reasons.put(coordinator.id(), answer.getRecoveryReason());
            });
            if (state.isPresent() && state.get().getLeader()) {
                leaderId = coordinator.id();
            }
        }
        if (leaderId == null) {
            states.putAll(probeWithoutLeader(transport));
            return new ClusterHealth(states, reasons, Set.of(), Map.of(), null, null);
        }
        Channel leader = transport.getChannel(leaderId);
        Map<String, WorkerStatus> workers = tryCall(() -> CatalogServiceGrpc.newBlockingStub(leader)
                        .withDeadlineAfter(PROBE_TIMEOUT)
                        .listWorkers(ListWorkersRequest.getDefaultInstance()))
                .map(answer -> confirmWorkers(transport, answer.getWorkersList()))
                .orElse(Map.of());
        workers.forEach((id, worker) -> states.put(id, worker.getState()));
        workers.forEach((id, worker) -> {
            if (!worker.getRecoveryReason().isEmpty()) {
                reasons.put(id, worker.getRecoveryReason());
            }
        });
        Optional<PoolStatus> pool = tryCall(() -> PoolServiceGrpc.newBlockingStub(leader)
                .withDeadlineAfter(PROBE_TIMEOUT)
                .getPoolStatus(GetPoolStatusRequest.getDefaultInstance()));
        pool.ifPresent(answer -> {
            answer.getLiveGatewayIdsList().forEach(id -> states.put(id, NodeState.NODE_STATE_UP));
            reasons.putAll(answer.getRecoveryReasonsByGatewayMap());
            answer.getRecoveryReasonsByGatewayMap()
                    .keySet()
                    .forEach(id -> states.put(id, NodeState.NODE_STATE_RECOVERING));
            answer.getWorkersList()
                    .forEach(worker -> states.put(
                            worker.getId(), worker.getLive() ? NodeState.NODE_STATE_UP : NodeState.NODE_STATE_DOWN));
        });
        Map<String, String> diskFaults = new LinkedHashMap<>(Maps.transformValues(workers, WorkerStatus::getDiskFault));
        pool.ifPresent(answer -> answer.getWorkersList().stream()
                .filter(UntrustedWorkerStatus::getHasDiskFault)
                .forEach(worker -> diskFaults.put(worker.getId(), "its disk is full, read-only or stalled")));
        diskFaults
                .entrySet()
                .removeIf(fault -> fault.getValue().isEmpty() || states.get(fault.getKey()) != NodeState.NODE_STATE_UP);
        diskFaults.keySet().forEach(id -> states.put(id, NodeState.NODE_STATE_RECOVERING));
        reasons.putAll(diskFaults);
        return new ClusterHealth(states, reasons, diskFaults.keySet(), workers, leaderId, pool.orElse(null));
    }

    public NodeState getState(String nodeId) {
        return states.getOrDefault(nodeId, NodeState.NODE_STATE_DOWN);
    }

    /** Why a running node is not up. */
    public String describeRecovery(Member member) {
        if (getState(member.id()) == NodeState.NODE_STATE_DOWN) {
            return member.role() == Role.COORDINATOR ? "it does not answer" : "the coordinator leader does not hear it";
        }
        return reasons.getOrDefault(
                member.id(),
                leaderId == null
                        ? "it needs a coordinator leader to check its replicas"
                        : "it is copying the blocks that it lacks");
    }

    /** What a trusted worker that is up still lacks, or null. */
    public @Nullable String describeMissingBlocks(Member member) {
        long blockCount = trustedWorkers
                .getOrDefault(member.id(), WorkerStatus.getDefaultInstance())
                .getMissingBlockCount();
        return blockCount == 0
                ? null
                : "it lacks " + blockCount
                        + " block(s) that it could not copy; replace no other disk until 'cordon catalog check' succeeds";
    }

    /** Returns the sum of the gateways' counts; zero without a leader. */
    public LinkBytes sumLinkBytes() {
        return poolStatus == null ? LinkBytes.getDefaultInstance() : sumLinkBytes(poolStatus);
    }

    /** The gateways among {@code members} whose bytes {@link #sumLinkBytes()} lacks. */
    List<String> listUncountedGatewayIds(List<Member> members) {
        return members.stream()
                .filter(member -> member.role() == Role.GATEWAY)
                .map(Member::id)
                .filter(id -> poolStatus == null || !poolStatus.containsUsageByGateway(id))
                .toList();
    }

    public static LinkBytes sumLinkBytes(PoolStatus pool) {
        List<LinkBytes> counts = pool.getUsageByGatewayMap().values().stream()
                .flatMap(usage -> Stream.of(usage.getJobs(), usage.getUploads(), usage.getControl()))
                .toList();
        return LinkBytes.newBuilder()
                .setToUntrusted(
                        counts.stream().mapToLong(LinkBytes::getToUntrusted).sum())
                .setToTrusted(counts.stream().mapToLong(LinkBytes::getToTrusted).sum())
                .build();
    }

    /** A worker reports its own state, and a gateway is up when it completes a connection. */
    private static Map<String, NodeState> probeWithoutLeader(Transport transport) {
        Map<String, CompletableFuture<NodeState>> answers = new LinkedHashMap<>();
        for (Member worker : transport.getConfig().getMembers(Role.TRUSTED_WORKER)) {
            answers.put(
                    worker.id(),
                    CompletableFuture.supplyAsync(() -> probeWorker(transport, worker.id()), Thread::startVirtualThread)
                            .thenApply(status -> status.getDiskFault().isEmpty()
                                    ? status.getState()
                                    : NodeState.NODE_STATE_RECOVERING));
        }
        for (Member gateway : transport.getConfig().getMembers(Role.GATEWAY)) {
            answers.put(gateway.id(), probeConnection(transport.openChannel(gateway)));
        }
        return Maps.transformValues(answers, CompletableFuture::join);
    }

    private static CompletableFuture<NodeState> probeConnection(ManagedChannel channel) {
        CompletableFuture<NodeState> answer = new CompletableFuture<>();
        watchConnection(channel, answer);
        return answer.completeOnTimeout(NodeState.NODE_STATE_DOWN, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> channel.shutdownNow());
    }

    private static void watchConnection(ManagedChannel channel, CompletableFuture<NodeState> answer) {
        ConnectivityState state = channel.getState(true);
        switch (state) {
            case READY -> answer.complete(NodeState.NODE_STATE_UP);
            case TRANSIENT_FAILURE, SHUTDOWN -> answer.complete(NodeState.NODE_STATE_DOWN);
            case IDLE, CONNECTING -> channel.notifyWhenStateChanged(state, () -> watchConnection(channel, answer));
        }
    }

    private static WorkerStatus probeWorker(Transport transport, String workerId) {
        return tryCall(() -> BlobServiceGrpc.newBlockingStub(transport.getChannel(workerId))
                        .withDeadlineAfter(PROBE_TIMEOUT)
                        .getWorkerStatus(GetWorkerStatusRequest.getDefaultInstance()))
                .orElse(WorkerStatus.getDefaultInstance());
    }

    /** Asks the workers themselves, since the leader repeats a stopped worker's last state for some seconds. */
    private static Map<String, WorkerStatus> confirmWorkers(Transport transport, List<WorkerStatus> reported) {
        List<CompletableFuture<WorkerStatus>> answers = reported.stream()
                .map(worker -> CompletableFuture.supplyAsync(
                        () -> confirmWorker(transport, worker), Thread::startVirtualThread))
                .toList();
        Map<String, WorkerStatus> workers = new LinkedHashMap<>();
        answers.stream().map(CompletableFuture::join).forEach(worker -> workers.put(worker.getWorkerId(), worker));
        return workers;
    }

    private static WorkerStatus confirmWorker(Transport transport, WorkerStatus reported) {
        if (reported.getState() == NodeState.NODE_STATE_DOWN) {
            return reported;
        }
        WorkerStatus own = probeWorker(transport, reported.getWorkerId());
        return reported.toBuilder()
                .setState(own.getState() == NodeState.NODE_STATE_UP ? reported.getState() : own.getState())
                .setRecoveryReason(
                        own.getState() == NodeState.NODE_STATE_UP
                                ? reported.getRecoveryReason()
                                : own.getRecoveryReason())
                .setMissingBlockCount(own.getMissingBlockCount())
                .build();
    }

    private static <T> Optional<T> tryCall(Supplier<T> call) {
        try {
            return Optional.of(call.get());
        } catch (StatusRuntimeException e) {
            if (Failures.isUnreachable(e.getStatus())) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
