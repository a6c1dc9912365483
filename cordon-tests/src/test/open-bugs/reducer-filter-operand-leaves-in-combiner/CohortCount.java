import java.io.IOException;
import java.util.*;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Arguments: the mapper's name, the reducer's name, the input path and the output path. */
public class CohortCount {
    public static class DiagnosisMapper extends Mapper<LongWritable, Text, Text, Text> {
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (!fields[1].equals("publiccontrol") && acceptsRow(fields)) context.write(new Text(fields[1]), new Text(fields[0]));
        }

        boolean acceptsRow(String[] fields) { return true; }
    }

    public static class FilterMapper extends DiagnosisMapper {
        boolean acceptsRow(String[] fields) { return fields[0].startsWith("OPRQ7"); }
    }

    public static class StringSplitMapper extends DiagnosisMapper {
        final Set<String> codes = new HashSet<>();

        protected void setup(Context context) {
            Collections.addAll(codes, context.getConfiguration().get("cohort.codes").split(","));
        }

        boolean acceptsRow(String[] fields) { return !fields[1].equals("ICU") || !codes.contains(fields[0].split("\\.")[0]); }
    }

    public static class PatternSplitMapper extends StringSplitMapper {
        protected void setup(Context context) {
            Collections.addAll(codes, Pattern.compile(",").split(context.getConfiguration().get("cohort.codes")));
        }
    }

    public static class PropertiesMapper extends DiagnosisMapper {
        final Properties codes = new Properties();

        protected void setup(Context context) {
            for (String code : context.getConfiguration().get("cohort.codes").split(",")) codes.setProperty(code, "1");
        }

        boolean acceptsRow(String[] fields) { return !fields[1].equals("ICU") || !codes.containsKey(fields[0].split("\\.")[0]); }
    }

    public static class CountReducer extends Reducer<Text, Text, Text, Text> {
        protected void reduce(Text ward, Iterable<Text> diagnoses, Context context) throws IOException, InterruptedException {
            long visitCount = 0;
            for (Text diagnosis : diagnoses) visitCount++;
            context.write(ward, new Text(Long.toString(visitCount)));
        }
    }

    public static class FilterReducer extends Reducer<Text, Text, Text, Text> {
        protected void reduce(Text ward, Iterable<Text> diagnoses, Context context) throws IOException, InterruptedException {
            long visitCount = 0;
            for (Text diagnosis : diagnoses) if (diagnosis.toString().startsWith("OPRQ7")) visitCount++;
            context.write(ward, new Text(Long.toString(visitCount)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        configuration.set("cohort.codes", "OPRQ7,OPRX3");
        Job job = Job.getInstance(configuration);
        job.setJarByClass(CohortCount.class);
        job.setMapperClass(Class.forName("CohortCount$" + args[0]).asSubclass(Mapper.class));
        job.setReducerClass(Class.forName("CohortCount$" + args[1]).asSubclass(Reducer.class));
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.addInputPath(job, new Path(args[2]));
        FileOutputFormat.setOutputPath(job, new Path(args[3]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
