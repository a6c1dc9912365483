package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.coordinator.block.CompactFile;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.PlanFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.protocol.untrusted.UntrustedTask;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Drives the real scheduler with workers whose answers a test chooses. Unless it does, every task succeeds. */
final class ScriptedCluster implements JobCatalog, UntrustedPool {
    static final int SLICE_COUNT = 6;

    /** A task that a worker has received. */
    record Call(Worker worker, WorkerCommand command) {
        long getTaskId() {
            return command.hasPlan()
                    ? command.getPlan().getTaskId()
                    : command.hasMap()
                            ? command.getMap().getTaskId()
                            : command.getReduce().getTaskId();
        }

        boolean isPartition(int partition) {
            return command.hasReduce() && command.getReduce().getPartition() == partition;
        }

        void requestWrite() {
            worker.send(WorkerEvent.newBuilder().setRequestWriteTaskId(getTaskId()));
        }

        void reportExternalRead(long jobId) {
            worker.send(WorkerEvent.newBuilder().setExternalReadJobId(jobId));
        }

        void fail(TaskFailure.Builder failure) {
            WorkerEvent.Builder answer = WorkerEvent.newBuilder();
            if (command.hasPlan()) {
                answer.getPlanFinishedBuilder().setTaskId(getTaskId()).setFailure(failure);
            } else if (command.hasMap()) {
                answer.getMapFinishedBuilder()
                        .setTaskId(getTaskId())
                        .addAllOutcomes(Collections.nCopies(
                                command.getMap().getJobsCount(),
                                SliceOutcome.newBuilder().setFailure(failure).build()));
            } else {
                answer.getReduceFinishedBuilder().setTaskId(getTaskId()).setFailure(failure);
            }
            worker.send(answer);
        }

        void finishReduce(ReduceFinished.Builder result) {
            worker.send(WorkerEvent.newBuilder().setReduceFinished(result.setTaskId(getTaskId())));
        }
    }

    final SimulatedClock clock = new SimulatedClock(1);
    final List<Worker> workers = new ArrayList<>();
    final List<Call> calls = new ArrayList<>();
    final List<Long> permittedTaskIds = new ArrayList<>();
    final Map<Long, JobReport> endedJobs = new TreeMap<>();
    final List<UntrustedTask> untrustedTasks = new ArrayList<>();
    final JobPlan.Builder plan = JobPlan.newBuilder()
            .setMapperTraits(MapperTraits.newBuilder().setDeterministic(true))
            .setHasSideEffects(true)
            .setPartitionCount(3);

    /** Returns whether the test answers the call itself. */
    Predicate<Call> intercepts = _ -> false;

    Supplier<Status> commitStatus = () -> Status.OK;
    Set<Long> committedAttemptNumbers = Set.of();
    Set<String> savedRevocations = Set.of();
    int recoveryCount;
    /** Suspends the ticks. */
    boolean isSchedulerBusy;

    Scheduler scheduler;
    private final Map<Long, RunningJob> runningJobs = new TreeMap<>();
    private long term;
    private long lastJobId;

    ScriptedCluster(int workerCount) {
        IntStream.range(0, workerCount).forEach(_ -> addWorker());
        failOver();
        clock.repeat(Scheduler.TICK_NANOS / 1e9, () -> {
            if (!isSchedulerBusy) {
                deliver(Scheduler::tick);
            }
        });
    }

    /** The next leader counts the worker. */
    void addWorker() {
        workers.add(new Worker("t" + workers.size()));
    }

    long submit(String inputPath, JobSpec.Builder spec) {
        List<CompactBlock> blocks = IntStream.range(0, SLICE_COUNT)
                .mapToObj(index -> Block.newBuilder()
                        .setLength(100)
                        .setBlobId("%032d".formatted(index))
                        .setSanitizedId("%032d".formatted(index))
                        .build())
                .map(block -> new CompactBlock(block, List.of()))
                .toList();
        RunningJob job = new RunningJob(
                JobReport.newBuilder()
                        .setId(++lastJobId)
                        .setSubmittedMillis(clock.getCurrentMillis())
                        .build(),
                spec.addAllSplits(Collections.nCopies(SLICE_COUNT, Split.getDefaultInstance()))
                        .build(),
                List.of(new CompactFile(
                        FileEntry.newBuilder().setPath(inputPath).setVersion(1).build(), blocks)),
                0);
        runningJobs.put(lastJobId, job);
        deliver(current -> current.onJobStarted(job));
        return lastJobId;
    }

    long submit() {
        return submit("/input", JobSpec.newBuilder().setReduceCount(3).setOutputPath("/output"));
    }

    void runFor(double seconds) {
        for (double end = clock.getSeconds() + seconds; clock.getSeconds() < end; ) {
            clock.runNext();
        }
    }

    void failOver() {
        workers.forEach(worker -> worker.session = null);
        scheduler = new Scheduler(++term, workers.size(), this, this, clock);
        scheduler.restoreRevocations(savedRevocations, origins -> savedRevocations = origins);
        runningJobs.values().forEach(scheduler::onJobStarted);
    }

