package dev.cordon.client.submit;

import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/** Completes the records of the calls that ended before their jobs, with what the tasks of those have changed. Thread-safe. */
final class InterruptedCalls {
    private final CallJournal journal;
    private final CatalogClient catalog;
    private final FunctionRaisingIOE<Long, JobReport> jobPoller;
    /** The jobs that were running when the resume started, until their changes are recorded or a driver adopts them. */
    private final Map<Long, JobReport> pendingJobsById = new ConcurrentHashMap<>();

    InterruptedCalls(CallJournal journal, CatalogClient catalog, FunctionRaisingIOE<Long, JobReport> jobPoller) {
        this.journal = journal;
        this.catalog = catalog;
        this.jobPoller = jobPoller;
    }

    /** {@code jobs} are those of the run. No driver of this command may have started. */
    void recordTaskChanges(List<JobReport> jobs) throws IOException {
        Set<Long> recordedIds = new HashSet<>();
        journal.listCalls().forEach(call -> recordedIds.addAll(call.getSucceededJobIdsList()));
        for (JobReport job : jobs) {
            if (job.getSideEffectFree() || recordedIds.contains(job.getId())) {
                continue;
            }
            if (job.getState() == JobState.JOB_STATE_RUNNING) {
                pendingJobsById.put(job.getId(), job);
            } else {
                recordChanges(job);
            }
        }
        waitForConsumingJobs(_ -> true);
    }

    /**
     * Waits for the earlier jobs of the selected drivers that have changed their input, and records their changes. Returns the
     * others that may still do so.
     */
    PendingJobs waitForConsumingJobs(Predicate<String> isSelectedDriver) throws IOException {
        PendingJobs otherJobs = new PendingJobs();
        for (JobReport job : pendingJobsById.values()) {
            if (isSelectedDriver.test(getDriverName(job))
                    && waitIfConsuming(job).isEmpty()) {
                otherJobs.jobs.add(job);
            }
        }
        return otherJobs;
    }

    /** The running jobs of earlier commands whose tasks may yet change the input of one call. */
    final class PendingJobs {
        private final List<JobReport> jobs = new CopyOnWriteArrayList<>();

        void checkInputsUnchanged() throws IOException {
            for (JobReport job : jobs) {
                if (waitIfConsuming(job).orElse(null) instanceof String path) {
                    throw new IOException(
                            "Job " + job.getId() + " of an earlier command has moved, deleted or replaced its input "
                                    + path + " since this driver started, and has now ended; resume the run again");
                }
            }
        }

        /** The call that has adopted the job {@code jobId} records its changes. */
        void recordAdoption(long jobId) {
            if (jobs.removeIf(job -> job.getId() == jobId)) {
                pendingJobsById.remove(jobId);
            }
        }
    }

    /** Returns an input path that {@code job} has changed. */
    private Optional<String> waitIfConsuming(JobReport job) throws IOException {
        Optional<String> path = catalog.listJobPathStates(job.getId()).stream()
                .filter(state -> isChangedInput(job, state))
                .map(PathState::getPath)
                .findFirst();
        if (path.isPresent()) {
            JobReport report = job;
            while (report.getState() == JobState.JOB_STATE_RUNNING) {
                report = jobPoller.apply(job.getId());
            }
            synchronized (journal) {
                if (pendingJobsById.containsKey(job.getId())) {
                    recordChanges(report);
                    pendingJobsById.remove(job.getId());
                }
            }
        }
        return path;
    }

    private static boolean isChangedInput(JobReport job, PathState state) {
        return state.getOldState() > 0 && PathStates.isWithin(state.getPath(), Set.copyOf(job.getInputPathsList()));
    }

    /** The changes of a job that has failed are undone. */
    private void recordChanges(JobReport job) throws IOException {
        if (job.getState() != JobState.JOB_STATE_SUCCEEDED) {
            return;
        }
        DriverCall.Builder record = DriverCall.newBuilder().setDriverName(getDriverName(job));
        for (PathState state : catalog.listJobPathStates(job.getId())) {
            if (state.hasOldState()) {
                PathChange change = CallRecorder.createChange(state.getPath(), state.getOldState(), PathStates.UNKNOWN);
                record.addChanges(change);
                if (isChangedInput(job, state)) {
                    record.addReplacedInputs(change);
                }
            }
        }
        if (record.getChangesList().stream().anyMatch(change -> change.getOldState() > 0)) {
            if (record.getReplacedInputsCount() > 0 && !job.getOutputPath().isEmpty()) {
                record.addOutputPaths(job.getOutputPath());
            }
            record.addSucceededJobIds(job.getId());
            journal.writeRecord(record.setCallId(journal.listCalls().stream()
                    .filter(call -> call.getDriverName().equals(record.getDriverName()))
                    .findFirst()
                    .filter(call -> !call.getEnded())
                    .map(DriverCall::getCallId)
                    .orElseGet(journal::createSequence)));
        }
    }

    static String getDriverName(JobReport job) {
        return job.getStageName().replaceFirst("/[^/]*$", "");
    }
}
