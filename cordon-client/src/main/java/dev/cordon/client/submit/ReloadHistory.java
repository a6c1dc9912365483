package dev.cordon.client.submit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cordon.client.driver.OutputTables;
import dev.cordon.client.driver.ReloadGuard;
import dev.cordon.protocol.DeflatedMessages;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.DriverCompletion;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the earlier calls of a resumed driver have written to and removed from other systems. */
final class ReloadHistory implements ReloadGuard.History {
    private final DriverSession session;
    private final ConsumedInputGuard inputGuard;
    private final OtherDrivers others;
    private final Map<Long, Boolean> removalsByJobId = new HashMap<>();
    private final Set<Long> drainedJobIds = new HashSet<>();
    /** Empty unless the driver's last recorded call has succeeded. */
    private final ByteString lastCompletion;

    private @Nullable List<JobReport> writers;
    private @Nullable List<JobReport> downstreamWriters;
    private @Nullable Boolean runPrecedesRecovery;

    ReloadHistory(
            DriverSession session, ConsumedInputGuard inputGuard, List<DriverCall> ownCalls, OtherDrivers others) {
        this.others = others;
        others.listDownstreamCalls().forEach(call -> drainedJobIds.addAll(call.getClearedJobIdsList()));
        this.session = session;
        this.inputGuard = inputGuard;
        lastCompletion =
                ownCalls.isEmpty() ? ByteString.EMPTY : ownCalls.getFirst().getCompletion();
        Iterables.concat(ownCalls, others.listDownstreamCalls())
                .forEach(call -> drainedJobIds.addAll(call.getDrainedJobIdsList()));
        Iterables.concat(ownCalls, others.listUpstreamCalls())
                .forEach(call -> call.getRemovalsByJobIdMap()
                        .forEach((jobId, isComplete) -> removalsByJobId.merge(jobId, isComplete, Boolean::logicalOr)));
    }

    @Override
    public List<JobReport> listWriters() throws IOException {
        if (session.getOptions().mode() != RunOptions.Mode.RESUME) {
            return List.of();
        }
        if (writers == null) {
            writers = loadWriters(session.getDriver().name()::equals);
        }
        Set<Long> ownIds = listOwnIds();
        return writers.stream().filter(job -> !ownIds.contains(job.getId())).toList();
    }

    @Override
    public List<JobReport> listDownstreamWriters() throws IOException {
        if (downstreamWriters == null) {
            downstreamWriters = loadWriters(others::isDownstream);
        }
        return downstreamWriters;
    }

    @Override
    public void checkDownstreamInput(JobReport job) throws IOException {
        others.checkInput(InterruptedCalls.getDriverName(job), true, "the rows of its job " + job.getId());
    }

    @Override
    public boolean isFilledTable(String name) throws IOException {
        return listLatestJobsByTable().get(name) instanceof JobReport job
                && (listOwnIds().contains(job.getId())
                        || session.getDriver().upstreamNames().contains(InterruptedCalls.getDriverName(job)));
    }

    private Set<Long> listOwnIds() {
        return session.getReports().values().stream().map(JobReport::getId).collect(Collectors.toSet());
    }

    /** Waits for a running writer, which could otherwise commit its rows after the driver's deletion. */
    private List<JobReport> loadWriters(Predicate<String> driverNameFilter) throws IOException {
        Map<String, JobReport> writersByStage = new TreeMap<>();
        Set<Long> ownIds = listOwnIds();
        for (JobReport listed :
                session.getRunner().getJobs().listJobs(session.getOptions().runId())) {
            if (!driverNameFilter.test(InterruptedCalls.getDriverName(listed))) {
                continue;
            }
            JobReport job = listed;
            while (job.getState() == JobState.JOB_STATE_RUNNING
                    && !ownIds.contains(job.getId())
                    && (job.getHadWritePermit()
                            || !job.getOutputTable().getName().isEmpty())) {
                job = session.getRunner().waitForJob(job.getId());
            }
            if (job.getHadWritePermit()) {
                writersByStage.put(job.getStageName(), job);
            }
        }
        return List.copyOf(writersByStage.values());
    }

    @Override
    public Map<Long, Boolean> listRemovals() {
        return removalsByJobId;
    }

    @Override
    public void recordRemoval(long jobId) throws IOException {
        session.getRecorder().orElseThrow().recordRemoval(jobId);
    }

    @Override
    public boolean recordDrain(String name) throws IOException {
        if (!(listLatestJobsByTable().get(name) instanceof JobReport job)) {
            return false;
        }
        boolean isOwnJob = listOwnIds().contains(job.getId());
        if (isOwnJob || session.getExternalAccesses().getReloadGuard().mayHaveCopiedRows()) {
            session.getRecorder().orElseThrow().recordDrain(job.getId());
        } else {
            session.getRecorder().orElseThrow().recordClearedJob(job.getId());
        }
        return isOwnJob;
    }

    @Override
    public Set<String> listDrainedTables() throws IOException {
        return drainedJobIds.isEmpty()
                ? Set.of()
                : Maps.filterValues(listLatestJobsByTable(), job -> drainedJobIds.contains(job.getId()))
                        .keySet();
    }

    private boolean isOfRelatedDriver(JobReport job) {
        String name = InterruptedCalls.getDriverName(job);
        return name.equals(session.getDriver().name())
                || session.getDriver().upstreamNames().contains(name)
                || others.isDownstream(name);
    }

    /** Includes the jobs of the run's other drivers. Prefers related drivers, since others may use the name in another database. */
    private Map<String, JobReport> listLatestJobsByTable() throws IOException {
        return session.getRunner().getJobs().listJobs(session.getOptions().runId()).stream()
                .filter(JobReport::getHadWritePermit)
                .collect(Collectors.toMap(
                        job -> OutputTables.removeSchema(job.getOutputTable().getName()),
                        job -> job,
                        BinaryOperator.maxBy(
                                Comparator.comparing(this::isOfRelatedDriver).thenComparingLong(JobReport::getId))));
    }

    @Override
    public void checkInput() throws IOException {
        inputGuard.checkDeletion();
    }

    @Override
    public boolean mayHaveLostCall() throws IOException {
        RunOptions options = session.getOptions();
        if (runPrecedesRecovery == null) {
            runPrecedesRecovery = options.mode() == RunOptions.Mode.RESUME
                    && session.getRunner().getStorage().catalog().listRuns().getRunsList().stream()
                            .anyMatch(run -> run.getId().equals(options.runId()) && run.getPrecedesRecovery());
        }
        return runPrecedesRecovery && !isCalledByEveryResume();
    }

    private boolean isCalledByEveryResume() throws IOException {
        if (lastCompletion.isEmpty()) {
            return false;
        }
        DriverCompletion completion = DeflatedMessages.inflate(DriverCompletion.parser(), lastCompletion);
        return completion.getHasUnverifiableRead() && !completion.getSkippable();
    }
}
