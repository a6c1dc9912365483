package dev.cordon.bench.chaos;

import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.protocol.transport.NodeProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What faults do to the disk of a stopped node, which is the subdirectories of its directory. */
final class NodeDisks {
    private static final int TORN_ENTRY_BYTES = 200;

    private NodeDisks() {}

    static void copyDisk(Path source, Path target) throws IOException {
        eraseDisk(Files.createDirectories(target));
        for (Path subdirectory : listSubdirectories(source)) {
            NightWorkspace.copyTree(subdirectory, target.resolve(subdirectory.getFileName()));
        }
    }

    static void eraseDisk(Path directory) throws IOException {
        for (Path subdirectory : listSubdirectories(directory)) {
            NightWorkspace.deleteTree(subdirectory);
        }
    }

    /** Of the bytes after a file's last sync, a prefix survives. The rest is cut off or reads as zeros. Names survive. */
    static void loseUnsyncedWrites(Path directory, Random random) throws IOException {
        for (Path path : listPaths(directory)) {
            if (Files.isRegularFile(path) && readSyncedLength(path) < Files.size(path)) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    long length = file.length();
                    file.setLength(random.nextLong(readSyncedLength(path), length));
                    if (random.nextBoolean()) {
                        file.setLength(length);
                    }
                }
            }
        }
        // The first byte of a character, and a page that was never written.
        Files.write(
                directory.resolve(NodeProcess.LOG_FILE),
                Arrays.copyOf(new byte[] {(byte) 0xc3}, 4096),
                StandardOpenOption.APPEND);
    }

    /** A kill rarely hits the moment between a write and its sync, so this puts part of an entry after the synced ones. */
    static void tearLogTail(Path directory, Random random) throws IOException {
        for (Path path : listPaths(directory)) {
            if (path.getFileName().toString().startsWith("log_inprogress_")) {
                byte[] partialEntry = new byte[random.nextInt(1, TORN_ENTRY_BYTES)];
                random.nextBytes(partialEntry);
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.seek(Math.min(file.length(), readSyncedLength(path)));
                    file.write(partialEntry);
                }
            }
        }
    }

    private static long readSyncedLength(Path file) throws IOException {
        return Files.readAttributes(file, "user:*").get(SyncAgent.LENGTH_ATTRIBUTE.substring("user:".length()))
                        instanceof byte[] length
                ? ByteBuffer.wrap(length).getLong()
                : 0;
    }

    /** Each directory precedes its entries. */
    private static List<Path> listPaths(Path directory) throws IOException {
        List<Path> allPaths = new ArrayList<>();
        for (Path subdirectory : listSubdirectories(directory)) {
            try (Stream<Path> paths = Files.walk(subdirectory)) {
                paths.forEach(allPaths::add);
            }
        }
        return allPaths;
    }

    private static List<Path> listSubdirectories(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isDirectory).toList();
        }
    }
}
