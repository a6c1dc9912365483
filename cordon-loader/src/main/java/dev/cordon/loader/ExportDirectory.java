package dev.cordon.loader;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cordon.loader.ExternalFileSystems.Access;
import dev.cordon.protocol.load.ExportStep;
import dev.cordon.protocol.load.SourceLocation;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One export's hidden directory beside its target, on a trusted worker. A file is written below {@code incomplete/} and
 * renamed into {@code files/}, which finally becomes the target. Where that rename is not atomic, the file {@code
 * committing} marks the target as this export's, and the success markers wait in {@code markers/} for all other files.
 */
final class ExportDirectory implements Closeable {
    private static final Set<String> ATOMIC_RENAME_SCHEMES = Set.of("file", "hdfs", "webhdfs", "swebhdfs");
    private static final Logger LOG = LoggerFactory.getLogger(ExportDirectory.class);
    private static final int BUFFER_BYTES = 1 << 20;

    private final ExternalFileSystems configured;
    private final Path target;
    private final Path directory;
    private final FileSystem fileSystem;
    private final Path commitMarker;
    private final boolean renamesAtomically;
    private final Map<String, Long> expectedLengths;
    private final List<String> emptyDirectories;

    ExportDirectory(ExternalFileSystems configured, ExportStep step) throws IOException {
        this.configured = configured;
        target = new Path(step.getTargetUri());
        checkArgument(target.getParent() != null, "%s: the target must be below a directory", target);
        checkArgument(step.getContentDigest().matches("[0-9a-f]+"), "content_digest is not hexadecimal");
        directory =
                ExternalSources.resolveName(target.getParent(), "_" + target.getName() + "." + step.getContentDigest());
        configured.checkAccess(target, Access.WRITE);
        fileSystem = configured.openFileSystem(directory, Access.WRITE);
        commitMarker = new Path(directory, "committing");
        renamesAtomically = ATOMIC_RENAME_SCHEMES.contains(target.toUri().getScheme());
        expectedLengths = step.getLengthsByPathMap();
        emptyDirectories = step.getEmptyDirectoriesList();
    }

    /** Does nothing if an earlier attempt has copied {@code file}. */
    void copyFile(CallableRaisingIOE<InputStream> opener, SourceLocation file, LongConsumer meter) throws IOException {
        if (isTargetFinal()) {
            throw new FileAlreadyExistsException(target + " already exists");
        }
        try (Closeable _ = this::discardLateCopy) {
            stageFile(opener, file, meter);
        }
    }

    /** An attempt that stalled until after the commit may have created the hidden directory again. */
    private void discardLateCopy() throws IOException {
        if (isTargetFinal()) {
            fileSystem.delete(directory, true);
            throw new FileAlreadyExistsException(target + " already exists");
        }
    }

    /** Whether the target is committed, or another writer's. */
    private boolean isTargetFinal() throws IOException {
        return fileSystem.exists(target) && !fileSystem.exists(commitMarker);
    }

    private void stageFile(CallableRaisingIOE<InputStream> opener, SourceLocation file, LongConsumer meter)
            throws IOException {
        long length = file.getStored().getLength();
        Path complete = getStagedPath(file.getRelativePath());
        configured.checkAccess(complete, Access.WRITE);
        if (hasLength(complete, length)
                || hasLength(ExternalSources.resolveName(target, file.getRelativePath()), length)) {
            meter.accept(length);
            return;
        }
        Path incomplete = new Path(directory, "incomplete/" + UUID.randomUUID());
        try (InputStream input = opener.apply();
                FSDataOutputStream output = fileSystem.create(incomplete)) {
            for (byte[] bytes; (bytes = input.readNBytes(BUFFER_BYTES)).length > 0; ) {
                output.write(bytes);
                meter.accept(bytes.length);
            }
            if (output.hasCapability(StreamCapabilities.HSYNC)) {
                output.hsync();
            }
        }
        if (fileSystem.exists(complete) && !hasLength(complete, length)) {
            fileSystem.delete(complete, false);
        }
        moveFile(incomplete, complete, length);
    }

    /** Completes an interrupted commit, and succeeds again after a success whose answer was lost. */
    void commit() throws IOException {
        Path files = new Path(directory, "files");
        Map<String, Long> stagedLengths = listLengths(files);
        stagedLengths.putAll(listLengths(new Path(directory, "markers")));
        if (!fileSystem.exists(target)) {
            checkLengths(directory, stagedLengths);
            createEmptyDirectories(files);
            if (!renamesAtomically) {
                fileSystem.create(commitMarker).close();
            }
            // If a concurrent commit has renamed files, that call may have created it again.
            if (fileSystem.exists(files) && !fileSystem.exists(target)) {
                renamePath(files, target);
            }
        } else if (!stagedLengths.isEmpty() && !fileSystem.exists(commitMarker)) {
            throw new FileAlreadyExistsException(target + " already exists");
        }
        if (fileSystem.exists(commitMarker)) {
            moveRemainingFiles(stagedLengths);
        }
        checkLengths(target, listLengths(target));
        fileSystem.delete(directory, true);
        deleteEarlierDirectories();
    }

