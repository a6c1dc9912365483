package dev.cordon.bench.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;

/** Steps the wall clocks of single processes with libfaketime, which reads each node's offset from a file once a second. */
final class WallClocks {
    private final Path library;
    private final Path directory;

    WallClocks(Path library, Path directory, Iterable<String> nodeIds) throws IOException {
        this.library = library;
        this.directory = Files.createDirectories(directory);
        for (String nodeId : nodeIds) {
            setOffset(nodeId, Duration.ZERO);
        }
    }

    void configureProcess(String nodeId, ProcessBuilder process) {
        if (Files.exists(directory.resolve(nodeId))) {
            process.environment()
                    .putAll(Map.of(
                            "LD_PRELOAD", library.toString(),
                            "FAKETIME_TIMESTAMP_FILE", directory.resolve(nodeId).toString(),
                            "FAKETIME_CACHE_DURATION", "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                            "NO_FAKE_STAT", "1"));
        }
    }

    void setOffset(String nodeId, Duration offset) throws IOException {
        Path temporaryFile =
                Files.writeString(directory.resolve(nodeId + ".tmp"), "%+d%n".formatted(offset.toSeconds()));
        Files.move(temporaryFile, directory.resolve(nodeId), StandardCopyOption.ATOMIC_MOVE);
    }
}
