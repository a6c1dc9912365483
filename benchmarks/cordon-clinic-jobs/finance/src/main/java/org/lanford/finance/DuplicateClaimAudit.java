package org.lanford.finance;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Claims that share patient, service date and one further dimension. */
public class DuplicateClaimAudit extends ReportTool {
    public static class MatchKeyMapper extends Mapper<LongWritable, Text, Text, Text> {
        private int dimensionIndex;

        @Override
        protected void setup(Context context) {
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] row = FinanceUtil.splitRow(line, Claims.FIELD_COUNT);
            if (row == null) {
                FinanceUtil.countMalformed(context);
                return;
            }
            context.write(
                    new Text(row[Claims.PATIENT_ID] + "|" + row[Claims.SERVICE_DATE] + "|" + row[dimensionIndex]),
                    new Text(row[Claims.CLAIM_ID] + ":" + row[Claims.STATUS] + ":" + row[Claims.BILLED]));
        }
    }

    public static class DuplicateReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            List<String> claims = new ArrayList<String>();
            for (Text value : values) {
                claims.add(value.toString());
            }
            if (claims.size() > 1) {
                Collections.sort(claims);
                context.write(key, new Text(claims.size() + "\t" + StringUtils.join(claims, ';')));
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims output");
        Job job = createJob(args[1]);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        job.setMapperClass(MatchKeyMapper.class);
        job.setReducerClass(DuplicateReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DuplicateClaimAudit(), args));
    }
}
