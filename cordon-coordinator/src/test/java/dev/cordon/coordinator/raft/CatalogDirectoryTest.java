package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.protocol.job.JobState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogDirectoryTest {
    private static final LogRecord RECORD =
            LogRecord.newBuilder().setInitializeCatalogId("catalog").build();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 6, 7, 8})
    void opensReleasedFormatsAndMarksThemAsCurrent(int version) throws IOException {
        Path marker = writeMarker(version);
        new CatalogDirectory(directory).recoverRaftDirectory(List.of());
        assertThat(marker).hasContent("cordon-catalog 8");
        assertThat(decodeRecord(version)).isEqualTo(RECORD);
    }

    @Test
    void refusesDirectoryOfFormat4AndLeavesItUnchanged() throws IOException {
        Path marker = writeMarker(4);
        assertThatThrownBy(() -> new CatalogDirectory(directory).recoverRaftDirectory(List.of()))
                .hasMessageContainingAll("format 4", "catalog backup", "catalog restore");
        assertThat(marker).hasContent("cordon-catalog 4");
        assertThat(directory.resolve("catalog").toFile().list()).containsExactly("format");
    }

    /** A damaged marker is written again, so it cannot be the only check. */
    @Test
    void refusesRecordOfFormat4() {
        assertThatThrownBy(() -> decodeRecord(4)).hasMessageContaining("format 4");
    }

    @Test
    void restoresBackupOfFormat4OnlyWithoutRunningJobs() throws IOException {
        CatalogDirectory catalog = new CatalogDirectory(directory);
        assertThatThrownBy(() -> catalog.restoreBackup(writeBackup(JobState.JOB_STATE_RUNNING)))
                .hasMessageContainingAll("format 4", "no job runs");
        assertThat(catalog.getPath()).doesNotExist();

        catalog.restoreBackup(writeBackup(JobState.JOB_STATE_FAILED));
        assertThat(CatalogFormat.readSnapshotHeader(catalog.getGroupDirectory().resolve("sm/snapshot.1_1"))
                        .getCatalogId())
                .isEqualTo("catalog");
    }

    private Path writeMarker(int version) throws IOException {
        return Files.writeString(
                Files.createDirectory(directory.resolve("catalog")).resolve("format"),
                "cordon-catalog " + version + "\n");
    }

    private Path writeBackup(JobState jobState) throws IOException {
        SnapshotItem.Builder header = SnapshotItem.newBuilder();
        header.getHeaderBuilder().setCatalogId("catalog");
        SnapshotItem.Builder job = SnapshotItem.newBuilder();
        job.getJobBuilder().getReportBuilder().setId(1).setState(jobState);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        CatalogFormat.encodeSnapshot(List.of(header.build(), job.build()))
                .forEachRemaining(frame -> output.writeBytes(setFrameVersion(frame, 4)));
        return Files.write(directory.resolve("backup"), output.toByteArray());
    }

    private static LogRecord decodeRecord(int version) throws IOException {
        return CatalogFormat.decodeRecord(
                new ByteArrayInputStream(setFrameVersion(CatalogFormat.encodeRecord(RECORD), version)));
    }

    private static byte[] setFrameVersion(byte[] frame, int version) {
        int versionOffset = 4;
        int checksumOffset = 12;
        ByteBuffer buffer = ByteBuffer.wrap(frame);
        return buffer.putInt(versionOffset, version)
                .putInt(checksumOffset, buffer.getInt(checksumOffset) + version - CatalogFormat.VERSION)
                .array();
    }
}
