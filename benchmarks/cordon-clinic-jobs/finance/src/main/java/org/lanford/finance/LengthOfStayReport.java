package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Inpatient days, average length of stay and charge per day. */
public class LengthOfStayReport extends ReportTool {
    public static class StayMapper extends RowMapper<Text, TotalsWritable> {
        private final SimpleDateFormat timeFormat = FinanceUtil.createDateFormat(FinanceUtil.TIMESTAMP);
        private int dimensionIndex;

        public StayMapper() {
            super(Encounters.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            dimensionIndex =
                    Encounters.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "facility"));
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (!"INPATIENT".equals(row[Encounters.TYPE]) || row[Encounters.DISCHARGE_TIME].isEmpty()) {
                return;
            }
            int days = FinanceUtil.countDays(
                    timeFormat.parse(row[Encounters.ADMIT_TIME]), timeFormat.parse(row[Encounters.DISCHARGE_TIME]));
            context.write(
                    new Text(row[dimensionIndex]),
                    new TotalsWritable(
                            BigDecimal.valueOf(Math.max(1, days)),
                            FinanceUtil.parseMoney(row[Encounters.TOTAL_CHARGE])));
        }
    }

    public static class AverageReducer extends Reducer<Text, TotalsWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<TotalsWritable> values, Context context)
                throws IOException, InterruptedException {
            TotalsWritable sum = TotalsWritable.sumTotals(values);
            context.write(
                    key,
                    new Text(sum
                            + "\t" + FinanceUtil.formatRatio(sum.getAmount(0), BigDecimal.valueOf(sum.getCount()))
                            + "\t" + FinanceUtil.formatRatio(sum.getAmount(1), sum.getAmount(0))));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "encounters output");
        Job job = createTotalsJob(StayMapper.class, args[0], args[1]);
        job.setReducerClass(AverageReducer.class);
        job.setOutputValueClass(Text.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new LengthOfStayReport(), args));
    }
}
