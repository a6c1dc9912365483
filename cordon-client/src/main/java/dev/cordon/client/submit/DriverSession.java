package dev.cordon.client.submit;

import com.google.common.hash.Hashing;
import dev.cordon.client.driver.BundledServices;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverClassLoader;
import dev.cordon.client.driver.DriverExit;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverScope;
import dev.cordon.client.driver.DryRunGuard;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.OutputRule;
import dev.cordon.protocol.run.DriverStates;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.VersionConflictException;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.storage.hadoop.PendingFiles;
import dev.cordon.storage.hadoop.ReadSet;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.security.Credentials;
import org.jspecify.annotations.Nullable;

/** The state of one driver on a cluster: what it has seen and read, and the jobs that it has submitted. */
final class DriverSession implements DriverScope, AccessListener {
    static final String FRAMEWORK_NAME = "cordon";

    private static final int MAX_SUBMISSION_ATTEMPTS = 10;

    private final ClusterClient cluster;
    private final StorageClient storage;
    private final Driver driver;
    private final CordonFileSystem files;
    private final DriverInputs inputs;
    private final CallSupervisor supervisor;
    /** The same, or empty outside a run. */
    private final Optional<CallSupervisor> monitor;

    private final DriverKnowledge knowledge;
    private final ReadSet readSet;
    private final DryRunGuard dryRunGuard = new DryRunGuard(Instant.now());
    private final StagingArea staging = new StagingArea();
    private final Map<String, Long> versionsByPath = new ConcurrentHashMap<>();
    private final Map<JobID, JobReport> reports =
            new ConcurrentSkipListMap<>(Comparator.comparingInt(JobID::getId).thenComparing(JobID::getJtIdentifier));
    private final Map<JobID, SplitListing> listingsByJob = new ConcurrentHashMap<>();
    /** Unique, but the same in each resume, which may reuse the files that tasks have named after their job. */
    private final String jobIdSeed;

    /** Added to the ordinal of each job, since on Hadoop no two jobs of a cluster have the same number. */
    private final int jobNumberOffset;

    private final AtomicInteger lastJobNumber = new AtomicInteger();
    private final ThreadLocal<DirectoryPrefetcher> prefetchers = ThreadLocal.withInitial(this::createPrefetcher);
    private final ExternalAccesses external;
    /** The submissions for which a running job was adopted. Its tasks may yet read a file that has changed. */
    private final Map<JobID, Submission> unverifiedSubmissions = new ConcurrentHashMap<>();
    /** For each directory whose absence an output format has asked for, the rule of the next job that writes it. */
    private final Map<String, OutputRule> outputRulesByPath = new ConcurrentHashMap<>();
    /** Those with open streams, or with paths to delete at the end. */
    private final Set<DriverFileSystem> unclosedFileSystems = ConcurrentHashMap.newKeySet();
    /** Shared by submissions, so that the end of the driver waits for them. */
    private final ReadWriteLock submissionLock = new ReentrantReadWriteLock();

    private volatile boolean hasEnded;
    private volatile boolean hasChangedFiles;
    private volatile boolean hasInspectedFiles;

    private volatile Path workingDirectory;
    private volatile @Nullable ClusterUnavailableException unavailability;

    private record Submission(JobSpec spec, InputManifest manifest) {}

    DriverSession(ClusterClient cluster, Driver driver, CallSupervisor supervisor) throws IOException {
        external = new ExternalAccesses(this::recordExternalEffect);
        this.cluster = cluster;
        this.supervisor = supervisor;
        this.driver = driver;
        knowledge = new DriverKnowledge(driver.arguments());
        String runId = cluster.getOptions().runId();
        jobIdSeed = runId.isEmpty() ? UUID.randomUUID().toString() : runId + driver.name();
        jobNumberOffset = Hashing.sha256().hashUnencodedChars(jobIdSeed).asInt() >>> 2;
        storage = cluster.getStorage().createFailStopView();
        files = CordonFileSystem.create(storage, this).trackPendingFiles(new PendingFiles());
        readSet = new ReadSet(cluster.getStorage().catalog());
        inputs = new DriverInputs(cluster.getStorage().catalog(), versionsByPath);
        monitor = runId.isEmpty() ? Optional.empty() : Optional.of(supervisor);
        workingDirectory = files.getHomeDirectory();
    }

