package reuse;

import java.io.IOException;
import java.nio.file.Files;
import java.text.SimpleDateFormat;
import java.util.Date;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Takes the name of the input that its mapper reads, and the output path. */
public class Observed extends Configured implements Tool {
    public static class InputMapper extends Mapper<Text, Text, Text, Text> {
        private int rowCount;

        @Override
        protected void map(Text key, Text value, Context context) throws IOException, InterruptedException {
            context.getCounter("rows", key.toString()).increment(1);
            context.write(key, new Text(value + " " + ++rowCount + " " + readInput(context)));
        }

        private static Object readInput(Context context) throws IOException {
            Configuration configuration = new Configuration(context.getConfiguration());
            FileSystem files = FileSystem.get(configuration);
            return switch (configuration.get("input")) {
                case "nothing", "printed" -> new NormalDistribution().density(1) + new SimpleDateFormat("yyyy").format(new Date(0));
                case "setting" -> configuration.get("alias");
                case "prefix" -> configuration.getPropsWithPrefix("new.");
                case "absent" -> files.exists(new Path("/side/added"));
                case "listing" -> files.listStatus(new Path("/side")).length;
                case "permission" -> files.getFileStatus(new Path("/side/kept")).getPermission();
                case "linked" -> Files.readString(java.nio.file.Path.of("rate.txt"));
                case "clock" -> ((LongSupplier) System::nanoTime).getAsLong() != 0;
                case "date" -> new Date().getTime() > 0;
                case "uuid" -> UUID.randomUUID().version();
                case "sample" -> new NormalDistribution().sample() < 100;
                case "attempt" -> context.getTaskAttemptID().getId();
                default -> throw new IllegalArgumentException(configuration.get("input"));
            };
        }
    }

    public static class ValuePartitioner extends Partitioner<Text, Text> {
        @Override
        public int getPartition(Text key, Text value, int partitionCount) {
            return value.charAt(0) % partitionCount;
        }
    }

    @Override
    public int run(String[] arguments) throws Exception {
        getConf().set("input", arguments[0]);
        getConf().set("alias", "${today}");
        Job job = Job.getInstance(getConf());
        job.setJarByClass(Observed.class);
        job.setInputFormatClass(KeyValueTextInputFormat.class);
        job.setMapperClass(InputMapper.class);
        job.setPartitionerClass(ValuePartitioner.class);
        job.setNumReduceTasks(arguments[0].equals("printed") ? 0 : 2);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.addCacheFile(new Path("/rates/rate.txt").toUri());
        FileInputFormat.addInputPath(job, new Path("/pairs"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        return job.waitForCompletion(false) ? 0 : 1;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new Observed(), arguments));
    }
}
