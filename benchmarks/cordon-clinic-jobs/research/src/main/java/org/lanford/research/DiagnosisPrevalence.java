package org.lanford.research;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Distinct patients and final diagnoses per ICD-10 prefix of code.length characters. */
public final class DiagnosisPrevalence {
    private DiagnosisPrevalence() {}

    public static final class CodeMapper extends RowMapper<Text, Text> {
        private int codeLength;
        private Window window;

        public CodeMapper() {
            super(Table.DIAGNOSES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            codeLength = configuration.getInt("code.length", 3);
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("diagnosis_type").equals("FINAL") && window.containsDate(row, "diagnosis_date")) {
                String code = row.getText("icd10_code");
                context.write(
                        new Text(row.getText("patient_id")),
                        new Text(code.substring(0, Math.min(codeLength, code.length()))));
            }
        }
    }

    public static final class PatientReducer extends Reducer<Text, Text, Text, Sums> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Map<String, Integer> counts = new TreeMap<>();
            values.forEach(code -> counts.merge(code.toString(), 1, Integer::sum));
            for (Map.Entry<String, Integer> entry : counts.entrySet()) {
                context.write(new Text(entry.getKey()), Sums.of(1, entry.getValue()));
            }
            context.write(
                    new Text("*ALL"),
                    Sums.of(
                            1,
                            counts.values().stream().mapToInt(Integer::intValue).sum()));
        }
    }

    public static final class CountReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            context.write(key, Reports.formatText("%.0f\t%.0f", total.getValue(0), total.getValue(1)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "diagnoses output_directory");
        Job job = Reports.createJob(
                configuration,
                DiagnosisPrevalence.class,
                PatientReducer.class,
                Text.class,
                new Path(paths[1], "intermediate"));
        Reports.setInput(job, paths[0], CodeMapper.class);
        Reports.runChain(job, CountReducer.class, new Path(paths[1], "report"));
    }
}
