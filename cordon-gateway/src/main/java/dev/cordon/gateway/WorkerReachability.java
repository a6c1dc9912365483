package dev.cordon.gateway;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.GetWorkerStatusRequest;
import dev.cordon.protocol.catalog.RecordContactRequest;
import dev.cordon.protocol.catalog.RecordContactResponse;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the trusted workers that this gateway cannot read blocks from, or that cannot fetch its results. Thread-safe. */
final class WorkerReachability extends ReplicaServiceGrpc.ReplicaServiceImplBase {
    static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(6);

    private final Transport transport;
    private final Map<String, Long> answerNanosByWorker = new ConcurrentHashMap<>();
    private final Map<String, Long> contactNanosByWorker = new ConcurrentHashMap<>();
    private final long startNanos = System.nanoTime();

    WorkerReachability(Transport transport) {
        this.transport = transport;
    }

    /** Each worker calls this once a second. */
    @Override
    public void recordContact(RecordContactRequest request, StreamObserver<RecordContactResponse> response) {
        contactNanosByWorker.put(Identity.getCaller().id(), System.nanoTime());
        response.onNext(RecordContactResponse.getDefaultInstance());
        response.onCompleted();
    }

    /** Returns at once. */
    void probeWorkers() {
        for (Member worker : transport.getConfig().getMembers(Role.TRUSTED_WORKER)) {
            BlobServiceGrpc.newStub(transport.getChannel(worker.id()))
                    .withDeadlineAfter(SILENCE_TIMEOUT)
                    .getWorkerStatus(
                            GetWorkerStatusRequest.getDefaultInstance(),
                            new StreamReceiver<>(
                                    _ -> answerNanosByWorker.put(worker.id(), System.nanoTime()), _ -> {}));
        }
    }

    int countUnreachableWorkers() {
        return (int) transport.getConfig().getMembers(Role.TRUSTED_WORKER).stream()
                .filter(worker -> isSilent(answerNanosByWorker, worker) || isSilent(contactNanosByWorker, worker))
                .count();
    }

    private boolean isSilent(Map<String, Long> nanosByWorker, Member worker) {
        return System.nanoTime() - nanosByWorker.getOrDefault(worker.id(), startNanos) > SILENCE_TIMEOUT.toNanos();
    }
}
