package dev.cordon.client.submit;

import dev.cordon.client.driver.Driver;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.DriverStates;
import dev.cordon.protocol.run.Run;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The command's side of one call of a driver. In a run it precedes each change that the call makes: classifies it, applies
 * the {@link ResumeRule}, and has it recorded. Thread-safe.
 */
final class CallMonitor implements CallSupervisor {
    /** Shorter than the start of another command, so a driver's loop of statements need not ask each time. */
    private static final long OWNERSHIP_CHECK_INTERVAL_NANOS = 200_000_000;

    private final ClusterRunner runner;
    private final Driver driver;

    private final CatalogClient catalog;
    private final ResumeRule rule;
    private final CallRecorder recorder;
    private final long upstreamJobId;

    /** Within the interval after it, the call's first effect is recorded. */
    private volatile long ownershipCheckNanos = System.nanoTime() - OWNERSHIP_CHECK_INTERVAL_NANOS;

    private volatile @Nullable IOException failure;

    private interface Check {
        void run() throws IOException;
    }

    CallMonitor(ClusterRunner runner, Driver driver) throws IOException {
        this.runner = runner;
        this.driver = driver;

        catalog = runner.getCluster().getStorage().catalog();
        rule = new ResumeRule(runner, driver);
        recorder = new CallRecorder(runner.getJournal(), driver.name());
        upstreamJobId = runner.getUpstreamJobId(driver);
        if (runner.getOptions().mode() == RunOptions.Mode.RESUME) {
            recorder.recordStart();
        }
    }

    @Override
    public void onReport(JobReport report, boolean isSubmission) {
        if (isSubmission) {
            runner.getEarlierJobs().recordAdoption(report.getId());
        }
        runner.recordJob(report);
        runner.getListener().onReport(driver, report);
    }

    @Override
    public void onOtherFramework(String description) {
        runner.getListener().onOtherFramework(driver, description);
    }

    @Override
    public void onExplanation(JobSpec spec, JobExplanation explanation) {
        runner.getListener().onExplanation(driver, spec, explanation);
    }

    @Override
    public boolean isRerun() {
        return rule.isRerun();
    }

    @Override
    public String computeDriverKey() throws IOException {
        return runner.computeDriverKey(driver);
    }

    @Override
    public List<Long> listUnreusableJobIds() throws IOException {
        return runner.listUnreusableJobIds(driver);
    }

    @Override
    public void beforeExternalEffect(String effect) throws IOException {
        runCheck(() -> {
            rule.checkExternalEffect(effect);
            long nowNanos = System.nanoTime();
            if (nowNanos - ownershipCheckNanos >= OWNERSHIP_CHECK_INTERVAL_NANOS) {

                rule.checkRunningJobs(recorder.getCall());
                // The catalog cannot refuse a change of another system, but it refuses this update after a takeover.
                catalog.updateRun(Run.newBuilder()
                        .setId(runner.getOptions().runId())
                        .setClientId(runner.getClient().getClientId())
                        .build());
                recorder.recordEffect(effect);
                ownershipCheckNanos = nowNanos;
            }
        });
    }

    @Override
    public void beforeChange(String effect, String path) throws IOException {
        runCheck(() -> {
            rule.checkRunningJobs(recorder.getCall());
            recorder.recordChange(effect, path);
        });
    }

    @Override
    public void beforeDeletion(String path) throws IOException {
        runCheck(() -> {
            rule.checkRunningJobs(recorder.getCall());
            recorder.recordDeletion(path);
        });
    }

    @Override
    public void recordOutput(String path) {
        recorder.addJobChange(DriverCall.newBuilder().addOutputPaths(path).build());
    }

    @Override
    public void beforeResumedSubmission(
            String stageName, String outputPath, List<String> inputPaths, List<String> originalPaths)
            throws IOException {
        runCheck(() -> {
            rule.checkRunningJobs(recorder.getCall());
            rule.checkJobOutput(stageName, outputPath, inputPaths);
            rule.checkJobInput(outputPath, originalPaths);
        });
    }

    /** A driver may catch a refusal, or the failure to write a record, so that prevents all of its later changes too. */
    private void runCheck(Check check) throws IOException {
        rethrowFailure();
        try {
            check.run();
        } catch (IOException e) {
            failure = e;
            throw e;
        }
    }

    @Override
    public void rethrowFailure() throws IOException {
        if (failure instanceof IOException earlier) {
            throw new IOException(earlier.getMessage(), earlier);
        }
    }

    @Override
    public void recordEnd(boolean hasSucceeded, List<JobReport> jobs, DriverStates observed) throws IOException {
        List<String> taskChangedPaths = new ArrayList<>();
        for (JobReport job : jobs) {
            DriverCall change = EarlierJobs.describeJob(job, catalog);
            recorder.addJobChange(change);
            if (!change.getEffect().isEmpty()) {
                taskChangedPaths.addAll(change.getChangedPathsList());
            }
        }
        DriverStates.Builder states =
                observed.toBuilder().setDriverKey(computeDriverKey()).setUpstreamJobId(upstreamJobId);
        // The driver has listed its input before its own tasks changed that.
        states.putAllClusterStates(readAncestorStates(taskChangedPaths, states::containsClusterStates));
        if (!driver.upstreamNames().isEmpty()) {
            states.putAllParentStates(
                    readAncestorStates(recorder.getCall().getChangedPathsList(), runner::isListingKey));
        }
        runner.addListingKeys(states.getClusterStatesMap().keySet());
        recorder.recordEnd(hasSucceeded, states.build());
    }

    /** The current states of the selected listings and trees that contain one of {@code paths}, by key. */
    private Map<String, String> readAncestorStates(List<String> paths, Predicate<String> isSelectedKey)
            throws IOException {
        Set<String> keys = paths.stream()
                .flatMap(path -> PathTrees.listAncestors(path).stream().skip(1))
                .flatMap(parent -> Stream.of(PathDepth.PATH_DEPTH_LISTING, PathDepth.PATH_DEPTH_TREE)
                        .map(depth -> DriverInputs.createKey(parent, depth)))
                .filter(isSelectedKey)
                .collect(Collectors.toSet());
        Map<String, String> statesByKey = new HashMap<>();
        for (String key : keys) {
            statesByKey.put(key, DriverInputs.readState(catalog, key));
        }
        return statesByKey;
    }
}
