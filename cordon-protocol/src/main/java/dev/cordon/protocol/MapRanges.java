package dev.cordon.protocol;

import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapRange;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.RangeFinished;
import dev.cordon.protocol.task.RangeJob;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A worker's side of the {@link MapRange}s of one session. The worker runs their tasks as ordinary ones, and this sums the
 * answers. A range is split at the first answer that says more than a sum can, or when it is overdue, so failures, stalls,
 * cancellations and second attempts concern only ordinary tasks. Not thread-safe.
 */
public final class MapRanges {
    private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(1);

    private static final class OpenRange {
        final MapRange message;
        final long startNanos;
        final Map<Long, WorkerEvent> answersByTask = new LinkedHashMap<>();

        OpenRange(MapRange message, long startNanos) {
            this.message = message;
            this.startNanos = startNanos;
        }
    }

    private final Consumer<WorkerEvent> sender;
    private final Map<Long, OpenRange> rangesByTask = new LinkedHashMap<>();

    public MapRanges(Consumer<WorkerEvent> sender) {
        this.sender = sender;
    }

    /** Returns the range's tasks, whose events must go to {@link #sendEvent}. */
    public List<WorkerCommand> openRange(MapRange message, long nowNanos) {
        OpenRange range = new OpenRange(message, nowNanos);
        List<WorkerCommand> commands = new ArrayList<>();
        for (int index = 0; index < message.getTasksCount(); index++) {
            MapTask.Builder task = message.getTasks(index).toBuilder();
            for (RangeJob job : message.getJobsList()) {
                if (hasTask(job, index)) {
                    task.addJobsBuilder()
                            .setJobId(job.getJobId())
                            .setStoreId(job.getStoreId())
                            .setSliceIndex(message.getSliceIndexes(index));
                }
            }
            rangesByTask.put(task.getTaskId(), range);
            commands.add(WorkerCommand.newBuilder().setMap(task).build());
        }
        return commands;
    }

    /** Takes every event of the session. */
    public void sendEvent(WorkerEvent event, long nowNanos) {
        if (event.hasHeartbeat()) {
            splitOverdueRanges(nowNanos);
        }
        long taskId = event.hasMapFinished() ? event.getMapFinished().getTaskId() : event.getRequestWriteTaskId();
        OpenRange range = rangesByTask.get(taskId);
        if (range == null) {
            sender.accept(event);
            return;
        }
        range.answersByTask.put(taskId, event);
        if (!event.hasMapFinished() || !isSummable(event.getMapFinished())) {
            splitRange(range);
        } else if (range.answersByTask.size() == range.message.getTasksCount()) {
            closeRange(range, sumAnswers(range));
        }
    }

    private void splitOverdueRanges(long nowNanos) {
        rangesByTask.values().stream()
                .filter(range -> nowNanos - range.startNanos > SPLIT_TIMEOUT.toNanos())
                .distinct()
                .toList()
                .forEach(this::splitRange);
    }

    private void splitRange(OpenRange range) {
        closeRange(range, RangeFinished.newBuilder().setIsSplit(true));
        range.answersByTask.values().forEach(sender);
    }

    private void closeRange(OpenRange range, RangeFinished.Builder answer) {
        range.message.getTasksList().forEach(task -> rangesByTask.remove(task.getTaskId()));
        sender.accept(WorkerEvent.newBuilder()
                .setRangeFinished(answer.setTaskId(range.message.getTasks(0).getTaskId()))
                .build());
    }

    /** Compares whole messages, so that no sum drops a field that is added later. */
    private static boolean isSummable(MapFinished answer) {
        MapFinished.Builder summed = MapFinished.newBuilder().setTaskId(answer.getTaskId());
        for (SliceOutcome outcome : answer.getOutcomesList()) {
            summed.addOutcomes(SliceOutcome.newBuilder()
                    .setReusedWorkerId(outcome.getReusedWorkerId())
                    .setStoreBytes(outcome.getStoreBytes())
                    .setStatistics(MapStatistics.newBuilder()
                            .setRowsReused(outcome.getStatistics().getRowsReused())
                            .setCpuNanos(outcome.getStatistics().getCpuNanos())));
        }
        return summed.build().equals(answer);
    }

    private static RangeFinished.Builder sumAnswers(OpenRange range) {
        MapRange message = range.message;
        RangeFinished.Builder sum = RangeFinished.newBuilder();
        message.getJobsList().forEach(_ -> sum.addRowsReused(0).addCpuNanos(0).addStoreBytes(0));
        Map<String, Integer> jobMasksByWorker = new LinkedHashMap<>();
        for (int index = 0; index < message.getTasksCount(); index++) {
            MapFinished answer = Objects.requireNonNull(
                            range.answersByTask.get(message.getTasks(index).getTaskId()))
                    .getMapFinished();
            for (int job = 0, outcomeIndex = 0; job < message.getJobsCount(); job++) {
                if (hasTask(message.getJobs(job), index)) {
                    SliceOutcome outcome = answer.getOutcomes(outcomeIndex++);
                    sum.setRowsReused(
                                    job,
                                    sum.getRowsReused(job)
                                            + outcome.getStatistics().getRowsReused())
                            .setCpuNanos(
                                    job,
                                    sum.getCpuNanos(job)
                                            + outcome.getStatistics().getCpuNanos())
                            .setStoreBytes(job, Math.max(sum.getStoreBytes(job), outcome.getStoreBytes()));
                    jobMasksByWorker.merge(outcome.getReusedWorkerId(), 1 << job, (first, second) -> first | second);
                }
            }
        }
        jobMasksByWorker.remove("");
        jobMasksByWorker.forEach((workerId, mask) ->
                sum.addReusedWorkersBuilder().setWorkerId(workerId).setJobMask(mask));
        return sum;
    }

    private static boolean hasTask(RangeJob job, int taskIndex) {
        return (job.getTaskMask() >>> taskIndex & 1) != 0;
    }
}
