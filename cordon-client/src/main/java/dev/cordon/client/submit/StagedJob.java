package dev.cordon.client.submit;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cordon.client.driver.DriverCalls;
import dev.cordon.client.driver.DryRunFileSystem;
import dev.cordon.client.driver.HadoopResources;
import dev.cordon.client.driver.JobJar;
import dev.cordon.jvm.Deprecations;
import dev.cordon.jvm.SideResources;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.TaskSettings;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.OutputRule;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.protocol.ClientProtocol;
import org.apache.hadoop.mapreduce.task.JobContextImpl;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** Turns the files that Hadoop's submitter has staged into a {@link JobSpec}, and uploads the job's jars and files. */
final class StagedJob {
    /** The settings that describe this client or the staging area, or reach tasks through {@link #cacheSettings}. A final dot marks a prefix. */
    private static final List<String> CLIENT_SETTINGS = List.of(
            MRJobConfig.JAR,
            MRJobConfig.MAPREDUCE_JOB_DIR,
            MRJobConfig.JOB_SUBMITHOST,
            MRJobConfig.JOB_SUBMITHOSTADDR,
            MRJobConfig.CLASSPATH_FILES,
            MRJobConfig.CLASSPATH_ARCHIVES,
            MRJobConfig.CACHE_FILES + ".",
            MRJobConfig.CACHE_ARCHIVES + ".",
            "hadoop.http.filter.initializers",
            "tmpfiles",
            "tmpjars",
            "tmparchives");

    private static final List<String> SPLIT_COUNT_SETTINGS =
            List.of(MRJobConfig.NUM_MAPS, FileInputFormat.NUM_INPUT_FILES);

    private final DriverSession session;
    private final String directory;
    private final Configuration driverConfiguration;
    private final Configuration job = new Configuration(false);
    private final Map<String, String> cacheSettings = new TreeMap<>();
    private final Hasher stageKey = Hashing.sha256().newHasher();

    StagedJob(DriverSession session, String directory, Configuration driverConfiguration) throws IOException {
        this.session = session;
        this.directory = directory;
        this.driverConfiguration = driverConfiguration;
        job.setClassLoader(driverConfiguration.getClassLoader());
        ByteSource jobXml = readStagedFile(MRJobConfig.JOB_CONF_FILE);
        job.addResource(jobXml.openStream());
        Deprecations.copyDeprecatedSettings(jobXml, job);
    }

    /** Reads the staged splits, or with {@code recompute} those of the current input. */
    InputManifest readSplits(JobID jobId, SplitListing listing, boolean recompute) throws IOException {
        if (recompute) {
            listing.clear();
            session.discardPrefetchedListings();
            recomputeSplits(jobId, listing.getRequestedMapCount());
        }
        InputManifest manifest = new SplitReader(session, job)
                .readSplits(readStagedFile(MRJobConfig.JOB_SPLIT), listing.listFilePaths());
        listing.checkUnchanged(manifest.getFiles(), session.createPrefetcher());
        return manifest;
    }

    /** For a job whose input was hidden from Hadoop's submitter. Leaves the settings as the submitter would have. */
    InputManifest loadCachedSplits(SplitListing listing) throws IOException {
        SplitCache.Splits splits = session.getCluster()
                .getSplitCache()
                .getSplits(session, job, listing.getRequestedMapCount(), isUnchanged -> {
                    Map<String, String> pathStates = new HashMap<>();
                    InputManifest manifest = session.getInputs()
                            .captureStates(pathStates, () -> computeStandardSplits(listing, isUnchanged));
                    return new SplitCache.Splits(manifest, Maps.toMap(SPLIT_COUNT_SETTINGS, job::get), pathStates);
                });
        session.getInputs().addSharedStates(splits.pathStates());
        splits.settings().forEach(job::set);
        splits.settings().forEach(driverConfiguration::set);
        return splits.manifest();
    }

