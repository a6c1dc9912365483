package dev.cordon.client.submit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.cordon.jvm.ClassFileSizes;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.JarPaths;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Stores jars and side files in the cluster under the SHA-256 of their content, so each is uploaded once. */
final class ContentUploader {
    private static final String FILES_DIRECTORY = "/.cordon/files/";

    /** The catalog deletes an upload after a week, so an older one is written again. */
    static final Duration RENEWAL_AGE = Duration.ofDays(1);

    /** The jobs that a batch submits together share one check of an upload's replicas. */
    private static final Duration CONFIRMATION_LIFETIME = Duration.ofSeconds(10);

    private final FileSystem files;
    private final CatalogClient catalog;
    private final Duration renewalAge;
    private final Cache<String, Boolean> confirmedPaths =
            CacheBuilder.newBuilder().expireAfterWrite(CONFIRMATION_LIFETIME).build();
    private final Map<String, String> pathsByLocalJar = new HashMap<>();
    private final Map<String, Long> classBytesByJarPath = new ConcurrentHashMap<>();

    /** A stored copy that is younger than {@code renewalAge} is not written again. */
    ContentUploader(FileSystem files, CatalogClient catalog, Duration renewalAge) {
        this.renewalAge = renewalAge;
        this.catalog = catalog;
        this.files = files;
    }

    /** Returns the cluster path. The jar is hashed again only when its size or modification time changes. */
    synchronized String uploadLocalJar(java.nio.file.Path jar) throws IOException {
        String key = jar + ":" + Files.size(jar) + ":" + Files.getLastModifiedTime(jar);
        String path = pathsByLocalJar.get(key);
        ByteSource content = MoreFiles.asByteSource(jar);
        path = upload(path == null ? computeJarPath(content, "") : path, content);
        classBytesByJarPath.computeIfAbsent(path, _ -> ClassFileSizes.estimateHeapBytes(jar));
        pathsByLocalJar.put(key, path);
        return path;
    }

    /** @param sourcePath as in {@link JarPaths#getJarPath} */
    String uploadJar(ByteSource content, String sourcePath) throws IOException {
        String path = computeJarPath(content, sourcePath);
        if (!sourcePath.isEmpty()) {
            // A purge of the source may have erased the copy since.
            confirmedPaths.invalidate(path);
        }
        upload(path, content);
        classBytesByJarPath.computeIfAbsent(path, _ -> ClassFileSizes.estimateHeapBytes(content::openStream));
        return path;
    }

    /** Returns the heap that the class files of {@code jarPaths}, which this object has returned, take in a worker. */
    long sumClassBytes(List<String> jarPaths) {
        return jarPaths.stream()
                .mapToLong(path -> classBytesByJarPath.getOrDefault(path, 0L))
                .sum();
    }

    static String computeJarPath(ByteSource content) throws IOException {
        return computeJarPath(content, "");
    }

    private static String computeJarPath(ByteSource content, String sourcePath) throws IOException {
        return JarPaths.getJarPath(content.hash(Hashing.sha256()), sourcePath);
    }

    /** The returned path ends with {@code suffix}, an absolute path by which a task may select the file. */
    String uploadFile(String suffix, ByteSource content) throws IOException {
        return upload(formatSidePath(content.hash(Hashing.sha256()), suffix), content);
    }

    /** As {@link #uploadFile}. */
    String uploadDirectory(String suffix, FileTree tree) throws IOException {
        String root = formatSidePath(tree.computeHash(), suffix);
        for (Map.Entry<String, ByteSource> file : tree.files().entrySet()) {
            upload(root + "/" + file.getKey(), file.getValue());
        }
        files.mkdirs(new Path(root));
        for (String directory : tree.directories()) {
            files.mkdirs(new Path(root + "/" + directory));
        }
        return root;
    }

    /** Reduces the path of an uploaded side file to its hash and name, which are equal on all clients. */
    static String removeLocalParents(String path) {
        return path.replaceFirst("(?s)^(" + FILES_DIRECTORY + "\\p{XDigit}+)-\\d+/.*/", "$1/");
    }

    /** Includes the number of parents in {@code suffix}, so that no upload is an ancestor of another. */
    private static String formatSidePath(HashCode hash, String suffix) {
        int parentCount = new Path(suffix).depth() - 1;
        return FILES_DIRECTORY + hash + (parentCount > 0 ? "-" + parentCount : "") + suffix;
    }

    private synchronized String upload(String path, ByteSource content) throws IOException {
        if (confirmedPaths.getIfPresent(path) != null) {
            return path;
        }
        if (!hasRecentCopy(path, content)
                || !catalog.findUnconfirmedFiles(List.of(path)).isEmpty()) {
            // Closing the stream publishes the file, so a failed read must not happen after it is opened.
            byte[] bytes = content.read();
            try (OutputStream output = files.create(new Path(path), true)) {
                output.write(bytes);
            }
        }
        confirmedPaths.put(path, true);
        return path;
    }

    /** A file of another length has been overwritten. */
    private boolean hasRecentCopy(String path, ByteSource content) throws IOException {
        if (renewalAge.isZero()) {
            return false;
        }
        long cutoffMillis = catalog.getCatalogMillis() - renewalAge.toMillis();
        long length = content.size();
        return catalog.findStatus(path)
                .filter(status -> status.getEntry().getModifiedCatalogMillis() > cutoffMillis
                        && status.getEntry().getLength() == length)
                .isPresent();
    }
}
