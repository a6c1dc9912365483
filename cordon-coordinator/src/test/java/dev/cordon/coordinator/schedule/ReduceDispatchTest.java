package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.job.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a night on many trusted workers, in simulated time. */
class ReduceDispatchTest {
    private static final int WORKER_COUNT = 24;
    private static final int BLOCK_COUNT = 240;

    @Test
    void replayCallsOnlyTheStoresThatHoldItsSplit() {
        Simulation simulation = createSimulation(1);
        simulation.replayedSplitCount = BLOCK_COUNT / 2;
        simulation.addJob(createJob(0.01, 0.01, 1), Placement.PLACEMENT_AUTO, 0, "night");

        simulation.runToEnd(100);

        assertThat(simulation.replayCount).isEqualTo(simulation.replayedSplitCount);
        assertThat(simulation.traceCallCount).isLessThanOrEqualTo(WORKER_COUNT + BLOCK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void largePartitionsAmongSmallOnesLeaveNoWorkerIdleAtTheEnd(long seed) {
        Simulation simulation = createSimulation(seed);
        simulation.ranges.isEnabled = true;
        double workSeconds = 0;
        for (int index = 0; index < 60; index++) {
            JobModel job = index % 5 == 0 ? createJob(0.002, 1.5 + index / 10.0, 4) : createJob(0.002, 0.02, 2);
            simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night");
            workSeconds += job.mapSeconds() * BLOCK_COUNT + job.reduceSeconds() * job.partitionCount();
        }

        double makespanSeconds = simulation.runToEnd(100);

        assertThat(makespanSeconds).isLessThan(1.15 * workSeconds / WORKER_COUNT);
    }

    private static Simulation createSimulation(long seed) {
        return new Simulation(seed, new Simulation.Setup(WORKER_COUNT, 1, 1, 1, 2e9, BLOCK_COUNT));
    }

    private static JobModel createJob(double mapSeconds, double reduceSeconds, int partitionCount) {
        return new JobModel(JobModel.Kind.TRUSTED_ONLY, mapSeconds, 0, _ -> 0, reduceSeconds, partitionCount);
    }
}
