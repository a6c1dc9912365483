package dev.cordon.tests.leak;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Context;
import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Counts the lines of each division, which a lookup table gives for each ward. Arguments: input, output and table. */
public final class WardDivisions extends Mapper<LongWritable, Text, Text, LongWritable> {
    private final Map<String, String> divisionsByWard = new HashMap<>();

    @Override
    protected void setup(Context context) throws IOException {
        try (BufferedReader reader = new BufferedReader(new FileReader("wards.csv", UTF_8))) {
            reader.readLine();
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                String[] fields = line.split(",", -1);
                divisionsByWard.put(fields[0], fields[1]);
            }
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        context.write(
                new Text(divisionsByWard.getOrDefault(line.toString().split(",", -1)[0], "")), new LongWritable(1));
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(WardDivisions.class);
        job.setMapperClass(WardDivisions.class);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.addCacheFile(new URI(arguments[2] + "#wards.csv"));
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
