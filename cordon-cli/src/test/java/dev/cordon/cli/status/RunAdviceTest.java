package dev.cordon.cli.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.PoolCapacity;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.Run;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The critical path, the savings and the forecast. */
class RunAdviceTest {
    private final Run.Builder run = Run.newBuilder();

    @Test
    void criticalPathFollowsStagesAndTheDependencyThatEndedLast() {
        addDriver("short");
        addDriver("chain");
        addDriver("unrelated");
        addDriver("no-job", "chain");
        addDriver("report", "short", "no-job");
        RunSummary summary = createSummary(
                createJob(1, "short/1", 0, 5),
                createJob(2, "chain/1", 0, 10),
                createJob(3, "unrelated/1", 0, 29),
                createJob(4, "chain/2", 11, 9),
                createJob(5, "report/1", 30, 10));

        assertThat(CriticalPath.listJobs(summary)).extracting(JobReport::getId).containsExactly(2L, 4L, 5L);
    }

    @Test
    void savingExcludesTheWorkThatOffloadedJobsLeaveInside() {
        JobTotals totals = new JobTotals(List.of(
                createOffloadedJob()
                        .setCpuSecondsTrustedMap(200)
                        .setCpuSecondsTrusted(250)
                        .build(),
                JobReport.newBuilder()
                        .setRowsMappedTrusted(10)
                        .setCpuSecondsTrusted(60)
                        .setCpuSecondsTrustedMap(50)
                        .addPlacementReasons("it keeps state")
                        .build()));

        assertThat(totals.rankTrustedCosts())
                .extracting(JobTotals.TrustedCost::cpuSeconds, JobTotals.TrustedCost::savableSeconds)
                .containsExactly(tuple(250.0, 0.0), tuple(60.0, 40.0));
    }

    @Test
    void forecastSharesMovableWorkBetweenThePoolsUntilTheTrustedPoolLimits() {
        addDriver("night");
        run.setDeadlineMillis(200_000);
        RunSummary summary = createSummary(createOffloadedJob());
        PoolForecast forecast = PoolForecast.fitRun(summary).orElseThrow();

        assertThat(forecast.forecastSeconds(0)).isCloseTo(500, within(1e-6));
        assertThat(forecast.forecastSeconds(8)).isCloseTo(100, within(1e-6));
        assertThat(forecast.forecastSeconds(1000)).isCloseTo(50, within(1e-6));
        assertThat(forecast.findThreadCount(49)).isEmpty();
        assertThat(new RunText(summary, ZoneOffset.UTC).describeForecast())
                .endsWith("More than 18 gain nothing. The deadline needs 3, which is 38% of this run's machines.");
    }

    @Test
    void fullLinkMakesFurtherThreadsUseless() {
        addDriver("night");
        JobReport.Builder job = createOffloadedJob().setLinkBytesToTrusted(2_000);
        job.getCapacityBuilder().setLinkBytesPerSecond(10);
        PoolForecast forecast = PoolForecast.fitRun(createSummary(job)).orElseThrow();

        assertThat(forecast.getUsefulThreadCount()).isEqualTo(4);
        assertThat(forecast.forecastSeconds(4)).isEqualTo(forecast.forecastSeconds(80));
    }

    @Test
    void resumedRunAndEarlierReleasesReportHaveNoForecast() {
        addDriver("night");
        assertThat(PoolForecast.fitRun(createSummary(createOffloadedJob().clearCapacity())))
                .isEmpty();
        run.setResumedMillis(1);
        assertThat(PoolForecast.fitRun(createSummary(createOffloadedJob()))).isEmpty();
    }

    /** Of its trusted CPU time, half is for rows that could have left. */
    private static JobReport.Builder createOffloadedJob() {
        return createJob(1, "night/1", 0, 100)
                .setRowsMappedUntrusted(800)
                .setCpuSecondsUntrusted(800)
                .setRowsMappedTrusted(110)
                .setRowsDeferred(10)
                .setCpuSecondsTrustedMap(150)
                .setCpuSecondsTrusted(200)
                .setCapacity(PoolCapacity.newBuilder().setTrustedThreads(2).setUntrustedThreads(8));
    }

    private static JobReport.Builder createJob(long id, String stageName, int startSeconds, int elapsedSeconds) {
        return JobReport.newBuilder()
                .setId(id)
                .setStageName(stageName)
                .setState(JobState.JOB_STATE_SUCCEEDED)
                .setSubmittedMillis(startSeconds * 1_000L)
                .setElapsedSeconds(elapsedSeconds);
    }

    private void addDriver(String name, String... dependencyNames) {
        run.addDriversBuilder()
                .setName(name)
                .addAllAfter(List.of(dependencyNames))
                .setState(DriverState.DRIVER_STATE_SUCCEEDED);
    }

    private RunSummary createSummary(JobReport.Builder... jobs) {
        return new RunSummary(
                run.build(), Stream.of(jobs).map(JobReport.Builder::build).toList(), false, Instant.ofEpochSecond(999));
    }
}