    static DriverSession find(Configuration configuration) throws IOException {
        if (findLoader(configuration).getEnvironment() instanceof DriverSession session) {
            return session;
        }
        throw new IOException("A driver on the reference cannot use the cluster");
    }

    private static DriverClassLoader findLoader(Configuration configuration) throws IOException {
        return DriverClassLoader.find(configuration.getClassLoader())
                .or(() -> DriverClassLoader.find(Thread.currentThread().getContextClassLoader()))
                .orElseThrow(() -> new IOException("Only a driver that the cordon command runs can use the cluster"));
    }

    @Override
    public Map<String, String> getSiteSettings() {
        return SiteSettings.VALUES_BY_NAME;
    }

    @Override
    public Optional<ExternalAccesses> findExternalAccesses() {
        return getOptions().runId().isEmpty() ? Optional.empty() : Optional.of(external);
    }

    @Override
    public Optional<DryRunGuard> findDryRunGuard() {
        return getOptions().mode() == RunOptions.Mode.EXPLAIN ? Optional.of(dryRunGuard) : Optional.empty();
    }

    ExternalAccesses getExternalAccesses() {
        return external;
    }

    /** A driver's other threads go on while its end waits for its jobs. */
    void checkRunning() throws IOException {
        if (hasEnded) {
            throw new IOException("Driver " + driver.name() + " has ended, so its threads cannot use the cluster");
        }
        // A driver that has caught an outage may go on with incomplete data.
        storage.catalog().rethrowUnavailability();
    }

