package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembershipRuleTest {
    /** With four voters of which one is silent, the loss of the leader would leave no majority. */
    @Test
    void secondOfTwoSilentVotersIsRetiredToo() {
        assertThat(MembershipRule.findVoterToRetire(List.of("a", "b", "c", "d", "e"), "a", Set.of("d", "e"), Set.of()))
                .contains("d");
        assertThat(MembershipRule.findVoterToRetire(List.of("a", "b", "c", "e"), "a", Set.of("d", "e"), Set.of()))
                .contains("e");
    }

    @Test
    void oneOfFiveIsRetiredWhenItIsSilentOrStopped() {
        List<String> voterIds = List.of("a", "b", "c", "d", "e");
        assertThat(MembershipRule.findVoterToRetire(voterIds, "a", Set.of("e"), Set.of()))
                .contains("e");
        assertThat(MembershipRule.findVoterToRetire(voterIds, "a", Set.of(), Set.of("e")))
                .contains("e");
    }

    @Test
    void twoVotersStay() {
        assertThat(MembershipRule.findVoterToRetire(List.of("a", "b"), "a", Set.of(), Set.of("b")))
                .isEmpty();
    }
}
