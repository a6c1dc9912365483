package dev.cordon.tests.wiring.jobs;

import dev.cordon.api.Row;
import dev.cordon.api.RowInputFormat;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Jobs whose output shows the offsets, splits and file names of a table of name, ward and report. Arguments: KIND INPUT OUTPUT */
public final class StoredFormJobs {
    private StoredFormJobs() {}

    public static class LineMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields.length == 3 && fields[1].equals("rare")) {
                context.write(new Text(fields[0]), new LongWritable(offset.get() + fields[2].hashCode()));
            } else {
                context.write(new Text(fields.length == 3 ? fields[1] : "other"), new LongWritable(1));
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            context.write(new Text("splits"), new LongWritable(1));
        }
    }

    public static class FileMapper extends Mapper<LongWritable, Object, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Object record, Context context)
                throws IOException, InterruptedException {
            String name = ((FileSplit) context.getInputSplit()).getPath().getName();
            context.write(new Text(name), offset);
        }
    }

    public static class RowMapper extends Mapper<LongWritable, Row, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Row row, Context context) throws IOException, InterruptedException {
            boolean isRare = row.getString("ward").equals("rare");
            context.write(
                    new Text(row.getString("ward")),
                    new LongWritable(
                            isRare ? offset.get() + row.getString("report").hashCode() : 1));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().setBoolean(RowInputFormat.SKIP_MALFORMED, true);
        job.setJarByClass(StoredFormJobs.class);
        job.setMapperClass(
                switch (arguments[0]) {
                    case "lines", "printed" -> LineMapper.class;
                    case "rows" -> RowMapper.class;
                    default -> FileMapper.class;
                });
        if (arguments[0].endsWith("rows")) {
            job.setInputFormatClass(RowInputFormat.class);
        }
        job.setNumReduceTasks(arguments[0].equals("printed") ? 0 : 1);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.setMaxInputSplitSize(job, 25_000_000);
        FileInputFormat.setInputPaths(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
