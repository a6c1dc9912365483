package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.coordinator.block.CompactFile;
import dev.cordon.coordinator.schedule.SimulatedWorker.MappedSlice;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.Split;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Drives the real scheduler with simulated workers, link and catalog, and checks one invariant for each promise. */
final class Simulation implements JobCatalog {
    private static final long BLOCK_LENGTH = 25_000_000;

    record Setup(
            int trustedCount,
            int trustedThreads,
            int groupCount,
            int threadsPerGroup,
            double linkBitsPerSecond,
            int blockCount,
            long withheldBytesStep) {
        /** Each block withholds {@code withheldBytesStep} more bytes than the one before, which here is zero. */
        Setup(
                int trustedCount,
                int trustedThreads,
                int groupCount,
                int threadsPerGroup,
                double linkBitsPerSecond,
                int blockCount) {
            this(trustedCount, trustedThreads, groupCount, threadsPerGroup, linkBitsPerSecond, blockCount, 0);
        }
    }

    final SimulatedClock clock;
    final SimulatedPool pool;
    final SimulatedRanges ranges = new SimulatedRanges(this);
    final Map<String, SimulatedWorker> workers = new TreeMap<>();
    final Map<Long, JobReport> endedJobs = new TreeMap<>();
    /** The answers to ranges of cached slices, by whether they were split. */
    final Multiset<Boolean> rangeAnswers = HashMultiset.create();

    final int blockCount;
    long term = 1;
    double taskFaultProbability;
    boolean hasSideEffects;
    double planSeconds = 0.005;
    /** Otherwise one worker plans all jobs. */
    boolean hasDistinctMappers;
    /** When positive, deterministic jobs replay this many splits. Split {@code i} owns every such slice from {@code i} on. */
    int replayedSplitCount;

    int traceCallCount;
    /** Jobs with equal models then share their results. */
    boolean cachesResults;
    /** What reading a cached slice costs, as a share of mapping it. */
    double reuseCostShare = 1;
    /** By default so low that most listings restart their session's numbering. It applies to later sessions. */
    int maxListedHashCount = 20;
    /** Lets wrong results into the stores, as results that were not sampled would be. */
    boolean storesResultsAfterMismatch;
    /** Is asked once for each trusted map attempt, with its slice index. */
    IntPredicate failsMapAttempt = _ -> false;

    /** The factor by which cold code slows map work at each time. */
    DoubleUnaryOperator slowdownBySeconds = _ -> 1;

    /** Replaces the CPU time that each pool reports for a slice. */
    LongUnaryOperator misreportTrustedNanos = nanos -> nanos;

    LongUnaryOperator misreportUntrustedNanos = nanos -> nanos;

    /** This job stalls in every task that it shares. */
    long stallingJobId;

    /** Only then may a job fail. */
    boolean exceedsSpillDisks;

    double trustedCpuSeconds;
    int storedSliceCount;
    int replayCount;
    int spillFailureCount;
    int stalledTaskCount;
    /** Real time spent in the scheduler. */
    long schedulerNanos;

    private final Set<Long> killedJobIds = new HashSet<>();
    private final List<JobModel> models = new ArrayList<>();
    private final Map<Long, RunningJob> runningJobs = new TreeMap<>();
    private final Map<Long, Placement> placements = new HashMap<>();
    private CompactFile input;
    private Scheduler scheduler;

    Simulation(long seed, Setup setup) {
        clock = new SimulatedClock(seed);
        blockCount = setup.blockCount();
        pool = new SimulatedPool(this, setup.groupCount(), setup.threadsPerGroup(), setup.linkBitsPerSecond() / 8);
        scheduler = new Scheduler(term, setup.trustedCount(), this, pool, clock);
        List<String> workerIds = IntStream.range(0, setup.trustedCount())
                .mapToObj(index -> "t" + index)
                .toList();
        workerIds.forEach(id -> workers.put(id, new SimulatedWorker(id, setup.trustedThreads(), this)));
        List<CompactBlock> blocks = new ArrayList<>();
        for (int index = 0; index < blockCount; index++) {
            Block.Builder block = Block.newBuilder()
                    .setLength(BLOCK_LENGTH + index * setup.withheldBytesStep())
                    .setBlobId("%032d".formatted(index))
                    .setSanitizedId("%032d".formatted(index));
            int first = clock.getRandom().nextInt(workerIds.size());
            IntStream.range(0, Math.min(3, workerIds.size()))
                    .forEach(offset -> block.addReplicas(workerIds.get((first + offset) % workerIds.size())));
            blocks.add(new CompactBlock(block.build(), List.copyOf(block.getReplicasList())));
        }
        input = new CompactFile(
                FileEntry.newBuilder().setPath("/input").setVersion(1).build(), blocks);
        clock.repeat(Scheduler.TICK_NANOS / 1e9, () -> deliver(Scheduler::tick));
    }

