package dev.cordon.gateway;

import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.transport.Transport;

/** What all sessions and attachments of a gateway share. */
record GatewayResources(
        Transport transport,
        Provenance provenance,
        AuditLog auditLog,
        LinkMeter meter,
        ResultBuffer results,
        BlockUploader uploader,
        AbandonedUploads abandonedUploads,
        long minSpreadBytesPerSecond) {}
