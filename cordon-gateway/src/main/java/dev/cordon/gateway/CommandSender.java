package dev.cordon.gateway;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.PayloadKind;
import dev.cordon.protocol.link.CodeEncoder;
import dev.cordon.protocol.link.LeaderCommand;
import dev.cordon.protocol.pool.BlockUpload;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Audits, meters and sends the commands of one attachment, in order. */
final class CommandSender {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_QUEUED_COMMANDS = 100_000;

    private final AuditLog auditLog;
    private final LinkMeter meter;
    private final CodeEncoder encoder = new CodeEncoder();
    private final BlockingQueue<Outbound.Command> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COMMANDS);

    CommandSender(AuditLog auditLog, LinkMeter meter) {
        this.auditLog = auditLog;
        this.meter = meter;
    }

    /** Thread-safe. Returns false when the leader has stopped reading. */
    boolean enqueue(Outbound.Command command) {
        return queue.offer(command);
    }

    /** Sends until the call fails or the thread is interrupted. */
    void sendCommands(BlockingClientCall<LeaderCommand, ?> call, String leaderId)
            throws IOException, InterruptedException, StatusException {
        while (true) {
            Outbound.Command first = queue.poll(HEARTBEAT_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            List<Outbound.Command> batch = new ArrayList<>(List.of(first == null ? Outbound.Control.HEARTBEAT : first));
            queue.drainTo(batch);
            List<LeaderCommand> messages = new ArrayList<>();
            for (Outbound.Command command : batch) {
                messages.add(encodeAndAudit(command, leaderId));
            }
            // Tasks and control messages hold only IDs, so they do not wait for the disk.
            if (messages.stream().anyMatch(LeaderCommand::hasDefineJob)) {
                auditLog.syncWithCopies();
            }
            for (LeaderCommand message : messages) {
                if (!call.write(message)) {
                    throw new IOException("the leader closed the control stream");
                }
                chargeJobs(message);
            }
        }
    }

    private LeaderCommand encodeAndAudit(Outbound.Command command, String leaderId) throws IOException {
        LinkAuditRecord.Builder record = LinkAuditRecord.newBuilder();
        LeaderCommand message = switch (command) {
            case Outbound.Code code -> {
                auditTables(code, leaderId);
                record.setKind(PayloadKind.PAYLOAD_KIND_CODE);
                code.getCode().getClassesList().forEach(file -> record.addNames(file.getInternalName()));
                code.getCode().getSettingsList().forEach(setting -> record.addNames(setting.getName()));
                yield LeaderCommand.newBuilder()
                        .setDefineJob(encoder.encode(code.getJobId(), code.getCode()))
                        .build();
            }
            case Outbound.Control control
            when control.getMessage().hasTask() -> {
                record.setKind(PayloadKind.PAYLOAD_KIND_TASK);
                if (control.getMessage().getTask().hasMerge()) {
                    record.addNames("merge");
                } else {
                    record.addSanitizedIds(control.getMessage().getTask().getSanitizedId());
                }
                yield control.getMessage();
            }
            case Outbound.Control control -> {
                record.setKind(PayloadKind.PAYLOAD_KIND_CONTROL)
                        .addNames(control.getMessage().getCommandCase().name().toLowerCase(Locale.ROOT))
                        .addAllSanitizedIds(
                                control.getMessage().getRemoveBlocks().getSanitizedIdsList());
                if (control.getMessage().hasImportBlock()) {
                    record.addSanitizedIds(control.getMessage().getImportBlock().getSanitizedId());
                }
                yield control.getMessage();
            }
        };
        if (!message.hasHeartbeat()) {
            auditLog.append(record.addAllJobIds(getJobIds(message)), leaderId, message.toByteString());
        }
        return message;
    }

    /** The rows of a lookup table leave within the code, whose own record counts their bytes. */
    private void auditTables(Outbound.Code code, String leaderId) throws IOException {
        for (BlockUpload table : code.getTableBlocks()) {
            auditLog.append(
                    LinkAuditRecord.newBuilder()
                            .setKind(PayloadKind.PAYLOAD_KIND_CODE)
                            .addJobIds(code.getJobId())
                            .addSanitizedIds(table.getBlock().getSanitizedId())
                            .setOrigin(table.getOrigin()),
                    leaderId,
                    ByteString.EMPTY);
        }
    }

    private void chargeJobs(LeaderCommand message) {
        List<Long> jobIds = getJobIds(message);
        long remainingBytes = LinkMeter.addFraming(message.getSerializedSize());
        for (int i = 0; i < jobIds.size(); i++) {
            long share = remainingBytes / (jobIds.size() - i);
            meter.chargeJob(jobIds.get(i), share, 0);
            remainingBytes -= share;
        }
    }

    private static List<Long> getJobIds(LeaderCommand message) {
        return message.hasDefineJob()
                ? List.of(message.getDefineJob().getJobId())
                : message.getTask().getJobsList().stream()
                        .map(UntrustedJobSlice::getJobId)
                        .toList();
    }
}
