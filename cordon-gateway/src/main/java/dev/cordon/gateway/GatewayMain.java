package dev.cordon.gateway;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.ingest.SanitizedBlockServiceGrpc;
import dev.cordon.protocol.ingest.SanitizedChunk;
import dev.cordon.protocol.pool.BlockUpload;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The gateway's process. */
public final class GatewayMain {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);

    /** A third of what a leader with one core can take. */
    private static final long MIN_SPREAD_BYTES_PER_SECOND = 10_000_000;

    private GatewayMain() {}

    public static void main(String[] arguments) {
        NodeProcess.run(arguments, (_, transport) -> startGateway(transport));
    }

    public static Gateway startGateway(Transport transport) throws IOException {
        transport.replicateRevocations();
        return new Gateway(
                transport, (workerId, upload) -> readBlock(transport, workerId, upload), MIN_SPREAD_BYTES_PER_SECOND);
    }

    private static BlockSource.SealedBlock readBlock(Transport transport, String workerId, BlockUpload upload)
            throws IOException {
        List<SanitizedChunk> chunks = new ArrayList<>();
        try {
            SanitizedBlockServiceGrpc.newBlockingStub(transport.getChannel(workerId))
                    .withDeadlineAfter(READ_TIMEOUT)
                    .readSanitizedBlock(upload)
                    .forEachRemaining(chunks::add);
        } catch (StatusRuntimeException e) {
            throw e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION
                    ? new BlockSource.OutdatedBlockException()
                    : new IOException(e.getMessage(), e);
        }
        return new BlockSource.SealedBlock(
                ByteString.copyFrom(chunks.stream().map(SanitizedChunk::getData).toList()),
                chunks.isEmpty() ? ByteString.EMPTY : chunks.getFirst().getSeal());
    }
}
