package dev.cordon.coordinator.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.node.Member;
import dev.cordon.storage.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Turns a damaged Raft directory into the valid one of an earlier time, before Ratis opens it: the latest intact snapshot,
 * and the longest run of intact entries after it. The {@link RestartGuard} treats every disk as possibly old, so nothing
 * else needs to know. A repair that is interrupted goes on at the next start.
 */
final class RaftStorageRepair {
    private static final String VOTERS_FILE = "raft-meta.conf";

    private final Path root;
    private final Path logDirectory;
    private final Path snapshotDirectory;
    private final DamagedFiles damagedFiles;

    /** @param root the group's directory */
    RaftStorageRepair(Path root, DamagedFiles damagedFiles) {
        this.root = root;
        this.damagedFiles = damagedFiles;
        logDirectory = root.resolve("current");
        snapshotDirectory = root.resolve("sm");
    }

    /** Returns the index at which the log or the snapshot ends, or -1. */
    long repairDirectory() throws IOException {
        if (!Files.exists(root)) {
            return -1;
        }
        Files.createDirectories(logDirectory);
        Files.createDirectories(snapshotDirectory);
        undoInterruptedInstallation();
        TermIndex snapshot = selectSnapshot();
        TermIndex lastEntry = repairLog(snapshot.getIndex());
        repairVoters(snapshot);
        repairTerm(Math.max(snapshot.getTerm(), lastEntry.getTerm()));
        return Math.max(snapshot.getIndex(), lastEntry.getIndex());
    }

    /**
     * Makes {@code voters} the configuration that follows the log's end at {@code lastIndex}. The next entry from any leader
     * replaces it, and so does the next repair.
     */
    void overrideVoters(long lastIndex, List<Member> voters) throws IOException {
        RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
        RaftServers.createPeers(voters).forEach(peer -> configuration.addPeers(peer.getRaftPeerProto()));
        writeVoters(LogEntryProto.newBuilder()
                .setIndex(lastIndex + 1)
                .setConfigurationEntry(configuration)
                .build()
                .toByteArray());
    }

    private void writeVoters(byte[] entry) throws IOException {
        DurableFiles.writeFile(
                logDirectory.resolve(VOTERS_FILE),
                logDirectory.resolve(VOTERS_FILE + ".tmp"),
                List.of(ByteBuffer.wrap(entry)));
    }

