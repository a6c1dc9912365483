package dev.cordon.ingest.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cordon.format.BlockLimits;
import dev.cordon.format.ByteOrderMark;
import dev.cordon.format.typed.RecordType;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.PathSet;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.Policy.Format;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Binds a policy to a file, from the file's first bytes. A file whose header or delimiter is ambiguous is refused.
 */
final class HeaderReader {
    private static final int BINARY_CHECK_BYTES = 4_096;

    /** The magic numbers of gzip, bzip2, zstd, xz and zip. */
    private static final Pattern COMPRESSED_START =
            Pattern.compile("\\x1F\\x8B|BZh\\d1AY&SY|\\(\\xB5/\\xFD|\\xFD7zXZ|PK\\x03\\x04");

    private final Policy policy;
    private final PathSet listedPaths;
    private final Charset encoding;
    private final byte[] head;
    private final int start;

    /** @param preambleBytes the byte-order mark, the title and the header */
    record Header(Schema schema, int preambleBytes) {}

    HeaderReader(Policy policy, Charset encoding, byte[] head) {
        this.policy = policy;
        listedPaths = policy.indexListedPaths();
        this.encoding = encoding;
        this.head = head;
        start = head.length > ByteOrderMark.LENGTH && ByteOrderMark.isPrefixOf(head, 0, head.length)
                ? ByteOrderMark.LENGTH
                : 0;
    }

    Header readHeader() throws InvalidInputException {
        if (policy.format().isTyped() && TypedHeader.find(head) instanceof TypedHeader typed) {
            return bindTypedHeader(typed);
        }
        if (BinaryFormats.findFormat(head) instanceof Format actual) {
            throw new InvalidInputException("the file starts like the format "
                    + actual.name().toLowerCase(Locale.ROOT) + "; correct the policy's key 'format'");
        }
        if (head.length >= 2 && Set.of(0xFFFE, 0xFEFF).contains((head[0] & 0xFF) << 8 | (head[1] & 0xFF))) {
            throw new InvalidInputException("the file is UTF-16; add 'encoding: utf-16' to the policy");
        }
        if (COMPRESSED_START
                        .matcher(new String(head, 0, Math.min(head.length, 10), ISO_8859_1))
                        .lookingAt()
                || isZlibStream()) {
            throw new InvalidInputException(
                    "the file is compressed; end its name with .gz, .bz2, .zst, .snappy or .lz4 to match, or decompress it");
        }
        // Matching finds nothing in such bytes, and without columns to find nothing else would refuse them.
        if (!policy.format().isTyped()
                && (policy.format() == Format.TEXT
                        || !policy.hasHeader()
                        || policy.listRequiredColumns().isEmpty())
                && IntStream.range(0, Math.min(head.length, BINARY_CHECK_BYTES)).anyMatch(this::isBinaryNul)) {
            throw new InvalidInputException("the file has a NUL among its first " + BINARY_CHECK_BYTES
                    + " bytes, so it is not text; decompress it, or declare its encoding in the policy");
        }
        if (policy.format() != Format.TEXT && isBlank()) {
            return bindEmptyFile();
        }
        FileHead delimited = new FileHead(head, start, encoding);
        return switch (policy.format()) {
            case CSV, TSV, SEQUENCEFILE, PARQUET, ORC, AVRO ->
                policy.hasHeader()
                        ? bindHeaderLine(new HeaderSearch(policy, delimited))
                        : bindColumns(
                                List.copyOf(policy.columns().keySet()),
                                String.valueOf(DelimiterSearch.findDelimiter(policy, delimited)),
                                0,
                                start);
            case JSONL -> bindMembers();
            case TEXT ->
                bindColumns(
                        policy.columns().isEmpty()
                                ? List.of("line")
                                : List.copyOf(policy.columns().keySet()),
                        "\n",
                        0,
                        start);
        };
    }

    /** SQL Server's bcp writes an empty string as a field of one NUL. */
    private boolean isBinaryNul(int index) {
        return head[index] == 0 && !(isFieldBoundary(index - 1) && isFieldBoundary(index + 1));
    }

    private boolean isFieldBoundary(int index) {
        return index < start
                || index >= head.length
                || head[index] == '\r'
                || head[index] == '\n'
                || policy.listDelimiters().contains((char) head[index]);
    }

