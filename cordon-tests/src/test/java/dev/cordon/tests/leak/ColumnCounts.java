package dev.cordon.tests.leak;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Counts the lines with each value of a column. Arguments: input, output and the column's index. */
public final class ColumnCounts extends Mapper<LongWritable, Text, Text, LongWritable> {
    private int columnIndex;

    @Override
    protected void setup(Context context) {
        columnIndex = context.getConfiguration().getInt("column.index", 0);
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        context.write(new Text(line.toString().split(",", -1)[columnIndex]), new LongWritable(1));
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set("column.index", arguments[2]);
        job.setJarByClass(ColumnCounts.class);
        job.setMapperClass(ColumnCounts.class);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
