package dev.cordon.gateway;

import dev.cordon.protocol.catalog.RecordContactRequest;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.GatewayHeartbeat;
import dev.cordon.protocol.records.AuditRepair;
import dev.cordon.protocol.records.AuditReplicator;
import dev.cordon.protocol.records.LinkAuditEndpoint;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.DiskMonitor;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services of one gateway. Its server accepts trusted certificates only; toward the link it only dials. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration CONTACT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_BUFFER_BYTES = 1 << 30;

    private final GatewayResources resources;
    private final AuditRepair auditRepair;
    private final WorkerReachability reachability;
    private final DiskMonitor disk;

    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            5, Thread.ofPlatform().daemon().name("gateway-", 0).factory());

    /**
     * Starts the services on {@code transport}, which the caller closes.
     *
     * @param minSpreadBytesPerSecond from this rate on, a group's uploads go to several members and not to its leader
     */
    public Gateway(Transport transport, BlockSource blockSource, long minSpreadBytesPerSecond) throws IOException {
        NodeConfig config = transport.getConfig();
        Provenance provenance = Provenance.read(config);
        AuditLog auditLog = new AuditLog(config.directory(), config.id(), AuditReplicator.create(transport));
        // Results and uploads may each take a third of the heap.
        int bufferBytes =
                Math.clamp(Runtime.getRuntime().maxMemory() / 3, LinkLimits.MAX_RESULT_BYTES, MAX_BUFFER_BYTES);

        resources = new GatewayResources(
                transport,
                provenance,
                auditLog,
                new LinkMeter(config.directory()),
                new ResultBuffer(bufferBytes),
                new BlockUploader(blockSource, provenance, auditLog, bufferBytes),
                new AbandonedUploads(System.nanoTime()),
                minSpreadBytesPerSecond);
        reachability = new WorkerReachability(transport);
        disk = new DiskMonitor(List.of(config.directory()));
        transport.startServer(List.of(
                GuardedService.allow(reachability, Role.TRUSTED_WORKER),
                GuardedService.allow(resources.results(), Role.TRUSTED_WORKER),
                LinkAuditEndpoint.createService(auditLog)));
        auditRepair = new AuditRepair(transport).addLinkLog(auditLog);
        auditRepair.start();
        disk.start();
        threads.scheduleWithFixedDelay(
                NodeProcess.reportFailures(reachability::probeWorkers),
                0,
                WorkerReachability.PROBE_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::contactCoordinators),
                0,
                CONTACT_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::runSession), 0, RECONNECT_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::syncAuditLog), 0, SYNC_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::syncLinkTotals), 0, SYNC_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() throws IOException {
        auditRepair.close();
        threads.shutdownNow();
        threads.close();
        disk.close();
        syncLinkTotals();
        resources.auditLog().close();
    }

    /** A follower that a gateway reaches takes over from a leader that none reaches. */
    private void contactCoordinators() {
        Transport transport = resources.transport();
        for (Member member : transport.getConfig().getMembers(Role.COORDINATOR)) {
            var unused = ReplicaServiceGrpc.newFutureStub(transport.getChannel(member.id()))
                    .withDeadlineAfter(CoordinatorCaller.ATTEMPT_TIMEOUT)
                    .recordContact(RecordContactRequest.getDefaultInstance());
        }
    }

    private void runSession() {
        // The session makes this gateway UP, which allows the replacement of the next disk.
        if (!auditRepair.hasCopied()) {
            return;
        }
        CoordinatorCaller coordinator = resources.transport().getCoordinator();
        Channel channel = coordinator.getLeaderChannel();
        try {
            new CoordinatorSession(resources, channel).run(this::describeHealth);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            LOGGER.error("The coordinator session failed", e);
        }
        coordinator.reportFailure(channel);
    }

    private GatewayHeartbeat.Builder describeHealth() {
        int unreachableCount = reachability.countUnreachableWorkers();
        int workerCount = resources
                .transport()
                .getConfig()
                .getMembers(Role.TRUSTED_WORKER)
                .size();
        return GatewayHeartbeat.newBuilder()
                .setHasNoAbandonedUploads(resources.abandonedUploads().haveExpired(System.nanoTime()))
                .setUnreachableWorkerCount(unreachableCount)
                .setReachesNoWorker(unreachableCount > 0 && unreachableCount == workerCount)
                .setDiskFault(
                        disk.isStalled()
                                ? "its disk has completed no write for " + DiskMonitor.STALL_SECONDS + " s"
                                : disk.findFailure().map(Failures::describe).orElse(""));
    }

    private void syncLinkTotals() {
        try {
            resources.meter().sync();
        } catch (UncheckedIOException e) {
            LOGGER.warn("The link totals could not be synced: {}", e.getMessage());
        }
    }

    private void syncAuditLog() {
        try {
            resources.auditLog().syncWithCopies();
        } catch (IOException e) {
            LOGGER.warn("The audit log could not be saved: {}", e.getMessage());
        }
    }
}