    private InputManifest computeStandardSplits(SplitListing listing, CallableRaisingIOE<Boolean> isUnchanged)
            throws IOException {
        listing.clear();
        session.discardPrefetchedListings();
        JobConf configuration = new JobConf(job);
        List<FileSplit> splits = StandardSplits.computeSplits(configuration, listing.getRequestedMapCount());
        job.setInt(MRJobConfig.NUM_MAPS, splits.size());
        job.set(FileInputFormat.NUM_INPUT_FILES, configuration.get(FileInputFormat.NUM_INPUT_FILES));
        InputManifest manifest = new SplitReader(session, job).convertSplits(splits);
        if (!isUnchanged.apply()) {
            listing.checkUnchanged(manifest.getFiles(), session.createPrefetcher());
        }
        return manifest;
    }

    /**
     * Replaces the staged splits with those of the current input. Hadoop's submitter is not public.
     *
     * @param requestedMapCount the driver's value of the setting that the submitter overwrites with the split count
     */
    private void recomputeSplits(JobID jobId, int requestedMapCount) throws IOException {
        JobConf configuration = new JobConf(job);
        configuration.setNumMapTasks(requestedMapCount);
        Path stagingPath = new Path(session.getWorkingDirectory(), directory);
        try {
            Class<?> submitterClass = Class.forName("org.apache.hadoop.mapreduce.JobSubmitter");
            Constructor<?> constructor = submitterClass.getDeclaredConstructor(FileSystem.class, ClientProtocol.class);
            Method writeSplits = submitterClass.getDeclaredMethod("writeSplits", JobContext.class, Path.class);
            AccessibleObject.setAccessible(new AccessibleObject[] {constructor, writeSplits}, true);
            Object submitter = constructor.newInstance(stagingPath.getFileSystem(configuration), null);
            configuration.setNumMapTasks(
                    (int) writeSplits.invoke(submitter, new JobContextImpl(configuration, jobId), stagingPath));
        } catch (ReflectiveOperationException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e.getCause() instanceof IOException cause
                    ? cause
                    : new IOException("Cannot compute the splits: " + Objects.requireNonNullElse(e.getCause(), e), e);
        }
        configuration.forEach(setting -> job.set(setting.getKey(), setting.getValue()));
    }

    /** Empty if the job has no output directory. */
    String getOutputPath() throws IOException {
        String output = job.get(FileOutputFormat.OUTDIR);
        return output == null ? "" : getClusterPath(session, new Path(output));
    }

    JobSpec createSpec(JobID jobId, InputManifest manifest, OutputRule outputRule, Credentials credentials)
            throws IOException {
        RunOptions options = session.getOptions();
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setName(job.get(MRJobConfig.JOB_NAME, session.getDriver().name()))
                .addAllJarPaths(uploadJars())
                .setReduceCount(job.getInt(MRJobConfig.NUM_REDUCES, 1))
                .setCredentials(encodeCredentials(credentials))
                .setOutputPath(getOutputPath());
        recordLocalFiles();
        uploadCacheFiles(MRJobConfig.CACHE_FILES, MRJobConfig.CLASSPATH_FILES);
        uploadCacheFiles(MRJobConfig.CACHE_ARCHIVES, MRJobConfig.CLASSPATH_ARCHIVES);
        spec.setManifestHash(manifest.getHash());
        addRowLayouts(manifest);
        Map<String, String> settings = collectSettings(job);
        if (!options.runId().isEmpty()) {
            DriverCalls.recordVariables(session.getExternalAccesses(), job, settings.keySet());
            stageKey.putBytes(spec.build().toByteArray())
                    .putUnencodedChars(session.getCluster().getPlatform());
            settings.forEach((name, value) -> stageKey.putUnencodedChars('\0' + name + '\0' + value));
            spec.setRunId(options.runId())
                    .setClientId(session.getCluster().getClient().getClientId())
                    .setRepeatsSideEffects(session.getSupervisor().isRerun())
                    .setAllowsRepetition(session.getSupervisor().isRerun())
                    .setMaySkipJobs(session.maySkipJobs())
                    .addAllLostJobIds(session.getSupervisor().listUnreusableJobIds())
                    .setDriverKey(session.getSupervisor().computeDriverKey())
                    .setStageName(session.getStageName(jobId))
                    .setStageKey(stageKey.hash().toString());
        }
        return manifest.attach(spec.putAllSettings(settings)
                .putAllCacheSettings(cacheSettings)
                .setSubmissionId(UUID.randomUUID().toString())
                .setReplaceOutput(options.replacesOutput())
                .setOutputRule(outputRule)
                .setHadoopJobId(jobId.toString())
                .setPlacement(options.placement())
                .setClassBytes(session.getCluster().getUploader().sumClassBytes(spec.getJarPathsList()))
                .setAllowsReuse(options.allowsReuse())
                .setPriority(session.getDriver().priority())
                .setIndependentLibraries(session.getDriver().hasIndependentLibraries())
                .setDeadlineMillis(options.deadlineMillis())
                .setTimeoutMillis(options.jobTimeout().toMillis())
                .build());
    }

