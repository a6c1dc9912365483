package org.lanford.finance;

import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.util.ToolRunner;

/** Occupied beds at the end of each of the trailing days. Stays without a discharge time are capped at 30 days. */
public class MidnightCensusReport extends ReportTool {
    public static class CensusMapper extends RowMapper<Text, IntWritable> {
        private static final IntWritable ONE = new IntWritable(1);
        private final SimpleDateFormat timeFormat = FinanceUtil.createDateFormat(FinanceUtil.TIMESTAMP);
        private final SimpleDateFormat isoFormat = FinanceUtil.createDateFormat(FinanceUtil.ISO_DATE);
        private Date asOfDate;
        private Date startDate;
        private int dimensionIndex;

        public CensusMapper() {
            super(Encounters.FIELD_COUNT);
        }

        @Override
        protected void setup(Context context) {
            asOfDate = FinanceUtil.getAsOfDate(context.getConfiguration());
            dimensionIndex =
                    Encounters.getDimensionIndex(context.getConfiguration().get(FinanceUtil.GROUP_BY, "facility"));
            startDate = FinanceUtil.addToDate(
                    asOfDate,
                    Calendar.DAY_OF_MONTH,
                    1 - context.getConfiguration().getInt("finance.days", 30));
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException, ParseException {
            if (!StringUtils.equalsAny(row[Encounters.TYPE], "INPATIENT", "OBSERVATION")) {
                return;
            }
            Date admitted = timeFormat.parse(row[Encounters.ADMIT_TIME]);
            Date discharged = row[Encounters.DISCHARGE_TIME].isEmpty()
                    ? FinanceUtil.addToDate(admitted, Calendar.DAY_OF_MONTH, 30)
                    : timeFormat.parse(row[Encounters.DISCHARGE_TIME]);
            Calendar day = Calendar.getInstance(FinanceUtil.UTC, Locale.US);
            day.setTime(ObjectUtils.max(admitted, startDate));
            while (FinanceUtil.countDays(day.getTime(), discharged) > 0
                    && FinanceUtil.countDays(day.getTime(), asOfDate) >= 0) {
                context.write(new Text(row[dimensionIndex] + "\t" + isoFormat.format(day.getTime())), ONE);
                day.add(Calendar.DAY_OF_MONTH, 1);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "encounters output as_of_date");
        getConf().set(FinanceUtil.AS_OF_DATE, args[2]);
        Job job = createJob(args[1]);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        job.setMapperClass(CensusMapper.class);
        job.setCombinerClass(IntSumReducer.class);
        job.setReducerClass(IntSumReducer.class);
        job.setOutputValueClass(IntWritable.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new MidnightCensusReport(), args));
    }
}
