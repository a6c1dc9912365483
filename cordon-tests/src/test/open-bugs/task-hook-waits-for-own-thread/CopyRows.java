import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Arguments: HOOK INPUT OUTPUT. Copies its input; HOOK selects the mapper's shutdown hook. */
public class CopyRows {
  public static class CopyMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
    @Override
    protected void setup(Context context) throws IOException {
      Thread taskThread = Thread.currentThread();
      Runnable hook = switch (context.getConfiguration().get("hook")) {
        // The usual graceful shutdown. The timeout is absent, as in the Kafka consumer's documented example.
        case "join" -> () -> {
          try {
            taskThread.join();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
        case "error" -> () -> { throw new AssertionError("a resource is still open"); };
        default -> () -> System.err.println("exiting");
      };
      Runtime.getRuntime().addShutdownHook(new Thread(hook));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Configuration configuration = new Configuration();
    configuration.set("hook", arguments[0]);
    configuration.setLong("mapreduce.task.timeout", 10_000);
    Job job = Job.getInstance(configuration, arguments[0]);
    job.setJarByClass(CopyRows.class);
    job.setMapperClass(CopyMapper.class);
    job.setNumReduceTasks(0);
    FileInputFormat.addInputPath(job, new Path(arguments[1]));
    FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
    System.exit(job.waitForCompletion(false) ? 0 : 1);
  }
}
