package dev.cordon.coordinator.raft;

import static java.util.Objects.requireNonNull;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.MembershipServiceGrpc;
import dev.cordon.protocol.catalog.Voters;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Changes which coordinators vote. */
public final class MembershipEndpoint extends MembershipServiceGrpc.MembershipServiceImplBase {
    /** Fewer would tolerate no failure. */
    private static final int MINIMUM_VOTER_COUNT = 3;

    private static final Duration FORWARDING_TIMEOUT = Duration.ofMinutes(2);

    private final Transport transport;
    private final RaftMember member;
    private final GroupSupervisor supervisor;

    private MembershipEndpoint(Transport transport, RaftMember member, GroupSupervisor supervisor) {
        this.supervisor = supervisor;
        this.transport = transport;
        this.member = member;
    }

    public static GuardedService createService(Transport transport, RaftMember member, GroupSupervisor supervisor) {
        return GuardedService.allow(
                new MembershipEndpoint(transport, member, supervisor), Role.ADMINISTRATOR, Role.COORDINATOR);
    }

    @Override
    public void setVoters(Voters voters, StreamObserver<Voters> response) {
        // The administrator's configuration does not list a leader that is being retired.
        Optional<String> leaderId = member.findOtherLeaderId();
        if (leaderId.isPresent() && Identity.getCaller().role() == Role.ADMINISTRATOR) {
            MembershipServiceGrpc.newStub(transport.getChannel(leaderId.get()))
                    .withDeadlineAfter(FORWARDING_TIMEOUT)
                    .setVoters(voters, response);
            return;
        }
        var unused = changeVoters(voters.getCoordinatorIdsList()).whenComplete((voterIds, failure) -> {
            if (failure != null) {
                response.onError(Status.fromThrowable(failure).asRuntimeException());
            } else {
                response.onNext(
                        Voters.newBuilder().addAllCoordinatorIds(voterIds).build());
                response.onCompleted();
            }
        });
    }

    private CompletableFuture<List<String>> changeVoters(List<String> ids) {
        if (Set.copyOf(ids).size() != ids.size() || ids.size() < MINIMUM_VOTER_COUNT) {
            return refuseChange("expected at least " + MINIMUM_VOTER_COUNT + " distinct coordinators, but got " + ids);
        }
        if (!member.listCoordinatorIds().containsAll(ids)) {
            return refuseOutdatedMember(transport.getConfig().id(), ids);
        }
        Map<String, CoordinatorState> states =
                PeerProber.create(transport).probeMembers(ids, GetCoordinatorStateRequest.getDefaultInstance());
        List<String> runningIds = ids.stream().filter(states::containsKey).toList();
        List<String> absentIds =
                ids.stream().filter(id -> !states.containsKey(id)).toList();
        if (runningIds.size() < MINIMUM_VOTER_COUNT) {
            return CompletableFuture.failedFuture(Status.UNAVAILABLE
                    .withDescription("No answer from " + String.join(", ", absentIds) + "; at least "
                            + MINIMUM_VOTER_COUNT + " of the listed coordinators must run during the change")
                    .asRuntimeException());
        }
        for (String id : runningIds) {
            if (!requireNonNull(states.get(id)).getConfiguredIdsList().containsAll(ids)) {
                return refuseOutdatedMember(id, ids);
            }
        }
        return CompletableFuture.runAsync(() -> supervisor.setVoters(runningIds, absentIds), Thread::startVirtualThread)
                .thenApply(_ -> runningIds);
    }

    private static CompletableFuture<List<String>> refuseOutdatedMember(String memberId, List<String> ids) {
        return refuseChange(
                memberId + " does not know all of " + ids + "; copy its new directory to its host and restart it");
    }

    private static CompletableFuture<List<String>> refuseChange(String reason) {
        return CompletableFuture.failedFuture(Status.FAILED_PRECONDITION
                .withDescription("The voters are unchanged: " + reason)
                .asRuntimeException());
    }
}
