package dev.cordon.cli.status;

import static dev.cordon.protocol.run.DriverState.DRIVER_STATE_FAILED;
import static dev.cordon.protocol.run.DriverState.DRIVER_STATE_RUNNING;
import static dev.cordon.protocol.run.DriverState.DRIVER_STATE_SUCCEEDED;
import static dev.cordon.protocol.run.DriverState.DRIVER_STATE_WAITING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.cordon.cli.status.RunSummary.State;
import dev.cordon.cli.status.RunSummary.Verdict;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobReports;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.run.Runs;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunSummaryTest {
    private static final long NOW_MILLIS = 1_000_000;
    private static final long DEADLINE_MILLIS = NOW_MILLIS + 60_000;

    @Test
    void runIsOnTimeOnlyWhenTheProjectionCoversEveryDriver() {
        assertSummary(createRun(DRIVER_STATE_RUNNING), createJob(10), State.RUNNING, Verdict.ON_TIME);
        assertSummary(createRun(DRIVER_STATE_RUNNING), createJob(61), State.RUNNING, Verdict.LATE);
        for (DriverState other : List.of(DRIVER_STATE_WAITING, DRIVER_STATE_RUNNING, DRIVER_STATE_FAILED)) {
            assertSummary(createRun(DRIVER_STATE_RUNNING, other), createJob(10), State.RUNNING, Verdict.UNKNOWN);
        }
    }

    @Test
    void runWhoseJobsAllWaitIsBlocked() {
        assertSummary(
                createRun(DRIVER_STATE_RUNNING),
                createJob(0).setWaitingReason("no replica"),
                State.BLOCKED,
                Verdict.UNKNOWN);
    }

    @Test
    void runWithoutHeartbeatsIsInterrupted() {
        Run.Builder run = createRun(DRIVER_STATE_RUNNING).setSilentMillis(31_000);
        assertSummary(run, createJob(10), State.INTERRUPTED, Verdict.UNKNOWN);
    }

    @Test
    void onlyASuccessfulRunStaysOnTimeAfterItsDeadline() {
        JobReport.Builder job =
                createJob(0).setState(JobState.JOB_STATE_SUCCEEDED).setElapsedSeconds(1);
        assertSummary(
                createRun(DRIVER_STATE_SUCCEEDED).setDeadlineMillis(2_000), job, State.SUCCEEDED, Verdict.ON_TIME);
        assertSummary(createRun(DRIVER_STATE_SUCCEEDED).setDeadlineMillis(500), job, State.SUCCEEDED, Verdict.LATE);
        assertSummary(
                createRun(DRIVER_STATE_SUCCEEDED, DRIVER_STATE_FAILED).setDeadlineMillis(2_000),
                job,
                State.FAILED,
                Verdict.LATE);
    }

    @Test
    void runIsLateIfItsDriversSucceededAfterTheDeadlineAlthoughItsJobsDidBefore() {
        JobReport.Builder job =
                createJob(0).setState(JobState.JOB_STATE_SUCCEEDED).setElapsedSeconds(1);
        assertSummary(
                createRun(DRIVER_STATE_SUCCEEDED).setDeadlineMillis(2_000).setSucceededMillis(3_000),
                job,
                State.SUCCEEDED,
                Verdict.LATE);
    }

    @Test
    void exceededProjectionIsNoEvidence() {
        assertSummary(
                createRun(DRIVER_STATE_RUNNING),
                createJob(0).setProjectionExceeded(true),
                State.RUNNING,
                Verdict.UNKNOWN);
    }

    @Test
    void failedJobOfARunningDriverPutsTheRunAtRiskUntilItIsResumed() {
        List<JobReport> jobs = List.of(
                createJob(0)
                        .setState(JobState.JOB_STATE_FAILED)
                        .setSubmittedMillis(5)
                        .build(),
                createJob(10).build());
        Instant now = Instant.ofEpochMilli(NOW_MILLIS);
        Run.Builder run = createRun(DRIVER_STATE_RUNNING);
        assertThat(new RunText(new RunSummary(run.build(), jobs, false, now), ZoneOffset.UTC).describeVerdict())
                .isEqualTo("AT RISK");
        assertThat(new RunSummary(run.setResumedMillis(6).build(), jobs, false, now).getVerdict())
                .isEqualTo(Verdict.ON_TIME);
    }

    @Test
    void driverThatOutlivesItsFailedJobCountsAsFailedWithThatJobsCause() {
        JobReport job = createJob(0)
                .setId(7)
                .setState(JobState.JOB_STATE_FAILED)
                .setFailure("no such column")
                .build();
        RunSummary summary = new RunSummary(
                createRun(DRIVER_STATE_RUNNING).build(), List.of(job), false, Instant.ofEpochMilli(NOW_MILLIS));

        assertThat(summary.getState()).isEqualTo(State.RUNNING);
        assertThat(new RunText(summary, ZoneOffset.UTC).describeProgress()).isEqualTo("0 of 1 done, 1 failed");
        assertThat(summary.listDrivers(DRIVER_STATE_FAILED).getFirst().getFailure())
                .endsWith("job 7 has failed: no such column");
    }

    @Test
    void laterBatchDoesNotHideTheActiveRun() {
        Runs runs = Runs.newBuilder()
                .setNowMillis(NOW_MILLIS)
                .addRuns(createRun(DRIVER_STATE_RUNNING).setId("night"))
                .addRuns(createRun(DRIVER_STATE_SUCCEEDED).setId("ad-hoc").setStartedMillis(1))
                .build();
        assertThat(RunHistory.createHistory(runs, JobReports.getDefaultInstance(), false)
                        .findDefaultRun()
                        .map(RunSummary::getId))
                .contains("night");
    }

    @Test
    void ranksReasonsByTheSumOfTheirJobs() {
        JobTotals totals = new JobTotals(List.of(
                createCostlyJob(3, "it reads the clock (org.example.A.map, line 7)"),
                createCostlyJob(5, "it keeps state (org.example.B)"),
                createCostlyJob(4, "it reads the clock (org.example.C$Inner.setup, line 12)")));
        assertThat(totals.rankTrustedCosts())
                .extracting(JobTotals.TrustedCost::reason, JobTotals.TrustedCost::cpuSeconds)
                .containsExactly(tuple("it reads the clock", 7.0), tuple("it keeps state", 5.0));
    }

    private static void assertSummary(Run.Builder run, JobReport.Builder job, State state, Verdict verdict) {
        RunSummary summary = new RunSummary(run.build(), List.of(job.build()), false, Instant.ofEpochMilli(NOW_MILLIS));
        assertThat(summary.getState()).isEqualTo(state);
        assertThat(summary.getVerdict()).isEqualTo(verdict);
    }

    private static Run.Builder createRun(DriverState... states) {
        Run.Builder run = Run.newBuilder().setUpdatedMillis(NOW_MILLIS).setDeadlineMillis(DEADLINE_MILLIS);
        for (int index = 0; index < states.length; index++) {
            run.addDriversBuilder().setName("driver/" + index).setState(states[index]);
        }
        return run;
    }

    private static JobReport.Builder createJob(double remainingSeconds) {
        return JobReport.newBuilder().setStageName("driver/0/1").setProjectedRemainingSeconds(remainingSeconds);
    }

    private static JobReport createCostlyJob(double cpuSeconds, String reason) {
        return JobReport.newBuilder()
                .setCpuSecondsTrusted(cpuSeconds)
                .addPlacementReasons(reason)
                .build();
    }
}
