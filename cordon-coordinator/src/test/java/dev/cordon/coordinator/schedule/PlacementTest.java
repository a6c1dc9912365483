package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler's decisions, judged by makespans in simulated time. */
class PlacementTest {
    private static final int BLOCK_COUNT = 200;
    private static final JobModel TEXT = JobModel.createOffloadable(0.2, 0.012, 1_000);
    private static final JobModel ROLLUP = JobModel.createOffloadable(0.005, 0.0005, 1_000);
    private static final JobModel PER_KEY = JobModel.createOffloadable(0.015, 0.004, 300_000);
    private static final JobModel NO_SAVING = JobModel.createOffloadable(0.015, 0.02, 100_000);
    private static final JobModel MERGEABLE =
            JobModel.createOffloadable(0.05, 0.03, 600_000).withMergedShare(0.125);
    private static final List<JobModel> NIGHT = createNight();

    @ParameterizedTest
    @ValueSource(doubles = {1e6, 3.6e6, 58e6, 2e9})
    void hybridIsNeverSlowerThanTrustedOnly(double linkBitsPerSecond) {
        for (List<JobModel> jobs : List.of(
                List.of(TEXT),
                List.of(ROLLUP),
                List.of(PER_KEY),
                List.of(NO_SAVING),
                NIGHT,
                List.of(MERGEABLE),
                List.of(MERGEABLE.withMergedShare(0.99)),
                Collections.nCopies(20, MERGEABLE))) {
            double trustedOnly = run(jobs, Placement.PLACEMENT_TRUSTED, linkBitsPerSecond, _ -> {});
            double hybrid = run(jobs, Placement.PLACEMENT_AUTO, linkBitsPerSecond, _ -> {});
            assertThat(hybrid).isLessThan(Math.max(trustedOnly * 1.05, trustedOnly + 1));
        }
    }

    @Test
    void nightOnTightLinkIsNearItsOptimum() {
        // The optimum offloads text jobs and rollups, and keeps the rest on the two trusted cores.
        double optimum = BLOCK_COUNT * (40 * 0.012 + 60 * 0.0005 + 10 * 0.015 + 10 * 0.015) / 2;
        assertThat(run(NIGHT, Placement.PLACEMENT_AUTO, 3.6e6, _ -> {})).isLessThan(optimum * 1.15);
    }

    @ParameterizedTest
    @CsvSource({"true, -643341", "true, 0", "false, 0"})
    void wrongFirstCpuTimesDoNotSlowTheNight(boolean isTrusted, long wrongNanos) {
        List<JobModel> jobs = Collections.nCopies(20, TEXT);
        AtomicInteger sampleCount = new AtomicInteger();
        LongUnaryOperator misreport = nanos -> sampleCount.incrementAndGet() <= 2 * jobs.size() ? wrongNanos : nanos;
        double seconds = run(jobs, Placement.PLACEMENT_AUTO, 2e9, simulation -> {
            if (isTrusted) {
                simulation.misreportTrustedNanos = misreport;
            } else {
                simulation.misreportUntrustedNanos = misreport;
            }
        });
        assertThat(seconds).isLessThan(1.25 * run(jobs, Placement.PLACEMENT_AUTO, 2e9, _ -> {}));
    }

    @Test
    void untrustedCpuTimeIsAtMostTheElapsedTime() {
        Simulation simulation = createSimulation(2e9);
        simulation.misreportUntrustedNanos = _ -> TimeUnit.DAYS.toNanos(1);
        long jobId = simulation.addJob(TEXT, Placement.PLACEMENT_AUTO, 0, "night");
        double seconds = simulation.runToEnd(10_000);
        assertThat(simulation.endedJobs.get(jobId).getCpuSecondsUntrusted()).isBetween(0.2, BLOCK_COUNT * seconds);
    }

