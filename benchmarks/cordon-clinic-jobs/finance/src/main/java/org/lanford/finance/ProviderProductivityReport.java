package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.ToolRunner;

/** Work RVUs, charges and collections per month, optionally for trailing months only. */
public class ProviderProductivityReport extends ReportTool {
    public static class RvuMapper extends RowMapper<Text, TotalsWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private final SimpleDateFormat monthFormat = FinanceUtil.createDateFormat("yyyy-MM");
        private Map<String, String[]> procedures;
        private Date asOfDate;
        private Date startDate;
        private int dimensionIndex;

        public RvuMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration conf = context.getConfiguration();
            procedures = FinanceUtil.loadLookup(conf.get("finance.procedures"));
            dimensionIndex = Claims.getDimensionIndex(conf.get(FinanceUtil.GROUP_BY, "provider"));
            if (conf.get(FinanceUtil.AS_OF_DATE) != null) {
                asOfDate = FinanceUtil.getAsOfDate(conf);
                startDate = FinanceUtil.addToDate(asOfDate, Calendar.MONTH, -conf.getInt("finance.months", 12));
            }
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            Date serviceDate = claimFormat.parse(row[Claims.SERVICE_DATE]);
            if (asOfDate != null && (!serviceDate.after(startDate) || serviceDate.after(asOfDate))) {
                return;
            }
            String[] procedure = procedures.get(row[Claims.PROCEDURE_CODE]);
            BigDecimal rvu = procedure == null ? BigDecimal.ZERO : new BigDecimal(procedure[2]);
            context.write(
                    new Text(row[dimensionIndex] + "\t" + monthFormat.format(serviceDate)),
                    new TotalsWritable(
                            rvu.multiply(new BigDecimal(row[Claims.UNITS])),
                            FinanceUtil.parseMoney(row[Claims.BILLED]),
                            FinanceUtil.parseMoney(row[Claims.PAID])));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims procedures_file output");
        Job job = createTotalsJob(RvuMapper.class, args[0], args[2]);
        job.getConfiguration().set("finance.procedures", addLookup(job, args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new ProviderProductivityReport(), args));
    }
}
