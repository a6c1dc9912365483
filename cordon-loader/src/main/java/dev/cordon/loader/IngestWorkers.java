package dev.cordon.loader;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.block.LabeledRecords;
import dev.cordon.ingest.table.Records;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.ingest.IngestServiceGrpc;
import dev.cordon.protocol.ingest.IngestServiceGrpc.IngestServiceBlockingV2Stub;
import dev.cordon.protocol.ingest.JoinBlocksRequest;
import dev.cordon.protocol.ingest.RecordBatch;
import dev.cordon.protocol.ingest.RecordBatchHeader;
import dev.cordon.protocol.ingest.RecordLabels;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksRequest;
import dev.cordon.protocol.ingest.WithdrawOutdatedBlocksResponse;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Sends each call to the least busy trusted worker, and to another when that one fails. Thread-safe. */
final class IngestWorkers implements BlockWriter {
    /** Long, since a worker's first call indexes the dictionary. The transport notices a dead worker sooner. */
    static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    /** Fits the processor's cache on both sides. */
    private static final int CHUNK_BYTES = 500_000;

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration SUSPICION = Duration.ofSeconds(30);
    private static final Set<Status.Code> PERMANENT_FAILURES = Set.of(
            Status.Code.PERMISSION_DENIED,
            Status.Code.UNAUTHENTICATED,
            Status.Code.UNIMPLEMENTED,
            Status.Code.NOT_FOUND,
            Status.Code.FAILED_PRECONDITION,
            Status.Code.ALREADY_EXISTS);

    private final Transport transport;
    private final BlobClient blobs;
    private final List<Worker> workers = new ArrayList<>();

    interface LoadCall<T> {
        T apply(LoadServiceGrpc.LoadServiceBlockingV2Stub stub) throws StatusException;
    }

    private interface Call<T> {
        T apply(IngestServiceBlockingV2Stub stub) throws StatusException, InterruptedException;
    }

    private static final class Worker {
        final String id;
        int callCount;
        long failureNanos = System.nanoTime() - SUSPICION.toNanos();

        Worker(String id) {
            this.id = id;
        }
    }

    IngestWorkers(Transport transport, BlobClient blobs) {
        this.blobs = blobs;
        this.transport = transport;
        transport.getConfig().getMembers(Role.TRUSTED_WORKER).forEach(member -> workers.add(new Worker(member.id())));
        Collections.shuffle(workers);
    }

    RecordLabels labelRecords(Records records, String dictionaryIndexHash) throws IOException {
        return labelRecords(records, dictionaryIndexHash, new long[0]);
    }

    @Override
    public RecordLabels labelRecords(Records records, String dictionaryIndexHash, long[] keptPositions)
            throws IOException {
        RecordBatchHeader.Builder header = RecordBatchHeader.newBuilder()
                .setDictionaryIndexHash(dictionaryIndexHash)
                .addAllKeptPositions(Longs.asList(keptPositions));
        return callAnyWorker(stub -> sendBatch(stub.labelRecords(), header, records));
    }

    @Override
    public Block storeBlock(LabeledRecords block, List<Block> earlier, String writerTag) throws IOException {
        RecordBatchHeader.Builder header = RecordBatchHeader.newBuilder()
                .setLabels(block.labels())
                .addAllEarlierBlocks(earlier)
                .setWriterTag(writerTag);
        return callAnyWorker(stub -> sendBatch(stub.storeBlock(), header, block.records()));
    }

    @Override
    public Block joinBlocks(List<Block> parts, List<Block> earlier, String writerTag) throws IOException {
        JoinBlocksRequest request = JoinBlocksRequest.newBuilder()
                .addAllParts(parts)
                .addAllEarlierBlocks(earlier)
                .setWriterTag(writerTag)
                .build();
        return callAnyWorker(stub -> stub.joinBlocks(request));
    }

    @Override
    public Block storeBytes(byte[] bytes, List<Block> earlier, String writerTag) throws IOException {
        Optional<Block> kept = EarlierBlocks.findEqualBlob(blobs, earlier, bytes);
        return kept.isPresent() ? kept.get() : blobs.writeBlob(ByteBuffer.wrap(bytes), writerTag);
    }

