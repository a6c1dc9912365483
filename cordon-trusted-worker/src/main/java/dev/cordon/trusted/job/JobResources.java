package dev.cordon.trusted.job;

import com.google.common.base.Suppliers;
import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.MapperIndexes;
import dev.cordon.protocol.TaskSettings;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.replay.PrefixSettings;
import dev.cordon.runtime.shuffle.OrderedShuffle;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.SpillSpace;
import dev.cordon.storage.hadoop.ClusterFileSystem;
import dev.cordon.trusted.CacheSources;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.input.ColumnarSplits;
import dev.cordon.trusted.input.JobInput;
import dev.cordon.trusted.input.SideFiles;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.security.Credentials;
import org.jspecify.annotations.Nullable;

/** What a job's tasks on one worker share, once its code is downloaded. Thread-safe. */
public final class JobResources {
    private final TaskServices services;
    private final JobDefinition definition;
    private final JarCache.Entry jars;
    private final Path directory;
    private final ClusterFileSystem clusterFileSystem;
    private final Map<String, String> uploadsByLocalPath;
    private final Map<String, Path> sideFiles;
    private final LoadedJob job;
    private final JobRuntime runtime;
    private final @Nullable ReplayStage replay;
    private final Supplier<Shuffle> outputShuffle;
    private final long taskTimeoutMillis;
    private final JobInput input;
    private final JobSpec spec;
    private final Supplier<PrintedOutput> printedOutput;
    private final Map<JobRuntime, Optional<SetupDigest.Result>> setupDigests = new ConcurrentHashMap<>();
    private final ColumnarSplits columnarSplits;
    private final LocalInputs localInputs;
    private final Supplier<ObservedJob> observedJob;