    /** An interrupted export of other content to this target can no longer be committed. */
    private void deleteEarlierDirectories() throws IOException {
        Pattern name = Pattern.compile(Pattern.quote("_" + target.getName() + ".") + "[0-9a-f]{32}");
        FileStatus[] siblings;
        try {
            siblings = fileSystem.listStatus(
                    target.getParent(), path -> name.matcher(path.getName()).matches());
        } catch (AccessControlException | AccessDeniedException e) {
            LOG.warn("Cannot search {} for interrupted exports: {}", target.getParent(), e.getMessage());
            return;
        }
        for (FileStatus sibling : siblings) {
            if (!fileSystem.delete(sibling.getPath(), true) && fileSystem.exists(sibling.getPath())) {
                throw new IOException(target + " is complete, but the interrupted export " + sibling.getPath()
                        + " cannot be deleted");
            }
        }
    }

    private void moveRemainingFiles(Map<String, Long> stagedLengths) throws IOException {
        Map<String, Long> movedLengths = listLengths(target);
        Map<String, Long> presentLengths = new TreeMap<>(stagedLengths);
        presentLengths.putAll(movedLengths);
        checkLengths(target, presentLengths);
        createEmptyDirectories(target);
        for (String path : Sets.difference(expectedLengths.keySet(), movedLengths.keySet()).stream()
                .sorted(Comparator.comparing(ExportDirectory::isSuccessMarker))
                .toList()) {
            moveFile(
                    getStagedPath(path),
                    ExternalSources.resolveName(target, path),
                    Objects.requireNonNull(expectedLengths.get(path)));
        }
    }

    private void createEmptyDirectories(Path root) throws IOException {
        for (String relativePath : emptyDirectories) {
            Path path = ExternalSources.resolveName(root, relativePath);
            configured.checkAccess(path, Access.WRITE);
            if (!fileSystem.mkdirs(path)) {
                throw new IOException("Cannot create the directory " + path);
            }
        }
    }

    /** Also succeeds if a concurrent attempt has supplied {@code destination}. */
    private void moveFile(Path source, Path destination, long length) throws IOException {
        fileSystem.mkdirs(destination.getParent());
        try {
            if (!hasLength(destination, length)) {
                renamePath(source, destination);
            }
        } catch (IOException e) {
            if (!hasLength(destination, length)) {
                throw e;
            }
        }
    }

    /** File systems report a failure by an exception or by the result, and Hadoop's local one copies instead. */
    private void renamePath(Path source, Path destination) throws IOException {
        if (fileSystem instanceof RawLocalFileSystem local
                && "file".equals(target.toUri().getScheme())) {
            Files.move(
                    local.pathToFile(source).toPath(),
                    local.pathToFile(destination).toPath(),
                    StandardCopyOption.ATOMIC_MOVE);
        } else if (!fileSystem.rename(source, destination)) {
            throw new IOException("Cannot rename " + source + " to " + destination);
        }
    }

    private Path getStagedPath(String relativePath) {
        return ExternalSources.resolveName(
                directory,
                (!renamesAtomically && isSuccessMarker(relativePath) ? "markers/" : "files/") + relativePath);
    }

    private static boolean isSuccessMarker(String relativePath) {
        return ("/" + relativePath).endsWith("/_SUCCESS");
    }

    private boolean hasLength(Path file, long length) throws IOException {
        try {
            return fileSystem.getFileStatus(file).getLen() == length;
        } catch (FileNotFoundException e) {
            return false;
        }
    }

    /** The files below {@code root} by their relative paths; empty if it does not exist. */
    private Map<String, Long> listLengths(Path root) throws IOException {
        Map<String, Long> lengths = new TreeMap<>();
        for (FileStatus child : fileSystem.exists(root) ? fileSystem.listStatus(root) : new FileStatus[0]) {
            String name = child.getPath().getName();
            if (child.isDirectory()) {
                listLengths(child.getPath()).forEach((path, length) -> lengths.put(name + "/" + path, length));
            } else {
                lengths.put(name, child.getLen());
            }
        }
        return lengths;
    }

    private void checkLengths(Path root, Map<String, Long> lengths) throws IOException {
        MapDifference<String, Long> difference = Maps.difference(expectedLengths, lengths);
        if (!difference.entriesOnlyOnRight().isEmpty()) {
            throw new FileAlreadyExistsException(root + " holds "
                    + difference.entriesOnlyOnRight().keySet().iterator().next() + ", which is no file of this export");
        }
        Set<String> missingPaths = Sets.difference(
                expectedLengths.keySet(), difference.entriesInCommon().keySet());
        if (!missingPaths.isEmpty()) {
            throw new FileNotFoundException(
                    ("%s lacks %,d of %,d exported file(s), or has them with another length, such"
                                    + " as %s. Every trusted worker must see the same file system there; then repeat the command")
                            .formatted(
                                    root,
                                    missingPaths.size(),
                                    expectedLengths.size(),
                                    missingPaths.iterator().next()));
        }
    }

    @Override
    public void close() throws IOException {
        fileSystem.close();
    }
}
