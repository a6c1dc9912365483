package dev.cordon.client.submit;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.client.JobClient;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.driver.OutputTables;
import dev.cordon.loader.LostBlobs;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileSystem;

/** Runs drivers against a cluster. They share its connections and uploaded jars. */
public final class ClusterRunner implements DriverRunner {
    private static final int MIN_POLL_WAIT_MILLIS = 2_000;
    /** A longer wait would delay the news of why a job waits. */
    private static final int MAX_POLL_WAIT_MILLIS = 30_000;

    private static final int POLL_WAIT_MILLIS_PER_JOB = 150;

    private final RunOptions options;
    private final JobListener listener;
    private final RunClient client;
    private final String platform;
    private final StorageClient storage;
    private final JobClient jobs;
    private final FileSystem files;
    private final ContentUploader uploader;
    private final RowLayouts rowLayouts;
    private final SplitCache splits;
    private final AtomicInteger activePollCount = new AtomicInteger();
    private final CallJournal journal;
    private final PathStates pathStates;
    private final InterruptedCalls interruptedCalls;
    private final LostOutputs lostOutputs;
    private boolean hasRecordedInterruptedCalls;
    private volatile Map<String, Driver> driversByName = Map.of();

    public ClusterRunner(Transport transport, RunOptions options, JobListener listener) throws IOException {
        this.options = options;
        this.listener = listener;
        client = RunClient.newBuilder()
                .setRunId(options.runId())
                .setClientId(UUID.randomUUID().toString())
                .build();
        platform = transport.getConfig().regionalSettings().toString();
        StorageClient shared = StorageClient.createForDrivers(transport);
        storage = options.runId().isEmpty()
                ? shared
                : new StorageClient(shared.catalog().getRunView(client), shared.blobs());
        jobs = new JobClient(transport.getCoordinator());
        files = CordonFileSystem.create(storage, AccessListener.NONE);
        uploader = new ContentUploader(files, storage.catalog());
        rowLayouts = new RowLayouts(storage.catalog());
        splits = new SplitCache(storage.catalog());
        journal = new CallJournal(
                files,
                options,
                path -> LostBlobs.findLostPath(
                                transport, storage, List.of(storage.catalog().getFile(path)))
                        .isPresent());
        lostOutputs = new LostOutputs(transport, storage);
        pathStates = PathStates.fromCatalog(storage.catalog());
        interruptedCalls = new InterruptedCalls(journal, storage.catalog(), this::waitForJob);
    }

