// Equals ReusedBuffer without the trigger.
import java.io.*; import java.math.*; import java.text.*; import java.time.*; import java.time.format.*; import java.time.temporal.*;
import java.util.*; import java.util.function.*; import java.util.regex.*; import java.util.stream.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
import org.apache.hadoop.conf.*; import org.apache.hadoop.fs.Path; import org.apache.hadoop.io.*; import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat; import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
public class ReusedBufferControl {
public static class M extends Mapper<LongWritable,Text,Text,IntWritable> {
final String[] buffer=new String[32];
protected void map(LongWritable offset, Text line, Context c) throws IOException, InterruptedException {
 String[] f=line.toString().split(",",-1); if (f[0].equals("id")) return;
 String[] w=Arrays.asList(f[6].split(" ")).toArray(buffer); c.write(new Text(""+(w[20])), new IntWritable(1));
}
}
public static class R extends Reducer<Text,IntWritable,Text,Text> {
protected void reduce(Text key, Iterable<IntWritable> values, Context c) throws IOException, InterruptedException { Object out;
long n=0; for (IntWritable v: values) n+=v.get(); out=n;
c.write(new Text(key.toString()), new Text(String.valueOf(out))); } }
public static void main(String[] a) throws Exception { Configuration conf=new Configuration(); String p=a[2]; Job job=Job.getInstance(conf,"ReusedBufferControl"); conf=job.getConfiguration();
job.setJarByClass(ReusedBufferControl.class); job.setMapperClass(M.class); job.setReducerClass(R.class); job.setMapOutputKeyClass(Text.class); job.setMapOutputValueClass(IntWritable.class);
job.setOutputKeyClass(Text.class); job.setOutputValueClass(Text.class); 
FileInputFormat.addInputPath(job,new Path(a[0])); FileOutputFormat.setOutputPath(job,new Path(a[1])); System.exit(job.waitForCompletion(false)?0:1); } }