    /** Returns the absolute form of an input or output path, which must be in the cluster. */
    static String getClusterPath(DriverSession session, Path path) throws IOException {
        URI uri = new Path(session.getWorkingDirectory(), path).toUri();
        if (!DriverFileSystem.ROOT_URI.getScheme().equals(uri.getScheme())) {
            throw new IOException(path + " is not in the cluster; copy input there with 'ingest' or 'fs -put'");
        }
        return session.getFiles().resolveCatalogPath(new Path(uri));
    }

    /** Leaves out the random keys that Hadoop's submitter adds for its own shuffle. */
    private static ByteString encodeCredentials(Credentials submitted) {
        Credentials credentials = new Credentials(submitted);
        credentials.removeSecretKey(new Text("MapReduceShuffleToken"));
        credentials.removeSecretKey(new Text("MapReduceEncryptedSpillKey"));
        return credentials.numberOfSecretKeys() + credentials.numberOfTokens() == 0
                ? ByteString.EMPTY
                : ByteString.copyFrom(WritableUtils.toByteArray(credentials));
    }

    /** The settings of a job that is not yet staged, without those that may differ between two clients. */
    static Map<String, String> collectPortableSettings(Configuration job) {
        Map<String, String> settings = collectSettings(job);
        settings.remove(MRJobConfig.CACHE_FILES);
        settings.remove(MRJobConfig.CACHE_ARCHIVES);
        return settings;
    }

    private static Map<String, String> collectSettings(Configuration job) {
        Map<String, String> settings = new TreeMap<>();
        for (Map.Entry<String, String> setting : job) {
            String name = setting.getKey();
            if (!setting.getValue().equals(HadoopResources.getDefault(name))
                    && !SiteSettings.VALUES_BY_NAME.containsKey(name)
                    && !setting.getValue().equals(DryRunFileSystem.SITE_SETTINGS.get(name))
                    && CLIENT_SETTINGS.stream()
                            .noneMatch(
                                    client -> client.endsWith(".") ? name.startsWith(client) : name.equals(client))) {
                settings.put(name, setting.getValue());
            }
        }
        return settings;
    }

