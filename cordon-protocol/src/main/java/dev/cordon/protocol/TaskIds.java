package dev.cordon.protocol;

import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;

/** Finds the task to which a message of a worker's session belongs. */
public final class TaskIds {
    private TaskIds() {}

    /** Zero unless {@code command} starts a map or a reduce task. */
    public static long getStartedTaskId(WorkerCommand command) {
        return command.hasMap()
                ? command.getMap().getTaskId()
                : command.getReduce().getTaskId();
    }

    /** Zero unless {@code event} answers one task. */
    public static long getAnsweredTaskId(WorkerEvent event) {
        return switch (event.getEventCase()) {
            case PLAN_FINISHED -> event.getPlanFinished().getTaskId();
            case MAP_FINISHED -> event.getMapFinished().getTaskId();
            case REDUCE_FINISHED -> event.getReduceFinished().getTaskId();
            default -> 0;
        };
    }
}