    /** Asks the worker that leads the background search, so that it is not done twice. */
    WithdrawOutdatedBlocksResponse withdrawOutdatedBlocks(Duration timeout, long searchId) throws IOException {
        WithdrawOutdatedBlocksRequest request = WithdrawOutdatedBlocksRequest.newBuilder()
                .setWaitMillis(timeout.toMillis())
                .setSearchId(searchId)
                .build();
        return callWorker(Comparator.comparing(worker -> worker.id), stub -> stub.withdrawOutdatedBlocks(request));
    }

    /** Waits for flow control between chunks, so the transport buffers one chunk and never the whole batch. */
    private static <T> T sendBatch(
            BlockingClientCall<RecordBatch, T> call, RecordBatchHeader.Builder header, Records records)
            throws StatusException, InterruptedException {
        try {
            header.setTable(records.schema().getTable())
                    .setPreambleBytes(records.preambleBytes())
                    .setLength(records.length());
            boolean isOpen =
                    call.write(RecordBatch.newBuilder().setHeader(header).build());
            for (int offset = 0; isOpen && offset < records.length(); offset += CHUNK_BYTES) {
                int length = Math.min(CHUNK_BYTES, records.length() - offset);
                isOpen = call.write(RecordBatch.newBuilder()
                        .setData(UnsafeByteOperations.unsafeWrap(records.bytes(), offset, length))
                        .build());
            }
            call.halfClose();
            T result = call.read();
            // Reads the status, which ends the call.
            if (result == null || call.hasNext()) {
                throw Status.INTERNAL.withDescription("expected one result").asException();
            }
            return result;
        } catch (InterruptedException e) {
            call.cancel("The ingest was interrupted", e);
            throw e;
        }
    }

    /** Calls the load service. */
    <T> T callLoadService(LoadCall<T> call) throws IOException {
        return callAnyWorker(stub ->
                call.apply(LoadServiceGrpc.newBlockingV2Stub(stub.getChannel()).withDeadlineAfter(CALL_TIMEOUT)));
    }

    static String describeFailure(StatusException failure) {
        return Failures.describe(failure.getStatus().asRuntimeException());
    }

    /** The failure after the last retry. A worker answers UNKNOWN when an external file system has failed. */
    static IOException createLastFailure(String message, StatusException cause) {
        return cause.getStatus().getCode() == Status.Code.UNKNOWN && !Failures.isUnreachable(cause.getStatus())
                ? new IOException(message, cause)
                : new ClusterUnavailableException(message, cause);
    }

    private <T> T callAnyWorker(Call<T> call) throws IOException {
        return callWorker(Comparator.comparingInt(worker -> worker.callCount), call);
    }

    private <T> T callWorker(Comparator<Worker> preference, Call<T> call) throws IOException {
        long startNanos = System.nanoTime();
        for (int attemptCount = 1; ; attemptCount++) {
            Worker worker = acquireWorker(preference);
            boolean failed = true;
            try {
                T result = call.apply(IngestServiceGrpc.newBlockingV2Stub(transport.getChannel(worker.id))
                        .withDeadlineAfter(CALL_TIMEOUT));
                failed = false;
                return result;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("The ingest was interrupted");
            } catch (StatusException e) {
                String message = "Worker " + worker.id + ": " + describeFailure(e);
                if (e.getStatus().getCode() == Status.Code.INVALID_ARGUMENT) {
                    throw new InvalidInputException(String.valueOf(e.getStatus().getDescription()));
                }
                if (PERMANENT_FAILURES.contains(e.getStatus().getCode())
                        || Thread.currentThread().isInterrupted()) {
                    throw new IOException(message, e);
                }
                if (e.getStatus().getCode() == Status.Code.ABORTED) {
                    // The worker is up, and its queue is full.
                    failed = false;
                    startNanos = System.nanoTime();
                }
                if (attemptCount >= workers.size() && System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                    throw createLastFailure(message, e);
                }
            } finally {
                releaseWorker(worker, failed);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    /** Prefers workers with no recent failure, then the oldest failure. */
    private synchronized Worker acquireWorker(Comparator<Worker> preference) {
        long nowNanos = System.nanoTime();
        Collections.rotate(workers, 1);
        Worker worker = Collections.min(
                workers,
                Comparator.<Worker>comparingLong(
                                candidate -> -Math.min(SUSPICION.toNanos(), nowNanos - candidate.failureNanos))
                        .thenComparing(preference));
        worker.callCount++;
        return worker;
    }

    private synchronized void releaseWorker(Worker worker, boolean failed) {
        worker.callCount--;
        worker.failureNanos = System.nanoTime() - (failed ? 0 : SUSPICION.toNanos());
    }
}
