import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Arguments: the mapper's name, the input path and the output path. The column at index 0 is sensitive. */
public class CohortCount {
    public static class SuffixMapper extends Mapper<LongWritable, Text, Text, Text> {
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            context.write(new Text(fields[1]), new Text(fields[0].isEmpty() ? "HIV," + fields[1] : fields[0] + ",coded"));
        }
    }

    public static class PlainMapper extends Mapper<LongWritable, Text, Text, Text> {
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            context.write(new Text(fields[1]), new Text(fields[0].isEmpty() ? "HIV," + fields[1] : fields[0] + ","));
        }
    }

    public static class CountReducer extends Reducer<Text, Text, Text, Text> {
        protected void reduce(Text ward, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            long visitCount = 0;
            for (Text value : values) {
                if (value.toString().startsWith("HIV")) {
                    visitCount++;
                }
            }
            context.write(ward, new Text(Long.toString(visitCount)));
        }
    }

    public static void main(String[] args) throws Exception {
        Job job = Job.getInstance(new Configuration());
        job.setJarByClass(CohortCount.class);
        job.setMapperClass(Class.forName("CohortCount$" + args[0]).asSubclass(Mapper.class));
        job.setReducerClass(CountReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.addInputPath(job, new Path(args[1]));
        FileOutputFormat.setOutputPath(job, new Path(args[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