    /** Makes the input of later jobs repeat its first {@code distinctCount} blocks, as a file that is listed twice does. */
    void repeatBlocks(int distinctCount) {
        List<? extends CompactBlock> blocks = input.blocks();
        input = new CompactFile(
                input.metadata(),
                IntStream.range(0, blockCount)
                        .mapToObj(index -> blocks.get(index % distinctCount))
                        .toList());
    }

    /** Gives later jobs a new version of the input, in which every {@code interval}-th block keeps only its sanitized copy. */
    void changeWithheldFields(int interval) {
        List<CompactBlock> blocks = new ArrayList<>(input.blocks());
        for (int index = 0; index < blockCount; index += interval) {
            Block block = input.toEntry(index, index + 1).getBlocks(0).toBuilder()
                    .setBlobId("%032d".formatted(blockCount + index))
                    .build();
            blocks.set(index, new CompactBlock(block, List.copyOf(block.getReplicasList())));
        }
        input = new CompactFile(input.metadata().toBuilder().setVersion(2).build(), blocks);
    }

    void killJob(long jobId) {
        killedJobIds.add(jobId);
        deliver(current -> current.killJob(jobId));
    }

    long addJob(JobModel model, Placement placement, double delaySeconds, String runId) {
        models.add(model);
        long jobId = models.size();
        placements.put(jobId, placement);
        clock.schedule(delaySeconds, () -> {
            RunningJob job = new RunningJob(
                    JobReport.newBuilder()
                            .setId(jobId)
                            .setSubmittedMillis(clock.getCurrentMillis())
                            .build(),
                    JobSpec.newBuilder()
                            .setPlacement(placement)
                            .setRunId(runId)
                            .putAllSettings(
                                    hasDistinctMappers ? Map.of("mapreduce.job.map.class", "Mapper" + jobId) : Map.of())
                            .addAllSplits(Collections.nCopies(replayedSplitCount, Split.getDefaultInstance()))
                            .setReduceCount(ranges.isEnabled ? model.partitionCount() : 0)
                            .build(),
                    List.of(input),
                    0);
            runningJobs.put(jobId, job);
            deliver(current -> current.onJobStarted(job));
        });
        return jobId;
    }

    /** Returns the makespan in simulated seconds. */
    double runToEnd(double limitSeconds) {
        while (endedJobs.size() < models.size() && clock.getSeconds() < limitSeconds) {
            clock.runNext();
        }
        assertThat(endedJobs).as("P4: every job finishes").hasSize(models.size());
        assertThat(pool.disclosedJobIds)
                .as("P1: only checked jobs reach the untrusted pool")
                .allMatch(id -> getModel(id).kind().mayLeave() && placements.get(id) != Placement.PLACEMENT_TRUSTED);
        return clock.getSeconds();
    }

    void runUntil(double seconds) {
        while (clock.getSeconds() < seconds) {
            clock.runNext();
        }
    }

    void failOver() {
        term++;
        pool.dropAllTasks();
        workers.values().forEach(SimulatedWorker::disconnect);
        scheduler = new Scheduler(term, workers.size(), this, pool, clock);
        runningJobs.values().forEach(scheduler::onJobStarted);
    }

    void deliver(Consumer<Scheduler> event) {
        long startNanos = System.nanoTime();
        event.accept(scheduler);
        scheduler.dispatch();
        schedulerNanos += System.nanoTime() - startNanos;
    }

    JobModel getModel(long jobId) {
        return models.get((int) jobId - 1);
    }

    long findFirstJobId(JobModel model) {
        return models.indexOf(model) + 1;
    }

    double getSlowdown() {
        return slowdownBySeconds.applyAsDouble(clock.getSeconds());
    }

