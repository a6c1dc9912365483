package org.lanford.finance;

import java.io.IOException;
import java.util.Calendar;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.util.ToolRunner;

/** Registrations missing billing data; with an as-of date, also patients aged 65 or older without Medicare. */
public class RegistrationQualityReport extends ReportTool {
    public static class RegistrationMapper extends Mapper<LongWritable, Text, Text, TotalsWritable> {
        private String medicareBirthDate;
        private int dimensionIndex;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            dimensionIndex = "payer".equals(conf.get(FinanceUtil.GROUP_BY)) ? 14 : 13;
            if (conf.get(FinanceUtil.AS_OF_DATE) != null) {
                medicareBirthDate = FinanceUtil.createDateFormat(FinanceUtil.ISO_DATE)
                        .format(FinanceUtil.addToDate(FinanceUtil.getAsOfDate(conf), Calendar.YEAR, -65));
            }
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] row = FinanceUtil.splitRow(line, 17);
            if (row == null) {
                FinanceUtil.countMalformed(context);
                return;
            }
            if (!row[16].isEmpty()) {
                return;
            }
            boolean medicareCandidate = medicareBirthDate != null
                    && row[3].compareTo(medicareBirthDate) <= 0
                    && !"Medicare".equals(row[14]);
            context.write(
                    new Text(row[dimensionIndex]),
                    new TotalsWritable(
                            FinanceUtil.toIndicator(row[7].isEmpty()),
                            FinanceUtil.toIndicator(row[12].isEmpty()),
                            FinanceUtil.toIndicator(!row[11].matches("\\d{5}")),
                            FinanceUtil.toIndicator(medicareCandidate)));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "patients output");
        return createTotalsJob(RegistrationMapper.class, args[0], args[1]).waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new RegistrationQualityReport(), args));
    }
}
