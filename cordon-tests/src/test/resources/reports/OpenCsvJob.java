import com.opencsv.CSVParser;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Emits each line's first field, from one parser that goes on after a failure. Arguments: input and output directory. */
public class OpenCsvJob extends Mapper<LongWritable, Text, Text, Text> {
    private final CSVParser parser = new CSVParser();

    @Override
    protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
        try {
            String[] fields = parser.parseLine(value.toString());
            context.write(new Text(fields[1]), new Text(fields[0]));
        } catch (IOException e) {
            context.getCounter("lines", "malformed").increment(1);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(OpenCsvJob.class);
        job.setMapperClass(OpenCsvJob.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
