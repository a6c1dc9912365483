package dev.cordon.gateway;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.PayloadKind;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.link.LinkServiceGrpc;
import dev.cordon.protocol.link.UploadFrame;
import dev.cordon.protocol.link.UploadResponse;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.pool.BlockUpload;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Reads a block from a trusted worker, verifies it, audits it and sends it. Thread-safe, in bounded memory. */
final class BlockUploader {
    /** With less than a frame, each frame would wait for the previous one to reach the socket. */
    private static final int STREAM_BUFFER_BYTES = 8 * LinkLimits.FRAME_DATA_BYTES;

    private final BlockSource source;
    private final Provenance provenance;
    private final AuditLog auditLog;
    private final int capacityBytes;
    private final Semaphore freeBytes;

    /**
     * @param transferStarter returns the upload's number, or nothing if it has been cancelled
     * @param timeout from the first frame until the block is replicated
     */
    record Destination(
            Channel channel, String workerId, long epoch, Supplier<OptionalLong> transferStarter, Duration timeout) {}

    BlockUploader(BlockSource source, Provenance provenance, AuditLog auditLog, int capacityBytes) {
        this.source = source;
        this.provenance = provenance;
        this.auditLog = auditLog;
        this.capacityBytes = capacityBytes;
        this.freeBytes = new Semaphore(capacityBytes, true);
    }

    /** Returns once the block is sent, or as soon as {@code isCancelled}. The future completes with the worker's answer. */
    CompletableFuture<Status> uploadBlock(BlockUpload upload, Destination destination, BooleanSupplier isCancelled)
            throws IOException, InterruptedException, StatusException {
        int reservedBytes = Math.clamp(upload.getBlock().getSanitizedBytes(), 1, capacityBytes);
        freeBytes.acquire(reservedBytes);
        try {
            Outbound.Block block = readBlock(upload);
            if (isCancelled.getAsBoolean()) {
                return CompletableFuture.completedFuture(Status.CANCELLED);
            }
            auditLog.append(
                    LinkAuditRecord.newBuilder()
                            .setKind(PayloadKind.PAYLOAD_KIND_BLOCK)
                            .addSanitizedIds(block.getSanitizedId())
                            .setOrigin(upload.getOrigin()),
                    destination.workerId(),
                    block.getContent().size(),
                    block.getDigest());
            auditLog.syncWithCopies();
            return sendBlock(block, destination, isCancelled);
        } finally {
            freeBytes.release(reservedBytes);
        }
    }

    private Outbound.Block readBlock(BlockUpload upload) throws IOException {
        List<String> replicas = new ArrayList<>(upload.getBlock().getReplicasList());
        Collections.shuffle(replicas);
        IOException failure = new IOException("the block has no replica");
        for (String workerId : replicas) {
            try {
                BlockSource.SealedBlock block = source.readBlock(workerId, upload);
                return new Outbound.Block(
                        provenance, upload.getBlock().getSanitizedId(), block.content(), block.seal());
            } catch (BlockSource.OutdatedBlockException e) {
                throw e;
            } catch (IOException e) {
                failure = new IOException(workerId + ": " + e.getMessage(), e);
            }
        }
        throw failure;
    }

    private static CompletableFuture<Status> sendBlock(
            Outbound.Block block, Destination destination, BooleanSupplier isCancelled)
            throws InterruptedException, StatusException {
        OptionalLong uploadNumber = destination.transferStarter().get();
        if (uploadNumber.isEmpty()) {
            return CompletableFuture.completedFuture(Status.CANCELLED);
        }
        BlockingClientCall<UploadFrame, UploadResponse> call = LinkServiceGrpc.newBlockingV2Stub(destination.channel())
                .withDeadlineAfter(destination.timeout())
                .withOnReadyThreshold(STREAM_BUFFER_BYTES)
                .uploadBlock();
        boolean isSent = false;
        try {
            ByteString content = block.getContent();
            UploadFrame.Builder frame = UploadFrame.newBuilder()
                    .setEpoch(destination.epoch())
                    .setUploadNumber(uploadNumber.getAsLong())
                    .setSanitizedId(block.getSanitizedId());
            for (int offset = 0; offset < content.size(); offset += LinkLimits.FRAME_DATA_BYTES) {
                if (isCancelled.getAsBoolean()) {
                    return CompletableFuture.completedFuture(Status.CANCELLED);
                }
                int endOffset = Math.min(content.size(), offset + LinkLimits.FRAME_DATA_BYTES);
                call.write(frame.setData(content.substring(offset, endOffset)).build());
                frame.clear();
            }
            call.halfClose();
            isSent = true;
            return CompletableFuture.supplyAsync(() -> waitForReplication(call), Thread::startVirtualThread);
        } finally {
            if (!isSent) {
                call.cancel("The upload was abandoned", null);
            }
        }
    }

    private static Status waitForReplication(BlockingClientCall<UploadFrame, UploadResponse> call) {
        try {
            call.read();
            return Status.OK;
        } catch (StatusException | InterruptedException e) {
            return Status.fromThrowable(e);
        } finally {
            call.cancel("The upload has ended", null);
        }
    }
}
