package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.closure.CodeConstants;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.UntrustedCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operand stays inside although it resembles a text that may leave. {@code isRare} is false in every row. */
class OperandExemptionsTest {
    private static final String STRING_UTILS = "org.apache.commons.lang3.StringUtils";

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws IOException {
        job = new SourceJob(directory)
                .addFile(
                        "/visits",
                        "{format: csv, default: public, columns: {visit_id: sensitive, diagnosis: sensitive, hiv_status: sensitive}}",
                        "visit_id,ward,complaint,diagnosis,opioid_dose,suicide,hiv_status\n"
                                + "V900001,ICU,overdose,OPRZ2.4,1,0,QX\nV900002,ER,fever,OPRZ3.1,2,0,QY\n".repeat(30));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            StringUtils.contains(fields[3], "opioid") | opioid
            StringUtils.startsWithAny(fields[3], "opioid") | opioid
            fields[3].lastIndexOf("suicide") >= 0 | suicide
            line.toString().lastIndexOf("opioid") >= 0 | opioid
            List.of(fields[3].split(" ")).contains("opioid") | opioid
            fields[6].startsWith("hiv") | hiv
            fields[3].lastIndexOf("overdose") >= 0 | overdose
            StringUtils.startsWithAny(fields[3], "42") | 42
            Integer.parseInt(fields[3]) == 42 | 42
            Integer.parseInt(fields[3].substring(0, 2)) >= 37 | 37
            new java.math.BigDecimal(fields[3]).intValue() < 65 | 65
            Integer.parseInt(fields[3]) % 100 == 42 | 42
            Character.getNumericValue(fields[3].charAt(0)) == 15 | 15
            fields[3].charAt(0) >= 'Z' | 90
            List.of(fields[3].split(" ")).contains("suicide") | suicide
            fields[3].lastIndexOf("hiv_status") >= 0 | hiv_status
            List.of(fields[3].split(" ")).contains("42") | 42
            Integer.parseInt(fields[fields[1].length() - 1]) == 42 | 42
            Integer.parseInt(fields[fields[1].length() - 1]) >= 290 | 290
            Long.parseLong(fields[fields[1].length() - 1]) == 2500 | 2500
            fields[fields[1].length() - 1].charAt(0) == 'F' | 70
            fields[fields[1].length() - 1].lastIndexOf("42") >= 0 | 42
            "visit_id psychosis mania opioid".lastIndexOf(fields[3]) >= 0 | visit_id psychosis mania opioid
            """)
    void operandOfASensitiveFieldStaysInside(String condition, String operand) throws IOException {
        JobPlan plan = planMapper("", "if (isRare && " + condition + ") { return; }");
        UntrustedCode code = UntrustedCode.parseFrom(plan.getUntrustedCode().getCode());

        assertThat(CodeConstants.listConstants(code.getClassesList())).doesNotContain(operand);
        assertThat(plan.getExplanation().toString()).contains("such a filter and its operands stay inside");
    }

    /** No alias or trap can replace such an operand. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Integer.parseInt(fields[%d]) == 3",
                "Integer.parseInt(fields[%d]) > 0",
                "Long.parseLong(fields[%d]) == 1",
                "Double.parseDouble(fields[%d]) < 1",
                "Integer.parseInt(fields[%d]) - 42 == 0",
                "new java.math.BigDecimal(fields[%d]).signum() == 0"
            })
    void mapperThatComparesASensitiveNumberWithASmallOneStaysInside(String condition, @TempDir Path directory)
            throws IOException {
        for (int columnIndex : List.of(6, 4)) {
            createJob(directory);
            JobPlan plan = planMapper("", "if (isRare && " + condition.formatted(columnIndex) + ") { return; }");

            assertThat(plan.hasUntrustedCode()).as("column %d", columnIndex).isEqualTo(columnIndex == 4);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fields[0].equals(\"visit_id\")",
                "line.toString().startsWith(\"visit\")",
                "fields[4].equals(\"opioid_dose\")",
                "Integer.parseInt(fields[4]) == 42"
            })
    void testForTheHeaderOrOfAPublicFieldLeaves(String condition) throws Exception {
        assertThat(job.mapOutside(planMapper("", "if (" + condition + ") { return; }"), 0)
                        .counts())
                .containsEntry("ICU", 30L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "var tokens = new StringTokenizer(text, \",\"); tokens.nextToken(); if (isRare) { tokens.nextToken(); }"
                        + " tokens.nextToken(); field = tokens.nextToken();",
                "var tokens = new StringTokenizer(text, \",\"); tokens.nextToken(); tokens.nextToken();"
                        + " field = tokens.nextToken();",
                "var parts = List.of(fields[2], fields[3]).iterator(); if (isRare) { parts.next(); } field = parts.next();",
                "field = StringUtils.split(text, ',')[2];"
            })
    void operandStaysInsideIfAnEmptyOrSkippedFieldShiftsTheSensitiveOne(String statements) throws IOException {
        JobPlan plan = planMapper(
                "",
                "String text = line.toString(); String field; " + statements
                        + " if (field.matches(\"OPRQ7.*\")) { return; }");

        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
        assertThat(plan.getExplanation().toString()).contains("such a filter and its operands stay inside");
    }

    @ParameterizedTest
    @CsvSource({"3, false", "2, true"})
    void familyOfSettingsLeavesOnlyIfAPublicFieldNamesIt(int columnIndex, boolean isSent) throws IOException {
        job.set("weight.schizoaffective", "3");
        JobPlan plan = planMapper(
                "",
                "if (isRare && settings.getInt(\"weight.\" + fields[%d], 1) > 1) { return; }".formatted(columnIndex));

        assertThat(SourceJob.readSentText(plan).contains("schizoaffective")).isEqualTo(isSent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (isRare) { emit(context, \"OPRQ7\"); } emit(context, fields[3]);",
                "if (isRare) { context.write(new Text(\"OPRQ7\"), line); } context.write(new Text(fields[3]), new Text());",
                "emit(context, isRare ? \"OPRQ7\" : fields[3]);",
                "if (isRare) { emit(context, \"OPRQ7|\" + fields[1]); } emit(context, fields[3] + \"|\" + fields[1]);",
                "emit(context, (isRare ? \"OPRQ7\" : fields[3]) + \"|\" + fields[1]);",
                "emit(context, String.join(\"|\", isRare ? \"OPRQ7\" : fields[3], fields[1]));",
                "for (String code : List.of(\"OPRQ7\", fields[3])) { emit(context, code); }",
                "if (isRare) { emit(context, settings.get(\"watched\")); } emit(context, fields[3]);"
            })
    void keyThatTheShuffleComparesWithASensitiveFieldStaysInside(String statements) throws IOException {
        job.set("watched", "OPRQ7");

        assertThat(SourceJob.readSentText(planKeys(statements))).doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "emit(context, \"OPRQ7|\" + fields[3]);",
                "emit(context, (isRare ? \"OPRQ7\" : \"other\") + \"|\" + fields[3]);",
                "emit(context, String.join(\"|\", \"OPRQ7\", fields[3]));",
                "emit(context, new StringBuilder(\"OPRQ7\").append(fields[3]).toString());",
                "emit(context, \"OPRQ7\"); emit(context, fields[1]);"
            })
    void labelOfAFieldOrKeyBesidePublicKeysLeaves(String statements) throws IOException {
        assertThat(SourceJob.readSentText(planKeys(statements))).contains("OPRQ7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ward.equals("PSYCH") && tree.at("/resource/diagnosis").asText().startsWith("OPRQ7") | ',"diagnosis":"OPRZ24"' | false
            ward.equals("ICU") && tree.at("/resource/diagnosis").asText().startsWith("OPRQ7") | ',"diagnosis":"OPRZ24"' | false
            tree.path("late").asText().startsWith("OPRQ7") | '' | false
            tree.path("resource").path("late").asText().startsWith("OPRQ7") | '' | false
            ward.startsWith("OPRQ7") | '' | true
            """)
    void operandOfAnUnlistedMemberStaysInside(String condition, String otherMembers, boolean isSent)
            throws IOException {
        String members = """
                public static class TreeMapper extends Mapper<LongWritable, Text, Text, Text> {
                    static final com.fasterxml.jackson.databind.ObjectMapper JSON =
                            new com.fasterxml.jackson.databind.ObjectMapper();

                    protected void map(LongWritable offset, Text line, Context context) throws IOException {
                        var tree = JSON.readTree(line.toString());
                        String ward = tree.path("resource").path("ward").asText();
                        if (!(%s)) {
                            context.getCounter("report", ward).increment(1);
                        }
                    }
                }
                """.formatted(condition);
        String record = "{\"resource\":{\"ward\":\"%s\"" + otherMembers + "}}\n";
        JobPlan plan = job.addFile(
                        "/events",
                        "{format: jsonl, columns: {resource.ward: public}}",
                        (record.formatted("ICU") + record.formatted("ER")).repeat(30))
                .compileMapper("M0", members, "")
                .addLibraryMapper("M0$TreeMapper", "/events")
                .plan();

        assertThat(SourceJob.readSentText(plan).contains("OPRQ7")).isEqualTo(isSent);
    }

    @Test
    void watchListThatSetupEmitsStaysInside() throws IOException {
        String members = """
                protected void setup(Context context) throws IOException, InterruptedException {
                    context.write(new Text("OPRQ7"), new Text());
                }
                """;

        assertThat(SourceJob.readSentText(planMapper(members, "context.write(new Text(fields[3]), new Text());")))
                .doesNotContain("OPRQ7");
    }

    private JobPlan planKeys(String statements) throws IOException {
        String members = """
                final Text key = new Text();

                void emit(Context context, String text) throws IOException, InterruptedException {
                    key.set(text);
                    context.write(key, new Text());
                }
                """;
        return planMapper(members, statements);
    }

    private JobPlan planMapper(String members, String statements) throws IOException {
        String body = "boolean isRare = fields[1].length() == 4;\n%s\ncount(context, fields[1]);"
                .formatted(statements.replace("StringUtils", STRING_UTILS));
        if (statements.contains("StringUtils")) {
            // A job gets those of Hadoop's libraries that its jar refers to.
            job.addJar(job.compileSource("Uses", "class Uses { Object utility = new " + STRING_UTILS + "(); }"));
        }
        return job.addMapper("/visits", members, body).plan();
    }
}
