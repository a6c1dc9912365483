package dev.cordon.runtime.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class LocalOperandsTest {
    private static final File SOURCE = new File("/source");
    private static final File TARGET = new File("/target");

    @Test
    void copyWritesOnlyItsTarget() {
        assertThat(listChanges("Files.copy", SOURCE.toPath(), OutputStream.nullOutputStream()))
                .isEmpty();
        assertThat(listChanges("Files.copy", InputStream.nullInputStream(), TARGET.toPath()))
                .containsExactly("WRITE /target");
        assertThat(listChanges("FileUtils.copyFile", SOURCE, TARGET, true)).containsExactly("WRITE /target");
        assertThat(listChanges("Files.createSymbolicLink", TARGET.toPath(), SOURCE.toPath()))
                .containsExactly("WRITE /target");
    }

    @Test
    void moveBetweenTheClusterAndALocalPathChangesTheLocalOne() {
        Path source = new Path("/source");
        Path target = new Path("/target");

        assertThat(listChanges("FileSystem.moveFromLocalFile", new Path[] {source}, target))
                .containsExactly("REMOVE /source");
        assertThat(listChanges("FileSystem.copyFromLocalFile", true, source, target))
                .containsExactly("REMOVE /source");
        assertThat(listChanges("FileSystem.copyFromLocalFile", false, true, source, target))
                .isEmpty();
        assertThat(listChanges("FileSystem.moveToLocalFile", source, target)).containsExactly("WRITE /target");
    }

    private static List<String> listChanges(String method, Object... operands) {
        return LocalOperands.listChanges(method, operands).stream()
                .map(change -> change.kind() + " " + change.path())
                .toList();
    }
}
