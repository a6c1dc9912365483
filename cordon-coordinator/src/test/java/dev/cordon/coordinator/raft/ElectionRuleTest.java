package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionRuleTest {
    private static RaftPosition createPosition(long term, long lastEntryTerm, long lastEntryIndex) {
        return RaftPosition.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(lastEntryTerm)
                .setLastEntryIndex(lastEntryIndex)
                .build();
    }

    @ParameterizedTest
    @CsvSource({"1,1,0", "3,1,2", "4,1,2", "5,1,3", "7,1,4", "3,9,2", "5,9,3"})
    void reportsIntersectEveryMajority(int voterCount, String selfId, int requiredCount) {
        List<String> voterIds =
                IntStream.rangeClosed(1, voterCount).mapToObj(String::valueOf).toList();
        for (Set<String> reporterIds : Sets.powerSet(Sets.difference(Set.copyOf(voterIds), Set.of(selfId)))) {
            assertThat(ElectionRule.intersectsEveryMajority(voterIds, selfId, Sets.union(reporterIds, Set.of("other"))))
                    .isEqualTo(reporterIds.size() >= requiredCount);
        }
    }

    @Test
    void floorRefusesStaleLogsAndForgottenTerms() {
        RaftPosition floor = ElectionRule.mergePositions(List.of(createPosition(7, 3, 90), createPosition(5, 4, 20)));
        assertThat(floor).isEqualTo(createPosition(7, 4, 20));
        assertThat(ElectionRule.allowsVote(floor, createPosition(8, 4, 20), false))
                .isTrue();
        assertThat(ElectionRule.allowsVote(floor, createPosition(8, 4, 19), false))
                .isFalse();
        assertThat(ElectionRule.allowsVote(floor, createPosition(8, 3, 90), true))
                .isFalse();
        assertThat(ElectionRule.allowsVote(floor, createPosition(7, 4, 20), false))
                .isFalse();
        assertThat(ElectionRule.allowsVote(floor, createPosition(5, 4, 20), true))
                .isTrue();
        assertThat(ElectionRule.allowsLeader(floor, 6)).isFalse();
        assertThat(ElectionRule.allowsLeader(floor, 7)).isTrue();
    }
}
