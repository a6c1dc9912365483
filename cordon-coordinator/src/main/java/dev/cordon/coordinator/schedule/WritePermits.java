package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.JobCatalog;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets one attempt of each task write outside the cluster, and fails a job that would need a second one. */
final class WritePermits {
    private final JobLifecycle lifecycle;
    private final JobCatalog catalog;
    private final Scheduler.Environment environment;

    WritePermits(JobLifecycle lifecycle, JobCatalog catalog, Scheduler.Environment environment) {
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
            when !reduce.attempts().isWriting() -> {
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
            default ->
                session.connection.send(
                        WorkerCommand.newBuilder().setCancelTaskId(taskId).build());
        }
    }

    void onMapFinished(@Nullable Task task, MapFinished finished) {
        if (finished.hasFinishedWrite() && task instanceof Task.Replay replay) {
            recordEnd(replay.job(), ExternalWrites.getSplitKey(replay.splitIndex()), finished.getFinishedWrite());
        } else if (finished.hasFinishedWrite() && task instanceof Task.Map map) {
            recordEnd(
                    map.assignments().getFirst().job(),
                    ExternalWrites.getSplitKey(map.slice()),
                    finished.getFinishedWrite());
        }
    }

    /** A reducer that has side effects and no files is assumed to have written by a means that needs no permit. */
    void onReduceFinished(@Nullable Task task, ReduceFinished finished) {
        if (task instanceof Task.Reduce reduce
                && reduce.isCurrent()
                && !finished.hasFailure()
                && (reduce.attempts().isWriting()
                        || (reduce.job().plan.getHasSideEffects()
                                && !reduce.job().plan.getSplitsReduce()
                                && reduce.job().spec.getReduceCount() > 0
                                && reduce.job().spec.getOutputPath().isEmpty()))) {
            recordEnd(
                    reduce.job(),
                    reduce.unit().partition(),
                    ExternalWrite.newBuilder()
                            .setFinished(true)
                            .addAllCounters(finished.getCountersList())
                            .addAllFiles(finished.getFilesList())
                            .build());
        }
    }

    private boolean tryRecordStart(WorkerSession session, long taskId, ScheduledJob job, int key) {
        Optional<Integer> repeatedKey =
                job.writes.getAll().containsKey(key) ? Optional.of(key) : job.writes.findRepeatedPartition(job.reduces);
        if (repeatedKey.isPresent()) {
            lifecycle.failAfterExternalWrite(
                    job, ExternalWrites.describeTask(repeatedKey.get()) + " would have to run again");
            return false;
        }
        if (job.phase != ScheduledJob.Phase.RUNNING) {
            return false;
        }
        var unused = saveWrite(job, key, ExternalWrite.getDefaultInstance())
                .whenCompleteAsync(
                        (report, error) -> {
                            // The catalog returns the final report of a job that it has ended meanwhile.
                            boolean isPermitted = error == null
                                    && report.getState() == JobState.JOB_STATE_RUNNING
                                    && job.phase == ScheduledJob.Phase.RUNNING
                                    && session.tasks.get(taskId) instanceof Task task
                                    && !task.isObsolete();
                            WorkerCommand.Builder answer = WorkerCommand.newBuilder();
                            if (!isPermitted) {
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
        var unused = saveWrite(job, key, write);
    }

    private CompletableFuture<JobReport> saveWrite(ScheduledJob job, int key, ExternalWrite write) {
        job.writes.getAll().put(key, write);
        return catalog.updateJob(
                job.buildStoredReport().putExternalWrites(key, write).build());
    }
}