    /** The driver's own jar comes last, so a job that names no jar still finds its classes. */
    private Set<String> uploadJars() throws IOException {
        ContentUploader uploader = session.getCluster().getUploader();
        JobJar driverJar = session.getDriver().jar();
        Set<String> jarPaths = new LinkedHashSet<>();
        String jobJar = job.get(MRJobConfig.JAR);
        if (jobJar != null) {
            Path path = new Path(jobJar);
            Optional<java.nio.file.Path> localJar = session.getStaging()
                    .findLocalFile(path.toUri().getPath())
                    .map(jar -> jar.normalize().equals(driverJar.getPath()) ? driverJar.getCopy() : jar);
            localJar.ifPresent(
                    jar -> session.getExternalAccesses().recordFileRead(jar.toString(), PathDepth.PATH_DEPTH_STATUS));
            jarPaths.add(localJar.isPresent() ? uploader.uploadLocalJar(localJar.get()) : uploadJar(path, read(path)));
        }
        for (String entry : job.getStringCollection(MRJobConfig.CLASSPATH_FILES)) {
            ByteSource content = read(new Path(entry));
            if (ClassPathEntries.isJar(new Path(entry), content)) {
                jarPaths.add(uploadJar(new Path(entry), content));
            }
        }
        // A task's class path wildcard also matches the directory of an archive. The first entry with a name has its
        // link.
        Set<String> linkNames = new HashSet<>();
        for (String entry : Iterables.concat(
                job.getStringCollection(MRJobConfig.CACHE_FILES),
                job.getStringCollection(MRJobConfig.CACHE_ARCHIVES))) {
            URI uri = URI.create(entry);
            if (linkNames.add(SideResources.getLinkName(uri)) && SideResources.isJar(uri)) {
                Path path = new Path(uri.getScheme(), uri.getAuthority(), uri.getPath());
                ByteSource content = read(path);
                if (ClassPathEntries.hasEntry(content)) {
                    jarPaths.add(uploadJar(path, content));
                }
            }
        }
        for (String archive : job.getStringCollection(MRJobConfig.CLASSPATH_ARCHIVES)) {
            if (!archive.matches("(?i).*\\.(jar|zip)")) {
                throw new IOException("The class path archive " + archive + " must be a jar or zip file");
            }
            jarPaths.add(uploadJar(new Path(archive), read(new Path(archive))));
        }
        jarPaths.add(uploader.uploadLocalJar(driverJar.getCopy()));
        return jarPaths;
    }

    private String uploadJar(Path source, ByteSource content) throws IOException {
        boolean isClientFile =
                isLocal(source) || StagingArea.contains(source.toUri().getPath());
        return session.getCluster()
                .getUploader()
                .uploadJar(content, isClientFile ? "" : getClusterPath(session, source));
    }

    private void recordLocalFiles() {
        for (String setting :
                List.of("tmpfiles", "tmpjars", "tmparchives", MRJobConfig.CACHE_FILES, MRJobConfig.CACHE_ARCHIVES)) {
            for (String entry : job.getStringCollection(setting)) {
                if (entry.startsWith("file:")) {
                    session.getExternalAccesses()
                            .recordFileRead(URI.create(entry).getPath(), PathDepth.PATH_DEPTH_TREE);
                }
            }
        }
    }

    /** Maps the URIs in {@code setting} to cluster paths. Tasks see the driver's own URIs, except those of the staging area. */
    private void uploadCacheFiles(String setting, String classPathSetting) throws IOException {
        List<String> sourceUris = new ArrayList<>();
        List<String> portableUris = new ArrayList<>();
        List<String> taskUris = new ArrayList<>();
        List<String> classPath = new ArrayList<>(job.getStringCollection(classPathSetting));
        for (String entry : job.getStringCollection(setting)) {
            URI uri = URI.create(entry);
            Path path = new Path(uri.getScheme(), uri.getAuthority(), uri.getPath());
            boolean needsUpload = isLocal(path) || StagingArea.contains(uri.getPath());
            String clusterPath = needsUpload ? uploadSideFile(path) : getClusterPath(session, path);
            if (needsUpload) {
                classPath.replaceAll(element ->
                        new Path(element).toUri().getPath().equals(path.toUri().getPath()) ? clusterPath : element);
            } else {
                stageKey.putUnencodedChars(entry + '\0' + session.getInputs().recordTree(clusterPath));
            }
            sourceUris.add(formatCacheUri(clusterPath, uri));
            portableUris.add(formatCacheUri(ContentUploader.removeLocalParents(clusterPath), uri));
            taskUris.add(
                    isLocal(path) || (!needsUpload && resolvesEquallyInTasks(path)) ? entry : sourceUris.getLast());
        }
        if (!sourceUris.isEmpty()) {
            job.set(setting, String.join(",", portableUris));
            job.getPropsWithPrefix(setting + ".")
                    .forEach((name, value) -> cacheSettings.put(setting + "." + name, value));
            cacheSettings.put(setting, String.join(",", taskUris));
            cacheSettings.put(setting + TaskSettings.SOURCES_SUFFIX, String.join(",", sourceUris));
        }
        if (!classPath.isEmpty()) {
            cacheSettings.put(classPathSetting, String.join(",", classPath));
        }
    }

