package org.lanford.finance;

import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Inpatient stays that start within finance.days of a discharge, with the charges at risk. */
public class ReadmissionExposureReport extends ReportTool {
    public static class AdmissionMapper extends RowMapper<Text, Text> {
        private final SimpleDateFormat timeFormat = FinanceUtil.createDateFormat(FinanceUtil.TIMESTAMP);
        private String payer;

        public AdmissionMapper() {
            super(Encounters.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            payer = context.getConfiguration().get("finance.payer");
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (!"INPATIENT".equals(row[Encounters.TYPE])
                    || row[Encounters.DISCHARGE_TIME].isEmpty()
                    || (payer != null && !payer.equals(row[Encounters.PAYER]))) {
                return;
            }
            context.write(
                    new Text(row[Encounters.PATIENT_ID]),
                    new Text(timeFormat.parse(row[Encounters.ADMIT_TIME]).getTime() + "\t"
                            + timeFormat.parse(row[Encounters.DISCHARGE_TIME]).getTime() + "\t"
                            + String.join(
                                    "\t",
                                    row[Encounters.ENCOUNTER_ID],
                                    row[Encounters.FACILITY_ID],
                                    row[Encounters.DISPOSITION],
                                    row[Encounters.TOTAL_CHARGE])));
        }
    }

    public static class ReadmissionReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            List<String[]> stays = new ArrayList<>();
            for (Text value : values) {
                stays.add(value.toString().split("\t", -1));
            }
            stays.sort(Comparator.<String[]>comparingLong(stay -> Long.parseLong(stay[0]))
                    .thenComparing(stay -> stay[2]));
            int windowDays = context.getConfiguration().getInt("finance.days", 30);
            for (int i = 1; i < stays.size(); i++) {
                String[] previous = stays.get(i - 1);
                String[] current = stays.get(i);
                int gapDays = FinanceUtil.countDays(
                        new Date(Long.parseLong(previous[1])), new Date(Long.parseLong(current[0])));
                if (gapDays >= 0 && gapDays <= windowDays && !StringUtils.equalsAny(previous[4], "TRANSFER", "AMA")) {
                    context.write(
                            key,
                            new Text(String.join(
                                    "\t",
                                    previous[3],
                                    previous[2],
                                    current[2],
                                    Integer.toString(gapDays),
                                    current[5])));
                }
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "encounters output");
        Job job = createJob(args[1]);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        job.setMapperClass(AdmissionMapper.class);
        job.setReducerClass(ReadmissionReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new ReadmissionExposureReport(), args));
    }
}
