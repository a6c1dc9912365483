package dev.cordon.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.cordon.protocol.transport.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What the files of a local node, or of the link emulator, say about its process. */
record NodeFiles(String id, Path directory, Path processIdFile) {
    private static final int LOG_TAIL_LINE_COUNT = 30;

    Path getLogFile() {
        return directory.resolve(NodeProcess.LOG_FILE);
    }

    String readLogTail() throws IOException {
        List<String> lines =
                new String(Files.readAllBytes(getLogFile()), UTF_8).lines().toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }

    void createExitsFile() throws IOException {
        // recordExit runs asynchronously, so it must create no file in a directory that is being deleted.
        Files.writeString(getExitsFile(), "", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private Path getExitsFile() {
        return processIdFile.resolveSibling(id + ".exits");
    }

    /** A process that a signal kills logs nothing itself. Its status is then 128 plus the signal's number. */
    void recordExit(Process process) {
        try {
            Files.writeString(
                    getExitsFile(),
                    Instant.now() + " process " + readProcessId(processIdFile).orElse(0L) + " exited with status "
                            + process.exitValue() + "\n",
                    StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of two overlapping starts, the one that fails on the node's lock may have written {@code processIdFile} last. */
    Optional<ProcessHandle> findProcess() {
        return findProcess(processIdFile).or(() -> findProcess(directory.resolve(NodeProcess.READY_FILE)));
    }

    /** The JVMs of {@code nodes} and their supervisors, also those that no file names, as after overlapping starts. */
    static List<ProcessHandle> listProcesses(List<NodeFiles> nodes) {
        return ProcessHandle.allProcesses()
                .filter(process -> {
                    List<String> arguments =
                            process.info().arguments().map(List::of).orElse(List.of());
                    return nodes.stream()
                            .anyMatch(files -> arguments.contains(files.getTemporaryDirectoryOption())
                                    && arguments.getLast().equals(files.directory.toString()));
                })
                .toList();
    }

    String getTemporaryDirectoryOption() {
        return "-Djava.io.tmpdir=" + directory.resolve(NodeProcess.TEMPORARY_DIRECTORY);
    }

    /** A process counts only when its last argument is this directory, since IDs are reused and zombies have none. */
    private Optional<ProcessHandle> findProcess(Path file) {
        return readProcessId(file)
                .flatMap(ProcessHandle::of)
                .filter(process -> process.info()
                        .arguments()
                        .filter(arguments ->
                                arguments.length > 0 && arguments[arguments.length - 1].equals(directory.toString()))
                        .isPresent());
    }

    boolean isReady() {
        Optional<Long> readyProcessId = readProcessId(directory.resolve(NodeProcess.READY_FILE));
        return readyProcessId.isPresent() && readyProcessId.equals(findProcess().map(ProcessHandle::pid));
    }

    private static Optional<Long> readProcessId(Path file) {
        try {
            return Optional.ofNullable(Longs.tryParse(Files.readString(file)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
