package dev.cordon.coordinator.raft;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RestartGuard} to every Raft request that this member receives, and to its replies.
 *
 * @param beforeSnapshot gets the last entry of a leader's snapshot, before Ratis gets each of its chunks
 * @param logChangeRunner runs the delivery of each request that may change the log
 */
record RaftMessageFilter(
        RestartGuard guard,
        Predicate<String> isConnected,
        Supplier<CoordinatorState> raftState,
        Runnable syncLogDirectory,
        Consumer<TermIndex> beforeSnapshot,
        Consumer<Runnable> logChangeRunner)
        implements ServerInterceptor {
    private static final Status REFUSED =
            Status.UNAVAILABLE.withDescription("A member's restart rules out this term or log");

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        FilteredCall<Q, R> filtered = new FilteredCall<>(call);
        return new SimpleForwardingServerCallListener<>(next.startCall(filtered, headers)) {
            private boolean isClosed;

            @Override
            public void onMessage(Q message) {
                if (isClosed) {
                    return;
                }
                Status status = filtered.filterRequest(message);
                if (status != null) {
                    isClosed = true;
                    call.close(status, new Metadata());
                } else if (message instanceof InstallSnapshotRequestProto
                        || (message instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0)) {
                    logChangeRunner.accept(() -> super.onMessage(message));
                } else {
                    super.onMessage(message);
                }
            }

            @Override
            public void onHalfClose() {
                if (!isClosed) {
                    super.onHalfClose();
                }
            }
        };
    }

    private static RequestVoteReplyProto createGrant(RequestVoteRequestProto vote) {
        RaftRpcRequestProto request = vote.getServerRequest();
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(request.getRequestorId())
                        .setReplyId(request.getReplyId())
                        .setRaftGroupId(request.getRaftGroupId())
                        .setCallId(request.getCallId())
                        .setSuccess(true))
                .setTerm(vote.getCandidateTerm())
                .build();
    }

    private static String getSenderId(RaftRpcRequestProto request) {
        return request.getRequestorId().toStringUtf8();
    }

    /** All requests of one call have the same sender and term. */
    private final class FilteredCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private volatile BooleanSupplier isRefused = () -> false;

        FilteredCall(ServerCall<Q, R> call) {
            super(call);
        }

        /** Returns the status with which the call ends, or null when Ratis may handle the request. */
        @Nullable
        Status filterRequest(Q message) {
            return switch (message) {
                case RequestVoteRequestProto vote -> filterVote(vote);
                case AppendEntriesRequestProto append ->
                    filterLeader(append.getServerRequest(), append.getLeaderTerm());
                case InstallSnapshotRequestProto install -> filterSnapshot(install);
                default -> null;
            };
        }

        private @Nullable Status filterSnapshot(InstallSnapshotRequestProto install) {
            Status refusal = filterLeader(install.getServerRequest(), install.getLeaderTerm());
            if (refusal == null && install.hasSnapshotChunk()) {
                beforeSnapshot.accept(
                        TermIndex.valueOf(install.getSnapshotChunk().getTermIndex()));
            }
            return refusal;
        }

        private @Nullable Status filterLeader(RaftRpcRequestProto request, long term) {
            String leaderId = getSenderId(request);
            isRefused = () -> guard.isRefused(leaderId, term);
            return isConnected.test(leaderId) && guard.allowsLeader(leaderId, term) ? null : REFUSED;
        }

        @SuppressWarnings("unchecked")
        private @Nullable Status filterVote(RequestVoteRequestProto vote) {
            String candidateId = getSenderId(vote.getServerRequest());
            if (!isConnected.test(candidateId)) {
                return REFUSED;
            }
            isRefused = () -> !vote.getPreVote() && guard.isRefused(candidateId, vote.getCandidateTerm());
            RaftPosition candidate = RaftPosition.newBuilder()
                    .setTerm(vote.getCandidateTerm())
                    .setLastEntryTerm(vote.getCandidateLastEntry().getTerm())
                    .setLastEntryIndex(
                            vote.hasCandidateLastEntry()
                                    ? vote.getCandidateLastEntry().getIndex()
                                    : -1)
                    .build();
            return switch (guard.decideVote(candidateId, candidate, vote.getPreVote(), raftState)) {
                case REFUSE -> REFUSED;
                case ASK_RATIS -> null;
                case GRANT -> {
                    sendHeaders(new Metadata());
                    sendMessage((R) createGrant(vote));
                    yield Status.OK;
                }
            };
        }

        /**
         * A request that was in progress when its sender was fenced may be missing from this member's report, so its
         * reply is dropped.
         *
         * <p>A Ratis candidate ignores the vote of a member that reports an empty log. The floor makes that vote safe,
         * and without it a group with one intact disk, or one restored from a backup, would never elect a leader.
         *
         * <p>A Ratis leader tells a candidate that is no voter to shut down, but a retired one is about to be readmitted.
         */
        @Override
        @SuppressWarnings("unchecked")
        public void sendMessage(R message) {
            if (message instanceof AppendEntriesReplyProto) {
                syncLogDirectory.run();
            }
            if (!isRefused.getAsBoolean()) {
                super.sendMessage(
                        message instanceof RequestVoteReplyProto reply
                                ? (R) reply.toBuilder()
                                        .clearLastEntry()
                                        .clearShouldShutdown()
                                        .build()
                                : message);
            }
        }
    }
}
