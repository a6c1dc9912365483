package org.lanford.quality;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Charlson comorbidity index and estimated ten-year survival for each patient, without age adjustment. */
public class CharlsonIndexReport extends QualityTool {
    public CharlsonIndexReport() {
        super("DIAGNOSES OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new CharlsonIndexReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], ConditionMapper.class, Text.class, output);
        job.setReducerClass(IndexReducer.class);
        return job.waitForCompletion(true);
    }

    enum Condition {
        INFARCTION(1, "I21|I22|I252"),
        HEART_FAILURE(1, "I50|I110"),
        VASCULAR(1, "I7[013]"),
        STROKE(1, "I6|G45"),
        DEMENTIA(1, "F0[0-3]|G30"),
        PULMONARY(1, "J4[0-7]"),
        RHEUMATIC(1, "M0[56]|M3[2-4]"),
        ULCER(1, "K2[5-8]"),
        LIVER(1, "K7[034]"),
        DIABETES(1, "E1[0-4]"),
        PARALYSIS(2, "G8[12]"),
        RENAL(2, "N1[89]"),
        METASTASIS(6, "C7[7-9]|C80"),
        CANCER(2, "C"),
        HIV(6, "B2[0-4]");

        private final int weight;
        private final Pattern prefix;

        Condition(int weight, String prefix) {
            this.weight = weight;
            this.prefix = Pattern.compile(prefix);
        }
    }

    public static class ConditionMapper extends DiagnosisMapper<Text> {
        @Override
        protected void processRecord(Diagnosis diagnosis, Context context) throws IOException, InterruptedException {
            if (!"FINAL".equals(diagnosis.type())) {
                return;
            }
            for (Condition condition : Condition.values()) {
                if (condition.prefix.matcher(diagnosis.code()).lookingAt()) {
                    context.write(new Text(diagnosis.patientId()), new Text(condition.name()));
                    return;
                }
            }
        }
    }

    public static class IndexReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Set<Condition> conditions = EnumSet.noneOf(Condition.class);
            values.forEach(value -> conditions.add(Condition.valueOf(value.toString())));
            if (conditions.contains(Condition.METASTASIS)) {
                conditions.remove(Condition.CANCER);
            }
            int score =
                    conditions.stream().mapToInt(condition -> condition.weight).sum();
            double survival = StrictMath.pow(0.983, StrictMath.exp(0.9 * score));
            context.write(key, new Text(String.format(Locale.ROOT, "%d\t%.3f\t%s", score, survival, conditions)));
        }
    }
}
