package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Proportion of adult outpatient readings below 140/90, by age band and group.by. */
public final class BloodPressureControl {
    private BloodPressureControl() {}

    public static final class ReadingMapper extends RowMapper<Text, Sums> {
        private String groupColumn;
        private Window window;

        public ReadingMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "facility_id");
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (!row.getText("encounter_type").equals("OUTPATIENT") || !window.containsDate(row, "admit_time")) {
                return;
            }
            double age = row.getNumber("age_years");
            double systolic = row.getNumber("systolic_bp");
            double diastolic = row.getNumber("diastolic_bp");
            if (age >= 18 && diastolic > 0 && systolic > diastolic) {
                context.write(
                        new Text(row.getText(groupColumn) + "\t" + Reports.classifyAge(age)),
                        Sums.of(1, systolic < 140 && diastolic < 90 ? 1 : 0));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "encounters output_directory");
        Job job = Reports.createJob(configuration, BloodPressureControl.class, RateReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], ReadingMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
