package dev.cordon.ingest;

import static dev.cordon.ingest.Blocks.sanitize;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.testing.MemoryIngest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No guess about a header or delimiter lets a field leave, and ordinary files need no setting. A slash ends a line. */
class AmbiguousFileTest {
    private static final String HEADERLESS =
            "{format: csv, header: false, columns: {visit: public, ssn: sensitive, name: sensitive, address: sensitive}";
    private static final String VISITS =
            "{format: csv, columns: {visit: public, name: sensitive, ward: public, stay: public}";

    private static String formatLines(String lines) {
        return lines.replace('/', '\n');
    }

    private static String generateRows(String template, int rowCount) {
        return IntStream.range(10, 10 + rowCount).mapToObj(template::formatted).collect(Collectors.joining("\n"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            columns: {facility: public} ! Facility,North,,/Period,March 2026,,/,,, ! Patient,MRN,Facility,Charge ! 3
            columns: {facility: public} ! Facility,North,Month,March ! Patient,MRN,Facility,Charge ! 1
            columns: {facility: public} ! Facility,North,, ! Patient,MRN,Facility,2024 ! 1
            columns: {facility: public} ! Facility,North,Month,March ! Patient,MRN,Facility,2024 ! 1
            columns: {facility: public} ! Facility,North ! Patient,MRN,Facility,Charge ! 1
            columns: {facility: public} ! Facility ! Patient,MRN,Facility,Charge ! 1
            default: public, columns: {patient: sensitive} ! Sorted by,Patient,, ! Patient,MRN,Facility,Charge ! 1
            default: public, columns: {patient: sensitive} ! Sorted by;Patient ! Patient,MRN,Facility,Charge ! 1
            default: public, columns: {patient: sensitive}, optional: [patient] ! Report,North,May,Final ! Patient,MRN,Facility,Charge ! 1
            columns: {patient: sensitive, facility: public} ! Facility,North,Sorted by,Patient ! Patient,MRN,Facility,Charge ! 1
            default: public, columns: {patient: sensitive, mrn: sensitive, facility: public} ! Order,Patient,MRN,Facility ! Patient,MRN,Facility,Charge ! 1
            """)
    void aTitleThatCouldBeTheHeaderNeedsTitleRows(String keys, String title, String header, int titleRowCount)
            throws IOException {
        String file = formatLines(title + "/" + header + "/") + generateRows("Secret Person,MRN70%1$d,North,1%1$d", 30);

        assertThatThrownBy(() -> sanitize("{format: csv, " + keys + "}", file))
                .hasMessageContaining("title_rows")
                .hasMessageNotContaining("Secret");
        assertThat(sanitize("{format: csv, title_rows: " + titleRowCount + ", " + keys + "}", file))
                .hasSize(30)
                .allMatch(row -> row.startsWith("#|") && row.contains("|North|"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024,2026/MRN,2024", "MRN,2026/MRN,North/MRN,Charge"})
    void neitherAYearNorARepeatedNameMakesTheHeaderARecord(String lines) {
        String file = formatLines("Sorted by,MRN/" + lines + "/Secret1,3/Secret2,4");

        assertThatThrownBy(() -> sanitize("{format: csv, default: public, columns: {mrn: sensitive}}", file))
                .hasMessageContaining("could both be the header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Facility,North,,", "Facility,North,Month,March"})
    void aTitleDoesNotSupplyAColumnThatTheHeaderLacks(String title) {
        String file = title + "\nPatient,MRN,Site,Charge\n" + generateRows("Secret Person,MRN70%1$d,North,1%1$d", 30);

        assertThatThrownBy(() -> sanitize("{format: csv, columns: {facility: public}}", file))
                .hasMessageContaining("could both be the header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            2,Secret One/1,Secret Two/id,name
            1,Secret One/id,name/2,Secret Two
            1,Secret One,,,/id,name,a,b,c/2,Secret Two,x,y,z
            a,Secret One/id,name/b,Secret Two
            name/Secret One/id,name/2,Secret Two
            """)
    void recordsAboveTheHeaderAreRefused(String lines) {
        assertThatThrownBy(() -> sanitize("{format: csv, columns: {id: public, name: sensitive}}", formatLines(lines)))
                .hasMessageContaining("may be part of a table")
                .hasMessageNotContaining("Secret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            columns: {id: public, name: sensitive} ! Report date,2026-03-01/id,name/1,Jo/2,Al ! 2
            columns: {id: public} ! Ward report,,,/Period,March 2026,,/,,,/id,name,a,b/1,Jo,x,y/2,Al,x,y ! 2
            columns: {id: public} ! Ward report,North,May/id,name,a/1,Jo,x/2,Al,x ! 2
            columns: {id: public} ! ,id,name/0,1,Jo/1,2,Al ! 2
            columns: {id: public} ! id,name,/1,Jo,/2,Al, ! 2
            columns: {id: public} ! id,name,2024,2025/1,Jo,3,4/2,Al,5,6 ! 2
            columns: {ward: public} ! ward,age/east,unknown/west,12/east,13 ! 3
            default: public, columns: {patient: sensitive} ! patient,allergen,source/P70011,latex,Patient/P70012,nut,Nurse ! 2
            default: public, columns: {patient: sensitive} ! patient,allergen,source/Jo,latex,Patient/Al,nut,Patient/Bo,egg,Patient ! 3
            default: public, columns: {patient: sensitive} ! patient,source,ward/Jo,Patient,W1/Al,Nurse,W12 ! 2
            default: public, columns: {email: sensitive} ! email,contact/jo@example.org,email/al@example.org,letter ! 2
            default: public, columns: {note: scan} ! id,note/1,"seen/note,kept/by me"/2,fine ! 2
            default: public, columns: {ssn: sensitive}, optional: [ssn] ! Ward report/ward,beds/east,3 ! 1
            default: public, columns: {ssn: sensitive}, optional: [ssn] ! Ward report, May/ssn,ward,beds/900-1,east,3 ! 1
            default: public ! city/Boston/Salem ! 2
            default: public ! ward;cost, net;beds/east;3,5;1/west;4;2/north;5;3 ! 3
            default: sensitive ! mrn,phone,email,first,second/"700011","555-0101","","phone","email" ! 1
            default: sensitive ! patient,provider,allergen,reporter,recorder/P700011,D204,latex,Parent,Nurse/P700012,D204,nut,Patient,Provider ! 2
            default: sensitive ! name,phone,email,first,second/Jo,555-0101,,letter,none/Al,,,phone,email ! 2
            default: sensitive ! id,diabetes,asthma/1,,Asthma/2,Diabetes,Asthma ! 2
            default: sensitive ! name,diabetes,asthma/Jo,Diabetes,Asthma/Al,Diabetes,Asthma ! 2
            default: public ! days/3/""/" "//5 ! 4
            """)
    void ordinaryFilesNeedNoSetting(String keys, String lines, int expectedRowCount) throws IOException {
        assertThat(sanitize("{format: csv, " + keys + "}", formatLines(lines))).hasSize(expectedRowCount);
    }

    @Test
    void optionalNamesChooseTheDelimiter() throws IOException {
        String policy = "{format: csv, default: public, columns: {ssn: sensitive}, optional: [ssn]}";

        assertThat(sanitize(policy, "last, first;ssn\nA, B;900-11-2222\n")).containsExactly("A, B|#");
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", "\001", "\t", ";"})
    void aHeaderlessFileIsReadByAllOfItsRecordsOrRefused(String delimiter) throws IOException {
        String first = "V1|900-11-2222|Secret, Zelda|12 Lane, Fernholt, MA\n".replace("|", delimiter);
        String second = "V2|900-33-4444|Secret, Ilse|7 Road\n".replace("|", delimiter);

        assertThat(sanitize(HEADERLESS + "}", first + second)).containsExactly("V1|#|#|#", "V2|#|#|#");
        assertThatThrownBy(() -> sanitize(HEADERLESS + "}", first + first)).hasMessageContaining("key 'delimiter'");
        assertThatThrownBy(() -> sanitize(HEADERLESS + "}", first.replace("V1", "V1" + delimiter + "added")))
                .hasMessageContaining("key 'delimiter'");
        assertThat(sanitize(HEADERLESS + ", delimiter: \"\\x%02X\"}".formatted((int) delimiter.charAt(0)), first))
                .containsExactly("V1|#|#|#");
    }

    @Test
    void anAppendedRecordWithAnotherDelimiterStaysInside() throws IOException {
        String file =
                generateRows("V%d,900-00-0000,Al,Lane", 30) + "\nV1|900-11-2222|Secret, Zelda|12 Lane, Fernholt, MA\n";
        MemoryIngest.IngestedFile ingested = MemoryIngest.ingest(HEADERLESS + "}", file.getBytes(UTF_8));

        assertThat(Blocks.readSanitizedRows(ingested)).hasSize(30);
        assertThat(ingested.dictionary().findValuesInConstant("900-11-2222")).isNotEmpty();
    }

    @Test
    void theLinesOfAValidFieldDoNotBecomeRows() throws IOException {
        String file = "visit,name,ward,stay\n" + generateRows("%d,Al,EAST,3", 30) + "\n41,\"Copied:\n"
                + generateRows("%d,Al,Secret,3", 30) + "\nend\",EAST,3\n";

        assertThat(sanitize(VISITS + "}", file)).hasSize(30).noneMatch(row -> row.contains("Secret"));
    }

    @Test
    void aHeaderlessColumnThatMayLeaveDoesNotTakeSeveralFields() {
        assertThatThrownBy(() ->
                        sanitize("{format: csv, header: false, columns: {visit: public}}", "1,Secret\n2,Secret\n"))
                .hasMessageContaining("key 'delimiter'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "visit,ward,name,stay",
                "\"visit\",\"ward\",\"name\",\"stay\"",
                "\uFEFFward,visit,patient,days",
                "\nvisit,ward,name,24h_periods",
                "\nvisit,ward,patient,2024",
                "\n2024,visit,name,ward",
                "\nvisit,unit,patient,days"
            })
    void aSecondHeaderIsFoundWithoutATerminatorAndWithNumbers(String header) {
        String file = "visit,name,ward,stay\n" + generateRows("%d,Al,EAST,3", 200) + header + "\n41,WEST,Secret,4\n";

        assertThatThrownBy(() -> sanitize(VISITS + "}", file)).hasMessageContaining("a second header");
    }

    @Test
    void singleHeaderMakesADoubtfulLineARecord() throws IOException {
        String policy =
                "{format: csv, columns: {patient: sensitive, provider: sensitive, reporter: public, recorder: public}";
        String file = "patient,provider,reporter,recorder\nJo,Al,Patient,Provider\n";

        assertThatThrownBy(() -> sanitize(policy + "}", file)).hasMessageContaining("single_header");
        assertThat(sanitize(policy + ", single_header: true}", file)).containsExactly("#|#|Patient|Provider");
    }

    @ParameterizedTest
    @CsvSource({"csv, ''", "csv, '\uFEFF'", "tsv, /", "jsonl, ''", "jsonl, //", "text, ''"})
    void aFileWithoutRecordsHasNoRows(String format, String lines) throws IOException {
        byte[] file = formatLines(lines).getBytes(UTF_8);
        MemoryIngest.IngestedFile ingested =
                MemoryIngest.ingest("{format: " + format + ", columns: {id: public}}", file);

        assertThat(Blocks.readSanitizedRows(ingested)).isEmpty();
        assertThat(Blocks.readFile(ingested)).isEqualTo(file);
    }

    @Test
    void aZlibStreamIsNotText() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new DeflaterOutputStream(compressed)) {
            output.write("Secret Person\n".getBytes(UTF_8));
        }

        assertThatThrownBy(() -> MemoryIngest.ingest("{format: text, default: scan}", compressed.toByteArray()))
                .hasMessageContaining("is compressed");
        assertThat(sanitize("{format: text, default: scan}", "x^2\n")).containsExactly("x^2");
    }
}
