package dev.cordon.bench.chaos;

import dev.cordon.bench.jobs.JobRun;
import dev.cordon.client.JobClient;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.JobListener;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.SourceList;
import dev.cordon.local.LaunchOptions;
import dev.cordon.local.LocalCluster;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.LinkUsage;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A local cluster that holds the data, and runs one night after another. */
public final class ChaosCluster implements AutoCloseable {
    public static final String WORKER_HEAP = "768m";

    private static final int WORKERS_PER_POOL = 3;
    private static final int JOB_CLIENT_COUNT = 8;
    private static final long LINK_BITS_PER_SECOND = 58_000_000;
    private static final Duration LINK_ROUND_TRIP = Duration.ofMillis(20);
    private static final Duration NIGHT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration READ_INTERVAL = Duration.ofMillis(100);
    private static final Duration INGEST_INTERVAL = Duration.ofSeconds(1);
    /** Longer than the interval between a gateway's reports. */
    private static final Duration METERING_DELAY = Duration.ofSeconds(1);
    /** Nodes restart every few seconds, so optimizing compilation would cost more than it saves. */
    private static final LaunchOptions LAUNCH_OPTIONS =
            new LaunchOptions(WORKER_HEAP, "", List.of("-XX:TieredStopAtLevel=1"));

    private final LocalCluster cluster;
    private final ChaosData data;
    private final Transport transport;
    private final JobJar jar;
    private final JobJar misbehavingJar;
    private final HostFaults hosts;
    private final FaultInjector injector;
    private final Thread shutdownHook = new Thread(this::stopNodes);
    private int nightCount;

    private boolean allowsReuse;

