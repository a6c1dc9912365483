package dev.cordon.coordinator.storage;

import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.run.Run;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one leader has heard from workers during its term. Thread-safe. */
final class LeaderState {
    static final long DOWN_TIMEOUT_MILLIS = 10_000;
    /** A worker that is silent for this long has its replicas copied elsewhere. */
    static final long LOST_TIMEOUT_MILLIS = 60_000;

    private final long term;
    private final InstantSource clock;
    private final Map<String, Heartbeat> heartbeats = new LinkedHashMap<>();

    private @Nullable RunAssignments runAssignments;

    private record Heartbeat(WorkerStatus status, long receivedMillis) {}

    LeaderState(long term, List<String> workerIds, InstantSource clock) {
        this.term = term;
        this.clock = clock;
        workerIds.forEach(
                id -> recordHeartbeat(WorkerStatus.newBuilder().setWorkerId(id).build()));
    }

    long getTerm() {
        return term;
    }

    synchronized void recordHeartbeat(WorkerStatus status) {
        heartbeats.put(status.getWorkerId(), new Heartbeat(status, clock.millis()));
    }

    synchronized Optional<Run> assignRun(List<Run> runs, long catalogMillis) {
        if (runAssignments == null) {
            runAssignments = new RunAssignments(catalogMillis);
        }
        return runAssignments.assignRun(runs, catalogMillis);
    }

    synchronized WorkerView getWorkers() {
        Map<String, WorkerStatus> statuses = new LinkedHashMap<>();
        Set<String> lostWorkerIds = new HashSet<>();
        heartbeats.forEach((id, heartbeat) -> {
            long silenceMillis = clock.millis() - heartbeat.receivedMillis;
            statuses.put(
                    id,
                    silenceMillis < DOWN_TIMEOUT_MILLIS
                            ? heartbeat.status
                            : heartbeat.status.toBuilder()
                                    .setState(NodeState.NODE_STATE_DOWN)
                                    .setIsLost(silenceMillis >= LOST_TIMEOUT_MILLIS)
                                    .build());
            if (silenceMillis >= LOST_TIMEOUT_MILLIS
                    || heartbeat.status.getHasLostDisk()
                    || heartbeat.status.getHasOtherCatalog()) {
                lostWorkerIds.add(id);
            }
        });
        return new WorkerView(statuses, lostWorkerIds);
    }
}
