package org.lanford.finance;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Counts claims whose diagnosis has no matching final diagnosis in the chart. Joins, then aggregates. */
public class DiagnosisCodingAudit extends ReportTool {
    public static class ChartMapper extends RowMapper<Text, Text> {
        public ChartMapper() {
            super(10);
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            if ("FINAL".equals(row[7])) {
                context.write(new Text(row[0]), new Text("D\t" + row[5]));
            }
        }
    }

    public static class BilledCodeMapper extends RowMapper<Text, Text> {
        private int dimensionIndex;

        public BilledCodeMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            context.write(
                    new Text(row[Claims.ENCOUNTER_ID]),
                    new Text(String.join(
                            "\t", "C", row[Claims.DIAGNOSIS_CODE], row[dimensionIndex], row[Claims.BILLED])));
        }
    }

    public static class MatchReducer extends Reducer<Text, Text, Text, TotalsWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Set<String> chartCodes = new HashSet<>();
            List<String[]> claims = new ArrayList<>();
            for (Text value : values) {
                String[] parts = value.toString().split("\t", -1);
                if ("D".equals(parts[0])) {
                    chartCodes.add(parts[1]);
                } else {
                    claims.add(parts);
                }
            }
            for (String[] claim : claims) {
                String result = chartCodes.isEmpty()
                        ? "NO_FINAL_DIAGNOSIS"
                        : chartCodes.contains(claim[1]) ? "SUPPORTED" : "MISMATCH";
                try {
                    context.write(
                            new Text(claim[2] + "\t" + result), new TotalsWritable(FinanceUtil.parseMoney(claim[3])));
                } catch (NumberFormatException e) {
                    FinanceUtil.countMalformed(context);
                }
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "diagnoses claims output");
        Path stageDirectory = new Path(args[2], "joined");
        Job job = createJob(stageDirectory.toString());
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, ChartMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, BilledCodeMapper.class);
        job.setReducerClass(MatchReducer.class);
        job.setMapOutputValueClass(Text.class);
        job.setOutputValueClass(TotalsWritable.class);
        job.setOutputFormatClass(SequenceFileOutputFormat.class);
        if (!job.waitForCompletion(true)) {
            return 1;
        }
        Job summary = createJob(new Path(args[2], "summary").toString());
        FileInputFormat.addInputPath(summary, stageDirectory);
        summary.setInputFormatClass(SequenceFileInputFormat.class);
        summary.setCombinerClass(TotalsReducer.class);
        summary.setReducerClass(TotalsReducer.class);
        summary.setOutputValueClass(TotalsWritable.class);
        boolean succeeded = summary.waitForCompletion(true);
        stageDirectory.getFileSystem(getConf()).delete(stageDirectory, true);
        return succeeded ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DiagnosisCodingAudit(), args));
    }
}
