package dev.cordon.client.submit;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The descendants of a local or staged directory, by relative path. */
record FileTree(SortedMap<String, ByteSource> files, SortedSet<String> directories) {
    FileTree() {
        this(new TreeMap<>(), new TreeSet<>());
    }

    /** Follows symbolic links and skips checksum files, as Hadoop's local file system does. */
    static FileTree listLocalDirectory(Path root) throws IOException {
        FileTree tree = new FileTree();
        try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.skip(1).toList()) {
                String relativePath = root.relativize(path).toString();
                if (Files.isDirectory(path)) {
                    tree.directories.add(relativePath);
                } else if (Files.exists(path) && !path.toFile().getName().matches("\\..*\\.crc")) {
                    tree.files.put(relativePath, MoreFiles.asByteSource(path));
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return tree;
    }

    HashCode computeHash() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars("directory\0");
        for (var file : files.entrySet()) {
            hasher.putUnencodedChars(file.getKey() + '\0' + file.getValue().hash(Hashing.sha256()));
        }
        directories.forEach(directory -> hasher.putUnencodedChars(directory + "/\0"));
        return hasher.hash();
    }
}
