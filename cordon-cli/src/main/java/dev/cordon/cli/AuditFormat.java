package dev.cordon.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CharMatcher;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.LinkAuditRecord;
import dev.cordon.protocol.pool.BlockOrigin;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;

/** The output formats of {@code cordon audit}. The exports have every field; the text has a summary. */
enum AuditFormat {
    TEXT,
    CSV,
    JSONL;

    private static final ObjectMapper JSON = new ObjectMapper();

    void writeLinkRecords(Iterator<LinkAuditRecord> records, Writer output) throws IOException {
        writeRecords(
                records,
                LinkAuditRecord.getDefaultInstance(),
                AuditFormat::getFields,
                AuditFormat::summarizeRecord,
                output);
    }

    void writeAccessRecords(Iterator<AccessRecord> records, Writer output) throws IOException {
        writeRecords(
                records,
                AccessRecord.getDefaultInstance(),
                AuditFormat::getFields,
                AuditFormat::summarizeRecord,
                output);
    }

    private <T> void writeRecords(
            Iterator<T> records,
            T emptyRecord,
            Function<T, Map<String, Object>> getFields,
            Function<T, String> summarize,
            Writer output)
            throws IOException {
        if (this == CSV) {
            CSVFormat.DEFAULT.printRecord(
                    output, getFields.apply(emptyRecord).keySet().toArray());
        }
        while (records.hasNext()) {
            T record = records.next();
            switch (this) {
                case TEXT ->
                    output.write(CharMatcher.javaIsoControl().replaceFrom(summarize.apply(record), '?') + "\n");
                case JSONL -> output.write(JSON.writeValueAsString(getFields.apply(record)) + "\n");
                case CSV ->
                    CSVFormat.DEFAULT.printRecord(
                            output,
                            getFields.apply(record).values().stream()
                                    .map(AuditFormat::formatCell)
                                    .toArray());
            }
        }
    }

    private static Map<String, Object> getFields(AccessRecord record) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("time", Instant.ofEpochMilli(record.getTimeMillis()).toString());
        fields.put("kind", getKindName(record.getKind()));
        fields.put("user", record.getUser());
        fields.put("paths", record.getPathsList());
        fields.put("file_version", record.getFileVersion());
        fields.put("job_id", record.getJobId());
        fields.put("policy_hash", record.getPolicyHash());
        fields.put("columns", record.getColumnsList());
        long prunedUntilMillis = record.getPrunedUntilMillis();
        fields.put(
                "pruned_until",
                prunedUntilMillis == 0
                        ? ""
                        : Instant.ofEpochMilli(prunedUntilMillis).toString());
        fields.put("block_ids", record.getSanitizedIdsList());
        fields.put("target_uri", record.getTargetUri());
        return fields;
    }

    private static String summarizeRecord(AccessRecord record) {
        String paths = String.join(" to ", record.getPathsList());
        String subject = switch (record.getKind()) {
            case ACCESS_KIND_JOB -> "job %d: %d input files".formatted(record.getJobId(), record.getPathsCount());
            case ACCESS_KIND_INGEST, ACCESS_KIND_RELABEL ->
                "%s: policy %.12s, %d columns may leave"
                        .formatted(paths, record.getPolicyHash(), record.getColumnsCount());
            case ACCESS_KIND_EXPORT -> paths + " to " + record.getTargetUri();
            case ACCESS_KIND_PRUNE -> "audit records before " + Instant.ofEpochMilli(record.getPrunedUntilMillis());
            default -> paths;
        };
        return "%-24s %-7s %-12s %s"
                .formatted(
                        Instant.ofEpochMilli(record.getTimeMillis()),
                        getKindName(record.getKind()),
                        record.getUser(),
                        subject);
    }

    private static Map<String, Object> getFields(LinkAuditRecord record) {
        BlockOrigin origin = record.getOrigin();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("time", Instant.ofEpochMilli(record.getTimeMillis()).toString());
        fields.put("kind", getKindName(record.getKind()));
        fields.put("gateway", record.getGatewayId());
        fields.put("destination", record.getDestinationId());
        fields.put("payload_bytes", record.getPayloadBytes());
        fields.put(
                "payload_sha256",
                HexFormat.of().formatHex(record.getPayloadSha256().toByteArray()));
        fields.put("path", origin.getPath());
        fields.put("file_version", origin.getFileVersion());
        fields.put("first_row", origin.getFirstRow());
        fields.put("row_count", origin.getRowCount());
        fields.put("block_index", origin.getBlockIndex());
        fields.put("columns", origin.getColumnsList());
        fields.put("policy_hash", origin.getPolicyHash());
        fields.put("user", origin.getUser());
        fields.put("job_ids", record.getJobIdsList());
        fields.put("block_ids", record.getSanitizedIdsList());
        fields.put("names", record.getNamesList());
        return fields;
    }

    private static String summarizeRecord(LinkAuditRecord record) {
        BlockOrigin origin = record.getOrigin();
        String subject = switch (record.getKind()) {
            case PAYLOAD_KIND_BLOCK ->
                "%s: %d rows from row %d, %d columns, ingested by %s"
                        .formatted(
                                origin.getPath(),
                                origin.getRowCount(),
                                origin.getFirstRow(),
                                origin.getColumnsCount(),
                                origin.getUser());
            case PAYLOAD_KIND_CODE ->
                record.hasOrigin()
                        ? "job %s: lookup table %s, %d rows from row %d"
                                .formatted(
                                        joinValues(record.getJobIdsList()),
                                        origin.getPath(),
                                        origin.getRowCount(),
                                        origin.getFirstRow())
                        : "job %s: %d classes and settings"
                                .formatted(joinValues(record.getJobIdsList()), record.getNamesCount());
            case PAYLOAD_KIND_TASK ->
                "block %s for %d jobs".formatted(joinValues(record.getSanitizedIdsList()), record.getJobIdsCount());
            case PAYLOAD_KIND_CONTROL, UNRECOGNIZED -> joinValues(record.getNamesList());
        };
        return "%-24s %-7s %10d bytes to %s  %s"
                .formatted(
                        Instant.ofEpochMilli(record.getTimeMillis()),
                        getKindName(record.getKind()),
                        record.getPayloadBytes(),
                        record.getDestinationId(),
                        subject);
    }

    /** A spreadsheet would evaluate a column name that looks like a formula. */
    private static String formatCell(Object value) {
        String text = value instanceof List<?> values ? joinValues(values) : value.toString();
        return !text.isEmpty() && "=+-@\t\r".indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }

    private static String joinValues(List<?> values) {
        return values.stream().map(Object::toString).collect(Collectors.joining("|"));
    }

    private static String getKindName(Enum<?> kind) {
        return kind.name().replaceFirst(".*_KIND_", "").toLowerCase(Locale.ROOT);
    }
}
