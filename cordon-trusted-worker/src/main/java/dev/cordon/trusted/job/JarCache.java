package dev.cordon.trusted.job;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.input.ClusterFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.jspecify.annotations.Nullable;

/** The code of the jobs that a worker holds, and of a few recent ones. A jar's path names its content. Thread-safe. */
public final class JarCache {
    private static final Pattern HASHED_JAR_PATH = Pattern.compile(".*/(\\p{XDigit}{64})\\.jar");
    private static final int MAX_IDLE_ENTRIES = 8;
    /** An entry holds all of its class files in the heap. */
    private static final long MAX_IDLE_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final ClusterFiles files;
    private final Path directory;
    private final Path siteJar;
    private final Path uploadSiteJar;
    private final SequencedMap<ClassPath, Entry> entries = new LinkedHashMap<>();

    private volatile Consumer<JobCode> evictionListener = _ -> {};
    private long purgeCount;

    private record ClassPath(List<String> jarPaths, boolean prefersJobClasses, boolean hasUploads) {}

    public JarCache(ClusterFiles files, Path directory) throws IOException {
        this.files = files;
        this.directory = Files.createDirectories(directory);
        Configuration site = new Configuration(false);
        TaskFileSystem.SETTINGS.forEach(site::set);
        siteJar = writeSiteJar(directory.resolve("site.jar"), site);
        UploadFileSystem.SETTINGS.forEach(site::set);
        uploadSiteJar = writeSiteJar(directory.resolve("upload-site.jar"), site);
    }

