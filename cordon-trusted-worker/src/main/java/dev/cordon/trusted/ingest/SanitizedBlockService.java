package dev.cordon.trusted.ingest;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.format.CorruptBlockException;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.index.LaterLabels;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.SanitizedBlockServiceGrpc;
import dev.cordon.protocol.ingest.SanitizedChunk;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.BlockUpload;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.storage.ResponseStreams;
import dev.cordon.trusted.WorkerContext;
import dev.cordon.trusted.audit.HistoryWitness;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.IntStream;

/** Gives gateways the sanitized part of an original block, and never any other byte. */
public final class SanitizedBlockService extends SanitizedBlockServiceGrpc.SanitizedBlockServiceImplBase {
    private final LocalBlobStore blobStore;
    private final Provenance provenance;
    private final WorkerDictionary dictionary;
    private final HistoryWitness witness;

    private SanitizedBlockService(
            LocalBlobStore blobStore, Provenance provenance, WorkerDictionary dictionary, HistoryWitness witness) {
        this.witness = witness;
        this.dictionary = dictionary;
        this.blobStore = blobStore;
        this.provenance = provenance;
    }

    public static void register(WorkerContext context, WorkerDictionary dictionary, HistoryWitness witness)
            throws IOException {
        context.addService(GuardedService.allow(
                new SanitizedBlockService(
                        context.getBlobStore(), Provenance.read(context.getConfig()), dictionary, witness),
                Role.GATEWAY));
    }

    @Override
    public void readSanitizedBlock(BlockUpload upload, StreamObserver<SanitizedChunk> response) {
        Block block = upload.getBlock();
        Optional<OriginalBlock> original = findOriginal(block);
        ByteString bytes = original.map(OriginalBlock::readSanitizedBytes)
                .map(UnsafeByteOperations::unsafeWrap)
                .orElse(ByteString.EMPTY);
        HashCode digest = Provenance.computeDigest(bytes);
        if (bytes.isEmpty() || !SanitizedBlock.toId(digest).equals(block.getSanitizedId())) {
            response.onError(Status.NOT_FOUND
                    .withDescription("No intact original block has blob_id " + block.getBlobId() + " and sanitized_id "
                            + block.getSanitizedId())
                    .asException());
            return;
        }
        Status status = checkDictionary(original.orElseThrow(), upload.getTable());
        if (!status.isOk()) {
            response.onError(status.asException());
            return;
        }
        ResponseStreams.sendMessages(
                IntStream.range(0, Math.ceilDiv(bytes.size(), BlobClient.CHUNK_BYTES))
                        .mapToObj(index -> createChunk(bytes, digest, index * BlobClient.CHUNK_BYTES))
                        .iterator(),
                response);
    }

    /** A block may wait long for the link, or be sent again after a loss, while later ingests label more values. */
    private Status checkDictionary(OriginalBlock original, Table table) {
        try {
            // A catalog that has gone back in time lacks labels.
            witness.checkHistory();
            return holdsLaterLabels(original, table, dictionary) ? Status.FAILED_PRECONDITION : Status.OK;
        } catch (CorruptBlockException e) {
            return Status.NOT_FOUND.withDescription("The original block is corrupt: " + e.getMessage());
        } catch (IOException e) {
            return Status.UNAVAILABLE.withDescription("The dictionary is unreadable: " + e.getMessage());
        }
    }

    /** Whether the block's sanitized copy holds a value that was labeled after it was made. */
    public static boolean holdsLaterLabels(OriginalBlock original, Table table, WorkerDictionary dictionary)
            throws IOException {
        Optional<Dictionary> later = dictionary.findLaterDictionary(table.getDictionaryVersion());
        return later.isPresent()
                && LaterLabels.occurIn(
                        original.getSanitizedView(), original::findColumn, Schema.parse(table), later.get());
    }

    private Optional<OriginalBlock> findOriginal(Block block) {
        try {
            return blobStore
                    .readBlob(block)
                    .map(blob -> OriginalBlock.open(blob).withdrawColumns(block.getWithdrawnColumnsList()));
        } catch (CorruptBlockException e) {
            return Optional.empty();
        }
    }

    private SanitizedChunk createChunk(ByteString bytes, HashCode digest, int offset) {
        int endOffset = Math.min(offset + BlobClient.CHUNK_BYTES, bytes.size());
        SanitizedChunk.Builder chunk = SanitizedChunk.newBuilder().setData(bytes.substring(offset, endOffset));
        if (offset == 0) {
            chunk.setSeal(provenance.sealDigest(Provenance.Kind.SANITIZED_BLOCK, digest));
        }
        return chunk.build();
    }
}
