package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Date;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Patient responsibility adjudicated in the statement cycle, joined to the mailing address. */
public class PatientBalanceStatements extends ReportTool {
    public static class AddressMapper extends RowMapper<Text, Text> {
        public AddressMapper() {
            super(17);
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            String addressee = (row[16].isEmpty() ? "" : "Estate of ") + row[1] + " " + row[2];
            context.write(
                    new Text(row[0]),
                    new Text("P" + String.join("\t", addressee, row[8], row[9], row[10], row[11], row[6])));
        }
    }

    public static class BalanceMapper extends RowMapper<Text, Text> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private Date asOfDate;
        private int cycleDays;

        public BalanceMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
            cycleDays = context.getConfiguration().getInt("finance.cycle.days", 30);
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            BigDecimal amount = FinanceUtil.parseMoney(row[Claims.PATIENT_AMOUNT]);
            if (amount.signum() <= 0 || row[Claims.PAID_DATE].isEmpty()) {
                return;
            }
            int ageDays = FinanceUtil.countDays(claimFormat.parse(row[Claims.PAID_DATE]), asOfDate);
            if (ageDays >= 0 && ageDays < cycleDays) {
                context.write(new Text(row[Claims.PATIENT_ID]), new Text("C" + amount.toPlainString()));
            }
        }
    }

    public static class StatementReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String address = null;
            BigDecimal balance = BigDecimal.ZERO;
            for (Text value : values) {
                String record = value.toString();
                if (record.charAt(0) == 'P') {
                    address = ObjectUtils.max(address, record.substring(1));
                } else {
                    balance = balance.add(new BigDecimal(record.substring(1)));
                }
            }
            if (balance.compareTo(new BigDecimal(context.getConfiguration().get("finance.min.balance", "5"))) >= 0) {
                context.write(
                        key,
                        new Text(FinanceUtil.formatMoney(balance) + "\t" + (address == null ? "NO ADDRESS" : address)));
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "patients claims output");
        Job job = createJob(args[2]);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, AddressMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, BalanceMapper.class);
        job.setReducerClass(StatementReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new PatientBalanceStatements(), args));
    }
}
