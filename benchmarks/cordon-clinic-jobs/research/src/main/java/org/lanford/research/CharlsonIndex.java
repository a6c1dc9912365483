package org.lanford.research;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Charlson comorbidity index and predicted ten-year survival per patient, without age points. */
public final class CharlsonIndex {
    private CharlsonIndex() {}

    private record Condition(String name, int weight, Pattern codes) {
        Condition(String name, int weight, String codes) {
            this(name, weight, Pattern.compile(codes));
        }
    }

    private static final List<Condition> CONDITIONS = List.of(
            new Condition("infarction", 1, "I2[12]|I252"), new Condition("heart_failure", 1, "I50|I110|I42"),
            new Condition("vascular", 1, "I7[01]|I739"), new Condition("stroke", 1, "I6|G4[56]"),
            new Condition("dementia", 1, "F0[0-3]|G30"), new Condition("pulmonary", 1, "J4[0-7]|J6[0-7]"),
            new Condition("rheumatic", 1, "M0[56]|M3[2-4]"), new Condition("ulcer", 1, "K2[5-8]"),
            new Condition("liver", 1, "B18|K7[034]"), new Condition("diabetes", 1, "E1[0-4]"),
            new Condition("diabetic_complication", 1, "E1[0-4][2-57]"), new Condition("paralysis", 2, "G8[12]"),
            new Condition("renal", 2, "N1[89]|Z992"), new Condition("cancer", 2, "C"),
            new Condition("metastasis", 4, "C7[7-9]|C80"), new Condition("hiv", 6, "B2[0-4]"));

    public static final class ConditionMapper extends RowMapper<Text, IntWritable> {
        private final Map<String, Integer> masks = new HashMap<>();
        private Window window;

        public ConditionMapper() {
            super(Table.DIAGNOSES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            int mask = masks.computeIfAbsent(
                    row.getText("icd10_code"),
                    code -> IntStream.range(0, CONDITIONS.size())
                            .filter(index ->
                                    CONDITIONS.get(index).codes().matcher(code).lookingAt())
                            .map(index -> 1 << index)
                            .sum());
            if (mask != 0 && window.containsDate(row, "diagnosis_date")) {
                context.write(new Text(row.getText("patient_id")), new IntWritable(mask));
            }
        }
    }

    public static final class ScoreReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            BitSet present = new BitSet();
            values.forEach(mask -> present.or(BitSet.valueOf(new long[] {mask.get()})));
            List<Condition> conditions =
                    present.stream().mapToObj(CONDITIONS::get).toList();
            int score = conditions.stream().mapToInt(Condition::weight).sum();
            context.write(
                    key,
                    Reports.formatText(
                            "%d\t%.3f\t%s",
                            score,
                            StrictMath.pow(0.983, StrictMath.exp(0.9 * score)),
                            conditions.stream().map(Condition::name).collect(Collectors.joining(","))));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "diagnoses output_directory");
        Job job =
                Reports.createJob(configuration, CharlsonIndex.class, ScoreReducer.class, IntWritable.class, paths[1]);
        Reports.setInput(job, paths[0], ConditionMapper.class);
        Reports.runJob(job);
    }
}
