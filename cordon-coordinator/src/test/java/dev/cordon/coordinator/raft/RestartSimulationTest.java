package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The restart rule under seeded kills, power losses, partitions and old disks. {@code -Dcordon.seeds=N} is the long form. */
class RestartSimulationTest {
    private static final int FAULT_TICKS = 600;
    /** About 25 election timeouts. */
    private static final int RECOVERY_TICKS = 400;

    @ParameterizedTest(name = "memberCount={0}")
    @ValueSource(ints = {3, 5})
    void noAcknowledgedEntryIsLostAndALeaderIsElectedOnceFaultsStop(int memberCount) {
        List<Outcome> outcomes = runSeeds(Long.getLong("cordon.seeds", 300), seed -> runSeed(seed, memberCount));
        assertThat(outcomes).anyMatch(Outcome::hasAbsence).anyMatch(Outcome::hasStoppedMember);
    }

    @ParameterizedTest(name = "memberCount={0}")
    @ValueSource(ints = {3, 5})
    void restartOfAllMembersDoesNotWaitForAHostThatWasLostEarlier(int memberCount) {
        runSeeds(Long.getLong("cordon.seeds", 100), seed -> {
            SimulatedGroup group = runSeed(seed, memberCount);
            group.startAllMembers();
            runRecoveryTicks(group);
            group.disconnectHost();
            runRecoveryTicks(group);
            group.restartRunningMembers();
            assertRecovery(group);
            return group;
        });
    }

    private record Outcome(boolean hasAbsence, boolean hasStoppedMember) {}

    private static List<Outcome> runSeeds(long seedCount, LongFunction<SimulatedGroup> scenario) {
        return LongStream.range(0, seedCount)
                .parallel()
                .mapToObj(seed -> {
                    try {
                        SimulatedGroup group = scenario.apply(seed);
                        return new Outcome(group.absenceCount > 0, group.hasStoppedMember());
                    } catch (AssertionError | RuntimeException e) {
                        throw new AssertionError("seed " + seed + " failed", e);
                    }
                })
                .toList();
    }

    @Test
    void voteFromAnOldDiskIsCaught() {
        assertThatThrownBy(() -> LongStream.range(0, 300).forEach(seed -> injectFaults(seed, 3, true)))
                .hasMessageMatching("(?s).*(acknowledged entry|earlier leader).*");
    }

    private static SimulatedGroup injectFaults(long seed, int memberCount, boolean trustsDisks) {
        SimulatedGroup group = new SimulatedGroup(seed, memberCount, trustsDisks);
        int meanGapTicks = group.random.nextInt(2, 30);
        for (int tick = 0; tick < FAULT_TICKS; tick++) {
            if (group.random.nextInt(meanGapTicks) == 0) {
                group.injectFault();
            }
            group.runTick();
        }
        return group;
    }

    private static SimulatedGroup runSeed(long seed, int memberCount) {
        SimulatedGroup group = injectFaults(seed, memberCount, false);
        group.endFaults();
        assertRecovery(group);
        return group;
    }

    private static void runRecoveryTicks(SimulatedGroup group) {
        for (int tick = 0; tick < RECOVERY_TICKS; tick++) {
            group.runTick();
        }
    }

    private static void assertRecovery(SimulatedGroup group) {
        int entryCount = group.getCommittedCount();
        for (int tick = 0; tick < RECOVERY_TICKS && !group.hasRecovered(entryCount); tick++) {
            group.runTick();
        }
        assertThat(group.hasRecovered(entryCount))
                .as("whether a leader has committed a new entry on every member")
                .isTrue();
    }
}
