package org.lanford.finance;

import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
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
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Billed, allowed, paid and patient amounts per service month, for the general ledger close. */
public class MonthlyRevenueReport extends Configured implements Tool {
    public static class RevenueMapper extends MapReduceBase
            implements Mapper<LongWritable, Text, Text, TotalsWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private final SimpleDateFormat monthFormat = FinanceUtil.createDateFormat("yyyy-MM");
        private int dimensionIndex;

        @Override
        public void configure(JobConf conf) {
            dimensionIndex = Claims.getDimensionIndex(conf.get(FinanceUtil.GROUP_BY));
        }

        @Override
        public void map(LongWritable offset, Text line, OutputCollector<Text, TotalsWritable> output, Reporter reporter)
                throws IOException {
            String[] row = FinanceUtil.splitRow(line, Claims.FIELD_COUNT);
            if (row == null) {
                reporter.incrCounter("Finance", "MALFORMED_OR_HEADER_ROWS", 1);
                return;
            }
            try {
                String month = monthFormat.format(claimFormat.parse(row[Claims.SERVICE_DATE]));
                output.collect(
                        new Text(month + "\t" + row[dimensionIndex]),
                        new TotalsWritable(
                                FinanceUtil.parseMoney(row[Claims.BILLED]), FinanceUtil.parseMoney(row[Claims.ALLOWED]),
                                FinanceUtil.parseMoney(row[Claims.PAID]),
                                        FinanceUtil.parseMoney(row[Claims.PATIENT_AMOUNT])));
            } catch (ParseException | NumberFormatException e) {
                reporter.incrCounter("Finance", "MALFORMED_OR_HEADER_ROWS", 1);
            }
        }
    }

    public static class RevenueReducer extends MapReduceBase
            implements Reducer<Text, TotalsWritable, Text, TotalsWritable> {
        @Override
        public void reduce(
                Text key,
                Iterator<TotalsWritable> values,
                OutputCollector<Text, TotalsWritable> output,
                Reporter reporter)
                throws IOException {
            TotalsWritable sum = new TotalsWritable();
            while (values.hasNext()) {
                sum.addTotals(values.next());
            }
            output.collect(key, sum);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        ReportTool.checkArguments(args, "claims output dimension");
        JobConf conf = new JobConf(getConf(), MonthlyRevenueReport.class);
        conf.setJobName("monthly revenue");
        conf.set(FinanceUtil.GROUP_BY, args[2]);
        conf.setMapperClass(RevenueMapper.class);
        conf.setCombinerClass(RevenueReducer.class);
        conf.setReducerClass(RevenueReducer.class);
        conf.setOutputKeyClass(Text.class);
        conf.setOutputValueClass(TotalsWritable.class);
        FileInputFormat.setInputPaths(conf, new Path(args[0]));
        FileOutputFormat.setOutputPath(conf, new Path(args[1]));
        return JobClient.runJob(conf).isSuccessful() ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new MonthlyRevenueReport(), args));
    }
}
