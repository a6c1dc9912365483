package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.schedule.state.ExternalWrites;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets one attempt of each task write outside the cluster, and fails a job that would need a second one. */
final class WritePermits {
    private final Map<String, WorkerSession> sessions;
    private final JobLifecycle lifecycle;
    private final JobCatalog catalog;
    private final Scheduler.Environment environment;

    WritePermits(
            Map<String, WorkerSession> sessions,
            JobLifecycle lifecycle,
            JobCatalog catalog,
            Scheduler.Environment environment) {
        this.sessions = sessions;
        this.lifecycle = lifecycle;
        this.catalog = catalog;
        this.environment = environment;
    }

    /** An obsolete task gets no answer, since it is about to be cancelled. */
    void onRequest(WorkerSession session, long taskId) {
        Task task = session.tasks.get(taskId);
        if (task == null || task.isObsolete()) {
            return;
        }
        switch (task) {
            case Task.Reduce reduce
            when !reduce.attempts().isWriting()
                    || isRecorded(reduce.job(), reduce.unit().partition(), taskId) -> {
                if (tryRecordStart(session, taskId, reduce.job(), reduce.unit().partition())) {
                    reduce.attempts().recordWrite();
                    reduce.job().reduces.addWritingUnit(reduce.unit());
                }
            }
            case Task.Replay replay ->
                tryRecordStart(session, taskId, replay.job(), ExternalWrites.getSplitKey(replay.splitIndex()));
            case Task.Map map
            when !map.assignments().getFirst().job().scan.isOfBlocks() ->
                tryRecordStart(
                        session, taskId, map.assignments().getFirst().job(), ExternalWrites.getSplitKey(map.slice()));
            default -> cancelTask(session, taskId);
        }
    }

    /** An adopted task asks again if the answer was lost with its session. */
    private static boolean isRecorded(ScheduledJob job, int key, long taskId) {
        return job.writes.getAll().get(key) instanceof ExternalWrite write
                && !write.getFinished()
                && write.getAttemptNumber() == taskId;
    }

    /** {@code saved} is the final report if the catalog has ended the job meanwhile. */
    private static boolean mayProceed(WorkerSession session, long taskId, ScheduledJob job, JobReport saved) {
        return saved.getState() == JobState.JOB_STATE_RUNNING
                && job.phase == ScheduledJob.Phase.RUNNING
                && session.tasks.get(taskId) instanceof Task task
                && !task.isObsolete();
    }

    private boolean isAdopted(WorkerSession earlier, long taskId) {
        return sessions.get(earlier.workerId) instanceof WorkerSession current
                && current != earlier
                && current.tasks.containsKey(taskId);
    }

    private static void cancelTask(WorkerSession session, long taskId) {
        session.connection.send(
                WorkerCommand.newBuilder().setCancelTaskId(taskId).build());
    }

    void onMapFinished(@Nullable Task task, MapFinished finished) {
        if (task instanceof Task.Replay replay && !finished.hasTraceLocations()) {
            onSplitFinished(task, replay.job(), replay.splitIndex(), finished);
        } else if (task instanceof Task.Map map) {
            onSplitFinished(task, map.assignments().getFirst().job(), map.slice(), finished);
        }
    }

    private void onSplitFinished(Task task, ScheduledJob job, int splitIndex, MapFinished finished) {
        int key = ExternalWrites.getSplitKey(splitIndex);
        if (finished.hasFinishedWrite()) {
            ExternalWrite.Builder write = finished.getFinishedWrite().toBuilder();
            // A task that restores a recorded result returns it with the number of the attempt that wrote.
            if (write.getAttemptNumber() == 0) {
                write.setAttemptNumber(finished.getTaskId());
            }
            recordEnd(job, key, write.build());
        } else if (job.writes.getAll().get(key) instanceof ExternalWrite write
                && !(write.getFinished() && job.spec.getReduceCount() == 0)
                && !task.isObsolete()
                && finished.getOutcomesList().stream().noneMatch(SliceOutcome::hasFailure)) {
            failRepeatedTask(job, key);
        }
    }

    /** Also if the later attempt has written nothing: it may have found the earlier one's changes in place of its input. */
    private void failRepeatedTask(ScheduledJob job, int key) {
        lifecycle.failAfterExternalWrite(job, ExternalWrites.describeTask(key) + " would have to run again");
    }

    /** A reducer that has side effects and no files is assumed to have written by a means that needs no permit. */
    void onReduceFinished(@Nullable Task task, ReduceFinished finished) {
        if (!(task instanceof Task.Reduce reduce) || !reduce.isCurrent() || finished.hasFailure()) {
            return;
        }
        ScheduledJob job = reduce.job();
        int key = reduce.unit().partition();
        boolean isWriting = reduce.attempts().isWriting();
        if (!isWriting && job.writes.getAll().get(key) instanceof ExternalWrite write && !write.getAssumed()) {
            failRepeatedTask(job, key);
        } else if (isWriting
                || (job.plan.getHasSideEffects()
                        && !job.plan.getSplitsReduce()
                        && job.spec.getReduceCount() > 0
                        && job.spec.getOutputPath().isEmpty())) {
            recordEnd(
                    job,
                    key,
                    ExternalWrite.newBuilder()
                            .setFinished(true)
                            .setAssumed(!isWriting)
                            .setAttemptNumber(finished.getTaskId())
                            .addAllCounters(finished.getCountersList())
                            .addAllFiles(finished.getFilesList())
                            .build());
        }
    }

    private boolean tryRecordStart(WorkerSession session, long taskId, ScheduledJob job, int key) {
        Optional<Integer> repeatedKey = job.writes.getAll().containsKey(key) && !isRecorded(job, key, taskId)
                ? Optional.of(key)
                : job.writes.findRepeatedPartition(job.reduces);
        if (repeatedKey.isPresent()) {
            failRepeatedTask(job, repeatedKey.get());
            return false;
        }
        if (job.phase != ScheduledJob.Phase.RUNNING) {
            return false;
        }
        if (job.spec.getRunPrecedesRecovery() && !job.spec.getRepeatsSideEffects()) {
            lifecycle.fail(
                    job,
                    JobState.JOB_STATE_FAILED,
                    "the job writes outside the cluster, and may repeat a job of its run whose record was lost when the"
                            + " catalog was restored or recovered; check or remove those writes, and resume with --rerun for its driver");
            return false;
        }
        var unused = saveWrite(
                        job,
                        key,
                        ExternalWrite.newBuilder().setAttemptNumber(taskId).build())
                .whenCompleteAsync(
                        (report, error) -> {
                            boolean isPermitted = error == null && mayProceed(session, taskId, job, report);
                            WorkerCommand.Builder answer = WorkerCommand.newBuilder();
                            // A later session may have adopted the task, and may still permit it.
                            if (!isPermitted && !isAdopted(session, taskId)) {
                                job.writes.getAll().remove(key);
                            }
                            session.connection.send(
                                    (isPermitted ? answer.setPermitWriteTaskId(taskId) : answer.setCancelTaskId(taskId))
                                            .build());
                        },
                        environment);
        return true;
    }

    /** A failed save leaves the task recorded as started, with which a later leader fails the job. */
    private void recordEnd(ScheduledJob job, int key, ExternalWrite write) {
        job.acceptedAttemptNumbers.add(write.getAttemptNumber());
        var unused = saveWrite(job, key, write);
    }

    private CompletableFuture<JobReport> saveWrite(ScheduledJob job, int key, ExternalWrite write) {
        job.writes.getAll().put(key, write);
        return catalog.updateJob(
                job.buildStoredReport().putExternalWrites(key, write).build());
    }
}
