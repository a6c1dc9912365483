package dev.cordon.trusted.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.hadoop.JobClassLoaders;
import dev.cordon.runtime.hadoop.JobConfigurations;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CodeCheckTest {
    private static final String POLICY = """
            format: csv
            label_column: labels
            columns: {ward: public, program: public, patient: sensitive, diagnosis: sensitive}
            match_words: [patient]
            """;
    private static final List<String> DIAGNOSES =
            List.of("HIV", "TB", "E11.9", "042", "90210", "100", "none", "Lyme A");
    private static final String ROWS =
            "rare,PrEP,Ada Obi,TB,program\nward1,ICU,PT900042,TB,program\nward1,ICU,Ada Obi,TB,\n";

    /** Filters with a parser that no analysis follows, and only on rows that the planner's probe does not reach. */
    public static class TokenizingMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().split(",")[0].equals("rare")) {
                StringTokenizer fields = new StringTokenizer(value.toString(), ",");
                while (fields.hasMoreTokens()) {
                    if (fields.nextToken().matches(context.getConfiguration().get("filter"))) {
                        context.write(value, value);
                    }
                }
            }
        }
    }

    public static class ShortConstantMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().split(",")[0].equals("rare") && value.find(",HIV,") >= 0) {
                context.write(value, value);
            }
        }
    }

    public static class PatientPt900042Mapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) {}
    }

    public static class MethodNameMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) {
            countE119(context);
        }

        private void countE119(Context context) {
            context.getCounter("rows", "seen").increment(1);
        }
    }

    public static class FieldNameMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Text adaObiKey = new Text();

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(adaObiKey, adaObiKey);
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {PatientPt900042Mapper.class, MethodNameMapper.class, FieldNameMapper.class})
    void labeledNameKeepsCodeInside(Class<?> mapper) throws IOException {
        assertKeptInside(planJob(mapper, "", DIAGNOSES), "the name of a class, method, field or setting");
    }

    @Test
    void shortLabeledConstantKeepsCodeInside() throws IOException {
        assertKeptInside(planJob(ShortConstantMapper.class, "", DIAGNOSES), "a constant of the code");
        assertThat(planJob(ShortConstantMapper.class, "", List.of("TB")).hasUntrustedCode())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hiv", "flu|TB", "(?i)\\bHIV\\b.*", "flu, Lyme A", "042", "90210", "Obi", "PrEP"})
    void shortLabeledSettingKeepsCodeInside(String filter) throws IOException {
        assertKeptInside(planJob(TokenizingMapper.class, filter, DIAGNOSES), "a constant of the code");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rowsOfAdaObi", "cohortPT900042", "id=PT%20900042"})
    void joinedLabeledSettingKeepsCodeInside(String filter) throws IOException {
        assertKeptInside(planJob(TokenizingMapper.class, filter, DIAGNOSES), "a constant of the code");
    }

    @ParameterizedTest
    @CsvSource({"flu", "ICU", "100", "none", "archive"})
    void otherSettingLeaves(String filter) throws IOException {
        assertThat(planJob(TokenizingMapper.class, filter, DIAGNOSES).hasUntrustedCode())
                .isTrue();
    }

    @Test
    void sealedCodeDoesNotDependOnWithheldContent() throws IOException {
        JobPlan plan = planJob(TokenizingMapper.class, "flu", DIAGNOSES);

        assertThat(plan.hasUntrustedCode()).isTrue();
        assertThat(planJob(TokenizingMapper.class, "flu", List.of("", "Z99.89 dependence"))
                        .getUntrustedCode())
                .isEqualTo(plan.getUntrustedCode());
    }

    private static void assertKeptInside(JobPlan plan, String expectedReason) {
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().toString()).contains(expectedReason);
    }

    private static JobPlan planJob(Class<?> mapper, String filter, List<String> diagnoses) throws IOException {
        IntFunction<String> formatRow = row -> "ward1,general,Ada Obi," + diagnoses.get(row % diagnoses.size()) + ",\n";
        byte[] content = IntStream.range(0, 100)
                .mapToObj(formatRow)
                .collect(Collectors.joining("", "ward,program,patient,diagnosis,labels\n", ROWS))
                .getBytes(UTF_8);
        MemoryIngest.IngestedFile file = MemoryIngest.ingest(POLICY, content);
        JobSpec spec = JobSpec.newBuilder()
                .addSplits(Split.newBuilder().setLength(content.length))
                .putSettings("mapred.mapper.new-api", "true")
                .putSettings(MRJobConfig.MAP_CLASS_ATTR, mapper.getName())
                .putSettings(MRJobConfig.MAP_OUTPUT_KEY_CLASS, Text.class.getName())
                .putSettings("filter", filter)
                .build();
        String name = mapper.getName().replace('.', '/');
        JobCode code;
        try (InputStream input = mapper.getResourceAsStream("/" + name + ".class")) {
            code = new JobCode(Map.of(name, Objects.requireNonNull(input).readAllBytes()), List.of());
        }
        FileEntry entry = FileEntry.newBuilder()
                .setLength(content.length)
                .setTable(file.table())
                .addBlocks(file.blocks().getFirst().block())
                .build();
        return new AnalyzingPlanner(
                        new Provenance(new byte[Provenance.KEY_BYTES]),
                        _ -> file.dictionary(),
                        _ -> OriginalBlock.open(file.blocks().getFirst().originalBytes())
                                .getSanitizedView())
                .planJob(
                        spec,
                        code,
                        JobConfigurations.create(spec.getSettingsMap(), JobClassLoaders.getSharedLoader(code)),
                        List.of(entry),
                        System.nanoTime());
    }
}
