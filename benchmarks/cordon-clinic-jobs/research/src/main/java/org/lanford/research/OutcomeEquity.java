package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;

/** Proportion of encounters whose outcome.column equals outcome.value, by a patient attribute. */
public final class OutcomeEquity {
    private OutcomeEquity() {}

    public static final class PatientMapper extends RowMapper<Text, Text> {
        private String groupColumn;

        public PatientMapper() {
            super(Table.PATIENTS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "race");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            context.write(new Text(row.getText("patient_id")), new Text("P" + row.getText(groupColumn)));
        }
    }

    public static final class OutcomeMapper extends RowMapper<Text, Text> {
        private String column;
        private String expected;

        public OutcomeMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            column = configuration.get("outcome.column", "disposition");
            expected = configuration.get("outcome.value", "AMA");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            context.write(
                    new Text(row.getText("patient_id")),
                    new Text(row.getText(column).equals(expected) ? "1" : "0"));
        }
    }

    public static final class JoinReducer extends Reducer<Text, Text, Text, Sums> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String group = "";
            long encounterCount = 0;
            long outcomeCount = 0;
            for (Text value : values) {
                String entry = value.toString();
                if (entry.startsWith("P")) {
                    group = entry.compareTo(group) > 0 ? entry : group;
                } else {
                    encounterCount++;
                    outcomeCount += Long.parseLong(entry);
                }
            }
            if (encounterCount > 0) {
                context.write(
                        new Text(group.length() > 1 ? group.substring(1) : "unknown"),
                        Sums.of(encounterCount, outcomeCount));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "patients encounters output_directory");
        Job job = Reports.createJob(
                configuration, OutcomeEquity.class, JoinReducer.class, Text.class, new Path(paths[2], "intermediate"));
        MultipleInputs.addInputPath(job, paths[0], TextInputFormat.class, PatientMapper.class);
        MultipleInputs.addInputPath(job, paths[1], TextInputFormat.class, OutcomeMapper.class);
        Reports.runChain(job, RateReducer.class, new Path(paths[2], "report"));
    }
}
