package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Arrays;
import java.util.Date;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.util.ToolRunner;

/** Billed amounts open on the as-of date, in 30-day buckets from submission. */
public class ReceivablesAgingReport extends ReportTool {
    public static class AgingMapper extends Mapper<LongWritable, Text, Text, TotalsWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private Date asOfDate;
        private int dimensionIndex;

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] row = FinanceUtil.splitRow(line, Claims.FIELD_COUNT);
            if (row == null) {
                FinanceUtil.countMalformed(context);
                return;
            }
            try {
                int ageDays = FinanceUtil.countDays(claimFormat.parse(row[Claims.SUBMITTED_DATE]), asOfDate);
                boolean settled = !row[Claims.PAID_DATE].isEmpty()
                        && !claimFormat.parse(row[Claims.PAID_DATE]).after(asOfDate);
                if (ageDays < 0 || settled) {
                    return;
                }
                BigDecimal[] buckets = new BigDecimal[6];
                Arrays.fill(buckets, BigDecimal.ZERO);
                buckets[5] = FinanceUtil.parseMoney(row[Claims.BILLED]);
                buckets[Math.min(4, Math.max(0, ageDays - 1) / 30)] = buckets[5];
                context.write(new Text(row[dimensionIndex]), new TotalsWritable(buckets));
            } catch (ParseException | NumberFormatException e) {
                FinanceUtil.countMalformed(context);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims output");
        return createTotalsJob(AgingMapper.class, args[0], args[1]).waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new ReceivablesAgingReport(), args));
    }
}
