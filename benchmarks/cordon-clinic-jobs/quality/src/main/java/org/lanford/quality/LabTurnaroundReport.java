package org.lanford.quality;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.ToolRunner;

/** Minutes from collection to verified result, by priority. */
public class LabTurnaroundReport extends QualityTool {
    public LabTurnaroundReport() {
        super("LAB_RESULTS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new LabTurnaroundReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], TurnaroundMapper.class, LongWritable.class, output);
        job.setReducerClass(PercentileReducer.class);
        return job.waitForCompletion(true);
    }

    public static class TurnaroundMapper extends LabResultMapper<LongWritable> {
        @Override
        protected void processRecord(LabResult result, Context context) throws IOException, InterruptedException {
            if (result.resultedAt() == null || result.resultedAt().isBefore(result.collectedAt())) {
                context.getCounter(RowCounter.MISSING_VALUE).increment(1);
            } else if (result.isVerified()) {
                context.write(
                        new Text(dimension.getKey(result) + "\t" + result.priority()),
                        new LongWritable(Duration.between(result.collectedAt(), result.resultedAt())
                                .toMinutes()));
            }
        }
    }
}