    /** Recovers from an error as {@link SchedulerThread} does. */
    void deliver(Consumer<Scheduler> event) {
        try {
            event.accept(scheduler);
            scheduler.dispatch();
        } catch (RuntimeException e) {
            recoveryCount++;
            scheduler = scheduler.recover(e, origins -> savedRevocations = origins);
        }
    }

    List<Call> listCalls(Predicate<Call> filter) {
        return calls.stream().filter(filter).toList();
    }

    JobState getState(long jobId) {
        return endedJobs.getOrDefault(jobId, JobReport.getDefaultInstance()).getState();
    }

    final class Worker {
        final String id;
        final List<WorkerCommand> commands = new ArrayList<>();
        /** The rest of its next hello. */
        final WorkerHello.Builder hello = WorkerHello.newBuilder().setThreadCount(1);

        final Heartbeat.Builder heartbeat = Heartbeat.newBuilder();

        private boolean isAlive = true;
        private @Nullable WorkerSession session;

        Worker(String id) {
            this.id = id;
            clock.repeat(0.1, () -> {
                if (isAlive && session == null) {
                    connect();
                }
                send(WorkerEvent.newBuilder().setHeartbeat(heartbeat));
            });
        }

        /** It returns without its stores, in another process. */
        void kill(double downSeconds) {
            WorkerSession closed = session;
            session = null;
            isAlive = false;
            hello.setIncarnation(hello.getIncarnation() + 1);
            clock.execute(() -> deliver(current -> current.onSessionClosed(closed)));
            clock.schedule(downSeconds, () -> isAlive = true);
        }

        void send(WorkerEvent.Builder event) {
            if (session instanceof WorkerSession sender) {
                clock.schedule(0.01, () -> {
                    if (sender == session) {
                        deliver(current -> current.onWorkerEvent(sender, event.build()));
                    }
                });
            }
        }

        private void connect() {
            session = new WorkerSession(id, new WorkerSession.Connection() {
                @Override
                public void send(WorkerCommand command) {
                    if (session != null && session.connection == this) {
                        receive(command);
                    }
                }

                @Override
                public void close() {
                    session = session != null && session.connection == this ? null : session;
                }
            });
            send(WorkerEvent.newBuilder().setHello(hello));
        }

        private void receive(WorkerCommand command) {
            commands.add(command);
            if (command.hasPermitWriteTaskId()) {
                permittedTaskIds.add(command.getPermitWriteTaskId());
            } else if (command.hasCancelTaskId()) {
                listCalls(call -> call.getTaskId() == command.getCancelTaskId())
                        .forEach(call -> call.fail(TaskFailure.newBuilder()));
            } else if (command.hasPlan() || command.hasMap() || command.hasReduce()) {
                Call call = new Call(this, command);
                calls.add(call);
                if (!intercepts.test(call)) {
                    succeed(call);
                }
            }
        }

        private void succeed(Call call) {
            if (call.command.hasPlan()) {
                send(WorkerEvent.newBuilder()
                        .setPlanFinished(PlanFinished.newBuilder()
                                .setTaskId(call.getTaskId())
                                .setPlan(plan)));
            } else if (call.command.hasMap()) {
                send(WorkerEvent.newBuilder()
                        .setMapFinished(MapFinished.newBuilder()
                                .setTaskId(call.getTaskId())
                                .addAllOutcomes(Collections.nCopies(
                                        call.command.getMap().getJobsCount(), SliceOutcome.getDefaultInstance()))));
            } else {
                call.finishReduce(ReduceFinished.newBuilder());
            }
        }
    }

    @Override
    public CompletableFuture<JobReport> endJob(
            JobReport report, List<FileEntry> outputFiles, Set<Long> acceptedAttemptNumbers) {
        committedAttemptNumbers = acceptedAttemptNumbers;
        Status status = report.getState() == JobState.JOB_STATE_SUCCEEDED ? commitStatus.get() : Status.OK;
        if (!status.isOk()) {
            return CompletableFuture.failedFuture(status.asRuntimeException());
        }
        runningJobs.remove(report.getId());
        endedJobs.putIfAbsent(report.getId(), report);
        clock.execute(() -> deliver(current -> current.onJobEnded(report.getId())));
        return CompletableFuture.completedFuture(report);
    }

    @Override
    public CompletableFuture<JobReport> updateJob(JobReport report) {
        runningJobs.computeIfPresent(
                report.getId(),
                (_, job) -> new RunningJob(
                        job.report().toBuilder()
                                .putAllExternalWrites(report.getExternalWritesMap())
                                .build(),
                        job.spec(),
                        job.inputs(),
                        job.ageMillis()));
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

    @Override
    public void defineJob(long jobId, SealedCode code) {}

    @Override
    public void releaseJob(long jobId) {}

    @Override
    public void submitTask(int group, UntrustedTask task) {
        untrustedTasks.add(task);
    }

    @Override
    public void releaseTask(int group, long taskId) {}

    @Override
    public void excludeWorker(String workerId) {}

    @Override
    public int findGroup(String sanitizedId) {
        return 0;
    }
}
