package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A constant that meets no sensitive column leaves, and the same constant stays inside if it may meet one. */
class FilterPrecisionTest {
    private static final String TEXT_WRITER = "static void replaceText(Text buffer, String text) { buffer.set(text); }";
    private static final String PARSER = """
            static List<String> parseLine(String line) {
                List<String> fields = new ArrayList<>();
                StringBuilder field = new StringBuilder();
                boolean isQuoted = false;
                for (int index = 0; index < line.length(); index++) {
                    char character = line.charAt(index);
                    if (character == '"') {
                        isQuoted = !isQuoted;
                    } else if (character == ',' && !isQuoted) {
                        fields.add(field.toString());
                        field.setLength(0);
                    } else {
                        field.append(character);
                    }
                }
                fields.add(field.toString());
                return fields;
            }
            """;

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws Exception {
        job = new SourceJob(directory)
                .addFile(
                        "/visits",
                        "{format: csv, default: public, columns: {diagnosis: sensitive}}",
                        "diagnosis,ward,charge\n" + "OPRZ2.4,ICU,12.25\nOPRZ3.1,ER,7.50\n".repeat(30));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "parseLine(line.toString()).toArray(new String[0])",
                "parseLine(line.toString()).toArray(String[]::new)",
                "Arrays.copyOf(fields, 3)",
                "Arrays.copyOfRange(fields, 0, fields.length)",
                "Arrays.stream(fields).map(String::trim).toArray(String[]::new)"
            })
    void filterOnAPublicElementOfACopiedArrayLeaves(String array) throws Exception {
        String body = "String[] parts = %s; if (!parts[1].equals(\"cancelled\")) { count(context, fields[1]); }";
        JobPlan plan = job.addMapper("/visits", PARSER, body.formatted(array)).plan();

        assertThat(job.mapOutside(plan, 0).counts()).containsEntry("ICU", 30L);
    }

    @Test
    void quoteThatAParserMayAppendIsNoOperandOfAParsedNumber() throws Exception {
        String parser = PARSER.replace("isQuoted = !isQuoted;", "isQuoted = !isQuoted; field.append('\"');");
        String body = "if (Double.parseDouble(parseLine(line.toString()).get(2)) > 10) { count(context, \"high\"); }";

        assertThat(job.mapOutside(job.addMapper("/visits", parser, body).plan(), 0)
                        .counts())
                .containsEntry("high", 30L);
    }

    /** No row has the ward BURN. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "field = parts[0];",
                "field = parts[fields[1].length() / 4 ^ 1];",
                "field = fields[1].equals(\"BURN\") ? parts[0] : parts[1];",
                "if (fields[1].equals(\"BURN\")) { parts[1] = parts[0]; } field = parts[1];",
                "field = Arrays.copyOfRange(parts, fields[1].length() / 4 ^ 1, 3)[0];",
                "field = Arrays.stream(parts).skip(fields[1].length() / 4 ^ 1).toArray(String[]::new)[0];",
                "field = Stream.of(parts[1], parts[0]).filter(part -> part != null).toArray(String[]::new)[0];",
                "var list = new ArrayList<>(List.of(parts[1], parts[0])); list.removeIf(Objects::isNull);"
                        + " field = list.toArray(new String[0])[0];"
            })
    void operandStaysInsideIfTheElementMayBeSensitive(String statements) throws Exception {
        String body = """
                String[] parts = Arrays.copyOf(fields, 3);
                String field;
                %s
                if (!field.matches("OPRQ7.*")) {
                    count(context, fields[1]);
                }
                """.formatted(statements.replace("Stream.of", "java.util.stream.Stream.of"));

        assertThat(SourceJob.readSentText(job.addMapper("/visits", "", body).plan()))
                .doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "skips = hasCode(ward.split(\";\")) || (isRare && hasCode(code.split(\";\")));",
                "skips = hasCode(ward) || (isRare && hasCode(code));",
                "skips = hasCode(List.of(ward)) || (isRare && hasCode(List.of(code)));",
                "Predicate<String[]> test = codes -> codes[0].matches(\"OPRQ7.*\");"
                        + " skips = test.test(ward.split(\";\")) || (isRare && test.test(code.split(\";\")));",
                "var codes = new ArrayList<String>(); if (!isRare) { codes.add(ward); } codes.add(code);"
                        + " skips = hasCode(codes);",
                "var codes = new ArrayList<>(List.of(ward, code)); if (isRare) { codes.remove(0); }"
                        + " skips = hasCode(codes.toArray(new String[0]));",
                "var codes = new LinkedList<>(List.of(ward, code)); if (isRare) { codes.poll(); } skips = hasCode(codes);",
                "String[] codes = new String[1]; System.arraycopy(fields, isRare ? 0 : 1, codes, 0, 1);"
                        + " skips = hasCode(codes);",
                "String[] codes = Arrays.copyOfRange(fields, 1, 2); if (isRare) { Arrays.fill(codes, code); }"
                        + " skips = hasCode(codes);",
                "for (int index = 1; index >= (isRare ? 0 : 1); index--) {"
                        + " skips = hasCode(Arrays.copyOfRange(fields, index, 2)); }",
                "if (isRare) { String[][] table = new String[2][2]; table[0][0] = code; skips = hasCode(table[0]); }",
                "if (isRare) { var text = new StringWriter(); new PrintWriter(text).print(code);"
                        + " skips = hasCode(text.toString()); }",
                "try { if (isRare) { throw new IllegalStateException(code); } } catch (IllegalStateException e) {"
                        + " skips = hasCode(e.getMessage()); }",
                "if (isRare) { line.set(\",\" + code); skips = hasCode(line.toString().split(\",\")[1]); }"
            })
    void operandStaysInsideIfARareRowMovesTheSensitiveField(String statements, @TempDir Path directory)
            throws Exception {
        String members = PARSER + """
                static boolean hasCode(String... codes) {
                    return codes[0].matches("OPRQ7.*");
                }

                static boolean hasCode(List<String> codes) {
                    return codes.get(0).matches("OPRQ7.*");
                }
                """;
        String body = """
                String code = %s;
                String ward = fields[1];
                boolean isRare = ward.length() == 4;
                boolean skips = false;
                %s
                if (!skips) {
                    count(context, ward);
                }
                """;
        for (String code : List.of("fields[0]", "parseLine(line.toString()).get(0)")) {
            createJob(directory);
            JobPlan plan = job.addMapper("/visits", members, body.formatted(code, statements))
                    .plan();

            assertThat(SourceJob.readSentText(plan)).as(code).doesNotContain("OPRQ7");
        }
    }

    @Test
    void totalInTheMapperLeaves() throws Exception {
        String members = """
                final Map<String, Long> totals = new HashMap<>();
                int valueIndex;

                protected void setup(Context context) {
                    valueIndex = context.getConfiguration().getInt("value.index", 0);
                }

                protected void cleanup(Context context) throws IOException, InterruptedException {
                    context.write(new Text("totals"), new Text(totals.toString()));
                }
                """;
        JobPlan plan = job.set("value.index", "2")
                .addMapper(
                        "/visits",
                        members,
                        "totals.merge(fields[1], (long) Double.parseDouble(fields[valueIndex]), Long::sum);")
                .plan();

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "line.set(fields[0]); context.write(new Text(fields[1]), line);",
                "for (String word : fields[1].split(\" \")) { line.set(word); context.write(line, new Text()); }",
                "replaceText(line, fields[1]); context.write(line, new Text());"
            })
    void filterOnAPublicColumnLeavesIfTheInputTextIsReusedAfterwards(String statements) throws Exception {
        String body = "if (!fields[1].matches(\"XQ.*\")) { %s }".formatted(statements);

        assertThat(SourceJob.readSentText(
                        job.addMapper("/visits", TEXT_WRITER, body).plan()))
                .contains("XQ.*");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (isRare) { replaceText(line, code); } %s",
                "for (int pass = 0; pass < 2; pass++) { %s if (isRare) { line.set(code); } }",
                "for (int pass = 0; pass < 2; pass++) { %s for (String field : fields) { if (isRare) { replaceText(line, code); } } }",
                "java.util.function.BiConsumer<Text, String> writer = M0::replaceText;"
                        + " if (isRare) { writer.accept(line, code); } %s replaceText(line, code);"
            })
    void operandStaysInsideIfItsFilterMayFollowAWriteToTheInputText(String statements) throws Exception {
        String body = "boolean isRare = fields[1].length() == 4; String code = \",\" + fields[0];"
                + statements.formatted("if (line.toString().split(\",\")[1].matches(\"OPRQ7.*\")) { return; }");
        JobPlan plan = job.addMapper("M0", "/visits", TEXT_WRITER, body).plan();

        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
        assertThat(plan.getExplanation().toString()).contains("the mapper may filter on a sensitive column");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Math.round(Double.parseDouble(parts[0]) * 100)",
                "(Long.parseLong(parts[0]) + 50) / 100",
                "Long.parseLong(parts[0]) + 250",
                "250 + Integer.parseInt(parts[0])",
                "(long) Math.floor(Math.abs(Double.parseDouble(parts[0])) * 1000 + 0.5)",
                "new java.math.BigDecimal(parts[0]).multiply(java.math.BigDecimal.valueOf(100)).longValue()"
            })
    void factorOfASumIsNoOperand(String addend) throws Exception {
        JobPlan plan = planSum("fields[2] + \",\" + fields[0]", addend);

        assertThat(SourceJob.parseSentCode(plan).getReducerDecomposed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Math.round(Double.parseDouble(parts[1]) - 48213) == 0 ? 1 : 0",
                "Math.max(0, 1 - Math.abs(Long.parseLong(parts[1]) - 48213))",
                "Math.abs(Long.parseLong(parts[1]) - 48213)",
                "Long.parseLong(parts[1]) - 48213",
                "Long.parseLong(parts[1]) + -48213",
                "-Long.parseLong(parts[1]) + 48213",
                "Long.valueOf(parts[1]).equals(48213L) ? 1 : 0",
                "new java.math.BigDecimal(parts[1]).compareTo(java.math.BigDecimal.valueOf(48213)) == 0 ? 1 : 0"
            })
    void numberThatIsComparedAfterAConversionStaysInside(String addend) throws Exception {
        JobPlan plan = planSum("fields[2] + \",\" + fields[0]", addend);

        assertThat(plan.getExplanation().toString()).contains("the reducer may filter on a sensitive column");
        assertThat(plan.hasUntrustedCode()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"visit.ward", "visit.getWard()", "visit.ward.trim()"})
    void filterOnAPublicMemberOfABeanLeaves(String member) throws Exception {
        assertThat(job.mapOutside(planBeanFilter(member), 0).counts()).containsOnlyKeys("ICU");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "visit.code",
                "visit.code.substring(0, 5)",
                "visit.ward.equals(\"ICU\") ? visit.ward : visit.code",
                "visit.ward.equals(\"ICU\") ? visit.getWard() : visit.getCode()",
                "(visit.ward.equals(\"ICU\") ? \"\" : visit.getCode())",
                "visit.ward.equals(\"ICU\") ? visit.ward : (visit.ward = visit.code)"
            })
    void operandStaysInsideIfTheMemberMayBeSensitive(String member) throws Exception {
        assertThat(SourceJob.readSentText(planBeanFilter(member))).doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tree.at(\"/site/units/0/ward\").asText()", "tree.path(\"ward\").asText()"})
    void filterOnAPublicNestedMemberLeaves(String member) throws Exception {
        assertThat(job.mapOutside(planNestedFilter(member), 0).counts()).containsOnlyKeys("ICU");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tree.at(\"/patient/ward\").asText()",
                "tree.path(\"patient\").path(\"ward\").asText()",
                "tree.has(\"site\") ? \"\" : tree.at(\"/patient/ward\").asText()",
                "JSON.readValue(line.toString(), Visit.class).patient.ward",
                "tree.has(\"site\") ? \"\" : JSON.readValue(line.toString(), Visit.class).patient.ward"
            })
    void operandStaysInsideIfANestedMemberMayBeSensitive(String member) throws Exception {
        assertThat(SourceJob.readSentText(planNestedFilter(member))).doesNotContain("OPRQ7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tree.at(\"/patient/OPRQ7\").isMissingNode()",
                "tree.at(\"/patient/OPRQ7/0\").asText().isEmpty()",
                "tree.path(\"patient\").has(\"OPRQ7\")",
                "tree.path(\"patient\").get(\"OPRQ7\") == null",
                "tree.path(\"patient\").findValue(\"OPRQ7\") == null",
                "tree.path(\"patient\").toString().contains(\"OPRQ7\")",
                "tree.at(\"/patient/ward\").asText().startsWith(\"OPRQ7\")",
                "tree.at(\"/patient/ward\").asText().equals(\"/OPRQ7/1\")",
                "tree.at(\"/patient/unlisted\").asText().equals(\"OPRQ7\")",
                "tree.at(\"/site/absent\").asText(tree.at(\"/patient/ward\").asText()).equals(\"OPRQ7\")",
                "tree.at(\"/patient/ward\").asText().equals(tree.at(\"/site/absent\").asText(\"OPRQ7\"))",
                "!tree.has(\"site\") && tree.at(\"/patient/OPRQ7\").isMissingNode()"
            })
    void operandOfATestOnASensitiveObjectStaysInside(String condition) throws Exception {
        assertThat(SourceJob.readSentText(planNestedCondition(condition))).doesNotContain("OPRQ7");
    }

    private JobPlan planNestedFilter(String member) throws Exception {
        return planNestedCondition("!\"OPRQ7\".equals(" + member + ")");
    }

    private JobPlan planNestedCondition(String condition) throws Exception {
        String members = """
                @com.fasterxml.jackson.annotation.JsonIgnoreProperties(ignoreUnknown = true)
                public static class Visit {
                    public Patient patient;
                }

                @com.fasterxml.jackson.annotation.JsonIgnoreProperties(ignoreUnknown = true)
                public static class Patient {
                    public String ward;
                }

                public static class TreeMapper extends Mapper<LongWritable, Text, Text, Text> {
                    static final com.fasterxml.jackson.databind.ObjectMapper JSON =
                            new com.fasterxml.jackson.databind.ObjectMapper();

                    protected void map(LongWritable offset, Text line, Context context) throws IOException {
                        var tree = JSON.readTree(line.getBytes(), 0, line.getLength());
                        if (%s) {
                            context.getCounter("report", tree.at("/site/units/0/ward").asText()).increment(1);
                        }
                    }
                }
                """.formatted(condition);
        String record = "{'patient':{'ward':'OPRZ2.4'},'ward':'ICU','site':{'units':[{'ward':'ICU'}]}}\n";
        return job.addFile(
                        "/events",
                        "{format: jsonl, columns: {patient.ward: sensitive, ward: public, site: public}}",
                        record.replace('\'', '"').repeat(30))
                .compileMapper("M0", members, "")
                .addLibraryMapper("M0$TreeMapper", "/events")
                .plan();
    }

    private JobPlan planBeanFilter(String member) throws Exception {
        String members = """
                public static class Visit {
                    @com.fasterxml.jackson.annotation.JsonProperty("diagnosis")
                    public String code;
                    public String ward;

                    String getCode() {
                        return code;
                    }

                    public String getWard() {
                        return ward;
                    }
                }

                public static class BeanMapper extends Mapper<LongWritable, Text, Text, Text> {
                    static final com.fasterxml.jackson.databind.ObjectMapper JSON =
                            new com.fasterxml.jackson.databind.ObjectMapper();

                    protected void map(LongWritable offset, Text line, Context context) throws IOException {
                        Visit visit = JSON.readValue(line.toString(), Visit.class);
                        if (!"OPRQ7".equals(%s)) {
                            context.getCounter("report", visit.ward).increment(1);
                        }
                    }
                }
                """.formatted(member);
        return job.addFile(
                        "/events",
                        "{format: jsonl, columns: {diagnosis: sensitive, ward: public}}",
                        "{\"diagnosis\":\"OPRZ2.4\",\"ward\":\"ICU\"}\n".repeat(30))
                .compileMapper("M0", members, "")
                .addLibraryMapper("M0$BeanMapper", "/events")
                .plan();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "value.set(fields[0].isEmpty() ? \"HIV\" : fields[0]);",
                "value.set((fields[0].isEmpty() ? \"HIV\" : fields[0]) + \",\" + fields[2]);",
                "value.set(\"V,\" + (fields[0].isEmpty() ? \"HIV\" : fields[0]));",
                "value.set(fields[0].isEmpty() ? \"HIV,\" + fields[2] : fields[0] + \",\" + fields[2]);",
                "var text = new StringBuilder(); if (fields[0].isEmpty()) { text.append(\"HIV\"); } else { text.append(fields[0]); }"
                        + " value.set(text.toString());",
                "value.set(fields[0].isEmpty() ? \"HIV,\" + fields[1] : fields[0] + \",coded\");",
                "value.set(fields[0] + \",HIV\");",
                "value.set(Objects.requireNonNullElse(fields[0], \"HIV\"));",
                "if (fields[0].isEmpty()) { fields[0] = \"HIV\"; } value.set(fields[0]);",
                "if (fields[0].isEmpty()) { value.set(\"HIV\"); } else { value.set(fields[0]); }",
                "if (fields[0].isEmpty()) { context.write(new Text(), new Text(\"HIV\")); return; } value.set(fields[0]);"
            })
    void operandStaysInsideIfTheMapperEmitsIt(String statements) throws Exception {
        assertOperandStaysInside(statements);
    }

    @Test
    void operandStaysInsideIfAnotherMapperEmitsIt() throws Exception {
        job.addFile("/wards", "{format: csv, default: public}", "name,beds\n" + "north,12\n".repeat(30))
                .addMapper("WardMapper", "/wards", "", "context.write(new Text(fields[0]), new Text(\"HIV\"));");

        assertOperandStaysInside("value.set(fields[0]);");
    }

    @Test
    void joinTagLeavesIfTheValuesHoldOnlyPublicFields() throws Exception {
        JobPlan plan = planSum("\"STAY,\" + fields[1]", "parts[0].equals(\"STAY\") ? 1 : 0");

        assertThat(SourceJob.parseSentCode(plan).getReducerDecomposed()).isTrue();
    }

    private void assertOperandStaysInside(String statements) throws Exception {
        JobPlan plan = planReducer(
                "Text value = new Text(); %s context.write(new Text(fields[1]), value);".formatted(statements),
                "parts[0].equals(\"HIV\") ? 1 : 0");

        assertThat(SourceJob.readSentText(plan)).doesNotContain("HIV");
        assertThat(plan.getExplanation().toString()).contains("the reducer may filter on a sensitive column");
        assertThat(plan.hasUntrustedCode()).isFalse();
    }

    private JobPlan planSum(String value, String addend) throws Exception {
        return planReducer("context.write(new Text(fields[1]), new Text(%s));".formatted(value), addend);
    }

    private JobPlan planReducer(String mapBody, String addend) throws Exception {
        String members = """
                public static class SumReducer extends Reducer<Text, Text, Text, LongWritable> {
                    protected void reduce(Text ward, Iterable<Text> values, Context context)
                            throws IOException, InterruptedException {
                        long sum = 0;
                        for (Text value : values) {
                            String[] parts = value.toString().split(",");
                            sum += %s;
                        }
                        context.write(ward, new LongWritable(sum));
                    }
                }
                """.formatted(addend);
        return job.set("mapred.reducer.new-api", "true")
                .set("mapreduce.job.reduce.class", "M0$SumReducer")
                .addMapper("M0", "/visits", members, mapBody)
                .plan();
    }
}
