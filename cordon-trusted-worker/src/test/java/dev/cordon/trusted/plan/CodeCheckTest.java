package dev.cordon.trusted.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import dev.cordon.analysis.JobCode;
import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.codec.SourceBlock;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.runtime.map.Residues;
import dev.cordon.runtime.shuffle.Shuffle;
import io.grpc.Context;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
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

    /** Filters on the public ward, which a tokenizer gives, so only the dictionary can keep the setting inside. */
    public static class TokenizingMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().split(",")[0].equals("rare")) {
                StringTokenizer fields = new StringTokenizer(value.toString().split(",")[0], ";");
                if (fields.nextToken().matches(context.getConfiguration().get("filter"))) {
                    context.write(value, value);
                }
            }
        }
    }

    public static class ShortConstantMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String ward = value.toString().split(",")[0];
            if (ward.equals("rare") && new Text(ward).find(",HIV,") >= 0) {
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

    /** Uses labeled values wherever the untrusted pool need not know them. */
    public static class AdaObiMapper extends Mapper<LongWritable, Text, Text, Text> {
        enum Quality {
            ADA_OBI,
            PT900042
        }

        enum Ward {
            RARE,
            WARD1
        }

        record Visit(String adaObiWard) {}

        interface AdaObiFilter {
            boolean acceptsPt900042(Visit visit);
        }

        static final class AdaObiException extends Exception {
            private static final long serialVersionUID = 1;

            AdaObiException(String message) {
                super(message);
            }
        }

        private int limit;

        @Override
        protected void setup(Context context) {
            limit = context.getConfiguration().getInt("limit.of.PT900042", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            Visit visit = new Visit(value.toString().split(",")[0]);
            AdaObiFilter filter = candidate -> candidate.adaObiWard().length() > limit;
            try {
                if (!filter.acceptsPt900042(visit)) {
                    throw new AdaObiException("not the ward of Ada Obi: " + visit.adaObiWard());
                }
                count(context, Quality.PT900042);
                context.getCounter("Ada Obi", "HIV in " + visit.adaObiWard()).increment(1);
                context.write(
                        new Text(Ward.valueOf(visit.adaObiWard().toUpperCase(Locale.ROOT))
                                .name()),
                        new Text());
            } catch (AdaObiException e) {
                System.err.printf("Ada Obi, %5d: %s%n", limit, e.getMessage());
                count(context, Quality.ADA_OBI);
                context.getCounter("errors", e.getClass().getSimpleName()).increment(1);
            }
        }

        private static void count(Context context, Quality quality) {
            context.getCounter(quality).increment(1);
        }
    }

    /** The output shows an exception's message, an enum's name, a padded counter name and a class's name. */
    public static class ObservingMapper extends Mapper<LongWritable, Text, Text, Text> {
        enum Shift {
            EARLY {
                @Override
                int getHour() {
                    return 6;
                }
            };

            abstract int getHour();
        }

        record Stay(String ward) {}

        private String prefix = "";

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String ward = value.toString().split(",")[0];
            prefix = new StringBuilder("at ").append(Shift.values()[0]).toString();
            context.getCounter("padded", String.format("%-9s|", "name")).increment(Shift.EARLY.getHour());
            try {
                throw new IllegalStateException("no bed in " + new Stay(ward));
            } catch (IllegalStateException e) {
                String[] parts = {"first", e.getMessage()};
                context.write(new Text(getClass().getName()), new Text(prefix + parts[0] + parts[1]));
            }
        }
    }

    /** Reaches the name of a class through a library method other than {@code getClass}. */
    public static class DeclaringClassMapper extends Mapper<LongWritable, Text, Text, Text> {
        enum Shift {
            EARLY
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(Shift.EARLY.getDeclaringClass().getSimpleName()), new Text());
        }
    }

    /** A concatenation calls a {@code toString} that transforms the constant's name. */
    public static class LowerCaseEnumMapper extends Mapper<LongWritable, Text, Text, Text> {
        enum Shift {
            EARLY;

            @Override
            public String toString() {
                return name().toLowerCase(Locale.ROOT);
            }
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) {
            context.getCounter("shifts", "shift " + Shift.EARLY).increment(1);
        }
    }

    /** Reaches a constant through a class object that is no literal. */
    public static class EnumConstantsMapper extends Mapper<LongWritable, Text, Text, Text> {
        enum Shift {
            EARLY,
            LATE
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(Shift.EARLY.getClass().getEnumConstants()[1].name()), new Text());
        }
    }

    public static class SwitchMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            context.write(new Text(fields[0].equals("rare") ? classifyWard(fields[0]) : fields[0]), new Text());
        }

        private static String classifyWard(String ward) {
            return switch (ward) {
                case "PT900042" -> "one";
                default -> "other";
            };
        }
    }

    /** One labeled constant initializes a field that no row reads, and another one that a single row reads. */
    public static class RarelyReadConstantMapper extends Mapper<LongWritable, Text, Text, Text> {
        static final List<String> UNREAD = List.of("HIV");
        private static final List<String> CODES = List.of("PT900042");

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(value.toString().split(",")[0].equals("rare") ? CODES.getFirst() : ""), new Text());
        }
    }

    public static class StaticConstantMapper extends Mapper<LongWritable, Text, Text, Text> {
        private static final List<String> CODES = List.of("E11.9");

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(CODES.getFirst()), new Text());
        }
    }

    /** Maps each ward to a column of the file that a setting names. */
    public static class LookupMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Map<String, String> programs = new HashMap<>();

        @Override
        protected void setup(Context context) throws IOException {
            Path path = new Path(context.getConfiguration().get("filter"));
            try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                    path.getFileSystem(context.getConfiguration()).open(path), UTF_8))) {
                int index = List.of(reader.readLine().split(",")).indexOf("program");
                reader.lines().map(line -> line.split(",")).forEach(fields -> programs.put(fields[0], fields[index]));
            }
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(programs.get(value.toString().split(",")[0])), new Text());
        }
    }

    /** Loads the field with the index {@code getColumnIndex()} of the first record of the file that a setting names. */
    public abstract static class FirstFieldMapper extends Mapper<LongWritable, Text, Text, Text> {
        String field = "";

        abstract int getColumnIndex();

        @Override
        protected void setup(Context context) throws IOException {
            Path path = new Path(context.getConfiguration().get("filter"));
            try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                    path.getFileSystem(context.getConfiguration()).open(path), UTF_8))) {
                reader.readLine();
                field = reader.readLine().split(",")[getColumnIndex()];
            }
        }
    }

    public static class ThreadLocalMapper extends FirstFieldMapper {
        @SuppressWarnings("ThreadLocalUsage")
        private final ThreadLocal<String> local = ThreadLocal.withInitial(() -> field);

        @Override
        int getColumnIndex() {
            return 1;
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            context.write(new Text(local.get()), new Text());
        }
    }

    public static class WithheldThreadLocalMapper extends ThreadLocalMapper {
        @Override
        int getColumnIndex() {
            return 2;
        }
    }

    public static class SaltMapper extends FirstFieldMapper {
        private final MessageDigest salted;

        public SaltMapper() throws NoSuchAlgorithmException {
            salted = MessageDigest.getInstance("SHA-256");
        }

        @Override
        int getColumnIndex() {
            return 1;
        }

        @Override
        protected void setup(Context context) throws IOException {
            super.setup(context);
            salted.update(field.getBytes(UTF_8));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            try {
                context.write(new Text(((MessageDigest) salted.clone()).digest()), new Text());
            } catch (CloneNotSupportedException e) {
                throw new IOException(e);
            }
        }
    }

    public static class WithheldSaltMapper extends SaltMapper {
        public WithheldSaltMapper() throws NoSuchAlgorithmException {}

        @Override
        int getColumnIndex() {
            return 2;
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ThreadLocalMapper.class,
                WithheldThreadLocalMapper.class,
                SaltMapper.class,
                WithheldSaltMapper.class,
                LookupMapper.class
            })
    void lookupTableLeavesOnlyIfItWithholdsNothing(Class<?> mapper) throws Exception {
        JobPlan plan = planPublicLookup(mapper, "/a/b.csv");

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isTrue();
        assertThat(planJob(mapper, "/a/b.csv", DIAGNOSES).hasUntrustedCode()).isFalse();
    }

    @Test
    void lookupTableLeavesWithoutPathsOrHeaders() throws IOException {
        JobPlan plan = planPublicLookup(LookupMapper.class, "/oncology/roster.csv");

        assertThat(readSealedCode(plan)).contains("ward1,general").doesNotContain("oncology", "roster", "building");
        assertThat(planPublicLookup(LookupMapper.class, "/other/list.csv").getUntrustedCode())
                .isEqualTo(plan.getUntrustedCode());
    }

    @Test
    void sealedCodeNamesWhatLaterLabelsCanOutdate() throws IOException {
        SealedCode code = planPublicLookup(LookupMapper.class, "/roster.csv").getUntrustedCode();

        assertThat(code.getTableSanitizedIdsList()).hasSize(1);
        assertThat(code.getCheckedTexts().getConstantsList()).contains("program");
    }

    private static JobPlan planPublicLookup(Class<?> mapper, String path) throws IOException {
        byte[] content = "ward,program,building\nward1,general,North\n".getBytes(UTF_8);
        return planMapper(mapper, path, "format: csv\ndefault: public\n", content)
                .plan();
    }

    @ParameterizedTest
    @ValueSource(
            classes = {PatientPt900042Mapper.class, MethodNameMapper.class, FieldNameMapper.class, AdaObiMapper.class})
    void namesAndMessagesStayInside(Class<?> mapper) throws Exception {
        PlannedJob job = planMapper(mapper, "", DIAGNOSES);

        assertThat(job.plan().getExplanation().getLabeledWordsList()).isEmpty();
        assertThat(readSealedCode(job.plan()))
                .doesNotContain("900042", "e119", "adaobi", "ada obi", "ada_obi", "hiv", "codechecktest", "linenumber");
        assertEqualResults(job);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ObservingMapper.class,
                DeclaringClassMapper.class,
                LowerCaseEnumMapper.class,
                EnumConstantsMapper.class
            })
    void observedTextsAreUnchanged(Class<?> mapper) throws Exception {
        assertEqualResults(planMapper(mapper, "", DIAGNOSES));
    }

    @ParameterizedTest
    @ValueSource(classes = {ShortConstantMapper.class, SwitchMapper.class, RarelyReadConstantMapper.class})
    void labeledConstantDefersOnlyTheRowsThatReachIt(Class<?> mapper) throws Exception {
        PlannedJob job = planMapper(mapper, "", DIAGNOSES);

        assertThat(readSealedCode(job.plan()))
                .doesNotContain(
                        "hiv",
                        "900042",
                        new String(Ints.toByteArray("PT900042".hashCode()), ISO_8859_1).toLowerCase(Locale.ROOT));
        assertThat(job.plan().getExplanation().getLabeledWordsList())
                .isNotEmpty()
                .allMatch(word -> word.getLocation().matches(".*Mapper\\.\\w+:\\d+"));
        assertThat(Residues.decode(job.mapRedacted().getResidue()).getDeferredRowGapsList())
                .containsExactly(101);
    }

    @Test
    void publicWorkBehindFiltersLeavesWithoutTheirOperands() throws IOException {
        PlannedJob job = planMapper(AliasMappers.CohortMapper.class, "Qz", DIAGNOSES);

        assertThat(readSealedCode(job.plan()))
                .doesNotContain("qz", "xyz")
                .isEqualTo(readSealedCode(
                        planJob(AliasMappers.CohortMapper.class, "E11.9", List.of("Z99.89 dependence"))));
        assertThat(Residues.decode(job.mapRedacted().getResidue()).getConditionsCount())
                .isEqualTo(2);
    }

    @Test
    void constantsAndSettingsThatQuoteAnOperandStayInside() throws IOException {
        assertThat(readSealedCode(planJob(AliasMappers.QuotingMapper.class, "the Qzx cohort", DIAGNOSES)))
                .doesNotContain("qzx");
    }

    @ParameterizedTest
    @ValueSource(classes = {AliasMappers.MemberMapper.class, AliasMappers.BindingMapper.class})
    void labeledMemberNameNeedsNoAllowedWord(Class<?> mapper) throws IOException {
        PlannedJob job = planJsonMapper(mapper);

        assertThat(readSealedCode(job.plan())).doesNotContain("tariff");
        assertThat(job.plan().getExplanation().getLabeledWordsList()).isEmpty();
        assertThat(MapStrategy.of(job.plan()).getBlockPlan().getColumnSettingsMap())
                .containsValue("base_tariff");
        assertThat(Residues.countDeferredRows(Residues.decode(job.mapRedacted().getResidue()), job.sanitized()))
                .isOne();
    }

    @Test
    void labeledMemberNameIsListedWhereRowsNeedItsText() throws IOException {
        JobPlan plan = planJsonMapper(AliasMappers.EmittedNameMapper.class).plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList())
                .isNotEmpty()
                .allMatch(word ->
                        word.getWord().equals("tariff") && word.getLocation().matches(".*\\.map:\\d+"));
    }

    @Test
    void computedOperandKeepsCodeInside() throws IOException {
        JobPlan plan = planJob(AliasMappers.ComputedOperandMapper.class, "Qz", DIAGNOSES);

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().toString()).contains("may filter on a sensitive column here");
    }

    @Test
    void labeledConstantOfAStaticInitializerKeepsCodeInside() throws IOException {
        assertKeptInside(planJob(StaticConstantMapper.class, "", DIAGNOSES));
        assertThat(planJob(StaticConstantMapper.class, "", List.of("TB")).hasUntrustedCode())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"hiv", "flu|TB", "(?i)\\bHIV\\b.*", "flu, Lyme A", "042", "90210", "Obi", "PrEP"})
    void shortLabeledSettingStaysInside(String filter) throws IOException {
        assertSettingStaysInside(filter);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rowsOfAdaObi", "cohortPT900042", "id=PT%20900042"})
    void joinedLabeledSettingStaysInside(String filter) throws IOException {
        assertSettingStaysInside(filter);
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

    private record PlannedJob(JobPlan plan, LoadedJob job, BlockView sanitized) {
        SanitizedMapResult mapRedacted() throws IOException {
            return SanitizedJob.load(
                            UntrustedCode.parseFrom(plan.getUntrustedCode().getCode()))
                    .beginBlock(sanitized, UntrustedJobSlice.getDefaultInstance())
                    .finish();
        }
    }

    /** Compares the redacted code's emissions and counters with those of the job's own classes. */
    private static void assertEqualResults(PlannedJob job) throws Exception {
        JobRuntime runtime = new JobRuntime(job.job(), job.plan().getReducerDecomposed());
        EmissionBatch batch = new EmissionBatch();
        Residue expected = Residues.decode(runtime.acquireMapper().mapSanitized(job.sanitized(), batch));
        SanitizedMapResult actual = job.mapRedacted();

        assertThat(expected.getDefersAllRows()).isFalse();
        assertThat(Residues.decodeWithTexts(
                        actual.getResidue(),
                        MapStrategy.of(job.plan()).getBlockPlan().getAliasedTextsList()))
                .isEqualTo(expected);
        Shuffle shuffle = runtime.getShuffle();
        Shuffle.Partial partial =
                shuffle.decodePartial(0, actual.getPartial(), SourceBlock.createForReading(job.sanitized()));
        assertThat(shuffle.matches(0, partial, new EmissionBatch(), batch)).isTrue();
    }

    private static String readSealedCode(JobPlan plan) {
        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isTrue();
        return plan.getUntrustedCode().getCode().toString(ISO_8859_1).toLowerCase(Locale.ROOT);
    }

    /** The sealed code is the same for every labeled value, so it shows nothing of this one. */
    private static void assertSettingStaysInside(String filter) throws IOException {
        JobPlan plan = planJob(TokenizingMapper.class, filter, DIAGNOSES);

        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
        assertThat(readSealedCode(plan))
                .doesNotContain("900042")
                .isEqualTo(readSealedCode(planJob(TokenizingMapper.class, "PT900042", DIAGNOSES)));
        assertKeptInside(planJob(AliasMappers.ListSettingMapper.class, filter, DIAGNOSES));
    }

    private static void assertKeptInside(JobPlan plan) {
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    private static JobPlan planJob(Class<?> mapper, String filter, List<String> diagnoses) throws IOException {
        return planMapper(mapper, filter, diagnoses).plan();
    }

    private static PlannedJob planMapper(Class<?> mapper, String filter, List<String> diagnoses) throws IOException {
        IntFunction<String> formatRow = row -> "ward1,general,Ada Obi," + diagnoses.get(row % diagnoses.size()) + ",\n";
        byte[] content = IntStream.range(0, 100)
                .mapToObj(formatRow)
                .collect(Collectors.joining("", "ward,program,patient,diagnosis,labels\n", ROWS))
                .getBytes(UTF_8);
        return planMapper(mapper, filter, POLICY, content);
    }

    /** A patient is named Tariff, as a member is. */
    private static PlannedJob planJsonMapper(Class<?> mapper) throws IOException {
        return planMapper(
                mapper,
                "base_tariff",
                "format: jsonl\ncolumns: {ward: public, base_tariff: public, patient: sensitive}\n",
                "{\"ward\":\"ward1\",\"base_tariff\":7,\"patient\":\"Tariff\"}\n"
                        .repeat(100)
                        .getBytes(UTF_8));
    }

    private static PlannedJob planMapper(Class<?> mapper, String filter, String policy, byte[] content)
            throws IOException {
        MemoryIngest.IngestedFile file = MemoryIngest.ingest(policy, content);
        JobSpec spec = JobSpec.newBuilder()
                .addSplits(Split.newBuilder().setLength(content.length))
                .putSettings("mapred.mapper.new-api", "true")
                .putSettings(MRJobConfig.MAP_CLASS_ATTR, mapper.getName())
                .putSettings(MRJobConfig.MAP_OUTPUT_KEY_CLASS, Text.class.getName())
                .putSettings(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, Text.class.getName())
                .putSettings("filter", filter)
                .putSettings("limit.of.PT900042", "4")
                .build();
        Map<String, byte[]> classFiles = new HashMap<>();
        for (Class<?> member : mapper.getNestMembers()) {
            String name = member.getName().replace('.', '/');
            classFiles.put(name, Resources.toByteArray(Resources.getResource(name + ".class")));
        }
        JobCode code = new JobCode(classFiles, List.of());
        FileEntry entry = FileEntry.newBuilder()
                .setLength(content.length)
                .setTable(file.table())
                .addBlocks(file.blocks().getFirst().block())
                .build();
        BlockView sanitized =
                OriginalBlock.open(file.blocks().getFirst().originalBytes()).getSanitizedView();
        JobConf configuration = JobConfigurations.create(spec.getSettingsMap(), JobClassLoaders.getSharedLoader(code));
        PlanningFiles files = new PlanningFiles() {
            @Override
            public BlockView openSanitized(Block block) {
                return sanitized;
            }

            @Override
            public FileEntry getFile(long jobId, String path) {
                return entry;
            }

            @Override
            public InputStream openFile(FileEntry opened) {
                return new ByteArrayInputStream(content);
            }

            @Override
            public OriginalView openReleasedBlock(FileEntry opened, Block block) throws IOException {
                return OriginalBlock.open(file.blocks().getFirst().originalBytes());
            }
        };
        JobPlan plan = new AnalyzingPlanner(
                        new Provenance(new byte[Provenance.KEY_BYTES]), _ -> file.dictionary(), files)
                .planJob(0, spec, code, configuration, List.of(entry), System.nanoTime());
        return new PlannedJob(plan, new LoadedJob(code, configuration, plan.getMapperTraits()), sanitized);
    }
}
