package dev.cordon.reference;

import dev.cordon.jvm.SideResources;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.util.RunJar;
import org.jspecify.annotations.Nullable;

/**
 * A job's class path and side files.
 *
 * <p>A task opens a side file by name in its working directory, which all jobs of a batch share. So the files are
 * linked there while the job runs, and jobs that have side files run one at a time.
 */
final class JobFiles implements Closeable {
    /** The entry of the job's directory that has a link to each side file. */
    static final String LINK_DIRECTORY = "resources";

    private final List<URL> classPath = new ArrayList<>();
    private final List<File> links = new ArrayList<>();
    private final Map<String, java.nio.file.Path> targetsByLinkName = new HashMap<>();
    private @Nullable WorkingDirectoryLock lock;

    private JobFiles() {}

    /** Must run on the driver's thread, whose class loader may list jars that the job does not name. */
    static JobFiles localize(JobConf configuration, File directory) throws IOException {
        JobFiles files = new JobFiles();
        try {
            configuration.set(
                    MRJobConfig.JOB_LOCAL_DIR,
                    Files.createDirectories(new File(directory, "work").toPath())
                            .toString());
            if (configuration.getJar() != null) {
                files.addJobJar(toFile(new Path(configuration.getJar()).toUri()), new File(directory, "unpacked"));
            }
            files.addSideFiles(configuration, MRJobConfig.CACHE_FILES, "mapreduce.job.cache.local.files", directory);
            files.addSideFiles(
                    configuration, MRJobConfig.CACHE_ARCHIVES, "mapreduce.job.cache.local.archives", directory);
            files.classPath.addFirst(
                    SideResources.createLinks(new File(directory, LINK_DIRECTORY).toPath(), files.targetsByLinkName));
            if (Thread.currentThread().getContextClassLoader() instanceof URLClassLoader driverLoader) {
                files.classPath.addAll(List.of(driverLoader.getURLs()));
            }
            return files;
        } catch (IOException | RuntimeException e) {
            files.close();
            throw e;
        }
    }

    List<URL> getClassPath() {
        return classPath;
    }

    @Override
    public void close() throws IOException {
        try {
            for (File link : links) {
                Files.deleteIfExists(link.toPath());
            }
        } finally {
            if (lock != null) {
                lock.close();
            }
        }
    }

    private void addJobJar(File jar, File unpackDirectory) throws IOException {
        RunJar.unJar(jar, unpackDirectory, Pattern.compile("(classes|lib)/.*"));
        classPath.add(jar.toURI().toURL());
        classPath.add(new File(unpackDirectory, "classes").toURI().toURL());
        File libraries = new File(unpackDirectory, "lib");
        if (libraries.isDirectory()) {
            for (File library :
                    Arrays.stream(FileUtil.listFiles(libraries)).sorted().toList()) {
                classPath.add(library.toURI().toURL());
            }
        }
    }

    private void addSideFiles(JobConf configuration, String setting, String localSetting, File directory)
            throws IOException {
        boolean isArchive = setting.equals(MRJobConfig.CACHE_ARCHIVES);
        List<File> classPathFiles =
                configuration
                        .getStringCollection(isArchive ? MRJobConfig.CLASSPATH_ARCHIVES : MRJobConfig.CLASSPATH_FILES)
                        .stream()
                        .map(path -> toFile(new Path(path).toUri()))
                        .toList();
        List<String> localPaths = new ArrayList<>();
        for (String location : configuration.getStringCollection(setting)) {
            URI uri = URI.create(location);
            File source = toFile(uri);
            File local = new File(
                    Files.createTempDirectory(directory.toPath(), "side").toFile(), source.getName());
            if (!isArchive) {
                FileSystem fileSystem = FileSystem.getLocal(configuration);
                FileUtil.copy(
                        fileSystem,
                        new Path(source.toURI()),
                        fileSystem,
                        new Path(local.toURI()),
                        false,
                        configuration);
                local.setExecutable(true);
            } else if (source.getName().matches("(?i).*\\.(zip|jar)")) {
                FileUtil.unZip(source, local);
            } else {
                FileUtil.unTar(source, local);
            }
            localPaths.add(local.getPath());
            // As on Hadoop, the first of several side files with one link name gets the link.
            String linkName = SideResources.getLinkName(uri);
            boolean isLinked = targetsByLinkName.putIfAbsent(linkName, local.toPath()) == null;
            if (classPathFiles.contains(source) || (isLinked && SideResources.isJar(uri))) {
                classPath.add(local.toURI().toURL());
            }
            if (isLinked && !classPathFiles.contains(source)) {
                createLink(new File(linkName), local);
            }
        }
        if (!localPaths.isEmpty()) {
            configuration.setStrings(localSetting, localPaths.toArray(String[]::new));
        }
    }

    private void createLink(File link, File target) throws IOException {
        if (lock == null) {
            lock = WorkingDirectoryLock.acquire();
        }
        if (!Files.exists(link.toPath(), LinkOption.NOFOLLOW_LINKS)) {
            Files.createSymbolicLink(link.toPath(), target.toPath());
            links.add(link);
        } else if (!link.isFile() || !target.isFile() || Files.mismatch(link.toPath(), target.toPath()) >= 0) {
            throw new IOException(
                    "Cannot link side file " + link + ": the working directory has a different file of that name");
        }
    }

    private static File toFile(URI uri) {
        return new File(uri.getPath()).getAbsoluteFile();
    }
}
