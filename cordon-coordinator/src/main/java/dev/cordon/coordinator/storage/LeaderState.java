package dev.cordon.coordinator.storage;

import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.storage.Lease;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** What one leader has heard from workers and lease holders during its term. Thread-safe. */
final class LeaderState {
    static final long DOWN_TIMEOUT_MILLIS = 10_000;
    /** A worker that is silent for this long has its replicas copied elsewhere. */
    static final long LOST_TIMEOUT_MILLIS = 60_000;
    /** Every live lease holder renews several times within this. */
    static final long LEASE_DISCOVERY_MILLIS = Lease.GRACE_MILLIS / 2;

    private final long term;
    private final InstantSource clock;
    private final long startMillis;
    private final Map<String, Heartbeat> heartbeats = new LinkedHashMap<>();
    private final Map<String, LeaseRenewal> leases = new HashMap<>();

    private record Heartbeat(WorkerStatus status, long receivedMillis) {}

    private record LeaseRenewal(long openedMillis, long renewedMillis) {}

    LeaderState(long term, List<String> workerIds, InstantSource clock) {
        this.term = term;
        this.clock = clock;
        startMillis = clock.millis();
        workerIds.forEach(
                id -> recordHeartbeat(WorkerStatus.newBuilder().setWorkerId(id).build()));
    }

    long getTerm() {
        return term;
    }

    synchronized void recordHeartbeat(WorkerStatus status) {
        heartbeats.put(status.getWorkerId(), new Heartbeat(status, clock.millis()));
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
                                    .build());
            if (silenceMillis >= LOST_TIMEOUT_MILLIS) {
                lostWorkerIds.add(id);
            }
        });
        return new WorkerView(statuses, lostWorkerIds);
    }

    synchronized void renewLease(String clientId, long ageMillis) {
        leases.put(clientId, new LeaseRenewal(clock.millis() - Math.max(0, ageMillis), clock.millis()));
    }

    synchronized void releaseLease(String clientId) {
        leases.remove(clientId);
    }

    /** Empty until this leader has led long enough to have heard of every lease. */
    synchronized OptionalLong computeHorizonMillis() {
        long nowMillis = clock.millis();
        if (nowMillis - startMillis < LEASE_DISCOVERY_MILLIS) {
            return OptionalLong.empty();
        }
        leases.values().removeIf(lease -> nowMillis - lease.renewedMillis > Lease.GRACE_MILLIS);
        return OptionalLong.of(
                leases.values().stream().mapToLong(LeaseRenewal::openedMillis).reduce(nowMillis, Math::min)
                        - Lease.GRACE_MILLIS);
    }
}
