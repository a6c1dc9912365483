package dev.cordon.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;

/**
 * A coordinator's durable state, under {@code catalog} in its node directory.
 *
 * <pre>
 * format            "cordon-catalog VERSION"
 * raft/             Ratis's log and snapshot
 * damaged/          optional; see {@link DamagedFiles}
 * force-recovery    optional and empty; created by an operator, and deleted at the next start
 * recovery-id       the incarnation that a forced recovery or the loss of a majority begins, until the catalog has recorded it
 * absent-voters     see {@link AbsentVoters}
 * disk-probe        see {@link DiskMonitor}
 * </pre>
 */
public final class CatalogDirectory {
    /** The log index of a restored backup. */
    static final long RESTORED_INDEX = 1;

    private static final String FORCE_FILE = "force-recovery";
    private static final String RECOVERY_ID_FILE = "recovery-id";

    private final Path directory;
    private final Path formatFile;
    private final DamagedFiles damagedFiles;

    public CatalogDirectory(Path nodeDirectory) {
        directory = nodeDirectory.resolve("catalog");
        formatFile = nodeDirectory.resolve(NodeConfig.FORMAT_FILE);
        damagedFiles = new DamagedFiles(directory.resolve("damaged"));
    }

    DamagedFiles getDamagedFiles() {
        return damagedFiles;
    }

    Path getPath() {
        return directory;
    }

    Path getGroupDirectory() {
        return directory.resolve("raft").resolve(RaftServers.GROUP_ID.getUuid().toString());
    }

    /**
     * Returns Ratis's directory, after cutting any damaged state back to a valid one. A forced recovery also gives each of
     * {@code coordinators} its vote back, since no leader can readmit a retired one.
     */
    Path recoverRaftDirectory(List<Member> coordinators) throws IOException {
        // Each record and snapshot repeats the version.
        Path format = directory.resolve("format");
        if (Files.exists(format)) {
            String marker = new String(Files.readAllBytes(format), UTF_8).strip();
            if (marker.equals("cordon-catalog " + CatalogFormat.UNRELEASED_VERSION)) {
                throw new IOException(format + ": " + CatalogFormat.UNRELEASED_VERSION_ERROR);
            }
            if (!marker.matches("cordon-catalog \\d+")) {
                damagedFiles.moveFile(format, "names no format");
            }
        }
        Path raftDirectory = openRaftDirectory();
        RaftStorageRepair repair = new RaftStorageRepair(getGroupDirectory(), damagedFiles);
        long lastIndex = repair.repairDirectory();
        if (lastIndex >= 0 && Files.exists(directory.resolve(FORCE_FILE))) {
            repair.overrideVoters(lastIndex, coordinators);
        }
        return raftDirectory;
    }

    /** Checks the format version, and returns Ratis's directory. */
    private Path openRaftDirectory() throws IOException {
        DurableFiles.checkFormat(
                directory, "cordon-catalog", CatalogFormat.OLDEST_READABLE_VERSION, CatalogFormat.VERSION);
        DurableFiles.createDirectory(directory.resolve("raft"));
        return directory.resolve("raft");
    }

    /** Whether an operator has asked for a new catalog. Without that, empty disks mean that the catalog was lost. */
    boolean isFormatRequested() {
        return Files.exists(formatFile);
    }

    void createFormatRequest() throws IOException {
        DurableFiles.writeText(formatFile, "");
    }

    /** Also deletes a file that a later copy of the node's configuration has brought back. */
    void deleteFormatRequest() throws IOException {
        if (isFormatRequested() && Files.deleteIfExists(formatFile)) {
            DurableFiles.syncDirectory(formatFile.resolveSibling(""));
        }
    }

    boolean consumeForcedRecovery() throws IOException {
        if (!Files.exists(directory.resolve(FORCE_FILE))) {
            return false;
        }
        createRecoveryId();
        Files.delete(directory.resolve(FORCE_FILE));
        DurableFiles.syncDirectory(directory);
        return true;
    }

    void createRecoveryId() throws IOException {
        DurableFiles.writeText(
                directory.resolve(RECOVERY_ID_FILE), UUID.randomUUID().toString());
    }

    /** Any content, even a damaged one, gives a valid ID. */
    Optional<String> findRecoveryId() throws IOException {
        Path file = directory.resolve(RECOVERY_ID_FILE);
        return Files.exists(file)
                ? Optional.of(UUID.nameUUIDFromBytes(Files.readAllBytes(file)).toString())
                : Optional.empty();
    }

    /** A file that stays does no harm, since a catalog records each ID once. */
    void deleteRecoveryId() {
        directory.resolve(RECOVERY_ID_FILE).toFile().delete();
    }

    /** Makes a backup, as a new incarnation, the first snapshot of a stopped coordinator that has no catalog. */
    public void restoreBackup(Path backup) throws IOException {
        if (Files.exists(directory)) {
            throw new IOException(
                    directory + " exists; stop every coordinator and move their catalog directories away first");
        }
        Catalog catalog = CatalogFormat.readSnapshot(backup);
        String incarnationId = UUID.randomUUID().toString();
        catalog.applyRecord(LogRecord.newBuilder()
                .setTimeMillis(System.currentTimeMillis())
                .setFormatVersion(CatalogFormat.VERSION)
                .setBeginIncarnationId(incarnationId)
                .build());
        catalog.getRecoverySettings().setRestoreId(incarnationId);
        catalog.getRecoverySettings().setLatestBackup(CatalogFormat.readSnapshotHeader(backup));
        catalog.resetClock();
        Path snapshots;
        // Ratis clears a group directory that it has not formatted.
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(openRaftDirectory()
                        .resolve(RaftServers.GROUP_ID.getUuid().toString())
                        .toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            snapshots = storage.getStorageDir().getStateMachineDir().toPath();
        }
        // Any real position makes the restored log more current than the other members' empty ones.
        Path snapshot = snapshots.resolve(SimpleStateMachineStorage.getSnapshotFileName(1, RESTORED_INDEX));
        CatalogFormat.writeSnapshot(snapshot, catalog.createSnapshot());
        MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
    }
}
