package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.RenewLeaseRequest;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.cataloglog.StoredLease;
import dev.cordon.storage.Lease;
import java.util.Map;
import java.util.TreeMap;

/** The clients' open leases. They are replicated, so a new leader can move the horizon at once. */
final class LeaseTable {
    /** Every live lease holder renews several times within this. */
    private static final long DISCOVERY_MILLIS = Lease.GRACE_MILLIS / 2;

    private final Map<String, StoredLease> leasesByClientId = new TreeMap<>();
    private long startMillis;

    /** Starts the discovery of leases at the first {@code catalogMillis} that is not zero. */
    void recordTime(long catalogMillis) {
        startMillis = startMillis == 0 ? catalogMillis : startMillis;
    }

    /** The lost history's clients fail, and its blobs outlast another discovery. */
    void clear() {
        leasesByClientId.clear();
        startMillis = 0;
    }

    void renewLease(RenewLeaseRequest request, long timeMillis) {
        leasesByClientId.values().removeIf(lease -> hasExpired(lease, timeMillis));
        if (request.getReleased()) {
            leasesByClientId.remove(request.getClientId());
        } else {
            leasesByClientId.put(
                    request.getClientId(),
                    StoredLease.newBuilder()
                            .setClientId(request.getClientId())
                            .setOpenedMillis(timeMillis - Math.clamp(request.getAgeMillis(), 0, timeMillis))
                            .setRenewedMillis(timeMillis)
                            .build());
        }
    }

    /** Zero until every lease holder has had time to renew. */
    long computeHorizonMillis(long nowMillis) {
        if (startMillis == 0 || nowMillis - startMillis < DISCOVERY_MILLIS) {
            return 0;
        }
        return leasesByClientId.values().stream()
                        .filter(lease -> !hasExpired(lease, nowMillis))
                        .mapToLong(StoredLease::getOpenedMillis)
                        .reduce(nowMillis, Math::min)
                - Lease.GRACE_MILLIS;
    }

    private static boolean hasExpired(StoredLease lease, long nowMillis) {
        return nowMillis - lease.getRenewedMillis() > Lease.GRACE_MILLIS;
    }

    SnapshotHeader.Builder writeSnapshot(SnapshotHeader.Builder header) {
        return header.addAllLeases(leasesByClientId.values()).setLeaseStartMillis(startMillis);
    }

    void restoreSnapshot(SnapshotHeader header) {
        header.getLeasesList().forEach(lease -> leasesByClientId.put(lease.getClientId(), lease));
        startMillis = header.getLeaseStartMillis();
    }
}
