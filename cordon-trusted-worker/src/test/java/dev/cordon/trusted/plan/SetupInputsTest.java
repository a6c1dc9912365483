package dev.cordon.trusted.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.trusted.plan.SourceJob.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.map.RegexMapper;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** What a mapper depends on besides its rows reaches the untrusted pool and the cache's key, or keeps it from both. */
class SetupInputsTest {
    private static final String PUBLIC_POLICY = "format: csv\ndefault: public\n";
    private static final String VISITS = "ward,surname\n" + "ER,Fall\n".repeat(90) + "BURN,Fall\n".repeat(10);
    private static final String WARDS = "ward,title\nER,Emergency\nBURN,Burns\n";
    private static final Outcome TITLES = new Outcome(0, Map.of("Emergency", 90L, "Burns", 10L));

    /** Loads the file that is linked as {@code wards.csv}, and runs the statement for each of its rows. */
    private static final String LOOKUP = """
            Map<String, String> titles = new HashMap<>();

            protected void setup(Context context) throws IOException {
                String path = context.getCacheFiles()[0].getPath();
                try (BufferedReader reader = new BufferedReader(new FileReader("wards.csv"))) {
                    reader.readLine();
                    for (String line; (line = reader.readLine()) != null; ) {
                        String[] row = line.split(",");
                        titles.put(row[0], row[1]);
                        %s
                    }
                }
            }
            """;

    @TempDir
    Path directory;

    private SourceJob job;

    @BeforeEach
    void createJob() throws Exception {
        job = new SourceJob(directory)
                .addFile("/visits", PUBLIC_POLICY + "columns: {surname: sensitive}\n", VISITS)
                .addFile("/tables/wards.csv", PUBLIC_POLICY, WARDS)
                .set(MRJobConfig.CACHE_FILES, "/tables/wards.csv");
    }

