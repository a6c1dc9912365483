package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A class's name that holds a labeled value keeps a mapper inside only if the mapper may compute with that name. */
class ClassNamesTest {
    private static final String POLICY = "format: csv\ncolumns: {surname: sensitive, ward: public}\n";
    private static final long ROW_COUNT = 30;
    private static final String VISITS = "surname,ward\n" + "Wyxoz,ICU\nHash,ICU\n".repeat((int) ROW_COUNT / 2);

    private static final String MEMBERS = """
            record Stay(String ward, double days, long cents, char kind, Object absent) {}
            record Empty() {}
            record WyxozStay(String ward) {}
            static class WyxozHelper { static String trim(String text) { return text.trim(); } }
            """;

    private SourceJob job;

    @BeforeEach
    void createJob(@TempDir Path directory) throws IOException {
        job = new SourceJob(directory).addFile("/visits", POLICY, VISITS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            new Stay(fields[1], 1.5, 7, 'x', null).toString()       | Stay[ward=ICU, days=1.5, cents=7, kind=x, absent=null]
            List.of(new Empty()).toString()                         | [Empty[]]
            Optional.of(fields[1]).map(String.class::cast).get()    | ICU
            new ArrayList<>().getClass().getName().toUpperCase()    | JAVA.UTIL.ARRAYLIST
            """)
    void unobservedNameIsGenerated(String expression, String expected) throws Exception {
        JobPlan plan = job.addMapper("WyxozMapper", "/visits", MEMBERS, "count(context, " + expression + ");")
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of(expected, ROW_COUNT)));
        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new WyxozStay(fields[1]).toString()",
                "new WyxozHelper().getClass().getName()",
                "WyxozHelper[].class.getName()",
                "new WyxozHelper[0].getClass().getName()",
                "List.of(new WyxozHelper()).get(0).getClass().getName()",
                "Optional.of(new WyxozHelper()).map(Object::getClass).get().getName()",
                "((Supplier<String>) () -> \"\").getClass().getName()"
            })
    void observedNameKeepsTheMapperInside(String expression) throws Exception {
        JobPlan plan = job.addMapper(
                        "WyxozMapper", "/visits", MEMBERS, "count(context, " + expression + ".toUpperCase());")
                .plan();

        assertThat(plan.hasUntrustedCode()).isFalse();
        assertThat(plan.getExplanation().getLabeledWordsList()).isNotEmpty();
    }

    @Test
    void declaredLibrarySeesTheNameOfAnArray() throws Exception {
        JobPlan plan = job.addMapper("/visits", "static class Helper {}", """
                        count(context, org.apache.commons.lang3.ClassUtils.getName(new Helper[0], "").toUpperCase());
                        """)
                .declareLibraries()
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("[LM0$HELPER;", ROW_COUNT)));
    }

    @Test
    void declaredLibrarySeesThePackageOfALambda() throws Exception {
        Map<String, byte[]> classes = job.compileSource("Wards", """
                package org.example.ward;
                import org.apache.hadoop.io.*;
                public class Wards extends org.apache.hadoop.mapreduce.Mapper<LongWritable, Text, Text, Text> {
                    @Override
                    protected void map(LongWritable offset, Text line, Context context) {
                        Runnable lambda = () -> {};
                        context.getCounter("report", org.apache.commons.lang3.ClassUtils.getPackageName(lambda, "").toUpperCase()).increment(1);
                    }
                }
                """);
        JobPlan plan = job.addClasses(classes)
                .addLibraryMapper("org.example.ward.Wards", "/visits")
                .declareLibraries()
                .plan();

        assertThat(job.mapOutside(plan, 0)).isEqualTo(new SourceJob.Outcome(0, Map.of("ORG.EXAMPLE.WARD", ROW_COUNT)));
    }

    /** Only the class that creates the lambda keeps its name, which holds those of its package and its enclosing class. */
    @ParameterizedTest
    @CsvSource({
        "org.example, Lists, Host, true",
        "org.Wyxoz, Lists, Host, false",
        "org.example, WyxozLists, Host, false",
        "org.example, Lists, HostOfWyxoz, false"
    })
    void nameThatALambdaKeepsIsChecked(String packageName, String outerName, String hostName, boolean leaves)
            throws Exception {
        Map<String, byte[]> classes = job.compileSource("Wards", """
                package %1$s;
                import org.apache.hadoop.io.*;
                public class Wards extends org.apache.hadoop.mapreduce.Mapper<LongWritable, Text, Text, Text> {
                    @Override
                    protected void map(LongWritable offset, Text line, Context context) {
                        %2$s.%3$s.createLambda().run();
                        context.getCounter("report", org.apache.commons.lang3.ClassUtils.getPackageName("a.b")).increment(1);
                    }
                }
                class %2$s { static class %3$s { static Runnable createLambda() { return () -> {}; } } }
                """.formatted(packageName, outerName, hostName));
        JobPlan plan = job.addClasses(classes)
                .addLibraryMapper(packageName + ".Wards", "/visits")
                .declareLibraries()
                .plan();

        assertThat(plan.hasUntrustedCode()).as("%s", plan.getExplanation()).isEqualTo(leaves);
        assertThat(SourceJob.readSentText(plan).contains("Lists$Host")).isEqualTo(leaves);
        assertThat(plan.getExplanation().getLabeledWordsList().isEmpty()).isEqualTo(leaves);
    }

    @Test
    void declaredLibrarySeesTheNamesOfOnlyItsArguments() throws Exception {
        Map<String, byte[]> classes = job.compileSource("Wards", """
                package org.example.ward;
                import org.apache.hadoop.io.*;
                public class Wards extends WyxozJob {
                    record Bean(String ward) {}

                    public static class Count extends org.apache.hadoop.mapreduce.Mapper<LongWritable, Text, Text, Text> {
                        @Override
                        protected void map(LongWritable offset, Text line, Context context) {
                            Bean bean = new Bean(WyxozJob.trim(line.toString().split(",", -1)[1]));
                            context.getCounter("report", org.apache.commons.lang3.ClassUtils.getCanonicalName(bean)).increment(1);
                        }
                    }
                }
                class WyxozJob { static String trim(String text) { return text.trim(); } }
                """);

        JobPlan plan = job.addClasses(classes)
                .addLibraryMapper("org.example.ward.Wards$Count", "/visits")
                .declareLibraries()
                .plan();

        assertThat(job.mapOutside(plan, 0))
                .isEqualTo(new SourceJob.Outcome(0, Map.of("org.example.ward.Wards.Bean", ROW_COUNT)));
        assertThat(SourceJob.readSentText(plan)).doesNotContain("Wyxoz");
    }
}