    @Test
    void repeatedTotalsOfEndedJobsDoNotChangeTheLinkEstimate() {
        Consumer<Simulation> repeatTotals =
                simulation -> simulation.deliver(scheduler -> scheduler.onLinkBytes(1_000, 0, 1_000_000_000));
        assertThat(run(NIGHT, Placement.PLACEMENT_AUTO, 3.6e6, repeatTotals))
                .isEqualTo(run(NIGHT, Placement.PLACEMENT_AUTO, 3.6e6, simulation -> simulation.deliver(_ -> {})));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void placementAdaptsWithinAJob(boolean uniqueKeysFirst) {
        JobModel changing = new JobModel(
                JobModel.Kind.OFFLOADABLE,
                0.5,
                0.02,
                slice -> slice < BLOCK_COUNT / 2 == uniqueKeysFirst ? 500_000 : 500,
                0.01,
                1);
        double trustedOnly = run(List.of(changing), Placement.PLACEMENT_TRUSTED, 3.6e6, _ -> {});
        assertThat(run(List.of(changing), Placement.PLACEMENT_AUTO, 3.6e6, _ -> {}))
                .isLessThan(trustedOnly * 0.7);
    }

    /** The text jobs' results always wait for the trusted pool, so it has no idle time in which to measure. */
    @Test
    void jobThatGainsNothingStopsLeavingABusyPool() {
        Simulation simulation = createSimulation(2e9);
        Collections.nCopies(10, JobModel.createOffloadable(0.2, 0.04, 1_000))
                .forEach(job -> simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night"));
        long jobId =
                simulation.addJob(JobModel.createOffloadable(0.02, 0.05, 1_000), Placement.PLACEMENT_AUTO, 0, "night");
        simulation.runToEnd(10_000);

        assertThat(simulation.endedJobs.get(jobId).getRowsMappedUntrusted()).isLessThan(BLOCK_COUNT / 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"OFFLOADABLE", "TRUSTED_ONLY"})
    void serialReduceStageOverlapsOtherJobs(JobModel.Kind kind) {
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 4, 2, 52, 2e9, BLOCK_COUNT));
        JobModel serial = new JobModel(kind, 0.1, 0.04, _ -> 1_000, 60, 1);
        simulation.ranges.isEnabled = true;
        simulation.ranges.serialModels = Set.of(serial);
        Collections.nCopies(100, JobModel.createOffloadable(0.2, 0.04, 1_000))
                .forEach(job -> simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night"));
        Collections.nCopies(3, serial).forEach(job -> simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night"));
        double serialSeconds = BLOCK_COUNT * (kind.mayLeave() ? 0.04 : 0.1) + serial.reduceSeconds();
        double optimum = (BLOCK_COUNT * 100 * 0.04 + 3 * serialSeconds) / 8;
        assertThat(simulation.runToEnd(10_000)).isLessThan(optimum * 1.15);
    }

    /** Some of the cheap jobs save just enough to leave, and others just too little. */
    @Test
    void cheapJobsShareTheTasksOfOthers() {
        int blockCount = 1000;
        Simulation simulation = new Simulation(1, new Simulation.Setup(5, 1, 1, 60, 2e9, blockCount));
        for (int index = 0; index < 90; index++) {
            JobModel job = index % 3 == 0
                    ? JobModel.createOffloadable(0.04, 0.003, 1_000)
                    : JobModel.createOffloadable(0.0005, 0.0002 + index * 4e-6, 1_000);
            simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night");
        }
        simulation.runToEnd(10_000);

        assertThat(simulation.pool.taskCount).isLessThan(blockCount * 3 / 2);
        assertThat(simulation.endedJobs.values()).allMatch(job -> job.getRowsMappedUntrusted() > blockCount / 2);
    }

    @Test
    void jobsThatArePlannedInTurnShareTasks() {
        Simulation simulation = runSlowPlans(true);

        assertThat(simulation.pool.taskCount).isLessThan(60L * simulation.blockCount / 4);
        assertThat(simulation.endedJobs.values())
                .allMatch(job -> job.getRowsMappedUntrusted() > simulation.blockCount / 2);
    }

    @Test
    void jobsWaitForNoPlanWhileATrustedWorkerIsIdle() {
        Simulation simulation = runSlowPlans(false);

        assertThat(simulation.endedJobs.values())
                .allMatch(job -> job.getRowsMappedUntrusted() > simulation.blockCount / 2);
    }

    private static Simulation runSlowPlans(boolean usesBothWorkers) {
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 1, 1, 26, 2e9, 40));
        simulation.planSeconds = 0.2;
        simulation.hasDistinctMappers = usesBothWorkers;
        for (int index = 0; index < 60; index++) {
            simulation.addJob(JobModel.createOffloadable(0.02, 0.003, 1_000), Placement.PLACEMENT_AUTO, 1, "night");
        }
        simulation.runToEnd(10_000);
        return simulation;
    }

    @Test
    void mergingShortensANightOfManyKeys() {
        double unmerged =
                run(Collections.nCopies(20, MERGEABLE.withMergedShare(0)), Placement.PLACEMENT_AUTO, 2e8, _ -> {});
        assertThat(run(Collections.nCopies(20, MERGEABLE), Placement.PLACEMENT_AUTO, 2e8, _ -> {}))
                .isLessThan(unmerged * 0.5);
    }

