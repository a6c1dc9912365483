package dev.cordon.ingest;

import static dev.cordon.ingest.Blocks.sanitize;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.index.LaterLabels;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The labeled values of doubtful records and of nested JSON keep the rules of their columns. */
class ExcludedValueTest {
    private static final String COLUMNS = "columns: {mrn: sensitive, note: scan, diagnosis: sensitive}";
    private static final String JSON_POLICY = """
            format: jsonl
            subject: patient
            label_column: labels
            match_words: [name]
            columns: {patient: sensitive, name: sensitive, contacts: scan, note: scan}
            optional: [name, contacts, labels]
            """;

    private static String generateRows(String template) {
        return IntStream.range(10, 40).mapToObj(template::formatted).collect(Collectors.joining());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MRN700040,\"Cough, fatigue, weight loss.\nOrder imaging.\",sarcoidosis",
                "MRN700040,see C:\\,sarcoidosis",
                "'MRN700040,the twins',sarcoidosis",
                "MRN700040,5\" cut,sarcoidosis",
                "MRN700040;fine;sarcoidosis",
                "MRN700040,fine,sarcoidosismrn,note,diagnosis",
                "MRN700040,\"stray,\nMRN700041,fine,sarcoidosis\nMRN700042,stray\","
            })
    void aSensitiveValueEntersTheDictionaryHoweverOftenOtherRowsMentionIt(String record) throws IOException {
        String file = "mrn,note,diagnosis\n" + generateRows("MRN7000%d,treated for sarcoidosis,\n") + record + "\n";

        assertThat(sanitize("format: csv\n" + COLUMNS, file)).hasSize(30).containsOnly("#|#|#");
    }

    @ParameterizedTest
    @CsvSource({"csv, ''", "csv, ',note'", "parquet, ',note'"})
    void aValidRecordOfSeveralLinesAddsItsLabeledValuesAndNoClause(String format, String label) throws IOException {
        boolean hasLabels = !label.isEmpty();
        String file = "mrn,diagnosis,note" + (hasLabels ? ",labels\n" : "\n")
                + generateRows("MRN7000%d,,treated for sarcoidosis" + (hasLabels ? ",\n" : "\n"))
                + "MRN700040,sarcoidosis,\"Seen, examined, weighed, listed, filed, sent.\nCoughing, wheezing, tired, pale\nsneezing, aching, ill\nDone\""
                + label + "\n";
        Dictionary dictionary = MemoryIngest.ingest(
                        "format: " + format + "\n" + COLUMNS + (hasLabels ? "\nlabel_column: labels" : ""),
                        file.getBytes(UTF_8))
                .dictionary();

        assertThat(dictionary.findValuesInConstant("has sarcoidosis")).isNotEmpty();
        assertThat(dictionary.findValuesInConstant("coughing, wheezing and sneezing"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "patient":"J1001","name":["Marigold Pennywhistle"] | "patient":"J1001" | Mrs Pennywhistle
            "patient":"J1001","name":{"full":"Marigold Pennywhistle"} | "patient":"J1001" | Mrs Pennywhistle
            "patient":{"reference":"J1002"},"name":"Ansel Dunderwick" | "patient":{"reference":"J1002"} | Mr Dunderwick
            "patient":{"type":"x","id":"J1002"},"name":"Ansel Dunderwick" | "patient":"J1002" | Mr Dunderwick
            "patient":"J1002","name":"Ansel Dunderwick" | "patient":{"type":"x","id":"J1002"} | Mr Dunderwick
            "patient":"J1003","contacts":["Barnaby Fizzlewort","555-0142"],"labels":"*" | "patient":"J1004" | Barnaby Fizzlewort
            "patient":"J1003","contacts":["Barnaby Fizzlewort","555-0142"],"labels":"typo" | "patient":"J1004" | Barnaby Fizzlewort
            """)
    void nestedValuesKeepThePolicyOfTheirColumn(String labeled, String subject, String mention) throws IOException {
        String source = "{" + labeled + ",\"note\":\"fine\"}\n";
        String notes = "{" + subject + ",\"note\":\"" + mention + " called\"}\n{" + subject + ",\"note\":\"stable\"}\n";
        MemoryIngest.IngestedFile earlier = MemoryIngest.ingest(JSON_POLICY, notes.getBytes(UTF_8));
        OriginalBlock block = OriginalBlock.open(earlier.blocks().getFirst().originalBytes());

        assertThat(sanitize(JSON_POLICY, source + notes))
                .noneMatch(row -> row.contains("called"))
                .anyMatch(row -> row.contains("stable"));
        assertThat(LaterLabels.occurIn(
                        block.getSanitizedView(),
                        block::findColumn,
                        Schema.parse(earlier.table()),
                        MemoryIngest.ingest(JSON_POLICY, source.getBytes(UTF_8)).dictionary()))
                .isTrue();
    }

    @Test
    void aNestedNameIsAnOwnValueOfItsRecord() throws IOException {
        String file = "{\"patient\":\"\",\"name\":[\"Marigold Pennywhistle\"],\"note\":\"Mrs Pennywhistle\"}\n";

        assertThat(sanitize(JSON_POLICY, file)).singleElement().asString().doesNotContain("Pennywhistle");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A labeled member of subject P1, the subject of a note, its text, and whether the note leaves.
            "relatives":{"Zelda Quill":"sister"} | P2 | Zelda Quill | false
            "charts":[{"48213977":{"open":true}}] | P2 | 48213977 | false
            "codes":{"e11.9":1} | P2 | E11.9 | false
            "emails":{"zq@example.org":1} | P2 | zq@example.org | false
            "relatives":{"Zelda":"sister"} | P1 | Zelda | false
            "name":{"Zelda Quill":1} | P1 | Quill | false
            "codes":{"ICD10":"x","hba1c":7,"FIRST_NAME":"x"} | P2 | ICD-10, HbA1c and first name | false
            "codes":{"icd10_code":"x","hba1c":7} | P1 | ICD-10 code and HbA1c | false
            "address":{"City":"Salem"} | P2 | city | false
            "address":{"City":"Salem"} | P2 | nobody | true
            "address":{"city":"Salem","line1":"Elm","postalCode":"x"} | P1 | city, line 1 and postal code | false
            """)
    void nestedMemberNamesThatMayBeDataAreLabeled(
            String member, String subject, String mention, boolean expectedToLeave) throws IOException {
        String file =
                "{\"patient\":\"P1\",%s,\"note\":\"fine\"}\n{\"patient\":\"%s\",\"name\":\"\",\"note\":\"%s called\"}\n"
                        .formatted(member, subject, mention);

        assertThat(String.join("\n", sanitize(JSON_POLICY, file)).contains("called"))
                .isEqualTo(expectedToLeave);
    }

    @Test
    void aNestedMemberNameIsAnOwnValueOfItsRecord() throws IOException {
        String file = "{\"patient\":\"\",\"name\":{\"Marigold\":true},\"note\":\"met Marigold\"}\n";

        assertThat(sanitize(JSON_POLICY, file)).singleElement().asString().doesNotContain("Marigold");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv | "50,""Quillfeather, Tobiah"",83719230,ER"
            csv | "50,""Quillfeather, Tobiah"",83719230,ER";;
            csv | "50,Quillfeather Tobiah,83719230,ER",,,
            csv | 50,Quillfeather, Tobiah,83719230,ER, west
            jsonl | "{\\"id\\":50,\\"name\\":\\"Quillfeather, Tobiah\\",\\"mrn\\":83719230,\\"ward\\":\\"North\\"}"
            jsonl | {'id': 50, 'name': 'Quillfeather, Tobiah', 'mrn': 83719230, 'ward': 'North', 'alias': None}
            jsonl | {u'id': 50, u'name': u'Quillfeather, Tobiah', u'mrn': 83719230L, u'ward': u'North', u'alias': None}
            jsonl | {\\"id\\":50,\\"name\\":\\"Quillfeather, Tobiah\\",\\"mrn\\":83719230,\\"ward\\":\\"North\\"}
            jsonl | {\\\\\\"id\\\\\\":50,\\\\\\"name\\\\\\":\\\\\\"Quillfeather, Tobiah\\\\\\",\\\\\\"mrn\\\\\\":83719230}
            jsonl | {""id"":50,""name"":""Quillfeather, Tobiah"",""mrn"":83719230,""ward"":""North""}
            jsonl | "{""id"":50,""name"":""Quillfeather, Tobiah"",""mrn"":83719230,""ward"":""North""}"
            jsonl | Row(id=50, name='Quillfeather, Tobiah', mrn=83719230, ward='North')
            jsonl | {"id": 50, "name": "Quillfeather, Tobiah", "mrn": NumberLong(83719230), "ward": "North"}
            jsonl | {&quot;name&quot;:&quot;Quillfeather, Tobiah&quot;,&quot;mrn&quot;:83719230}
            jsonl | {“name”:“Quillfeather, Tobiah”,“mrn”:83719230,“ward”:“North”}
            jsonl | { id: 50, name: 'Quillfeather, Tobiah', mrn: 83719230, ward: 'North' }
            jsonl | {"id"=>50, "name"=>"Quillfeather, Tobiah", "mrn"=>83719230, "ward"=>"North"}
            """)
    void valuesOfAWrappedRecordAreLabeled(String format, String line) throws IOException {
        String rows = format.equals("csv")
                ? "id,name,mrn,ward\n" + "10,Oswin Pellinore,70001210,ER\n".repeat(30)
                : "{\"id\":10,\"name\":\"Oswin Pellinore\",\"mrn\":70001210,\"ward\":\"ER\"}\n";

        Dictionary dictionary = MemoryIngest.ingest(
                        "{format: " + format + ", columns: {id: public, ward: public}}",
                        (rows + line + "\n").getBytes(UTF_8))
                .dictionary();

        assertThat(List.of("Quillfeather, Tobiah", "83719230", "North", "None"))
                .filteredOn(text -> !dictionary.findValuesInConstant(text).isEmpty())
                .containsExactly("Quillfeather, Tobiah", "83719230");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A list, an item of it, and a value of a public column.
            Pell, Tobiah;Q87.41 | Q87.41 | North
            Pell, Tobiah;Zelda Quill | Zelda Quill | North Ward
            48213977,48213911 | 48213911 | 31415926
            [48213977, 1952-07-19] | 1952-07-19 | 2026-01-05
            """)
    void itemsOfATruncatedRecordAreLabeled(String list, String item, String publicValue) throws IOException {
        String file = "id,kin,reference,note\n" + generateRows("P-1%d,Al Bo," + publicValue + ",fine\n") + "P-7,\""
                + list + "\"\n";

        Dictionary dictionary = MemoryIngest.ingest(
                        "{format: csv, columns: {reference: public, note: scan}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(dictionary.findValuesInConstant(item)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'id': 50,\n 'mrn': 83719230,\n 'name': 'Zelda Quill'}",
                "{\n  id: 50,\n  name: 'Zelda Quill',\n  mrn: 83719230\n}",
                "{:id=>50,\n :name=>\"Zelda Quill\",\n \"mrn\"=>83719230}",
                "50\tZelda Quill\t83719230"
            })
    void labelsMembersOfLinesWithoutOpeningBrace(String lines) throws IOException {
        String file = "{\"id\":10,\"name\":\"Oswin Pellinore\",\"mrn\":70001210}\n" + lines + "\n";

        Dictionary dictionary = MemoryIngest.ingest("{format: jsonl, columns: {id: public}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(List.of("Zelda Quill", "83719230", "name", "mrn"))
                .filteredOn(text -> !dictionary.findValuesInConstant(text).isEmpty())
                .containsExactly("Zelda Quill", "83719230");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ConsumerRecord(topic='visits', offset=4, value=b'%s')",
                "Message(headers={'retry': 1}, body='%s')",
                "{'offset': 4, 'body': '%s'}",
                "Event{offset=4, body=%s}",
                "Row(value='%s')",
                "Message(id=4, body=%s)",
                "  body='%s'",
                " 'body': '%s',"
            })
    void keepsSubjectOfRecordInPrintedEnvelope(String envelope) throws IOException {
        String policy =
                "{format: jsonl, subject: id, match_words: [name], columns: {id: sensitive, name: sensitive, note: scan}}";
        String row = "{\"id\": \"P70001\", \"name\": \"\", \"note\": \"%s called\"}\n";
        String file = row.formatted("nobody")
                + row.formatted("Mrs Drevany")
                + envelope.formatted("{\"id\": \"P70001\", \"name\": \"Zelda Drevany\", \"note\": \"stable\"}")
                + "\n";

        assertThat(sanitize(policy, file)).containsExactly("#|#|\"nobody called\"", "#|#|#");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"topic\": \"v\", \"value\": %s, \"offset\": 4}",
                "{\"log\": \"{\\\"id\\\": \\\"P70001\\\", \\\"name\\\": \\\"Zelda Drevany\\\"}\"}"
            })
    void keepsSubjectOfRecordInJsonEnvelope(String envelope) throws IOException {
        String policy = "{format: jsonl, subject: id, match_words: [name], columns: {note: scan}}";
        String row = "{\"id\": \"%s\", \"name\": \"\", \"note\": \"Drevany called\"}\n";
        String file = row.formatted("P70001")
                + row.formatted("P70002")
                + envelope.formatted("{\"id\": \"P70001\", \"name\": \"Zelda Drevany\"}")
                + "\n";

        assertThat(sanitize(policy, file)).map(line -> line.contains("Drevany")).containsExactly(false, true, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stable", "\"stable, home\""})
    void labelsJoinedRecordThatStartsWithQuotedField(String lastField) throws IOException {
        String file = "name,id,ward,note\n" + "Al Bo,P70001,ICU,fine\n".repeat(30) + "Al Bo,P70002,ICU," + lastField
                + "\"Qi, Zelda\",P70003,ER,fine\n" + "Al Bo,P70001,ICU,fine\n".repeat(3)
                + ",P70003,ER,Qi called\n,P70001,Zelda Qi,fine\n";

        assertThat(sanitize("{format: csv, subject: id, columns: {ward: public, note: scan}}", file))
                .contains("#|#|ICU|fine")
                .endsWith("#|#|ER|#", "#|#|#|fine");
    }

    @Test
    void keepsSubjectOfLastRecordInLargeEnvelope() throws IOException {
        keepsSubjectOfRecordInJsonEnvelope("{\"records\": [" + "{\"id\": \"P80001\"}, ".repeat(100) + "%s]}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"3 }", "3 {", "a \"}\" b", "a \\", "{{ \n }"})
    void keepsSubjectOfEscapedRecordWithBraceInString(String note) throws IOException {
        ObjectMapper json = new ObjectMapper();
        String line = json.writeValueAsString(ImmutableMap.of("note", note, "id", "P70004", "name", "Qi"));
        for (int level = 0; level < 3; level++) {
            line = json.writeValueAsString(ImmutableMap.of("message", line));
            String file = "{\"id\":\"P70004\",\"name\":\"\",\"note\":\"Qi was discharged\"}\n" + line + "\n";

            assertThat(sanitize("{format: jsonl, subject: id, columns: {note: scan}}", file))
                    .as(line)
                    .noneMatch(row -> row.contains("Qi"));
        }
    }

    @Test
    void keepsSubjectOfEnvelopedRecordWithBraceInString() throws IOException {
        keepsSubjectOfRecordInJsonEnvelope(
                "{\"value\": {\"note\": \"stable :}\", \"id\": \"P70001\", \"name\": \"Zelda Drevany\"}}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MRN700040,\"Zelda Quill,F017,Blue Cross,03/14/2026,Al Bo",
                "MRN700040,\"Zelda Quill,F017,Blue Cross,03/14/2026,Al Bo\nMRN700041,Al Bo,F017,\"Blue Cross, Inc\",03/14/2026,Al Bo",
                "MRN700040,\"Zelda Quill,F017,Blue Cross,03/14/2026,Al Bo\nMRN700041,Al Bo\",F017,Blue Cross,03/14/2026,Al Bo"
            })
    void labelsNoPublicFieldThatStrayQuoteJoins(String lines) throws IOException {
        String file = "mrn,name,facility,payer,day,kin\n"
                + generateRows("MRN7000%d,Al Bo,F001,Blue Cross,01/05/2026,Al Bo\n") + lines + "\n";
        Dictionary dictionary = MemoryIngest.ingest(
                        "{format: csv, columns: {facility: public, payer: public, day: public}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(List.of("Zelda Quill", "F017", "Blue Cross", "03/14/2026", "2026-03-14"))
                .filteredOn(text -> !dictionary.findValuesInConstant(text).isEmpty())
                .containsExactly("Zelda Quill");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MRN700040,\"48213977,48213911,Al Bo\",10000040,Blue Cross,01/05/2026,surplus",
                "MRN700040,\"48213977,48213911,Al Bo\",10000040,01/05/2026",
                "MRN700040,\"[\"\"48213977\"\",\"\"48213911\"\"],10000040,Blue Cross,01/05/2026"
            })
    void labelsItemsOfMalformedRecordThatHaveShapeOfPublicColumn(String line) throws IOException {
        String file = "mrn,kin,visit,payer,day\n" + generateRows("MRN7000%d,Al Bo,10000001,Blue Cross,01/05/2026\n")
                + line + "\n";
        Dictionary dictionary = MemoryIngest.ingest(
                        "{format: csv, columns: {visit: public, payer: public, day: public}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(List.of("48213977", "48213911", "Blue Cross", "01/05/2026"))
                .filteredOn(text -> !dictionary.findValuesInConstant(text).isEmpty())
                .containsExactly("48213977", "48213911");
    }

    @Test
    void aPublicFieldAfterAStrayQuoteIsNoItem() throws IOException {
        String file = "ssn,name,registered\n" + generateRows("078-05-11%d,Al,2026-01-05\n")
                + "078-05-1199,\"Zelda,2026-03-14\n";

        Dictionary dictionary = MemoryIngest.ingest(
                        "{format: csv, columns: {registered: public}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(dictionary.findValuesInConstant("Zelda")).isNotEmpty();
        assertThat(dictionary.findValuesInConstant("2026-03-14")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # The header, a row, two rows without a line break between them, and their labeled values.
            name,ward,mrn | Oswin Pell,ER,700012%d | Zelda Quill,ER,83719230Tobiah Drevany,ER,83719231 | Zelda Quill;83719230;Tobiah Drevany;83719231
            mrn,ward,name | 700012%d,ER,Oswin Pell | 83719230,ER,Zelda Quill83719231,ER,Tobiah Drevany | Zelda Quill;83719230;Tobiah Drevany;83719231
            name,mrn,ward | Oswin Pell,700012%d,ER | Zelda Quill,83719230,ERTobiah Drevany,83719231,ER | Zelda Quill;83719230;Tobiah Drevany;83719231
            mrn,name,ward | 700012%d,Oswin Pell,12 | 83719230,Zelda Quill,1483719231,Tobiah Drevany,15 | Zelda Quill;83719230;Tobiah Drevany;83719231
            """)
    void valuesOfJoinedRecordsAreLabeled(String header, String row, String line, String values) throws IOException {
        String file = header + "\n" + generateRows(row + "\n") + line + "\n";

        Dictionary dictionary = MemoryIngest.ingest("{format: csv, columns: {ward: public}}", file.getBytes(UTF_8))
                .dictionary();

        assertThat(values.split(";"))
                .noneMatch(value -> dictionary.findValuesInConstant(value).isEmpty());
    }
}
