package dev.cordon.trusted.task;

import dev.cordon.jvm.JvmOptions;
import dev.cordon.protocol.TaskIds;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.FetchMapOutputRequest;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapOutputChunk;
import dev.cordon.protocol.task.MapOutputSummary;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.trusted.TaskException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.hadoop.fs.FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A worker's handle on one JVM that runs {@link JobProcessMain}. It answers every task, also when the JVM dies. Thread-safe. */
final class JobProcess {
    /** The heap of a job that requests none. */
    private static final long DEFAULT_HEAP_BYTES = Math.min(Runtime.getRuntime().maxMemory(), 4L << 30);

    private static final Duration CONNECT_INTERVAL = Duration.ofMillis(10);

    private static final int QUOTED_LOG_BYTES = 1000;
    /** The JVM sends a heartbeat twice a second, whatever its tasks do. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    private static final int DISK_PROBE_BYTES = 1 << 20;
    /** SIGKILL and SIGTERM. */
    private static final Set<Integer> EXITS_BY_SIGNAL = Set.of(128 + 9, NodeProcess.EXIT_TERMINATED);

    private static final AtomicLong PROCESS_COUNT = new AtomicLong();

    private final NodeConfig config;
    private final Path directory;
    private final Consumer<WorkerEvent> reply;
    private final BlockingQueue<WorkerCommand> unsent = new LinkedBlockingQueue<>();
    private final Map<Long, WorkerCommand> unanswered = new LinkedHashMap<>();
    private final RetainedTasks retained = new RetainedTasks();
    private final Set<StoreReference> stores = new HashSet<>();
    /** The tasks that hold a write permit, and that the JVM has not answered. */
    private final Set<Long> writingTaskIds = new HashSet<>();

    private volatile Map<Long, Long> stalledJobIdsByTask = Map.of();
    private volatile @Nullable Process process;
    private volatile boolean stopped;
    private volatile long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    private boolean ended;

    /** Returns at once. Commands wait until the JVM has started. */
    JobProcess(NodeConfig config, Path scratch, JobDefinition job, JvmOptions options, Consumer<WorkerEvent> reply) {
        this.config = config;
        this.reply = reply;
        directory = scratch.resolve("process-" + PROCESS_COUNT.incrementAndGet());
        // The worker has checked its environment, which the job's options may then change.
        unsent.add(WorkerCommand.newBuilder()
                .setDefineJob(job.toBuilder().setPlan(job.getPlan().toBuilder().clearEnvironment()))
                .build());
        Thread.ofPlatform()
                .daemon()
                .name("job-process-" + job.getJobId())
                .start(() -> runProcess(options, job.getPlan().getIsolation()));
    }

    void sendCommand(WorkerCommand command) {
        synchronized (this) {
            if (!ended) {
                if (command.hasMap()) {
                    JobSlice slice = command.getMap().getJobs(0);
                    stores.add(StoreReference.newBuilder()
                            .setJobId(slice.getJobId())
                            .setWorkerId(config.id())
                            .setStoreId(slice.getStoreId())
                            .build());
                    unanswered.put(command.getMap().getTaskId(), command);
                } else if (command.hasReduce()) {
                    unanswered.put(command.getReduce().getTaskId(), command);
                } else if (command.hasPermitWriteTaskId() && unanswered.containsKey(command.getPermitWriteTaskId())) {
                    writingTaskIds.add(command.getPermitWriteTaskId());
                }
                retained.recordCommand(command);
                unsent.add(command);
                return;
            }
        }
        if (command.hasMap() || command.hasReduce()) {
            reply.accept(createAnswer(command, TaskException.forCancellation().getFailure()));
        }
    }

    MapOutputSummary writePartition(FetchMapOutputRequest request, OutputStream output) throws IOException {
        try (SocketChannel socket = connect(JobProcessMain.FETCH_SOCKET)) {
            request.writeDelimitedTo(Channels.newOutputStream(socket));
            InputStream input = new BufferedInputStream(Channels.newInputStream(socket));
            for (MapOutputChunk chunk; (chunk = MapOutputChunk.parseDelimitedFrom(input)) != null; ) {
                chunk.getData().writeTo(output);
                if (chunk.hasSummary()) {
                    return chunk.getSummary();
                }
            }
            throw new EOFException("The map output has no summary");
        }
    }

