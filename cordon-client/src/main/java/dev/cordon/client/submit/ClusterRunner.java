package dev.cordon.client.submit;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverProcess;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.driver.SharingProof;
import dev.cordon.loader.LostBlobs;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Runs drivers against a cluster, in this JVM if they have a {@link SharingProof}, and keeps the records of their run. */
public final class ClusterRunner implements DriverRunner {
    private static final long INITIAL_HEAP_BYTES = 24L << 20;

    private final RunOptions options;
    private final JobListener listener;
    private final ClusterClient cluster;
    private final CallJournal journal;
    private final ResumeOptions resumeOptions;
    private final EarlierJobs earlierJobs;
    private final LostOutputs lostOutputs;
    private final Map<String, Long> lastJobIdsByDriver = new ConcurrentHashMap<>();
    /** The keys of {@link DriverInputs} under which the run's ended calls have recorded a directory's entries. */
    private final Set<String> listingKeys = ConcurrentHashMap.newKeySet();

    private boolean hasLoadedRecords;
    private volatile Map<String, Driver> driversByName = Map.of();

    public ClusterRunner(Transport transport, RunOptions options, JobListener listener) throws IOException {
        this(transport, options, ResumeOptions.NONE, listener);
    }

    public ClusterRunner(Transport transport, RunOptions options, ResumeOptions resumeOptions, JobListener listener)
            throws IOException {
        this.resumeOptions = resumeOptions;
        this.options = options;
        this.listener = listener;
        RunClient client = RunClient.newBuilder()
                .setRunId(options.runId())
                .setClientId(UUID.randomUUID().toString())
                .build();
        cluster = new ClusterClient(transport, options, client);
        StorageClient storage = cluster.getStorage();
        journal = new CallJournal(
                cluster.getFiles(),
                options,
                path -> LostBlobs.findLostPath(
                                transport, storage, List.of(storage.catalog().getFile(path)))
                        .isPresent());
        lostOutputs = new LostOutputs(transport, storage);
        earlierJobs = new EarlierJobs(journal, storage.catalog(), cluster.getJobs());
    }

    /** Must precede the catalog's record of a new run, or the run cannot be resumed. */
    public void prepareNewRun() throws IOException {
        journal.writeStartMarker();
    }

    /** Succeeds only when the driver exits with status 0 and every job that it submitted has committed. */
    @Override
    public DriverResult run(Driver driver) throws InterruptedException {
        try {
            // With --run-id, the first command of a run may leave a driver out too.
            if (options.mode() == RunOptions.Mode.RESUME
                    || resumeOptions.skippedNames().contains(driver.name())) {
                loadRecords();
                if (new ResumeRule(this, driver).findSkipReason().orElse(null) instanceof String reason) {
                    listener.onResumeDecision(driver, reason);
                    return DriverResult.SUCCESS;
                }
            }
            DriverResult result = callDriver(driver);
            if (result.isSuccess()) {
                lostOutputs.checkReplaced(driver.name());
            }
            return result;
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    }

    private DriverResult callDriver(Driver driver) throws IOException, InterruptedException {
        CallMonitor monitor = new CallMonitor(this, driver);
        if (SharingProof.findObstacle(driver, false).isEmpty()) {
            DriverSession session = new DriverSession(cluster, driver, monitor);
            return session.finish(driver.run(session));
        }
        if (!options.runId().isEmpty()) {
            // Otherwise the processes of a batch would each upload it.
            cluster.getUploader().uploadLocalJar(driver.jar().getCopy());
        }
        return DriverProcess.runDriver(driver, cluster.createSessionFactory(), monitor, INITIAL_HEAP_BYTES);
    }

    private synchronized void loadRecords() throws IOException {
        if (options.mode() == RunOptions.Mode.RESUME && !hasLoadedRecords) {
            earlierJobs.loadJobs(options.runId());
            earlierJobs.listJobs().forEach(this::recordJob);
            for (DriverCall call : journal.listCalls()) {
                addListingKeys(RunRecords.readStates(call).getClusterStatesMap().keySet());
            }
            lostOutputs.addHistory(journal.listCalls(), earlierJobs.listJobs());
            hasLoadedRecords = true;
        }
    }

    RunRecords readRecords() throws IOException {
        return new RunRecords(journal.listCalls(), driversByName);
    }

    void recordJob(JobReport job) {
        lastJobIdsByDriver.merge(EarlierJobs.getDriverName(job), job.getId(), Math::max);
    }

    /** The highest job ID of the drivers that {@code driver} is after, or zero. */
    long getUpstreamJobId(Driver driver) {
        return driver.upstreamNames().stream()
                .mapToLong(name -> lastJobIdsByDriver.getOrDefault(name, 0L))
                .max()
                .orElse(0);
    }

    void addListingKeys(Set<String> keys) {
        keys.stream()
                .filter(key -> DriverInputs.getDepth(key) != PathDepth.PATH_DEPTH_STATUS)
                .forEach(listingKeys::add);
    }

    boolean isListingKey(String key) {
        return listingKeys.contains(key);
    }

    @Override
    public void registerDrivers(Map<String, Driver> driversByName) {
        this.driversByName = driversByName;
    }

    /** A digest of the driver's jar, class path, class and arguments, and of the platform. */
    String computeDriverKey(Driver driver) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        hasher.putUnencodedChars(
                cluster.getUploader().uploadLocalJar(driver.jar().getCopy()));
        hasher.putUnencodedChars(driver.jar().getClientClassPath().computeDigest());
        hasher.putUnencodedChars(cluster.getPlatform() + '\0' + driver.className());
        driver.arguments().forEach(argument -> hasher.putUnencodedChars('\0' + argument));
        return hasher.hash().toString();
    }

    /** The earlier jobs of {@code driver} that have lost a file, or whose tasks have read outside the cluster. */
    List<Long> listUnreusableJobIds(Driver driver) throws IOException {
        return Stream.concat(
                        lostOutputs.findLoss(driver.name()).jobIds().stream(),
                        earlierJobs.listJobs().stream()
                                .filter(job -> job.getReadExternally()
                                        && EarlierJobs.getDriverName(job).equals(driver.name()))
                                .map(JobReport::getId))
                .toList();
    }

    Map<String, Driver> getDriversByName() {
        return driversByName;
    }

    ResumeOptions getResumeOptions() {
        return resumeOptions;
    }

    CallJournal getJournal() {
        return journal;
    }

    EarlierJobs getEarlierJobs() {
        return earlierJobs;
    }

    LostOutputs getLostOutputs() {
        return lostOutputs;
    }

    RunOptions getOptions() {
        return options;
    }

    JobListener getListener() {
        return listener;
    }

    ClusterClient getCluster() {
        return cluster;
    }

    /** Identifies this command within its run. */
    public RunClient getClient() {
        return cluster.getClient();
    }
}
