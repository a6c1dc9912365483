package dev.cordon.storage;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.VerifyReplicasRequest;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.catalog.CountReplicasRequest;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Counts the replicas that their workers read back intact. */
public final class ReplicaVerifier {
    /** Longer than the listing of a worker's blocks, and than the read of one. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofMinutes(2);

    /** @param failuresByWorker the workers whose replicas do not count, each with the cause */
    public record Result(ReplicaCounts counts, Map<String, String> failuresByWorker) {}

    private ReplicaVerifier() {}

    /** Blocks until each worker has read all of its replicas. */
    public static Result verifyReplicas(Transport transport) throws IOException {
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        Map<String, BlobIds> missingIdsByWorker = new ConcurrentHashMap<>();
        Map<String, String> failuresByWorker = new ConcurrentSkipListMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (WorkerStatus worker : catalog.listWorkers()) {
                String workerId = worker.getWorkerId();
                executor.execute(() -> {
                    try {
                        missingIdsByWorker.put(workerId, findMissingIds(transport, workerId));
                    } catch (StatusException | TimeoutException | InterruptedException e) {
                        failuresByWorker.put(
                                workerId, e instanceof StatusException ? String.valueOf(e.getMessage()) : e.toString());
                    }
                });
            }
        }
        return new Result(
                catalog.countReplicas(CountReplicasRequest.newBuilder()
                        .setIsVerified(true)
                        .putAllMissingIdsByWorker(missingIdsByWorker)
                        .build()),
                failuresByWorker);
    }

    private static BlobIds findMissingIds(Transport transport, String workerId)
            throws StatusException, TimeoutException, InterruptedException {
        BlockingClientCall<?, BlobIds> call = BlobServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId))
                .verifyReplicas(VerifyReplicasRequest.getDefaultInstance());
        BlobIds.Builder missingIds = BlobIds.newBuilder();
        try {
            for (BlobIds answer; (answer = call.read(SILENCE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) != null; ) {
                missingIds.addAllBlobIds(answer.getBlobIdsList());
            }
        } finally {
            call.cancel("The verification has ended", null);
        }
        return missingIds.build();
    }
}
