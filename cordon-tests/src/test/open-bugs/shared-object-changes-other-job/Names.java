import java.io.IOException;
import java.security.Security;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Emits a property of a security provider, after it has set that to {@code names.alias} if the job has one. */
public class Names extends Configured implements Tool {
    public static class NameMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String alias = context.getConfiguration().get("names.alias");
            if (alias != null) {
                Security.getProvider("SUN").setProperty("names.alias", alias);
            }
            context.write(offset, new Text(Security.getProvider("SUN").getProperty("names.alias", "none")));
        }
    }

    @Override
    public int run(String[] arguments) throws Exception {
        Job job = Job.getInstance(getConf());
        job.setJarByClass(Names.class);
        job.setMapperClass(NameMapper.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        return job.waitForCompletion(false) ? 0 : 1;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new Names(), arguments));
    }
}
