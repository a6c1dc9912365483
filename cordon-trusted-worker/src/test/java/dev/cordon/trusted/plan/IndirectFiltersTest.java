package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.closure.CodeConstants;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            enum Column { DIAGNOSIS, WARD }

            static Map<String, String> indexCodes(String field) {
                Map<String, String> codesByFamily = new HashMap<>();
                for (String code : field.split(";")) {
                    codesByFamily.put(code.substring(0, 5), code);
                }
                return codesByFamily;
            }

            static boolean isListed(String field) {
                return field.matches("OPRQ7.*");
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

    @ParameterizedTest
    @ValueSource(strings = {"296", "042", "250.0", "219-09", "4800"})
    void prefixWithoutLettersStaysInside(String prefix) throws Exception {
        JobPlan plan = planFilter("BURN", "skips = hasPrefix(fields[0], \"%s\");".formatted(prefix));

        assertThat(listSentConstants(plan)).doesNotContain(prefix);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fields[0].charAt(0) == 'Q' && fields[0].charAt(1) == '7' | 81
            fields[0].toCharArray()[3] == 'Q' | 81
            fields[0].getBytes()[4] == '7' | 55
            Integer.parseInt(fields[2].substring(0, 3)) == 219 | 219
            Integer.parseInt(fields[2]) / 100000 == 482 | 482
            Integer.parseInt(fields[2].substring(0, 3)) >= 290 | 290
            """)
    void shortCodeThatIsComparedWithASensitiveColumnStaysInside(String filter, String code) throws Exception {
        assertThat(listSentConstants(planFilter("BURN", "skips = %s;".formatted(filter))))
                .doesNotContain(code);
    }

    /** The first rows make the comparison with a public field, and no row has the ward BURN. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "isListed(fields[1]) || (fields[1].equals(\"BURN\") && isListed(fields[0]))",
                "isListed(fields[1]) || (fields[1].equals(\"BURN\") && isListed(fields[Column.DIAGNOSIS.ordinal()]))",
                "isListed(fields[1]) || (fields[1].equals(\"BURN\") && isListed(diagnosis))",
                "isListed(fields[1]) || (fields[1].equals(\"BURN\") && isListed(line.toString()))",
                "isListed(fields[1].equals(\"BURN\") ? fields[0] : fields[1])",
                "isListed(fields[1].equals(\"BURN\") ? diagnosis : fields[1])",
                "isListed(fields[fields[1].equals(\"BURN\") ? 0 : 1])",
                "isListed(fields[(fields[1].equals(\"BURN\") ? Column.DIAGNOSIS : Column.WARD).ordinal()])"
            })
    void probeClearsNoComparisonThatAnotherPathGivesASensitiveField(String filter) throws Exception {
        String body =
                "String diagnosis = fields[Column.DIAGNOSIS.ordinal()]; if (!(%s)) { count(context, fields[1]); }";
        JobPlan plan = job.addMapper("/visits", MEMBERS, body.formatted(filter)).plan();

        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "settings.getInt(\"weight.\" + fields[0].substring(0, 5), 0) > 0",
                "settings.get(\"weight.\" + fields[0].substring(0, 5), \"\").isEmpty()",
                "settings.getTrimmed(\"weight.\" + fields[Column.DIAGNOSIS.ordinal()], \"\").isEmpty()"
            })
    void familyOfSettingsThatASensitiveFieldNamesStaysInside(String filter) throws Exception {
        job.set("weight.OPRQ7", "3");

        assertThat(SourceJob.readSentText(planFilter("BURN", "skips = %s;".formatted(filter))))
                .doesNotContain("OPRQ7");
    }

    @Test
    void headerOfAnotherTableIsNoOperand() throws Exception {
        String members = MEMBERS + """
                static final List<String> CLAIM_COLUMNS = List.of("patient_id payer denial_code amount".split(" "));
                """;
        String body = """
                if (CLAIM_COLUMNS.size() != fields.length || indexCodes(line.toString()).get(CLAIM_COLUMNS.get(1)) != null) {
                    count(context, fields[1]);
                }
                """;
        JobPlan plan = job.addFile("/stays", "{format: csv, columns: {ward: public}}", "patient_id,ward\nP7001,ER\n")
                .addMapper("/stays", members, body)
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("ER", 1L)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"settings.get(\"rule\")", "\"patient_id,OPRQ7,OPRX3,OPRY5\""})
    void ruleThatNamesAColumnIsNoHeader(String rule) throws Exception {
        String body =
                "if (!fields[1].equals(\"BURN\") || %s.contains(fields[0].substring(1))) { count(context, fields[1]); }";
        JobPlan plan = job.addFile("/stays", "{format: csv, columns: {ward: public}}", "patient_id,ward\nP7001,ER\n")
                .set("rule", "patient_id,OPRQ7,OPRX3,OPRY5")
                .addMapper("/stays", "", body.formatted(rule))
                .plan();

        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
    }

    private static Set<String> listSentConstants(JobPlan plan) throws Exception {
        return CodeConstants.listConstants(
                UntrustedCode.parseFrom(plan.getUntrustedCode().getCode()).getClassesList());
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
