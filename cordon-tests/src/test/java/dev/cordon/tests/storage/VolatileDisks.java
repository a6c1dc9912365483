package dev.cordon.tests.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a power loss would leave of each node's subdirectories. As on a journaling file system, a file's content is that
 * of its last sync, and the names are those of the node's last sync of anything.
 */
final class VolatileDisks {
    /** Every node's disk after one sync. The value of a directory is null. */
    record Image(Path syncedPath, Map<Path, byte @Nullable []> contentByPath) {}

    private final Path nodesDirectory;
    private final Path linksDirectory;
    private final Map<Object, byte[]> contentByFileKey = new HashMap<>();
    private final Map<Path, byte @Nullable []> durableFiles = new TreeMap<>();
    private final List<Image> images = new ArrayList<>();

    VolatileDisks(Path nodesDirectory, Path linksDirectory) throws IOException {
        this.nodesDirectory = nodesDirectory;
        this.linksDirectory = Files.createDirectories(linksDirectory);
    }

    synchronized List<Image> getImages() {
        return List.copyOf(images);
    }

    synchronized void recordSync(@Nullable String pathName) {
        if (pathName == null || !Path.of(pathName).startsWith(nodesDirectory)) {
            return;
        }
        Path path = Path.of(pathName);
        Path node = nodesDirectory.resolve(nodesDirectory.relativize(path).getName(0));
        try {
            if (Files.isRegularFile(path)) {
                saveContent(path);
            }
            durableFiles.keySet().removeIf(file -> file.startsWith(node));
            Files.walkFileTree(node, new NameRecorder(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        images.add(new Image(path, new TreeMap<>(durableFiles)));
    }

    /** Every node must be stopped. */
    void restoreImage(Image image) throws IOException {
        try (var subdirectories = Files.find(
                nodesDirectory,
                2,
                (path, attributes) -> attributes.isDirectory()
                        && nodesDirectory.relativize(path).getNameCount() == 2)) {
            for (Path subdirectory : subdirectories.toList()) {
                EmbeddedCluster.deleteTree(subdirectory);
            }
        }
        for (Map.Entry<Path, byte @Nullable []> entry : image.contentByPath.entrySet()) {
            if (entry.getValue() == null) {
                Files.createDirectories(entry.getKey());
            } else {
                Files.write(entry.getKey(), entry.getValue());
            }
        }
    }

    private void saveContent(Path file) throws IOException {
        Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        if (contentByFileKey.put(key, Files.readAllBytes(file)) == null) {
            // The link keeps the key from being reused for a file that was never synced.
            Files.createLink(linksDirectory.resolve(Integer.toString(contentByFileKey.size())), file);
        }
    }

    private final class NameRecorder extends SimpleFileVisitor<Path> {
        private final Path node;

        NameRecorder(Path node) {
            this.node = node;
        }

        @Override
        public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            durableFiles.put(directory, null);
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (!node.equals(file.getParent())) {
                durableFiles.put(file, contentByFileKey.getOrDefault(attributes.fileKey(), new byte[0]));
            }
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
            return failure instanceof NoSuchFileException
                    ? FileVisitResult.CONTINUE
                    : super.visitFileFailed(file, failure);
        }
    }
}
