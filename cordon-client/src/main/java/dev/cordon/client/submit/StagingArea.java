package dev.cordon.client.submit;

import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobSubmissionFiles;
import org.apache.hadoop.security.UserGroupInformation;

/** The files that Hadoop's submitter writes for one driver, kept in memory. Paths are absolute and unqualified. */
final class StagingArea {
    static final String ROOT = "/.cordon/staging";

    private final Map<String, ByteSource> files = new ConcurrentHashMap<>();
    private final Map<String, java.nio.file.Path> localFiles = new ConcurrentHashMap<>();
    private final Set<String> directories = ConcurrentHashMap.newKeySet();

    static boolean contains(String path) {
        return isWithin(path, ROOT);
    }

    OutputStream createFile(String path) {
        return new ByteArrayOutputStream() {
            @Override
            public void close() {
                files.put(path, ByteSource.wrap(toByteArray()));
            }
        };
    }

    /** Stands in for a copy of a local file. */
    void linkLocalFile(String path, java.nio.file.Path localFile) {
        localFiles.put(path, localFile);
        files.put(path, MoreFiles.asByteSource(localFile));
    }

    Optional<java.nio.file.Path> findLocalFile(String path) {
        return Optional.ofNullable(localFiles.get(path));
    }

    void createDirectory(String path) {
        directories.add(path);
    }

    Optional<FileTree> findDirectory(String root) {
        if (!directories.contains(root)) {
            return Optional.empty();
        }
        String prefix = root + "/";
        FileTree tree = new FileTree();
        Maps.filterKeys(files, path -> path.startsWith(prefix))
                .forEach((path, content) -> tree.files().put(path.substring(prefix.length()), content));
        directories.stream()
                .filter(path -> path.startsWith(prefix))
                .forEach(path -> tree.directories().add(path.substring(prefix.length())));
        return Optional.of(tree);
    }

    ByteSource getContent(String path) throws FileNotFoundException {
        ByteSource content = files.get(path);
        if (content == null) {
            throw new FileNotFoundException(path + " is not a staged file");
        }
        return content;
    }

    /** The submitter insists on owning its staging directory, with private permissions. */
    FileStatus getStatus(Path qualifiedPath) throws IOException {
        String path = qualifiedPath.toUri().getPath();
        boolean isDirectory = path.equals(ROOT) || directories.contains(path);
        long length = isDirectory ? 0 : getContent(path).size();
        String owner = UserGroupInformation.getCurrentUser().getShortUserName();
        return new FileStatus(
                length, isDirectory, 1, 1, 0, 0, JobSubmissionFiles.JOB_DIR_PERMISSION, owner, owner, qualifiedPath);
    }

    void deleteRecursively(String root) {
        files.keySet().removeIf(path -> isWithin(path, root));
        localFiles.keySet().removeIf(path -> isWithin(path, root));
        directories.removeIf(path -> isWithin(path, root));
    }

    private static boolean isWithin(String path, String root) {
        return path.equals(root) || path.startsWith(root + "/");
    }
}
