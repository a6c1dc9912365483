package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathTrees.isWithin;

import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.DriverStates;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether a resume calls one driver. It never interprets an effect: a driver that has had one is skipped if it has
 * succeeded and is known to be unchanged, and is otherwise refused, unless {@link ResumeOptions} name it.
 */
public final class ResumeRule {
    private final ClusterRunner runner;
    private final Driver driver;
    private final EarlierJobs earlierJobs;

    ResumeRule(ClusterRunner runner, Driver driver) {
        this.runner = runner;
        this.driver = driver;
        earlierJobs = runner.getEarlierJobs();
    }

    boolean isRerun() {
        return runner.getResumeOptions().rerunNames().contains(driver.name());
    }

    /** Returns why the driver is not called, or nothing if it is. Throws the refusal. */
    Optional<String> findSkipReason() throws IOException {
        if (runner.getResumeOptions().skippedNames().contains(driver.name())) {
            for (JobReport job : waitForEarlierJobs(_ -> true)) {
                if (job.getState() != JobState.JOB_STATE_SUCCEEDED) {
                    throw new IOException(
                            "Its job %d, which was still running, has not succeeded".formatted(job.getId()));
                }
            }
            return Optional.of("left out by --skip");
        }
        if (isRerun()) {
            // The driver may delete what such a job is still writing.
            waitForEarlierJobs(job -> !job.getSideEffectFree());
            return Optional.empty();
        }
        earlierJobs.pollJobs(this::isSelfOrDownstream);
        RunRecords records = runner.readRecords();
        Optional<String> effect = findEffect(records);
        if (!(records.findLastCall(driver.name()).orElse(null) instanceof DriverCall call && call.getSucceeded())) {
            if (effect.isPresent()) {
                throw createRefusal(effect.get() + ", and is not known to have succeeded");
            }
            return Optional.empty();
        }
        DriverStates states = RunRecords.readStates(call);
        if (effect.isPresent()) {
            if (findChange(records, call, states, false).orElse(null) instanceof String change) {
                throw createRefusal(effect.get() + ", and " + change + " since it succeeded");
            }
            if (states.getHasUnverifiableRead()) {
                throw createRefusal(
                        effect.get()
                                + ", and has succeeded, but what it or its tasks read outside the cluster may have changed since");
            }
            return Optional.of("skipped, since it " + effect.get() + ", has succeeded, and is unchanged");
        }
        Optional<String> laterName = records.listCalls(name -> records.isAfter(name, driver)).stream()
                .filter(later -> records.findEffect(later).isPresent())
                .map(DriverCall::getDriverName)
                .findFirst();
        if (laterName.isPresent()) {
            checkExternalInput(states, laterName.get());
        }
        // A further call could give its output new versions, and so have a later driver refused, or repeat a whole
        // chain of jobs.
        return (laterName.isPresent() || call.getJobIdsCount() > 1)
                        && !states.getHasUnverifiableRead()
                        && findChange(records, call, states, laterName.isEmpty())
                                .isEmpty()
                ? Optional.of("skipped, since it has succeeded, and is unchanged")
                : Optional.empty();
    }

    /** No record shows whether the effect of the driver {@code laterName} has removed this one's input outside the cluster. */
    private void checkExternalInput(DriverStates states, String laterName) throws IOException {
        Optional<String> input = states.getHasUnverifiableRead()
                ? Optional.of("input outside the cluster")
                : ExternalAccesses.findFileChange(states.getExternalStatesMap());
        if (input.isPresent()) {
            throw createRefusal("read %s, which driver %s may have changed later".formatted(input.get(), laterName));
        }
    }

    /** Precedes the end of a resume, which kills the jobs that no call has adopted. That would leave a load half done. */
    public static void waitForJobsWithEffects(ClusterRunner runner) throws IOException {
        EarlierJobs jobs = runner.getEarlierJobs();
        for (Driver driver : runner.getDriversByName().values()) {
            jobs.pollJobs(driver.name()::equals);
            if (!jobs.listRunningJobs(driver.name()::equals).isEmpty()
                    && runner.readRecords().findEffect(driver.name()).isPresent()) {
                new ResumeRule(runner, driver).waitForEarlierJobs(job -> !job.getSideEffectFree());
            }
        }
    }

