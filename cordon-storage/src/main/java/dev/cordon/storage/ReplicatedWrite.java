package dev.cordon.storage;

import static dev.cordon.storage.Replication.MINIMUM_REPLICA_COUNT;
import static dev.cordon.storage.Replication.TARGET_REPLICA_COUNT;

import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.WriteBlobRequest;
import dev.cordon.protocol.blob.WriteBlobResponse;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.transport.Transport;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One blob's write to several workers in parallel. A failed or slow worker is replaced by the next candidate. */
final class ReplicatedWrite {
    /** The least time without progress that fails an upload. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** Each message that leaves counts as progress. */
    private static final int MESSAGE_BYTES = 256 << 10;

    /** After this long without an answer, a write settles for the minimum of replicas, or tries one more worker. */
    private static final long SLOW_WORKER_MILLIS = 2_000;

    private final Transport transport;
    private final WorkerHealth health;
    private final Block block;
    private final ByteBuffer content;
    private final Deque<String> candidates;
    private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    private final Map<String, Upload> uploads = new HashMap<>();
    private final List<String> replicas = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();

    private record Outcome(String workerId, @Nullable Throwable failure) {}

    /** @param candidates remote workers in order of preference */
    ReplicatedWrite(
            Transport transport, WorkerHealth health, Block block, ByteBuffer content, List<String> candidates) {
        this.transport = transport;
        this.health = health;
        this.block = block;
        this.content = content;
        this.candidates = new ArrayDeque<>(candidates);
    }

    Block writeReplicas(@Nullable LocalBlobStore localStore) throws IOException {
        try {
            if (localStore != null) {
                startUploads(1);
                writeLocally(localStore);
            }
            awaitUploads();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while writing blob " + block.getBlobId());
        } finally {
            uploads.values().forEach(upload -> upload.cancel("The write has ended"));
        }
        if (replicas.size() < MINIMUM_REPLICA_COUNT) {
            throw new InsufficientReplicasException("Only " + replicas.size() + " of the required "
                    + MINIMUM_REPLICA_COUNT + " trusted workers stored the data: " + String.join("; ", failures));
        }
        return block.toBuilder().addAllReplicas(replicas).build();
    }

    private void writeLocally(LocalBlobStore localStore) {
        String workerId = transport.getConfig().id();
        try {
            localStore.writeBlob(block, List.of(content));
            replicas.add(workerId);
        } catch (IOException e) {
            failures.add(workerId + ": " + e.getMessage());
        }
    }

    private void awaitUploads() throws InterruptedException {
        for (startUploads(0); !uploads.isEmpty() && replicas.size() < TARGET_REPLICA_COUNT; startUploads(0)) {
            Outcome outcome = outcomes.poll(SLOW_WORKER_MILLIS, TimeUnit.MILLISECONDS);
            if (outcome == null) {
                uploads.keySet().forEach(health::recordFailure);
                if (replicas.size() >= MINIMUM_REPLICA_COUNT) {
                    return;
                }
                uploads.values().forEach(Upload::cancelIfSilent);
                // Another upload would take bandwidth from those that make progress.
                long sendingCount =
                        uploads.values().stream().filter(Upload::isSending).count();
                if (!candidates.isEmpty()
                        && uploads.size() <= TARGET_REPLICA_COUNT
                        && replicas.size() + sendingCount < MINIMUM_REPLICA_COUNT) {
                    startUpload(candidates.removeFirst());
                }
                continue;
            }
            uploads.remove(outcome.workerId);
            if (outcome.failure == null) {
                health.recordSuccess(outcome.workerId);
                replicas.add(outcome.workerId);
            } else {
                health.recordFailure(outcome.workerId);
                failures.add(outcome.workerId + ": " + outcome.failure.getMessage());
            }
        }
    }

    /** A suspect worker is used only when the minimum needs it; repair adds the remaining replica. */
    private void startUploads(int localWriteCount) {
        while (!candidates.isEmpty()) {
            int limit = health.isSuspect(candidates.getFirst()) ? MINIMUM_REPLICA_COUNT : TARGET_REPLICA_COUNT;
            if (replicas.size() + uploads.size() + localWriteCount >= limit) {
                return;
            }
            startUpload(candidates.removeFirst());
        }
    }

    private void startUpload(String workerId) {
        Upload upload = new Upload(workerId);
        uploads.put(workerId, upload);
        BlobServiceGrpc.newStub(transport.getChannel(workerId)).writeBlob(upload);
    }

    /** Sends the content as fast as the connection takes it. */
    private final class Upload implements ClientResponseObserver<WriteBlobRequest, WriteBlobResponse> {
        private final String workerId;
        private final long startNanos = System.nanoTime();
        private long progressNanos = startNanos;
        private @Nullable ClientCallStreamObserver<WriteBlobRequest> requests;
        private int offset = content.position();
        private boolean hasEnded;

        Upload(String workerId) {
            this.workerId = workerId;
        }

        @Override
        public synchronized void beforeStart(ClientCallStreamObserver<WriteBlobRequest> stream) {
            requests = stream;
            stream.setOnReadyHandler(() -> sendMessages(stream));
        }

        private synchronized void sendMessages(ClientCallStreamObserver<WriteBlobRequest> stream) {
            progressNanos = System.nanoTime();
            while (!hasEnded && stream.isReady()) {
                WriteBlobRequest.Builder request = WriteBlobRequest.newBuilder();
                if (offset == content.position()) {
                    request.setBlock(block);
                }
                int length = Math.min(MESSAGE_BYTES, content.limit() - offset);
                stream.onNext(request.setData(UnsafeByteOperations.unsafeWrap(content.slice(offset, length)))
                        .build());
                offset += length;
                if (offset == content.limit()) {
                    hasEnded = true;
                    stream.onCompleted();
                }
            }
        }

        synchronized boolean isSending() {
            return System.nanoTime() - progressNanos < TimeUnit.MILLISECONDS.toNanos(SLOW_WORKER_MILLIS);
        }

        /** The buffers along a slow path drain without a sign of progress, so the timeout grows with the upload's duration. */
        synchronized void cancelIfSilent() {
            Duration timeout = SILENCE_TIMEOUT.plusNanos(progressNanos - startNanos);
            if (System.nanoTime() - progressNanos > timeout.toNanos()) {
                cancel("no progress for " + timeout.toSeconds() + " s");
            }
        }

        synchronized void cancel(String reason) {
            hasEnded = true;
            Objects.requireNonNull(requests).cancel(reason, null);
        }

        @Override
        public void onNext(WriteBlobResponse response) {
            outcomes.add(new Outcome(workerId, null));
        }

        @Override
        public void onError(Throwable failure) {
            outcomes.add(new Outcome(workerId, failure));
        }

        @Override
        public void onCompleted() {}
    }
}
