package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.schedule.ScriptedCluster.Call;
import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReplayPlan;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.UntrustedResultReference;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Recovery combines no results of different plans or random choices, and repeats no write outside the cluster. */
class ExactRecoveryTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedPartitionsAreKeptOnlyIfTheyAreStable(boolean isUnstable) {
        cluster.plan.setHasUnstablePartitions(isUnstable);
        cluster.intercepts = call -> call.isPartition(2);
        long jobId = cluster.submit();
        cluster.runFor(2);

        cluster.intercepts = _ -> false;
        cluster.workers.getFirst().kill(100);
        cluster.runFor(10);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.listCalls(call -> call.isPartition(0))).hasSize(isUnstable ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"nothing", "aliases", "code", "settings", "reducer's side effects", "mapper's side effects"})
    void storeIsAdoptedOnlyUnderTheSamePlan(String change) {
        if (change.endsWith("side effects")) {
            cluster.plan
                    .setHasSideEffects(true)
                    .getMapperTraitsBuilder()
                    .setDeterministic(change.startsWith("reducer"));
        } else if (!change.equals("code")) {
            cluster.plan.setBlocks(BlockPlan.getDefaultInstance());
        }
        cluster.intercepts = call -> call.command().hasReduce();
        cluster.submit();
        cluster.runFor(2);
        ScriptedCluster.Worker holder = cluster.workers.getFirst();
        JobPlan firstPlan = holder.commands.stream()
                .filter(WorkerCommand::hasDefineJob)
                .findFirst()
                .orElseThrow()
                .getDefineJob()
                .getPlan();
        holder.hello.addStores(StoreState.newBuilder()
                .setJobId(1)
                .setStoreId(7)
                .setPlan(firstPlan)
                .setCoverage(Bitmaps.encode(RoaringBitmap.bitmapOfRange(0, ScriptedCluster.SLICE_COUNT))));
        switch (change) {
            case "aliases" -> cluster.plan.getBlocksBuilder().addAliasedTexts("Whitfield");
            case "code" -> cluster.plan.getUntrustedCodeBuilder().setCode(ByteString.copyFromUtf8("other"));
            case "settings" -> cluster.plan.getBlocksBuilder().putColumnSettings("column", "2");
            default -> {}
        }
        cluster.calls.clear();

        cluster.failOver();
        cluster.runFor(3);

        assertThat(cluster.listCalls(call -> call.command().hasMap()))
                .hasSize(change.equals("nothing") || change.startsWith("reducer") ? 0 : ScriptedCluster.SLICE_COUNT);
    }

    @Test
    void jobWithSideEffectsCommitsOnlyAfterItsRepeatedMapTasks() {
        cluster.plan.setHasSideEffects(true);
        long jobId = startReducers();
        findPartition(1).finishReduce(ReduceFinished.newBuilder());
        findPartition(2).finishReduce(ReduceFinished.newBuilder());
        findPartition(0).requestWrite();
        cluster.runFor(1);
        Call writer = findPartition(0);
        ScriptedCluster.Worker lost = findPartition(1).worker();
        cluster.calls.clear();
        cluster.intercepts = call -> call.command().hasMap();
        lost.kill(100);
        cluster.runFor(5);

        writer.finishReduce(ReduceFinished.newBuilder());
        cluster.runFor(2);

        assertThat(cluster.endedJobs).doesNotContainKey(jobId);
        for (Call map : cluster.listCalls(call -> call.command().hasMap())) {
            map.worker()
                    .send(WorkerEvent.newBuilder()
                            .setMapFinished(MapFinished.newBuilder()
                                    .setTaskId(map.getTaskId())
                                    .addOutcomes(SliceOutcome.getDefaultInstance())));
        }
        cluster.intercepts = _ -> false;
        cluster.runFor(5);
        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    }

    @Test
    void commitOfAnUndoneAttemptRestartsTheJobAsOneTask() {
        cluster.commitStatus =
                () -> cluster.listCalls(call -> call.isPartition(0)).size() == 1 ? Status.DATA_LOSS : Status.OK;
        long jobId = cluster.submit();

        cluster.runFor(10);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.listCalls(call -> call.isPartition(1))).hasSize(1);
        assertThat(cluster.listCalls(call -> call.isPartition(0)))
                .hasSize(2)
                .allMatch(call -> cluster.committedAttemptNumbers.contains(call.getTaskId()));
    }

    @Test
    void restartedPlanIsRebuiltFromTheSummaryInAHello() {
        cluster.plan.setRedactedCode(ByteString.copyFromUtf8("code with a large table"));
        startReducers();
        ScriptedCluster.Worker holder = cluster.workers.getFirst();
        JobPlan restarted = holder.commands.stream()
                .filter(WorkerCommand::hasDefineJob)
                .findFirst()
                .orElseThrow()
                .getDefineJob()
                .getPlan()
                .toBuilder()
                .setGeneration(1)
                .build();
        holder.hello.addStores(StoreState.newBuilder()
                .setJobId(1)
                .setStoreId(7)
                .setPlan(JobPlans.summarize(restarted))
                .setCoverage(Bitmaps.encode(RoaringBitmap.bitmapOf(0))));
        holder.commands.clear();

        cluster.failOver();
        cluster.runFor(3);

        assertThat(holder.hello.getStores(0).getPlan().hasRedactedCode()).isFalse();
        assertThat(holder.commands)
                .noneMatch(WorkerCommand::hasDropStore)
                .filteredOn(WorkerCommand::hasDefineJob)
                .singleElement()
                .matches(command -> command.getDefineJob().getPlan().getGeneration() == 1)
                .matches(command ->
                        command.getDefineJob().getPlan().getRedactedCode().equals(restarted.getRedactedCode()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedWriteOutlivesAWorkerAndTheLeader(boolean losesLeader) {
        long jobId = startReducers();
        Call writer = findPartition(0);
        writer.requestWrite();
        cluster.runFor(1);
        writer.finishReduce(ReduceFinished.newBuilder()
                .addCounters(CounterValue.newBuilder().setName("rows").setValue(5)));
        cluster.runFor(1);

        cluster.intercepts = _ -> false;
        loseNode(losesLeader, writer.worker());

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.listCalls(call -> call.isPartition(0))).containsExactly(writer);
        assertThat(cluster.endedJobs.get(jobId).getCountersList())
                .extracting(CounterValue::getValue)
                .containsExactly(5L);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void writeWithAnUnknownOutcomeFailsTheJob(boolean losesLeader, boolean writesAgain) {
        long jobId = startReducers();
        Call writer = findPartition(0);
        writer.requestWrite();
        cluster.runFor(1);

        if (writesAgain) {
            requestEveryWrite();
        } else {
            cluster.intercepts = _ -> false;
        }
        loseNode(losesLeader, writer.worker());

        assertThat(cluster.permittedTaskIds).containsExactly(writer.getTaskId());
        assertThat(cluster.endedJobs.get(jobId).getFailure())
                .contains("has written outside the cluster", "reduce task 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finalReportRecordsAReadOutsideTheCluster(boolean readsExternally) {
        long jobId = startReducers();
        if (readsExternally) {
            findPartition(0).reportExternalRead(jobId);
        }
        cluster.listCalls(call -> call.isPartition(0) || call.isPartition(1) || call.isPartition(2))
                .forEach(call -> call.finishReduce(ReduceFinished.newBuilder()));
        cluster.runFor(10);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.endedJobs.get(jobId).getReadExternally()).isEqualTo(readsExternally);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, JOB_STATE_FAILED", "true, 3, JOB_STATE_RUNNING"})
    void jobOfARestoredRunWritesOnlyIfItsDriverIsRerun(
            boolean isRerun, int expectedPermitCount, JobState expectedState) {
        requestEveryWrite();

        long jobId = cluster.submit(
                "/input",
                JobSpec.newBuilder()
                        .setReduceCount(3)
                        .setRunPrecedesRecovery(true)
                        .setRepeatsSideEffects(isRerun));
        cluster.runFor(3);

        assertThat(cluster.permittedTaskIds).hasSize(expectedPermitCount);
        assertThat(cluster.getState(jobId)).isEqualTo(expectedState);
    }

    @Test
    void finishedWriteOfUnstablePartitionsFailsTheJobWhenAStoreIsLost() {
        cluster.plan.setHasUnstablePartitions(true);
        long jobId = startReducers();
        Call writer = findPartition(0);
        writer.requestWrite();
        cluster.runFor(1);
        writer.finishReduce(ReduceFinished.newBuilder());
        cluster.runFor(1);

        requestEveryWrite();
        loseNode(false, writer.worker());

        assertThat(cluster.permittedTaskIds).containsExactly(writer.getTaskId());
        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_FAILED);
    }

    @Test
    void lostStoreVoidsOnlyTheReducersThatHaveNoPermit() {
        long jobId = startReducers();
        Call writer = findPartition(0);
        Call waiting = findPartition(1);
        writer.requestWrite();
        cluster.runFor(1);

        cluster.intercepts = _ -> false;
        findPartition(2).worker().kill(100);
        waiting.requestWrite();
        cluster.runFor(10);
        writer.finishReduce(ReduceFinished.newBuilder());
        cluster.runFor(1);

        assertThat(cluster.permittedTaskIds).containsExactly(writer.getTaskId());
        assertThat(cluster.listCalls(call -> call.isPartition(0))).containsExactly(writer);
        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    }

    @Test
    void finishedSplitOfAnExportReturnsAsItsRecordedResult() {
        cluster.plan.setPartitionCount(1);
        cluster.intercepts = call -> call.command().hasMap();
        cluster.submit("/input", JobSpec.newBuilder());
        cluster.runFor(2);
        Call writer = cluster.listCalls(call -> call.command().hasMap()).getFirst();
        ExternalWrite write = ExternalWrite.newBuilder()
                .setFinished(true)
                .addCounters(CounterValue.newBuilder().setValue(5))
                .build();
        writer.requestWrite();
        cluster.runFor(1);
        writer.worker()
                .send(WorkerEvent.newBuilder()
                        .setMapFinished(MapFinished.newBuilder()
                                .setTaskId(writer.getTaskId())
                                .setFinishedWrite(write)
                                .addOutcomes(SliceOutcome.getDefaultInstance())));
        cluster.runFor(1);
        cluster.calls.clear();

        cluster.intercepts = _ -> false;
        loseNode(true, writer.worker());

        assertThat(cluster.listCalls(call -> call.command().hasMap()).stream()
                        .map(call -> call.command().getMap().getJobs(0))
                        .filter(JobSlice::hasFinishedWrite))
                .singleElement()
                .returns(writer.command().getMap().getJobs(0).getSliceIndex(), JobSlice::getSliceIndex)
                .returns(write.toBuilder().setAttemptNumber(writer.getTaskId()).build(), JobSlice::getFinishedWrite);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedCommitRepeatsTheMapStageIfThatStoredFiles(boolean hasMapFiles) {
        Deque<Status> statuses = new ArrayDeque<>(List.of(Status.FAILED_PRECONDITION, Status.OK));
        cluster.commitStatus = statuses::remove;
        finishReducersWith(_ -> ReduceFinished.newBuilder().setHasMapFiles(hasMapFiles));
        long jobId = cluster.submit();
        cluster.runFor(5);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.listCalls(call -> call.command().hasMap()))
                .hasSize((hasMapFiles ? 2 : 1) * ScriptedCluster.SLICE_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"120, 50, ''", "121, 1, Too many counters", "51, 51, Too many counter groups"})
    void counterLimitsApplyToTheSumOfAllPartitions(int counterCount, int groupCount, String expectedFailure) {
        finishReducersWith(partition -> ReduceFinished.newBuilder()
                .addAllCounters(IntStream.range(0, counterCount)
                        .filter(index -> index % 3 == partition)
                        .mapToObj(index -> CounterValue.newBuilder()
                                .setGroup("g" + index % groupCount)
                                .setName("c" + index)
                                .build())
                        .toList()));
        long jobId = cluster.submit();
        cluster.runFor(5);

        assertThat(cluster.getState(jobId))
                .isEqualTo(expectedFailure.isEmpty() ? JobState.JOB_STATE_SUCCEEDED : JobState.JOB_STATE_FAILED);
        assertThat(cluster.endedJobs.get(jobId).getFailure()).contains(expectedFailure);
    }

    @Test
    void revocationReachesAWorkerThatReturnsUnderALaterLeader() {
        ScriptedCluster.Worker absent = cluster.workers.getLast();
        cluster.runFor(1);
        absent.kill(10);
        reportFaultyWorker();

        cluster.workers.getFirst().hello.clearFaultyWorkerIds();
        cluster.failOver();
        cluster.runFor(12);

        assertThat(absent.commands)
                .anyMatch(command ->
                        command.getCacheLookup().getRevokedOriginsList().contains("u1"));
    }

    @Test
    void eachExclusionOfAWorkerChangesTheKeyOfReplayedSplits() {
        cluster.plan.setReplay(ReplayPlan.getDefaultInstance());
        for (int count = 0; count < 2; count++) {
            reportFaultyWorker();
            cluster.submit();
            cluster.runFor(5);
        }

        assertThat(cluster.listCalls(call -> call.command().getMap().hasTraces()).stream()
                        .map(call -> call.command().getMap().getRevocationHash())
                        .distinct())
                .hasSize(2);
    }

    @Test
    void workerIsComparedUntilAComparisonHasRunAndAgainAfterItsRestart() {
        cluster.plan.setBlocks(BlockPlan.getDefaultInstance()).setUntrustedCode(SealedCode.getDefaultInstance());
        cluster.clock.repeat(0.25, () -> cluster.deliver(scheduler -> scheduler.onGroupStatus(0, 8, 0)));
        cluster.runFor(1);
        cluster.intercepts = call -> call.command().hasMap();
        cluster.submit("/input", JobSpec.newBuilder().setReduceCount(3).setPlacement(Placement.PLACEMENT_UNTRUSTED));
        cluster.runFor(2);

        assertThat(completeResult(0, 0)).isTrue();
        assertThat(completeResult(1, 1))
                .as("whether it is compared after an answer without a comparison")
                .isTrue();
        // This comparison exhausts the share of the random sample.
        cluster.deliver(scheduler -> scheduler.onWorkerChanged("u1"));
        assertThat(completeResult(2, 1_000_000_000_000L))
                .as("whether it is compared after its restart")
                .isTrue();
        assertThat(completeResult(3, 0)).isFalse();
        cluster.deliver(scheduler -> scheduler.onWorkerChanged("u1"));
        assertThat(completeResult(4, 0))
                .as("whether it is compared after its second restart")
                .isTrue();
    }

    @Test
    void blockThatStaysInsideIsNotRequestedAgainAfterALostSession() {
        cluster.plan.setBlocks(BlockPlan.getDefaultInstance()).setUntrustedCode(SealedCode.getDefaultInstance());
        cluster.clock.repeat(0.25, () -> cluster.deliver(scheduler -> scheduler.onGroupStatus(0, 8, 0)));
        cluster.runFor(1);
        cluster.intercepts = call -> call.command().hasMap();
        cluster.submit("/input", JobSpec.newBuilder().setReduceCount(3).setPlacement(Placement.PLACEMENT_UNTRUSTED));
        cluster.runFor(2);
        UntrustedResultReference reference = UntrustedResultReference.newBuilder()
                .setUntrustedWorkerId("u1")
                .setTaskId(cluster.untrustedTasks.getFirst().getTaskId())
                .build();
        cluster.deliver(scheduler -> scheduler.onTaskFinished(new UntrustedPool.TaskResult(
                reference, List.of(new UntrustedPool.JobResult(false, 10, 0, 1000, List.of())))));
        cluster.runFor(0.2);
        cluster.calls.getLast().fail(TaskFailure.newBuilder().setKind(FailureKind.FAILURE_KIND_RESULT_UNUSABLE));
        cluster.runFor(0.5);
        Call inside = cluster.calls.getLast();
        assertThat(inside.command().getMap().hasUntrustedResult()).isFalse();

        inside.worker().kill(0.1);
        cluster.runFor(1);

        assertThat(cluster.untrustedTasks).hasSize(ScriptedCluster.SLICE_COUNT);
        assertThat(cluster.listCalls(call -> call.command()
                        .getMap()
                        .getBlock()
                        .equals(inside.command().getMap().getBlock())))
                .hasSize(3);
    }

    /** Returns whether the scheduler ordered a comparison of the result. */
    private boolean completeResult(int taskIndex, long verificationCpuNanos) {
        UntrustedResultReference reference = UntrustedResultReference.newBuilder()
                .setUntrustedWorkerId("u1")
                .setTaskId(cluster.untrustedTasks.get(taskIndex).getTaskId())
                .build();
        cluster.deliver(scheduler -> scheduler.onTaskFinished(new UntrustedPool.TaskResult(
                reference, List.of(new UntrustedPool.JobResult(false, 10, 0, 1000, List.of())))));
        cluster.runFor(0.2);
        Call completion = cluster.calls.getLast();
        completion
                .worker()
                .send(WorkerEvent.newBuilder()
                        .setMapFinished(MapFinished.newBuilder()
                                .setTaskId(completion.getTaskId())
                                .addOutcomes(SliceOutcome.newBuilder()
                                        .setVerificationCpuNanos(verificationCpuNanos)
                                        .setStatistics(
                                                MapStatistics.newBuilder().setCpuNanos(verificationCpuNanos)))));
        cluster.runFor(0.2);
        return completion.command().getMap().getJobs(0).getVerify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewriteMismatchWhoseAnswerWasLostRestartsItsJobUnmodified(boolean losesLeader) {
        cluster.plan.setBlocks(BlockPlan.newBuilder().setRewriteMapper(true));
        long jobId = startReducers();
        ScriptedCluster.Worker finder = cluster.workers.getFirst();
        finder.hello.addMismatchedJobIds(jobId);
        finder.kill(1);
        if (losesLeader) {
            cluster.failOver();
        }
        cluster.intercepts = _ -> false;
        cluster.runFor(10);

        assertThat(cluster.getState(jobId)).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(cluster.endedJobs.get(jobId).getPlacementReasonsList())
                .anyMatch(reason -> reason.contains("rewritten classes differed"));
    }

    private void reportFaultyWorker() {
        cluster.workers.getFirst().hello.clearFaultyWorkerIds().addFaultyWorkerIds("u1");
        cluster.failOver();
        cluster.runFor(1);
    }

    private void finishReducersWith(IntFunction<ReduceFinished.Builder> resultOfPartition) {
        cluster.intercepts = call -> {
            if (call.command().hasReduce()) {
                call.finishReduce(
                        resultOfPartition.apply(call.command().getReduce().getPartition()));
            }
            return call.command().hasReduce();
        };
    }

    /** Leaves each of the three reduce tasks running on a worker of its own. */
    private long startReducers() {
        cluster.intercepts = call -> call.command().hasReduce();
        long jobId = cluster.submit();
        cluster.runFor(2);
        return jobId;
    }

    private void requestEveryWrite() {
        cluster.intercepts = call -> {
            if (call.command().hasReduce()) {
                call.requestWrite();
            }
            return call.command().hasReduce();
        };
    }

    private Call findPartition(int partition) {
        return cluster.listCalls(call -> call.isPartition(partition)).getFirst();
    }

    private void loseNode(boolean isLeader, ScriptedCluster.Worker worker) {
        if (isLeader) {
            cluster.failOver();
        } else {
            worker.kill(100);
        }
        cluster.runFor(10);
    }
}
