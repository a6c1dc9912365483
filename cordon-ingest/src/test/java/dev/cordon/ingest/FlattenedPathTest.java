package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dotted path means every spelling of it. Records are written with single quotes. */
class FlattenedPathTest {
    private static final List<String> SPELLINGS = List.of(
            "'a':{'b':{'c':'%s'}}",
            "'a.b.c':'%s'",
            "'a.b':{'c':['%s']}",
            "'A':{'B.c':'%s'}",
            "'a':'{\\'b\\':{\\'c\\':\\'%s\\'}}'",
            "'a.b.c.0':'%s'",
            "'a[0].b.c[12]':'%s'",
            "'a':{'b':{'c_0':'%s'}}",
            "'a/0/b':{'c':'%s'}",
            "'a__b_0_c':'%s'");

    static Stream<Arguments> listSpellingPairs() {
        return SPELLINGS.stream()
                .limit(4)
                .flatMap(first -> SPELLINGS.stream()
                        .flatMap(second ->
                                Stream.of("sensitive", "public").map(other -> Arguments.of(first, second, other))));
    }

    private static String sanitize(String policy, String records) throws IOException {
        byte[] file = records.replace('\'', '"').getBytes(UTF_8);
        MemoryIngest.IngestedFile ingested = MemoryIngest.ingest(policy, file);
        assertThat(Blocks.readFile(ingested)).isEqualTo(file);
        return String.join("\n", Blocks.readSanitizedRows(ingested));
    }

    @ParameterizedTest
    @MethodSource("listSpellingPairs")
    void everySpellingIsTheLabel(String first, String second, String defaultClass) throws IOException {
        String rows = sanitize(
                "{format: jsonl, label_column: a.b.c, default: %s, columns: {dx: public, note: scan}}"
                        .formatted(defaultClass),
                """
                {%s,'dx':'Sprain','note':'none'}
                {%s,'dx':'Opioid dependence','note':'none'}
                {'dx':'Cough','note':'history of opioid dependence'}
                """.formatted(first.formatted(""), second.formatted("dx")));

        assertThat(rows).contains("Cough").doesNotContainIgnoringCase("opioid");
    }

