package dev.cordon.trusted.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.cache.CacheLookup;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapRange;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.PlanTask;
import dev.cordon.protocol.task.RangeFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.SplitPlan;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.task.ScriptedLeader.Session;
import io.grpc.Context;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TaskRunnerTest {
    private static final MapStrategy BY_SPLIT = new MapStrategy.BySplit(SplitPlan.getDefaultInstance());
    private static final MapStrategy BY_BLOCK = new MapStrategy.ByBlock(BlockPlan.getDefaultInstance());
    /** Its elements are the file's blocks. */
    private static final List<String> RECORDS = List.of("\uFEFFhé\r\n", "a\rb\n", "\n", "€x\r\n", "a\n", "end");

    private static final String CACHE_KEY_SETTING = "cacheKey";
    private static final byte[] CONTENT = String.join("", RECORDS).getBytes(UTF_8);

    private final ScriptedLeader leader = new ScriptedLeader();
    private final LocalClusterFiles files = new LocalClusterFiles();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final Session[] workers = new Session[2];
    private final SilentStores silentStores = new SilentStores();
    private final ScriptedResults results = new ScriptedResults();
    private ClusterDirectory cluster;
    private Path input;
    private final AtomicInteger planCount = new AtomicInteger();
    private long jobId;

    /** While a test holds this class's lock, it ignores interrupts, as a loop in a library does. */
    public static class BlockingComparator extends Text.Comparator {
        @Override
        public int compare(byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength) {
            synchronized (BlockingComparator.class) {
                return super.compare(left, leftStart, leftLength, right, rightStart, rightLength);
            }
        }
    }

    /** Puts its attempt in the state in which another thread has recorded an abort, and has yet to cancel the execution. */
    public static class WritesWhileAborted extends BracketingMapper {
        @Override
        @SuppressWarnings("unchecked")
        protected void setup(Context context) throws IOException {
            try {
                Method findCurrent = Attempt.class.getDeclaredMethod("findCurrent");
                Field abortReason = Attempt.class.getDeclaredField("abortReason");
                AccessibleObject.setAccessible(new AccessibleObject[] {findCurrent, abortReason}, true);
                ((AtomicReference<TaskException>) abortReason.get(findCurrent.invoke(null)))
                        .set(TaskException.forCancellation());
            } catch (ReflectiveOperationException e) {
                throw new IOException(e);
            }
            ProcessStateGuard.beforeCall("java/sql/Statement", "executeUpdate");
            Files.createFile(Path.of(context.getConfiguration().get("gate") + ".written"));
        }
    }

    public static class IgnoresReadErrors extends BracketingMapper {
        @Override
        protected void setup(Context context) {
            try {
                FileSystem.get(context.getConfiguration())
                        .open(new org.apache.hadoop.fs.Path("/unreachable"))
                        .close();
            } catch (IOException e) {
                context.setStatus("no lookup table");
            }
        }
    }

    public static class IgnoresRefusals extends BracketingMapper {
        @Override
        protected void setup(Context context) {
            try {
                FileSystem.get(context.getConfiguration())
                        .open(new org.apache.hadoop.fs.Path("/under-replicated"))
                        .close();
            } catch (IOException e) {
                context.setStatus("refused");
            }
        }
    }

    public static class FailsAfterManyEmissions extends IgnoresReadErrors {
        @Override
        protected void setup(Context context) {
            try {
                for (int index = 0; index < 100_000; index++) {
                    context.write(new Text("1"), new Text());
                }
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
            super.setup(context);
        }
    }

    @BeforeAll
    void startWorkers(@TempDir Path directory) throws Exception {
        input = Files.write(directory.resolve("input.txt"), CONTENT);
        cluster = ClusterDirectory.provisionLoopback(directory.resolve("cluster"), 1, 1, 3, 0);
        Transport gateway = cluster.openNodeTransport("gateway-1");
        resources.add(gateway);
        gateway.startServer(List.of(GuardedService.allow(results, Role.TRUSTED_WORKER)));
        Transport silentWorker = cluster.openNodeTransport("trusted-3");
        resources.add(silentWorker);
        silentWorker.startServer(List.of(GuardedService.allow(silentStores, Role.TRUSTED_WORKER)));
        Transport coordinator = cluster.openNodeTransport("coordinator-1");
        resources.add(coordinator);
        coordinator.startServer(List.of(GuardedService.allow(leader, Role.TRUSTED_WORKER)));
        for (int index = 0; index < workers.length; index++) {
            startWorker(index);
        }
    }

    private void startWorker(int index) throws Exception {
        Transport transport = cluster.openNodeTransport("trusted-" + (index + 1));
        TaskRunner runner = new TaskRunner(
                transport,
                files,
                _ -> (_, _, _, _, _, _) -> JobPlan.newBuilder()
                        .setPartitionCount(planCount.incrementAndGet())
                        .build());
        resources.addAll(List.of(transport, runner));
        transport.startServer(runner.getServices());
        runner.start();
        workers[index] = leader.acceptSession("trusted-" + (index + 1));
    }

    @AfterAll
    void stopWorkers() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void blocksGiveWhatHadoopsLineReaderGivesForEverySplitSize(int reduceCount) throws Exception {
        for (int splitSize = 3; splitSize <= CONTENT.length; splitSize++) {
            int splitCount = defineJob(BracketingMapper.class, BY_SPLIT, reduceCount, splitSize);
            for (int slice = 0; slice < splitCount; slice++) {
                assertThat(mapSplit(workers[slice % 2], slice, 1).getFailure().getMessage())
                        .isEmpty();
            }
            Map<String, String> expected = reduceAll(splitCount);
            defineJob(BracketingMapper.class, BY_BLOCK, reduceCount, splitSize);
            for (int slice = RECORDS.size() - 1; slice >= 0; slice--) {
                assertThat(mapBlock(workers[slice % 2], slice).getFailure().getMessage())
                        .isEmpty();
            }

            assertThat(expected).containsKey("_SUCCESS").containsEntry("MAP_INPUT_RECORDS", "7");
            assertThat(reduceAll(RECORDS.size())).as("split size %d", splitSize).isEqualTo(expected);
        }
    }

    @Test
    void reduceRequiresEachSliceExactlyOnce() throws Exception {
        defineJob(BracketingMapper.class, BY_SPLIT, 2, 12);
        mapSplit(workers[0], 0, 1);
        assertThat(reduce(0, 2, workers[0]).getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_STORE_LOST);
        assertThat(reduce(0, 2, workers).getFailure().getLostStoresList()).containsExactly(createReference(workers[1]));

        mapSplit(workers[0], 1, 1);
        assertThat(mapSplit(workers[0], 1, 1).hasFailure()).isFalse();
        assertThat(reduce(0, 2, workers[0]).getCountersList())
                .contains(CounterValue.newBuilder()
                        .setGroup("test")
                        .setName("setups")
                        .setValue(2)
                        .build());

        mapSplit(workers[1], 1, 1);
        TaskFailure repetition = reduce(0, 2, workers).getFailure();
        assertThat(repetition.getKind()).isEqualTo(FailureKind.FAILURE_KIND_STORE_LOST);
        assertThat(repetition.getLostStoresList()).containsExactly(createReference(workers[1]));
    }

    @Test
    void rangeHasOneAnswerOnlyIfAllOfItIsCached() throws Exception {
        MapRange.Builder range = MapRange.newBuilder();
        for (int slice = 0; slice < RECORDS.size(); slice++) {
            range.addSliceIndexes(slice).addTasks(createBlockTask(slice).setTaskId(1_000 + slice));
        }
        List<List<CounterValue>> counters = new ArrayList<>();
        for (boolean isCached : List.of(false, true)) {
            defineJob(BracketingMapper.class, BY_BLOCK, 2, 12, Map.of(CACHE_KEY_SETTING, "range"));
            workers[0].runTask(WorkerCommand.newBuilder()
                    .setCacheLookup(CacheLookup.newBuilder().setCacheName("range-unmodified-ordered")));
            range.clearJobs().addJobsBuilder().setJobId(jobId).setStoreId(1).setTaskMask((1 << RECORDS.size()) - 1);

            RangeFinished finished = workers[0]
                    .runTask(WorkerCommand.newBuilder().setMapRange(range))
                    .getRangeFinished();

            assertThat(finished.getTaskId()).isEqualTo(1_000);
            // A slow machine may split a cached range too.
            assertThat(finished.getIsSplit() || isCached).isTrue();
            long reusedCount = finished.getIsSplit() ? 0 : finished.getRowsReused(0);
            for (int count = 0; finished.getIsSplit() && count < RECORDS.size(); count++) {
                SliceOutcome outcome = workers[0].takeEvent().getMapFinished().getOutcomes(0);
                reusedCount += outcome.getStatistics().getRowsReused();
            }
            assertThat(reusedCount).isEqualTo(isCached ? 7 : 0);
            counters.add(reduce(0, RECORDS.size(), workers[0]).getCountersList());
        }
        // The slices are mapped concurrently, and the first to finish decides the order of the counters.
        assertThat(counters.getLast()).isNotEmpty().containsExactlyInAnyOrderElementsOf(counters.getFirst());
    }

    @Test
    void fetchesConcurrentlyAndStopsWhenCancelled() throws Exception {
        defineJob(BracketingMapper.class, BY_SPLIT, 2, 12);
        StoreReference store =
                createReference(workers[0]).toBuilder().setWorkerId("trusted-3").build();
        workers[0].send(WorkerCommand.newBuilder()
                .setReduce(ReduceTask.newBuilder()
                        .setTaskId(7)
                        .setJobId(jobId)
                        .addAllStores(List.of(store, store, store))));
        silentStores.startedCalls.acquire(3);

        ReduceFinished finished = workers[0]
                .runTask(WorkerCommand.newBuilder().setCancelTaskId(7))
                .getReduceFinished();

        assertThat(finished.getFailure())
                .isEqualTo(TaskException.forCancellation().getFailure());
        silentStores.cancelledCalls.acquire(3);
    }

    @Test
    void deniedAttemptWritesNothing() throws Exception {
        defineJob(WritesWhileAborted.class, BY_SPLIT, 2, 12);
        WorkerEvent request = workers[0].runTask(WorkerCommand.newBuilder()
                .setMap(MapTask.newBuilder()
                        .setTaskId(8)
                        .addJobs(JobSlice.newBuilder().setJobId(jobId).setStoreId(1))));
        assertThat(request.getRequestWriteTaskId()).isEqualTo(8);

        WorkerEvent answer = workers[0].runTask(WorkerCommand.newBuilder().setCancelTaskId(8));

        assertThat(answer.getMapFinished().getOutcomes(0).hasFailure()).isTrue();
        assertThat(Path.of(input + ".gate.written")).doesNotExist();
    }

    @Test
    void storeSurvivesTheSession() throws Exception {
        defineJob(BracketingMapper.class, BY_SPLIT, 2, 12);
        mapSplit(workers[0], 0, 5);
        workers[0].end();
        workers[0] = leader.acceptSession(workers[0].workerId);

        StoreState store = workers[0].hello.getStoresList().stream()
                .filter(state -> state.getJobId() == jobId)
                .findFirst()
                .orElseThrow();
        assertThat(store.getStoreId()).isEqualTo(5);
        assertThat(store.getStatistics().getRowsMappedTrusted()).isEqualTo(4);
        assertThat(mapSplit(workers[0], 1, 4).getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_STORE_LOST);
    }

    @Test
    void planSurvivesTheSessionUntilTheJobIsReleased() throws Exception {
        PlanTask.Builder task = PlanTask.newBuilder().setJobId(++jobId);
        JobPlan first = runPlan(task, "first");
        workers[0].end();
        workers[0] = leader.acceptSession(workers[0].workerId);
        assertThat(workers[0].hello.getPlannedJobIdsList()).contains(jobId);
        assertThat(runPlan(task, "first")).isEqualTo(first);
        JobPlan second = runPlan(task, "second");
        workers[0].send(WorkerCommand.newBuilder().setReleaseJobId(jobId));
        assertThat(List.of(first, second, runPlan(task, "second"))).doesNotHaveDuplicates();
    }

    private JobPlan runPlan(PlanTask.Builder task, String submissionId) throws InterruptedException {
        task.getSpecBuilder().setSubmissionId(submissionId);
        return workers[0]
                .runTask(WorkerCommand.newBuilder().setPlan(task))
                .getPlanFinished()
                .getPlan();
    }

    @Test
    void stalledJobKeepsItsTaskAndReleasesTheOthers() throws Exception {
        MapTask.Builder task = MapTask.newBuilder().setPath(input.toString()).setBlock(files.addBlob(CONTENT));
        for (Class<?> mapper : List.of(BracketingMapper.class, GatedMapper.class, BracketingMapper.class)) {
            defineJob(mapper, BY_BLOCK, 2, CONTENT.length);
            task.addJobs(JobSlice.newBuilder().setJobId(jobId).setStoreId(1));
        }
        MapFinished first =
                workers[0].runTask(WorkerCommand.newBuilder().setMap(task)).getMapFinished();
        assertThat(first.getStalledJobIndex()).isEqualTo(1);
        assertThat(first.getOutcomes(0).hasFailure()).isFalse();
        assertThat(first.getOutcomes(2).getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_DISPLACED);

        Files.createFile(Path.of(input + ".gate"));
        MapFinished second = workers[0].takeEvent().getMapFinished();
        assertThat(second.hasStalledJobIndex()).isFalse();
        assertThat(second.getOutcomesList()).singleElement().matches(outcome -> !outcome.hasFailure());
        assertThat(mapSlice(workers[0], task.clearJobs(), 0, 1).getStatistics().getRowsMappedTrusted())
                .as("the displaced job's store lacked the slice")
                .isPositive();
    }

    /** A cached range queues many tasks for each thread, and each would otherwise stall in turn. */
    @Test
    void queuedTasksSkipAJobThatHasStalledOnEveryThread() throws Exception {
        defineJob(GatedMapper.class, BY_BLOCK, 2, 12, Map.of("gate", input + ".queued"));
        int threadCount = workers[0].hello.getThreadCount();
        for (int slice = 0; slice < 3 * threadCount; slice++) {
            MapTask.Builder task = createBlockTask(RECORDS.size() - 1).setTaskId(2_000 + slice);
            task.addJobsBuilder().setJobId(jobId).setSliceIndex(slice).setStoreId(1);
            workers[0].send(WorkerCommand.newBuilder().setMap(task));
        }
        for (int count = 1; count <= 3 * threadCount; count++) {
            SliceOutcome outcome = workers[0].takeEvent().getMapFinished().getOutcomes(0);
            boolean isDisplaced = outcome.getFailure().getKind() == FailureKind.FAILURE_KIND_DISPLACED;
            assertThat(isDisplaced || (count > threadCount && !outcome.hasFailure()))
                    .as("answer %d: %s", count, outcome)
                    .isTrue();
            if (count == threadCount) {
                Files.createFile(Path.of(input + ".queued"));
            }
        }
    }

    @Test
    void answersTheTasksOfAReleasedJob() throws Exception {
        defineJob(BracketingMapper.class, BY_BLOCK, 2, 12);
        workers[0].send(WorkerCommand.newBuilder().setReleaseJobId(jobId));

        assertThat(mapBlock(workers[0], 0).hasFailure()).isTrue();
        assertThat(reduce(0, 0).hasFailure()).isTrue();
    }

    @Test
    void readFaultFailsTheAttemptAlthoughTheJobCatchesIt() throws Exception {
        defineJob(IgnoresReadErrors.class, BY_SPLIT, 2, 12);

        SliceOutcome outcome = mapSplit(workers[0], 0, 1);

        assertThat(outcome.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_TRANSIENT);
        assertThat(outcome.getFailure().getMessage()).contains("No replica answered");
    }

    @Test
    void refusalThatAFaultCausedFailsTheAttemptAlthoughTheJobCatchesIt() throws Exception {
        defineJob(IgnoresRefusals.class, BY_SPLIT, 2, 12);
        assertThat(mapSplit(workers[0], 0, 1).getFailure().getMessage()).contains("has 1 replicas");
    }

    @Test
    void faultInThePartlyStoredSliceDiscardsTheStore() throws Exception {
        defineJob(FailsAfterManyEmissions.class, BY_SPLIT, 2, 12);

        assertThat(mapSplit(workers[0], 0, 1).getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_STORE_LOST);
        assertThat(reduce(0, 0, workers[0]).getFailure().getLostStoresList())
                .containsExactly(createReference(workers[0]));
    }

    @ParameterizedTest
    @CsvSource({
        "FAILED, WRONG, FAILURE_KIND_MISMATCH, false, false",
        "FAILED, WRONG, FAILURE_KIND_MISMATCH, false, true",
        "MALFORMED, WRONG, FAILURE_KIND_MISMATCH, false, false",
        "FAILED, UNSTABLE, FAILURE_KIND_REWRITE_MISMATCH, false, false",
        "FAILED, RIGHT, , true, false",
        "FAILED, RIGHT, , true, true",
        "RIGHT, RIGHT, , false, false"
    })
    void comparisonMovesToNextJobWhenChosenJobFails(
            ScriptedResults.Kind chosen,
            ScriptedResults.Kind next,
            FailureKind expectedFailure,
            boolean passesComparison,
            boolean usesRewrite,
            @TempDir Path directory)
            throws Exception {
        JobDefinition.Builder definition = results.prepareResults(directory, 1, List.of(chosen, next));
        MapTask.Builder task = results.createTask(files).setVerifiesWithRewrite(usesRewrite);
        for (int index = 0; index < 2; index++) {
            workers[0].send(WorkerCommand.newBuilder().setDefineJob(definition.setJobId(++jobId)));
            task.addJobs(JobSlice.newBuilder()
                    .setJobId(jobId)
                    .setStoreId(1)
                    .setSliceIndex(1)
                    .setResultIndex(index)
                    .setVerify(index == 0));
        }

        MapFinished finished =
                workers[0].runTask(WorkerCommand.newBuilder().setMap(task)).getMapFinished();
        List<SliceOutcome> outcomes = finished.getOutcomesList();

        assertThat(outcomes.getFirst().hasFailure()).as("%s", outcomes).isEqualTo(chosen != ScriptedResults.Kind.RIGHT);
        SliceOutcome outcome = outcomes.getLast();
        assertThat(outcome.hasFailure() ? outcome.getFailure().getKind() : null)
                .as("%s", outcome)
                .isEqualTo(expectedFailure);
        assertThat(outcome.getVerificationCpuNanos() > 0).isEqualTo(passesComparison);
        if (expectedFailure == FailureKind.FAILURE_KIND_MISMATCH) {
            workers[0].end();
            workers[0] = leader.acceptSession(workers[0].workerId);
            assertThat(workers[0].hello.getFaultyWorkerIdsList()).containsExactly(finished.getFaultyWorkerId());
        }
        assertThat(finished.getFaultyWorkerId())
                .isEqualTo(expectedFailure == FailureKind.FAILURE_KIND_MISMATCH ? "untrusted-1" : "");
    }

    @ParameterizedTest
    @EnumSource(names = {"WRONG", "UNSTABLE"})
    void mismatchSurvivesTheRestartOfItsFinder(ScriptedResults.Kind kind, @TempDir Path directory) throws Exception {
        workers[1].send(WorkerCommand.newBuilder()
                .setDefineJob(
                        results.prepareResults(directory, 1, List.of(kind)).setJobId(++jobId)));
        MapTask.Builder task = results.createTask(files)
                .addJobs(JobSlice.newBuilder()
                        .setJobId(jobId)
                        .setStoreId(1)
                        .setSliceIndex(1)
                        .setVerify(true));
        workers[1].runTask(WorkerCommand.newBuilder().setMap(task));
        // The last two are this worker's runner and transport.
        resources.removeLast().close();
        resources.removeLast().close();
        startWorker(1);

        if (kind == ScriptedResults.Kind.WRONG) {
            assertThat(workers[1].hello.getFaultyWorkerIdsList()).containsExactly("untrusted-1");
        } else {
            assertThat(workers[1].hello.getMismatchedJobIdsList()).containsExactly(jobId);
        }
    }

    /** The first reducer fetches from its own worker, and the second from another. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fetchThatIgnoresTheTaskTimeoutFailsItsReader(int partition) throws Exception {
        defineJob(
                BracketingMapper.class,
                BY_SPLIT,
                2,
                CONTENT.length,
                Map.of(
                        MRJobConfig.KEY_COMPARATOR,
                        BlockingComparator.class.getName(),
                        MRJobConfig.TASK_TIMEOUT,
                        "4000"));
        assertThat(mapSplit(workers[0], 0, 1).getFailure().getMessage()).isEmpty();
        synchronized (BlockingComparator.class) {
            assertThat(reduce(partition, 1, workers[0]).getFailure().getMessage())
                    .contains(MRJobConfig.TASK_TIMEOUT);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, true, RIGHT, SMALL,", "0, true, UNSTABLE, SMALL, FAILURE_KIND_REWRITE_MISMATCH",
        "1, true, UNSTABLE, SMALL,", "1, false, UNSTABLE, SMALL,",
        "0, false, RIGHT, SMALL,", "0, false, UNSTABLE, SMALL, FAILURE_KIND_REWRITE_MISMATCH",
        "0, true, RIGHT, LARGE,", "0, true, UNSTABLE, LARGE, FAILURE_KIND_REWRITE_MISMATCH",
        "0, false, RIGHT, LARGE,", "0, false, UNSTABLE, LARGE, FAILURE_KIND_REWRITE_MISMATCH",
        "0, true, WRONG, LARGE, FAILURE_KIND_MISMATCH", "0, false, RIGHT, VOLATILE, FAILURE_KIND_NEEDS_SPLITS",
        "0, true, RIGHT, DEFECTIVE, FAILURE_KIND_REWRITE_MISMATCH",
                "0, false, RIGHT, DEFECTIVE, FAILURE_KIND_REWRITE_MISMATCH"
    })
    void firstSliceIsComparedWithUnmodifiedClassesInEitherPool(
            int sliceIndex,
            boolean isOffloaded,
            ScriptedResults.Kind kind,
            ScriptedResults.BlockKind blockKind,
            FailureKind expectedFailure,
            @TempDir Path directory)
            throws Exception {
        JobDefinition.Builder definition = results.prepareResults(directory, sliceIndex, List.of(kind), blockKind);
        MapTask.Builder task = results.createTask(files);
        assertSliceFailure(definition, isOffloaded ? task : task.clearUntrustedResult(), sliceIndex, expectedFailure);
    }

    /** A job that pauses, as on a contended core, is charged most of the CPU time of the rounds that it shares. */
    @Test
    void comparisonIsWithinTheCpuTimeOfAnInterleavedSlice(@TempDir Path directory) throws Exception {
        JobDefinition.Builder definition = results.prepareResults(
                directory, 0, List.of(ScriptedResults.Kind.RIGHT), ScriptedResults.BlockKind.LARGE);
        MapTask.Builder task = results.createTask(files);
        for (boolean pauses : List.of(false, false, false, true)) {
            definition.getSpecBuilder().putSettings("pauses", Boolean.toString(pauses));
            workers[0].send(WorkerCommand.newBuilder().setDefineJob(definition.setJobId(++jobId)));
            task.addJobs(JobSlice.newBuilder().setJobId(jobId).setStoreId(1));
        }

        MapFinished finished =
                workers[0].runTask(WorkerCommand.newBuilder().setMap(task)).getMapFinished();

        assertThat(finished.getOutcomesList()).hasSize(4).allSatisfy(outcome -> {
            assertThat(outcome.hasFailure()).as("%s", outcome).isFalse();
            assertThat(outcome.getVerificationCpuNanos())
                    .isBetween(1L, outcome.getStatistics().getCpuNanos());
        });
    }

    @ParameterizedTest
    @CsvSource({
        "north south, true,",
        "north west, true, FAILURE_KIND_REWRITE_MISMATCH",
        "north south west, true, FAILURE_KIND_REWRITE_MISMATCH",
        "north south, false, FAILURE_KIND_NEEDS_SPLITS"
    })
    void standInsNeverDecideAgainstTheOwnReader(
            String fileValues, boolean isRewritten, FailureKind expectedFailure, @TempDir Path directory)
            throws Exception {
        OrcTable table = new OrcTable(directory, "north", "south");
        table.writeFile(fileValues.split(" "));
        assertSliceFailure(table.defineJob(isRewritten), table.createTask(files), 0, expectedFailure);
    }

    private void assertSliceFailure(
            JobDefinition.Builder definition, MapTask.Builder task, int sliceIndex, FailureKind expectedFailure)
            throws Exception {
        workers[0].send(WorkerCommand.newBuilder().setDefineJob(definition.setJobId(++jobId)));
        task.addJobs(JobSlice.newBuilder().setJobId(jobId).setStoreId(1).setSliceIndex(sliceIndex));
        SliceOutcome outcome = workers[0]
                .runTask(WorkerCommand.newBuilder().setMap(task))
                .getMapFinished()
                .getOutcomes(0);
        assertThat(outcome.hasFailure() ? outcome.getFailure().getKind() : null)
                .as("%s", outcome)
                .isEqualTo(expectedFailure);
    }

    /** Returns the number of splits. */
    private int defineJob(Class<?> mapper, MapStrategy strategy, int reduceCount, int splitSize) {
        return defineJob(mapper, strategy, reduceCount, splitSize, Map.of());
    }

    private int defineJob(
            Class<?> mapper, MapStrategy strategy, int reduceCount, int splitSize, Map<String, String> settings) {
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setReduceCount(reduceCount)
                .setOutputPath("/output")
                .putSettings("gate", input + ".gate")
                .putAllSettings(settings)
                .addInputFiles(InputFile.newBuilder().setPath(input.toString()))
                .putAllSettings(Map.of(
                        "mapred.mapper.new-api",
                        "true",
                        "mapred.reducer.new-api",
                        "true",
                        MRJobConfig.MAP_CLASS_ATTR,
                        mapper.getName(),
                        MRJobConfig.OUTPUT_KEY_CLASS,
                        Text.class.getName(),
                        MRJobConfig.NUM_REDUCES,
                        Integer.toString(reduceCount),
                        FileOutputFormat.OUTDIR,
                        "cordon:/output"));
        for (int start = 0; start < CONTENT.length; start += splitSize) {
            spec.addSplits(Split.newBuilder()
                    .setStart(start)
                    .setLength(Math.min(splitSize, CONTENT.length - start))
                    .setTaskIndex(spec.getSplitsCount()));
        }
        JobDefinition.Builder definition = JobDefinition.newBuilder()
                .setJobId(++jobId)
                .setSpec(spec)
                .setPlan(JobPlan.newBuilder()
                        .mergeFrom(strategy.writeTo(JobPlan.newBuilder()).build())
                        .setPartitionCount(2)
                        .setCacheKey(settings.getOrDefault(CACHE_KEY_SETTING, ""))
                        .setMapperTraits(MapperTraits.newBuilder().setHasSplitEffects(true)));
        for (Session worker : workers) {
            worker.send(WorkerCommand.newBuilder().setDefineJob(definition));
        }
        return spec.getSplitsCount();
    }

    private SliceOutcome mapSplit(Session worker, int slice, long storeId) throws InterruptedException {
        return mapSlice(worker, MapTask.newBuilder(), slice, storeId);
    }

    private SliceOutcome mapBlock(Session worker, int slice) throws InterruptedException {
        return mapSlice(worker, createBlockTask(slice), slice, 1);
    }

    private MapTask.Builder createBlockTask(int slice) {
        return MapTask.newBuilder()
                .setPath(input.toString())
                .setOffsetInFile(String.join("", RECORDS.subList(0, slice)).getBytes(UTF_8).length)
                .setBlock(files.addBlob(RECORDS.get(slice).getBytes(UTF_8)));
    }

    private SliceOutcome mapSlice(Session worker, MapTask.Builder task, int slice, long storeId)
            throws InterruptedException {
        task.addJobs(JobSlice.newBuilder().setJobId(jobId).setSliceIndex(slice).setStoreId(storeId));
        return worker.runTask(WorkerCommand.newBuilder().setMap(task))
                .getMapFinished()
                .getOutcomes(0);
    }

    private StoreReference createReference(Session worker) {
        return StoreReference.newBuilder()
                .setJobId(jobId)
                .setWorkerId(worker.workerId)
                .setStoreId(1)
                .build();
    }

    private ReduceFinished reduce(int partition, int sliceCount, Session... holders) throws InterruptedException {
        ReduceTask.Builder task = ReduceTask.newBuilder()
                .setJobId(jobId)
                .setPartition(partition)
                .setSliceCount(sliceCount)
                .addAllStores(Arrays.stream(holders).map(this::createReference).toList());
        return workers[partition]
                .runTask(WorkerCommand.newBuilder().setReduce(task))
                .getReduceFinished();
    }

    /** Returns the content of the job's files and the values of its counters, by name. */
    private Map<String, String> reduceAll(int sliceCount) throws InterruptedException {
        Map<String, String> results = new TreeMap<>();
        for (int partition = 0; partition < 2; partition++) {
            ReduceFinished finished =
                    sliceCount == 1 ? reduce(partition, 1, workers[0]) : reduce(partition, sliceCount, workers);
            assertThat(finished.getFailure().getMessage()).isEmpty();
            for (FileEntry file : finished.getFilesList()) {
                results.put(file.getPath(), new String(files.readBlob(file.getBlocks(0)), UTF_8));
            }
            for (CounterValue counter : finished.getCountersList()) {
                results.merge(counter.getName(), Long.toString(counter.getValue()), (a, b) -> a + "+" + b);
            }
        }
        return results;
    }
}
