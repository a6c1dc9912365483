// Equals DateMatcherRegion without the trigger.
import java.io.*; import java.math.*; import java.text.*; import java.time.*; import java.time.format.*; import java.time.temporal.*;
import java.util.*; import java.util.function.*; import java.util.regex.*; import java.util.stream.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
import org.apache.hadoop.conf.*; import org.apache.hadoop.fs.Path; import org.apache.hadoop.io.*; import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat; import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
public class DateMatcherRegionControl {
public static class M extends Mapper<LongWritable,Text,Text,IntWritable> {
LocalDate d; Matcher x;
protected void setup(Context c) throws IOException, InterruptedException { Configuration conf=c.getConfiguration(); d=LocalDate.parse(conf.get("q.day")); x=Pattern.compile("^a").matcher("ba"); x.useAnchoringBounds(true); }
protected void map(LongWritable offset, Text line, Context c) throws IOException, InterruptedException {
 String[] f=line.toString().split(",",-1); if (f[0].equals("id")) return;
 if (!f[8].startsWith("2026")||f[8].endsWith("30")) return; LocalDate r=LocalDate.parse(f[8]); c.write(new Text(""+(x.reset("ba").region(1,2).find()+" "+r.isBefore(d))), new IntWritable(1));
}
}
public static class R extends Reducer<Text,IntWritable,Text,Text> {
protected void reduce(Text key, Iterable<IntWritable> values, Context c) throws IOException, InterruptedException { Object out;
long n=0; for (IntWritable v: values) n+=v.get(); out=n;
c.write(new Text(key.toString()), new Text(String.valueOf(out))); } }
public static void main(String[] a) throws Exception { Configuration conf=new Configuration(); String p=a[2]; Job job=Job.getInstance(conf,"DateMatcherRegionControl"); conf=job.getConfiguration();
job.setJarByClass(DateMatcherRegionControl.class); job.setMapperClass(M.class); job.setReducerClass(R.class); job.setMapOutputKeyClass(Text.class); job.setMapOutputValueClass(IntWritable.class);
job.setOutputKeyClass(Text.class); job.setOutputValueClass(Text.class); conf.set("q.day",p.equals("1")?"2026-05-10":"2026-05-17");
FileInputFormat.addInputPath(job,new Path(a[0])); FileOutputFormat.setOutputPath(job,new Path(a[1])); System.exit(job.waitForCompletion(false)?0:1); } }