    @ParameterizedTest
    @MethodSource("listSpellingPairs")
    void everySpellingIsTheSubject(String first, String second, String defaultClass) throws IOException {
        String rows = sanitize(
                "{format: jsonl, subject: a.b.c, default: %s, columns: {a.b.c: sensitive, name: sensitive, note: scan}}"
                        .formatted(defaultClass),
                """
                {%s,'name':'Wu','note':'none'}
                {%s,'name':'Ng','note':'none'}
                {%s,'note':'called Ng'}
                {'note':'called Wu'}
                """.formatted(first.formatted("P7000001"), second.formatted("P7000002"), first.formatted("P7000002")));

        assertThat(rows).contains("called Wu").doesNotContain("Ng");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv, columns: {patient: sensitive}   | ward,patient,patient.name\\nEast,,Okonkwo
            jsonl, columns: {patient: sensitive} | {'ward':'East','patient':null,'patient.name':'Okonkwo'}
            csv, columns: {note: scan, name: sensitive} | ward,note,note.text,name\\nEast,,met Okonkwo,\\nWest,,,Okonkwo
            csv, columns: {patient: sensitive}   | ward,patient,patient[0].name\\nEast,,Okonkwo
            csv, columns: {patient: sensitive}   | ward,patient,patient_0_name\\nEast,,Okonkwo
            csv, columns: {patient: sensitive}   | ward,patient,patient/name\\nEast,,Okonkwo
            csv, columns: {kin.line_1: sensitive} | ward,kin.line_1,kin[2].line_1\\nEast,,Okonkwo
            csv, columns: {'kin[0]': sensitive}  | kin[1],kin[0],kin.0.name\\nEast,,Okonkwo
            jsonl, columns: {patient: sensitive} | {'ward':'East','patient':[],'patient[0].name':'Okonkwo'}
            jsonl, columns: {kin.name: sensitive} | {'ward':'East','kin.name':null,'kin[0]':{'name':'Okonkwo'}}\\n{'ward':'East','x':'Okonkwo'}
            csv, match_words: [kin], columns: {kin: sensitive, note: scan} | ward,kin,kin[0],note\\nEast,,room 4 okonkwo 7,met okonkwo
            csv, label_column: labels            | ward,dx,dx[0].code,labels\\nEast,,Okonkwo,dx
            csv, label_column: labels            | ward,dx,dx.code,labels\\nEast,,Okonkwo,dx
            jsonl, label_column: labels          | {'ward':'East','dx':null,'dx.code':'Okonkwo','labels':'dx'}
            jsonl, label_column: labels, columns: {dx: public} | {'ward':'East','dx':{'code':'Okonkwo'},'dx.code':null,'labels':'dx.code'}
            """)
    void aFlattenedColumnIsCoveredByItsParent(String policy, String file) throws IOException {
        assertThat(sanitize("{default: public, format: " + policy + "}", file.replace("\\n", "\n") + "\n"))
                .contains("East")
                .doesNotContain("Okonkwo");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonl, label_column: labels | {'dx':'Sprain','labels':[]}\\n{'dx':'Opioid','labels.0':'dx'}
            jsonl, label_column: labels | {'dx':'Sprain','labels':[]}\\n{'dx':'Opioid','labels.dx':true}
            jsonl, label_column: labels | {'dx':'Sprain','labels':[]}\\n{'dx':'Opioid','labels[0].field':'dx'}
            jsonl, label_column: labels, columns: {labels.0: sensitive} | {'dx':'Sprain','labels':[]}\\n{'dx':'Opioid','labels.0':'dx'}
            csv, label_column: labels   | dx,x,labels,labels.0,labels.1\\nSprain,,,,\\nOpioid,,,x,dx
            csv, label_column: labels   | dx,labels,labels.dx\\nSprain,,\\nOpioid,,yes
            csv, label_column: labels, optional: [labels] | dx,labels[0]\\nSprain,\\nOpioid,dx
            csv, label_column: meta.labels | dx,meta.labels,meta\\nSprain,,{}\\nOpioid,,'{''labels'':[''dx'']}'
            csv, label_column: meta.labels | dx,meta.labels,meta\\nSprain,,{}\\nOpioid,,Meta(labels=dx)
            csv, label_column: tag, columns: {tag_2: sensitive} | dx,tag,tag_2\\nSprain,,\\nOpioid,,\\nCough,,Opioid
            csv, label_column: tag, columns: {tag_2: public, tag.by: sensitive} | dx,tag,tag_2,tag.by\\nSprain,,x,Ng\\nOpioid,dx,,
            """)
    void aFlattenedLabelIsRead(String policy, String file) throws IOException {
        assertThat(sanitize("{default: public, format: " + policy + "}", file.replace("\\n", "\n") + "\n"))
                .contains("Sprain")
                .doesNotContain("Opioid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"labels.0", "labels[1]"})
    void aColumnThatAFlattenedLabelNamesIsNoLabeledValue(String member) throws IOException {
        String labeled = "{'diagnosis':'Opioid','%s':'diagnosis'}\n".formatted(member);
        String plain = "{'diagnosis':'diagnosis pending','labels':[]}\n";
        // Only a member of the first 1,000 records is a column.
        for (int plainCount : List.of(1, 1_000)) {
            assertThat(sanitize(
                            "{format: jsonl, label_column: labels, columns: {diagnosis: scan}}",
                            plain.repeat(plainCount) + labeled))
                    .contains("diagnosis pending")
                    .doesNotContain("Opioid");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonl, columns: {kin.name: sensitive} | {'kin':'East','kin.name':null}\\n{'kin':'{\\'name\\':\\'Okonkwo\\'}'}\\n{'x':'Okonkwo'}
            jsonl, columns: {kin: public, kin.name: sensitive} | {'kin':'East','kin.name':null}\\n{'kin':'[{\\'name\\':\\'Okonkwo\\'}]'}
            csv, columns: {kin.name: sensitive} | kin,kin.name,x\\nEast,,\\n'{''name'':''Okonkwo''}',,\\nWest,,Okonkwo
            csv, columns: {kin.name: sensitive} | kin,kin.name\\nEast,\\nRow(name=Okonkwo),
            csv, columns: {kin.name: sensitive} | kin,kin.name\\nEast,\\n<name>Okonkwo</name>,
            csv, columns: {kin.name: sensitive}, optional: [kin.name] | x,kin[0]\\n1,East\\n2,{Okonkwo}
            csv, columns: {kin.name: public}, label_column: labels | kin,kin.name,labels\\n{East},,\\n{name=Okonkwo},,kin.name
            """)
    void aTextThatEmbedsALabeledPathIsLabeled(String policy, String file) throws IOException {
        assertThat(sanitize("{default: public, format: " + policy + "}", file.replace("\\n", "\n") + "\n"))
                .contains("East")
                .doesNotContain("Okonkwo");
    }
}
