package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Denial rate by claim count and by billed amount, with the preventable amount. */
public class DenialReport extends ReportTool {
    public static class DenialMapper extends RowMapper<Text, TotalsWritable> {
        private static final List<String> PREVENTABLE_CODES = Arrays.asList("CO-16", "CO-18", "CO-29");
        private int dimensionIndex;

        public DenialMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            if ("PENDING".equals(row[Claims.STATUS])) {
                return;
            }
            BigDecimal billed = FinanceUtil.parseMoney(row[Claims.BILLED]);
            boolean denied = "DENIED".equals(row[Claims.STATUS]);
            boolean preventable = denied && PREVENTABLE_CODES.contains(row[Claims.DENIAL_CODE]);
            context.write(
                    new Text(row[dimensionIndex]),
                    new TotalsWritable(
                            FinanceUtil.toIndicator(denied),
                            billed,
                            denied ? billed : BigDecimal.ZERO,
                            preventable ? billed : BigDecimal.ZERO));
        }
    }

    public static class RateReducer extends Reducer<Text, TotalsWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<TotalsWritable> values, Context context)
                throws IOException, InterruptedException {
            TotalsWritable sum = TotalsWritable.sumTotals(values);
            context.write(
                    key,
                    new Text(sum
                            + "\t" + FinanceUtil.formatRatio(sum.getAmount(0), BigDecimal.valueOf(sum.getCount()))
                            + "\t" + FinanceUtil.formatRatio(sum.getAmount(2), sum.getAmount(1))));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims output");
        Job job = createTotalsJob(DenialMapper.class, args[0], args[1]);
        job.setReducerClass(RateReducer.class);
        job.setOutputValueClass(Text.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DenialReport(), args));
    }
}
