package dev.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.LinkAuditQuery;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.audit.PayloadKind;
import dev.cordon.protocol.transport.Transport;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "audit",
        description = "Prints what the gateways have sent to the untrusted pool, oldest first.",
        subcommands = AuditPruneCommand.class)
@SuppressWarnings("NullAway.Init")
final class AuditCommand implements Callable<Integer> {
    enum Kind {
        BLOCK,
        CODE,
        TASK,
        CONTROL
    }

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--access", description = "Prints instead which user read, ingested, relabeled or deleted what.")
    boolean isAccessLog;

    @Option(
            names = "--kind",
            split = ",",
            paramLabel = "KIND",
            defaultValue = "block,code",
            description = "Without --access: any of block, code, task and control. Default: ${DEFAULT-VALUE}.")
    List<Kind> kinds = new ArrayList<>();

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "A UTC date such as 2027-01-31, or a time such as 2027-01-31T22:00:00Z.")
    Instant since = Instant.EPOCH;

    @Option(names = "--until", paramLabel = "TIME", converter = TimeConverter.class, description = "Exclusive.")
    Instant until = Instant.EPOCH;

    @Option(
            names = "--path",
            paramLabel = "PATH",
            converter = IngestOptions.ClusterPathConverter.class,
            description = "Records of this file, or of files below it. Includes blocks that left under another name.")
    String path = "";

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "Blocks that this user ingested, or this user's accesses.")
    String user = "";

    @Option(names = "--job", paramLabel = "ID", description = "Records of this job.")
    long jobId;

    @Option(names = "--format", paramLabel = "FORMAT", description = "text (default), csv or jsonl.")
    AuditFormat format = AuditFormat.TEXT;

    @Override
    public Integer call() throws IOException {
        if (!until.equals(Instant.EPOCH) && !until.isAfter(since)) {
            throw new ParameterException(
                    command.commandLine(), "--until is exclusive, so " + until + " must be after --since " + since);
        }
        try (Transport transport = cluster.openTransport()) {
            AuditReader reader = new AuditReader(transport);
            Writer output = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8));
            boolean hasRecords;
            if (isAccessLog) {
                Iterator<AccessRecord> records = reader.readAccessLog(createAccessQuery());
                hasRecords = records.hasNext();
                format.writeAccessRecords(records, output);
            } else {
                Iterator<LinkAuditRecord> records = readLinkRecords(reader);
                hasRecords = records.hasNext();
                format.writeLinkRecords(records, output);
            }
            output.flush();
            reader.checkComplete();
            if (!hasRecords) {
                reportUnknownNames(reader);
            }
        }
        return 0;
    }

    /** An empty answer to a glob or to a typing error would read as if nothing had left. */
    private void reportUnknownNames(AuditReader reader) {
        if (!path.isEmpty()
                && reader.listSanitizedIds(path).isEmpty()
                && !reader.readAccessLog(
                                AccessAuditQuery.newBuilder().setPath(path).build())
                        .hasNext()) {
            System.err.println("cordon: no ingested file is at " + path
                    + ", and the access log does not name it. Check the spelling; --path takes no glob.");
        }
        if (!user.isEmpty()
                && !reader.readAccessLog(
                                AccessAuditQuery.newBuilder().setUser(user).build())
                        .hasNext()) {
            System.err.println("cordon: the access log names no user " + user + ". Check the spelling.");
        }
    }

    private Iterator<LinkAuditRecord> readLinkRecords(AuditReader reader) {
        Predicate<LinkAuditRecord> filter = path.isEmpty() ? _ -> true : PathLineage.read(path, reader)::includes;
        return Iterators.filter(reader.readLinkLog(createLinkQuery()), filter::test);
    }

    private LinkAuditQuery createLinkQuery() {
        LinkAuditQuery.Builder query = LinkAuditQuery.newBuilder()
                .setSinceMillis(since.toEpochMilli())
                .setUntilMillis(until.toEpochMilli())
                .setUser(user)
                .setJobId(jobId);
        kinds.forEach(kind -> query.addKinds(PayloadKind.valueOf("PAYLOAD_KIND_" + kind)));
        return query.build();
    }

    private AccessAuditQuery createAccessQuery() {
        return AccessAuditQuery.newBuilder()
                .setSinceMillis(since.toEpochMilli())
                .setUntilMillis(until.toEpochMilli())
                .setPath(path)
                .setUser(user)
                .setJobId(jobId)
                .build();
    }

    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.contains("T")
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException e) {
                throw new TypeConversionException(
                        "'" + text + "' is not a date such as 2027-01-31 or a time such as 2027-01-31T22:00:00Z");
            }
        }
    }
}