    /** Adds the tasks that the next leader may adopt to {@code state}, and cancels the others. */
    synchronized void retainTasks(StoreState.Builder state) {
        if (!ended) {
            unanswered.keySet().stream()
                    .filter(taskId -> !retained.containsTask(taskId))
                    .forEach(taskId -> unsent.add(
                            WorkerCommand.newBuilder().setCancelTaskId(taskId).build()));
            retained.describeTasks(state);
        }
    }

    Map<Long, Long> getStalledJobIdsByTask() {
        return stalledJobIdsByTask;
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    /** The JVM's tasks then fail, as after any other death. */
    void killIfSilent(long nowNanos) {
        if (nowNanos - deadlineNanos > 0) {
            killProcesses();
        }
    }

    /** Answers all tasks, and kills the JVM once those that hold a write permit have cleaned up. */
    void stop() {
        synchronized (this) {
            if (writingTaskIds.isEmpty()) {
                stopNow();
                return;
            }
            unanswered
                    .keySet()
                    .forEach(taskId -> unsent.add(
                            WorkerCommand.newBuilder().setCancelTaskId(taskId).build()));
        }
        failTasks(TaskException.forCancellation().getFailure());
        CompletableFuture.delayedExecutor(TaskQueue.CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run)
                .execute(this::stopNow);
    }

    /** Kills the JVM and its subprocesses. Its files are deleted soon after. */
    private void stopNow() {
        stopped = true;
        killProcesses();
    }

    private void killProcesses() {
        if (process instanceof Process running) {
            List<ProcessHandle> descendants = running.descendants().toList();
            running.toHandle().destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }

    private void runProcess(JvmOptions options, Isolation isolation) {
        TaskFailure failure;
        try {
            // The engine's buffers take a quarter of the heap, and the job's own objects get what it asked for.
            long heapBytes = Math.max(DEFAULT_HEAP_BYTES, options.heapBytes() / 3 * 4) >> 20 << 20;
            Path temporaryDirectory = Files.createDirectories(directory.resolve(JobProcessMain.TEMPORARY_DIRECTORY));
            Process started = options.expandVariables(directory)
                    .withDefaultProperty(
                            "java.io.tmpdir",
                            temporaryDirectory.toAbsolutePath().toString())
                    .createProcess(
                            heapBytes,
                            JobProcessMain.class,
                            List.of(config.directory().toString(), isolation.name()))
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve(JobProcessMain.LOG_FILE).toFile())
                    .start();
            process = started;
            exchangeMessages(started);
            started.waitFor(1, TimeUnit.SECONDS);
            failure = stopped ? TaskException.forCancellation().getFailure() : describeExit(started);
        } catch (IOException | InterruptedException | OutOfMemoryError e) {
            failure = new TaskException(FailureKind.FAILURE_KIND_TRANSIENT, "The job's process cannot run: " + e)
                    .getFailure();
        }
        stopNow();
        failTasks(failure);
        if (process instanceof Process killed) {
            killed.onExit().join();
            ProcessGroups.killGroup(killed.toHandle());
        }
        FileUtil.fullyDelete(directory.toFile());
    }

    /** Returns when the JVM has closed its connection, or has ended without one. */
    private void exchangeMessages(Process started) throws InterruptedException {
        while (!Files.exists(directory.resolve(JobProcessMain.READY_FILE)) && started.isAlive() && !stopped) {
            Thread.sleep(CONNECT_INTERVAL);
        }
        Thread sender = null;
        try (SocketChannel socket = connect(JobProcessMain.COMMAND_SOCKET)) {
            sender = Thread.startVirtualThread(() -> JobProcessMain.sendMessages(unsent, socket));
            InputStream input = new BufferedInputStream(Channels.newInputStream(socket));
            for (WorkerEvent event; !stopped && (event = WorkerEvent.parseDelimitedFrom(input)) != null; ) {
                handleEvent(event);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(JobProcess.class)
                    .info("The connection to {} ended: {}", directory.getFileName(), e.toString());
        } finally {
            if (sender != null) {
                sender.interrupt();
            }
        }
    }

    private void handleEvent(WorkerEvent event) {
        deadlineNanos = System.nanoTime() + SILENCE_TIMEOUT.toNanos();
        retained.recordEvent(event);
        if (event.hasRequestWriteTaskId() || event.hasExternalReadJobId()) {
            reply.accept(event);
            return;
        }
        if (event.hasHeartbeat()) {
            stalledJobIdsByTask = event.getHeartbeat().getStalledJobIdsByTaskMap();
            return;
        }
        long taskId = TaskIds.getAnsweredTaskId(event);
        synchronized (this) {
            unanswered.remove(taskId);
            writingTaskIds.remove(taskId);
            if (ended) {
                if (writingTaskIds.isEmpty()) {
                    stopNow();
                }
                return;
            }
        }
        reply.accept(event);
    }

    /** Throws if the disk is not writable, which ends any JVM, so that the exit says nothing about the job. */
    private TaskFailure describeExit(Process ended) throws IOException {
        Files.write(directory.resolve(".disk-probe"), new byte[DISK_PROBE_BYTES]);
        String log;
        try (InputStream input = Files.newInputStream(directory.resolve(JobProcessMain.LOG_FILE))) {
            input.skipNBytes(Math.max(0, Files.size(directory.resolve(JobProcessMain.LOG_FILE)) - QUOTED_LOG_BYTES));
            log = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        String status = ended.isAlive() ? "stopped answering" : "exited with status " + ended.exitValue();
        if (!Files.exists(directory.resolve(JobProcessMain.READY_FILE))
                || (!ended.isAlive() && EXITS_BY_SIGNAL.contains(ended.exitValue()))) {
            // The cause may be this host, or the job's JVM options or memory use. Other workers decide.
            return TaskException.forUnexplainedError("The job's process " + status + "\n" + log.strip())
                    .getFailure();
        }
        if (!ended.isAlive() && ended.exitValue() == NodeProcess.EXIT_RESTART) {
            status += ", as it does after an OutOfMemoryError outside the job's code";
        }
        return new TaskException(
                        FailureKind.FAILURE_KIND_OUT_OF_MEMORY, "The job's process " + status + "\n" + log.strip())
                .getFailure();
    }

    /** Only the first task reports {@code failure}, so that one death counts once against the job. */
    private void failTasks(TaskFailure failure) {
        List<WorkerCommand> tasks;
        TaskFailure next;
        synchronized (this) {
            ended = true;
            stalledJobIdsByTask = Map.of();
            tasks = List.copyOf(unanswered.values());
            unanswered.clear();
            next = failure.toBuilder().addAllLostStores(stores).build();
        }
        for (WorkerCommand task : tasks) {
            reply.accept(createAnswer(task, next));
            next = TaskException.forCancellation().getFailure();
        }
    }

    /** The path of a socket is limited to about a hundred bytes, so it is given from the worker's working directory. */
    private SocketChannel connect(String socketName) throws IOException {
        return SocketChannel.open(UnixDomainSocketAddress.of(
                Path.of("").toRealPath().relativize(directory.toRealPath()).resolve(socketName)));
    }

    private static WorkerEvent createAnswer(WorkerCommand task, TaskFailure failure) {
        WorkerEvent.Builder answer = WorkerEvent.newBuilder();
        if (task.hasMap()) {
            answer.getMapFinishedBuilder()
                    .setTaskId(task.getMap().getTaskId())
                    .addOutcomesBuilder()
                    .setFailure(failure);
        } else {
            answer.getReduceFinishedBuilder()
                    .setTaskId(task.getReduce().getTaskId())
                    .setFailure(failure);
        }
        return answer.build();
    }
}
