package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Writes category totals to OUTPUT/totals, then the ten largest to OUTPUT/top.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN
 */
public class TopCategories extends Configured implements Tool {
    public static class RankMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split("\t");
            context.write(new LongWritable(Long.parseLong(fields[1])), new Text(fields[0]));
        }
    }

    public static class RankReducer extends Reducer<LongWritable, Text, LongWritable, Text> {
        private int rank;

        @Override
        protected void reduce(LongWritable key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            for (Text value : values) {
                if (rank < 10) {
                    rank++;
                    context.write(key, value);
                }
            }
        }
    }

    public static class TopCategoriesMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
        private int keyColumn;
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            outputKey.set(fields[keyColumn]);
            outputValue.set(Long.parseLong(fields[valueColumn]));
            context.write(outputKey, outputValue);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "top categories");
        job.setJarByClass(TopCategories.class);
        job.setMapperClass(TopCategoriesMapper.class);
        job.setCombinerClass(SumReducer.class);
        job.setReducerClass(SumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        Path totals = new Path(args[1], "totals");
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, totals);
        if (!job.waitForCompletion(true)) {
            return 1;
        }

        Job ranking = Job.getInstance(conf, "top categories ranking");
        ranking.setJarByClass(TopCategories.class);
        ranking.setMapperClass(RankMapper.class);
        ranking.setReducerClass(RankReducer.class);
        ranking.setSortComparatorClass(LongWritable.DecreasingComparator.class);
        ranking.setOutputKeyClass(LongWritable.class);
        ranking.setOutputValueClass(Text.class);
        FileInputFormat.addInputPath(ranking, totals);
        FileOutputFormat.setOutputPath(ranking, new Path(args[1], "top"));
        return ranking.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new TopCategories(), args));
    }
}