    @Test
    void unplannedSettingDefersItsRowsEvenIfTheErrorIsCaught() throws Exception {
        JobPlan plan = job.set("title", "Burns").addMapper("/visits", "", """
                        try {
                            count(context, fields[0].equals("BURN") ? settings.get("title", "unset") : "Emergency");
                        } catch (Throwable e) {
                            count(context, "caught");
                        }
                        """).plan();
        UntrustedCode.Builder incomplete = SourceJob.parseSentCode(plan).toBuilder();
        incomplete.getSettingsBuilderList().stream()
                .filter(setting -> setting.getValue().equals("Burns"))
                .forEach(setting -> setting.setName("other"));

        assertThat(job.mapOutside(plan, 0)).isEqualTo(TITLES);
        assertThat(job.mapOutside(SanitizedJob.load(incomplete.build()), plan, 0))
                .isEqualTo(new Outcome(10, Map.of("Emergency", 90L)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"${other}\"", "\"${env.PATH}\"", "\"${user.name}\"", "\"$\".concat(\"{other}\")"})
    void variableInADefaultValueIsExpandedOnlyInsideAndPreventsReuse(String defaultValue) throws Exception {
        JobPlan plan = job.set("other", "Burns")
                .addMapper(
                        "/visits",
                        "",
                        "count(context, fields[0].equals(\"BURN\") ? settings.get(\"title\", %s) : \"Emergency\");"
                                .formatted(defaultValue))
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new Outcome(10, Map.of("Emergency", 90L)));
        assertThat(plan.getCacheKey()).isEmpty();
        assertThat(plan.getReuseObstacle()).contains("variable");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ward + \".title\"", "String.format(\"%s.title\", ward)", "settings.get(\"name.\" + ward)"})
    void settingThatIsReadByALiteralAndByAComputedNameLeavesUnderBoth(String name) throws Exception {
        JobPlan plan = job.set("wards", "ER,BURN")
                .set("ER.title", "Emergency")
                .set("BURN.title", "Burns")
                .set("name.ER", "ER.title")
                .set("name.BURN", "BURN.title")
                .addMapper("/visits", """
                        Map<String, String> titles = new HashMap<>();
                        String lastTitle;

                        protected void setup(Context context) {
                            Configuration settings = context.getConfiguration();
                            for (String ward : settings.getStrings("wards")) {
                                titles.put(ward, settings.get(%s, "unset"));
                            }
                            lastTitle = settings.get("BURN.title");
                        }
                        """.formatted(name), "count(context, titles.getOrDefault(fields[0], lastTitle));")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(TITLES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ThreadLocal.withInitial(() -> settings.get(report + \".title\"))",
                "new ThreadLocal<String>() { protected String initialValue() { return settings.get(report + \".title\"); } }"
            })
    void nameThatAThreadLocalComputesPreventsOffloadingAndReuse(String threadLocal) throws Exception {
        JobPlan plan = job.set("report", "burns")
                .set("burns.title", "Burns")
                .addMapper(
                        "/visits",
                        """
                        ThreadLocal<String> title;

                        protected void setup(Context context) {
                            Configuration settings = context.getConfiguration();
                            String report = settings.get("report");
                            title = %s;
                        }
                        """.formatted(threadLocal),
                        "count(context, fields[0].equals(\"BURN\") ? title.get() : \"\");")
                .plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getCacheKey() + plan.getSplitCacheKey()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {RegexMapper.class, org.apache.hadoop.mapred.lib.RegexMapper.class})
    void hadoopsOwnMapperNeverGetsAnAlias(Class<?> mapper) throws Exception {
        job.addLibraryMapper(mapper.getName(), "/tables/wards.csv")
                .set("mapred.mapper.new-api", Boolean.toString(mapper == RegexMapper.class))
                .set("mapred.mapper.class", mapper.getName())
                .set(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, "org.apache.hadoop.io.LongWritable");

        assertThat(job.set(RegexMapper.PATTERN, "sepsis").plan().hasUntrustedCode())
                .isTrue();
        assertThat(job.set(RegexMapper.PATTERN, "fall|sepsis").plan().hasUntrustedCode())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "${other}"})
    void outputClassThatMayExpandAVariableStaysInside(String defaultValue) throws Exception {
        JobPlan plan = job.set(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, "M0$Title")
                .addMapper("/visits", """
                        public static class Title extends org.apache.hadoop.conf.Configured implements Writable {
                            String text = "";

                            public void setConf(Configuration settings) {
                                text = settings == null ? "" : settings.get("title", "%s");
                            }

                            public void write(DataOutput output) throws IOException {
                                output.writeUTF(text);
                            }

                            public void readFields(DataInput input) throws IOException {
                                input.readUTF();
                            }
                        }
                        """.formatted(defaultValue), "count(context, fields[0]);")
                .plan();

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isEqualTo(defaultValue.equals("none"));
    }

    @Test
    void eachOfSeveralMappersFindsItsOwnCacheFile() throws Exception {
        String members = """
                Map<String, String> titles = new HashMap<>();

                protected void setup(Context context) throws IOException {
                    for (java.net.URI uri : context.getCacheFiles()) {
                        if (uri.getPath().endsWith("%1$s")) {
                            Files.readAllLines(Path.of("%1$s")).stream().skip(1)
                                    .forEach(line -> titles.put(line.split(",")[0], line.split(",")[1]));
                        }
                    }
                }
                """;
        String body = "count(context, titles.getOrDefault(fields[0], \"unlisted\"));";
        JobPlan plan = job.addFile("/claims", PUBLIC_POLICY, "payer,amount\nP1,5\n")
                .addFile("/tables/payers.csv", PUBLIC_POLICY, "payer,title\nP1,County\n")
                .set(MRJobConfig.CACHE_FILES, "/tables/wards.csv,/tables/payers.csv")
                .addMapper("/visits", members.formatted("wards.csv"), body)
                .addMapper("/claims", members.formatted("payers.csv"), body)
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(TITLES);
        assertThat(job.mapOutside(plan, 1)).isEqualTo(new Outcome(0, Map.of("County", 1L)));
    }

    /** A file that the worker wrote could be lost or unreadable, and setup catches that. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "new BufferedReader(new FileReader(\"wards.csv\")).lines()",
                "new BufferedReader(new InputStreamReader(new FileInputStream(new File(\"wards.csv\")))).lines()",
                "new Scanner(new File(\"wards.csv\"), \"UTF-8\").tokens()",
                "new Scanner(Path.of(\"wards.csv\")).tokens()",
                "Files.lines(Path.of(\"wards.csv\"))",
                "Files.readString(Path.of(\"wards.csv\")).lines()",
                "new BufferedReader(new InputStreamReader(org.apache.hadoop.fs.FileSystem.get(context.getConfiguration())"
                        + ".open(new org.apache.hadoop.fs.Path(context.getCacheFiles()[0])))).lines()"
            })
    void tableIsReadFromMemoryOutside(String lines) throws Exception {
        String marker = "M" + directory.toString().hashCode() + ",x\n";
        JobPlan plan = job.addFile("/tables/wards.csv", PUBLIC_POLICY, WARDS + marker)
                .addMapper(
                        "/visits",
                        """
                        Map<String, String> titles = new HashMap<>();

                        protected void setup(Context context) {
                            try {
                                %s.skip(1).forEach(line -> titles.put(line.split(",")[0], line.split(",")[1]));
                            } catch (IOException e) {
                                System.err.println("No titles");
                            }
                        }
                        """.formatted(lines),
                        "count(context, titles.getOrDefault(fields[0], \"unlisted\"));")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(TITLES);
        try (var tableDirectories =
                Files.newDirectoryStream(Path.of(System.getProperty("java.io.tmpdir")), "tables*")) {
            for (Path tables : tableDirectories) {
                assertThat(tables.resolve("0"))
                        .satisfiesAnyOf(
                                file -> assertThat(file).doesNotExist(),
                                file -> assertThat(file).content(UTF_8).doesNotContain(marker));
            }
        }
    }

    @Test
    void tableWithAWithheldFieldStaysInside() throws Exception {
        job.addMapper("/visits", LOOKUP.formatted(""), "count(context, titles.get(fields[0]));");
        assertThat(job.mapOutside(job.plan(), 0)).isEqualTo(TITLES);

        JobPlan plan = job.addFile("/tables/wards.csv", PUBLIC_POLICY + "columns: {title: sensitive}\n", WARDS)
                .plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().toString()).contains("has a withheld field");
    }

    /** The members, the statement of setup and the expression of {@code map}. The pool gets another path. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UnaryOperator<String> rule;|rule = path.length() > 15 ? a -> a : a -> \"\";|rule.apply(fields[0])",
                "static Map<String, String> all = new HashMap<>(), view = Collections.unmodifiableMap(all);|all.put(row[0], path);|view.get(fields[0])",
                "enum Ward { ER, BURN; String title; }|Ward.valueOf(row[0]).title = path;|Ward.valueOf(fields[0]).title",
                "Pattern pattern;|pattern = Pattern.compile(\"er\", path.length() > 15 ? 2 : 0);|\"\" + pattern.matcher(fields[0]).matches()",
                "Counter counter;|counter = context.getCounter(\"report\", path);|\"\"); counter.increment(1"
            })
    void stateThatDependsOnAPathStaysInside(String parts) throws Exception {
        String[] source = parts.split("\\|", -1);
        JobPlan plan = job.addMapper(
                        "/visits", source[0] + LOOKUP.formatted(source[1]), "count(context, %s);".formatted(source[2]))
                .plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().toString()).contains("setup reads a file, and the mapper");
    }

    @Test
    void counterThatOnlySetupUsesIsNotReportedFromOutside() throws Exception {
        JobPlan plan = job.addMapper(
                        "/visits", LOOKUP.formatted("count(context, path);"), "count(context, titles.get(fields[0]));")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(TITLES);
    }

    /** The field, its value on the first of a month and on another day, and the expression of {@code map}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UnaryOperator<String>|String::toLowerCase|String::trim|selected.apply(fields[0])",
                "java.util.logging.Level|java.util.logging.Level.INFO|java.util.logging.Level.FINE|\"\" + selected"
            })
    void objectThatADateSelectsIsPartOfTheKey(String parts) throws Exception {
        String[] source = parts.split("\\|", -1);
        job.addMapper(
                "/visits", """
                %s selected;

                protected void setup(Context context) {
                    selected = LocalDate.parse(context.getConfiguration().get("day")).getDayOfMonth() == 1 ? %s : %s;
                }
                """.formatted(source[0], source[1], source[2]), "count(context, %s);".formatted(source[3]));

        assertThat(job.set("day", "2027-01-01").plan().getCacheKey())
                .satisfiesAnyOf(
                        key -> assertThat(key).isEmpty(),
                        key -> assertThat(key)
                                .isNotEqualTo(
                                        job.set("day", "2026-12-31").plan().getCacheKey()));
    }

    /** The last class of each library is one that no analysis reads. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "org/apache/commons/csv/CSVFormat org/apache/commons/csv/CSVParser org/apache/commons/csv/Lexer",
                "com/opencsv/CSVParser com/opencsv/AbstractCSVParser",
                "com/google/gson/Gson com/google/gson/stream/JsonReader",
                "org/slf4j/Logger org/slf4j/helpers/MessageFormatter"
            })
    void bundledLibraryThatTheAnalysisSkipsIsPartOfTheKey(String names) throws Exception {
        List<String> classNames = Arrays.asList(names.split(" ", -1));
        Map<String, byte[]> library = new HashMap<>();
        for (String name : classNames) {
            try (var input = Objects.requireNonNull(getClass().getResourceAsStream("/" + name + ".class"))) {
                library.put(name, input.readAllBytes());
            }
        }
        job.addMapper("/visits", "", "count(context, fields[0]);").addClasses(library);
        String key = job.plan().getCacheKey();
        ClassWriter upgraded = new ClassWriter(0);
        new ClassReader(library.get(classNames.getLast())).accept(upgraded, 0);
        upgraded.visitField(Opcodes.ACC_STATIC, "added", "I", null, null);

        assertThat(job.plan().getCacheKey()).isNotEmpty().isEqualTo(key);
        assertThat(job.addClasses(Map.of(classNames.getLast(), upgraded.toByteArray()))
                        .plan()
                        .getCacheKey())
                .isNotEqualTo(key);
    }

    @Test
    void trustedWorkersRepeatAnUntrustedRunWithExactlyTheSentCode() throws Exception {
        JobPlan plan =
                job.addMapper("/visits", "", "count(context, fields[0]);").plan();

        assertThat(plan.getRedactedCode())
                .isNotEmpty()
                .isEqualTo(plan.getUntrustedCode().getCode());
    }

    /** The members that give a callback its behavior, and the expression that passes it to the library. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "enum Rule implements UnaryOperator<String> { A; public String apply(String text) { return text + VERSION; } }|Rule.A",
                "enum Rule implements UnaryOperator<String> { A { public String apply(String text) { return text + VERSION; } } }|Rule.A",
                "interface Base extends UnaryOperator<String> { default String apply(String text) { return text + VERSION; } } static class Rule implements Base {}|new Rule()",
                "enum Rule { A; public String toString() { return \"v\" + VERSION; } }|text -> text + Rule.A"
            })
    void parserHashCoversEveryCallback(String parts) throws Exception {
        String[] source = parts.split("\\|", -1);
        String members = """
                static final int VERSION = %d;
                %s

                static List<String> parseLine(String line) {
                    List<String> pieces = new ArrayList<>(List.of(line.substring(0, 2), line.substring(2)));
                    pieces.replaceAll(%s);
                    return pieces;
                }
                """;
        Map<Integer, List<String>> hashesByVersion = new HashMap<>();
        for (int version : List.of(1, 2)) {
            createJob();
            hashesByVersion.put(
                    version,
                    job
                            .addMapper(
                                    "/visits",
                                    members.formatted(version, source[0], source[1]),
                                    "count(context, parseLine(line.toString()).get(0));")
                            .plan()
                            .getMapperTraits()
                            .getParsersList()
                            .stream()
                            .filter(parser -> parser.getMethodName().equals("parseLine"))
                            .map(parser -> parser.getHash())
                            .toList());
        }

        assertThat(hashesByVersion.get(1)).hasSize(1).isNotEqualTo(hashesByVersion.get(2));
    }
}
