package org.lanford.reports;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Sums the acuity score of each patient's notes, with extra points for each of the given words.
 *
 * <p>Arguments: INPUT OUTPUT WORDS
 */
public class PatientRisk {

    public static class PatientRiskMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Encounter encounter = new Encounter();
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
            if (!encounter.parse(value)) {
                return;
            }
            long score = Lexicon.scoreAcuity(encounter.getNote());
            for (String word : encounter.getNote().split(" ")) {
                if (words.contains(word)) {
                    score += 5;
                }
            }
            outputKey.set(encounter.getString(Columns.PATIENT_ID));
            outputValue.set(score);
            context.write(outputKey, outputValue);
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.set("report.words", args[2]);
        Job job = Job.getInstance(conf, "patient risk");
        job.setJarByClass(PatientRisk.class);
        job.setMapperClass(PatientRiskMapper.class);
        job.setReducerClass(SumReducer.class);
        job.setNumReduceTasks(4);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