    /** Precedes each change by the driver. A job of an earlier command may have had its first effect since the call began. */
    void checkRunningJobs(DriverCall currentCall) throws IOException {
        if (isRerun()
                || earlierJobs.listRunningJobs(this::isSelfOrDownstream).stream()
                        .allMatch(JobReport::getSideEffectFree)) {
            return;
        }
        earlierJobs.pollJobs(this::isSelfOrDownstream);
        RunRecords records = runner.readRecords();
        List<DriverCall> otherCalls = records.calls().stream()
                .filter(call -> call.getCallId() != currentCall.getCallId())
                .toList();
        if (findEffect(new RunRecords(otherCalls, records.driversByName())).orElse(null) instanceof String effect) {
            throw createRefusal(effect + ", and is not known to have succeeded");
        }
    }

    /** Precedes an {@code effect} outside the cluster, which a restore does not undo together with its record. */
    void checkExternalEffect(String effect) throws IOException {
        if (runner.getResumeOptions().precedesRecovery() && !isRerun()) {
            throw createRefusal("may have " + effect
                    + " in a call whose record was lost when the catalog was restored or recovered");
        }
    }

    /** Refuses a job that would read a result of this run that was computed from its own earlier output, as for a running total. */
    void checkJobInput(String outputPath, List<String> originalPaths) throws IOException {
        Optional<JobReport> earlierJob = earlierJobs.listJobs().stream()
                .filter(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED
                        && EarlierJobs.getDriverName(job).equals(driver.name())
                        && job.getOutputPath().equals(outputPath))
                .findFirst();
        if (isRerun() || outputPath.isEmpty() || earlierJob.isEmpty()) {
            return;
        }
        Set<String> laterOutputs = earlierJobs.listJobs().stream()
                .filter(job -> job.getId() >= earlierJob.get().getId()
                        && isSelfOrDownstream(EarlierJobs.getDriverName(job))
                        && !job.getOutputPath().isEmpty())
                .map(JobReport::getOutputPath)
                .collect(Collectors.toSet());
        for (String path : originalPaths) {
            if (isWithin(path, laterOutputs)) {
                throw createRefusal(
                        "would read " + path + ", which this run wrote after the same job had read its input");
            }
        }
    }

    /**
     * Refuses a job that would add a second result of {@code inputPaths} to that of a succeeded call with the same jar and
     * arguments, as if {@code outputPath} has the time in its name.
     */
    void checkJobOutput(String stageName, String outputPath, List<String> inputPaths) throws IOException {
        List<JobReport> ownJobs = earlierJobs.listJobs().stream()
                .filter(job -> EarlierJobs.getDriverName(job).equals(driver.name()))
                .toList();
        if (isRerun()
                || outputPath.isEmpty()
                || ownJobs.isEmpty()
                || ownJobs.stream().anyMatch(job -> job.getOutputPath().equals(outputPath))) {
            return;
        }
        Set<Long> completedJobIds = new HashSet<>();
        for (DriverCall call : runner.readRecords().listCalls(driver.name()::equals)) {
            if (call.getSucceeded()
                    && RunRecords.readStates(call).getDriverKey().equals(runner.computeDriverKey(driver))) {
                completedJobIds.addAll(call.getJobIdsList());
            }
        }
        for (JobReport job : ownJobs) {
            Set<String> inputTrees = Set.copyOf(job.getInputPathsList());
            if (completedJobIds.contains(job.getId())
                    && job.getStageName().equals(stageName)
                    && !job.getOutputPath().isEmpty()
                    && inputPaths.stream().allMatch(path -> isWithin(path, inputTrees))
                    && runner.getCluster()
                            .getStorage()
                            .catalog()
                            .findStatus(job.getOutputPath())
                            .isPresent()) {
                throw createRefusal("has succeeded, and would write %s in addition to %s, from the same input"
                        .formatted(outputPath, job.getOutputPath()));
            }
        }
    }

    private boolean isSelfOrDownstream(String driverName) {
        return driverName.equals(driver.name())
                || (runner.getDriversByName().get(driverName) instanceof Driver other
                        && other.upstreamNames().contains(driver.name()));
    }

