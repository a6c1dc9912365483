import java.io.IOException;
import java.util.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Arguments: INPUT OUTPUT CACHE_URI CONTROL. The mapper selects its exclusion list among the cache files. */
public class Lookup extends Mapper<LongWritable, Text, LongWritable, Text> {
    private final Set<String> excludedWards = new HashSet<>();

    @Override
    protected void setup(Context context) throws IOException {
        Configuration configuration = context.getConfiguration();
        for (java.net.URI uri : context.getCacheFiles()) {
            if (uri.toString().equals(configuration.get("exclusions.uri")) || configuration.getBoolean("control", false)) {
                try (FSDataInputStream input = FileSystem.get(uri, configuration).open(new Path(uri))) {
                    excludedWards.addAll(new String(input.readAllBytes()).lines().toList());
                }
            }
        }
    }

    @Override
    protected void map(LongWritable offset, Text ward, Context context) throws IOException, InterruptedException {
        if (!excludedWards.contains(ward.toString())) {
            context.write(offset, ward);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(Lookup.class);
        job.setMapperClass(Lookup.class);
        job.addCacheFile(new java.net.URI(arguments[2]));
        job.getConfiguration().set("exclusions.uri", arguments[2]);
        job.getConfiguration().setBoolean("control", arguments[3].equals("1"));
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
