package dev.cordon.trusted.audit;

import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.AuditCopies;
import dev.cordon.protocol.audit.AuditCopiesResponse;
import dev.cordon.protocol.audit.AuditCopyServiceGrpc;
import dev.cordon.protocol.audit.CheckConnectionRequest;
import dev.cordon.protocol.audit.CheckConnectionResponse;
import dev.cordon.protocol.audit.LinkAuditServiceGrpc;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.records.RecordLog;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.trusted.WorkerContext;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the access records that coordinators send, in {@code audit/}, and returns them after a recovery. */
public final class AccessCopyService extends AuditCopyServiceGrpc.AuditCopyServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(AccessCopyService.class);

    private final RecordLog<AccessRecord> log;
    private final HistoryWitness witness;

    private AccessCopyService(RecordLog<AccessRecord> log, HistoryWitness witness) {
        this.witness = witness;
        this.log = log;
    }

    public static void register(WorkerContext context, HistoryWitness witness) throws IOException {
        RecordLog<AccessRecord> log = new RecordLog<>(
                context.getConfig().directory().resolve("audit"), AccessRecord.parser(), AccessRecord::getTimeMillis);
        AccessCopyService service = new AccessCopyService(log, witness);
        context.addService(GuardedService.allow(service, Role.COORDINATOR));
        context.addService(GuardedService.allow(
                new AccessAuditServiceGrpc.AccessAuditServiceImplBase() {
                    @Override
                    public void readAccessAudit(AccessAuditQuery query, StreamObserver<AccessRecord> response) {
                        log.sendRecords(record -> record.getTimeMillis() >= query.getSinceMillis(), response);
                    }
                },
                Role.COORDINATOR));
        context.addService(GuardedService.allow(
                new LinkAuditServiceGrpc.LinkAuditServiceImplBase() {
                    @Override
                    public void checkConnection(
                            CheckConnectionRequest request, StreamObserver<CheckConnectionResponse> response) {
                        response.onNext(CheckConnectionResponse.getDefaultInstance());
                        response.onCompleted();
                    }
                },
                Role.COORDINATOR));
        context.addStopAction(service::closeLog);
    }

    @Override
    public void appendCopies(AuditCopies copies, StreamObserver<AuditCopiesResponse> response) {
        try {
            for (AccessRecord record : copies.getAccessRecordsList()) {
                if (record.getKind() == AccessKind.ACCESS_KIND_PRUNE) {
                    log.deleteSegmentsBefore(record.getPrunedUntilMillis());
                }
                log.appendRecord(_ -> record);
            }
            log.sync();
            // The records describe changes that protect data, which are acknowledged after this answer.
            witness.updateMark();
            response.onNext(AuditCopiesResponse.getDefaultInstance());
            response.onCompleted();
        } catch (IOException e) {
            response.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
        }
    }

    private void closeLog() {
        try {
            log.close();
        } catch (IOException e) {
            LOGGER.warn("The copies of the access log could not be closed: {}", e.getMessage());
        }
    }
}
