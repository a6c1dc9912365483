package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text that meets no field, but selects the operand of a filter on a sensitive column, stays inside with that operand. */
class FilterSelectorsTest {
    private static final String MEMBERS = """
            enum Cohort { psychosis, other }

            static String getMode(Configuration settings) { return settings.get("cohort.mode"); }
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (mode.equals(\"psychosis\")) { prefix = \"OPRQ7\"; }",
                "if (mode.toLowerCase().startsWith(\"psych\")) { prefix = \"OPRQ7\"; }",
                "switch (mode) { case \"psychosis\" -> prefix = \"OPRQ7\"; default -> {} }",
                "if (!\"psychosis\".equalsIgnoreCase(mode)) { return; }",
                "if (Pattern.compile(\"psych.*\").matcher(mode).matches()) { prefix = \"OPRQ7\"; }",
                "if (Set.of(\"psychosis\", \"mania\").contains(mode)) { prefix = \"OPRQ7\"; }",
                "if (java.util.stream.Stream.of(\"psychosis\").filter(mode::equals).count() > 0) { prefix = \"OPRQ7\"; }",
                "var prefixes = new HashMap<String, String>(); prefixes.put(\"psychosis\", \"OPRQ7\"); prefix = prefixes.get(mode);",
                "if (Cohort.valueOf(mode) == Cohort.psychosis) { prefix = \"OPRQ7\"; }",
                "prefix = settings.get(\"cohort.prefix.\" + mode);",
                "if ((fields[1].isEmpty() ? \"other\" : mode).equals(\"psychosis\")) { prefix = \"OPRQ7\"; }"
            })
    void selectorStaysInsideOnlyWithASensitiveFilter(String selection) throws IOException {
        assertThat(planFilter(selection, 0)).doesNotContain("psych", "OPRQ7");
        assertThat(planFilter(selection, 1)).contains("psych");
    }

    @Test
    void operandOfAPublicFilterLeavesBesideASensitiveOne() throws IOException {
        assertThat(planFilter("if (fields[1].contains(\"transfer\")) { return; }", 0))
                .contains("transfer")
                .doesNotContain("OPRQ1");
    }

    /** Returns the sent text of a mapper whose filter only a rare row reaches. */
    private String planFilter(String selection, int columnIndex) throws IOException {
        String body = """
                if (fields[1].length() == 4) {
                    String mode = getMode(settings);
                    String prefix = "OPRQ1";
                    %s
                    if (fields[%d].startsWith(prefix)) { return; }
                }
                count(context, fields[1]);
                """;
        return SourceJob.readSentText(new SourceJob(directory)
                .addFile(
                        "/visits",
                        "{format: csv, default: public, columns: {diagnosis: sensitive}}",
                        "diagnosis,ward\n" + "OPRZ2.4,ICU\nOPRZ3.1,ER\n".repeat(30))
                .set("cohort.mode", "psychosis")
                .set("cohort.prefix.psychosis", "OPRQ7")
                .addMapper("/visits", MEMBERS, body.formatted(selection, columnIndex))
                .plan());
    }
}
