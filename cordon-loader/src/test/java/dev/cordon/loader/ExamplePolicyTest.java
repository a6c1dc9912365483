package dev.cordon.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.ingest.policy.PolicyParser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExamplePolicyTest {
    /** Otherwise a patient's dates of birth and death, which are common values, leave in the other tables. */
    @ParameterizedTest
    @CsvSource({"patients, id", "conditions, patient", "encounters, patient", "claims_transactions, patientid"})
    void eachSyntheaTableNamesItsPatient(String table, String expectedSubject) throws IOException {
        assertThat(PolicyParser.read(Path.of("../examples/synthea", table + ".yaml"))
                        .subject())
                .isEqualTo(expectedSubject);
    }
}
