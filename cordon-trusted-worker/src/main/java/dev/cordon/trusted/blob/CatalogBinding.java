package dev.cordon.trusted.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.catalog.WorkerHeartbeatResponse;
import dev.cordon.protocol.transport.Incarnation;
import dev.cordon.storage.DurableFiles;
import dev.cordon.trusted.WorkerContext;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog that this worker's blobs belong to, and the {@link Incarnation} that its other state belongs to.
 *
 * <pre>
 * blobs/catalog_id    a UUID, which a restore keeps
 * blobs/bound_millis  when that file was first written, on the catalog clock
 * incarnation         a UUID; without this file, the catalog's ID
 * </pre>
 */
final class CatalogBinding {
    private static final Pattern UUID_PATTERN = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Duration INCARNATION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_PERIOD = Duration.ofMillis(50);

    private final WorkerContext context;
    private final EarlierBlobs earlierBlobs;
    private final Incarnation incarnation;
    private final Path catalogIdFile;
    private final Path incarnationFile;
    private final Path boundTimeFile;
    private volatile long boundMillis;
    private volatile boolean hasOtherCatalog;
    private @Nullable String catalogId;
    private @Nullable String incarnationId;

    CatalogBinding(WorkerContext context, EarlierBlobs earlierBlobs) throws IOException {
        this.earlierBlobs = earlierBlobs;
        this.context = context;
        catalogIdFile = context.getConfig().directory().resolve("blobs/catalog_id");
        incarnationFile = context.getConfig().directory().resolve("incarnation");
        catalogId = readId(catalogIdFile);
        boundTimeFile = catalogIdFile.resolveSibling("bound_millis");
        if (catalogId == null) {
            boundMillis = -1;
        } else if (Files.exists(boundTimeFile)) {
            boundMillis = Objects.requireNonNullElse(
                    Longs.tryParse(new String(Files.readAllBytes(boundTimeFile), UTF_8)), Long.MAX_VALUE);
        }
        incarnationId = readId(incarnationFile);
        incarnation = context.getTransport().getIncarnation();
        incarnation.setId(Stream.of(incarnationId, catalogId)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(""));
        Status refusal = Status.UNAVAILABLE.withDescription("The disk of "
                + context.getConfig().id() + " belongs to another catalog, or to another incarnation of it");
        incarnation.setCallerCheck(
                callerId -> incarnation.differsFrom(callerId) && !waitForIncarnation(callerId) ? refusal : Status.OK);
    }

    /** A caller can learn of a restore before this worker's next heartbeat does. */
    private boolean waitForIncarnation(String callerId) {
        Stopwatch waitTime = Stopwatch.createStarted();
        while (incarnation.differsFrom(callerId) && waitTime.elapsed().compareTo(INCARNATION_TIMEOUT) < 0) {
            Uninterruptibles.sleepUninterruptibly(POLL_PERIOD);
        }
        return !incarnation.differsFrom(callerId);
    }

    /**
     * Binds a new disk to the leader's catalog, and drops the state of another incarnation.
     *
     * @throws IOException when the blobs belong to another catalog, for which they would all be orphans
     */
    synchronized void bindToLeader(WorkerHeartbeatResponse leader) throws IOException {
        // An equal incarnation proves that only the file is damaged.
        hasOtherCatalog = catalogId != null
                && !leader.getCatalogId().equals(catalogId)
                && !leader.getIncarnationId().equals(incarnationId);
        if (!leader.getCatalogId().equals(catalogId)) {
            if (hasOtherCatalog) {
                throw new IOException(catalogIdFile + " names catalog " + catalogId
                        + ", but the coordinators serve catalog " + leader.getCatalogId()
                        + "; restore the catalog from a backup, or empty this worker's blobs directory");
            }
            if (catalogId == null) {
                DurableFiles.writeText(boundTimeFile, Long.toString(leader.getCatalogMillis()));
            }
            DurableFiles.writeText(catalogIdFile, leader.getCatalogId());
            catalogId = leader.getCatalogId();
            boundMillis = boundMillis < 0 ? leader.getCatalogMillis() : boundMillis;
        }
        if (!leader.getIncarnationId().equals(incarnationId)) {
            if (!leader.getIncarnationId().equals(incarnation.getId())) {
                context.runIncarnationActions();
                earlierBlobs.storeBlobIds(context.getBlobStore().listBlobIds());
            }
            DurableFiles.writeText(incarnationFile, leader.getIncarnationId());
            incarnationId = leader.getIncarnationId();
            incarnation.setId(incarnationId);
        }
    }

    boolean hasOtherCatalog() {
        return hasOtherCatalog;
    }

    /** See {@code WorkerStatus.bound_millis}. */
    long getBoundMillis() {
        return boundMillis;
    }

    /** Null when the file does not exist. A damaged file gives a text that equals no ID. */
    private static @Nullable String readId(Path file) throws IOException {
        if (!Files.exists(file)) {
            return null;
        }
        String text = new String(Files.readAllBytes(file), UTF_8).strip();
        return UUID_PATTERN.matcher(text).matches() ? text : "(damaged)";
    }
}
