import dev.cordon.tests.wiring.jobs.CounterFile;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Arguments: FORMAT MAPPER REDUCER_COUNT INPUT OUTPUT. The input has the directories csv and sequence. */
@SuppressWarnings({"rawtypes", "unchecked"})
public class FormatJobs {
    public static class Plain extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void map(Object key, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",");
            context.write(new Text(fields[1]), new Text(fields[0] + "/" + fields[2]));
        }
    }

    public static class LongKey extends Mapper<org.apache.hadoop.io.LongWritable, Text, Text, Text> {
        @Override
        protected void map(org.apache.hadoop.io.LongWritable key, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text(line.toString().split(",")[1]), new Text());
        }
    }

    public static class Effects extends Plain {
        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            context.write(new Text("split"), new Text("setup"));
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            context.write(new Text("split"), new Text("cleanup"));
        }
    }

    public static class Totals extends Mapper<Object, Text, Text, Text> {
        private final Map<String, Integer> counts = new TreeMap<>();

        @Override
        protected void setup(Context context) {
            context.getCounter("test", "splits").increment(1);
        }

        @Override
        protected void map(Object key, Text line, Context context) {
            counts.merge(line.toString().split(",")[1], 1, Integer::sum);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Integer> count : counts.entrySet()) {
                context.write(new Text(count.getKey()), new Text(count.getValue().toString()));
            }
        }
    }

    public static class Keyed extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void map(Object key, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text(line.toString().split(",")[1]), new Text(key.toString()));
        }
    }

    public static class KeyFilter extends Mapper<Text, Text, Text, Text> {
        @Override
        protected void map(Text key, Text value, Context context) throws IOException, InterruptedException {
            if (!key.toString().contains("Xv99")) {
                context.write(new Text(value.toString().split(",")[0]), new Text());
            }
        }
    }

    public static class Silent extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void map(Object key, Text line, Context context) throws IOException, InterruptedException {
            if (line.toString().split(",")[2].equals("777")) {
                context.write(line, new Text());
            }
        }
    }

    public static class OldApi extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<Object, Text, Text, Text> {
        @Override
        public void map(Object key, Text line, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            String[] fields = line.toString().split(",");
            output.collect(new Text(fields[1]), new Text(fields[0]));
        }
    }

    public static void main(String[] args) throws Exception {
        JobConf configuration = new JobConf(new Configuration(), FormatJobs.class);
        configuration.setLong(FileInputFormat.SPLIT_MAXSIZE, args[0].equals("mixed") ? 400_000 : 90_000);
        configuration.set(KeyValueLineRecordReader.KEY_VALUE_SEPARATOR, ",");
        Class mapper = Class.forName("FormatJobs$" + args[1]);
        Path csv = new Path(args[3], "csv");
        Path sequence = new Path(args[3], "sequence");
        if (mapper == OldApi.class) {
            org.apache.hadoop.mapred.lib.MultipleInputs.addInputPath(
                    configuration, csv, org.apache.hadoop.mapred.lib.CombineTextInputFormat.class, mapper);
            org.apache.hadoop.mapred.lib.MultipleInputs.addInputPath(
                    configuration, sequence, org.apache.hadoop.mapred.SequenceFileInputFormat.class, mapper);
        }
        Job job = Job.getInstance(configuration, args[0]);
        if (!args[0].equals("mixed")) {
            job.setMapperClass(mapper);
            FileInputFormat.addInputPath(job, args[0].equals("sequence") ? sequence : csv);
        }
        switch (args[0]) {
            case "combined" -> job.setInputFormatClass(CombineTextInputFormat.class);
            case "sequence" -> job.setInputFormatClass(SequenceFileInputFormat.class);
            case "keyed" -> job.setInputFormatClass(KeyValueTextInputFormat.class);
            case "lazy" -> LazyOutputFormat.setOutputFormatClass(job, TextOutputFormat.class);
            default -> {
                if (mapper != OldApi.class) {
                    MultipleInputs.addInputPath(job, csv, CombineTextInputFormat.class, mapper);
                    MultipleInputs.addInputPath(job, sequence, SequenceFileInputFormat.class, Plain.class);
                }
            }
        }
        job.setNumReduceTasks(Integer.parseInt(args[2]));
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileOutputFormat.setOutputPath(job, new Path(args[4]));
        if (!job.waitForCompletion(false)) {
            System.exit(1);
        }
        CounterFile.write(job.getCounters(), configuration, new Path(args[4]));
    }
}
