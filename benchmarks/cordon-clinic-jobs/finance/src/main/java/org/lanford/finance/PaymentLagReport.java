package org.lanford.finance;

import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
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
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Median, 90th percentile and maximum days from submission to payment. */
public class PaymentLagReport extends Configured implements Tool {
    public static class LagMapper extends MapReduceBase implements Mapper<LongWritable, Text, Text, IntWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private final Text outputKey = new Text();
        private final IntWritable lagDays = new IntWritable();
        private int dimensionIndex;

        @Override
        public void configure(JobConf conf) {
            dimensionIndex = Claims.getDimensionIndex(conf.get(FinanceUtil.GROUP_BY));
        }

        @Override
        public void map(LongWritable offset, Text line, OutputCollector<Text, IntWritable> output, Reporter reporter)
                throws IOException {
            String[] row = FinanceUtil.splitRow(line, Claims.FIELD_COUNT);
            if (row == null || row[Claims.PAID_DATE].length() == 0) {
                return;
            }
            try {
                lagDays.set(FinanceUtil.countDays(
                        claimFormat.parse(row[Claims.SUBMITTED_DATE]), claimFormat.parse(row[Claims.PAID_DATE])));
                outputKey.set(row[dimensionIndex]);
                output.collect(outputKey, lagDays);
            } catch (ParseException e) {
                reporter.incrCounter("Finance", "INVALID_DATES", 1);
            }
        }
    }

    public static class PercentileReducer extends MapReduceBase implements Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(
                Text key, Iterator<IntWritable> values, OutputCollector<Text, Text> output, Reporter reporter)
                throws IOException {
            List<Integer> lags = new ArrayList<Integer>();
            while (values.hasNext()) {
                lags.add(values.next().get());
            }
            Collections.sort(lags);
            int count = lags.size();
            output.collect(
                    key,
                    new Text(count + "\t" + lags.get(count / 2) + "\t" + lags.get((int) (count * 9L / 10)) + "\t"
                            + lags.get(count - 1)));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        ReportTool.checkArguments(args, "claims output dimension");
        JobConf conf = new JobConf(getConf(), PaymentLagReport.class);
        conf.setJobName("payment lag");
        conf.set(FinanceUtil.GROUP_BY, args[2]);
        conf.setMapperClass(LagMapper.class);
        conf.setReducerClass(PercentileReducer.class);
        conf.setMapOutputValueClass(IntWritable.class);
        conf.setOutputKeyClass(Text.class);
        conf.setOutputValueClass(Text.class);
        FileInputFormat.setInputPaths(conf, new Path(args[0]));
        FileOutputFormat.setOutputPath(conf, new Path(args[1]));
        return JobClient.runJob(conf).isSuccessful() ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new PaymentLagReport(), args));
    }
}
