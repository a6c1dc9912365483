package org.lanford.finance;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Map-only JSON Lines extract of denied claims that can still be appealed. */
public class AppealWorklistExtract extends ReportTool {
    public static class AppealMapper extends RowMapper<Text, NullWritable> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private final SimpleDateFormat isoFormat = FinanceUtil.createDateFormat(FinanceUtil.ISO_DATE);
        private Collection<String> denialCodes;
        private Date asOfDate;

        public AppealMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
            denialCodes = context.getConfiguration().getTrimmedStringCollection("finance.denial.codes");
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (!"DENIED".equals(row[Claims.STATUS]) || !denialCodes.contains(row[Claims.DENIAL_CODE])) {
                return;
            }
            Date submitted = claimFormat.parse(row[Claims.SUBMITTED_DATE]);
            Date deadline = FinanceUtil.addToDate(
                    submitted, Calendar.DAY_OF_MONTH, "Medicare".equals(row[Claims.PAYER]) ? 120 : 180);
            if (submitted.after(asOfDate) || deadline.before(asOfDate)) {
                return;
            }
            JsonObject item = new JsonObject();
            item.addProperty("claim_id", row[Claims.CLAIM_ID]);
            item.addProperty("patient_id", row[Claims.PATIENT_ID]);
            item.addProperty("member_id", row[Claims.MEMBER_ID]);
            item.addProperty("payer", row[Claims.PAYER]);
            item.addProperty("denial_code", row[Claims.DENIAL_CODE]);
            item.addProperty("billed", row[Claims.BILLED]);
            item.addProperty("deadline", isoFormat.format(deadline));
            item.addProperty("remark", row[Claims.REMARK]);
            context.write(new Text(item.toString()), NullWritable.get());
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "claims output as_of_date denial_codes");
        getConf().set(FinanceUtil.AS_OF_DATE, args[2]);
        getConf().set("finance.denial.codes", args[3]);
        Job job = createJob(args[1]);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        job.setMapperClass(AppealMapper.class);
        job.setOutputValueClass(NullWritable.class);
        job.setNumReduceTasks(0);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new AppealWorklistExtract(), args));
    }
}
