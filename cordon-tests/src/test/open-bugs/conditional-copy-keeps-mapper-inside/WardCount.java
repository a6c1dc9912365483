import java.io.*;
import java.util.*;
import java.util.function.*;
import org.apache.hadoop.conf.*;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Counts the visits that were not cancelled, by ward. Arguments: mapper, input, output. */
public class WardCount {
    public static class Padding extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields.length < 4) {
                String[] padded = new String[4];
                Arrays.fill(padded, "");
                System.arraycopy(fields, 0, padded, 0, fields.length);
                fields = padded;
            }
            if (!fields[2].equals("cancelled")) { context.write(new Text(fields[1]), new LongWritable(1)); }
        }
    }

    public static class Trimming extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (context.getConfiguration().getBoolean("trim", true)) {
                fields = Arrays.stream(fields).map(String::trim).toArray(String[]::new);
            }
            if (!fields[2].equals("cancelled")) { context.write(new Text(fields[1]), new LongWritable(1)); }
        }
    }

    public static class NullForEmpty extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            List<String> values = new ArrayList<>();
            for (String field : fields) {
                if (field.isEmpty()) { values.add(null); } else { values.add(field.trim()); }
            }
            if (!"cancelled".equals(values.get(2))) { context.write(new Text(fields[1]), new LongWritable(1)); }
        }
    }

    public static class Control extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (!fields[2].equals("cancelled")) { context.write(new Text(fields[1]), new LongWritable(1)); }
        }
    }

    public static void main(String[] args) throws Exception {
        Job job = Job.getInstance(new Configuration());
        job.setJarByClass(WardCount.class);
        job.setMapperClass(Class.forName("WardCount$" + args[0]).asSubclass(Mapper.class));
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(args[1]));
        FileOutputFormat.setOutputPath(job, new Path(args[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