    double getProjectedFinishSeconds() {
        JobReport stored = runningJobs.values().iterator().next().report().toBuilder()
                .setState(JobState.JOB_STATE_RUNNING)
                .build();
        return clock.getSeconds() + scheduler.getLiveReport(stored).getProjectedRemainingSeconds();
    }

    long countSuspendedJobs() {
        return runningJobs.values().stream()
                .map(job -> job.report().toBuilder()
                        .setState(JobState.JOB_STATE_RUNNING)
                        .build())
                .filter(report ->
                        scheduler.getLiveReport(report).getWaitingReason().contains("map output of other jobs"))
                .count();
    }

    boolean isRunning(long jobId) {
        return runningJobs.containsKey(jobId);
    }

    boolean drawTaskFault() {
        return taskFaultProbability > 0 && clock.getRandom().nextDouble() < taskFaultProbability;
    }

    @Override
    public CompletableFuture<JobReport> endJob(
            JobReport report, List<FileEntry> outputFiles, Set<Long> acceptedAttemptNumbers) {
        if (drawTaskFault()) {
            Status status = clock.getRandom().nextBoolean() ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
            return CompletableFuture.failedFuture(status.asRuntimeException());
        }
        boolean wasKilled = report.getState() == JobState.JOB_STATE_KILLED && killedJobIds.contains(report.getId());
        if (!wasKilled) {
            assertThat(report.getState())
                    .as("P4: no fault fails a job")
                    .isEqualTo(exceedsSpillDisks ? JobState.JOB_STATE_FAILED : JobState.JOB_STATE_SUCCEEDED);
        }
        assertThat(runningJobs.remove(report.getId()))
                .as("P3: a job commits once")
                .isNotNull();
        if (!exceedsSpillDisks && !wasKilled) {
            checkOutput(report, outputFiles);
        }
        if (term == 1) {
            assertThat(report.getLinkBytesToTrusted())
                    .as("P5: the report holds every byte that crossed for the job")
                    .isEqualTo(pool.linkBytesByJob.getOrDefault(report.getId(), 0L));
        }
        endedJobs.put(report.getId(), report);
        clock.schedule(0.005, () -> deliver(current -> current.onJobEnded(report.getId())));
        return CompletableFuture.completedFuture(report);
    }

    private void checkOutput(JobReport report, List<FileEntry> outputFiles) {
        JobModel model = getModel(report.getId());
        assertThat(outputFiles.stream().map(FileEntry::getPath))
                .as("P3: the commit holds each partition once")
                .doesNotHaveDuplicates()
                .hasSize(model.partitionCount());
        List<List<MappedSlice>> partitions = outputFiles.stream()
                .flatMap(file -> ranges.checkFile(file).stream())
                .toList();
        for (List<MappedSlice> merged : partitions) {
            SimulatedMerges.checkCoverage(merged);
            assertThat(merged.stream()
                            .filter(mapped -> mapped.rangeCount() == 0)
                            .mapToInt(MappedSlice::slice)
                            .sorted()
                            .toArray())
                    .as("P2: each slice is counted once")
                    .isEqualTo(IntStream.range(0, blockCount).toArray());
            assertThat(merged).as("P2: no wrong result is counted").noneMatch(MappedSlice::wrong);
        }
        if (model.kind() == JobModel.Kind.NONDETERMINISTIC) {
            assertThat(partitions.stream().map(Set::copyOf).distinct())
                    .as("P2: all partitions of a nondeterministic mapper come from the same attempts")
                    .hasSize(1);
        }
    }

    @Override
    public CompletableFuture<JobReport> updateJob(JobReport report) {
        runningJobs.computeIfPresent(
                report.getId(), (_, job) -> new RunningJob(report, job.spec(), job.inputs(), job.ageMillis()));
        return CompletableFuture.completedFuture(report);
    }

    @Override
    public CompletableFuture<JobReport> submitJob(JobSpec spec) {
        throw new UnsupportedOperationException("the scheduler submits no job");
    }

    @Override
    public CompletableFuture<JobReport> getJob(long jobId) {
        throw new UnsupportedOperationException("the scheduler reads no report");
    }

    @Override
    public CompletableFuture<List<JobReport>> listJobs() {
        throw new UnsupportedOperationException("the scheduler reads no report");
    }

    @Override
    public CompletableFuture<List<FileEntry>> getInputs(JobSpec spec) {
        throw new UnsupportedOperationException("the scheduler reads no input");
    }
}
