package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.tuple.Pair;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Top N patients, diagnoses or procedures by billed amount; year to date if an as-of date is set. */
public class TopChargesReport extends ReportTool {
    public static class ChargeMapper extends RowMapper<Text, TotalsWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private Date asOfDate;
        private Date yearStart;
        private int dimensionIndex;

        public ChargeMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
            if (context.getConfiguration().get(FinanceUtil.AS_OF_DATE) != null) {
                asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
                Calendar calendar = Calendar.getInstance(FinanceUtil.UTC, Locale.US);
                calendar.setTime(asOfDate);
                calendar.set(Calendar.DAY_OF_YEAR, 1);
                yearStart = calendar.getTime();
            }
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (asOfDate != null) {
                Date serviceDate = claimFormat.parse(row[Claims.SERVICE_DATE]);
                if (serviceDate.before(yearStart) || serviceDate.after(asOfDate)) {
                    return;
                }
            }
            context.write(
                    new Text(row[dimensionIndex]),
                    new TotalsWritable(
                            FinanceUtil.parseMoney(row[Claims.BILLED]), FinanceUtil.parseMoney(row[Claims.PAID])));
        }
    }

    public static class RankReducer extends Reducer<Text, Text, Text, Text> {
        private final TreeMap<Pair<BigDecimal, String>, String> ranking = new TreeMap<>();
        private int limit;

        @Override
        protected void setup(Context context) {
            limit = context.getConfiguration().getInt("finance.top.count", 100);
        }

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) {
            for (Text value : values) {
                BigDecimal billed = new BigDecimal(value.toString().split("\t")[1]);
                ranking.put(Pair.of(billed.negate(), key.toString()), value.toString());
                if (ranking.size() > limit) {
                    ranking.pollLastEntry();
                }
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            int rank = 0;
            for (Map.Entry<Pair<BigDecimal, String>, String> entry : ranking.entrySet()) {
                rank++;
                context.write(new Text(rank + "\t" + entry.getKey().getRight()), new Text(entry.getValue()));
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims output");
        Path totalsDirectory = new Path(args[1], "totals");
        if (!createTotalsJob(ChargeMapper.class, args[0], totalsDirectory.toString())
                .waitForCompletion(true)) {
            return 1;
        }
        Job job = createJob(new Path(args[1], "top").toString());
        FileInputFormat.addInputPath(job, totalsDirectory);
        job.setInputFormatClass(KeyValueTextInputFormat.class);
        job.setReducerClass(RankReducer.class);
        job.setNumReduceTasks(1);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new TopChargesReport(), args));
    }
}
