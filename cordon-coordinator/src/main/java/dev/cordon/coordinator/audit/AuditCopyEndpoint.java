package dev.cordon.coordinator.audit;

import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.AuditCopies;
import dev.cordon.protocol.audit.AuditCopiesResponse;
import dev.cordon.protocol.audit.AuditCopyServiceGrpc;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.records.LinkAuditEndpoint;
import dev.cordon.protocol.records.RecordLog;
import dev.cordon.protocol.transport.GuardedService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Stores other coordinators' records in this one's access log, and the gateways' records in {@code link/audit/}. */
public final class AuditCopyEndpoint extends AuditCopyServiceGrpc.AuditCopyServiceImplBase {
    private final AccessLog accessLog;
    private final RecordLog<LinkAuditRecord> linkLog;

    private AuditCopyEndpoint(AccessLog accessLog, RecordLog<LinkAuditRecord> linkLog) {
        this.accessLog = accessLog;
        this.linkLog = linkLog;
    }

    public static RecordLog<LinkAuditRecord> openLinkLog(Path nodeDirectory) throws IOException {
        return new RecordLog<>(
                nodeDirectory.resolve("link/audit"), LinkAuditRecord.parser(), LinkAuditRecord::getTimeMillis);
    }

    public static List<GuardedService> createServices(RecordLog<LinkAuditRecord> linkLog, AccessLog accessLog) {
        return List.of(
                GuardedService.allow(new AuditCopyEndpoint(accessLog, linkLog), Role.COORDINATOR, Role.GATEWAY),
                LinkAuditEndpoint.createService(linkLog));
    }

    @Override
    public void appendCopies(AuditCopies copies, StreamObserver<AuditCopiesResponse> response) {
        try {
            for (AccessRecord record : copies.getAccessRecordsList()) {
                accessLog.appendRecord(_ -> record);
            }
            for (LinkAuditRecord record : copies.getLinkRecordsList()) {
                linkLog.appendRecord(_ -> record);
            }
            accessLog.sync();
            linkLog.sync();
            response.onNext(AuditCopiesResponse.getDefaultInstance());
            response.onCompleted();
        } catch (IOException e) {
            response.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
        }
    }
}
