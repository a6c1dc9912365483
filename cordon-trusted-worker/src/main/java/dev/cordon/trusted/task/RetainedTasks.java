package dev.cordon.trusted.task;

import dev.cordon.protocol.TaskIds;
import dev.cordon.protocol.task.RetainedTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import java.util.Map;
import java.util.TreeMap;

/** The running and the successful tasks of one job's process, for the next session's leader to adopt. Thread-safe. */
final class RetainedTasks {
    private final Map<Long, RetainedTask.Builder> tasksById = new TreeMap<>();
    private boolean hasReadExternally;

    synchronized void recordCommand(WorkerCommand command) {
        switch (command.getCommandCase()) {
            case MAP, REDUCE ->
                tasksById.put(
                        TaskIds.getStartedTaskId(command),
                        RetainedTask.newBuilder().setCommand(command));
            case CANCEL_TASK_ID -> tasksById.remove(command.getCancelTaskId());
            case PERMIT_WRITE_TASK_ID -> {
                if (tasksById.get(command.getPermitWriteTaskId()) instanceof RetainedTask.Builder task
                        && task.getLastEvent().hasRequestWriteTaskId()) {
                    task.clearLastEvent();
                }
            }
            case DROP_STORE ->
                tasksById
                        .values()
                        .removeIf(task -> task.getCommand().hasMap()
                                && task.getCommand().getMap().getJobs(0).getStoreId()
                                        == command.getDropStore().getStoreId());
            default -> {}
        }
    }

    synchronized void recordEvent(WorkerEvent event) {
        hasReadExternally |= event.hasExternalReadJobId();
        long taskId = event.hasRequestWriteTaskId() ? event.getRequestWriteTaskId() : TaskIds.getAnsweredTaskId(event);
        if (event.getReduceFinished().hasFailure()
                || event.getMapFinished().getOutcomesList().stream().anyMatch(SliceOutcome::hasFailure)) {
            tasksById.remove(taskId);
        } else if (tasksById.get(taskId) instanceof RetainedTask.Builder task) {
            task.setLastEvent(event);
        }
    }

    synchronized boolean containsTask(long taskId) {
        return tasksById.containsKey(taskId);
    }

    synchronized void describeTasks(StoreState.Builder state) {
        tasksById.values().forEach(state::addRetainedTasks);
        state.setHasReadExternally(state.getHasReadExternally() || hasReadExternally);
    }
}
