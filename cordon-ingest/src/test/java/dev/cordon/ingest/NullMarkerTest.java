package dev.cordon.ingest;

import static dev.cordon.ingest.Blocks.sanitize;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What export tools write for a missing value is no labeled value, subject or label. */
class NullMarkerTest {
    private static final String POLICY = """
            format: csv
            header: false
            subject: mrn
            label_column: labels
            columns: {mrn: sensitive, name: sensitive, ward: public, note: scan, labels: sensitive}
            """;

    @ParameterizedTest
    @ValueSource(strings = {"\\N", "null", "NULL", "NULL  ", "\0", "", "\"\""})
    void markerWithholdsNothingAndJoinsNoRecords(String marker) throws IOException {
        String file = """
                @,Ng,East,fine,@
                @,@,@,Ng saw an N,@
                70011,@,West,@,ward
                70012,@,East,cut short
                """.replace("@", marker);
        MemoryIngest.IngestedFile ingested = MemoryIngest.ingest(POLICY + "delimiter: ','", file.getBytes(UTF_8));

        assertThat(Blocks.readSanitizedRows(ingested))
                .containsExactly("#|#|East|fine|#", "#|#|" + marker + "|Ng saw an N|#", "#|#|#|" + marker + "|#");
        assertThat(ingested.dictionary().findValuesInConstant("null")).isEmpty();
    }

    @Test
    void surnameNullIsLabeled() throws IOException {
        String file = "70011,%s,East,fine,\n70012,Al,East,met Mr Null,\n";

        assertThat(sanitize(POLICY, file.formatted("Null"))).endsWith("#|#|East|#|#");
        assertThat(sanitize(POLICY, file.formatted("\"NULL\""))).noneMatch(row -> row.contains("Null"));
        assertThat(sanitize(POLICY + "null_markers: []", file.formatted("NULL")))
                .endsWith("#|#|East|#|#");
    }

    @ParameterizedTest
    @ValueSource(strings = {"70011,NULL,East,fine,", "70011,null,East,fine,", "70011,NULL,East", "70011,Al,NULL,,ward"})
    void labeledWordNullWithholdsTheTextsThatContainIt(String record) throws IOException {
        String file = "70012,Al,East,met Mr Null,\n70013,Bo,Mr NULL,Null,\n70014,Cy,NULL,null,\n";

        assertThat(sanitize(POLICY, file + record + "\n")).startsWith("#|#|East|#|#", "#|#|#|#|#", "#|#|NULL|null|#");
        assertThat(sanitize(POLICY, file)).startsWith("#|#|East|met Mr Null|#", "#|#|Mr NULL|Null|#");
    }

    @Test
    void nulWithinAFieldStillRefusesTheFile() {
        assertThatThrownBy(() -> MemoryIngest.ingest(POLICY, "1,,,,\n".getBytes(UTF_16LE)))
                .hasMessageContaining("NUL");
    }

    @Test
    void jsonFileMayOmitAColumnUnlessAnotherMemberCouldBeIt() throws IOException {
        String policy =
                "{format: jsonl, default: public, subject: mrn, columns: {mrn: sensitive, name: sensitive, beds: public}}";

        assertThat(sanitize(policy, "{\"mrn\":70011,\"beds\":3}\n")).containsExactly("#|#|3");
        assertThatThrownBy(() -> sanitize(policy, "{\"mrn\":70011,\"surname\":\"Secret\",\"beds\":3}\n"))
                .hasMessageContaining("[name]");
        assertThatThrownBy(() -> sanitize(policy, "{\"beds\":3}\n")).hasMessageContaining("[mrn]");
    }
}
