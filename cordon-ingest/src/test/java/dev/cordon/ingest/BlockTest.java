package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cordon.format.ColumnFacts;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.OriginalView;
import dev.cordon.format.OriginalView.ExcludedRecord;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.JoinedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.ingest.testing.MemoryIngest.IngestedFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockTest {
    private static final String POLICY = """
            format: csv
            label_column: labels
            columns: {id: sensitive, ward: public, cost: public, note: scan}
            """;
    private static final String HEADER = "id,ward,cost,note,labels\n";

    /** Withheld fields come from {@code secrets}; everything else depends on the row alone. */
    private static List<String> generateRows(int rowCount, IntFunction<String> secrets) {
        Random random = new Random(1);
        List<String> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            String[] fields = {
                secrets.apply(row),
                "W" + random.nextInt(9),
                BigDecimal.valueOf(random.nextInt(90_000) - 500, 2).toPlainString(),
                "seen on day " + random.nextInt(1_000),
                ""
            };
            int labeled = random.nextInt(40);
            if (labeled >= 1 && labeled <= 3) {
                fields[labeled] = secrets.apply(row + labeled);
                fields[4] = HEADER.split(",")[labeled];
            }
            rows.add(String.join(",", fields) + "\n");
        }
        return rows;
    }

    private static IngestedFile ingest(List<String> rows, int targetWeight) throws IOException {
        return MemoryIngest.ingest(POLICY, (HEADER + String.join("", rows)).getBytes(UTF_8), targetWeight);
    }

    @Test
    void sanitizedPayloadsDoNotDependOnWithheldContentOrExcludedRecords() throws IOException {
        List<String> first = generateRows(5_000, row -> "SECRET" + row % 7);
        List<String> second =
                generateRows(5_000, row -> row % 3 == 0 ? "" : "Ünïcode".repeat(row % 50) + row + "xyzxyz");
        for (int row = 4_900; row >= 0; row -= 100) {
            second.add(row, row % 200 == 0 ? "QQQQQQ7,WARDXX1,1,hidden text,*\n" : "too,few\n");
        }

        List<String> expected = Blocks.listSanitizedIds(ingest(first, 50_000));

        assertThat(expected).hasSizeGreaterThan(10);
        assertThat(Blocks.listSanitizedIds(ingest(second, 50_000))).isEqualTo(expected);
    }

    /** The records of a case, separated by '~', differ only in withheld values. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv   | Ng,,12,                           | Total,,12,
            csv   | Ng,7,12,                          | " subtotal:",7,12,
            csv   | Okafor,A,1,~,Okafor,12,           | Subtotal,A,1,~,Subtotal,12,
            jsonl | {"name":"a\\u00e9","charge":1}    | {"name":"a\\ud83d","charge":1}
            """)
    void withheldContentDoesNotDecideWhetherARecordIsARow(String format, String ordinary, String irregular)
            throws IOException {
        String policy = "{format: " + format
                + ", label_column: labels, optional: [name, ward, charge, labels],"
                + " columns: {name: sensitive, ward: public, charge: public}}";
        String header = format.equals("csv") ? "name,ward,charge,labels\n" : "";
        IngestedFile first =
                MemoryIngest.ingest(policy, (header + (ordinary.replace('~', '\n') + "\n").repeat(9)).getBytes(UTF_8));
        IngestedFile second =
                MemoryIngest.ingest(policy, (header + (irregular.replace('~', '\n') + "\n").repeat(9)).getBytes(UTF_8));

        assertThat(Blocks.readSanitizedRows(second)).hasSize(9 * irregular.split("~", -1).length);
        assertThat(Blocks.listSanitizedIds(second)).isEqualTo(Blocks.listSanitizedIds(first));
        assertThat(Blocks.openViews(first)).noneMatch(OriginalView::hasIrregularRow);
        assertThat(Blocks.openViews(second)).allMatch(OriginalView::hasIrregularRow);
    }

    /** With the long secrets, one block of all rows would be too large for one blob. */
    @ParameterizedTest
    @CsvSource({
        "'columns: {ward: public, secret: scan}', 1, 9000, 11500",
        "'columns: {ward: public, secret: sensitive}', 1, 2000, 51000",
        "'columns: {ward: public}', 40, 26000, 100"
    })
    void blocksDoNotDependOnLargeWithheldFields(String policy, int secretCount, int rowCount, int secretBytes)
            throws IOException {
        String header = "ward,labels,secret"
                + IntStream.range(1, secretCount)
                        .mapToObj(index -> ",secret" + index)
                        .collect(Collectors.joining());
        List<List<String>> blockIds = new ArrayList<>();
        for (String secret : List.of("x", "x".repeat(secretBytes))) {
            StringBuilder file = new StringBuilder(header).append('\n');
            for (int row = 0; row < rowCount; row++) {
                file.append('W')
                        .append(row)
                        .append(",secret")
                        .repeat("," + secret, secretCount)
                        .append('\n');
            }
            blockIds.add(Blocks.listSanitizedIds(MemoryIngest.ingest(
                    "{format: csv, label_column: labels, " + policy + "}",
                    file.toString().getBytes(UTF_8))));
        }

        assertThat(blockIds.getLast()).isNotEmpty().isEqualTo(blockIds.getFirst());
    }

    @Test
    void aJoinedBlockReadsLikeAWholeOne() throws IOException {
        List<String> rows = generateRows(3_000, row -> row % 9 == 0 ? "" : ("é" + row).repeat(1_500));
        rows.addAll(1_000, Collections.nCopies(600_000, "too,few\n"));
        IngestedFile file = ingest(rows, 1 << 20);
        OriginalView view = Iterables.getOnlyElement(Blocks.openViews(file));

        assertThat(view).isInstanceOf(JoinedBlock.class);
        assertThat(Blocks.listSanitizedIds(file))
                .isEqualTo(Blocks.listSanitizedIds(ingest(generateRows(3_000, _ -> "SECRET1"), 1 << 20)));
        assertThat(view.getFacts(0)).isEqualTo(new ColumnFacts(false, false, true, false, false, false, false));
        Iterator<ExcludedRecord> excluded = view.getExcludedRecords().iterator();
        assertThat(excluded.next().bytes()).isEqualTo(HEADER.getBytes(UTF_8));
        long offset = HEADER.length();
        int rowIndex = 0;
        for (String record : rows) {
            if (record.startsWith("too")) {
                ExcludedRecord next = excluded.next();
                assertThat(next.offset() == offset && next.nextRowIndex() == rowIndex)
                        .isTrue();
            } else {
                int row = rowIndex++;
                assertThat(view.getRowOffset(row)).isEqualTo(offset);
                assertThat(IntStream.range(0, 5)
                                .mapToObj(column -> view.getColumn(column).getString(row))
                                .collect(Collectors.joining(",", "", "\n")))
                        .isEqualTo(record);
            }
            offset += record.getBytes(UTF_8).length;
        }
        assertThat(excluded).isExhausted();
    }

    @Test
    void extremeAndFrequentCanariesLeaveNoTrace() throws IOException {
        List<String> canaries = List.of("-99999999.99", "99999999.99", "77777777.77");
        IngestedFile file = ingest(generateRows(40, row -> canaries.get(Math.min(2, row % 5))), 1 << 20);
        IngestedFile control = ingest(generateRows(40, _ -> ""), 1 << 20);
        EncodedBlock block = file.blocks().getFirst();

        assertThat(block.sanitizedBytes()).isEqualTo(control.blocks().getFirst().sanitizedBytes());
        assertThat(new String(block.sanitizedBytes(), ISO_8859_1)).doesNotContain(canaries);
        assertThat(new String(block.originalBytes(), ISO_8859_1)).contains("99999999.99");
    }

    @Test
    void originalColumnsKeepCodesAndNumbers() throws IOException {
        List<String> rows = generateRows(3_000, row -> (100 + row % 20) + ".25");
        OriginalView view =
                OriginalBlock.open(ingest(rows, 1 << 22).blocks().getFirst().originalBytes());
        Map<Integer, String> wardByCode = new HashMap<>();
        ColumnVector wards = view.getColumn(1);
        long offset = HEADER.length();

        for (int row = 0; row < rows.size(); row++) {
            String[] fields = rows.get(row).split(",");
            assertThat(view.getRowOffset(row)).isEqualTo(offset);
            assertThat(wards.getString(row)).isEqualTo(fields[1]);
            assertThat(wardByCode.computeIfAbsent(wards.getCodes()[row], _ -> fields[1]))
                    .isEqualTo(fields[1]);
            for (int column : new int[] {0, 2}) {
                ColumnVector numbers = view.getColumn(column);
                assertThat(BigDecimal.valueOf(numbers.getUnscaledValues()[row], numbers.getDecimalScale()))
                        .isEqualTo(fields[column]);
            }
            offset += rows.get(row).length();
        }
        assertThat(new HashSet<>(wardByCode.values())).hasSize(wards.getDictionarySize());
        assertThat(view.getColumn(0).getDictionarySize()).isEqualTo(20);
        assertThat(view.getColumnNames()).containsExactly("id", "ward", "cost", "note", "labels");
    }

    @Test
    void everyBatchAndBlockEdgeKeepsEachRecordOnce() throws IOException {
        byte[] file = ("\uFEFF" + HEADER.strip() + "\r\n1,Zoë,-0.0,\"a\r\nb \"\"c\"\"\",\r\n\r\n2,病棟,007,,\r"
                        + "3,x\"y,1,n,\n4,€,1.50,\",\",\r\n5,W,2,last,")
                .getBytes(UTF_8);
        for (int target = 1; target < 700; target++) {
            IngestedFile ingested = MemoryIngest.ingest(POLICY, file, target);

            assertThat(Blocks.readFile(ingested)).isEqualTo(file);
            assertThat(Blocks.readSanitizedRows(ingested))
                    .containsExactly(
                            "#|Zoë|-0.0|\"a\r\nb \"\"c\"\"\"|#", "#|病棟|007||#", "#|€|1.50|\",\"|#", "#|W|2|last|#");
        }
    }

    @Test
    void invalidUtf8OutsideLabeledFieldsReadsBackUnchanged() throws IOException {
        Random random = new Random(2);
        String alphabet = "09 a\u00ff\u00c3\u00a9\u00e2\u0080";
        for (int trial = 0; trial < 100; trial++) {
            StringBuilder text = new StringBuilder(HEADER);
            for (int row = random.nextInt(100); row > 0; row--) {
                text.append("Al Roe,W,1,");
                random.ints(random.nextInt(6), 0, alphabet.length())
                        .forEach(index -> text.append(alphabet.charAt(index)));
                text.append(",\n");
            }
            byte[] file = text.toString().getBytes(ISO_8859_1);

            assertThat(Blocks.readFile(MemoryIngest.ingest(POLICY, file, 1 + random.nextInt(1_000))))
                    .isEqualTo(file);
        }
    }

    @Test
    void arbitraryBytesReadBackUnchanged() throws IOException {
        Random random = new Random(2);
        byte[] alphabet = "0019.-,,,,,\"\r\n\n a*\u00ff\0".getBytes(ISO_8859_1);
        for (int trial = 0; trial < 300; trial++) {
            byte[] file = Arrays.copyOf(HEADER.getBytes(UTF_8), HEADER.length() + random.nextInt(3_000));
            for (int index = HEADER.length(); index < file.length; index++) {
                file[index] = alphabet[random.nextInt(alphabet.length)];
            }

            assertThat(Blocks.readFile(MemoryIngest.ingest(
                            POLICY + "encoding: iso-8859-1\nsingle_header: true", file, 1 + random.nextInt(1_000))))
                    .isEqualTo(file);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 50})
    void boundariesRealignAfterADeletionAmongRepeatedRows(int wardCount) throws IOException {
        String policy = POLICY + "block_megabytes: 1\n";
        List<String> rows = new Random(3)
                .ints(300_000, 0, wardCount)
                .mapToObj(ward -> "x,W" + ward + ",1,,\n")
                .collect(Collectors.toCollection(ArrayList::new));
        List<String> before =
                Blocks.listSanitizedIds(MemoryIngest.ingest(policy, (HEADER + String.join("", rows)).getBytes(UTF_8)));

        rows.subList(10_000, 13_000).clear();
        List<String> after =
                Blocks.listSanitizedIds(MemoryIngest.ingest(policy, (HEADER + String.join("", rows)).getBytes(UTF_8)));

        assertThat(after).hasSizeGreaterThan(30);
        assertThat(after.stream().filter(id -> !before.contains(id))).hasSizeBetween(1, 5);
    }

    @Test
    void noDeletionChangesMoreThanAFewBlocks() throws IOException {
        List<String> rows = generateRows(4_000, _ -> "SECRET1");
        Set<String> before = Set.copyOf(Blocks.listSanitizedIds(ingest(rows, 15_000)));

        for (int start = 0; start < 3_000; start += 20) {
            List<String> edited = new ArrayList<>(rows);
            edited.subList(start, start + 40).clear();
            assertThat(Blocks.listSanitizedIds(ingest(edited, 15_000)))
                    .filteredOn(id -> !before.contains(id))
                    .hasSizeBetween(1, 4);
        }
    }

    @Test
    void aRunOfInsertedRowsChangesFewBlocks() throws IOException {
        List<String> rows = generateRows(30_000, row -> "SECRET" + row);
        Set<String> before = Set.copyOf(Blocks.listSanitizedIds(ingest(rows, 50_000)));
        for (int row = 0; row < 100; row++) {
            rows.add(3_000, "SECRET1,W1,1.00,added " + row + ",\n");
        }

        List<String> after = Blocks.listSanitizedIds(ingest(rows, 50_000));

        assertThat(after).hasSizeGreaterThan(90);
        assertThat(after.stream().filter(id -> !before.contains(id))).hasSizeBetween(1, 8);
    }
}
