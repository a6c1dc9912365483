package dev.cordon.coordinator.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeadershipCheckTest {
    @Test
    void eachRoundNeedsAMajorityOfItsOwnAndWaitsForNoSilentMember() {
        Map<String, CompletableFuture<Long>> termsByMember = new ConcurrentHashMap<>();
        PeerProber prober = (id, _) -> Optional.of(CoordinatorState.newBuilder()
                .setFloor(RaftPosition.getDefaultInstance())
                .setKnownPosition(
                        RaftPosition.newBuilder().setTerm(termsByMember.get(id).join()))
                .build());
        LeadershipCheck check = new LeadershipCheck(
                "self",
                prober,
                () -> 7,
                () -> CoordinatorState.newBuilder()
                        .addAllVoterIds(List.of("self", "a", "b"))
                        .build());
        CompletableFuture<Long> silence = new CompletableFuture<>();

        termsByMember.putAll(Map.of("a", completedFuture(7L), "b", silence));
        assertThat(check.confirmLeadingTerm().join()).isEqualTo(7);
        termsByMember.putAll(Map.of("a", silence, "b", completedFuture(7L)));
        assertThat(check.confirmLeadingTerm().join()).isEqualTo(7);
        termsByMember.putAll(Map.of("a", completedFuture(7L), "b", completedFuture(8L)));
        assertThat(check.confirmLeadingTerm().join()).isEqualTo(7);
        termsByMember.put("a", completedFuture(8L));
        assertThat(check.confirmLeadingTerm().join()).isNegative();
        silence.complete(7L);
    }

    @Test
    void closedLogLeavesTheTermUnconfirmed() {
        AtomicBoolean isClosed = new AtomicBoolean(true);
        LeadershipCheck check = new LeadershipCheck("self", (_, _) -> Optional.empty(), () -> 7, () -> {
            if (isClosed.get()) {
                throw new IllegalStateException("The log is closed");
            }
            return CoordinatorState.newBuilder().addVoterIds("self").build();
        });

        assertThat(check.confirmLeadingTerm().join()).isNegative();
        isClosed.set(false);
        assertThat(check.confirmLeadingTerm().join()).isEqualTo(7);
    }
}
