package dev.cordon.trusted.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.runtime.DeclarationViolatedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.BlockMapperFactory;
import dev.cordon.runtime.map.Residues;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A true declaration lets a mapper leave. A false one is caught, or does not change the output. */
class DeclaredLibrariesTest {
    private static final String POLICY = "format: csv\ncolumns: {mrn: sensitive, id: public, ward: public}\n";
    private static final int ROW_COUNT = 1500;
    private static final int BLOCK_WEIGHT = 50_000;
    private static final int THREAD_COUNT = 2;
    private static final List<String> ROWS = IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> "MRN%07d,%d,W%d".formatted(7_000_000 + index % 700, index, index * index % 37))
            .toList();
    private static final String VISITS = "mrn,id,ward\n" + String.join("\n", ROWS) + "\n";
    private static final String LIBRARY = """
            package org.example.tools;
            import java.util.*;
            public class Tool {
                %s
                public Object apply(String text, int id) throws Exception { %s }

                @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
                public @interface Rule { String value(); }

                public static String describe(Object bean) throws Exception {
                    var field = bean.getClass().getDeclaredFields()[0];
                    field.setAccessible(true);
                    return field.getName() + "=" + field.get(bean);
                }
            }
            """;
    private static final String TOOL = "final org.example.tools.Tool tool = new org.example.tools.Tool();";
    /** {@code %s} selects the text of the row. */
    private static final String ADD_CHECKSUM = """
            if (offset.get() == 0) return;
            int id = Integer.parseInt(fields[1]);
            try {
                context.getCounter("report", "checksum").increment((id + " " + tool.apply(%s, id)).hashCode() * (id + 1L));
            } catch (Exception e) {
                throw new IOException(e);
            }
            """;

    private SourceJob job;
    private Path directory;

    private enum Verdict {
        VIOLATED,
        EXACT,
        WRONG
    }

    @BeforeEach
    void createJob(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        job = new SourceJob(directory).addFile("/visits", POLICY, VISITS).declareLibraries();
    }

    /** Each has members and the body of {@code apply}. Most behave well in the first rows, which the planner maps. */
    static Stream<Arguments> listFalseDeclarations() {
        return Stream.of(
                Arguments.of("Random random = new Random(7);", "return random.nextInt();"),
                Arguments.of("static Random random = new Random(7);", "return id < 100 ? 0 : random.nextInt();"),
                Arguments.of("long total;", "total += id; return id < 100 ? 0 : total;"),
                Arguments.of("static long total;", "total += id; return id < 1400 ? 0 : total;"),
                Arguments.of("int count;", "return ++count <= 200;"),
                Arguments.of("int count;", "return ++count <= 600;"),
                Arguments.of("int count;", "return ++count % 100 == 0;"),
                Arguments.of("boolean odd;", "odd = !odd; return id > 100 && odd;"),
                Arguments.of("Set<String> seen = new HashSet<>();", "return id < 100 || seen.add(text);"),
                Arguments.of("Set<Integer> seen = new HashSet<>();", "return seen.add(id == 501 ? 500 : id);"),
                Arguments.of(
                        "BitSet filter = new BitSet();",
                        "int bit = id < 100 ? 5000 + id : id * id % 211; boolean hit = filter.get(bit); filter.set(bit); return hit;"),
                Arguments.of(
                        "String previous;", "String last = previous; previous = text; return id < 100 ? null : last;"),
                Arguments.of("int maximum;", "maximum = Math.max(maximum, id); return id < 100 ? 0 : maximum;"),
                Arguments.of(
                        "Map<String, Integer> ids = new HashMap<>();",
                        "return id < 100 ? 0 : ids.computeIfAbsent(text, key -> ids.size());"),
                Arguments.of(
                        "Map<String, Integer> cache = new HashMap<>();",
                        "return id < 100 ? 0 : cache.computeIfAbsent(text, key -> id);"),
                Arguments.of(
                        "ArrayDeque<Integer> window = new ArrayDeque<>();",
                        "window.add(id); if (window.size() > 5) window.remove(); return id < 100 ? 0 : window.peek();"),
                Arguments.of(
                        "static ThreadLocal<int[]> counts = ThreadLocal.withInitial(() -> new int[1]);",
                        "return id < 100 ? 0 : counts.get()[0]++;"),
                Arguments.of(
                        "char[] buffer = new char[3];",
                        "text.getChars(0, Math.min(3, text.length()), buffer, 0); return id < 100 ? null : new String(buffer);"),
                Arguments.of("", "return id == 777 ? System.nanoTime() : 0;"),
                Arguments.of("", "return id < 100 ? 0 : new Object().hashCode();"),
                Arguments.of("static final long SALT = new Random().nextLong();", "return id < 100 ? 0 : SALT;"),
                Arguments.of(
                        "int last = -1;",
                        "if (id > 100 && id < last) throw new IllegalStateException(); last = id; return 0;"));
    }

    @ParameterizedTest
    @MethodSource("listFalseDeclarations")
    void falseDeclarationIsCaughtOrExact(String members, String body) throws Exception {
        JobPlan plan = planTool(members, body, ADD_CHECKSUM.formatted("fields[2]"));
        if (!plan.hasBlocks()) {
            assertThat(plan.getExplanation().getReasons(0).getMessage())
                    .startsWith("the first rows give other results");
            return;
        }
        assertThat(mapBlocks(plan, true)).isNotEqualTo(Verdict.WRONG);
        assertThat(mapBlocks(plan, false)).isNotEqualTo(Verdict.WRONG);
    }

    @Test
    void changeOfJacksonsDefaultsStaysInTheJob() throws Exception {
        String before = new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(List.of(1));
        JobPlan plan = job.addMapper(
                        "/visits",
                        """
                        final com.fasterxml.jackson.databind.ObjectMapper json = new com.fasterxml.jackson.databind.ObjectMapper();
                        {
                            ((com.fasterxml.jackson.core.util.DefaultPrettyPrinter) json.getSerializationConfig().getDefaultPrettyPrinter())
                                    .indentArraysWith(null);
                        }
                        """,
                        "context.getCounter(\"report\", json.writerWithDefaultPrettyPrinter().writeValueAsString(List.of(1))).increment(1);")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("[1]", (long) ROW_COUNT)));
        assertThat(new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(List.of(1)))
                .isEqualTo(before);
    }

    @Test
    void stateOfOnlyDeferredRowsIsCaught() throws Exception {
        JobPlan plan = planTool(
                "int count;",
                "return text.startsWith(\"M\") ? count++ : 0;",
                ADD_CHECKSUM.formatted("fields[id % 50 == 49 ? 0 : 2]"));
        assertThat(mapBlocks(plan, true)).isEqualTo(Verdict.VIOLATED);
    }

    @Test
    void trueDeclarationLeavesAndIsExact() throws Exception {
        JobPlan plan = planTool(
                "static Map<String, Object> cache = new WeakHashMap<>(); int hitCount;",
                "hitCount++; return cache.computeIfAbsent(text, key -> key + \"Wyxoz MRN7000001\");",
                ADD_CHECKSUM.formatted("fields[2]"));
        assertThat(job.mapOutside(plan, 0).deferredRowCount()).isZero();
        assertThat(plan.getExplanation().toString())
                .contains(plan.getBlocks().getDeclaration().getCodeHash());
        assertThat(mapBlocks(plan, true)).isEqualTo(Verdict.EXACT);
        assertThat(mapBlocks(plan, false)).isEqualTo(Verdict.EXACT);

        JobPlan suspended =
                job.suspend(plan.getBlocks().getDeclaration().getCodeHash()).plan();
        assertThat(suspended.hasSplits()).isTrue();
        assertThat(suspended.getMapperTraits().getDeterministic()).isFalse();
        assertThat(suspended.getExplanation().getReasons(0).getMessage()).contains("suspended");
    }

    static Stream<Arguments> listUnprovenJobs() {
        return Stream.of(
                Arguments.of(
                        "int rowCount;",
                        "if (++rowCount < 5000) count(context, \"\" + tool.apply(fields[2], 0));",
                        "rowCount carries state"),
                Arguments.of(
                        "protected void cleanup(Context context) { try { count(context, \"\" + tool.apply(\"\", 0)); } catch (Exception e) {} }",
                        "tool.apply(fields[2], 0);",
                        "cleanup uses a library"),
                Arguments.of(
                        "List<String> sink = new ArrayList<>(); protected void cleanup(Context context) { count(context, \"\" + sink.size()); }",
                        "tool.describe(sink);",
                        "cleanup uses a library"),
                Arguments.of(
                        "static class Bean { String last; } Bean bean = new Bean();"
                                + " protected void cleanup(Context context) { count(context, \"\" + bean.last); }",
                        "tool.describe(bean);",
                        "cleanup uses a library"),
                Arguments.of(
                        "static class Bean { int calls; public int getCalls() { return calls++; } } Bean bean = new Bean();",
                        "count(context, tool.describe(bean));",
                        "calls carries state"),
                Arguments.of("", "count(context, tool.describe(settings));", "could use the task's context"),
                Arguments.of(
                        "",
                        "count(context, tool.describe(new Text(fields[0])));",
                        "could inspect the fields of a Text"),
                Arguments.of(
                        "static class Bean { String getName() { return \"\"; } }",
                        "count(context, ((Bean) tool.apply(fields[2], 0)).getName());",
                        "creates an object of the job's"));
    }

    @ParameterizedTest
    @MethodSource("listUnprovenJobs")
    void ownCodeIsStillProven(String members, String statement, String expectedReason) throws Exception {
        addTool("", "return null;");
        JobPlan plan = job.addMapper(
                        "/visits",
                        TOOL + members,
                        "try { " + statement + " } catch (Exception e) { throw new IOException(e); }")
                .plan();
        assertThat(plan.hasSplits()).isTrue();
        assertThat(plan.getExplanation().toString().replace("\\'", "'")).contains(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bean.value = text;",
                "bean.value = List.of(text).get(0);",
                "bean = new Bean(text);",
                "bean.value = new Bean(text);"
            })
    void reflectionReachesNoPlaceholder(String assignment) throws Exception {
        addTool("", "return null;");
        job.addMapper("/visits", """
                static class Bean {
                    Object value;
                    Bean(Object value) { this.value = value; }
                    public String toString() { return "" + value; }
                }
                """, """
                String text = fields[1].equals("900") ? fields[0] : fields[2];
                Bean bean = new Bean(null);
                %s
                try {
                    count(context, org.example.tools.Tool.describe(bean));
                } catch (Exception e) {
                    throw new IOException(e);
                }
                """.formatted(assignment));
        Map<String, Long> expected = ROWS.stream()
                .filter(row -> !row.contains(",900,"))
                .collect(Collectors.groupingBy(row -> row.replaceAll(".*,", "value="), Collectors.counting()));
        assertThat(job.mapOutside(job.plan(), 0)).isEqualTo(new SourceJob.Outcome(1, expected));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "String mrn7000001;",
                "@Deprecated(since = \"MRN7000001\") String value;",
                "<MRN7000001> void run() {} String value;",
                "void run(@org.example.tools.Tool.Rule(\"MRN7000001\") int id) {} String value;"
            })
    void reflectedNamesAreChecked(String member) throws Exception {
        addTool("", "return null;");
        JobPlan plan = job.addMapper(
                        "/visits",
                        "static class Bean { " + member + " }",
                        "try { count(context, org.example.tools.Tool.describe(new Bean())); } catch (Exception e) { throw new IOException(e); }")
                .plan();
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "static <MRN7000001> Object create() { class Bean { MRN7000001 value; } return new Bean(); }",
                "static class MRN7000001 {} static Object create() { class Bean { List<MRN7000001> value; } return new Bean(); }",
                "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) @interface MRN7000001 {}"
                        + " static Object create() { class Bean { @MRN7000001 String value; } return new Bean(); }"
            })
    void namesInSignaturesAndAnnotationsAreChecked(String members) throws Exception {
        addTool("", "return null;");
        JobPlan plan = job.addMapper(
                        "/visits",
                        members,
                        "try { count(context, org.example.tools.Tool.describe(create())); } catch (Exception e) { throw new IOException(e); }")
                .plan();
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tool.apply(\"OPRQ7\", 0); tool.apply(text, 1);",
                "tool.apply(\"OPRQ7\", 0); count(context, \"\" + tool.apply(text, 1));",
                "new org.example.tools.Tool().apply(\"OPRQ7\", 0); count(context, \"\" + tool.apply(text, 1));"
            })
    void operandOfAFilterWithinALibraryStaysInside(String statements) throws Exception {
        JobPlan plan = planTool(
                "static String operand;",
                "if (id == 0) operand = text; return text.equals(operand);",
                "try { String text = fields[1].equals(\"900\") ? fields[0] : fields[2]; " + statements
                        + " } catch (Exception e) { throw new IOException(e); }");
        assertThat(SourceJob.readSentText(plan)).doesNotContain("OPRQ7");
    }

    /** Each has the members of a bean, and statements in which {@code text} may be a sensitive field. */
    static Stream<Arguments> listIndirectFilters() {
        return Stream.of(
                Arguments.of("String value, operand = \"OpRq7\";", "bean.value = text; Tool.describe(bean);"),
                Arguments.of("String value;", "bean.value = text; Tool.keep(\"OpRq7\"); Tool.describe(bean);"),
                Arguments.of("@Tool.Rule(\"OpRq7\") String value;", "bean.value = text; Tool.describe(bean);"),
                Arguments.of(
                        "int id; static class Row { static String text; } public String getText() { return Row.text; }",
                        "Bean.Row.text = text; Tool.keep(\"OpRq7\"); Tool.describe(bean);"),
                Arguments.of("", "Tool.keep(\"OpRq7\"); Tool.test(() -> text);"),
                Arguments.of("", "Tool.keep(\"OpRq7\"); Consumer<String> keep = Tool::keep; keep.accept(text);"),
                Arguments.of("", "List.of(\"OpRq7\").forEach(Tool::keep); Tool.keep(text);"),
                Arguments.of("", "Tool.keep(text); count(context, \"\" + \"OpRq7\".equals(Tool.getKept()));"),
                Arguments.of(
                        "", "Tool.keep(\"OpRq7\"); count(context, \"\" + text.concat(\"\").equals(Tool.getKept()));"));
    }

    @ParameterizedTest
    @MethodSource("listIndirectFilters")
    void operandThatMeetsAFieldIndirectlyStaysInside(String beanMembers, String statements) throws Exception {
        addTool("""
                static String kept;
                public static void keep(String text) { kept = text; }
                public static String getKept() { return kept; }
                public static boolean test(java.util.function.Supplier<String> text) { return text.get().equals(kept); }
                """, "return null;");
        String members = "static class Bean { " + beanMembers + " }";
        String body = """
                String text = fields[1].equals("900") ? fields[0] : fields[2];
                Bean bean = new Bean();
                try { %s } catch (Exception e) { throw new IOException(e); }
                """.formatted(statements);
        job.addMapper("/visits", qualifyTool(members), qualifyTool(body));
        assertThat(SourceJob.readSentText(job.plan())).doesNotContain("OpRq7");
    }

    /** Each has a class {@code Bean}, an expression of its {@code Class}, what the library reads of {@code type}, and the result. */
    static Stream<Arguments> listInspectedTypes() {
        return Stream.of(
                Arguments.of("class Bean { int age; }", "Bean.class", "type.getDeclaredFields()[0].getName()", "age"),
                Arguments.of(
                        "class Bean { int age; }",
                        "new Bean().getClass()",
                        "type.getDeclaredFields()[0].getName()",
                        "age"),
                Arguments.of(
                        "class Bean { Part part; } static class Part { int age; }",
                        "Bean.class",
                        "type.getDeclaredFields()[0].getType().getDeclaredFields()[0].getName()",
                        "age"),
                Arguments.of(
                        "class Bean { Bean(@Tool.Rule(\"adult\") int age) {} }",
                        "Bean.class",
                        "((Rule) type.getDeclaredConstructors()[0].getParameterAnnotations()[0][0]).value()",
                        "adult"),
                Arguments.of(
                        "record Bean(@Tool.Rule(\"adult\") int age) {}",
                        "Bean.class",
                        "type.getRecordComponents()[0].getAnnotation(Rule.class).value()",
                        "adult"),
                Arguments.of(
                        "@interface Bean { String group() default \"adult\"; }",
                        "Bean.class",
                        "type.getDeclaredMethods()[0].getDefaultValue()",
                        "adult"));
    }

    @ParameterizedTest
    @MethodSource("listInspectedTypes")
    void inspectedTypeKeepsItsMetadata(String bean, String type, String inspection, String expected) throws Exception {
        addTool("public static String inspect(Class<?> type) { return \"\" + " + inspection + "; }", "return null;");
        job.addMapper(
                "/visits",
                qualifyTool("static " + bean),
                qualifyTool("if (fields[1].equals(\"900\")) count(context, Tool.inspect(" + type + "));"));
        assertThat(job.mapOutside(job.plan(), 0)).isEqualTo(new SourceJob.Outcome(0, Map.of(expected, 1L)));
    }

    @Test
    void lateBoundRowBeforeRowsWithoutOutputViolatesNoDeclaration() throws Exception {
        JobPlan plan = planTool("", "return text;", """
                if (offset.get() > 0 && Integer.parseInt(fields[1]) % 100 == 10) {
                    try { context.write(new Text(fields[0]), new Text("" + tool.apply(fields[2], 0))); } catch (Exception e) { throw new IOException(e); }
                }
                """);

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isTrue();
    }

    @Test
    void callbackMayFillTheArrayOfALibrary() throws Exception {
        addTool("""
                final int[] buffer = new int[1];
                public int evaluate(java.util.function.Consumer<int[]> function) { function.accept(buffer); return buffer[0]; }
                """, "return null;");
        job.addMapper("/visits", TOOL, "count(context, \"\" + tool.evaluate(output -> output[0] = 7));");

        assertThat(job.mapOutside(job.plan(), 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("7", (long) ROW_COUNT)));
    }

    /** The declaration is true, and no order of the rows changes what a row emits. */
    @ParameterizedTest
    @ValueSource(strings = {"tool.visit(array -> array[0]++);", "org.example.tools.Tool.getArray()[0]++;"})
    void arrayThatALibraryRetainsIsState(String mapBody) throws Exception {
        addTool("""
                static int[] retained;
                public void setArray(int[] array) { retained = array; }
                public static int[] getArray() { return retained; }
                public void visit(java.util.function.Consumer<int[]> visitor) { visitor.accept(retained); }
                """, "return null;");
        job.addMapper("/visits", TOOL + """
                final int[] total = {0};
                protected void setup(Context context) { tool.setArray(total); }
                protected void cleanup(Context context) { count(context, "total " + total[0]); }
                """, mapBody);

        JobPlan plan = job.plan();

        assertThat(plan.hasSplits()).as("%s", plan.getExplanation()).isTrue();
        assertThat(plan.getExplanation().getReasons(0).getMessage()).contains("carries state");
    }

    @Test
    void elementOfAStringArrayIsNoArrayAndNoConfiguration() throws Exception {
        addTool("", "return text;");
        job.addMapper("/visits", TOOL + """
                final Map<String, List<String[]>> itemsByKey = new HashMap<>();

                protected void setup(Context context) {
                    List<Object> objects = List.of(context.getConfiguration(), new String[] {"key", "value"});
                    String[] item = (String[]) objects.get(1);
                    itemsByKey.computeIfAbsent(item[0], _ -> new ArrayList<>()).add(new String[] {item[1]});
                }
                """, """
                for (String[] item : itemsByKey.get("key")) {
                    try { count(context, (String) tool.apply(item[0], 0)); } catch (Exception e) { throw new IOException(e); }
                }
                """);

        assertThat(job.mapOutside(job.plan(), 0))
                .isEqualTo(new SourceJob.Outcome(0, Map.of("value", (long) ROW_COUNT)));
    }

    @Test
    void unapprovedLibraryIsNotDeclared() throws Exception {
        job.addJar(compileTool("", "return System.getProperties().size();"));
        JobPlan plan = job.addMapper("/visits", TOOL, ADD_CHECKSUM.formatted("fields[2]"))
                .plan();
        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getUnapprovedCodeList())
                .containsExactly("the jar of the package org.example.tools");
    }

    private static String qualifyTool(String source) {
        return source.replace("Tool", "org.example.tools.Tool");
    }

    private Map<String, byte[]> compileTool(String members, String body) throws IOException {
        Map<String, byte[]> entries = new HashMap<>();
        job.compileSource("Tool", LIBRARY.formatted(members, body))
                .forEach((name, classFile) -> entries.put(name + ".class", classFile));
        return entries;
    }

    private void addTool(String members, String body) throws IOException {
        ByteString jar = job.addJar(compileTool(members, body));
        job.approve(jar);
        Files.write(directory.resolve("tool.jar"), jar.toByteArray());
    }

    private JobPlan planTool(String members, String body, String mapBody) throws IOException {
        addTool(members, body);
        return job.addMapper("/visits", TOOL, mapBody).plan();
    }

    /** Maps the file's blocks in turn on several threads' mappers, and compares the checksum with that of one pass in order. */
    private Verdict mapBlocks(JobPlan plan, boolean mapsOutside) throws Exception {

        JobCode code = job.readCode()
                .separateLibraries(plan.getBlocks().getDeclaration().getLibraryClassMask(), true);
        BlockMapperFactory factory =
                new BlockMapperFactory(new LoadedJob(code, job.createConfiguration(code), plan.getMapperTraits()));
        List<BlockMapper> trusted =
                Stream.generate(factory::createMapper).limit(THREAD_COUNT).toList();
        UntrustedCode sent = SourceJob.parseSentCode(plan);
        List<SanitizedJob> untrusted = Stream.generate(() -> SanitizedJob.load(sent))
                .limit(THREAD_COUNT)
                .toList();
        List<EncodedBlock> blocks = MemoryIngest.ingest(POLICY, VISITS.getBytes(UTF_8), BLOCK_WEIGHT)
                .blocks();
        assertThat(blocks).hasSizeGreaterThan(THREAD_COUNT);
        long checksum = 0;
        long offset = 0;
        for (int index = 0; index < blocks.size(); index++) {
            OriginalBlock block = OriginalBlock.open(blocks.get(index).originalBytes());
            long length = blocks.get(index).block().getLength();
            BlockContext context =
                    new BlockContext("/visits", offset, length, List.of(new SplitRange(0, VISITS.length(), 0)));
            offset += length;
            BlockMapper mapper = trusted.get(index % THREAD_COUNT);
            try {
                MapSummary summary;
                if (mapsOutside) {
                    SanitizedMapResult result = untrusted
                            .get(index % THREAD_COUNT)
                            .beginBlock(block.getSanitizedView(), UntrustedJobSlice.getDefaultInstance())
                            .finish();
                    assertThat(result.getFailed()).isFalse();
                    Residue residue = Residues.decodeWithTexts(
                            result.getResidue(), plan.getBlocks().getAliasedTextsList());
                    summary = mapper.beginCompletion(block, context, residue, new EmissionBatch())
                            .finish();
                } else {
                    summary = mapper.beginOriginal(block, context, new EmissionBatch())
                            .finish();
                }
                checksum += summary.counters().getCounter("report", "checksum").getValue();
            } catch (DeclarationViolatedException _) {
                return Verdict.VIOLATED;
            }
        }
        return checksum == computeChecksum() ? Verdict.EXACT : Verdict.WRONG;
    }

    private long computeChecksum() throws Exception {
        try (URLClassLoader loader = new URLClassLoader(
                new URL[] {directory.resolve("tool.jar").toUri().toURL()})) {
            Object tool =
                    loader.loadClass("org.example.tools.Tool").getConstructor().newInstance();
            long checksum = 0;
            for (int id = 0; id < ROW_COUNT; id++) {
                Object result = tool.getClass()
                        .getMethod("apply", String.class, int.class)
                        .invoke(tool, ROWS.get(id).replaceAll(".*,", ""), id);
                checksum += (id + " " + result).hashCode() * (id + 1L);
            }
            return checksum;
        }
    }
}
