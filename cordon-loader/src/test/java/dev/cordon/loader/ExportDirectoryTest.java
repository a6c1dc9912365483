package dev.cordon.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.load.ExportStep;
import dev.cordon.protocol.load.SourceLocation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportDirectoryTest {
    private static final Map<String, Long> LENGTHS =
            Map.of("_SUCCESS", 0L, "part-0", 3L, "part-1", 4L, "day/part-2", 5L);

    /** The number of files that {@link ObjectStore} moves before it fails once. */
    private static final AtomicInteger REMAINING_MOVES = new AtomicInteger();

    @TempDir
    Path directory;

    /** Renames a directory file by file. */
    public static final class ObjectStore extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("objects:///");
        }

        @Override
        public boolean rename(org.apache.hadoop.fs.Path source, org.apache.hadoop.fs.Path target) throws IOException {
            if (!getFileStatus(source).isDirectory()) {
                if (REMAINING_MOVES.getAndDecrement() == 0) {
                    throw new IOException("The worker was killed");
                }
                // As if a concurrent attempt had written the target first.
                if (source.toString().contains("/incomplete/")
                        && target.getName().equals("part-1")
                        && mkdirs(target.getParent())
                        && super.rename(source, target)) {
                    throw new FileAlreadyExistsException(target.toString());
                }
                return mkdirs(target.getParent()) && super.rename(source, target);
            }
            for (FileStatus child : listStatus(source)) {
                rename(
                        child.getPath(),
                        new org.apache.hadoop.fs.Path(target, child.getPath().getName()));
            }
            return delete(source, true);
        }
    }

    @BeforeEach
    void configureWorker() throws IOException {
        Path external = Files.createDirectories(directory.resolve("node/external"));
        Files.write(external.resolve("write-roots.txt"), List.of("file:" + directory, "objects:" + directory));
        Files.writeString(
                external.resolve("objects-site.xml"),
                "<configuration><property><name>fs.objects.impl</name><value>%s</value></property></configuration>"
                        .formatted(ObjectStore.class.getName()));
        REMAINING_MOVES.set(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsNoAbsentOrTruncatedFile(boolean isAbsent) throws IOException {
        try (ExportDirectory export = copyFiles("file")) {
            Path staged = Files.write(directory.resolve("_out.1/files/part-1"), new byte[1]);
            if (isAbsent) {
                Files.delete(staged);
            }
            assertThatThrownBy(export::commit).hasMessageContaining("lacks 1 of 4");
        }
        assertThat(directory.resolve("out")).doesNotExist();
        commitAndCheck(copyFiles("file"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void completesAnInterruptedRenameAndMarksSuccessLast(int moveCount) throws IOException {
        try (ExportDirectory export = copyFiles("objects")) {
            REMAINING_MOVES.set(moveCount);
            assertThatThrownBy(export::commit).hasMessageContaining("killed");
        }
        assertThat(directory.resolve("out/_SUCCESS")).doesNotExist();
        commitAndCheck(copyFiles("objects"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "objects"})
    void refusesATargetThatAnotherWriterHasCreated(String scheme) throws IOException {
        try (ExportDirectory export = copyFiles(scheme)) {
            Files.createDirectory(directory.resolve("out"));
            assertThatThrownBy(export::commit).hasMessageContaining("already exists");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "objects"})
    void attemptThatResumesAfterTheCommitLeavesNoCopy(String scheme) throws IOException {
        SourceLocation.Builder location = SourceLocation.newBuilder().setRelativePath("part-0");
        location.getStoredBuilder().setLength(3);
        try (ExportDirectory stalled = openExport(scheme)) {
            assertThatThrownBy(() -> stalled.copyFile(
                            () -> {
                                commitAndCheck(copyFiles(scheme));
                                return new ByteArrayInputStream(new byte[3]);
                            },
                            location.build(),
                            _ -> {}))
                    .hasMessageContaining("already exists");
        }
        assertThat(directory.resolve("_out.1")).doesNotExist();
        commitAndCheck(openExport(scheme));
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "objects"})
    void commitDeletesOnlyTheInterruptedExportsToItsTarget(String scheme) throws IOException {
        String digest = "a".repeat(32);
        List<String> keptNames = List.of("_other." + digest, "_out.v2." + digest, "_out.2027");
        for (String name : keptNames) {
            Files.createDirectory(directory.resolve(name));
        }
        Path interrupted = directory.resolve("_out." + digest);
        Files.writeString(Files.createDirectories(interrupted.resolve("files")).resolve("part-0"), "old");

        commitAndCheck(copyFiles(scheme));

        assertThat(interrupted).doesNotExist();
        assertThat(keptNames).allMatch(name -> Files.exists(directory.resolve(name)));
    }

    private void commitAndCheck(ExportDirectory export) throws IOException {
        try (export) {
            export.commit();
            export.commit();
        }
        LENGTHS.forEach((path, length) ->
                assertThat(directory.resolve("out").resolve(path)).hasSize(length));
        assertThat(directory.resolve("_out.1")).doesNotExist();
    }

    private ExportDirectory openExport(String scheme) throws IOException {
        return new ExportDirectory(
                new ExternalFileSystems(directory.resolve("node")),
                ExportStep.newBuilder()
                        .setTargetUri(scheme + ":" + directory.resolve("out"))
                        .setContentDigest("1")
                        .putAllLengthsByPath(LENGTHS)
                        .build());
    }

    private ExportDirectory copyFiles(String scheme) throws IOException {
        ExportDirectory export = openExport(scheme);
        for (Map.Entry<String, Long> file : LENGTHS.entrySet()) {
            SourceLocation.Builder location = SourceLocation.newBuilder().setRelativePath(file.getKey());
            location.getStoredBuilder().setLength(file.getValue());
            export.copyFile(
                    () -> new ByteArrayInputStream(new byte[file.getValue().intValue()]), location.build(), _ -> {});
        }
        return export;
    }
}
