package dev.cordon.trusted.job;

import com.google.common.io.MoreFiles;
import dev.cordon.jvm.ProcessState;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.trusted.input.WorkingDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A JVM that runs one task at a time, and gives each the initial process-wide state and empty local directories. */
public final class ExclusiveProcess {
    private final ProcessState initialState = ProcessState.capture();
    private final Path temporaryDirectory;
    private final Path scratchDirectory;
    private final Set<String> ownNames;

    /** Both directories are absolute. They and {@code ownNames} are the process's own entries of its working directory. */
    public ExclusiveProcess(Path temporaryDirectory, Path scratchDirectory, Set<String> ownNames) {
        this.temporaryDirectory = temporaryDirectory;
        this.scratchDirectory = scratchDirectory;
        this.ownNames = ownNames;
    }

    /** Discards what a task has left, or else ends the process. */
    public void resetState() {
        initialState.restore();
        try {
            for (Path file : listTaskFiles()) {
                MoreFiles.deleteRecursively(file);
            }
        } catch (NoSuchFileException e) {
            // A thread of the task has removed a file meanwhile.
            resetState();
        } catch (IOException e) {
            NodeProcess.exitForRestart("Cannot delete the files of a task: " + e);
        }
    }

    /** Hides the current state and files from a nested task. Closing the result restores them, and keeps the task's other files. */
    Closeable suspendState() throws IOException {
        ProcessState suspended = ProcessState.capture();
        List<Path> files = listTaskFiles();
        Path directory = Files.createTempDirectory(scratchDirectory, "suspended");
        for (int index = 0; index < files.size(); index++) {
            Files.move(files.get(index), directory.resolve(Integer.toString(index)));
        }
        initialState.restore();
        return () -> {
            suspended.restore();
            for (int index = 0; index < files.size(); index++) {
                mergeFiles(directory.resolve(Integer.toString(index)), files.get(index));
            }
            Files.delete(directory);
        };
    }

    private static void mergeFiles(Path source, Path target) throws IOException {
        if (Files.isDirectory(source, LinkOption.NOFOLLOW_LINKS)
                && Files.isDirectory(target, LinkOption.NOFOLLOW_LINKS)) {
            for (Path entry : MoreFiles.listFiles(source)) {
                mergeFiles(entry, target.resolve(entry.getFileName()));
            }
            Files.delete(source);
            return;
        }
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
            MoreFiles.deleteRecursively(target);
        }
        MoreFiles.createParentDirectories(target);
        Files.move(source, target);
    }

    private List<Path> listTaskFiles() throws IOException {
        List<Path> files = new ArrayList<>(MoreFiles.listFiles(Files.createDirectories(temporaryDirectory)));
        for (Path entry : MoreFiles.listFiles(Path.of("").toAbsolutePath())) {
            try {
                // A fetch may still use the links to the side files.
                if (!ownNames.contains(entry.getFileName().toString())
                        && !entry.equals(temporaryDirectory)
                        && !entry.equals(scratchDirectory)
                        && !WorkingDirectory.isSideFileLink(entry, scratchDirectory)) {
                    files.add(entry);
                }
            } catch (NoSuchFileException e) {
                // A fetch has removed the link meanwhile.
            }
        }
        return files;
    }
}