    @Test
    void forcedMergeCrossesEachKeyOnce() {
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 1, 3, 8, 58e6, BLOCK_COUNT));
        long jobId = simulation.addJob(MERGEABLE, Placement.PLACEMENT_UNTRUSTED, 1, "");
        simulation.runToEnd(10_000);
        JobReport report = simulation.endedJobs.get(jobId);
        assertThat(report.getRowsMappedUntrusted()).isEqualTo(BLOCK_COUNT);
        assertThat((double) report.getLinkBytesToTrusted()).isLessThan(1.05 * 0.125 * 600_000 * BLOCK_COUNT);
    }

    @Test
    void largeMergeHoldsEveryPartialAndListsEachOnce() {
        int blockCount = 70_000;
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 4, 3, 8, 2e9, blockCount));
        JobModel model = JobModel.createOffloadable(0.005, 0.003, 4_000).withMergedShare(0.125);
        long jobId = simulation.addJob(model, Placement.PLACEMENT_UNTRUSTED, 1, "");
        simulation.runToEnd(10_000);
        assertThat(simulation.pool.merges.countReceipts()).isEqualTo(blockCount);
        assertThat(simulation.pool.merges.listedPartialCount).isEqualTo(blockCount);
        assertThat(simulation.pool.merges.readRangeCount).isGreaterThan(1);
        assertThat((double) simulation.endedJobs.get(jobId).getLinkBytesToTrusted())
                .isLessThan(1.5 * 0.125 * 4_000 * blockCount);
    }

    @Test
    void leaderFailoverKeepsFinishedWork() {
        double clean = run(NIGHT, Placement.PLACEMENT_AUTO, 58e6, _ -> {});
        assertThat(run(
                        NIGHT,
                        Placement.PLACEMENT_AUTO,
                        58e6,
                        night -> night.clock.schedule(clean / 2, night::failOver)))
                .isLessThan(clean + 10);
    }

    @Test
    void resultLimitsDoNotFollowWithheldSizes() {
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 1, 1, 26, 58e6, BLOCK_COUNT, 100_000));
        simulation.addJob(TEXT, Placement.PLACEMENT_AUTO, 0, "night");
        simulation.runToEnd(10_000);

        // Before and after the first result, and all results have one size.
        assertThat(simulation.pool.disclosedResultLimits).hasSize(2);
    }

    @Test
    void untrustedTaskIdsDoNotCountTrustedTasks() {
        Simulation simulation = new Simulation(1, new Simulation.Setup(2, 1, 3, 8, 58e6, BLOCK_COUNT));
        simulation.addJob(MERGEABLE, Placement.PLACEMENT_UNTRUSTED, 1, "");
        simulation.addJob(ROLLUP, Placement.PLACEMENT_TRUSTED, 1, "");
        simulation.runToEnd(10_000);

        assertThat(simulation.pool.taskCount).isGreaterThan(BLOCK_COUNT);
        assertThat(simulation.pool.disclosedIds.last() - simulation.pool.disclosedIds.first() + 1)
                .isEqualTo(simulation.pool.taskCount);
    }

    @Test
    void smallJobPassesARunningNight() {
        Simulation simulation = createSimulation(58e6);
        NIGHT.forEach(job -> simulation.addJob(job, Placement.PLACEMENT_AUTO, 0, "night"));
        long jobId = simulation.addJob(ROLLUP, Placement.PLACEMENT_AUTO, 10, "");
        double makespan = simulation.runToEnd(10_000);
        assertThat(simulation.endedJobs.get(jobId).getElapsedSeconds()).isLessThan(makespan / 4);
    }

    private static double run(
            List<JobModel> jobs, Placement placement, double linkBitsPerSecond, Consumer<Simulation> faults) {
        Simulation simulation = createSimulation(linkBitsPerSecond);
        jobs.forEach(job -> simulation.addJob(job, placement, 0, "night"));
        faults.accept(simulation);
        return simulation.runToEnd(10_000);
    }

    private static Simulation createSimulation(double linkBitsPerSecond) {
        return new Simulation(1, new Simulation.Setup(2, 1, 1, 26, linkBitsPerSecond, BLOCK_COUNT));
    }

    private static List<JobModel> createNight() {
        List<JobModel> jobs = new ArrayList<>(Collections.nCopies(40, TEXT));
        jobs.addAll(Collections.nCopies(60, ROLLUP));
        jobs.addAll(Collections.nCopies(10, PER_KEY));
        jobs.addAll(Collections.nCopies(10, NO_SAVING));
        return jobs;
    }
}
