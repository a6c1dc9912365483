package dev.cordon.trusted.input;

import com.google.common.io.MoreFiles;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.runtime.ProcessRequiredException;
import dev.cordon.runtime.StorageException;
import dev.cordon.trusted.TaskException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The links through which job code opens side files by name. A process has one working directory, so attempts that
 * need one name for different files take turns.
 */
public final class WorkingDirectory {
    /** How long a name may stay with the same attempts before a waiting job gets a working directory of its own. */
    private static final Duration LINK_TIMEOUT = Duration.ofSeconds(20);

    /** What a worker, or its operator, may create in its directory while it runs. */
    private static final Set<String> RESERVED_NAMES = Set.of(
            "cache",
            "dictionary",
            "external",
            "job-logs",
            "ready",
            "revoked.txt",
            "revoked-known.txt",
            "revoked-known.txt.tmp");

    private final Path directory;
    private final boolean isNodeDirectory;
    private final Map<String, Link> links = new HashMap<>();

    private record Link(Path target, int userCount, long changedNanos) {
        Link(Path target, int userCount) {
            this(target, userCount, System.nanoTime());
        }
    }

    /**
     * Deletes the links into {@code scratchDirectory} that an earlier process left.
     *
     * @param isNodeDirectory whether the worker keeps its own files in {@code directory}
     */
    public WorkingDirectory(Path directory, Path scratchDirectory, boolean isNodeDirectory) throws IOException {
        this.directory = directory;
        this.isNodeDirectory = isNodeDirectory;
        for (Path entry : MoreFiles.listFiles(directory)) {
            if (isSideFileLink(entry, scratchDirectory)) {
                Files.delete(entry);
            }
        }
    }

    public static boolean isSideFileLink(Path entry, Path scratchDirectory) throws IOException {
        return Files.isSymbolicLink(entry) && Files.readSymbolicLink(entry).startsWith(scratchDirectory);
    }

    /** Waits until every name is free or has the same target. The links last until the result is closed. */
    public synchronized Closeable linkFiles(Map<String, Path> targets) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (String name; (name = findConflict(targets)) != null; ) {
            long waitedNanos =
                    System.nanoTime() - Math.max(startNanos, Objects.requireNonNull(links.get(name)).changedNanos);
            if (waitedNanos >= LINK_TIMEOUT.toNanos()) {
                throw new ProcessRequiredException(
                        Isolation.ISOLATION_PROCESS,
                        "a long task of another job uses the name of one of its side files");
            }
            TimeUnit.NANOSECONDS.timedWait(this, LINK_TIMEOUT.toNanos() - waitedNanos);
        }
        for (String name : targets.keySet()) {
            if (isNodeDirectory
                    && !links.containsKey(name)
                    && (RESERVED_NAMES.contains(name)
                            || Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS))) {
                throw new ProcessRequiredException(
                        Isolation.ISOLATION_PROCESS, "the worker uses the name of its side file " + name);
            }
        }
        List<String> linkedNames = new ArrayList<>();
        try {
            for (Map.Entry<String, Path> entry : targets.entrySet()) {
                Link link = links.get(entry.getKey());
                if (link == null) {
                    Files.createSymbolicLink(directory.resolve(entry.getKey()), entry.getValue());
                }
                links.put(entry.getKey(), new Link(entry.getValue(), link == null ? 1 : link.userCount() + 1));
                linkedNames.add(entry.getKey());
            }
        } catch (IOException e) {
            unlinkFiles(linkedNames);
            throw e instanceof FileAlreadyExistsException existing
                    ? new TaskException(
                            FailureKind.FAILURE_KIND_JOB,
                            "The worker uses the name of side file " + existing.getFile()
                                    + "; choose another with #NAME")
                    : new StorageException(e);
        }
        return () -> unlinkFiles(linkedNames);
    }

    private @Nullable String findConflict(Map<String, Path> targets) {
        return targets.keySet().stream()
                .filter(name ->
                        links.get(name) instanceof Link link && !link.target().equals(targets.get(name)))
                .findFirst()
                .orElse(null);
    }

    private synchronized void unlinkFiles(List<String> names) {
        for (String name : names) {
            if (links.computeIfPresent(
                            name,
                            (_, link) -> link.userCount() == 1 ? null : new Link(link.target(), link.userCount() - 1))
                    == null) {
                directory.resolve(name).toFile().delete();
            }
        }
        notifyAll();
    }
}
