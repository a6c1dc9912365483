package dev.cordon.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.RenewLeaseRequest;
import dev.cordon.protocol.transport.CoordinatorCaller;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews all of a process's leases with one periodic call, so that opening a lease costs no round trip. */
final class LeaseRenewer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseRenewer.class);
    private static final long RENEWAL_PERIOD_MILLIS = Lease.GRACE_MILLIS / 10;

    /** Weak, so that a stream that a driver never closes does not stop collection forever. */
    private final Set<Lease> leases = Collections.newSetFromMap(new WeakHashMap<>());

    private final CoordinatorCaller coordinator;
    private boolean renewing;

    LeaseRenewer(CoordinatorCaller coordinator) {
        this.coordinator = coordinator;
    }

    synchronized Lease openLease() {
        Lease lease = new Lease(this::removeLease);
        leases.add(lease);
        if (!renewing) {
            renewing = true;
            Thread.ofVirtual()
                    .name("lease-renewer")
                    .inheritInheritableThreadLocals(false)
                    .start(this::renewLeases);
        }
        return lease;
    }

    private synchronized void removeLease(Lease lease) {
        leases.remove(lease);
    }

    private synchronized OptionalLong findOldestAgeMillis() {
        OptionalLong ageMillis = leases.stream().mapToLong(Lease::getAgeMillis).max();
        renewing = ageMillis.isPresent();
        return ageMillis;
    }

    private void renewLeases() {
        String clientId = UUID.randomUUID().toString();
        boolean isRegistered = false;
        while (true) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(RENEWAL_PERIOD_MILLIS));
            OptionalLong ageMillis = findOldestAgeMillis();
            RenewLeaseRequest.Builder request = RenewLeaseRequest.newBuilder().setClientId(clientId);
            if (ageMillis.isEmpty()) {
                if (isRegistered) {
                    sendRequest(request.setReleased(true).build());
                }
                return;
            }
            sendRequest(request.setAgeMillis(ageMillis.getAsLong()).build());
            isRegistered = true;
        }
    }

    private void sendRequest(RenewLeaseRequest request) {
        try {
            coordinator.call(
                    channel -> CatalogServiceGrpc.newBlockingStub(channel).renewLease(request));
        } catch (IOException | StatusRuntimeException e) {
            LOGGER.warn("Cannot renew or release leases: {}", e.getMessage());
        }
    }
}
