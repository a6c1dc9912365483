// Equals AliasedMembers without the trigger.
import java.io.*; import java.math.*; import java.text.*; import java.time.*; import java.time.format.*; import java.time.temporal.*;
import java.util.*; import java.util.function.*; import java.util.regex.*; import java.util.stream.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
import org.apache.hadoop.conf.*; import org.apache.hadoop.fs.Path; import org.apache.hadoop.io.*; import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat; import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
public class AliasedMembersControl {
public static class K implements WritableComparable<K> { Text a=new Text(); Text b=new Text(); public void write(DataOutput o) throws IOException { a.write(o); b.write(o); } public void readFields(DataInput i) throws IOException { a.readFields(i); b.readFields(i); } public int hashCode(){ return a.hashCode(); } public int compareTo(K o){return toString().compareTo(o.toString());} public String toString(){return ""+a;} }
public static class M extends Mapper<LongWritable,Text,K,IntWritable> {
protected void map(LongWritable offset, Text line, Context c) throws IOException, InterruptedException {
 String[] f=line.toString().split(",",-1); if (f[0].equals("id")) return;
 K k=new K(); k.a=new Text(f[2]); k.b=new Text(f[7]); c.write(k,new IntWritable(1));
}
}
public static class R extends Reducer<K,IntWritable,Text,Text> {
protected void reduce(K key, Iterable<IntWritable> values, Context c) throws IOException, InterruptedException { Object out;
long n=0; for (IntWritable v: values) n+=v.get(); out=n;
c.write(new Text(key.toString()), new Text(String.valueOf(out))); } }
public static void main(String[] a) throws Exception { Configuration conf=new Configuration(); String p=a[2]; Job job=Job.getInstance(conf,"AliasedMembersControl"); conf=job.getConfiguration();
job.setJarByClass(AliasedMembersControl.class); job.setMapperClass(M.class); job.setReducerClass(R.class); job.setMapOutputKeyClass(K.class); job.setMapOutputValueClass(IntWritable.class);
job.setOutputKeyClass(Text.class); job.setOutputValueClass(Text.class); job.setNumReduceTasks(3);
FileInputFormat.addInputPath(job,new Path(a[0])); FileOutputFormat.setOutputPath(job,new Path(a[1])); System.exit(job.waitForCompletion(false)?0:1); } }