    private void recordExternalEffect(String effect) {

        try {
            checkRunning();
            monitor.orElseThrow().beforeExternalEffect(effect);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Precedes the driver's own replacement of anything at or below {@code path}. See {@link CallSupervisor#beforeChange}. */
    void recordWrite(String effect, String path) throws IOException {
        if (monitor.isPresent()) {
            monitor.get().beforeChange(effect, path);
        }
        recordOwnChange(path);
    }

    /** Precedes a change of extended attributes. Like a file, they may hold state that a further call would read. */
    void recordAttributeWrite(String path) throws IOException {
        if (monitor.isPresent()) {
            monitor.get().beforeChange("changed an extended attribute of " + path, path);
        }
    }

    /** Precedes the deletion of {@code path}. Returns false if it is absent: an earlier command's job may be about to commit it. */
    boolean prepareDeletion(String path) throws IOException {
        boolean mayExist = true;
        if (monitor.isPresent()) {
            if (storage.catalog().findStatus(path).isEmpty()) {
                mayExist = hasOpenStream();
            } else if (inputs.hasOriginalInput(path)) {
                monitor.get().beforeChange("deleted its input " + path, path);
            } else {
                monitor.get().beforeDeletion(path);
            }
        }
        recordOwnChange(path);
        return mayExist;
    }

    private void recordOwnChange(String path) throws IOException {

        hasChangedFiles = true;
        inputs.recordWrite(path);
    }

    /** Precedes the creation of the directory {@code path}, or a change of the time of that path alone. */
    void recordCreation(String path) throws IOException {
        inputs.recordCreation(path);
    }

    void recordRename(String source, String target) throws IOException {
        String effect = "renamed " + source;
        recordWrite(effect, target);
        recordWrite(effect, source);
    }

    /** The driver itself is about to read or list a cluster path. */
    void recordInspection() {
        hasInspectedFiles = true;
    }

    /** Whether what an earlier command of the run has done may decide which jobs the driver submits. */
    boolean maySkipJobs() {
        return hasInspectedFiles
                || hasChangedFiles
                || external.hasUnverifiableRead()
                || external.hasEffect()
                || external.hasInspectedFiles();
    }

    void closeAtExit(DriverFileSystem fileSystem) {
        unclosedFileSystems.add(fileSystem);
    }

    private boolean hasOpenStream() {
        return unclosedFileSystems.stream().anyMatch(DriverFileSystem::hasOpenStream);
    }

    Set<DriverFileSystem> getUnclosedFileSystems() {
        return unclosedFileSystems;
    }

    void recordOutputCheck(String path, OutputRule rule) {
        outputRulesByPath.put(path, rule);
    }

    private OutputRule takeOutputRule(String path) {
        return Objects.requireNonNullElse(outputRulesByPath.remove(path), OutputRule.OUTPUT_RULE_ADD);
    }

    ClusterClient getCluster() {
        return cluster;
    }

    CallSupervisor getSupervisor() {
        return supervisor;
    }

    RunOptions getOptions() {
        return cluster.getOptions();
    }

    Driver getDriver() {
        return driver;
    }

    DriverInputs getInputs() {
        return inputs;
    }

    StagingArea getStaging() {
        return staging;
    }

    /** Returns the cluster's files; this session is told of each access. */
    CordonFileSystem getFiles() {
        return files;
    }

    Path getWorkingDirectory() {
        return workingDirectory;
    }

    void setWorkingDirectory(Path directory) {
        workingDirectory = directory;
    }

    /** The last report of each job that the driver has submitted. */
    Map<JobID, JobReport> getReports() {
        return Collections.unmodifiableMap(reports);
    }

    /** Hadoop asks for the ID just before it computes the job's splits. */
    JobID createJobId(Configuration configuration) throws IOException {

        // A resumed driver that skips a finished job gives its number to a job with other settings.
        String key = getOptions().runId().isEmpty()
                ? jobIdSeed
                : jobIdSeed + StagedJob.collectPortableSettings(configuration);
        JobID jobId = new JobID(
                Long.toUnsignedString(Hashing.sha256().hashUnencodedChars(key).asLong()),
                jobNumberOffset + lastJobNumber.incrementAndGet());
        if (monitor.isPresent() && configuration.get(FileOutputFormat.OUTDIR) instanceof String output) {
            monitor.get()
                    .recordOutput(new Path(workingDirectory, output).toUri().getPath());
        }
        BundledServices.addCodecs(configuration);
        listingsByJob.put(jobId, new SplitListing(configuration));
        discardPrefetchedListings();
        return jobId;
    }

    /** The driver's name, and the ordinal of its job {@code jobId}. */
    String getStageName(JobID jobId) {
        return driver.name() + "/" + (jobId.getId() - jobNumberOffset);
    }

    boolean tryDeferSplits(Configuration configuration) {
        return DriverCallers.include("writeSplits")
                && listingsByJob.values().stream().anyMatch(listing -> listing.tryDefer(configuration));
    }

    FileStatus[] listStatus(Path path) throws IOException {
        if (!isComputingSplits()) {
            return files.listStatus(path);
        }
        String catalogPath = files.resolveCatalogPath(path);
        try {
            return files.convertListing(prefetchers.get().listEntries(catalogPath));
        } catch (FileNotFoundException e) {
            // The submission finds the listing of its parent outdated, and computes the splits again.
            if (listingsByJob.values().stream().anyMatch(listing -> listing.hasListed(catalogPath))) {
                return new FileStatus[0];
            }
            throw e;
        }
    }

    /** Call before this thread computes splits. */
    void discardPrefetchedListings() {
        prefetchers.remove();
    }

    DirectoryPrefetcher createPrefetcher() {
        return new DirectoryPrefetcher(cluster.getStorage().catalog());
    }

    void recordListing(String path, FileStatus[] statuses) {
        inputs.recordStatuses(path, PathDepth.PATH_DEPTH_LISTING, statuses);
        listingsByJob.values().forEach(listing -> listing.recordDirectory(path, statuses));
    }

    @Override
    public void onFileListed(FileEntry file) {
        listingsByJob.values().forEach(listing -> listing.recordFile(file));
        versionsByPath.put(file.getPath(), file.getVersion());
    }

    /** A driver may poll a directory, so each listing starts a new read of it. */
    @Override
    public void onDirectoryListed(String path, List<PathStatus> entries) {
        if (!isComputingSplits()) {
            readSet.forgetSubtree(path);
            readSet.onDirectoryListed(path, entries);
        }
    }

    @Override
    public void onPathChanged(String path) {
        readSet.onPathChanged(path);
        discardPrefetchedListings();
    }

    /** {@link SplitListing} checks those reads, and a conflict there repeats them instead of failing the driver. */
    private static boolean isComputingSplits() {
        return StandardSplits.isComputing() || DriverCallers.include("writeSplits");
    }

    @Override
    public void onFileOpened(FileEntry file) throws IOException {
        if (!isComputingSplits()) {
            readSet.restartIfReopened(file.getPath());
            readSet.onFileOpened(file);
        }
        listingsByJob.values().forEach(listing -> listing.recordFile(file));
        inputs.recordFile(file);
        knowledge.recordDataRead();
    }

    /** Returns the version of the file that the driver saw last, or else the current one. */
    long getVersion(String path) throws IOException {
        Long version = versionsByPath.get(path);
        return version != null
                ? version
                : cluster.getStorage().catalog().getFile(path).getVersion();
    }

    DriverKnowledge getKnowledge() {
        return knowledge;
    }

    /** What Hadoop looks up for a submission reaches no setting that a mapper may take outside. */
    static boolean isSubmitting() {
        return isComputingSplits() || DriverCallers.include("submitJobInternal");
    }

    /** Remembers an outage, because a driver may catch the exception and exit with a status of its own. */
    ClusterUnavailableException recordFailure(ClusterUnavailableException exception) {
        unavailability = exception;
        return exception;
    }

    /**
     * Submits the job that Hadoop has staged in {@code directory}. If its input has changed since it was listed, the
     * splits are computed again, so the job reads the version that is current at its submission.
     */
    JobReport submitJob(JobID jobId, String directory, Configuration driverConfiguration, Credentials credentials)
            throws IOException {
        SplitListing listing = Objects.requireNonNull(listingsByJob.get(jobId));
        try {
            OutputRule outputRule = null;
            for (int attempt = 1; ; attempt++) {
                try {
                    StagedJob staged = new StagedJob(this, directory, driverConfiguration);
                    outputRule = outputRule != null ? outputRule : takeOutputRule(staged.getOutputPath());
                    InputManifest manifest = listing.endDeferral()
                            ? staged.loadCachedSplits(listing)
                            : staged.readSplits(jobId, listing, attempt > 1);
                    JobSpec spec = staged.createSpec(jobId, manifest, outputRule, credentials);
                    return submitSpec(jobId, knowledge.withholdSettings(spec), manifest, driverConfiguration);
                } catch (VersionConflictException e) {
                    if (attempt == MAX_SUBMISSION_ATTEMPTS) {
                        throw new IOException(
                                "The input changed during " + attempt + " submissions in a row: " + e.getMessage(), e);
                    }
                }
            }
        } catch (ClusterUnavailableException e) {
            throw recordFailure(e);
        } finally {
            listingsByJob.remove(jobId);
            staging.deleteRecursively(directory);
        }
    }

    /** An explanation ends the driver instead. */
    private JobReport submitSpec(JobID jobId, JobSpec spec, InputManifest manifest, Configuration driverConfiguration)
            throws IOException {
        if (getOptions().mode() == RunOptions.Mode.EXPLAIN) {
            supervisor.onExplanation(spec, cluster.getJobs().explainJob(spec));
            exitDriver(driverConfiguration);
        }
        inputs.recordJobInput(manifest);
        String outputPath = spec.getOutputPath();
        if (monitor.isPresent()) {
            checkSubmission(spec, manifest);
        }
        if (!outputPath.isEmpty()) {
            inputs.recordWrite(outputPath);
            inputs.recordProduct(outputPath);
        }
        submissionLock.readLock().lock();
        try {
            checkRunning();
            JobReport report = cluster.getJobs().submitJob(spec, manifest);

            if (report.getAdopted() && report.getState() == JobState.JOB_STATE_RUNNING) {
                unverifiedSubmissions.put(jobId, new Submission(spec, manifest));
            }
            return recordReport(jobId, report, true);
        } finally {
            submissionLock.readLock().unlock();
        }
    }

    /** {@link DriverInputs} must have the job's input. */
    private void checkSubmission(JobSpec spec, InputManifest manifest) throws IOException {
        String outputPath = spec.getOutputPath();
        supervisor.rethrowFailure();
        if (getOptions().mode() == RunOptions.Mode.RESUME) {
            List<String> inputPaths =
                    manifest.getFiles().stream().map(InputFile::getPath).toList();
            supervisor.beforeResumedSubmission(
                    spec.getStageName(),
                    outputPath,
                    inputPaths,
                    inputPaths.stream().filter(path -> !inputs.isProduct(path)).toList());
        }
        if (!outputPath.isEmpty() && inputs.hasOriginalInput(outputPath)) {
            supervisor.beforeChange("submitted a job that writes to its input " + outputPath, outputPath);
        }
    }

    /** Reports that the driver is about to run a job with another framework. An explanation ends the driver instead. */
    void reportOtherFramework(String frameworkName, Configuration driverConfiguration) throws IOException {
        supervisor.onOtherFramework("it sets %s=%s, so its jobs run %s, and not on the cluster"
                .formatted(
                        MRConfig.FRAMEWORK_NAME,
                        frameworkName,
                        frameworkName.equals(MRConfig.LOCAL_FRAMEWORK_NAME)
                                ? "locally, in the client's process"
                                : "elsewhere"));
        if (getOptions().mode() == RunOptions.Mode.EXPLAIN) {
            exitDriver(driverConfiguration);
        }
    }

    private static void exitDriver(Configuration driverConfiguration) throws IOException {
        findLoader(driverConfiguration).getExitStatus().complete(0);
        DriverExit.exit(0);
        throw new AssertionError("DriverExit.exit returned");
    }

    JobReport getLastReport(JobID jobId) throws IOException {
        JobReport report = reports.get(jobId);
        if (report == null) {
            throw new IOException("This driver has not submitted " + jobId);
        }
        return report;
    }

    JobReport pollJob(JobID jobId) throws IOException {
        JobReport report = getLastReport(jobId);
        if (report.getState() != JobState.JOB_STATE_RUNNING) {
            return report;
        }
        try {
            return recordReport(jobId, verifyAdoptedJob(jobId, cluster.waitForJob(report.getId())), false);
        } catch (ClusterUnavailableException e) {
            throw recordFailure(e);
        }
    }

    /** Submits an adopted job again once it has succeeded. The catalog starts another only if what it read has or may have changed. */
    private JobReport verifyAdoptedJob(JobID jobId, JobReport report) throws IOException {
        Submission submission = unverifiedSubmissions.get(jobId);
        if (submission == null || report.getState() != JobState.JOB_STATE_SUCCEEDED) {
            return report;
        }
        // A job that has written outside the cluster cannot run again, and was adopted before its first read there.
        boolean mayBeStale = report.getReadExternally() && !report.getWroteExternally();
        // The ID is the same on each thread that polls the job.
        JobSpec repeated = submission.spec.toBuilder()
                .setSubmissionId(submission.spec.getSubmissionId() + "/repeated")
                .setStageJobId(report.getId())
                .addAllLostJobIds(mayBeStale ? List.of(report.getId()) : List.of())
                .build();
        return report.getAdopted() ? cluster.getJobs().submitJob(repeated, submission.manifest) : report;
    }

    /** Ends the driver's use of the cluster, waits for its jobs, closes its file systems, and records the end of its call. */
    @Override
    public DriverResult finish(DriverResult driverResult) {
        DriverResult result = endDriver(driverResult);
        if (monitor.isEmpty() || result.exitStatus() == Failures.EXIT_UNAVAILABLE) {
            return result;
        }
        try {
            supervisor.rethrowFailure();
        } catch (IOException e) {
            result = DriverResult.fromException(e);
        }
        try {
            supervisor.recordEnd(result.isSuccess(), List.copyOf(reports.values()), collectStates());
            return result;
        } catch (IOException e) {
            return result.isSuccess() ? DriverResult.fromException(e) : result;
        }
    }

    @Override
    public void interrupt() {
        endDriver(new DriverResult(Failures.EXIT_FAILURE, "interrupted"));
    }

    private DriverStates collectStates() throws IOException {
        for (JobReport job : reports.values()) {
            if (job.getState() == JobState.JOB_STATE_SUCCEEDED) {
                inputs.recordTaskAccesses(job);
            }
        }
        return DriverStates.newBuilder()
                .putAllClusterStates(inputs.listStates())
                .putAllExternalStates(external.listStates())
                .setHasUnverifiableRead(external.hasUnverifiableRead()
                        || reports.values().stream().anyMatch(JobReport::getReadExternally))
                .build();
    }

    private DriverResult endDriver(DriverResult driverResult) {
        submissionLock.writeLock().lock();
        hasEnded = true;
        submissionLock.writeLock().unlock();
        try {
            for (DriverFileSystem fileSystem : unclosedFileSystems) {
                fileSystem.closeStreams(driverResult.isSuccess());
            }
            DriverResult result = waitForJobs(driverResult);
            for (DriverFileSystem fileSystem : unclosedFileSystems) {
                fileSystem.deleteMarkedPaths();
            }
            return result;
        } catch (IOException e) {
            return driverResult.isSuccess() ? DriverResult.fromException(e) : driverResult;
        }
    }

    /** Waits for the jobs that a successful driver left running, and lets a job's failure override its result. */
    private DriverResult waitForJobs(DriverResult driverResult) throws IOException {
        try {
            storage.catalog().rethrowUnavailability();
        } catch (ClusterUnavailableException e) {
            return DriverResult.fromException(e);
        }
        ClusterUnavailableException outage = unavailability;
        if (outage != null && !driverResult.isSuccess()) {
            return DriverResult.fromException(outage);
        }
        for (JobID jobId : reports.keySet()) {
            JobReport report = getLastReport(jobId);
            while (driverResult.isSuccess() && report.getState() == JobState.JOB_STATE_RUNNING) {
                report = pollJob(jobId);
            }
            String subject = "Job " + report.getId() + " (" + report.getName() + ")";
            if (report.getState() == JobState.JOB_STATE_FAILED) {
                return new DriverResult(Failures.EXIT_FAILURE, subject + " failed: " + report.getFailure());
            }
            if (report.getState() == JobState.JOB_STATE_KILLED) {
                return new DriverResult(Failures.EXIT_FAILURE, subject + " was killed");
            }
        }
        return driverResult;
    }

    private JobReport recordReport(JobID jobId, JobReport report, boolean isSubmission) throws IOException {
        if (report.getState() == JobState.JOB_STATE_FAILED) {
            knowledge.recordDataRead();
        }

        reports.put(jobId, report);
        if (report.getState() != JobState.JOB_STATE_RUNNING) {
            // The job's tasks may have written any path.
            readSet.forgetSubtree("/");
        }
        supervisor.onReport(report, isSubmission);
        return report;
    }
}
