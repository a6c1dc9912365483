package dev.cordon.loader;

import com.google.common.io.Closer;
import dev.cordon.ingest.label.entry.FilteredEntryTable;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.protocol.load.ExternalChunk;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;

/**
 * Copies files of another worker's shard for one task, so that the slower worker sends each byte once, however the format is
 * read. The copies are unlinked, and end with the task.
 */
final class ShardCopies implements Closeable {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** A copy takes at most this share of the free disk space. */
    private static final int DISK_SHARE_DIVISOR = 16;

    private final Transport transport;
    private final Path directory;
    private final LongConsumer meter;
    private final Closer copies = Closer.create();

    /** @param meter is called with 0 while bytes arrive */
    ShardCopies(Transport transport, Path directory, LongConsumer meter) {
        this.transport = transport;
        this.directory = directory;
        this.meter = meter;
    }

    /** The pass that reads the source compares its checksum with that of the scan. */
    Source copySource(String workerId, Policy policy, SourceLocation location, String clusterPath) throws IOException {
        FileChannel copy = copies.register(FilteredEntryTable.openTemporaryFile(directory));
        if (location.getLength() > directory.toFile().getUsableSpace() / DISK_SHARE_DIVISOR) {
            throw new IOException(directory + " has too little free space for a copy of " + location.getUri());
        }
        BlockingClientCall<?, ExternalChunk> call = LoadServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId))
                .readExternalFile(location);
        try {
            for (ExternalChunk chunk; (chunk = call.read(SILENCE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) != null; ) {
                if (copy.position() + chunk.getData().size() > location.getLength()) {
                    throw new IOException(
                            location.getUri() + " has more than its listed " + location.getLength() + " bytes");
                }
                for (ByteBuffer bytes = chunk.getData().asReadOnlyByteBuffer(); bytes.hasRemaining(); ) {
                    copy.write(bytes);
                }
                meter.accept(0);
            }
        } catch (StatusException | TimeoutException e) {
            throw new IOException("Cannot copy " + location.getUri() + " from " + workerId + ": " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while copying " + location.getUri());
        } finally {
            call.cancel("The copy has ended", null);
        }
        return SourceList.createSource(
                policy,
                location.getUri(),
                clusterPath,
                location.getLength(),
                () -> FileInput.share(copy),
                () -> FileInput.share(copy),
                null);
    }

    @Override
    public void close() throws IOException {
        copies.close();
    }
}
