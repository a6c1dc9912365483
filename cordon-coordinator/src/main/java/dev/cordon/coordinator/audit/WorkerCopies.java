package dev.cordon.coordinator.audit;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.AuditCopies;
import dev.cordon.protocol.audit.AuditCopiesResponse;
import dev.cordon.protocol.audit.AuditCopyServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.records.AuditRepair;
import dev.cordon.protocol.records.RecordLog;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The trusted workers' copies of the records of changes that protect data. The operator repeats those changes after a recovery,
 * whose cause may also have destroyed the coordinators' logs. Thread-safe.
 */
public final class WorkerCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCopies.class);
    private static final Set<AccessKind> COPIED_KINDS = Set.of(
            AccessKind.ACCESS_KIND_INGEST,
            AccessKind.ACCESS_KIND_RELABEL,
            AccessKind.ACCESS_KIND_HOLD,
            AccessKind.ACCESS_KIND_PURGE,
            AccessKind.ACCESS_KIND_REVOKE);
    private static final int COPY_COUNT = 2;
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(2);

    private final Transport transport;
    private final BooleanSupplier isRecovering;

    /** @param isRecovering whether a restore or a forced recovery has closed the link */
    public WorkerCopies(Transport transport, BooleanSupplier isRecovering) {
        this.transport = transport;
        this.isRecovering = isRecovering;
    }

    /** Returns when two workers have synced the records, or all have failed to: a purge must work while workers are down. */
    void storeRecords(List<AccessRecord> records) {
        List<Member> workers = new ArrayList<>(transport.getConfig().getMembers(Role.TRUSTED_WORKER));
        AuditCopies.Builder copies = AuditCopies.newBuilder();
        for (AccessRecord record : records) {
            if (record.getKind() == AccessKind.ACCESS_KIND_PRUNE) {
                sendCopies(AuditCopies.newBuilder().addAccessRecords(record).build(), workers, workers.size());
            } else if (COPIED_KINDS.contains(record.getKind())) {
                copies.addAccessRecords(record);
            }
        }
        if (copies.getAccessRecordsCount() == 0) {
            return;
        }
        Collections.shuffle(workers);
        int firstCount = Math.min(COPY_COUNT + 1, workers.size());
        int storedCount = sendCopies(copies.build(), workers.subList(0, firstCount), COPY_COUNT);
        if (storedCount < COPY_COUNT) {
            storedCount +=
                    sendCopies(copies.build(), workers.subList(firstCount, workers.size()), COPY_COUNT - storedCount);
        }
        if (storedCount < COPY_COUNT) {
            LOGGER.warn(
                    "Only {} trusted workers confirmed a copy of {} access records",
                    storedCount,
                    copies.getAccessRecordsCount());
        }
    }

    /** During a recovery, adds the workers' copies to {@code log}. Returns the workers that could not be read. */
    synchronized Set<String> restoreRecords(RecordLog<AccessRecord> log) {
        if (!isRecovering.getAsBoolean()) {
            return Set.of();
        }
        try (AuditRepair repair = new AuditRepair(transport)) {
            return repair.addAccessLog(log, Role.TRUSTED_WORKER).copyLogs();
        }
    }

    /** Returns the number of confirmations, as soon as that is {@code requiredCount}. */
    private int sendCopies(AuditCopies copies, List<Member> workers, int requiredCount) {
        List<ListenableFuture<AuditCopiesResponse>> responses = new ArrayList<>();
        // The audited call's context is cancelled with its answer, which would cancel the slower copies.
        Context.ROOT.run(() -> workers.forEach(
                worker -> responses.add(AuditCopyServiceGrpc.newFutureStub(transport.getChannel(worker.id()))
                        .withWaitForReady()
                        .withDeadlineAfter(COPY_TIMEOUT)
                        .appendCopies(copies))));
        int storedCount = 0;
        for (ListenableFuture<AuditCopiesResponse> response : Futures.inCompletionOrder(responses)) {
            try {
                Uninterruptibles.getUninterruptibly(response);
                if (++storedCount == requiredCount) {
                    break;
                }
            } catch (ExecutionException e) {
                LOGGER.debug("A trusted worker stored no copy of the access records: {}", e.toString());
            }
        }
        return storedCount;
    }
}
