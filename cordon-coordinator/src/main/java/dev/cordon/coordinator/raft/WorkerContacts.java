package dev.cordon.coordinator.raft;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.GetWorkerStatusRequest;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The trusted workers that have lately called this coordinator, and answered its call in return. The gateways together count
 * as one more, since a leader needs only one of them. Thread-safe.
 */
final class WorkerContacts {
    /** Longer than a worker's round over the coordinators when one of them is silent. */
    private static final Duration WINDOW = Duration.ofSeconds(5);

    private static final String GATEWAYS_KEY = "";

    private final Transport transport;
    private final Map<String, Long> contactNanosByWorker = new ConcurrentHashMap<>();

    WorkerContacts(Transport transport) {
        this.transport = transport;
    }

    /** A leader needs both directions, since it asks the workers before each publication. */
    void recordContact(String workerId) {
        if (transport.getConfig().getMembers(Role.GATEWAY).stream()
                .anyMatch(gateway -> gateway.id().equals(workerId))) {
            contactNanosByWorker.put(GATEWAYS_KEY, System.nanoTime());
            return;
        }
        BlobServiceGrpc.newStub(transport.getChannel(workerId))
                .withWaitForReady()
                .withDeadlineAfter(WINDOW)
                .getWorkerStatus(
                        GetWorkerStatusRequest.getDefaultInstance(),
                        new StreamReceiver<>(_ -> contactNanosByWorker.put(workerId, System.nanoTime()), _ -> {}));
    }

    int countWorkers() {
        long nowNanos = System.nanoTime();
        contactNanosByWorker.values().removeIf(contactNanos -> nowNanos - contactNanos > WINDOW.toNanos());
        return contactNanosByWorker.size();
    }
}
