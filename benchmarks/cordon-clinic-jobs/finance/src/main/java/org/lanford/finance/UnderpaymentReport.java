package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.ToolRunner;

/** Paid claims whose allowed amount is below a percentage of the fee schedule. */
public class UnderpaymentReport extends ReportTool {
    public static class VarianceMapper extends RowMapper<Text, TotalsWritable> {
        private Map<String, String[]> procedures;
        private BigDecimal threshold;
        private int dimensionIndex;

        public VarianceMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) throws IOException {
            procedures = FinanceUtil.loadLookup(context.getConfiguration().get("finance.procedures"));
            threshold = BigDecimal.valueOf(context.getConfiguration().getInt("finance.threshold.percent", 90), 2);
            dimensionIndex = Claims.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "payer"));
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            String[] procedure = procedures.get(row[Claims.PROCEDURE_CODE]);
            if (procedure == null
                    || row[Claims.ALLOWED].isEmpty()
                    || !StringUtils.equalsAny(row[Claims.STATUS], "PAID", "PARTIAL")) {
                return;
            }
            BigDecimal expected = new BigDecimal(procedure[3]).multiply(new BigDecimal(row[Claims.UNITS]));
            BigDecimal allowed = FinanceUtil.parseMoney(row[Claims.ALLOWED]);
            if (allowed.compareTo(expected.multiply(threshold)) < 0) {
                context.write(
                        new Text(row[dimensionIndex] + "\t" + procedure[1]),
                        new TotalsWritable(expected, allowed, expected.subtract(allowed)));
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims procedures_file output");
        Job job = createTotalsJob(VarianceMapper.class, args[0], args[2]);
        job.getConfiguration().set("finance.procedures", addLookup(job, args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new UnderpaymentReport(), args));
    }
}