    /** Ratis receives a snapshot in {@code tmp}, renames {@code sm} to {@code sm.tmpTIME}, and puts the new one in its place. */
    private void undoInterruptedInstallation() throws IOException {
        for (Path replaced : listFiles(root, name -> name.startsWith("sm.tmp"))) {
            for (Path file : listFiles(replaced, name -> !Files.exists(snapshotDirectory.resolve(name)))) {
                DurableFiles.moveFile(file, snapshotDirectory.resolve(file.getFileName()));
            }
            MoreFiles.deleteRecursively(replaced, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        if (Files.exists(root.resolve("tmp"))) {
            MoreFiles.deleteDirectoryContents(root.resolve("tmp"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Returns the position of the latest intact snapshot, or index -1. */
    private TermIndex selectSnapshot() throws IOException {
        List<TermIndex> positions = new ArrayList<>(List.of(TermIndex.valueOf(0, -1)));
        for (Path file : listFiles(snapshotDirectory, SimpleStateMachineStorage.SNAPSHOT_REGEX.asMatchPredicate())) {
            if (!matchesChecksumFile(file)) {
                if (!isReadable(file)) {
                    damagedFiles.moveFile(file, "is not an intact snapshot");
                    continue;
                }
                MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
            }
            positions.add(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()));
        }
        return Collections.max(positions, Comparator.comparingLong(TermIndex::getIndex));
    }

    static boolean matchesChecksumFile(Path snapshot) throws IOException {
        // This read comes first, so that an error of the disk stops the start.
        var actual = MD5FileUtil.computeMd5ForFile(snapshot.toFile());
        try {
            return actual.equals(MD5FileUtil.readStoredMd5ForFile(snapshot.toFile()));
        } catch (IOException e) {
            return false;
        }
    }

    /** A snapshot's frames have checksums of their own. */
    private static boolean isReadable(Path snapshot) {
        try {
            CatalogFormat.readSnapshot(snapshot);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Keeps the entries that continue the snapshot without a gap, and returns the last one's position. */
    private TermIndex repairLog(long snapshotIndex) throws IOException {
        List<SegmentFile> segments = SegmentFile.listSegments(logDirectory);
        List<SegmentFile.Prefix> kept = new ArrayList<>();
        for (SegmentFile segment : segments) {
            boolean follows = !kept.isEmpty()
                    && kept.getLast().isIntact()
                    && kept.getLast().segment().endIndex() == segment.startIndex() - 1;
            if (!follows && segment.startIndex() > snapshotIndex + 1) {
                break;
            }
            SegmentFile.Prefix prefix = segment.readPrefix();
            if (prefix.lastIndex() >= segment.startIndex()
                    && (follows
                            || kept.isEmpty()
                            || prefix.lastIndex() > kept.getLast().lastIndex())) {
                if (!follows) {
                    kept.clear();
                }
                kept.add(prefix);
            } else if (prefix.isIntact() && prefix.lastIndex() < segment.startIndex()) {
                Files.delete(segment.path());
            }
        }
        if (!kept.isEmpty() && kept.getLast().lastIndex() < snapshotIndex) {
            kept.clear();
        }
        List<SegmentFile> keptSegments =
                kept.stream().map(SegmentFile.Prefix::segment).toList();
        for (SegmentFile segment : segments.reversed()) {
            if (!keptSegments.contains(segment) && Files.exists(segment.path())) {
                damagedFiles.moveFile(segment.path(), "does not continue the intact log");
            }
        }
        if (kept.isEmpty()) {
            return TermIndex.valueOf(0, -1);
        }
        // A killed process leaves entries that it has not synced, and Ratis would acknowledge them as they are.
        try (FileChannel channel = FileChannel.open(kept.getLast().segment().path())) {
            channel.force(true);
        }
        if (!kept.getLast().isIntact()) {
            truncateSegment(kept.getLast());
        }
        return TermIndex.valueOf(kept.getLast().lastTerm(), kept.getLast().lastIndex());
    }

    private void truncateSegment(SegmentFile.Prefix prefix) throws IOException {
        Path file = prefix.segment().path();
        damagedFiles.copyFile(file, "is damaged after index " + prefix.lastIndex());
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(prefix.byteCount()).force(true);
        }
        DurableFiles.moveFile(file, prefix.segment().getOpenPath());
    }

    /**
     * Ratis takes the voters from the log, or else from a file without a checksum, or else from the node's configuration. So
     * the file is written again from the snapshot. Only a restored snapshot, and one of an earlier release, names no voters.
     */
    private void repairVoters(TermIndex snapshot) throws IOException {
        // Ratis writes this copy of the node's configuration again.
        Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
        Path file = logDirectory.resolve(VOTERS_FILE);
        if (snapshot.getIndex() < 0) {
            Files.deleteIfExists(file);
            return;
        }
        ByteString entry = CatalogFormat.readSnapshotHeader(snapshotDirectory.resolve(
                        SimpleStateMachineStorage.getSnapshotFileName(snapshot.getTerm(), snapshot.getIndex())))
                .getRaftConfiguration();
        if (!entry.isEmpty()) {
            writeVoters(entry.toByteArray());
        } else if (Files.exists(file) && !namesVoters(Files.readAllBytes(file))) {
            damagedFiles.moveFile(file, "names no voters");
        }
    }

    private static boolean namesVoters(byte[] content) {
        try {
            LogEntryProto entry = LogEntryProto.parseFrom(content);
            return entry.getConfigurationEntry().getPeersCount() > 0;
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    /** A forgotten term or vote is safe: the member votes only in terms above those that its peers report. */
    private void repairTerm(long lastEntryTerm) throws IOException {
        Path file = logDirectory.resolve("raft-meta");
        if (Files.exists(file)) {
            if (parseTerm(Files.readAllBytes(file)) >= lastEntryTerm) {
                return;
            }
            damagedFiles.moveFile(file, "has no term, or one before the log's");
        }
        DurableFiles.writeText(file, "term=" + lastEntryTerm + "\nvotedFor=\n");
    }

    /** Negative when the content is incomplete. */
    private static long parseTerm(byte[] content) throws IOException {
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(content));
        } catch (IllegalArgumentException e) {
            return -1;
        }
        Long term = Longs.tryParse(properties.getProperty("term", ""));
        return term == null || !properties.containsKey("votedFor") ? -1 : term;
    }

    private static List<Path> listFiles(Path directory, Predicate<String> isSelected) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> isSelected.test(file.getFileName().toString()))
                    .toList();
        }
    }
}
