package dev.cordon.protocol.records;

import dev.cordon.protocol.audit.CheckConnectionRequest;
import dev.cordon.protocol.audit.CheckConnectionResponse;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.LinkAuditServiceGrpc;
import dev.cordon.protocol.audit.PruneRequest;
import dev.cordon.protocol.audit.PruneResponse;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import io.grpc.stub.StreamObserver;

/** Serves a log of link records to auditors, and to the nodes that repair their own. */
public final class LinkAuditEndpoint extends LinkAuditServiceGrpc.LinkAuditServiceImplBase {
    private final RecordLog<LinkAuditRecord> log;

    private LinkAuditEndpoint(RecordLog<LinkAuditRecord> log) {
        this.log = log;
    }

    public static GuardedService createService(RecordLog<LinkAuditRecord> log) {
        return GuardedService.allow(
                        new LinkAuditEndpoint(log), Role.ADMINISTRATOR, Role.AUDITOR, Role.COORDINATOR, Role.GATEWAY)
                .withMethodRoles(LinkAuditServiceGrpc.getPruneLinkAuditMethod(), Role.AUDITOR);
    }

    @Override
    public void pruneLinkAudit(PruneRequest request, StreamObserver<PruneResponse> observer) {
        log.pruneRecords(request, LinkAuditRecord::getTimeMillis, observer);
    }

    @Override
    public void readLinkAudit(LinkAuditQuery query, StreamObserver<LinkAuditRecord> observer) {
        log.sendRecords(record -> matches(query, record), observer);
    }

    @Override
    public void checkConnection(CheckConnectionRequest request, StreamObserver<CheckConnectionResponse> observer) {
        observer.onNext(CheckConnectionResponse.getDefaultInstance());
        observer.onCompleted();
    }

    public static boolean matches(LinkAuditQuery query, LinkAuditRecord record) {
        return (query.getKindsCount() == 0 || query.getKindsList().contains(record.getKind()))
                && record.getTimeMillis() >= query.getSinceMillis()
                && (query.getUntilMillis() == 0 || record.getTimeMillis() < query.getUntilMillis())
                && (query.getUser().isEmpty()
                        || query.getUser().equals(record.getOrigin().getUser()))
                && (query.getGatewayId().isEmpty() || query.getGatewayId().equals(record.getGatewayId()))
                && (query.getJobId() == 0 || record.getJobIdsList().contains(query.getJobId()));
    }
}