    /** Hadoop's default codec has no magic number that text could not start with, but it has a checksum. */
    private boolean isZlibStream() {
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(head);
            byte[] discarded = new byte[BINARY_CHECK_BYTES];
            while (inflater.inflate(discarded) > 0) {
                // Only the end of the stream matters.
            }
            return inflater.finished();
        } catch (DataFormatException e) {
            return false;
        }
    }

    private boolean isBlank() {
        int first = ByteOrderMark.isPrefixOf(head, 0, head.length) ? ByteOrderMark.LENGTH : 0;
        return head.length < TableReader.DEFAULT_BATCH_BYTES
                && IntStream.range(first, head.length)
                        .allMatch(index -> head[index] == ' ' || head[index] == '\r' || head[index] == '\n');
    }

    /** A task without output leaves such a file. It has the policy's columns, and no rows. */
    private Header bindEmptyFile() throws InvalidInputException {
        List<String> names = List.copyOf(policy.listNamedColumns());
        return bindColumns(
                names.isEmpty() ? List.of("") : names,
                policy.format() == Format.JSONL
                        ? ""
                        : String.valueOf(policy.listDelimiters().getFirst()),
                0,
                head.length);
    }

    private Header bindHeaderLine(HeaderSearch search) throws InvalidInputException {
        FileHead.Line header = search.findHeader();
        return bindColumns(
                header.fields(), String.valueOf(header.delimiter()), search.countTitleRows(header), header.end());
    }

    private Header bindMembers() throws InvalidInputException {
        JsonColumns members = new JsonColumns(policy, new LineParser(head, start, head.length, encoding));
        Schema sampled = createMemberSchema(members.listColumns(Set.of()));
        Schema schema = createMemberSchema(members.listColumns(
                JsonColumns.findLabeledPaths(sampled, new JsonLinesParser(head, start, head.length, sampled))));
        Table.Builder table = schema.getTable().toBuilder()
                .addAllCommonNames(
                        JsonColumns.findCommonNames(schema, new JsonLinesParser(head, start, head.length, schema)));
        return new Header(new Schema(table.build(), policy), start);
    }

    private Schema createMemberSchema(List<TableColumn> columns) throws InvalidInputException {
        List<String> names = columns.stream().map(TableColumn::getName).toList();
        return new Schema(
                createTable(names, "", 0).clearColumns().addAllColumns(columns).build(), policy);
    }

    private Header bindTypedHeader(TypedHeader header) throws InvalidInputException {
        List<RecordType.Column> columns = header.type().getColumns();
        Table.Builder table = createTable(
                        columns.stream().map(RecordType.Column::name).toList(), ",", 1)
                .setRecordType(header.type().toJson());
        header.verifyPolicy(policy);
        for (int index = 0; index < columns.size(); index++) {
            table.getColumnsBuilder(index)
                    .setColumnClass(Schema.getTypedClass(
                            columns,
                            index,
                            column -> Policy.selectStricterClass(
                                    policy.getNestedClass(column.paths()),
                                    policy.getFlattenedClass(column.name(), listedPaths))));
        }
        return new Header(new Schema(table.build(), policy), header.end());
    }

    private Header bindColumns(List<String> names, String delimiter, int titleRows, int preambleBytes)
            throws InvalidInputException {
        return new Header(new Schema(createTable(names, delimiter, titleRows).build(), policy), preambleBytes);
    }

    private Table.Builder createTable(List<String> names, String delimiter, int titleRows)
            throws InvalidInputException {
        if (names.size() > BlockLimits.MAX_COLUMNS) {
            throw new InvalidInputException(
                    "the file has " + names.size() + " columns, and the limit is " + BlockLimits.MAX_COLUMNS);
        }
        Format storedFormat =
                policy.format().isTyped() || policy.format() == Format.SEQUENCEFILE ? Format.CSV : policy.format();
        Table.Builder table = Table.newBuilder()
                .setFormat(storedFormat.name().toLowerCase(Locale.ROOT))
                .setDelimiter(delimiter)
                .setEncoding(encoding.name())
                .setTitleRowCount(titleRows)
                .setPolicy(policy.text())
                .setPolicyHash(policy.computeHash());
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!name.isBlank() && !seen.add(Policy.normalizeName(name))) {
                throw new InvalidInputException(
                        "column " + (table.getColumnsCount() + 1) + " of the header repeats an earlier name");
            }
            table.addColumns(TableColumn.newBuilder()
                    .setName(name)
                    .setColumnClass(Policy.selectStricterClass(
                            policy.getColumnClass(name), policy.getFlattenedClass(name, listedPaths)))
                    .setHoldsLabels(Policy.normalizeName(name).equals(policy.labelColumn())));
        }
        return table;
    }
}
