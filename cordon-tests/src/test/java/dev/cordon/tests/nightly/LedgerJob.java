package dev.cordon.tests.nightly;

import java.io.FileWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Copies ROOT/days/2 to ROOT/out, and appends a line to a local file. The line is the result of the class that the setting
 * {@code plugin} names, if any. Arguments: generic options, ROOT, LEDGER
 */
public final class LedgerJob extends Configured implements Tool {
    @Override
    public int run(String[] arguments) throws Exception {
        Object line = getConf().getInstances("plugin", Callable.class).stream()
                .findFirst()
                .orElse(() -> "total")
                .call();
        Job job = Job.getInstance(getConf());
        FileInputFormat.addInputPath(job, new Path(arguments[0], "days/2"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[0], "out"));
        job.waitForCompletion(false);
        try (Writer ledger = new FileWriter(arguments[1], StandardCharsets.UTF_8, true)) {
            ledger.write(line + "\n");
        }
        return 0;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new LedgerJob(), arguments));
    }
}