    /** Job code that creates its own Configuration finds the task's file systems through this resource. */
    private static Path writeSiteJar(Path path, Configuration site) throws IOException {
        try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(path))) {
            jar.putNextEntry(new ZipEntry("core-site.xml"));
            site.writeXml(jar);
        }
        return path;
    }

    public void setEvictionListener(Consumer<JobCode> listener) {
        evictionListener = listener;
    }

    /** The caller closes the result once. */
    public synchronized Entry acquireJars(JobSpec spec) {
        ClassPath key = new ClassPath(
                spec.getJarPathsList(),
                HadoopClassPath.prefersJobClasses(spec.getSettingsMap()::get),
                UploadFileSystem.isNeeded(spec));
        Entry entry = entries.computeIfAbsent(key, Entry::new);
        entries.putLast(key, entry);
        entry.userCount++;
        // A release keeps a large entry, since it is idle between its job's plan and first task.
        int keptCount = 0;
        long keptBytes = 0;
        for (Entry other : entries.sequencedValues().reversed()) {
            if (other.userCount == 0) {
                keptBytes += other.classBytes;
                keptCount += keptBytes <= MAX_IDLE_BYTES ? 1 : 0;
            }
        }
        evictIdleEntries(keptCount);
        return entry;
    }

    private synchronized void releaseEntry(Entry released) {
        if (--released.userCount == 0 && released.precedesPurge) {
            entries.remove(released.key);
            released.evict();
        }
        evictIdleEntries(MAX_IDLE_ENTRIES);
    }

    /** Keeps the most recent {@code keptCount} class paths that no job uses. */
    public synchronized void evictIdleEntries(int keptCount) {
        List<Entry> idle =
                entries.values().stream().filter(entry -> entry.userCount == 0).toList();
        for (Entry entry : idle.subList(0, Math.max(0, idle.size() - keptCount))) {
            entries.remove(entry.key);
            entry.evict();
        }
    }

    /** Any jar may be the copy of a purged file. One that is in use, as by an ended job's last task, goes with its last user. */
    public synchronized void eraseForPurge(long currentPurgeCount) {
        if (purgeCount != currentPurgeCount) {
            purgeCount = currentPurgeCount;
            entries.values().forEach(entry -> entry.precedesPurge = true);
            evictIdleEntries(0);
        }
    }

    /** Every analyst can write the stored jars, so one that is named by its hash is compared with it. */
    private static void verifyJar(String jarPath, Path copy) throws IOException {
        Matcher name = HASHED_JAR_PATH.matcher(jarPath);
        if (name.matches()
                && !MoreFiles.asByteSource(copy)
                        .hash(Hashing.sha256())
                        .toString()
                        .equals(name.group(1))) {
            throw new TaskException(
                    FailureKind.FAILURE_KIND_JOB,
                    "The stored jar " + jarPath + " has been overwritten. Remove it, and submit the job again");
        }
    }

    /** Returns the jar followed by what Hadoop also puts on the class path: its classes/ and each jar in its lib/. */
    private static List<Path> expandJar(Path jar) throws IOException {
        List<Path> classPath = new ArrayList<>(List.of(jar));
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            List<? extends ZipEntry> classes = listEntries(zip, "classes/.*[^/]");
            if (!classes.isEmpty()) {
                classPath.add(Path.of(jar + ".classes.jar"));
                try (OutputStream file = Files.newOutputStream(classPath.getLast());
                        ZipOutputStream output = new ZipOutputStream(file)) {
                    for (ZipEntry entry : classes) {
                        output.putNextEntry(new ZipEntry(entry.getName().substring("classes/".length())));
                        zip.getInputStream(entry).transferTo(output);
                    }
                }
            }
            for (ZipEntry entry : listEntries(zip, "lib/[^/]+\\.jar")) {
                classPath.add(Path.of(jar + "." + classPath.size() + ".jar"));
                Files.copy(zip.getInputStream(entry), classPath.getLast());
            }
        }
        return classPath;
    }

    private static List<? extends ZipEntry> listEntries(ZipFile zip, String namePattern) {
        return zip.stream()
                .filter(entry -> entry.getName().matches(namePattern))
                .sorted(Comparator.comparing(ZipEntry::getName))
                .toList();
    }

    /** One class path. */
    public final class Entry implements AutoCloseable {
        private final ClassPath key;
        private final Supplier<JobCode> code = Suppliers.memoize(this::download);
        private volatile @Nullable Path localDirectory;
        private volatile long classBytes;
        private int userCount;
        private boolean precedesPurge;

        private Entry(ClassPath key) {
            this.key = key;
        }

        /** Downloads the jars on first use. */
        public JobCode getCode() {
            return code.get();
        }

        /** The local copy of the first jar, which is the job's own. Call after {@link #getCode}. */
        Path getJobJar() {
            return Objects.requireNonNull(localDirectory).resolve("1.jar");
        }

        @Override
        public void close() {
            releaseEntry(this);
        }

        private JobCode download() {
            try {
                Path target = Files.createTempDirectory(directory, "jars-");
                try {
                    List<Path> classPath = new ArrayList<>(List.of(key.hasUploads ? uploadSiteJar : siteJar));
                    for (String jarPath : key.jarPaths) {
                        Path jar = target.resolve(classPath.size() + ".jar");
                        try (InputStream input = files.openFileSystem(0).open(ClusterFiles.qualifyPath(jarPath))) {
                            Files.copy(input, jar);
                        }
                        verifyJar(jarPath, jar);
                        classPath.addAll(expandJar(jar));
                    }
                    JobCode downloaded = JobCode.readJars(classPath, key.prefersJobClasses);
                    classBytes = downloaded.getClassNames().stream()
                            .mapToLong(name -> Objects.requireNonNull(downloaded.findClassFile(name)).length)
                            .sum();
                    localDirectory = target;
                    return downloaded;
                } catch (IOException | RuntimeException | Error e) {
                    FileUtil.fullyDelete(target.toFile());
                    throw e;
                }
            } catch (FileNotFoundException | ZipException e) {
                throw new TaskException(
                        FailureKind.FAILURE_KIND_JOB, "Cannot read the jars " + key.jarPaths + ": " + e);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void evict() {
            Path downloaded = localDirectory;
            if (downloaded != null) {
                JobRuntime.releaseCode(code.get());
                evictionListener.accept(code.get());
                FileUtil.fullyDelete(downloaded.toFile());
            }
        }
    }
}
