package dev.cordon.storage;

import dev.cordon.protocol.blob.BlobChunk;
import dev.cordon.protocol.blob.BlobRange;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Writes and reads replicated blobs. Blocking and thread-safe. */
public final class BlobClient {
    public static final int CHUNK_BYTES = 1 << 20;
    public static final int MAXIMUM_BLOB_BYTES = 1 << 30;

    private static final int WRITE_ATTEMPT_COUNT = 2;

    /** How long a replica may stay silent, in each round over the replicas. */
    private static final List<Integer> SILENCE_TIMEOUT_SECONDS = List.of(4, 4, 30);

    /** The call that reopens a broken connection fails, so a worker that has returned is reachable only after this. */
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);

    private final Transport transport;
    private final CatalogClient catalog;
    private final Duration retryTimeout;
    private final @Nullable Worker worker;
    private final List<String> remoteWorkerIds;
    private final WorkerHealth health;

    /** What the client can use when it runs on a trusted worker. */
    public record Worker(LocalBlobStore store, BlockDecoder decoder) {}

    /** A read or write that reaches too few workers is repeated for at least {@code retryTimeout}. */
    BlobClient(Transport transport, CatalogClient catalog, @Nullable Worker worker, Duration retryTimeout) {
        this.retryTimeout = retryTimeout;
        this.transport = transport;
        this.catalog = catalog;
        this.worker = worker;
        remoteWorkerIds = transport.getConfig().getMembers(Role.TRUSTED_WORKER).stream()
                .map(Member::id)
                .filter(id -> worker == null || !id.equals(transport.getConfig().id()))
                .toList();
        health = new WorkerHealth();
    }

    BlobClient(BlobClient shared, CatalogClient catalog) {
        this.catalog = catalog;
        retryTimeout = shared.retryTimeout;
        transport = shared.transport;
        worker = shared.worker;
        remoteWorkerIds = shared.remoteWorkerIds;
        health = shared.health;
    }

    /**
     * Stores the remaining bytes on three workers, this one first, and returns once at least two have fsynced them.
     * The block's {@code length} is the number of bytes stored. Publish it within a {@link Lease}.
     *
     * @throws InsufficientReplicasException when fewer than two workers can store it
     */
    public Block writeBlob(ByteBuffer content) throws IOException {
        return writeBlob(content, BlobNames.createWriterTag());
    }

    /** As {@link #writeBlob(ByteBuffer)}, for an ingest that has declared {@code writerTag}. */
    public Block writeBlob(ByteBuffer content, String writerTag) throws IOException {
        return writeBlob(content, writerTag, "");
    }

    /** Blobs that one process writes with the same {@code placementKey}, unless it is empty, go to the same workers. */
    public Block writeBlob(ByteBuffer content, String writerTag, String placementKey) throws IOException {
        if (!BlobNames.isValidId(BlobNames.createId(0, writerTag))) {
            throw new IllegalArgumentException("writer_tag is not 8 hexadecimal digits");
        }
        if (content.remaining() > MAXIMUM_BLOB_BYTES) {
            throw new IOException(
                    "A blob of " + content.remaining() + " bytes exceeds the limit of " + MAXIMUM_BLOB_BYTES);
        }
        long startNanos = System.nanoTime();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return writeReplicas(content, writerTag, placementKey);
            } catch (InsufficientReplicasException e) {
                if (attemptCount >= WRITE_ATTEMPT_COUNT && System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
                    throw catalog.reportUnavailability(e);
                }
                waitForReconnection();
            }
        }
    }

    private Block writeReplicas(ByteBuffer content, String writerTag, String placementKey) throws IOException {
        Block block = Block.newBuilder()
                .setBlobId(BlobNames.createId(catalog.getCatalogMillis(), writerTag))
                .setLength(content.remaining())
                .setStoredBytes(content.remaining())
                .setStoredCrc32C(LocalBlobStore.computeChecksum(List.of(content)))
                .build();
        List<String> candidates = sortByHealth(
                Replication.rankWorkers(placementKey.isEmpty() ? block.getBlobId() : placementKey, remoteWorkerIds));
        return new ReplicatedWrite(transport, health, block, content, candidates)
                .writeReplicas(worker == null ? null : worker.store);
    }

    /**
     * Returns the stored bytes with a verified checksum: a copy of the local replica, or else of
     * any other. A stale replica list is resolved again.
     *
     * @throws ClusterUnavailableException when no intact replica is reachable
     */
    public ByteBuffer readBlob(Block block) throws IOException {
        if (worker != null) {
            Optional<ByteBuffer> local = worker.store.readBlob(block);
            if (local.isPresent()) {
                return local.get();
            }
            if (block.getReplicasList().contains(transport.getConfig().id())) {
                worker.store.reportMissing();
            }
        }
        return fetchBlob(block);
    }

    public boolean hasLocalReplica(Block block) {
        return worker != null && worker.store.hasBlob(block.getBlobId());
    }

    /** Whether another worker confirms that it has an intact replica. Transfers none of it. */
    public boolean hasIntactReplica(Block block) {
        return sortByHealth(block.getReplicasList()).stream()
                .anyMatch(workerId -> tryFetchRange(workerId, block, 0, 0).isPresent());
    }

    /** Reads the local replica if there is one, and otherwise asks one other worker once. Empty when that fails. */
    public Optional<ByteBuffer> tryReadRange(Block block, long offset, int length) {
        boolean isListed = worker != null
                && block.getReplicasList().contains(transport.getConfig().id());
        if (worker != null && (isListed || hasLocalReplica(block))) {
            Optional<ByteBuffer> range = worker.store.readRange(block, offset, length);
            if (range.isPresent() || !isListed || hasLocalReplica(block)) {
                return range;
            }
            worker.store.reportMissing();
        }
        return sortByHealth(block.getReplicasList()).stream()
                .findFirst()
                .filter(_ -> length <= CHUNK_BYTES)
                .flatMap(workerId -> tryFetchRange(workerId, block, offset, length));
    }

    private Optional<ByteBuffer> tryFetchRange(String workerId, Block block, long offset, int length) {
        try {
            BlobChunk chunk = BlobServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId))
                    .withDeadlineAfter(SILENCE_TIMEOUT_SECONDS.getFirst(), TimeUnit.SECONDS)
                    .readBlobRange(BlobRange.newBuilder()
                            .setBlock(block)
                            .setOffset(offset)
                            .setLength(length)
                            .build());
            return Optional.of(chunk.getData().asReadOnlyByteBuffer());
        } catch (StatusException e) {
            if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
                health.recordFailure(workerId);
            }
            return Optional.empty();
        }
    }

    /** As {@link #readBlob}, but never from this worker. */
    public ByteBuffer fetchBlob(Block block) throws IOException {
        return fetchFromAnyReplica(block, false);
    }

    /** Returns the {@code block.length} bytes of {@code file} that the block holds, decoding an original block. */
    public ByteBuffer readContent(FileEntry file, Block block) throws IOException {
        if (!file.hasTable() || FileBlocks.isConverted(file)) {
            return readBlob(block);
        }
        if (worker == null) {
            return fetchFromAnyReplica(block, true);
        }
        byte[] content = worker.decoder.decodeBlock(readBlob(block));
        if (content.length != block.getLength()) {
            throw new IOException("Blob " + block.getBlobId() + " decodes to " + content.length + " bytes, expected "
                    + block.getLength());
        }
        return ByteBuffer.wrap(content);
    }

    private ByteBuffer fetchFromAnyReplica(Block block, boolean decoded) throws IOException {
        List<String> failures = new ArrayList<>();
        List<String> replicas = block.getReplicasList();
        long startNanos = System.nanoTime();
        boolean hasUnreachableWorker = false;
        for (int round = 0;
                round < SILENCE_TIMEOUT_SECONDS.size()
                        || (hasUnreachableWorker && System.nanoTime() - startNanos < retryTimeout.toNanos());
                round++) {
            hasUnreachableWorker = false;
            int timeoutSeconds = SILENCE_TIMEOUT_SECONDS.get(Math.min(round, SILENCE_TIMEOUT_SECONDS.size() - 1));
            if (round > 0) {
                waitForReconnection();
                replicas = resolveReplicas(block);
                failures.clear();
            }
            for (String workerId : sortByHealth(replicas)) {
                try {
                    return fetchFromWorker(workerId, block, decoded, timeoutSeconds);
                } catch (StatusException e) {
                    Status.Code code = e.getStatus().getCode();
                    if (code == Status.Code.PERMISSION_DENIED || code == Status.Code.UNAUTHENTICATED) {
                        throw new IOException(e.getMessage(), e);
                    }
                    if (code != Status.Code.NOT_FOUND) {
                        health.recordFailure(workerId);
                    }
                    hasUnreachableWorker |= code != Status.Code.NOT_FOUND && code != Status.Code.DATA_LOSS;
                    failures.add(workerId + ": " + e.getMessage());
                }
            }
        }
        replicas.stream()
                .filter(id -> !remoteWorkerIds.contains(id)
                        && !id.equals(transport.getConfig().id()))
                .forEach(id -> failures.add(id + ": this cluster directory does not list it; get the current one"));
        throw catalog.reportUnavailability(new ClusterUnavailableException(
                "No intact replica of blob " + block.getBlobId() + " is reachable: " + String.join("; ", failures)));
    }

    private static void waitForReconnection() throws InterruptedIOException {
        try {
            Thread.sleep(RECONNECT_DELAY);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for a trusted worker");
        }
    }

    private List<String> resolveReplicas(Block block) throws IOException {
        try {
            return catalog.getBlock(block.getBlobId()).getReplicasList();
        } catch (FileNotFoundException e) {
            // The blob is unpublished or purged, so the caller's list is the only one.
            return block.getReplicasList();
        }
    }

    private ByteBuffer fetchFromWorker(String workerId, Block block, boolean decoded, int timeoutSeconds)
            throws StatusException, InterruptedIOException {
        var stub = BlobServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId));
        BlockingClientCall<?, BlobChunk> call = decoded ? stub.readDecodedBlock(block) : stub.readBlob(block);
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(decoded ? block.getLength() : block.getStoredBytes()));
        try {
            for (BlobChunk chunk; (chunk = call.read(timeoutSeconds, TimeUnit.SECONDS)) != null; ) {
                if (chunk.getData().size() > content.remaining()) {
                    call.cancel("The replica is too long", null);
                    throw Status.DATA_LOSS
                            .withDescription("the replica is too long")
                            .asException();
                }
                chunk.getData().copyTo(content);
            }
        } catch (TimeoutException e) {
            call.cancel("The replica is silent", null);
            throw Status.DEADLINE_EXCEEDED
                    .withDescription("no data for " + timeoutSeconds + " s")
                    .asException();
        } catch (InterruptedException e) {
            call.cancel("The reader was interrupted", null);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while reading blob " + block.getBlobId());
        }
        if (content.hasRemaining()
                || !(decoded
                        || LocalBlobStore.isIntact(
                                block, List.of(content.duplicate().flip())))) {
            throw Status.DATA_LOSS
                    .withDescription("the replica does not match its size and checksum")
                    .asException();
        }
        health.recordSuccess(workerId);
        return content.flip();
    }

    private List<String> sortByHealth(List<String> workerIds) {
        record Candidate(String workerId, boolean suspect) {}
        return workerIds.stream()
                .filter(remoteWorkerIds::contains)
                .map(workerId -> new Candidate(workerId, health.isSuspect(workerId)))
                .sorted(Comparator.comparing(Candidate::suspect))
                .map(Candidate::workerId)
                .toList();
    }
}
