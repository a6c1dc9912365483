package org.lanford.reports;

import java.io.IOException;
import java.util.Iterator;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.FileInputFormat;
import org.apache.hadoop.mapred.FileOutputFormat;
import org.apache.hadoop.mapred.JobClient;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.Mapper;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reducer;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapred.TextInputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Counts the encounters of one type by diagnosis.
 *
 * <p>Arguments: INPUT OUTPUT ENCOUNTER_TYPE
 */
public class DiagnosisCount extends Configured implements Tool {
    public static class DiagnosisCountMapper extends MapReduceBase
            implements Mapper<LongWritable, Text, Text, LongWritable> {
        private String encounterType;

        @Override
        public void configure(JobConf conf) {
            encounterType = conf.get("report.encounter.type");
        }

        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, LongWritable> output, Reporter reporter)
                throws IOException {
            String line = value.toString();
            if (line.startsWith("patient_id")) {
                return;
            }
            String[] fields = line.split(",");
            if (fields[Columns.ENCOUNTER_TYPE].equals(encounterType)) {
                output.collect(new Text(fields[Columns.DIAGNOSIS_CODE]), new LongWritable(1));
            }
        }
    }

    public static class DiagnosisCountReducer extends MapReduceBase
            implements Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        public void reduce(
                Text key, Iterator<LongWritable> values, OutputCollector<Text, LongWritable> output, Reporter reporter)
                throws IOException {
            long sum = 0;
            while (values.hasNext()) {
                sum += values.next().get();
            }
            output.collect(key, new LongWritable(sum));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        JobConf conf = new JobConf(getConf(), DiagnosisCount.class);
        conf.setJobName("diagnosis count");
        conf.set("report.encounter.type", args[2]);
        conf.setMapperClass(DiagnosisCountMapper.class);
        conf.setReducerClass(DiagnosisCountReducer.class);
        conf.setNumReduceTasks(2);
        conf.setOutputKeyClass(Text.class);
        conf.setOutputValueClass(LongWritable.class);
        conf.setInputFormat(TextInputFormat.class);
        FileInputFormat.setInputPaths(conf, new Path(args[0]));
        FileOutputFormat.setOutputPath(conf, new Path(args[1]));
        JobClient.runJob(conf);
        return 0;
    }

    public static void main(String[] args) throws Exception {
        ToolRunner.run(new DiagnosisCount(), args);
    }
}
