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

/** A dotted path means every spelling of it. Records are written with single quotes. */
class FlattenedPathTest {
    private static final List<String> SPELLINGS = List.of(
            "'a':{'b':{'c':'%s'}}",
            "'a.b.c':'%s'", "'a.b':{'c':['%s']}", "'A':{'B.c':'%s'}", "'a':'{\\'b\\':{\\'c\\':\\'%s\\'}}'");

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
            csv, label_column: labels            | ward,dx,dx.code,labels\\nEast,,Okonkwo,dx
            jsonl, label_column: labels          | {'ward':'East','dx':null,'dx.code':'Okonkwo','labels':'dx'}
            jsonl, label_column: labels, columns: {dx: public} | {'ward':'East','dx':{'code':'Okonkwo'},'dx.code':null,'labels':'dx.code'}
            """)
    void aFlattenedColumnIsCoveredByItsParent(String policy, String file) throws IOException {
        assertThat(sanitize("{default: public, format: " + policy + "}", file.replace("\\n", "\n") + "\n"))
                .contains("East")
                .doesNotContain("Okonkwo");
    }
}
