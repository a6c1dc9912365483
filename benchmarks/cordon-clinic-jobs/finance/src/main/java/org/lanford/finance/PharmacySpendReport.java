package org.lanford.finance;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.math.BigDecimal;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.util.ToolRunner;

/** Total and brand-name spend per JSON field and drug class; year to date if an as-of date is set. */
public class PharmacySpendReport extends ReportTool {
    public static class SpendMapper extends Mapper<LongWritable, Text, Text, TotalsWritable> {
        private final Gson gson = new Gson();
        private String groupField;
        private String asOfDate;

        @Override
        protected void setup(Context context) {
            groupField = context.getConfiguration().get(FinanceUtil.GROUP_BY, "drug");
            asOfDate = context.getConfiguration().get(FinanceUtil.AS_OF_DATE);
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String group;
            TotalsWritable totals;
            try {
                JsonObject order = gson.fromJson(line.toString(), JsonObject.class);
                if (asOfDate != null) {
                    String orderDate = order.get("ordered_at").getAsString().substring(0, 10);
                    if (!orderDate.startsWith(asOfDate.substring(0, 4)) || orderDate.compareTo(asOfDate) > 0) {
                        return;
                    }
                }
                BigDecimal cost = order.get("cost").getAsBigDecimal();
                totals = new TotalsWritable(cost, order.get("generic").getAsBoolean() ? BigDecimal.ZERO : cost);
                group = order.get(groupField).getAsString() + "\t"
                        + order.get("drug_class").getAsString();
            } catch (RuntimeException e) {
                // Invalid JSON, an absent field or a field of the wrong type.
                FinanceUtil.countMalformed(context);
                return;
            }
            context.write(new Text(group), totals);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "medications output");
        return createTotalsJob(SpendMapper.class, args[0], args[1]).waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new PharmacySpendReport(), args));
    }
}
