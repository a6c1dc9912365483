package dev.cordon.trusted.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.RecordContactRequest;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.catalog.WorkerHeartbeat;
import dev.cordon.protocol.catalog.WorkerHeartbeatResponse;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.DiskMonitor;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.storage.LocalBlobStore;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends heartbeats, decides when to reconcile, and slowly verifies every replica. */
final class ReplicaMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMaintenance.class);
    private static final Duration HEARTBEAT_PERIOD = Duration.ofSeconds(1);
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_PERIOD = Duration.ofMillis(200);
    private static final Duration RECONCILE_PERIOD = Duration.ofMinutes(5);
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(5);
    private static final Duration MAXIMUM_TRIGGER_DELAY = Duration.ofSeconds(10);
    /** A failover triggers every worker at once. A random delay, longer for more blocks, spreads their listings and lets jobs resume first. */
    private static final Duration MAXIMUM_SPREAD = Duration.ofMinutes(2);

    private static final long SPREAD_NANOS_PER_BLOCK = 800_000;

    /** Verifies 725 GB a day. */
    private static final long SCRUB_BYTES_PER_SECOND = 8 << 20;

    /** Refills a replaced worker's 1.7 TB in 15 hours. */
    private static final long MOVE_BYTES_PER_SECOND = 32 << 20;

    private static final Duration MINIMUM_SCRUB_DELAY = Duration.ofSeconds(1);

    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().daemon().name("replica-maintenance-", 0).factory());
    private final WorkerContext context;
    private final CoordinatorCaller coordinator;
    private final LocalBlobStore store;
    private final ReplicaReconciler reconciler;
    private final CatalogBinding binding;
    private final DiskMonitor disk;
    private final Queue<Block> scrubQueue = new ArrayDeque<>();

    private volatile @Nullable Reconciliation lastReconciliation;
    private volatile String bindingFailure = "";
    private volatile boolean isDiskFull;
    private volatile String readFailure = "";

    private volatile @Nullable WorkerHeartbeatResponse lastResponse;
    private @Nullable Trigger lastTrigger;
    private long reconcileNanos = System.nanoTime();
    private long earliestReconcileNanos = System.nanoTime();
    private long triggerNanos = System.nanoTime();
    private long triggerDelayNanos;
    private long moveNanos = System.nanoTime();
    private boolean isMoveDue;
    private boolean isMoving;
    private long scrubNanos = System.nanoTime() + RECONCILE_PERIOD.toNanos();

    private record Trigger(WorkerHeartbeatResponse response, long failedReadCount) {}

    private record Reconciliation(String incarnationId, int missingBlockCount) {}

    ReplicaMaintenance(WorkerContext context, ReplicaReconciler reconciler, CatalogBinding binding) {
        this.binding = binding;
        disk = new DiskMonitor(List.of(context.getConfig().directory().resolve("blobs")));
        context.setDiskMonitor(disk);
        this.context = context;
        this.reconciler = reconciler;
        coordinator = context.getTransport().getCoordinator();
        store = context.getBlobStore();
    }

    void start() {
        disk.start();
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::contactCoordinatorsAndGateways),
                0,
                HEARTBEAT_PERIOD.toMillis(),
                MILLISECONDS);
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::sendHeartbeat), 0, HEARTBEAT_PERIOD.toMillis(), MILLISECONDS);
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(this::maintainReplicas), 0, POLL_PERIOD.toMillis(), MILLISECONDS);
    }

    void stop() {
        executor.shutdownNow();
        executor.close();
        disk.close();
    }

    /** A worker is RECOVERING until it has reconciled its disk with the current incarnation of the catalog. */
    WorkerStatus getStatus() {
        Reconciliation last = lastReconciliation;
        String reason = disk.isStalled()
                ? "its disk has completed no write for " + DiskMonitor.STALL_SECONDS + " s"
                : readFailure.isEmpty() ? bindingFailure : readFailure;
        boolean isUp = last != null && last.incarnationId.equals(getIncarnationId()) && reason.isEmpty();
        return WorkerStatus.newBuilder()
                .setState(isUp ? NodeState.NODE_STATE_UP : NodeState.NODE_STATE_RECOVERING)
                .setMissingBlockCount(last == null ? 0 : last.missingBlockCount)
                .setRecoveryReason(reason)
                .setDiskFault(disk.findFailure().map(Failures::describe).orElse(isDiskFull ? "its disk is full" : ""))
                .setBoundMillis(binding.getBoundMillis())
                .setHasLostDisk(!readFailure.isEmpty())
                .setHasOtherCatalog(binding.hasOtherCatalog())
                .addAllHostedRunIds(context.getHostedRunIds().elementSet())
                .build();
    }

    private String getIncarnationId() {
        return context.getTransport().getIncarnation().getId();
    }

    /** A follower that more workers reach takes over from the leader, and such a gateway from the others. */
    private void contactCoordinatorsAndGateways() {
        try {
            for (Member member : Iterables.concat(
                    context.getConfig().getMembers(Role.COORDINATOR),
                    context.getConfig().getMembers(Role.GATEWAY))) {
                var unused = ReplicaServiceGrpc.newFutureStub(
                                context.getTransport().getChannel(member.id()))
                        .withDeadlineAfter(HEARTBEAT_TIMEOUT)
                        .recordContact(RecordContactRequest.getDefaultInstance());
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            logFailure("The contact with the coordinators and gateways", e);
        }
    }

    /** A worker with a stalled disk falls silent, so that its blocks are copied elsewhere. */
    private void sendHeartbeat() {
        if (disk.isStalled()) {
            return;
        }
        try {
            readFailure = findReadFailure();
            long usableBytes = disk.findFailure().isPresent() || !readFailure.isEmpty() ? 0 : store.getUsableBytes();
            isDiskFull = usableBytes == 0;
            WorkerHeartbeat heartbeat = WorkerHeartbeat.newBuilder()
                    .setProtocolVersion(ProtocolVersion.CURRENT)
                    .setIncarnationId(getIncarnationId())
                    .setAcceptsRuns(context.findRunStarter().isPresent())
                    .setStatus(getStatus().toBuilder().setUsableBytes(usableBytes))
                    .build();
            acceptResponse(coordinator.call(channel -> ReplicaServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(HEARTBEAT_TIMEOUT)
                    .sendHeartbeat(heartbeat)));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            logFailure("The heartbeat", e);
        }
    }

    /** A disk that is only full or read-only still serves its replicas. */
    private String findReadFailure() {
        try {
            store.verifyReadable(disk.findFailure().isPresent());
            return "";
        } catch (IOException e) {
            return "its disk is unreadable: " + e;
        }
    }

    private void acceptResponse(WorkerHeartbeatResponse response) {
        try {
            binding.bindToLeader(response);
            bindingFailure = "";
            lastResponse = response.toBuilder().clearAssignedRun().build();
            if (response.hasAssignedRun()) {
                context.findRunStarter().orElseThrow().accept(response.getAssignedRun());
            }
        } catch (IOException e) {
            lastResponse = null;
            if (!Failures.describe(e).equals(bindingFailure)) {
                bindingFailure = Failures.describe(e);
                logFailure("The binding to the catalog", e);
            }
        }
    }

    private void maintainReplicas() {
        WorkerHeartbeatResponse response = lastResponse;
        if (response == null) {
            return;
        }
        try {
            long nowNanos = System.nanoTime();
            Trigger trigger = new Trigger(response, store.getFailedReadCount());
            if (trigger.equals(lastTrigger)) {
                triggerNanos = nowNanos;
            } else if (lastTrigger != null
                    && !lastTrigger.response.getIncarnationId().equals(response.getIncarnationId())) {
                reconcileNanos = nowNanos;
            }
            if (nowNanos - reconcileNanos >= 0
                    || (!trigger.equals(lastTrigger)
                            && nowNanos - earliestReconcileNanos >= 0
                            && nowNanos - triggerNanos >= triggerDelayNanos)) {
                lastTrigger = trigger;
                reconcile(response);
            } else if (isMoveDue && nowNanos - moveNanos >= 0) {
                takeOverReplicas();
            } else if (nowNanos - scrubNanos >= 0 && !scrubQueue.isEmpty()) {
                Block block = scrubQueue.remove();
                long delayNanos = Duration.ofSeconds(block.getStoredBytes())
                        .dividedBy(SCRUB_BYTES_PER_SECOND)
                        .toNanos();
                scrubNanos = nowNanos + Math.max(delayNanos, MINIMUM_SCRUB_DELAY.toNanos());
                store.verifyBlob(block);
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // A job can exhaust the heap, and an exception would cancel this periodic task.
            logFailure("Replica maintenance", e);
        }
    }

    /** A failure is retried after the next reconciliation. */
    private void takeOverReplicas() throws IOException {
        isMoveDue = false;
        long byteCount = reconciler.takeOverReplicas(isMoving);
        isMoving = byteCount > 0;
        isMoveDue = isMoving;
        moveNanos = System.nanoTime()
                + Duration.ofSeconds(byteCount).dividedBy(MOVE_BYTES_PER_SECOND).toNanos();
    }

    private void reconcile(WorkerHeartbeatResponse leader) throws IOException {
        long startNanos = System.nanoTime();
        reconcileNanos = startNanos + RETRY_PERIOD.toNanos();
        ReplicaReconciler.Result result = reconciler.reconcile();
        long endNanos = System.nanoTime();
        // Back off after a long pass, so that frequent triggers do not load the leader.
        earliestReconcileNanos = endNanos + Math.min(9 * (endNanos - startNanos), MAXIMUM_TRIGGER_DELAY.toNanos());
        reconcileNanos = endNanos + (result.needsRetry() ? RETRY_PERIOD : RECONCILE_PERIOD).toNanos();
        long spreadNanos =
                Math.min(MAXIMUM_SPREAD.toNanos(), result.heldBlocks().size() * SPREAD_NANOS_PER_BLOCK);
        triggerDelayNanos = ThreadLocalRandom.current().nextLong(spreadNanos / 4, spreadNanos + 1);
        if (scrubQueue.isEmpty()) {
            List<Block> blocks = new ArrayList<>(result.heldBlocks());
            Collections.shuffle(blocks);
            scrubQueue.addAll(blocks);
        }
        isMoveDue = true;
        Reconciliation previous = lastReconciliation;
        lastReconciliation = new Reconciliation(leader.getIncarnationId(), result.missingBlockCount());
        if (previous == null) {
            context.runRecoveryActions();
        }
        if (previous == null || !previous.incarnationId.equals(leader.getIncarnationId())) {
            sendHeartbeat();
        }
    }

    private void logFailure(String activity, Throwable failure) {
        if (!executor.isShutdown()) {
            LOGGER.warn("{} failed: {}", activity, failure.toString());
        }
    }
}
