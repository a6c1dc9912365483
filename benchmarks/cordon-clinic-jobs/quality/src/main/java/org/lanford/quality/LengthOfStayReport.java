package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.ToolRunner;

/** Length of stay distribution, in minutes, for quality.encounter.type. */
public class LengthOfStayReport extends QualityTool {
    public LengthOfStayReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new LengthOfStayReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], StayMapper.class, LongWritable.class, output);
        job.setReducerClass(PercentileReducer.class);
        return job.waitForCompletion(true);
    }

    public static class StayMapper extends EncounterMapper<LongWritable> {
        private EncounterType type;

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            super.setup(context);
            type = context.getConfiguration().getEnum("quality.encounter.type", EncounterType.INPATIENT);
        }

        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() == type && encounter.isDischarged()) {
                context.write(new Text(dimension.getKey(encounter)), new LongWritable(encounter.getStayMinutes()));
            }
        }
    }
}
