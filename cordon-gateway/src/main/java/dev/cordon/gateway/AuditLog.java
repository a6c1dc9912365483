package dev.cordon.gateway;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.records.AuditReplicator;
import dev.cordon.protocol.records.RecordLog;
import java.io.IOException;
import java.nio.file.Path;

/** The log of what a gateway sends, in {@code audit/}. Thread-safe. */
final class AuditLog extends RecordLog<LinkAuditRecord> {
    private final String gatewayId;
    private final AuditReplicator replicator;

    AuditLog(Path nodeDirectory, String gatewayId, AuditReplicator replicator) throws IOException {
        super(nodeDirectory.resolve("audit"), LinkAuditRecord.parser(), LinkAuditRecord::getTimeMillis);
        this.gatewayId = gatewayId;
        this.replicator = replicator;
    }

    void append(LinkAuditRecord.Builder description, String destinationId, ByteString payload) throws IOException {
        append(description, destinationId, payload.size(), Provenance.computeDigest(payload));
    }

    void append(LinkAuditRecord.Builder description, String destinationId, int payloadBytes, HashCode payloadDigest)
            throws IOException {
        description
                .setGatewayId(gatewayId)
                .setDestinationId(destinationId)
                .setPayloadBytes(payloadBytes)
                .setPayloadSha256(ByteString.copyFrom(payloadDigest.asBytes()));
        appendRecord(timeMillis -> {
            LinkAuditRecord record = description
                    .setTimeMillis(timeMillis)
                    .setRecordId(replicator.createRecordId())
                    .build();
            replicator.addCopy(copies -> copies.addLinkRecords(record));
            return record;
        });
    }

    /** Makes every earlier record durable here and on a coordinator. */
    void syncWithCopies() throws IOException {
        sync();
        replicator.syncCopies();
    }
}