    /** Returns the final reports of the driver's selected jobs that earlier commands have left running. */
    private List<JobReport> waitForEarlierJobs(Predicate<JobReport> isSelected) throws IOException {
        Map<Long, JobReport> reportsById = new TreeMap<>();
        for (JobReport job : earlierJobs.listRunningJobs(driver.name()::equals)) {
            if (isSelected.test(job)) {
                runner.getListener().onResumeDecision(driver, "waits for its job " + job.getId() + " to end");
                JobReport report = job;
                while (report.getState() == JobState.JOB_STATE_RUNNING) {
                    report = runner.getCluster().waitForJob(job.getId());
                }
                earlierJobs.recordJob(report);
                reportsById.put(job.getId(), report);
            }
        }
        return List.copyOf(reportsById.values());
    }

    /** Why a further call may do harm, as the predicate of a sentence about the driver. */
    private Optional<String> findEffect(RunRecords records) throws IOException {
        Optional<String> effect = records.findEffect(driver.name());
        if (effect.isPresent()) {
            return effect;
        }
        if (!runner.getJournal().isComplete()) {
            return Optional.of("belongs to a run whose records have expired or are of an earlier release");
        }
        return records.findLaterChange(
                driver,
                earlierJobs.listJobs().stream()
                        .filter(job -> EarlierJobs.getDriverName(job).equals(driver.name()))
                        .flatMap(job -> job.getInputPathsList().stream())
                        .collect(Collectors.toSet()));
    }

    /** Describes a difference from what the succeeded {@code call} used, other than the changes of the drivers after it. */
    private Optional<String> findChange(RunRecords records, DriverCall call, DriverStates states, boolean comparesDate)
            throws IOException {
        if (!states.getDriverKey().equals(runner.computeDriverKey(driver))) {
            return Optional.of("its jar, its arguments or the cluster's regional settings have changed");
        }
        if (runner.getUpstreamJobId(driver) > states.getUpstreamJobId()
                || records.listCalls(driver.upstreamNames()::contains).stream()
                        .anyMatch(upstream -> upstream.getSequence() > call.getCallId()
                                && !upstream.getDerived()
                                && records.findEffect(upstream).isPresent())) {
            return Optional.of("a driver that it is after has run again");
        }
        if (ExternalAccesses.findChange(states.getExternalStatesMap(), comparesDate)
                        .orElse(null)
                instanceof String subject) {
            return Optional.of(subject + " has changed");
        }
        Map<String, String> laterStates = new HashMap<>();
        for (DriverCall later : records.listLaterCalls(driver).reversed()) {
            if (records.isAfter(later.getDriverName(), driver)) {
                addFinalStates(later, laterStates);
            }
        }
        for (Map.Entry<String, String> state : new TreeMap<>(states.getClusterStatesMap()).entrySet()) {
            if (!readState(state.getKey()).equals(state.getValue()) && !isLaterState(state.getKey(), laterStates)) {
                return Optional.of(DriverInputs.getPath(state.getKey()) + " has changed");
            }
        }
        return runner.getLostOutputs().findLoss(driver.name()).paths().stream()
                .findFirst()
                .map(path -> "the content of " + path + " was lost");
    }

    /** Adds the states in which {@code call} left the paths that it changed, and their parents. */
    private static void addFinalStates(DriverCall call, Map<String, String> statesByKey) throws IOException {
        DriverStates states = RunRecords.readStates(call);
        Set<String> changedTrees = Set.copyOf(call.getChangedPathsList());
        states.getClusterStatesMap().forEach((key, state) -> {
            if (isWithin(DriverInputs.getPath(key), changedTrees)) {
                statesByKey.put(key, state);
            }
        });
        statesByKey.putAll(states.getParentStatesMap());
    }

    /** Whether what {@code key} describes, or a tree that contains it, is as a later driver left it. */
    private boolean isLaterState(String key, Map<String, String> laterStates) throws IOException {
        if (readState(key).equals(laterStates.get(key))) {
            return true;
        }
        for (String ancestor : PathTrees.listAncestors(DriverInputs.getPath(key))) {
            String treeKey = DriverInputs.createKey(ancestor, PathDepth.PATH_DEPTH_TREE);
            if (laterStates.get(treeKey) instanceof String state && state.equals(readState(treeKey))) {
                return true;
            }
        }
        return false;
    }

    private String readState(String key) throws IOException {
        return DriverInputs.readState(runner.getCluster().getStorage().catalog(), key);
    }

    private IOException createRefusal(String reason) {
        return new IOException(
                "Not resumed, because it %s. Check its effects, then resume with --rerun %s to call it again, or with --skip %2$s to leave it out"
                        .formatted(reason, driver.name()));
    }
}
