package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.tuple.Pair;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Each payer's share of gross charges per facility name, region or facility type. */
public class PayerMixReport extends ReportTool {
    public static class MixMapper extends RowMapper<Text, Text> {
        private final Map<Pair<String, String>, BigDecimal> charges = new HashMap<>();
        private Map<String, String[]> facilities;
        private int lookupIndex;

        public MixMapper() {
            super(Encounters.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) throws IOException {
            facilities = FinanceUtil.loadLookup(context.getConfiguration().get("finance.facilities"));
            String level = context.getConfiguration().get(FinanceUtil.GROUP_BY, "facility");
            lookupIndex = "region".equals(level) ? 2 : "type".equals(level) ? 3 : 1;
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            String[] facility = facilities.get(row[Encounters.FACILITY_ID]);
            String group = facility == null ? "UNKNOWN" : facility[lookupIndex];
            charges.merge(
                    Pair.of(group, row[Encounters.PAYER]),
                    FinanceUtil.parseMoney(row[Encounters.TOTAL_CHARGE]),
                    BigDecimal::add);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<Pair<String, String>, BigDecimal> entry : charges.entrySet()) {
                context.write(
                        new Text(entry.getKey().getLeft()),
                        new Text(entry.getValue() + "\t" + entry.getKey().getRight()));
            }
        }
    }

    public static class ShareReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Map<String, BigDecimal> payerCharges = new TreeMap<>();
            BigDecimal total = BigDecimal.ZERO;
            for (Text value : values) {
                String[] parts = value.toString().split("\t", 2);
                BigDecimal charge = new BigDecimal(parts[0]);
                payerCharges.merge(parts[1], charge, BigDecimal::add);
                total = total.add(charge);
            }
            for (Map.Entry<String, BigDecimal> entry : payerCharges.entrySet()) {
                context.write(
                        key,
                        new Text(entry.getKey() + "\t" + FinanceUtil.formatMoney(entry.getValue()) + "\t"
                                + FinanceUtil.formatRatio(entry.getValue(), total)));
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "encounters facilities_file output");
        Job job = createJob(args[2]);
        job.getConfiguration().set("finance.facilities", addLookup(job, args[1]));
        FileInputFormat.addInputPath(job, new Path(args[0]));
        job.setMapperClass(MixMapper.class);
        job.setReducerClass(ShareReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new PayerMixReport(), args));
    }
}
