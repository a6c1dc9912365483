package dev.cordon.trusted.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.history.HistoryMark;
import dev.cordon.protocol.history.HistoryServiceGrpc;
import dev.cordon.protocol.history.SeenHistory;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.storage.DurableFiles;
import dev.cordon.trusted.WorkerContext;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores how far the catalog has come, and shows that to each leader, which thus notices lost changes. Thread-safe.
 *
 * <p>The file {@code history/seen} has a {@link SeenHistory} after four bytes, the CRC-32C of the version and that message. A
 * file that is damaged or has another version counts as absent.
 */
public final class HistoryWitness {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryWitness.class);
    private static final int VERSION = 1;
    private static final Duration UPDATE_PERIOD = Duration.ofSeconds(1);
    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(2);

    private final CoordinatorCaller coordinator;
    private final Path file;
    private volatile SeenHistory seen;

    private HistoryWitness(WorkerContext context) throws IOException {
        coordinator = context.getTransport().getCoordinator();
        file = context.getConfig().directory().resolve("history/seen");
        seen = readHistory(file);
    }

    public static HistoryWitness register(WorkerContext context) throws IOException {
        HistoryWitness witness = new HistoryWitness(context);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("history-witness").factory());
        context.addStartAction(() -> executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(witness::updateMark), 0, UPDATE_PERIOD.toMillis(), MILLISECONDS));
        context.addStopAction(() -> {
            executor.shutdownNow();
            executor.close();
        });
        return witness;
    }

    /** Returns once a leader has confirmed that its catalog holds every change that this worker has seen. */
    public void checkHistory() throws IOException {
        try {
            coordinator.call(
                    channel -> HistoryServiceGrpc.newBlockingStub(channel).checkHistory(seen));
        } catch (StatusRuntimeException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Stores a mark of all that is committed now. Keeps the earlier mark if no leader answers promptly. */
    synchronized void updateMark() {
        try {
            HistoryMark mark = coordinator.call(
                    Duration.ZERO,
                    channel -> HistoryServiceGrpc.newBlockingStub(channel)
                            .withDeadlineAfter(UPDATE_TIMEOUT)
                            .checkHistory(seen));
            if (!mark.equals(seen.getMark())) {
                SeenHistory.Builder next = seen.toBuilder().setMark(mark);
                if (seen.hasMark() && !seen.getMark().getIncarnationId().equals(mark.getIncarnationId())) {
                    next.addEndedIncarnationIds(seen.getMark().getIncarnationId());
                }
                writeHistory(next.build());
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // The heartbeats report an unreachable leader and a failed disk. A job can exhaust the heap.
            LOGGER.debug("The mark of the catalog's history was not updated: {}", e.toString());
        }
    }

    /** Overwrites the file, which takes one sync. It is usually smaller than a sector, and the checksum exposes a torn write. */
    private void writeHistory(SeenHistory history) throws IOException {
        seen = history;
        ByteString message = history.toByteString();
        ByteString content = computeChecksum(message).concat(message);
        Path directory = file.resolveSibling("");
        boolean isNew = !Files.exists(file);
        if (isNew) {
            DurableFiles.createDirectory(directory);
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            content.writeTo(Channels.newOutputStream(channel));
            channel.truncate(content.size()).force(false);
        }
        if (isNew) {
            DurableFiles.syncDirectory(directory);
        }
    }

    private static SeenHistory readHistory(Path file) throws IOException {
        if (!Files.exists(file)) {
            return SeenHistory.getDefaultInstance();
        }
        ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
        ByteString message = content.substring(Math.min(Integer.BYTES, content.size()));
        if (!content.startsWith(computeChecksum(message))) {
            LOGGER.warn("{} is damaged, and is replaced", file);
            return SeenHistory.getDefaultInstance();
        }
        return SeenHistory.parseFrom(message);
    }

    private static ByteString computeChecksum(ByteString message) {
        ByteBuffer bytes = message.asReadOnlyByteBuffer();
        return ByteString.copyFrom(Hashing.crc32c()
                .newHasher()
                .putInt(VERSION)
                .putBytes(bytes)
                .hash()
                .asBytes());
    }
}
