// Equals StatusInLoop without the trigger.
import java.io.*; import java.math.*; import java.text.*; import java.time.*; import java.time.format.*; import java.time.temporal.*;
import java.util.*; import java.util.function.*; import java.util.regex.*; import java.util.stream.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
import org.apache.hadoop.conf.*; import org.apache.hadoop.fs.Path; import org.apache.hadoop.io.*; import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat; import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
public class StatusInLoopControl {
public static class M extends Mapper<LongWritable,Text,Text,Text> {
protected void map(LongWritable offset, Text line, Context c) throws IOException, InterruptedException {
 String[] f=line.toString().split(",",-1); if (f[0].equals("id")) return;
 c.write(new Text(f[2]), new Text(f[7]));
}
}
public static class R extends Reducer<Text,Text,Text,Text> {
protected void reduce(Text key, Iterable<Text> values, Context c) throws IOException, InterruptedException { Object out;
int n=0; for (Text v: values) { String s=v.toString(); n++; c.setStatus(s); } out=n;
c.write(new Text(key.toString()), new Text(String.valueOf(out))); } }
public static void main(String[] a) throws Exception { Configuration conf=new Configuration(); String p=a[2]; Job job=Job.getInstance(conf,"StatusInLoopControl"); conf=job.getConfiguration();
job.setJarByClass(StatusInLoopControl.class); job.setMapperClass(M.class); job.setReducerClass(R.class); job.setMapOutputKeyClass(Text.class); job.setMapOutputValueClass(Text.class);
job.setOutputKeyClass(Text.class); job.setOutputValueClass(Text.class); 
FileInputFormat.addInputPath(job,new Path(a[0])); FileOutputFormat.setOutputPath(job,new Path(a[1])); System.exit(job.waitForCompletion(false)?0:1); } }
