package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.CoordinatorState;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeadershipCheckTest {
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
