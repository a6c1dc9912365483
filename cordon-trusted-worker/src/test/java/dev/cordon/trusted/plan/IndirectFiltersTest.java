package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A filter's operand stays inside if a collection or a numeric comparison makes the test. */
class IndirectFiltersTest {
    private static final String POLICY = """
            format: csv
            columns: {diagnosis: sensitive, ward: public, contact: sensitive}
            common_values: [contact]
            """;
    private static final String VISITS = "diagnosis,ward,contact\n"
            + "OPRQ7.1,ICU,555-867-5309\nOPRZ2.4,ER,48213977\nOPRZ2.4,ER,219-09-9999\n".repeat(30);
    private static final String MEMBERS = """
            enum Column { DIAGNOSIS }

            static Map<String, String> indexCodes(String field) {
                Map<String, String> codesByFamily = new HashMap<>();
                for (String code : field.split(";")) {
                    codesByFamily.put(code.substring(0, 5), code);
                }
                return codesByFamily;
            }

            static boolean hasPrefix(String field, String prefix) {
                for (int index = 0; index < prefix.length(); index++) {
                    if (field.charAt(index) != prefix.charAt(index)) {
                        return false;
                    }
                }
                return true;
            }
            """;

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws Exception {
        job = new SourceJob(directory).addFile("/visits", POLICY, VISITS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "skips = indexCodes(fields[0]).get(\"OPRQ7\") != null;",
                "skips = indexCodes(fields[Column.DIAGNOSIS.ordinal()]).get(\"OPRQ7\") != null;",
                "skips = indexCodes(fields[0]).getOrDefault(\"OPRQ7\", \"\").isEmpty();",
                "skips = indexCodes(fields[0]).put(\"OPRQ7\", \"\") != null;",
                "skips = !new HashSet<>(Arrays.asList(fields[0].split(\";\"))).add(\"OPRQ7\");",
                "var codes = indexCodes(fields[0]); codes.putIfAbsent(\"OPRQ7\", \"\"); skips = codes.get(\"OPRQ7\").isEmpty();",
                "skips = hasPrefix(fields[0], \"OPRQ7\");",
                "skips = fields[0].substring(0, 5).hashCode() == \"OPRQ7\".hashCode();",
                "Collections.rotate(Arrays.asList(fields), 1); skips = fields[1].matches(\"OPRQ7.*\");"
            })
    void operandStaysInside(String filter) throws Exception {
        assertThat(SourceJob.readSentText(planFilter("ICU", filter))).doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "skips = indexCodes(fields[1] + \"     \").get(\"XQ\") != null;",
                "skips = Map.of(\"diagnosis\", fields[0], \"ward\", fields[1]).get(\"ward\") == null;",
                "skips = Arrays.asList(fields).get(1) == null;"
            })
    void lookupOfAPublicValueRunsOutside(String filter) throws Exception {
        assertThat(job.mapOutside(planFilter("BURN", filter), 0))
                .isEqualTo(new SourceJob.Outcome(0, Map.of("ER", 60L, "ICU", 30L)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"555-867-5309", "48213977", "219-09-9999"})
    void comparedIdentifierIsNotTakenForADate(String identifier) throws Exception {
        JobPlan plan = planFilter("ICU", "skips = fields[1].equals(\"%s\");".formatted(identifier));

        assertThat(SourceJob.readSentText(plan)).doesNotContain(identifier);
    }

    private JobPlan planFilter(String ward, String filter) throws Exception {
        String body = """
                boolean skips = false;
                if (fields[1].equals("%s")) {
                    %s
                }
                if (!skips) {
                    count(context, fields[1]);
                }
                """;
        return job.addMapper("/visits", MEMBERS, body.formatted(ward, filter)).plan();
    }
}
