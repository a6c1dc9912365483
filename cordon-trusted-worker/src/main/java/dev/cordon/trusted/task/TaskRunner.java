package dev.cordon.trusted.task;

import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.runtime.hadoop.isolation.HeapGuard;
import dev.cordon.trusted.WorkerContext;
import dev.cordon.trusted.cache.StoredParserVerdicts;
import dev.cordon.trusted.cache.VerdictStore;
import dev.cordon.trusted.input.ClusterFiles;
import dev.cordon.trusted.job.StoredClusterFiles;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.map.VerdictEndpoint;
import dev.cordon.trusted.plan.JobPlanner;
import io.grpc.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session with the coordinator leader, and runs the tasks that it sends. */
public final class TaskRunner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
    /** How long a worker with a thread that cannot be stopped must hold no job before it restarts. */
    private static final Duration IDLE_RESTART_DELAY = Duration.ofMinutes(1);

    /** How long jobs' own processes go on without a leader, which may have given their tasks to others or ended the jobs. */
    private static final Duration RETENTION_TIMEOUT = Duration.ofMinutes(1);

    private final TaskServices services;
    private final JobPlanner planner;
    private final JobHost host;
    private final JobProcesses processes;
    private final Thread sessionThread;
    private final MismatchLog mismatches;
    private final VerdictStore verdicts;
    private final StoredParserVerdicts parserVerdicts;
    private final Map<Long, Planning.KeptPlan> plansByJobId = new ConcurrentHashMap<>();
    private final AnalysisTimeouts analysisTimeouts;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private BooleanSupplier isDiskStalled = () -> false;
    private long lastNeededNanos = System.nanoTime();
    private volatile long lastCommandNanos = System.nanoTime();

    TaskRunner(Transport transport, ClusterFiles files, Function<VerdictStore, JobPlanner> planners)
            throws IOException {
        NodeConfig config = transport.getConfig();
        Path scratch = config.directory().toAbsolutePath().resolve("tasks");
        mismatches = new MismatchLog(config.directory().resolve("mismatches"));
        verdicts = new VerdictStore(config.directory().resolve("cache/verdicts"));
        planner = planners.apply(verdicts);
        analysisTimeouts = new AnalysisTimeouts(verdicts);
        parserVerdicts = StoredParserVerdicts.open(verdicts);
        processes = new JobProcesses(config, scratch);
        host = new JobHost(transport, files, scratch, new TaskQueue(config.threadCount(), null), processes);
        services = host.services;
        services.jars().setEvictionListener(planner::releaseCode);
        sessionThread = Thread.ofPlatform().daemon().name("task-session").unstarted(this::runSessions);
    }

    public static void register(WorkerContext worker, Function<VerdictStore, JobPlanner> planners) throws IOException {
        TaskRunner runner =
                new TaskRunner(worker.getTransport(), new StoredClusterFiles(worker.getStorage()), planners);
        runner.setDiskStallCheck(worker::isDiskStalled);
        runner.getServices().forEach(worker::addService);
        worker.addRecoveryAction(runner::start);
        worker.addStopAction(runner::close);
        worker.addPurgeAction(runner::eraseEndedJobs);
        worker.addIncarnationAction(runner::eraseAllJobs);
    }

    /** Job code can open any file and print it, so the spills and logs of every job that preceded the purge go. */
    private void eraseEndedJobs(PurgeState state) throws IOException {
        Set<Long> runningJobIds = Set.copyOf(state.getRunningJobIdsList());
        LongPredicate isPurged = jobId -> jobId <= state.getLastPurgedJobId() && !runningJobIds.contains(jobId);
        host.jobs.releaseJobs(isPurged);
        processes.stopReleasedJobs(host.jobs);
        services.logs().deleteLogs(isPurged);
        services.jars().eraseForPurge(state.getPurgeCount());
        services.cache().eraseResults(state);
        verdicts.eraseForPurge(state);
    }

    private void eraseAllJobs() throws IOException {
        plansByJobId.clear();
        mismatches.clear();
        host.jobs.releaseAll();
        processes.stopReleasedJobs(host.jobs);
        services.logs().deleteLogs(_ -> true);
        services.jars().evictIdleEntries(0);
        services.cache().eraseHistory();
        verdicts.eraseAll();
    }

    List<GuardedService> getServices() {
        return List.of(
                GuardedService.allow(host.mapOutput, Role.TRUSTED_WORKER),
                GuardedService.allow(new VerdictEndpoint(parserVerdicts), Role.TRUSTED_WORKER),
                GuardedService.allow(services.logs(), Role.ADMINISTRATOR, Role.ANALYST));
    }

    /** Call before {@link #start}. */
    void setDiskStallCheck(BooleanSupplier check) {
        isDiskStalled = check;
    }

    /** Call once the services are being served. */
    void start() {
        sessionThread.start();
    }

    @Override
    public void close() {
        sessionThread.interrupt();
        host.close();
        parserVerdicts.close();
        processes.stopAll();
    }

    private void runSessions() {
        while (true) {
            try {
                runSession();
                Thread.sleep(RECONNECT_DELAY);
            } catch (InterruptedException e) {
                return;
            } catch (RuntimeException | OutOfMemoryError e) {
                LOG.warn("The session failed", e);
            }
        }
    }

    private void runSession() throws InterruptedException {
        host.queue.cancelAll();
        if (System.nanoTime() - lastCommandNanos > RETENTION_TIMEOUT.toNanos()) {
            processes.stopAll();
        }
        WorkerHello.Builder hello = mismatches
                .createHello()
                .setProtocolVersion(ProtocolVersion.CURRENT)
                .setIncarnation(incarnation)
                .setHeapBytes(Runtime.getRuntime().maxMemory())
                .setHeapShortageCount(HeapGuard.getShortageCount())
                .setThreadCount(services.transport().getConfig().threadCount())
                .addAllStores(host.jobs.listIntactStores(processes::containsJob))
                .addAllPlannedJobIds(plansByJobId.keySet());
        Channel channel = services.transport().getCoordinator().getLeaderChannel();
        CompletableFuture<Consumer<WorkerEvent>> processSender = new CompletableFuture<>();
        hello.addAllStores(processes.retainJobs(processSender));
        try (LeaderSession session = new LeaderSession(channel, hello.build(), this::handleCommand)) {
            processSender.complete(session::send);
            session.runUntilEnded(this::monitorTasks);
            if (session.wasAccepted()) {
                LOG.info("The session with the coordinator leader ended");
            }
        }
        services.transport().getCoordinator().reportFailure(channel);
    }

    private void handleCommand(LeaderSession session, WorkerCommand command) {
        lastCommandNanos = System.nanoTime();
        Consumer<WorkerEvent> sender = event -> {
            mismatches.recordAnswer(command.getMap(), event.getMapFinished());
            session.send(event);
        };
        if (command.hasHeartbeat() && host.jobs.isEmpty()) {
            mismatches.onIdleHeartbeat();
        }
        if (command.hasReleaseJobId()) {
            plansByJobId.remove(command.getReleaseJobId());
        }
        if (command.hasPlan()) {
            host.queue.submit(
                    new Planning(services, command.getPlan(), planner, plansByJobId, analysisTimeouts, verdicts),
                    sender);
        } else if (!processes.forwardCommand(command, host.jobs)) {
            host.handleCommand(command, sender);
            processes.stopReleasedJobs(host.jobs);
        }
    }

    /** Blocks while the disk is stalled, so that the leader ends the session and gives its tasks and stores to others. */
    private Heartbeat monitorTasks() {
        while (isDiskStalled.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
        }
        Heartbeat heartbeat = host.monitorTasks();
        processes.killSilentProcesses(System.nanoTime());
        services.cache().evictIfDue();
        if (!(host.queue.hasAbandonedThread() || host.mapOutput.hasAbandonedThread()) || !host.jobs.isEmpty()) {
            lastNeededNanos = System.nanoTime();
        } else if (System.nanoTime() - lastNeededNanos > IDLE_RESTART_DELAY.toNanos()) {
            NodeProcess.exitForRestart("The thread of an ended job cannot be stopped");
        }
        return heartbeat.toBuilder()
                .setHeapShortageCount(HeapGuard.getShortageCount())
                .putAllStalledJobIdsByTask(processes.getStalledJobIdsByTask())
                .build();
    }
}
