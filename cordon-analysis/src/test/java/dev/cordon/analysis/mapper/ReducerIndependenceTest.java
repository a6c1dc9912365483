package dev.cordon.analysis.mapper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReducerIndependenceTest {
    private static final String TEXT = "org.apache.hadoop.io.Text";
    /** Each case is nested in a mapper that does nothing. */
    private static final String TEMPLATE = """
            public static class V implements Writable {
                static int shared; int number; Text text = new Text(); List<String> list = new ArrayList<>();
                public void write(DataOutput output) {}
                public void readFields(DataInput input) throws IOException { %s }
            }
            public static class R extends Reducer<Text, V, Object, Object> {
                int total; Text out = new Text(); V last; %s
                protected void reduce(Text key, Iterable<V> values, Context context)
                        throws IOException, InterruptedException { %s }
            }
            ## ;
            """;

    private static final String READ = "number = input.readInt(); text.readFields(input);";
    private static final String SUM = "int sum = 0; for (V v : values) sum += v.number; context.write(key, sum);";
    private static final String THROWS = "(Context c) throws IOException, InterruptedException ";

    private record Case(boolean isIndependent, String readFields, String members, String reduce) {}

    private static final List<Case> CASES = List.of(
            new Case(true, READ, "", SUM),
            new Case(
                    true,
                    READ,
                    "",
                    "total = 0; for (V v : values) total++; out.set(key + \" \" + total); context.write(out, null);"),
            new Case(
                    true,
                    READ,
                    "",
                    "for (V v : values) { context.getCounter(\"a\", \"b\").increment(1); context.write(key, v.text); }"),
            new Case(
                    true,
                    READ,
                    "",
                    "Set<String> s = new TreeSet<>(); for (V v : values) s.add(v.text.toString()); context.write(key, s);"),
            new Case(
                    true,
                    READ,
                    "protected void setup(Context c) { total = c.getConfiguration().getInt(\"n\", 1); }",
                    "context.write(key, total);"),
            new Case(
                    true,
                    "list.clear(); for (int i = input.readInt(); i > 0; i--) list.add(input.readUTF());",
                    "",
                    "for (V v : values) context.write(key, v.list.size());"),
            new Case(false, READ, "", "for (V v : values) total += v.number; context.write(key, total);"),
            new Case(false, READ, "", "if (V.shared++ < 10) context.write(key, 1);"),
            new Case(false, READ, "", "if (!out.equals(key)) context.write(key, 1); out.set(key);"),
            new Case(
                    false, READ, "", "if (last != null) context.write(key, last.number); for (V v : values) last = v;"),
            new Case(false, READ, "boolean started;", "if (!started) context.write(\"header\", 0); started = true;"),
            new Case(false, READ, "", "for (V v : values) { context.write(key, v.list.size()); v.list.add(\"\"); }"),
            new Case(false, READ, "String top;", "if (top == null) top = key.toString(); context.write(key, top);"),
            new Case(false, READ, "Text top;", "if (top == null) top = key; context.write(key, top);"),
            new Case(
                    false,
                    READ,
                    "boolean seen; int getFirst(V v) { if (!seen) { seen = true; total = v.number; } return total; }",
                    "for (V v : values) context.write(key, getFirst(v));"),
            new Case(
                    false,
                    READ,
                    "String top; String getFirst(Text t) { if (top == null) top = t.toString(); return top; }",
                    "for (V v : values) context.write(key, getFirst(v.text));"),
            new Case(
                    true,
                    READ,
                    "String unit;",
                    "if (unit == null) unit = context.getConfiguration().get(\"u\"); context.write(key, unit);"),
            new Case(false, READ, "", "key.set(\"\"); context.write(key, 1);"),
            new Case(false, READ, "", "context.write(key, key.getBytes().length);"),
            new Case(false, READ, "", "context.write(key, Math.random());"),
            new Case(false, READ, "", "for (V v : values) context.write(key, v);"),
            new Case(false, READ, "", "context.write(key, context.getCounter(\"a\", \"b\").getValue());"),
            new Case(false, READ, "", "context.write(key, context.getTaskAttemptID());"),
            new Case(false, READ, "", "context.nextKey();"),
            new Case(
                    false,
                    READ,
                    "",
                    "new org.apache.hadoop.mapreduce.lib.output.MultipleOutputs<>(context).write(key, key, \"a\");"),
            new Case(false, READ, "protected void setup" + THROWS + "{ c.write(\"header\", 0); }", SUM),
            new Case(
                    false,
                    READ,
                    "protected void cleanup" + THROWS + "{ c.getCounter(\"a\", \"b\").increment(1); }",
                    SUM),
            new Case(
                    false,
                    READ,
                    "public void run" + THROWS + "{ if (c.nextKey()) c.write(c.getCurrentKey(), 0); }",
                    SUM),
            new Case(false, "if (input.readBoolean()) number = input.readInt();", "", SUM),
            new Case(
                    false,
                    READ + "} static V newest; { newest = this;",
                    "Integer first;",
                    "if (first == null) first = V.newest.number; context.write(key, first);"),
            new Case(false, "list.add(input.readUTF());", "", SUM),
            new Case(false, "shared = input.readInt();", "", "context.write(key, V.shared);"),
            new Case(false, "number = shared;", "", SUM + "V.shared = 1;"));

    @TempDir
    Path directory;

    @Test
    void findsStateAcrossGroups() throws IOException {
        MapperAnalyzer analyzer = new MapperAnalyzer(MapperSources.compile(
                CASES.stream()
                        .map(source -> TEMPLATE.formatted(source.readFields(), source.members(), source.reduce()))
                        .toList(),
                17,
                directory));
        SoftAssertions softly = new SoftAssertions();
        for (int index = 0; index < CASES.size(); index++) {
            String outer = "M" + index;
            MapperAnalysis analysis =
                    analyzer.analyzeReducer(new MapperAnalyzer.Subject(outer + "$R", TEXT, outer + "$V", true));
            softly.assertThat(analysis.traits().getIndependent()
                            && !analysis.traits().getHasSplitEffects())
                    .as("%s%n%s", CASES.get(index), analysis.reasons())
                    .isEqualTo(CASES.get(index).isIndependent());
            softly.assertThat(analyzer.mayHaveSideEffects(outer + "$R")
                            && CASES.get(index).isIndependent())
                    .as("side effects of %s", CASES.get(index))
                    .isFalse();
        }
        softly.assertAll();
        assertThat(List.of("mapreduce.Reducer", "mapreduce.lib.reduce.IntSumReducer", "mapred.lib.IdentityReducer"))
                .allSatisfy(name -> assertThat(analyzer.analyzeReducer(new MapperAnalyzer.Subject(
                                        "org.apache.hadoop." + name, TEXT, "org.apache.hadoop.io.IntWritable", true))
                                .reasons())
                        .isEmpty());
    }
}
