package dev.cordon.coordinator.raft;

import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's storage, which reads its directory only in {@link #loadLatestSnapshot}. While there is no snapshot, Ratis 3.3.1 lists the
 * directory for each query, and throws if the first snapshot is recorded during a listing that finds none.
 */
final class SnapshotStorage extends SimpleStateMachineStorage {
    private volatile boolean hasSnapshot;

    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return hasSnapshot ? super.getLatestSnapshot() : null;
    }

    @Override
    public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(@Nullable SingleFileSnapshotInfo snapshot) {
        if (snapshot == null) {
            return null;
        }
        SingleFileSnapshotInfo latest = super.updateLatestSnapshot(snapshot);
        hasSnapshot = true;
        return latest;
    }
}
