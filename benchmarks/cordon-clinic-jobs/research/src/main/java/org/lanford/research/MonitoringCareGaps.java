package org.lanford.research;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/** Patients with a diagnosis matching cohort.codes and no test.code result in the reporting window. */
public final class MonitoringCareGaps {
    private MonitoringCareGaps() {}

    public static final class CohortMapper extends RowMapper<Text, Text> {
        private Pattern codes;

        public CohortMapper() {
            super(Table.DIAGNOSES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            codes = Pattern.compile(configuration.get("cohort.codes", "E1[01]"));
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (codes.matcher(row.getText("icd10_code")).lookingAt()) {
                context.write(
                        new Text(row.getText("patient_id")),
                        new Text(row.getText("diagnosis_date") + "\t" + row.getText("facility_id")));
            }
        }
    }

    public static final class ResultMapper extends RowMapper<Text, Text> {
        private String testCode;
        private Window window;

        public ResultMapper() {
            super(Table.LAB_RESULTS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            testCode = configuration.get("test.code", "A1C");
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("test_code").equals(testCode)
                    && !row.getText("status").equals("CANCELLED")
                    && window.containsDate(row, "collected_at")) {
                context.write(new Text(row.getText("patient_id")), new Text("TESTED"));
            }
        }
    }

    public static final class GapReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String latest = "";
            for (Text value : values) {
                String entry = value.toString();
                if (entry.equals("TESTED")) {
                    return;
                }
                latest = entry.compareTo(latest) > 0 ? entry : latest;
            }
            context.write(key, new Text(latest));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "diagnoses lab_results output_directory");
        Job job = Reports.createJob(configuration, MonitoringCareGaps.class, GapReducer.class, Text.class, paths[2]);
        MultipleInputs.addInputPath(job, paths[0], TextInputFormat.class, CohortMapper.class);
        MultipleInputs.addInputPath(job, paths[1], TextInputFormat.class, ResultMapper.class);
        Reports.runJob(job);
    }
}
