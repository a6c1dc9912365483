package org.lanford.finance;

import java.io.IOException;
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

/** Discharged, not final billed: encounters past the bill hold with no submitted claim. */
public class UnbilledEncountersReport extends ReportTool {
    public static class DischargeMapper extends RowMapper<Text, Text> {
        private final SimpleDateFormat timeFormat = FinanceUtil.createDateFormat(FinanceUtil.TIMESTAMP);
        private Date asOfDate;
        private int holdDays;

        public DischargeMapper() {
            super(Encounters.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
            holdDays = context.getConfiguration().getInt("finance.hold.days", 3);
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (row[Encounters.DISCHARGE_TIME].isEmpty()) {
                return;
            }
            int ageDays = FinanceUtil.countDays(timeFormat.parse(row[Encounters.DISCHARGE_TIME]), asOfDate);
            if (ageDays > holdDays) {
                context.write(
                        new Text(row[Encounters.ENCOUNTER_ID]),
                        new Text(String.join(
                                "\t",
                                row[Encounters.FACILITY_ID],
                                row[Encounters.PATIENT_ID],
                                row[Encounters.PAYER],
                                row[Encounters.TOTAL_CHARGE],
                                Integer.toString(ageDays))));
            }
        }
    }

    public static class SubmissionMapper extends RowMapper<Text, Text> {
        private final SimpleDateFormat claimFormat = FinanceUtil.createDateFormat(FinanceUtil.CLAIM_DATE);
        private Date asOfDate;

        public SubmissionMapper() {
            super(Claims.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (!claimFormat.parse(row[Claims.SUBMITTED_DATE]).after(asOfDate)) {
                context.write(new Text(row[Claims.ENCOUNTER_ID]), new Text("BILLED"));
            }
        }
    }

    public static class AntiJoinReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String encounter = null;
            for (Text value : values) {
                if ("BILLED".equals(value.toString())) {
                    return;
                }
                encounter = ObjectUtils.max(encounter, value.toString());
            }
            context.write(key, new Text(encounter));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "encounters claims output");
        Job job = createJob(args[2]);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, DischargeMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, SubmissionMapper.class);
        job.setReducerClass(AntiJoinReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new UnbilledEncountersReport(), args));
    }
}
