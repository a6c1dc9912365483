import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Counts visits by ward, less one family of codes. The code is the complaint, or the diagnosis if the complaint is empty. */
public class CohortCount {
    public static class CodeMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        static List<String> parseLine(String line) {
            List<String> fields = new ArrayList<>();
            int start = 0;
            for (int index = 0; index <= line.length(); index++) {
                if (index == line.length() || line.charAt(index) == ',') {
                    if (index > start) {
                        fields.add(line.substring(start, index));
                    }
                    start = index + 1;
                }
            }
            return fields;
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            List<String> fields = parseLine(line.toString());
            if (!fields.get(1).matches("OPRQ7.*")) {
                context.write(new Text(fields.get(0)), new LongWritable(1));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(CohortCount.class);
        job.setMapperClass(CodeMapper.class);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
