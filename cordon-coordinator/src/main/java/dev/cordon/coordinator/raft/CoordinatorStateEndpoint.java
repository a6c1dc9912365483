package dev.cordon.coordinator.raft;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterMembers;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.protocol.transport.Transport;
import io.grpc.stub.StreamObserver;
import java.io.IOException;

/** Answers the probes of coordinators and users. */
public final class CoordinatorStateEndpoint extends CoordinatorStateServiceGrpc.CoordinatorStateServiceImplBase {
    private final Transport transport;
    private final RaftMember member;

    private CoordinatorStateEndpoint(Transport transport, RaftMember member) {
        this.transport = transport;
        this.member = member;
    }

    public static GuardedService createService(Transport transport, RaftMember member) {
        return GuardedService.allow(
                new CoordinatorStateEndpoint(transport, member),
                Role.COORDINATOR,
                Role.ADMINISTRATOR,
                Role.ANALYST,
                Role.AUDITOR);
    }

    @Override
    public void getCoordinatorState(GetCoordinatorStateRequest request, StreamObserver<CoordinatorState> response) {
        Role role = Identity.getCaller().role();
        boolean isPeer = role == Role.COORDINATOR;
        CoordinatorState state;
        try {
            if (request.getRequestsFormat() && role == Role.ADMINISTRATOR) {
                member.requestFormat();
            }
            state = member.answerProbe(isPeer ? request : request.getDefaultInstanceForType());
        } catch (IOException | IllegalStateException e) {
            // The disk has failed, Ratis has closed its log, or its leader's term has just ended.
            response.onError(member.createUnavailable(e.toString()));
            return;
        }
        response.onNext(isPeer ? state : ClusterMembers.addMembers(state, transport.getConfig()));
        response.onCompleted();
    }
}
