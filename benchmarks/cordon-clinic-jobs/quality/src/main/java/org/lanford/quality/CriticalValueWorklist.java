package org.lanford.quality;

import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Critical lab values, with one output file for each region. */
public class CriticalValueWorklist extends QualityTool {
    public CriticalValueWorklist() {
        super("LAB_RESULTS FACILITIES_CSV OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new CriticalValueWorklist(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], CriticalMapper.class, Text.class, output);
        job.getConfiguration().set("quality.facilities.path", args[1]);
        job.setReducerClass(RegionReducer.class);
        LazyOutputFormat.setOutputFormatClass(job, TextOutputFormat.class);
        return job.waitForCompletion(true);
    }

    public static class CriticalMapper extends LabResultMapper<Text> {
        private Map<String, String> regions;

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            super.setup(context);
            regions = FacilityLookup.loadColumn(context.getConfiguration(), "region");
        }

        @Override
        protected void processRecord(LabResult result, Context context) throws IOException, InterruptedException {
            if (("HH".equals(result.flag()) || "LL".equals(result.flag())) && !"CANCELLED".equals(result.status())) {
                context.write(
                        new Text(String.join(
                                "\t", result.facilityId(), result.collectedAt().toString(), result.id())),
                        new Text(String.join(
                                "\t",
                                regions.getOrDefault(result.facilityId(), "Unknown"),
                                result.patientId(),
                                result.testCode(),
                                result.value(),
                                result.unit(),
                                result.flag())));
            }
        }
    }

    public static class RegionReducer extends Reducer<Text, Text, Text, Text> {
        private MultipleOutputs<Text, Text> outputs;

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            super.setup(context);
            outputs = new MultipleOutputs<>(context);
        }

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            for (Text value : values) {
                String[] fields = value.toString().split("\t", 2);
                outputs.write(key, new Text(fields[1]), fields[0].replaceAll("\\W", "_"));
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            outputs.close();
        }
    }
}