    /** Succeeds only when the driver exits with status 0 and every job that it submitted has committed. */
    @Override
    public DriverResult run(Driver driver) throws InterruptedException {
        try {
            InterruptedCalls.PendingJobs earlierJobs = waitForEarlierJobs(driver);
            CallHistory history = new CallHistory(journal.listCalls(), pathStates);
            ResumePlanner planner = new ResumePlanner(history, driversByName, this::computeDriverKey, lostOutputs);
            if (planner.canSkip(driver)) {
                return DriverResult.SUCCESS;
            }
            SortedMap<String, Long> consumedInputs = history.listConsumedInputs(driver.name(), driver.upstreamNames());
            ConsumedInputGuard guard = new ConsumedInputGuard(
                    consumedInputs,
                    history.listCalls(driver.name()),
                    history.listLaterCalls(driver.name(), driver.upstreamNames()),
                    storage.catalog(),
                    earlierJobs);
            if (planner.hasSucceeded(driver)
                    && !planner.listConsumedInputs(driver).isEmpty()) {
                throw guard.refuse(
                        "its code, its arguments or something else that it used has changed since it succeeded");
            }
            boolean repeatsLoad =
                    history.listCalls(driver.name()).stream().anyMatch(call -> call.getChangedTablesCount() > 0)
                            && planner.isUnchanged(driver);
            OtherDrivers others = new OtherDrivers(driver, driversByName, history, guard, storage.catalog());
            DriverSession session = new DriverSession(this, driver, guard, history.listCalls(driver.name()), others);
            if (history.findLastCall(driver.name()).isPresent()) {
                session.getRecorder().orElseThrow().recordStart(!consumedInputs.isEmpty());
            }
            DriverResult result = session.finish(driver.run(session));
            if (!repeatsLoad) {
                recordChangedTables(session, history.listCalls(driver.name()));
            }
            if (result.exitStatus() != Failures.EXIT_UNAVAILABLE) {
                result = recordEnd(session, result);
            }
            if (result.isSuccess()) {
                lostOutputs.checkReplaced(driver.name());
            }
            return result;
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    }

    /** Returns the running jobs of earlier commands that may yet change the input of {@code driver}: its own and its dependents'. */
    private InterruptedCalls.PendingJobs waitForEarlierJobs(Driver driver) throws IOException {
        synchronized (journal) {
            if (options.mode() == RunOptions.Mode.RESUME && !hasRecordedInterruptedCalls) {
                List<JobReport> earlierJobs = jobs.listJobs(options.runId());
                interruptedCalls.recordTaskChanges(earlierJobs);
                lostOutputs.addHistory(journal.listCalls(), earlierJobs);
                hasRecordedInterruptedCalls = true;
            }
        }
        return interruptedCalls.waitForConsumingJobs(name -> name.equals(driver.name())
                || (driversByName.get(name) instanceof Driver other
                        && other.upstreamNames().contains(driver.name())));
    }

    InterruptedCalls getInterruptedCalls() {
        return interruptedCalls;
    }

    private static void recordChangedTables(DriverSession session, List<DriverCall> earlierCalls) {
        for (JobReport job : session.getReports().values()) {
            String table = OutputTables.removeSchema(job.getOutputTable().getName());
            if (!table.isEmpty()
                    && earlierCalls.stream()
                            .noneMatch(call -> call.getSucceededJobIdsList().contains(job.getId()))) {
                session.getRecorder().ifPresent(recorder -> recorder.recordChangedTable(table));
            }
        }
    }

    private static DriverResult recordEnd(DriverSession session, DriverResult result) {
        try {
            if (session.getRecorder().orElse(null) instanceof CallRecorder recorder) {
                List<JobReport> succeededJobs = session.getReports().values().stream()
                        .filter(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED)
                        .toList();
                for (JobReport job : succeededJobs) {
                    session.getInputs().recordTaskAccesses(job);
                }
                recorder.recordEnd(
                        result.isSuccess() ? DriverCompletions.encodeCompletion(session) : ByteString.EMPTY,
                        session.getExternalAccesses().getReloadGuard().listRemovals(),
                        succeededJobs.stream().map(JobReport::getId).toList());
            }
            return result;
        } catch (IOException e) {
            return result.isSuccess() ? DriverResult.fromException(e) : result;
        }
    }

    @Override
    public void registerDrivers(Map<String, Driver> driversByName) {
        this.driversByName = driversByName;
    }

    /** A digest of the driver's jar, class and arguments, and of the platform. */
    String computeDriverKey(Driver driver) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putUnencodedChars(uploader.uploadLocalJar(driver.jar().getCopy()));
        hasher.putUnencodedChars(platform + '\0' + driver.className());
        driver.arguments().forEach(argument -> hasher.putUnencodedChars('\0' + argument));
        return hasher.hash().toString();
    }

    List<Long> listLostJobIds(Driver driver) throws IOException {
        return lostOutputs.findLoss(driver.name()).jobIds();
    }

    /** Empty outside a run. */
    Optional<CallRecorder> createRecorder(Driver driver, DriverInputs inputs) {
        return options.runId().isEmpty()
                ? Optional.empty()
                : Optional.of(new CallRecorder(journal, pathStates, inputs, driver.name()));
    }

    /** Returns when the job has ended, or after a wait that grows with the number of jobs being polled. */
    JobReport waitForJob(long jobId) throws IOException {
        long waitMillis = (long) activePollCount.incrementAndGet() * POLL_WAIT_MILLIS_PER_JOB;
        try {
            return jobs.waitForJob(
                    jobId, Duration.ofMillis(Math.clamp(waitMillis, MIN_POLL_WAIT_MILLIS, MAX_POLL_WAIT_MILLIS)));
        } finally {
            activePollCount.decrementAndGet();
        }
    }

    RunOptions getOptions() {
        return options;
    }

    JobListener getListener() {
        return listener;
    }

    StorageClient getStorage() {
        return storage;
    }

    JobClient getJobs() {
        return jobs;
    }

    FileSystem getFiles() {
        return files;
    }

    ContentUploader getUploader() {
        return uploader;
    }

    SplitCache getSplitCache() {
        return splits;
    }

    RowLayouts getRowLayouts() {
        return rowLayouts;
    }

    /** Identifies this command within its run. */
    public RunClient getClient() {
        return client;
    }

    /** What the results of all jobs depend on, apart from their own code, settings and input. */
    String getPlatform() {
        return platform;
    }
}