    private JobResources(TaskServices services, JobDefinition definition, JarCache.Entry jars, Path directory)
            throws IOException {
        this.services = services;
        this.definition = definition;
        this.jars = jars;
        this.directory = directory;
        input = services.files().loadInput(definition.getJobId(), definition.getSpec());
        spec = input.getManifest().attach(definition.getSpec());
        JobCode code = jars.getCode();
        JobConf configuration = JobConfigurations.create(
                TaskSettings.mergeSettings(definition.getSpec()), JobClassLoaders.getSharedLoader(code));
        TaskFileSystem.SETTINGS.forEach(configuration::set);
        uploadsByLocalPath = CacheSources.listUploads(configuration);
        if (!uploadsByLocalPath.isEmpty()) {
            UploadFileSystem.SETTINGS.forEach(configuration::set);
        }
        if (!spec.getCredentials().isEmpty()) {
            Credentials credentials = new Credentials();
            credentials.readFields(new DataInputStream(spec.getCredentials().newInput()));
            configuration.setCredentials(credentials);
        }
        configuration.setJar("file:" + jars.getJobJar().toAbsolutePath());
        configuration.set("hadoop.tmp.dir", Files.createDirectories(directory).toString());
        configuration.set(MRConfig.LOCAL_DIR, directory.toString());
        configuration.set(MRJobConfig.JOB_LOCAL_DIR, directory.toString());
        // An attempt's directory is private until the job commits, so its files may take their final names at once.
        if (!definition.getPlan().getHasOwnCommitter()) {
            configuration.setInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 2);
        }
        clusterFileSystem = services.files().openFileSystem(definition.getJobId());
        sideFiles = SideFiles.localize(configuration, clusterFileSystem, directory);
        localInputs = new LocalInputs(code.getJars(), directory, sideFiles);
        try {
            taskTimeoutMillis =
                    configuration.getLong(MRJobConfig.TASK_TIMEOUT, MRJobConfig.DEFAULT_TASK_TIMEOUT_MILLIS);
        } catch (NumberFormatException e) {
            throw new TaskException(FailureKind.FAILURE_KIND_JOB, MRJobConfig.TASK_TIMEOUT + " is not a number");
        }
        JobPlan plan = definition.getPlan();
        MapStrategy.of(plan).getBlockPlan().getColumnSettingsMap().forEach(configuration::set);
        job = new LoadedJob(code, configuration, plan.getMapperTraits());
        BlockPlan blocks = MapStrategy.of(plan).getBlockPlan();
        JobCode mapperCode = (blocks.hasDeclaration()
                        ? code.separateLibraries(blocks.getDeclaration().getLibraryClassMask(), true)
                        : code)
                .getVariant(blocks.getTrappedClassesList());
        replay = plan.hasReplay() ? new ReplayStage(job, plan.getReplay(), spec.getSplitsCount()) : null;
        runtime = new JobRuntime(
                replay == null
                        ? job
                        : new LoadedJob(
                                mapperCode,
                                PrefixSettings.configurePrefix(configuration, mapperCode),
                                job.mapperTraits()),
                mapperCode,
                plan.getReducerDecomposed());
        outputShuffle = replay == null ? runtime::getShuffle : Suppliers.memoize(() -> new OrderedShuffle(job));
        if (definition.getPlan().hasRedactedCode()) {
            runtime.setUntrustedCode(
                    UntrustedCode.parseFrom(definition.getPlan().getRedactedCode()));
        }
        printedOutput = Suppliers.memoize(
                () -> new PrintedOutput(job, definition.getPlan().getPartitionCount()));
        observedJob = Suppliers.memoize(() -> new ObservedJob(job, spec));
        columnarSplits = new ColumnarSplits(services.files(), definition, input, job);
    }

    static JobResources load(TaskServices services, JobDefinition definition) {
        JarCache.Entry jars = services.jars().acquireJars(definition.getSpec());
        Path directory = services.createScratchPath("job");
        try {
            return new JobResources(services, definition, jars, directory);
        } catch (IOException | RuntimeException e) {
            jars.close();
            FileUtil.fullyDelete(directory.toFile());
            throw e instanceof IOException cause ? new UncheckedIOException(cause) : (RuntimeException) e;
        }
    }

    public long getJobId() {
        return definition.getJobId();
    }

    SpillSpace getSpillSpace() {
        return services.spillSpace();
    }

    JobPlan getPlan() {
        return definition.getPlan();
    }

    public JobSpec getSpec() {
        return spec;
    }

    /** With only the blocks that {@link JobInput#getFiles} has. */
    public FileEntry getInputFile(int fileIndex) {
        return input.getFiles().get(fileIndex);
    }

    public LoadedJob getJob() {
        return job;
    }

    public ColumnarSplits getColumnarSplits() {
        return columnarSplits;
    }

    /** The runtime of the job's blocks, which emit traces if the job is replayed. */
    public JobRuntime getRuntime() {
        return runtime;
    }

    /** Null unless the job's mappers are replayed. */
    public @Nullable ReplayStage findReplay() {
        return replay;
    }

    /** The shuffle that the job's reducer reads. */
    public Shuffle getOutputShuffle() {
        return outputShuffle.get();
    }

    /** The runtime that maps the blocks of the input file at {@code path}. */
    public JobRuntime selectMapper(String path) {
        return runtime.selectMapper(MapperIndexes.findMapperIndex(definition.getPlan(), path));
    }

    /** Returns the {@link SetupDigest} of the mapper of the file at {@code path}. Use it within the job's attempt. */
    public Optional<SetupDigest.Result> getSetupDigest(String path) {
        JobRuntime mapper = selectMapper(path);
        // Job code must not run under the map's lock, so two tasks may compute the same digest.
        Optional<SetupDigest.Result> digest = setupDigests.get(mapper);
        if (digest != null) {
            return digest;
        }
        Optional<SetupDigest.Result> computed = new SetupDigest(
                        this, services.files(), sideFiles, services.createScratchPath("setup"))
                .compute(mapper.getJob(), definition.getPlan().getDateDependence());
        return setupDigests.computeIfAbsent(mapper, _ -> computed);
    }

    /** The cluster's files, with the versions that the job pinned. */
    ClusterFileSystem getClusterFileSystem() {
        return clusterFileSystem;
    }

    FileEntry getPinnedFile(String path) throws IOException {
        return services.files().getPinnedFile(getJobId(), path);
    }

    ObservedJob getObservedJob() {
        return observedJob.get();
    }

    LocalInputs getLocalInputs() {
        return localInputs;
    }

    Map<String, String> getUploadsByLocalPath() {
        return uploadsByLocalPath;
    }

    /** See {@link CacheSources#findUpload}. */
    @Nullable
    String findUpload(String localPath) {
        return CacheSources.findUpload(uploadsByLocalPath, localPath);
    }

    /** The directory against which the driver resolved relative paths. */
    org.apache.hadoop.fs.Path getWorkingDirectory() {
        String setting = getJob().configuration().get(MRJobConfig.WORKING_DIR);
        return setting == null ? clusterFileSystem.getWorkingDirectory() : new org.apache.hadoop.fs.Path(setting);
    }

    long getTaskTimeoutMillis() {
        return taskTimeoutMillis;
    }

    /** Null unless the job has no reducer, and its blocks give its output. */
    public @Nullable PrintedOutput findPrintedOutput() {
        return getSpec().getReduceCount() == 0
                        && replay == null
                        && MapStrategy.of(definition.getPlan()).mapsBlocks()
                ? printedOutput.get()
                : null;
    }

    /** The shuffle of the job's stores of {@code kind}; null when its map tasks write the output files themselves. */
    public @Nullable Shuffle findStoreShuffle(StoreKind kind) {
        if (replay != null && kind != StoreKind.STORE_KIND_REPLAY) {
            return replay.getTraceShuffle();
        }
        if (getSpec().getReduceCount() > 0) {
            return getOutputShuffle();
        }
        PrintedOutput printed = findPrintedOutput();
        return printed == null ? null : printed.getShuffle();
    }

    /** Lists each split that overlaps the block, or is at most one byte before it, or starts at its end. */
    public BlockContext createBlockContext(String path, long offset, long length) {
        List<SplitRange> splits = input.getSplitRanges(path);
        int found = Collections.binarySearch(
                splits,
                new SplitRange(offset - 1, 0, 0),
                Comparator.comparingLong(split -> split.start() + split.length()));
        int from = found >= 0 ? found : -found - 1;
        int to = from;
        while (to < splits.size() && splits.get(to).start() <= offset + length) {
            to++;
        }
        BlockContext context = new BlockContext(path, offset, length, splits.subList(from, to));
        return selectMapper(path).getJob().mapperTraits().getFirstRecordFlagsCount() > 0
                ? columnarSplits.findFirstRecord(context)
                : context;
    }

    Closeable linkSideFiles() throws InterruptedException {
        return sideFiles.isEmpty() ? () -> {} : services.workingDirectory().linkFiles(sideFiles);
    }

    public void close() {
        runtime.releaseMappers();
        jars.close();
        FileUtil.fullyDelete(directory.toFile());
    }
}
