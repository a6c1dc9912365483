package dev.cordon.coordinator.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the voters in Ratis's memory equal to those of the log's last configuration entry. Ratis 3.3.1 forgets the
 * configuration entries of a batch that also truncates the log, those that follow a repeated batch, and those of an installed
 * snapshot. A member with outdated voters could lead beside another leader. Ratis has no public method that sets them. Thread-safe.
 */
final class VoterSynchronizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(VoterSynchronizer.class);

    private final RaftServer.Division division;
    private final CatalogStateMachine stateMachine;
    private final Object serverState;
    private final Method updateConfiguration;
    private boolean isCheckDue;
    private @Nullable Scan lastScan;

    /** @param configuration the last configuration entry up to {@code end}; the default instance if the log has none */
    private record Scan(TermIndex end, LogEntryProto configuration) {}

    VoterSynchronizer(RaftServer.Division division, CatalogStateMachine stateMachine) {
        this.division = division;
        this.stateMachine = stateMachine;
        try {
            Method getState = division.getClass().getDeclaredMethod("getState");
            getState.setAccessible(true);
            serverState = getState.invoke(division);
            updateConfiguration = getState.getReturnType().getDeclaredMethod("updateConfiguration", List.class);
            updateConfiguration.setAccessible(true);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of Ratis lacks ServerState.updateConfiguration", e);
        }
    }

    /** @param delivery passes a leader's entries or snapshot to Ratis, which has changed its log when that returns */
    synchronized void runLogChange(Runnable delivery) {
        isCheckDue = true;
        try {
            delivery.run();
        } finally {
            synchronizeVoters();
        }
    }

    /** Must also run periodically, since the voters of a received snapshot are known only once it is loaded. */
    synchronized void synchronizeVoters() {
        try {
            if (isCheckDue && scanLog() instanceof Scan scan) {
                lastScan = scan;
                setConfiguration(scan.configuration());
                isCheckDue = false;
            }
        } catch (IOException | IllegalStateException e) {
            LOGGER.debug("The Raft log is unreadable or closed: {}", e.toString());
        }
    }

    /** Reads only the entries that are neither applied nor scanned. Returns null while a snapshot replaces them. */
    private @Nullable Scan scanLog() throws IOException {
        RaftLog log = division.getRaftLog();
        TermIndex applied = stateMachine.getLastAppliedTermIndex();
        if (log.getSnapshotIndex() > applied.getIndex()) {
            return null;
        }
        Scan known =
                lastScan instanceof Scan scan && scan.end().getIndex() >= applied.getIndex() && log.contains(scan.end())
                        ? scan
                        : new Scan(applied, stateMachine.getAppliedConfiguration());
        if (!(log.getLastEntryTermIndex() instanceof TermIndex end)
                || end.getIndex() <= known.end().getIndex()) {
            return known;
        }
        for (long index = end.getIndex(); index > known.end().getIndex(); index--) {
            LogEntryProto entry = log.get(index);
            if (entry == null) {
                return null;
            }
            if (entry.hasConfigurationEntry()) {
                return new Scan(end, entry);
            }
        }
        return new Scan(end, known.configuration());
    }

    private void setConfiguration(LogEntryProto entry) {
        if (!entry.hasConfigurationEntry()
                || LogProtoUtils.toRaftConfiguration(entry).equals(division.getRaftConf())) {
            return;
        }
        // Ratis changes roles under this lock. Only a leader appends entries of its own.
        synchronized (division) {
            if (!division.getInfo().isLeader()) {
                try {
                    updateConfiguration.invoke(serverState, List.of(entry));
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError("Ratis refuses the configuration entry at index " + entry.getIndex(), e);
                }
            }
        }
    }
}
