package dev.cordon.trusted.ingest;

import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.protocol.load.ExternalChunk;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.fs.FSError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a file under flow control, and closes it when the call ends. gRPC runs one handler of a call at a time. */
final class FileSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileSender.class);

    /** Fits the processor's cache on both sides. */
    private static final int CHUNK_BYTES = 500_000;

    private final InputStream input;
    private final ServerCallStreamObserver<ExternalChunk> call;
    private boolean isClosed;

    private FileSender(InputStream input, ServerCallStreamObserver<ExternalChunk> call) {
        this.input = input;
        this.call = call;
    }

    /** Call it from the handler, before the handler returns. */
    static void sendFile(InputStream input, ServerCallStreamObserver<ExternalChunk> call) {
        FileSender sender = new FileSender(input, call);
        call.setOnCancelHandler(sender::closeInput);
        call.setOnReadyHandler(sender::sendChunks);
        sender.sendChunks();
    }

    private void sendChunks() {
        try {
            while (!isClosed && call.isReady()) {
                byte[] bytes = new byte[CHUNK_BYTES];
                int count = input.readNBytes(bytes, 0, bytes.length);
                call.onNext(ExternalChunk.newBuilder()
                        .setData(UnsafeByteOperations.unsafeWrap(bytes, 0, count))
                        .build());
                if (count < bytes.length) {
                    closeInput();
                    call.onCompleted();
                }
            }
        } catch (IOException | RuntimeException | FSError e) {
            closeInput();
            call.onError(Status.UNKNOWN.withDescription(e.toString()).asException());
        }
    }

    private void closeInput() {
        if (!isClosed) {
            isClosed = true;
            try {
                input.close();
            } catch (IOException e) {
                LOGGER.debug("Cannot close an external file: {}", e.toString());
            }
        }
    }
}
