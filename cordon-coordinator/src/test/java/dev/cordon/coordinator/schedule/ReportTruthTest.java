package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a report says about rows that stayed inside, and about its projection. */
class ReportTruthTest {
    private static final JobModel TEXT = JobModel.createOffloadable(0.2, 0.012, 1_000);

    private final Simulation simulation = new Simulation(1, new Simulation.Setup(2, 1, 1, 4, 58e6, 20));

    @Test
    void trustedPlacementIsAReason() {
        assertThat(runJob(Placement.PLACEMENT_TRUSTED).getPlacementReasonsList())
                .singleElement()
                .asString()
                .contains("--placement trusted");
    }

    @Test
    void unreachablePoolIsNotBlamedOnUploads() {
        simulation.pool.loseGroup(0, 10_000);
        assertThat(runJob(Placement.PLACEMENT_AUTO).getPlacementReasonsList())
                .singleElement()
                .asString()
                .contains("the link is down");
    }

    @Test
    void tasksThatThePoolGivesUpAreAReason() {
        simulation.clock.repeat(
                0.01,
                () -> simulation.deliver(
                        scheduler -> List.copyOf(simulation.pool.disclosedIds).forEach(scheduler::onTaskFailed)));
        assertThat(runJob(Placement.PLACEMENT_UNTRUSTED).getPlacementReasonsList())
                .anyMatch(reason -> reason.contains("failed or refused"));
    }

    @Test
    void longTaskExceedsTheProjection() {
        long jobId = simulation.addJob(
                new JobModel(JobModel.Kind.TRUSTED_ONLY, 0.01, 0, _ -> 0, 48, 1), Placement.PLACEMENT_AUTO, 0, "night");
        simulation.runUntil(20);
        List<JobReport> reports = new ArrayList<>();
        simulation.deliver(scheduler -> reports.add(
                scheduler.getLiveReport(JobReport.newBuilder().setId(jobId).build())));
        assertThat(reports.getFirst().getProjectionExceeded()).isTrue();
    }

    private JobReport runJob(Placement placement) {
        long jobId = simulation.addJob(TEXT, placement, 1, "night");
        simulation.runToEnd(1_000);
        return simulation.endedJobs.get(jobId);
    }
}
