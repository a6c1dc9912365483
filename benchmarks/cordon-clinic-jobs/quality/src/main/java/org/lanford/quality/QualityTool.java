package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Common driver code. The last argument of every report is its output directory. */
public abstract class QualityTool extends Configured implements Tool {
    private static final Logger LOG = LoggerFactory.getLogger(QualityTool.class);
    private final String usage;

    protected QualityTool(String usage) {
        this.usage = usage;
    }

    protected abstract boolean runReport(String[] args, Path output) throws Exception;

    @Override
    public int run(String[] args) throws Exception {
        if (args.length != usage.split(" ").length) {
            System.err.println("Usage: " + getClass().getSimpleName() + " [-D name=value] " + usage);
            return 2;
        }
        LOG.info("Starting {} for {}", getClass().getSimpleName(), ReportWindow.from(getConf()));
        return runReport(args, new Path(args[args.length - 1])) ? 0 : 1;
    }

    protected Job createJob(Class<? extends Writable> mapValueClass, Path output) throws IOException {
        Job job = Job.getInstance(getConf(), getClass().getSimpleName() + ":" + output.getName());
        job.setJarByClass(getClass());
        job.setMapOutputKeyClass(Text.class);
        job.setMapOutputValueClass(mapValueClass);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileOutputFormat.setOutputPath(job, output);
        return job;
    }

    protected Job createJob(
            String input,
            Class<? extends Mapper<?, ?, ?, ?>> mapperClass,
            Class<? extends Writable> mapValueClass,
            Path output)
            throws IOException {
        Job job = createJob(mapValueClass, output);
        job.setMapperClass(mapperClass);
        FileInputFormat.addInputPath(job, new Path(input));
        return job;
    }

    protected static Job configureRates(Job job, String... labels) {
        job.getConfiguration().setStrings(RateReducer.LABELS, labels);
        job.setCombinerClass(TallyCombiner.class);
        job.setReducerClass(RateReducer.class);
        return job;
    }

    /** Runs firstStage, aggregates its tallies into output/report, then deletes the intermediate files. */
    protected boolean runWithRollup(Job firstStage, Path output, String... labels) throws Exception {
        Path intermediate = new Path(output, "intermediate");
        FileOutputFormat.setOutputPath(firstStage, intermediate);
        firstStage.setOutputValueClass(Tally.class);
        firstStage.setOutputFormatClass(SequenceFileOutputFormat.class);
        if (!firstStage.waitForCompletion(true)) {
            return false;
        }
        Job rollup = configureRates(createJob(Tally.class, new Path(output, "report")), labels);
        rollup.setInputFormatClass(SequenceFileInputFormat.class);
        FileInputFormat.addInputPath(rollup, intermediate);
        boolean succeeded = rollup.waitForCompletion(true);
        intermediate.getFileSystem(getConf()).delete(intermediate, true);
        return succeeded;
    }
}
