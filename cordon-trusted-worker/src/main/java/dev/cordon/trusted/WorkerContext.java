package dev.cordon.trusted;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.transport.DiskMonitor;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.BlockDecoder;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.storage.StorageClient;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of a trusted worker share, and where each registers itself before the worker starts. */
public final class WorkerContext implements AutoCloseable {
    private final Transport transport;
    private final LocalBlobStore blobStore;
    private final StorageClient storage;
    private final List<GuardedService> services = new ArrayList<>();
    private final List<Runnable> startActions = new ArrayList<>();
    private final List<Runnable> recoveryActions = new ArrayList<>();
    private final List<Runnable> stopActions = new ArrayList<>();
    private final List<Runnable> reconciliationActions = new CopyOnWriteArrayList<>();
    private final List<PurgeAction> purgeActions = new ArrayList<>();
    private final List<IncarnationAction> incarnationActions = new ArrayList<>();
    private volatile BooleanSupplier isDiskStalled = () -> false;
    private volatile BooleanSupplier retainsPurgedData = () -> false;
    private volatile @Nullable BlockDecoder decoder;
    private final Multiset<String> hostedRunIds = ConcurrentHashMultiset.create();
    private volatile @Nullable Consumer<Run> runStarter;

    /** Erases what one part of a worker keeps of purged data. It may run concurrently, and again for the same purge. */
    public interface PurgeAction {
        void eraseData(PurgeState state) throws IOException;
    }

    /** Durably drops what one part of a worker keeps by job ID, file version or purge count, which are those of a lost history. */
    public interface IncarnationAction {
        void dropState() throws IOException;
    }

    public WorkerContext(Transport transport) throws IOException {
        this.transport = transport;
        blobStore = new LocalBlobStore(transport.getConfig().directory().resolve("blobs"));
        storage = StorageClient.create(transport, new BlobClient.Worker(blobStore, this::decodeBlock));
    }

    public NodeConfig getConfig() {
        return transport.getConfig();
    }

    public Transport getTransport() {
        return transport;
    }

    public LocalBlobStore getBlobStore() {
        return blobStore;
    }

    /** Its blob client prefers this worker's replicas. */
    public StorageClient getStorage() {
        return storage;
    }

    public void addService(GuardedService service) {
        services.add(service);
    }

    /** Runs {@code action} once the server listens. It must not wait for a coordinator. */
    public void addStartAction(Runnable action) {
        startActions.add(action);
    }

    /** Runs {@code action} once, when the worker has reconciled its disk with the catalog. */
    public void addRecoveryAction(Runnable action) {
        recoveryActions.add(action);
    }

    public void runRecoveryActions() {
        recoveryActions.forEach(Runnable::run);
    }

    /** Runs {@code action} when an embedded worker is closed. A worker process is killed instead. */
    public void addStopAction(Runnable action) {
        stopActions.add(action);
    }

    /** Runs {@code action} after each comparison of the stored blobs with the catalog. */
    public void addReconciliationAction(Runnable action) {
        reconciliationActions.add(action);
    }

    public void runReconciliationActions() {
        reconciliationActions.forEach(Runnable::run);
    }

    public void addPurgeAction(PurgeAction action) {
        purgeActions.add(action);
    }

    /** Erases everything but blobs that the purges so far cover. */
    public void runPurgeActions() throws IOException {
        PurgeState state = storage.catalog().getPurgeState();
        if (state.getPurgeCount() > 0) {
            for (PurgeAction action : purgeActions) {
                action.eraseData(state);
            }
        }
    }

    /** {@code check} says whether the purge actions had to spare data, so that the worker cannot confirm a purge yet. */
    public void setPurgeRetentionCheck(BooleanSupplier check) {
        retainsPurgedData = check;
    }

    public boolean retainsPurgedData() {
        return retainsPurgedData.getAsBoolean();
    }

    public void addIncarnationAction(IncarnationAction action) {
        incarnationActions.add(action);
    }

    /** Runs before the worker serves a restored or recovered catalog. */
    public void runIncarnationActions() throws IOException {
        for (IncarnationAction action : incarnationActions) {
            action.dropState();
        }
    }

    public void setDiskMonitor(DiskMonitor monitor) {
        isDiskStalled = monitor::isStalled;
    }

    public boolean isDiskStalled() {
        return isDiskStalled.getAsBoolean();
    }

    /** {@code starter} gets each detached run that the leader assigns to this worker, and must not block. */
    public void setRunStarter(Consumer<Run> starter) {
        runStarter = starter;
    }

    /** Has each detached run once for each of its processes on this worker. Thread-safe. */
    public Multiset<String> getHostedRunIds() {
        return hostedRunIds;
    }

    public Optional<Consumer<Run>> findRunStarter() {
        return Optional.ofNullable(runStarter);
    }

    public void setBlockDecoder(BlockDecoder blockDecoder) {
        decoder = blockDecoder;
    }

    /** The ingested bytes that the blob of an original block holds. */
    public byte[] decodeBlock(ByteBuffer blob) throws IOException {
        BlockDecoder current = decoder;
        if (current == null) {
            throw new IOException("Worker " + getConfig().id() + " has no decoder for original blocks");
        }
        return current.decodeBlock(blob);
    }

    /** While the disk is stalled, the worker serves only its status and its blobs, which may have no other replica. */
    public void start() throws IOException {
        transport.setAvailabilityCheck(
                method -> isDiskStalled() && !BlobServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                        ? Status.UNAVAILABLE.withDescription(
                                "The disk of " + getConfig().id() + " is stalled")
                        : Status.OK);
        transport.startServer(services);
        startActions.forEach(Runnable::run);
    }

    @Override
    public void close() {
        stopActions.reversed().forEach(Runnable::run);
        transport.close();
    }
}
