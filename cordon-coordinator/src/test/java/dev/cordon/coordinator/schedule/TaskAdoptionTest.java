package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.schedule.ScriptedCluster.Call;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.RetainedTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader continues the tasks of jobs' own processes. Each test starts with finished mappers and three running reducers. */
class TaskAdoptionTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private long jobId;
    private List<Call> reducers = List.of();

    @BeforeEach
    void startReducers() {
        cluster.plan.setIsolation(Isolation.ISOLATION_EXCLUSIVE).setHasUnstablePartitions(true);
        cluster.intercepts = call -> call.command().hasReduce();
        jobId = cluster.submit();
        cluster.runFor(2);
        reducers = cluster.listCalls(call -> call.command().hasReduce());
        cluster.intercepts = _ -> false;
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 7})
    void permitHolderContinuesAndNoTaskRunsAgain(double returnSeconds) {
        Call writer = reducers.getFirst();
        writer.requestWrite();
        cluster.runFor(1);
        List<Call> tasks = listTasks();
        retainTasks(_ -> {});

        writer.worker().kill(returnSeconds);
        cluster.failOver();
        cluster.runFor(8);
        finishReducers();

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(listTasks()).isEqualTo(tasks);
        assertThat(cluster.committedAttemptNumbers)
                .containsExactlyInAnyOrderElementsOf(
                        tasks.stream().map(Call::getTaskId).toList());
    }

    @Test
    void noTaskRunsAgainIfEveryWorkerOfTheJobReturnsLate() {
        List<Call> tasks = listTasks();
        retainTasks(_ -> {});

        cluster.workers.forEach(worker -> worker.kill(7));
        cluster.addWorker();
        cluster.failOver();
        cluster.runFor(8);
        finishReducers();

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(listTasks()).isEqualTo(tasks);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unansweredRequestGetsThePermit(boolean wasRecorded) {
        Call writer = reducers.getFirst();
        if (wasRecorded) {
            writer.requestWrite();
            cluster.runFor(1);
            cluster.permittedTaskIds.clear();
        }
        retainTasks(task -> {
            if (task.getCommand().equals(writer.command())) {
                task.getLastEventBuilder().setRequestWriteTaskId(writer.getTaskId());
            }
        });

        cluster.failOver();
        cluster.runFor(1);
        finishReducers();

        assertThat(cluster.permittedTaskIds).containsExactly(writer.getTaskId());
        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    }

    @Test
    void answerThatPrecedesTheAdoptionCounts() {
        List<Call> tasks = listTasks();
        retainTasks(_ -> {});
        cluster.intercepts = call -> {
            reducers.forEach(reducer -> reducer.finishReduce(ReduceFinished.newBuilder()));
            return false;
        };

        cluster.failOver();
        cluster.runFor(3);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(listTasks()).isEqualTo(tasks);
    }

    @Test
    void reducerOfALostStoreIsCancelled() {
        retainTasks(_ -> {});
        ScriptedCluster.Worker lost = reducers.getLast().worker();
        lost.hello.clearStores();

        cluster.failOver();
        cluster.runFor(3);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.listCalls(call -> call.command().hasReduce())).hasSize(2 * reducers.size());
        assertThat(reducers.getFirst().worker().commands)
                .extracting(WorkerCommand::getCancelTaskId)
                .contains(reducers.getFirst().getTaskId());
    }

    @Test
    void workerThatReturnsAfterItsSlicesRanAgainLosesItsStore() {
        retainTasks(_ -> {});
        ScriptedCluster.Worker late = reducers.getLast().worker();
        cluster.intercepts = call -> call.command().hasReduce();

        late.kill(15);
        cluster.failOver();
        cluster.runFor(20);

        assertThat(late.commands)
                .extracting(command -> command.getDropStore().getStoreId())
                .contains(late.hello
                        .getStores(0)
                        .getRetainedTasks(0)
                        .getCommand()
                        .getMap()
                        .getJobs(0)
                        .getStoreId());
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "3, 3"})
    void failureOfJobCodeIsRepeatedUpToItsLimit(int maxAttemptCount, int expectedCount) {
        TaskFailure.Builder failure =
                TaskFailure.newBuilder().setKind(FailureKind.FAILURE_KIND_JOB).setMaxAttemptCount(maxAttemptCount);
        cluster.intercepts = call -> {
            call.fail(failure);
            return true;
        };

        reducers.getFirst().fail(failure);
        cluster.runFor(5);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_FAILED);
        assertThat(cluster.listCalls(call -> call.command().hasReduce())).hasSize(reducers.size() - 1 + expectedCount);
    }

    private List<Call> listTasks() {
        return cluster.listCalls(call -> !call.command().hasPlan());
    }

    private void finishReducers() {
        reducers.forEach(reducer -> reducer.finishReduce(ReduceFinished.newBuilder()));
        cluster.runFor(2);
    }

    /** Adds each task to its worker's next hello, after {@code change}. */
    private void retainTasks(Consumer<RetainedTask.Builder> change) {
        for (ScriptedCluster.Worker worker : cluster.workers) {
            StoreState.Builder state = worker.hello.addStoresBuilder().setJobId(jobId);
            for (WorkerCommand command : worker.commands) {
                if (command.hasDefineJob()) {
                    state.setPlan(command.getDefineJob().getPlan());
                } else if (command.hasMap() || command.hasReduce()) {
                    RetainedTask.Builder task = state.addRetainedTasksBuilder().setCommand(command);
                    if (command.hasMap()) {
                        task.getLastEventBuilder()
                                .getMapFinishedBuilder()
                                .setTaskId(command.getMap().getTaskId())
                                .addOutcomes(SliceOutcome.getDefaultInstance());
                    }
                    change.accept(task);
                }
            }
        }
    }
}
