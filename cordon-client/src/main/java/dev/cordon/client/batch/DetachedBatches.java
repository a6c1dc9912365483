package dev.cordon.client.batch;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.cordon.client.driver.ClientClassPath;
import dev.cordon.client.submit.StoredFileUploader;
import dev.cordon.protocol.run.DetachedBatch;
import dev.cordon.protocol.run.StoredFile;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/** Stores a manifest with its code in the cluster, and fetches it on the trusted worker that runs it. */
public final class DetachedBatches {
    /** A description without a version has the same format as version 1. */
    private static final int FORMAT_VERSION = 1;

    private DetachedBatches() {}

    /** {@code environment} has the variables of the client's class path. */
    public record Fetched(DetachedBatch description, Manifest manifest, Map<String, String> environment) {}

    /** Returns the stored description, which is {@code options} with the jobs of {@code manifest}. */
    public static StoredFile storeBatch(StoredFileUploader uploader, Manifest manifest, DetachedBatch options)
            throws IOException {
        return uploader.uploadFile(
                "/batch",
                ByteSource.wrap(
                        describeBatch(uploader::uploadJar, manifest, options).toByteArray()));
    }

    /** Whether {@code stored} has the jobs, the code and the {@code options} of {@code manifest}. Either may be a resume. */
    public static boolean isSameBatch(FileSystem files, StoredFile stored, Manifest manifest, DetachedBatch options)
            throws IOException {
        return DetachedBatch.parseFrom(readFile(files, stored)).toBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setResumes(options.getResumes())
                .build()
                .equals(describeBatch(StoredFileUploader::describeJar, manifest, options));
    }

    private static DetachedBatch describeBatch(
            FunctionRaisingIOE<ByteSource, StoredFile> jarStore, Manifest manifest, DetachedBatch options)
            throws IOException {
        DetachedBatch.Builder description = options.toBuilder().setFormatVersion(FORMAT_VERSION);
        try (ClientClassPath classPath = new ClientClassPath(System.getenv())) {
            description.setClassPathPrecedesHadoop(classPath.precedesHadoop());
            description.setJarPrecedesHadoop(classPath.jarPrecedesHadoop());
            for (Path entry : classPath.listEntries()) {
                if (Files.isDirectory(entry)) {
                    throw new IOException("HADOOP_CLASSPATH has the directory " + entry
                            + ", but --detach copies only jars to the cluster");
                }
                description.addClassPath(jarStore.apply(MoreFiles.asByteSource(entry)));
            }
        }
        Map<Path, StoredFile> storedJars = new HashMap<>();
        for (Manifest.Entry entry : manifest.entries()) {
            StoredFile jar = storedJars.get(entry.jar());
            if (jar == null) {
                jar = jarStore.apply(ByteSource.wrap(Files.readAllBytes(entry.jar())));
                storedJars.put(entry.jar(), jar);
            }
            description
                    .addEntriesBuilder()
                    .setName(entry.name())
                    .setJar(jar)
                    .setClassName(entry.className())
                    .addAllArguments(entry.arguments())
                    .addAllAfter(entry.after())
                    .setPriority(entry.priority())
                    .setIndependentLibraries(entry.hasIndependentLibraries());
        }
        return description.build();
    }

    /** Copies the jars to {@code directory}. Every analyst can write the stored files, so each is compared with its hash. */
    public static Fetched fetchBatch(FileSystem files, StoredFile stored, Path directory) throws IOException {
        DetachedBatch description = DetachedBatch.parseFrom(readFile(files, stored));
        if (description.getFormatVersion() > FORMAT_VERSION) {
            throw new IOException(stored.getPath() + " has format version " + description.getFormatVersion()
                    + ", but this release reads up to version " + FORMAT_VERSION);
        }
        List<Manifest.Entry> entries = new ArrayList<>();
        for (DetachedBatch.Entry entry : description.getEntriesList()) {
            entries.add(new Manifest.Entry(
                    entry.getName(),
                    fetchJar(files, entry.getJar(), directory),
                    entry.getClassName(),
                    entry.getArgumentsList(),
                    entry.getAfterList(),
                    entry.getPriority(),
                    entry.getIndependentLibraries()));
        }
        List<String> classPath = new ArrayList<>();
        for (StoredFile jar : description.getClassPathList()) {
            classPath.add(fetchJar(files, jar, directory).toString());
        }
        return new Fetched(
                description,
                new Manifest(entries),
                Map.of(
                        ClientClassPath.ENTRIES_VARIABLE,
                        String.join(File.pathSeparator, classPath),
                        ClientClassPath.PRECEDENCE_VARIABLE,
                        description.getClassPathPrecedesHadoop() ? "true" : "",
                        ClientClassPath.JAR_PRECEDENCE_VARIABLE,
                        description.getJarPrecedesHadoop() ? "true" : ""));
    }

    private static Path fetchJar(FileSystem files, StoredFile jar, Path directory) throws IOException {
        Path copy = directory.resolve(new org.apache.hadoop.fs.Path(jar.getPath()).getName());
        return Files.exists(copy) ? copy : Files.write(copy, readFile(files, jar));
    }

    private static byte[] readFile(FileSystem files, StoredFile stored) throws IOException {
        try (InputStream input = files.open(new org.apache.hadoop.fs.Path(stored.getPath()))) {
            byte[] content = input.readAllBytes();
            if (!Hashing.sha256().hashBytes(content).toString().equals(stored.getSha256())) {
                throw new IOException(stored.getPath() + " has changed since the batch was submitted");
            }
            return content;
        }
    }
}
