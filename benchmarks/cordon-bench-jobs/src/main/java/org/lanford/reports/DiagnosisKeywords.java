package org.lanford.reports;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Counts occurrences of the given words in the notes, by diagnosis.
 *
 * <p>Arguments: INPUT OUTPUT WORDS
 */
public class DiagnosisKeywords extends Configured implements Tool {

    public static class DiagnosisKeywordsMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
        private Set<String> words;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            words = new HashSet<>(Arrays.asList(conf.getStrings("report.words")));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields[0].equals("patient_id")) {
                return;
            }
            long count = 0;
            for (String word : Notes.tokenize(fields[Columns.NOTE])) {
                if (words.contains(word)) {
                    count++;
                }
            }
            outputKey.set(fields[Columns.DIAGNOSIS_CODE]);
            outputValue.set(count);
            context.write(outputKey, outputValue);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.set("report.words", args[2]);
        Job job = Job.getInstance(conf, "diagnosis keywords");
        job.setJarByClass(DiagnosisKeywords.class);
        job.setMapperClass(DiagnosisKeywordsMapper.class);
        job.setReducerClass(SumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DiagnosisKeywords(), args));
    }
}
