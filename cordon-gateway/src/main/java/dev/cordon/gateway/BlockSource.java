package dev.cordon.gateway;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.pool.BlockUpload;
import java.io.IOException;

/** Reads sanitized blocks from trusted workers. */
@FunctionalInterface
public interface BlockSource {
    /** A block as a trusted worker states it; the gateway has yet to verify it. */
    record SealedBlock(ByteString content, ByteString seal) {}

    /** The block shows a value that was labeled after it was sanitized. */
    final class OutdatedBlockException extends IOException {
        private static final long serialVersionUID = 1L;
    }

    SealedBlock readBlock(String workerId, BlockUpload upload) throws IOException;
}
