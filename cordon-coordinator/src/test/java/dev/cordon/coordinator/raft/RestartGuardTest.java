package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.raft.RestartGuard.VoteDecision;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five real guards over scripted logs. Member a restarts, and member e is the one that does not report. */
class RestartGuardTest {
    private static final List<String> IDS = List.of("a", "b", "c", "d", "e");
    private static final List<String> REPORTER_IDS = List.of("b", "c", "d");
    private static final long TERM = 4;

    private final Map<String, RestartGuard> guards = new ConcurrentHashMap<>();
    private final Map<String, CoordinatorState> states = new ConcurrentHashMap<>();
    private final Set<String> silentIds = ConcurrentHashMap.newKeySet();
    private final List<String> stepDownIds = new CopyOnWriteArrayList<>();
    private final AtomicInteger majorityLossCount = new AtomicInteger();

    @BeforeEach
    void startMembers() {
        IDS.forEach(id -> setState(id, TERM - 1, 10, IDS));
        IDS.forEach(id -> guards.put(id, createGuard(id)));
        IDS.forEach(this::restartMember);
        IDS.forEach(id -> setState(id, TERM, 10, IDS));
    }

    /** Leader e holds entry 11 and the forgotten acknowledgement of a. One more acknowledgement would commit it. */
    @Test
    void silentLeaderCannotCommitWithAForgottenAcknowledgement() {
        setState("e", TERM, 11, IDS);
        assertThat(REPORTER_IDS).allMatch(id -> guards.get(id).allowsLeader("e", TERM));
        restartWithout("a", "e");
        assertThat(allowsVote("a", "c", createPosition(TERM + 1, 10))).isTrue();
        assertThat(REPORTER_IDS).noneMatch(id -> guards.get(id).allowsLeader("e", TERM));

        guards.values().forEach(RestartGuard::resolveFences);
        assertThat(stepDownIds).containsOnly("e");
        assertThat(REPORTER_IDS).noneMatch(id -> guards.get(id).allowsLeader("e", TERM));
        assertThat(REPORTER_IDS).allMatch(id -> guards.get(id).allowsLeader("e", TERM + 1));
    }

    /** Candidate e holds the forgotten vote of a, in a term that no reporter has seen. */
    @Test
    void silentCandidateCannotWinWithAForgottenVote() {
        setState("e", TERM + 3, 10, IDS);
        restartWithout("a", "e");
        guards.values().forEach(RestartGuard::resolveFences);
        assertThat(REPORTER_IDS).noneMatch(id -> allowsVote(id, "e", createPosition(TERM + 3, 10)));
        assertThat(REPORTER_IDS).allMatch(id -> allowsVote(id, "e", createPosition(TERM + 4, 10)));
    }

    @Test
    void candidateWithAStalledDiskGetsNoVote() {
        states.put("e", states.get("e").toBuilder().setIsDiskStalled(true).build());
        assertThat(allowsVote("a", "e", createPosition(TERM + 1, 10))).isFalse();
        assertThat(allowsVote("e", "a", createPosition(TERM + 1, 10))).isTrue();
    }

    @Test
    void fenceSurvivesTheRestartOfEachHolder() {
        restartWithout("a", "e");
        REPORTER_IDS.forEach(this::restartMember);
        assertThat(REPORTER_IDS).noneMatch(id -> guards.get(id).allowsLeader("e", TERM));
    }

    @Test
    void leaderThatReportsIsNotFencedAndRaisesTheFloor() {
        setState("e", TERM, 11, IDS);
        restartWithout("a", "b");
        assertThat(IDS).allMatch(id -> guards.get(id).allowsLeader("e", TERM));
        assertThat(allowsVote("a", "c", createPosition(TERM + 1, 10))).isFalse();
    }

