package dev.cordon.ingest;

import static dev.cordon.ingest.Blocks.sanitize;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What tells a record from a header. A slash ends a line. */
class HeaderEvidenceTest {
    private static final String EXPORT_POLICY =
            "{format: csv, default: public, columns: {mrn: sensitive, day: public, charge: public}}";
    private static final String OPTIONAL_POLICY =
            "{format: csv, default: public, title_rows: 1, columns: {patient: sensitive}, optional: [patient]}";

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            patient,ward/Secret One,ICU/Secret Two,ICU/Secret Three,ER
            patient;ward/Secret One;ICU/Secret Two;ICU
            patient,payer,amount/Secret One,Patient,120/Secret Two,Insurer,110
            Census,/North,May/patient,ward/Secret One,ICU/Secret Two,ER
            Census,/North,/patient,ward/Secret One,ICU/Secret Two,ER
            Census,,/Sorted by,Patient,/patient,ward,unit/Secret One,ICU,A/Secret Two,ER,B
            """)
    void refusesTitleRowsThatMissTheHeader(String lines) {
        assertThatThrownBy(() -> sanitize(OPTIONAL_POLICY, lines.replace('/', '\n')))
                .hasMessageContaining("'title_rows: 1' selects line 2")
                .hasMessageNotContaining("Secret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            Census/patient,ward/Secret,ICU ! #|ICU
            Sorted by,Patient/patient,ward/Secret,ICU ! #|ICU
            Census/beds,ward/3,ICU ! 3|ICU
            """)
    void acceptsTitleRowsThatSelectTheHeader(String lines, String expectedRow) throws IOException {
        assertThat(sanitize(OPTIONAL_POLICY, lines.replace('/', '\n'))).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            columns: {ward: public} ! name,ward,result/Secret,ER,hemolyzed/Al,ER,1.5/Bo,ER,2.5
            default: public, columns: {patient: sensitive} ! patient,payer,amount/Secret,Patient,120/Al,Insurer,110/Bo,Insurer,111
            columns: {ward: public, code: public} ! name,ward,code,other/Al,ER,E10,no/Secret,ER,Other,yes/Bo,ER,J10,no
            columns: {ward: public, code: public} ! name,ward,code,other/Secret,ER,Other,yes/Al,ER,E10,no/Bo,ER,J10,no
            """)
    void acceptsOneUnusualRecord(String keys, String lines) throws IOException {
        assertThat(sanitize("{format: csv, " + keys + "}", lines.replace('/', '\n')))
                .hasSize(3)
                .allMatch(row -> row.startsWith("#|"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            Ward,North,May/Patient,Site,Charge/Secret,ER,110/Al,ER,111 ! could both be the header
            ward,north,may/patient,MRN,charge/secret,ER,110/al,ER,111 ! could both be the header
            Ward,North,May/Patient Name,DNR,eGFR/Secret One,NO,110/Al Ott,NO,111 ! could both be the header
            Ward,North,May/Patient,kg,cm/Secret,70,170/Al,71,171 ! could both be the header
            Ward,North,May/Patient,Site,count/Secret,ER,110/Al,ER,111 ! could both be the header
            ward,north,may/Patient,Site,Charge/Secret,ER,110/Al,ER,111 ! could both be the header
            Ward,North,/Filter,a,b/Filter,c,d/Filter,e,f/Patient,Site,Charge/Secret,ER,110 ! could both be the header
            Ward,North,,/Patient,Site,Asthma,Charge/Secret,ER,Asthma,110/Al,ER,Asthma,111 ! could both be the header
            sorted,ward,may/Staff Name,HIV,charge/Al Ott,NO,10.5/Al Ott,NO,11.5 ! could both be the header
            name,ward,code,other/Al,ER,E10,no/unit,patient,other,asthma/ER,Secret,no,asthma ! a second header
            """)
    void refusesAHeaderOfOtherNames(String lines, String expectedMessage) {
        assertThatThrownBy(() -> sanitize("{format: csv, columns: {ward: public}}", lines.replace('/', '\n')))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", optional: [name]"})
    void readsQuotedNamesAfterSpaces(String keys) throws IOException {
        String header = "\"id\", \"name\", \"ward\", \"contact\"\n";
        String file = header + "1, Secret, ER, Al\n" + header + "2, \"Quill, Zelda\", \"ER, West\", \"Pell, Tobiah\"\n";

        MemoryIngest.IngestedFile ingested = MemoryIngest.ingest(
                "{format: csv, default: public, columns: {name: sensitive, contact: sensitive}" + keys + "}",
                file.getBytes(UTF_8));

        assertThat(Blocks.readSanitizedRows(ingested)).containsExactly("1|#| ER|#");
        assertThat(List.of("Quill, Zelda", "Pell, Tobiah"))
                .noneMatch(
                        name -> ingested.dictionary().findValuesInConstant(name).isEmpty());
    }

    @Test
    void refusesAHeaderOfOtherNamesThatSwapsColumnsOfWords() throws IOException {
        String policy = "{format: csv, columns: {visit: public, ward: public}}";
        String firstExport = "visit,name,ward\n10,Ada,East\n11,Bo,West\n12,Cy,East\n";

        assertThatThrownBy(() ->
                        sanitize(policy, firstExport + "encounter,unit,patient\n13,West,Secret\n14,East,Hidden\n"))
                .hasMessageContaining("a second header");
        assertThat(sanitize(policy, firstExport + "pending,Di,North\n13,West,South\n14,Eve,South\n"))
                .hasSize(6);
    }

    @Test
    void distinguishesRecordWithoutDigitsFromRenamedHeader() throws IOException {
        String policy = "{format: csv, default: public, columns: {name: sensitive}}";
        String file = """
                booking,voucher,name,ward
                QXZRTB,K4PL9WQZ,Ada,East
                A7KQ2M,ZZKWPLQT,Al,Lower
                N/A,K4PL9WQ1,Di,Upper
                B8LR3N,M5QN8XRA,Bo,West
                %s
                C9MS4P,N6RP7YSB,North,Secret
                """;

        for (String record : List.of(
                "WKPZQM,TRXQLMNB,Cy,East", "cy@example.org,cyan,Cy,East", "pending,N/A,Cy,South", "NULL,-,Cy,South")) {
            assertThat(sanitize(policy, file.formatted(record))).hasSize(6);
        }
        for (String header : List.of(
                "ticket,discount,unit,patient",
                "TICKET,COUPON,UNIT,PATIENT",
                "pending,amount,unit,patient",
                "owner@odata.bind,na,unit,patient")) {
            assertThatThrownBy(() -> sanitize(policy, file.formatted(header))).hasMessageContaining("a second header");
        }
    }

    @Test
    void refusesRenamedHeaderThatReplacesSeveralNumbers() throws IOException {
        String policy = "{format: csv, default: public, columns: {name: sensitive}%s}";
        String file = "visit,charge,name,ward\n10,2.50,Ada,East\n11,3.50,Bo,West\n%s\n12,4.50,North,Secret\n";
        String concatenated = file.formatted("encounter,amount,unit,patient");

        assertThatThrownBy(() -> sanitize(policy.formatted(""), concatenated)).hasMessageContaining("a second header");
        assertThat(sanitize(policy.formatted(", single_header: true"), concatenated))
                .hasSize(4);
        for (String record : List.of("pending,waived,Cy,East", "NA,NA,Cy,South", ",waived,Cy,South")) {
            assertThat(sanitize(policy.formatted(""), file.formatted(record))).hasSize(4);
        }
    }

    @Test
    void refusesRenamedHeaderThatSwapsWordCounts() throws IOException {
        String policy = "{format: csv, default: public, columns: {name: sensitive}%s}";
        String firstExport = "visit,name,ward\n10,Ada Lovel,East\n11,Bo Rennik,West\n";
        String swappedRecords = "12,North,Secret Pell\n13,South,Secret Orr\n";
        String concatenated = firstExport + "encounter,unit,patient\n" + swappedRecords;

        assertThatThrownBy(() -> sanitize(policy.formatted(""), concatenated)).hasMessageContaining("a second header");
        assertThat(sanitize(policy.formatted(", single_header: true"), concatenated))
                .hasSize(5);
        for (String records : List.of(
                "walkin,Cy Ott,Annex\n12,Di Pell,North\n13,Ed Orr,South\n",
                "walkin,Cy,East\n" + swappedRecords,
                "pending,Cy,Annex\n" + swappedRecords)) {
            assertThat(sanitize(policy.formatted(""), firstExport + records)).hasSize(5);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s",
                "February/%s",
                "(10 rows)/%s",
                "Total,,8370,/%s",
                "%s/",
                "%s/---,---,---,---",
                "%s/7,,5,ICU"
            })
    void refusesRenamedHeaderBesideOtherLines(String boundary) {
        for (List<String> values : List.of(
                List.of("MR1000%1$d", "2026-01-%1$d"),
                List.of("219-09-40%1$d", "2026-01-%1$d"),
                List.of("4821%1$d", "7300%1$d"),
                List.of("Secret Pell", "Salem"))) {
            String file = joinExports(
                    values.getFirst() + "," + values.getLast(),
                    boundary.formatted("origin,member,cost,unit"),
                    values.getLast() + "," + values.getFirst());

            assertThatThrownBy(() -> sanitize(EXPORT_POLICY, file), "values %s", values)
                    .hasMessageContaining("a second header");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(10 rows)/Facility,North,Month,March/mrn,day,charge,ward",
                "/Facility,North,Month,March/Printed,2026-02-01/mrn,day,charge,ward",
                "Total,,8370,//North wing,,,/---,---,---,---",
                "/unknown,pending,waived,ICU/NA,NA,NA,NA/"
            })
    void acceptsLinesOfWordsBetweenExportsOfOneOrder(String boundary) throws IOException {
        String values = "4821%1$d,7300%1$d";

        assertThat(sanitize(EXPORT_POLICY, joinExports(values, boundary, values)))
                .contains("#|730028|5|ICU");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "February/"})
    void refusesShortRenamedExportBeforeRepeatedHeader(String title) {
        String values = "MR1000%1$d,2026-01-%1$d";
        String shortExport = title + "origin,member,cost,unit/2026-02-01,MR700001,,ER/mrn,day,charge,ward";

        assertThatThrownBy(() -> sanitize(EXPORT_POLICY, joinExports(values, shortExport, values)))
                .hasMessageContaining("a second header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            70001,glucose,110 ! UNKNOWN,culture,negative ! 70002,sodium,140
            70001,glucose,110 ! =====,====,===/ ! 70002,sodium,140
            Zelda Krasnik,Cardiology,110 ! Ann Lee,Intensive Care Unit,waived ! Omar Pell,Intensive Care Unit,140
            """)
    void acceptsLineWithoutNumbersAmongRecords(String earlier, String line, String later) throws IOException {
        String lines = "id,test,result/" + (earlier + "/").repeat(3) + line + ("/" + later).repeat(3);

        assertThat(sanitize("{format: csv, columns: {test: public, result: public}}", lines.replace('/', '\n')))
                .hasSize(7);
    }

    /** A header of new names would be the same bytes, so only the policy can tell. */
    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            10,Lovel,East/11,Rennik,West/encounter,unit,patient/12,North,Secret/13,South,Hidden
            10,Ada Lovel,East/11,Bo Rennik,West/walkin,Cy,Annex/12,Di,North Wing/13,Ed Orr,South
            10,Al,5/11,Bo,6/visit,name,ward/code,text,USD/12,7,Cy/13,8,Di
            A7KQ2M,Ada,East/B8LR3N,Bo,West/WKPZQM,Cy,South/C9MS4P,Di,North/D1NT5Q,Ed,Annex
            """)
    void refusesRecordOutsideAllDomainsUnlessThePolicyHasASingleHeader(String lines) throws IOException {
        String policy = "{format: csv, columns: {visit: public, name: sensitive, ward: public}%s}";
        String file = "visit,name,ward\n" + lines.replace('/', '\n');

        assertThatThrownBy(() -> sanitize(policy.formatted(""), file)).hasMessageContaining("single_header");
        assertThat(sanitize(policy.formatted(", single_header: true"), file)).hasSize(5);
    }

    /** Each template formats a word that never recurs, and a number. Every seventh record has no digit. */
    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            first: public, second: public ! A%2$d,Fever of %1$s ! OTHER,Fever of %1$s
            first: sensitive, second: public ! Al %1$s,%2$d.5 ! Al %1$s,see %1$s
            first: sensitive, second: scan ! MR%2$d,Seen for %1$s ! NEW%1$s,Seen for %1$s
            first: sensitive, second: public ! %1$s%2$d@example.org,%1$s Hill ! %1$s@example.org,%1$s Hill
            """)
    void acceptsRecordsOfWordsAtEveryOffsetInABatch(String columns, String record, String wordRecord)
            throws IOException {
        for (int interval : new int[] {7, 101}) {
            byte[] file = IntStream.range(1, 3 * 101 + 1)
                    .mapToObj(row -> (row % interval == 0 ? wordRecord : record)
                            .formatted("Q" + (char) ('a' + row / 26) + (char) ('a' + row % 26), 1_000 + row))
                    .collect(Collectors.joining("\n", "first,second\n", "\n"))
                    .getBytes(UTF_8);
            for (int batchBytes = 1_000; batchBytes < 2_000; batchBytes += 100) {
                assertThat(Blocks.readSanitizedRows(
                                MemoryIngest.ingest("{format: csv, columns: {" + columns + "}}", file, batchBytes)))
                        .hasSize(3 * 101);
            }
        }
    }

    /** A worker labels a batch without the file's other records, and so does an upgrade. */
    @Test
    void batchWithoutContextIsRefusedOnlyIfColumnsHaveMoved() throws IOException {
        assertThat(labelAlone("10,Lovel,East/11,Rennik,West/walkin,Ott,Annex").getLengthsCount())
                .isEqualTo(4);
        assertThat(labelAlone("10,Lovel,East/11,Rennik,West/walkin,Ott,Annex/12,Pell,North")
                        .getLengthsCount())
                .isEqualTo(5);
        assertThatThrownBy(() -> labelAlone("10,Ada Lovel,East/encounter,unit,patient/12,North,Secret Pell"))
                .hasMessageContaining("a second header");
    }

    private static RecordLabels labelAlone(String lines) throws IOException {
        byte[] file = ("visit,name,ward\n" + lines.replace('/', '\n')).getBytes(UTF_8);
        TableReader reader = new TableReader(
                new ByteArrayInputStream(file),
                PolicyParser.parse("{format: csv, columns: {visit: public, name: sensitive, ward: public}}"),
                UTF_8,
                file.length);
        return Labeler.labelRecords(
                new Records(reader.getSchema(), file, file.length, reader.getPreambleBytes()), new EntrySet());
    }

    @ParameterizedTest
    @ValueSource(strings = {",member", "day,2024", "site,2024", "East,member"})
    void refusesDoubtfulHeaderBeforeMovedValues(String header) {
        String file = "mrn,day\nMR30587,East\nMR82957,East\n" + header + "\nNorth,MR65088\nNorth,MR23088\n";

        assertThatThrownBy(() -> sanitize("{format: csv, columns: {mrn: sensitive, day: public}}", file))
                .hasMessageContaining("a second header");
    }

    @Test
    void refusesRenamedHeaderAtEveryOffsetInABatch() {
        for (int rowCount = 100; rowCount < 120; rowCount++) {
            byte[] file = ("visit,name,ward\n" + "10,Lovel,East\n".repeat(rowCount) + "encounter,unit,patient\n"
                            + "12,North,Secret\n".repeat(40))
                    .getBytes(UTF_8);

            assertThatThrownBy(() -> MemoryIngest.ingest(
                            "{format: csv, columns: {visit: public, name: sensitive, ward: public}}", file, 128))
                    .hasMessageContaining("a second header");
        }
    }

    @Test
    void acceptsFirstRecordOfWordsIfAllColumnsHaveOneClass() throws IOException {
        assertThat(sanitize("{format: csv, default: public}", "ward,title\nER,Emergency\nBURN,Burns\nM12345,x\n"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 40})
    void refusesRenamedHeaderAfterEmptyExportOrPlaceholders(int placeholderCount) throws IOException {
        String policy = "{format: csv, columns: {mrn: sensitive, ward: public, visit: public}}";
        String firstExport = IntStream.range(0, placeholderCount)
                .mapToObj(row ->
                        "74000%1$d,ICU,84000%1$d\nunknown,ward %2$s,pending\n".formatted(row, "b".repeat(row + 1)))
                .collect(Collectors.joining("", "mrn,ward,visit\n", ""));
        String records = "8500010,ICU,7600010\n8500011,ICU,7600011\n";

        assertThatThrownBy(() -> sanitize(policy, firstExport + "Encounter,Unit,Record Number\n" + records))
                .hasMessageContaining("a second header");
        assertThat(sanitize(policy, firstExport + "unknown,Annex,pending\n" + records))
                .hasSize(2 * placeholderCount + 3);
    }

    /** Each of the two value templates formats the first two fields from a row number. */
    private static String joinExports(String firstValues, String boundary, String secondValues) {
        return IntStream.range(10, 29)
                .mapToObj(row -> row == 19
                        ? boundary.replace('/', '\n')
                        : (row < 19 ? firstValues : secondValues).formatted(row) + ",5,ICU")
                .collect(Collectors.joining("\n", "mrn,day,charge,ward\n", "\n"));
    }
}
