package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.junit.jupiter.api.Test;

class MembershipRuleTest {
    private static final List<String> THREE_IDS = List.of("a", "b", "c");
    private static final List<String> FIVE_IDS = List.of("a", "b", "c", "d", "e");

    @Test
    void onlyOneOfThreeVotersIsRetired() {
        assertThat(MembershipRule.findVoterToRetire(THREE_IDS, Set.of("c"))).contains("c");
        assertThat(MembershipRule.findVoterToRetire(THREE_IDS, Set.of("b", "c")))
                .isEmpty();
        assertThat(MembershipRule.findVoterToRetire(List.of("a", "b"), Set.of("b")))
                .isEmpty();
        assertThat(MembershipRule.findVoterToRetire(FIVE_IDS, Set.of("e"))).isEmpty();
        assertThat(MembershipRule.findVoterToRetire(FIVE_IDS, Set.of("d", "e"))).isEmpty();
    }

    @Test
    void restartOmitsOnlyOneRecordedAbsenceOfFive() {
        assertThat(MembershipRule.canOmitReports(FIVE_IDS, Set.of("e"), Set.of("d", "e")))
                .isTrue();
        assertThat(MembershipRule.canOmitReports(FIVE_IDS, Set.of("e"), Set.of("d")))
                .isFalse();
        assertThat(MembershipRule.canOmitReports(FIVE_IDS, Set.of("d", "e"), Set.of("d", "e")))
                .isFalse();
        assertThat(MembershipRule.canOmitReports(THREE_IDS, Set.of("c"), Set.of("c")))
                .isFalse();
    }

    @Test
    void memberThatAJointConfigurationRetiresIsNotEligible() {
        List<RaftPeer> peers = Stream.of("first", "second", "retired")
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList();
        RaftConfiguration joint =
                ServerImplUtils.newRaftConfiguration(peers.subList(0, 2), List.of(), 7, peers, List.of());
        assertThat(MembershipRule.isEligible(joint, RaftPeerId.valueOf("second")))
                .isTrue();
        assertThat(MembershipRule.isEligible(joint, RaftPeerId.valueOf("retired")))
                .isFalse();
    }
}