    /**
     * Creates the cluster's files under {@code directory}, and starts nothing.
     *
     * @param faketimeLibrary null when no clock is stepped
     */
    public ChaosCluster(Path directory, ChaosData data, @Nullable Path faketimeLibrary) throws IOException {
        this.data = data;
        cluster = LocalCluster.create(
                directory.resolve("cluster"), WORKERS_PER_POOL, WORKERS_PER_POOL, 1, LAUNCH_OPTIONS);
        transport = Transport.open(cluster.getDirectory());
        hosts = new HostFaults(cluster, directory, faketimeLibrary);
        cluster.setLaunchHook(hosts::configureProcess);
        jar = new JobJar(data.jar());
        misbehavingJar = new JobJar(ClassJars.writeJar(directory, MisbehavingJob.class, Map.of()));
        injector = new FaultInjector(cluster, transport, directory.resolve("old-disks"));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the nodes, and ingests and uploads the data. */
    public void start() throws IOException, InterruptedException {
        cluster.getLink().setBitsPerSecond(LINK_BITS_PER_SECOND);
        cluster.getLink().setRoundTripTime(LINK_ROUND_TRIP);
        cluster.start();
        injector.saveAllDisks();
        ingestDirectory(
                data.dataset().getEncountersDirectory(),
                data.dataset().getEncountersPolicy(),
                RecordingClient.ENCOUNTERS_PATH);
        ingestDirectory(
                data.dataset().getFacilitiesDirectory(),
                data.dataset().getFacilitiesPolicy(),
                RecordingClient.FACILITIES_PATH);
        injector.waitForRecovery();
    }

    /** Lets later nights reuse map results. They then give the untrusted pool less to do while it fails. */
    public void setAllowsReuse(boolean allowsReuse) {
        this.allowsReuse = allowsReuse;
    }

    /** Applies to workers that start from now on. A worker spills at a fixed share of its heap. */
    public void setWorkerHeap(String workerHeap) throws IOException {
        cluster.setLaunchOptions(new LaunchOptions(workerHeap, "", LAUNCH_OPTIONS.javaOptions()));
    }

    /** Runs jobs, ingests and reads until the last of {@code faults} is undone, and then reads everything again. */
    public void runNight(long seed, List<Fault> faults, History history) throws IOException, InterruptedException {
        Night night = new Night(history);
        List<List<Fault>> schedules = List.copyOf(
                faults.stream().collect(Collectors.groupingBy(Fault::getDomain)).values());
        CountDownLatch faultsUndone = new CountDownLatch(schedules.size());
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (List<Fault> schedule : schedules) {
            tasks.add(() -> {
                for (Fault fault : schedule) {
                    injector.injectFault(fault, history, nodeIds -> night.applyFault(fault, nodeIds));
                }
                faultsUndone.countDown();
                return true;
            });
        }
        Random random = new Random(seed);
        for (int index = 0; index < JOB_CLIENT_COUNT; index++) {
            Random choices = new Random(random.nextLong());
            String clientRoot = night.root + "/client-" + index + "-";
            ClusterRunner runner = night.createRunner(
                    index % 4 == 0 ? Placement.PLACEMENT_AUTO : Placement.PLACEMENT_UNTRUSTED, false);
            tasks.add(repeatStep(faultsUndone, Duration.ZERO, step -> {
                JobRun run = data.runs().get(choices.nextInt(data.runs().size()));
                night.runJob(runner, run, clientRoot + step);
            }));
        }
        String outputPath = night.root + "/replaced-output";
        night.addPath(outputPath);
        ClusterRunner replacingRunner = night.createRunner(Placement.PLACEMENT_UNTRUSTED, true);
        List<JobRun> distinctRuns = data.listDistinctRuns();
        tasks.add(repeatStep(faultsUndone, READ_INTERVAL, step -> {
            if (step < distinctRuns.size()) {
                night.client.replaceOutput(replacingRunner, jar, distinctRuns.get(step), outputPath);
                night.client.readDirectory(outputPath, false);
            }
        }));
        String replacedPath = night.root + "/replaced";
        night.addPath(replacedPath);
        tasks.add(repeatStep(faultsUndone, INGEST_INTERVAL, step -> {
            night.client.ingestVersion(replacedPath, step, true);
            night.client.readDirectory(replacedPath, false);
            String path = night.root + "/ingested-" + step;
            night.addPath(path);
            night.client.ingestVersion(path, 0, false);
            night.readSettledPath(path);
        }));
        tasks.add(repeatStep(faultsUndone, READ_INTERVAL, _ -> night.client.readDirectory(replacedPath, false)));
        tasks.add(repeatStep(
                faultsUndone,
                READ_INTERVAL,
                _ -> night.changingPaths.forEach(path -> night.client.readDirectory(path, false))));
        runConcurrently(tasks);
        night.finish();
    }

    /** Submits every run at once. When a quarter is mapped, {@code target} is killed for the rest of the batch. */
    public void runOffloadedBatch(Fault.Target target, History history) throws IOException, InterruptedException {
        Night night = new Night(history);
        ClusterRunner runner = night.createRunner(Placement.PLACEMENT_UNTRUSTED, false);
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (JobRun run : data.runs()) {
            tasks.add(() -> {
                night.runJob(runner, run, night.root);
                return true;
            });
        }
        tasks.add(() -> {
            night.waitForMapProgress(data.runs().size() / 4.0);
            injector.killTarget(target, history);
            return true;
        });
        runConcurrently(tasks);
        cluster.start();
        night.finish();
    }

    @Override
    public void close() throws IOException {
        try (jar;
                misbehavingJar;
                hosts;
                transport) {
            stopNodes();
        }
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private final class Night {
        final String root = "/night-" + ++nightCount;
        final Set<String> changingPaths = ConcurrentHashMap.newKeySet();
        final Set<String> allPaths = ConcurrentHashMap.newKeySet();
        final String runId = RunOptions.createRunId();
        final History history;
        final RecordingClient client;
        final Event.LinkMetered usageBefore;

        Night(History history) throws IOException, InterruptedException {
            this.history = history;
            List<Path> blobDirectories = injector.listNodes(Role.TRUSTED_WORKER).stream()
                    .map(nodeId -> cluster.getNodeDirectory(nodeId).resolve("blobs/data"))
                    .toList();
            client = new RecordingClient(transport, data, blobDirectories, history);
            usageBefore = readLinkUsage();
        }

        ClusterRunner createRunner(Placement placement, boolean replacesOutput) throws IOException {
            RunOptions options = new RunOptions(
                    RunOptions.Mode.RUN, placement, runId, Duration.ZERO, replacesOutput, 0, allowsReuse);
            return new ClusterRunner(transport, options, new JobListener() {});
        }

        void runJob(ClusterRunner runner, JobRun run, String outputRoot) throws InterruptedException {
            String path = outputRoot + "/" + run.name();
            addPath(path);
            client.runJob(runner, jar, run, outputRoot);
            readSettledPath(path);
        }

        void applyFault(Fault fault, List<String> nodeIds) throws IOException, InterruptedException {
            switch (fault.getDomain()) {
                case TRUSTED_NETWORK -> hosts.partitionNode(fault, nodeIds.getFirst());
                case CLOCKS -> hosts.stepClocks(fault, nodeIds);
                default -> {
                    String path = root + "/misbehaving-" + fault.nodeIndex();
                    addPath(path);
                    client.runMisbehavingJob(
                            createRunner(Placement.PLACEMENT_UNTRUSTED, false), misbehavingJar, fault.action(), path);
                    readSettledPath(path);
                }
            }
        }

        /** Also waits for a result from the untrusted pool. */
        void waitForMapProgress(double jobCount) throws IOException, InterruptedException {
            List<JobReport> reports;
            do {
                Thread.sleep(READ_INTERVAL);
                reports = listJobs();
            } while (reports.stream().mapToDouble(JobReport::getMapProgress).sum() < jobCount
                    || reports.stream().allMatch(report -> report.getRowsMappedUntrusted() == 0));
        }

        List<JobReport> listJobs() throws IOException {
            return new JobClient(transport.getCoordinator()).listJobs(runId);
        }

        void addPath(String path) {
            changingPaths.add(path);
            allPaths.add(path);
        }

        void readSettledPath(String path) {
            changingPaths.remove(path);
            client.readDirectory(path, false);
        }

        void finish() throws IOException, InterruptedException {
            injector.waitForRecovery();
            allPaths.forEach(path -> client.readDirectory(path, true));
            for (String nodeId : injector.listNodes(Role.UNTRUSTED_WORKER)) {
                history.addEvent(CanarySearch.inspectNode(nodeId, cluster.getNodeDirectory(nodeId), false));
            }
            Event.LinkMetered usage = readLinkUsage();
            history.addEvent(new Event.LinkMetered(
                    usage.emulatorBytes() - usageBefore.emulatorBytes(),
                    usage.deliveredBytes() - usageBefore.deliveredBytes(),
                    usage.jobBytes() - usageBefore.jobBytes(),
                    usage.uploadBytes() - usageBefore.uploadBytes(),
                    usage.controlBytes() - usageBefore.controlBytes()));
            for (JobReport report : listJobs()) {
                history.addEvent(new Event.JobMetered(
                        report.getId(),
                        report.getRowsMappedUntrusted(),
                        report.getLinkBytesToUntrusted(),
                        report.getLinkBytesToTrusted()));
            }
        }
    }

    private interface Step {
        void runStep(int stepIndex) throws IOException, InterruptedException;
    }

    private static Callable<Boolean> repeatStep(CountDownLatch end, Duration interval, Step step) {
        return () -> {
            int stepIndex = 0;
            do {
                step.runStep(stepIndex++);
            } while (!end.await(interval.toMillis(), TimeUnit.MILLISECONDS));
            return true;
        };
    }

    private static void runConcurrently(List<Callable<Boolean>> tasks) throws IOException, InterruptedException {
        ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
        try {
            ExecutorCompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
            List<Future<Boolean>> futures =
                    tasks.stream().map(completions::submit).toList();
            long deadlineNanos = System.nanoTime() + NIGHT_TIMEOUT.toNanos();
            for (int count = 0; count < futures.size(); count++) {
                Future<Boolean> completed = completions.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (completed == null) {
                    throw new IOException("The night did not end within " + NIGHT_TIMEOUT.toSeconds() + " s");
                }
                completed.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("The night was aborted: " + e.getCause(), e);
        } finally {
            executor.shutdownNow();
        }
    }

    private void ingestDirectory(Path directory, Path policy, String path) throws IOException {
        SourceList sources = new SourceList(PolicyParser.read(policy), path);
        sources.addDirectory(directory);
        try (Ingester ingester = new Ingester(transport, null, RecordingClient.NO_PROGRESS)) {
            ingester.ingestFiles(sources.getSources(), new Ingester.Options(false, false, ""));
        }
    }

    private Event.LinkMetered readLinkUsage() throws IOException, InterruptedException {
        Thread.sleep(METERING_DELAY);
        PoolStatus status = injector.waitForRecovery();
        return new Event.LinkMetered(
                cluster.getLink().getAcceptedByteCount(),
                cluster.getLink().getByteCount(LinkState.Direction.TO_UNTRUSTED)
                        + cluster.getLink().getByteCount(LinkState.Direction.TO_TRUSTED),
                sumBytes(status, LinkUsage::getJobs),
                sumBytes(status, LinkUsage::getUploads),
                sumBytes(status, LinkUsage::getControl));
    }

    private static long sumBytes(PoolStatus status, Function<LinkUsage, LinkBytes> purpose) {
        return status.getUsageByGatewayMap().values().stream()
                .map(purpose)
                .mapToLong(bytes -> bytes.getToUntrusted() + bytes.getToTrusted())
                .sum();
    }

    private void stopNodes() {
        try {
            cluster.stop();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