    @Test
    void replyIsDroppedWhenItsSenderWasFencedAfterTheRequest() {
        RecordingCall call = new RecordingCall();
        List<ServerCall<Object, Object>> filteredCalls = new ArrayList<>();
        new RaftMessageFilter(guards.get("b"), _ -> true, () -> states.get("b"), () -> {}, _ -> {}, Runnable::run)
                .interceptCall(call, new Metadata(), (filtered, _) -> {
                    filteredCalls.add(filtered);
                    return new ServerCall.Listener<>() {};
                })
                .onMessage(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder().setRequestorId(ByteString.copyFromUtf8("e")))
                        .setLeaderTerm(TERM)
                        .build());
        filteredCalls.getFirst().sendMessage(AppendEntriesReplyProto.getDefaultInstance());
        restartWithout("a", "e");
        filteredCalls.getFirst().sendMessage(AppendEntriesReplyProto.getDefaultInstance());
        assertThat(call.replyCount).isEqualTo(1);
    }

    /** The old disk of a names three voters, which have all reported. Two more have been added since. */
    @Test
    void votersComeFromTheMostCurrentLog() {
        setState("a", TERM, 3, List.of("a", "b", "c"));
        setState("b", TERM, 3, List.of("a", "b", "c"));
        restartWithout("a", "d", "e");
        assertThat(guards.get("a").allowsLeader("c", TERM)).isFalse();
        restartWithout("a", "e");
        assertThat(guards.get("a").allowsLeader("c", TERM)).isTrue();
    }

    @Test
    void jointConfigurationNeedsReportsFromBothSetsOfVoters() {
        setState("d", TERM, 11, List.of("a", "c", "d"));
        states.put("d", states.get("d").toBuilder().addAllPreviousVoterIds(IDS).build());
        restartWithout("a", "b", "e");
        assertThat(guards.get("a").allowsLeader("d", TERM)).isFalse();
        restartWithout("a", "c");
        assertThat(guards.get("a").allowsLeader("d", TERM)).isFalse();
        restartWithout("a", "e");
        assertThat(guards.get("a").allowsLeader("d", TERM)).isTrue();
    }

    /** Only e held entry 11, and it has lost that entry since a and b heard of it. */
    @Test
    void uncommittedEntryThatNoMemberHoldsLeavesTheFloor() {
        setState("e", TERM, 11, IDS);
        List.of("a", "b").forEach(this::restartMember);
        setState("e", TERM, 10, IDS);
        restartMember("e");
        List.of("a", "b").forEach(id -> guards.get(id).refreshFloor(() -> states.get(id)));
        assertThat(IDS).allMatch(id -> guards.get(id).isCaughtUp());
    }

    /** Members a, b and e acknowledged entry 11. Then a and b lose it in turn, and e falls silent between the two. */
    @Test
    void committedEntryStaysInTheFloorWhileItsLastHolderIsSilent() {
        setState("e", TERM, 11, IDS);
        states.put(
                "e",
                states.get("e").toBuilder()
                        .setKnownPosition(createPosition(TERM, 11))
                        .build());
        restartMember("a");
        restartWithout("b", "e");
        assertThat(allowsVote("b", "c", createPosition(TERM + 1, 10))).isFalse();
    }

    @Test
    void guardVotesOnceInATermForACandidateThatItsOldLogDoesNotName() {
        setState("a", TERM, 3, List.of("a", "b", "c"));
        restartMember("a");
        RaftPosition candidate = createPosition(TERM + 1, 10);
        assertThat(Stream.of("d", "e", "b")
                        .map(id -> guards.get("a").decideVote(id, candidate, false, () -> states.get("a"))))
                .containsExactly(VoteDecision.GRANT, VoteDecision.REFUSE, VoteDecision.REFUSE);
        assertThat(guards.get("a").allowsLeader("b", TERM)).isFalse();
    }

    /** The operator forces b, c and d, and stops a, which alone holds entry 11, to force it too. */
    @Test
    void forcedMembersElectNoLogBehindOneThatAnsweredThem() {
        setState("a", TERM, 11, IDS);
        silentIds.add("e");
        guards.replaceAll((id, _) -> createGuard(id));
        REPORTER_IDS.forEach(this::forceMember);
        silentIds.add("a");
        REPORTER_IDS.forEach(this::refreshFloor);
        assertThat(allowsVote("c", "b", createPosition(TERM + 1, 10))).isFalse();

        silentIds.remove("a");
        forceMember("a");
        guards.values().forEach(RestartGuard::resolveFences);
        assertThat(REPORTER_IDS).allMatch(id -> allowsVote(id, "a", createPosition(TERM + 1, 11)));
    }

    @Test
    void forcedMembersWithEmptyDisksCreateNoCatalog() {
        silentIds.addAll(List.of("a", "e"));
        guards.replaceAll((id, _) -> createGuard(id));
        IDS.forEach(this::eraseLog);
        REPORTER_IDS.forEach(this::forceMember);
        assertThat(allowsVote(
                        "c",
                        "b",
                        ElectionRule.EMPTY_POSITION.toBuilder().setTerm(1).build()))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true", "4, true", "5, false"})
    void emptyMajorityBesideALogIsReported(int emptyCount, boolean isReported) {
        guards.replaceAll((id, _) -> createGuard(id));
        IDS.subList(0, emptyCount).forEach(this::eraseLog);
        IDS.forEach(this::refreshFloor);
        assertThat(majorityLossCount.get() > 0).isEqualTo(isReported);
    }

    /** The first leader, e, has an entry that its voters have yet to receive. */
    @Test
    void lateMemberOfANewGroupReportsNoLoss() {
        IDS.forEach(this::eraseLog);
        IDS.forEach(this::restartMember);
        setState("e", 1, 0, IDS);
        restartMember("a");
        assertThat(majorityLossCount).hasValue(0);
    }

    private void eraseLog(String id) {
        states.put(
                id,
                states.get(id).toBuilder()
                        .setOwnPosition(ElectionRule.EMPTY_POSITION)
                        .build());
    }

    private RestartGuard createGuard(String id) {
        return new RestartGuard(id, IDS, this::probeMember, majorityLossCount::incrementAndGet, _ -> false);
    }

    private void forceMember(String id) {
        guards.put(id, createGuard(id));
        guards.get(id).forceRecovery();
        refreshFloor(id);
    }

    private boolean allowsVote(String voterId, String candidateId, RaftPosition candidate) {
        return guards.get(voterId).decideVote(candidateId, candidate, false, () -> states.get(voterId))
                != VoteDecision.REFUSE;
    }

    private void restartWithout(String id, String... unreachableIds) {
        silentIds.addAll(List.of(unreachableIds));
        restartMember(id);
        silentIds.clear();
    }

    private void restartMember(String id) {
        guards.put(id, createGuard(id));
        refreshFloor(id);
    }

    private void refreshFloor(String id) {
        for (int round = 0; round < 3; round++) {
            guards.get(id).refreshFloor(() -> states.get(id));
        }
    }

    private Optional<CoordinatorState> probeMember(String id, GetCoordinatorStateRequest request) {
        if (silentIds.contains(id)) {
            return Optional.empty();
        }
        if (request.getRolledBackTerm() == TERM) {
            stepDownIds.add(id);
        }
        return Optional.of(
                guards.get(id).createReport(request, () -> states.get(id)).build());
    }

    private void setState(String id, long term, long lastIndex, List<String> voterIds) {
        states.put(
                id,
                CoordinatorState.newBuilder()
                        .setOwnPosition(createPosition(term, lastIndex))
                        .addAllVoterIds(voterIds)
                        .build());
    }

    private static RaftPosition createPosition(long term, long lastIndex) {
        return RaftPosition.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(1)
                .setLastEntryIndex(lastIndex)
                .build();
    }

    private static final class RecordingCall extends ServerCall<Object, Object> {
        int replyCount;

        @Override
        public void sendMessage(Object message) {
            replyCount++;
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void close(Status status, Metadata trailers) {}

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<Object, Object> getMethodDescriptor() {
            throw new UnsupportedOperationException();
        }
    }
}
