package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's parser reads every stored row correctly, but may put the sensitive field of other rows at a public position. */
class ShiftingParsersTest {
    private static final String CSV_PARSER = """
            static List<String> parseLine(String line) {
                List<String> fields = new ArrayList<>();
                int start = 0;
                for (int index = 0; index <= line.length(); index++) {
                    if (index == line.length() || line.charAt(index) == ',') {
                        String field = line.substring(start, index);
                        if (%s) {
                            fields.add(field);
                        }
                        start = index + 1;
                    }
                }
                %s
                return fields;
            }
            """;

    private static final String JSON_PARSER = """
            static Map<String, String> parseLine(String line) {
                Map<String, String> members = new HashMap<>();
                Matcher member = Pattern.compile("\\"(\\\\w+)\\":\\"([^\\"]*)\\"").matcher(line);
                while (member.find()) {
                    members.put(member.group(1), member.group(2));
                }
                %s
                return members;
            }
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "index > start",
                "!field.isBlank()",
                "!field.equals(\" \")",
                "!field.equals(\"withdrawn\")",
                "field.isEmpty() || field.charAt(0) != '#'",
                "!fields.contains(field)"
            })
    void operandStaysInsideIfTheParserDropsFields(String condition) throws IOException {
        assertOperandStaysInside(planCsv(condition, ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            index > start | if (fields.size() < 4) { throw new IllegalArgumentException(); }
            index > start | while (fields.size() < 5) { fields.add(""); }
            true | if (fields.get(1).isEmpty()) { fields.set(1, fields.get(2)); }
            true | if (fields.get(0).equals("PSYCH")) { Collections.swap(fields, 1, 2); }
            """)
    void operandStaysInsideIfTheParserRepairsARow(String condition, String repair) throws IOException {
        assertOperandStaysInside(planCsv(condition, repair));
    }

    @Test
    void operandLeavesIfTheParserKeepsPositions() throws IOException {
        assertThat(SourceJob.readSentText(planCsv("true", ""))).contains("OPRQ7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | true
            if (!members.containsKey("complaint")) { members.put("complaint", members.get("diagnosis")); } | false
            """)
    void operandStaysInsideIfTheSensitiveMemberReplacesAnAbsentOne(String repair, boolean isSent) throws IOException {
        JobPlan plan = new SourceJob(directory)
                .addFile(
                        "/visits",
                        "{format: jsonl, columns: {complaint: public, diagnosis: sensitive}}",
                        "{\"complaint\":\"fever\",\"diagnosis\":\"OPRZ2.4\"}\n".repeat(30))
                .compileMapper("M0", JSON_PARSER.formatted(repair) + """
                        public static class JsonMapper extends Mapper<LongWritable, Text, Text, Text> {
                            protected void map(LongWritable offset, Text line, Context context) {
                                if (!parseLine(line.toString()).get("complaint").matches("OPRQ7.*")) {
                                    context.getCounter("report", "kept").increment(1);
                                }
                            }
                        }
                        """, "")
                .addLibraryMapper("M0$JsonMapper", "/visits")
                .plan();

        assertThat(SourceJob.readSentText(plan).contains("OPRQ7"))
                .as("%s", plan.getExplanation())
                .isEqualTo(isSent);
    }

    private static void assertOperandStaysInside(JobPlan plan) {
        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
        assertThat(plan.getExplanation().toString()).contains("such a filter and its operands stay inside");
    }

    private JobPlan planCsv(String condition, String repair) throws IOException {
        return new SourceJob(directory)
                .addFile(
                        "/visits",
                        "{format: csv, default: public, columns: {diagnosis: sensitive}}",
                        "ward,complaint,diagnosis,bed,shift\n" + "ICU,fever,OPRZ2.4,B4,night\n".repeat(30))
                .addMapper(
                        "/visits",
                        CSV_PARSER.formatted(condition, repair),
                        "if (!parseLine(line.toString()).get(1).matches(\"OPRQ7.*\")) { count(context, \"kept\"); }")
                .plan();
    }
}