    /** False for a relative {@code path} if the driver changed its working directory after the job's was set. */
    private boolean resolvesEquallyInTasks(Path path) {
        Path taskDirectory = new Path(job.get(MRJobConfig.WORKING_DIR, "/"));
        return new Path(taskDirectory, path)
                .toUri()
                .getPath()
                .equals(new Path(session.getWorkingDirectory(), path).toUri().getPath());
    }

    private String formatCacheUri(String clusterPath, URI original) {
        String link = original.getRawFragment() == null ? "" : "#" + original.getRawFragment();
        return new Path(session.getWorkingDirectory(), clusterPath)
                        .toUri()
                        .toString()
                        .replace(",", "%2C")
                + link;
    }

    private String uploadSideFile(Path path) throws IOException {
        ContentUploader uploader = session.getCluster().getUploader();
        String suffix = isLocal(path) ? path.toUri().getPath() : "/" + path.getName();
        Optional<FileTree> tree = findClientDirectory(path);
        return tree.isPresent()
                ? uploader.uploadDirectory(suffix, tree.get())
                : uploader.uploadFile(suffix, read(path));
    }

    /** Empty unless {@code path} is a local or staged directory. */
    private Optional<FileTree> findClientDirectory(Path path) throws IOException {
        String absolutePath = path.toUri().getPath();
        if (!isLocal(path)) {
            return session.getStaging().findDirectory(absolutePath);
        }
        java.nio.file.Path localPath = java.nio.file.Path.of(absolutePath);
        return Files.isDirectory(localPath) ? Optional.of(FileTree.listLocalDirectory(localPath)) : Optional.empty();
    }

    private void addRowLayouts(InputManifest manifest) throws IOException {
        if (RowLayouts.mayReadRows(job)) {
            session.getCluster().getRowLayouts().writeLayouts(manifest, job);
        }
    }

    private ByteSource readStagedFile(String name) throws IOException {
        return session.getStaging().getContent(directory + "/" + name);
    }

    /** A directory is read as a jar of its files. */
    private ByteSource read(Path path) throws IOException {
        Optional<FileTree> tree = findClientDirectory(path);
        if (tree.isPresent()) {
            return ClassPathEntries.packFiles(tree.get().files());
        }
        String absolutePath = path.toUri().getPath();
        if (isLocal(path)) {
            return MoreFiles.asByteSource(java.nio.file.Path.of(absolutePath));
        }
        if (StagingArea.contains(absolutePath)) {
            return session.getStaging().getContent(absolutePath);
        }
        session.getInputs().recordTree(getClusterPath(session, path));
        FileSystem files = session.getCluster().getFiles();
        Path clusterPath = new Path(getClusterPath(session, path));
        if (files.getFileStatus(clusterPath).isDirectory()) {
            return ClassPathEntries.packDirectory(files, clusterPath);
        }
        try (InputStream input = files.open(clusterPath)) {
            return ByteSource.wrap(input.readAllBytes());
        }
    }

    private static boolean isLocal(Path path) {
        return "file".equals(path.toUri().getScheme());
    }
}
