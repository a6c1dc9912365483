package dev.cordon.ingest;

import static dev.cordon.ingest.Blocks.sanitize;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.DomainProposal;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A field outside its column's declared domain is withheld. */
class DomainTest {
    private static String createPolicy(String format, String domain) {
        return "{format: %s, columns: {id: public, name: sensitive, value: public}, domains: {value: %s}}"
                .formatted(format, domain);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '~', textBlock = """
            number ! -1.5e3 ! 617-555-0123
            number ! "$1,200.50" ! Secret
            date ! 2026-03-14 09:30:15.5+01 ! 219-09-4010
            date ! 14-MAR-26 ! 48213
            date ! 3/14/2026 9:30 AM ! 2026-03-14 Secret
            {pattern: 'F\\d+'} ! f017 ! F017 Secret
            [East, West] ! EAST ! Secret
            """)
    void withholdsOnlyFieldsOutsideTheDomain(String domain, String inside, String outside) throws IOException {
        String file = "id,name,value\n1,Al,%s\n2,Al,%s\n3,Al,\n4,Al,\\N\n".formatted(inside, outside);

        assertThat(sanitize(createPolicy("csv", domain), file))
                .containsExactly("1|#|" + inside, "2|#|#", "3|#|", "4|#|\\N");
    }

    @Test
    void appliesToJsonMembers() throws IOException {
        String file = """
                {"id":1,"name":"Al","value":7}
                {"id":2,"name":"Al","value":"Secret"}
                {"id":3,"name":"Al","value":null}
                """;

        assertThat(sanitize(createPolicy("jsonl", "number"), file)).containsExactly("1|#|7", "2|#|#", "3|#|null");
    }

    @Test
    void contentOfAWithheldFieldChangesNoSanitizedBlock() throws IOException {
        String file = "id,name,value\n1,Al,5\n2,Al,%s\n3,Al,6\n";
        String policy = createPolicy("csv", "number");

        assertThat(Blocks.listSanitizedIds(
                        MemoryIngest.ingest(policy, file.formatted("x").getBytes(UTF_8))))
                .isEqualTo(Blocks.listSanitizedIds(MemoryIngest.ingest(
                        policy, file.formatted("Secret Pell").getBytes(UTF_8))));
    }

    @Test
    void totalRowStaysInside() throws IOException {
        assertThat(sanitize(createPolicy("csv", "number"), "value,name,id\n5,Al,1\nTotal,,17350\n"))
                .containsExactly("5|#|1");
    }

    @Test
    void findsRenamedHeaderInATableOfWords() {
        String policy = "{format: csv, columns: {name: sensitive, ward: public}, domains: {ward: [East, West]}}";

        assertThatThrownBy(() -> sanitize(policy, "name,ward\nLovel,East\nunit,patient\nNorth,Secret\n"))
                .hasMessageContaining("a second header");
    }

    @Test
    void findsSwappedNamesWithoutAnyDomain() {
        String policy = "{format: csv, columns: {name: sensitive, note: scan}}";

        assertThatThrownBy(() -> sanitize(policy, "name,note\nAl,x\r\nnote,name\nx,Bo\n"))
                .hasMessageContaining("a second header");
    }

    @Test
    void tellsAFirstRecordOfWordsFromAHeaderBelowATitle() throws IOException {
        String policy = "{format: csv, columns: {ward: public}%s}";
        String file = "name,ward,result\nZed Moor,ICU,negative\nAl,ER,1.5\nBo,ER,2.5\n";

        assertThatThrownBy(() -> sanitize(policy.formatted(""), file)).hasMessageContaining("title_rows");
        assertThat(sanitize(policy.formatted(", domains: {ward: [ER, ICU]}"), file))
                .hasSize(3);
        // The line could also be the header of a second export, after an empty one.
        String listed = "{format: csv, columns: {name: sensitive, ward: public}%s}";
        assertThatThrownBy(() -> sanitize(listed.formatted(""), file)).hasMessageContaining("single_header");
        assertThat(sanitize(listed.formatted(", single_header: true"), file)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"integer", "[01, 02]", "{pattern: '('}", "{regex: 'a'}", "number, other: date"})
    void refusesInvalidDeclarations(String domain) {
        assertThatThrownBy(() -> PolicyParser.parse(createPolicy("csv", domain)))
                .hasMessageStartingWith("the domain of column '");
    }

    @Test
    void proposesDomainsWithoutValues() throws IOException {
        byte[] file = "Id,day,charge,name,spare\nE001,2026-03-14,\\N,Al,\nE1002,,2.50,Bo,\n".getBytes(UTF_8);
        TableReader reader =
                new TableReader(new ByteArrayInputStream(file), PolicyParser.parse("format: csv"), UTF_8, 1 << 10);

        assertThat(DomainProposal.proposeDomains(Objects.requireNonNull(reader.readBatch())))
                .isEqualTo(Map.of("id", "{pattern: '[A-Z]+[-_]?\\d+'}", "day", "date", "charge", "number"));
    }
}
