package dev.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.LinkAuditServiceGrpc;
import dev.cordon.protocol.audit.PruneRequest;
import dev.cordon.protocol.audit.PruneResponse;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Channel;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cordon audit prune}. */
@Command(name = "prune", description = "Exports both logs up to a time, and then deletes those records from the nodes.")
final class AuditPruneCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--until",
            required = true,
            paramLabel = "TIME",
            converter = AuditCommand.TimeConverter.class,
            description = "A UTC date or time; exclusive.")
    Instant until = Instant.EPOCH;

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory, for link.jsonl and access.jsonl.")
    @SuppressWarnings("NullAway.Init")
    Path directory;

    private final Set<String> damagedIds = new HashSet<>();

    @Override
    public Integer call() throws IOException {
        if (!until.isAfter(Instant.EPOCH) || until.isAfter(Instant.now())) {
            throw new IOException("--until is " + until + ", but must be in the past and after 1970");
        }
        try (Transport transport = cluster.openTransport()) {
            AuditReader linkReader = new AuditReader(transport);
            AuditReader accessReader = new AuditReader(transport);
            exportLogs(linkReader, accessReader);
            System.err.println("The export is complete. Keep it also if a node fails to prune, since others may have.");
            // The access log goes first, because it records the pruning.
            long byteCount = pruneLogs(
                    transport,
                    accessReader,
                    (channel, request) ->
                            AccessAuditServiceGrpc.newBlockingStub(channel).pruneAccessAudit(request));
            byteCount += pruneLogs(
                    transport,
                    linkReader,
                    (channel, request) ->
                            LinkAuditServiceGrpc.newBlockingStub(channel).pruneLinkAudit(request));
            System.out.printf(
                    "Exported the records before %s to %s, and deleted %,d bytes from the nodes.%n",
                    until, directory, byteCount);
        }
        return 0;
    }

    private void exportLogs(AuditReader linkReader, AuditReader accessReader) throws IOException {
        Path linkFile = Files.createDirectory(directory).resolve("link.jsonl");
        Path accessFile = directory.resolve("access.jsonl");
        try (Writer link = Files.newBufferedWriter(linkFile, UTF_8);
                Writer access = Files.newBufferedWriter(accessFile, UTF_8)) {
            AuditFormat.JSONL.writeLinkRecords(
                    linkReader.readLinkLog(LinkAuditQuery.newBuilder()
                            .setUntilMillis(until.toEpochMilli())
                            .build()),
                    link);
            AuditFormat.JSONL.writeAccessRecords(
                    accessReader.readAccessLog(AccessAuditQuery.newBuilder()
                            .setUntilMillis(until.toEpochMilli())
                            .build()),
                    access);
        }
        for (AuditReader reader : List.of(linkReader, accessReader)) {
            reader.acceptSingleDamage().ifPresent(nodeId -> {
                damagedIds.add(nodeId);
                System.err.println(
                        "cordon: warning: a log of " + nodeId + " is damaged; the export has the other nodes' copies");
            });
            reader.checkComplete();
        }
        for (Path path : List.of(linkFile, accessFile, directory, directory.resolve(".."))) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            }
        }
    }

    private long pruneLogs(
            Transport transport, AuditReader reader, BiFunction<Channel, PruneRequest, PruneResponse> pruneLog) {
        return reader.getRecordCounts().entrySet().stream()
                .mapToLong(node -> pruneLog.apply(
                                transport.getChannel(node.getKey()),
                                PruneRequest.newBuilder()
                                        .setUntilMillis(until.toEpochMilli())
                                        .setExportedRecordCount(node.getValue())
                                        .setAcceptsDamage(damagedIds.contains(node.getKey()))
                                        .build())
                        .getDeletedBytes())
                .sum();
    }
}
