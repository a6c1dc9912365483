package org.lanford.research;

import java.io.IOException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/** CKD-EPI 2021 eGFR and stage from the latest final creatinine of each adult patient. */
public final class KidneyFunctionStages {
    private KidneyFunctionStages() {}

    public static final class PatientMapper extends RowMapper<Text, Text> {
        public PatientMapper() {
            super(Table.PATIENTS);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            context.write(
                    new Text(row.getText("patient_id")),
                    new Text("P\t" + row.getDate("birth_date") + "\t" + row.getText("sex")));
        }
    }

    public static final class CreatinineMapper extends RowMapper<Text, Text> {
        private Window window;

        public CreatinineMapper() {
            super(Table.LAB_RESULTS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("test_code").equals("CREAT")
                    && row.getText("status").equals("FINAL")
                    && window.containsDate(row, "collected_at")) {
                double value = row.getNumber("value");
                if (value > 0) {
                    context.write(
                            new Text(row.getText("patient_id")),
                            new Text("L\t" + row.getDate("collected_at") + "\t" + value));
                }
            }
        }
    }

    public static final class StageReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Map<Character, String> latest = new HashMap<>();
            for (Text value : values) {
                String entry = value.toString();
                latest.merge(entry.charAt(0), entry, (left, right) -> left.compareTo(right) > 0 ? left : right);
            }
            if (latest.size() < 2) {
                return;
            }
            String[] patient = latest.get('P').split("\t", -1);
            String[] result = latest.get('L').split("\t");
            long age = ChronoUnit.YEARS.between(LocalDate.parse(patient[1]), LocalDate.parse(result[1]));
            if (age < 18 || !Set.of("F", "M").contains(patient[2])) {
                return;
            }
            boolean female = patient[2].equals("F");
            double ratio = Double.parseDouble(result[2]) / (female ? 0.7 : 0.9);
            double rate = 142
                    * StrictMath.pow(ratio, ratio > 1 ? -1.2 : female ? -0.241 : -0.302)
                    * StrictMath.pow(0.9938, age)
                    * (female ? 1.012 : 1);
            String stage = switch ((int) (rate / 15)) {
                case 0 -> "G5";
                case 1 -> "G4";
                case 2 -> "G3b";
                case 3 -> "G3a";
                case 4, 5 -> "G2";
                default -> "G1";
            };
            context.write(key, Reports.formatText("%s\t%.1f\t%s", result[1], rate, stage));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "patients lab_results output_directory");
        Job job =
                Reports.createJob(configuration, KidneyFunctionStages.class, StageReducer.class, Text.class, paths[2]);
        MultipleInputs.addInputPath(job, paths[0], TextInputFormat.class, PatientMapper.class);
        MultipleInputs.addInputPath(job, paths[1], TextInputFormat.class, CreatinineMapper.class);
        Reports.runJob(job);
    }
}
