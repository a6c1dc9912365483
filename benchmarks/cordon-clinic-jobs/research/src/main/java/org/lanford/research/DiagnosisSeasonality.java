package org.lanford.research;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** First annual harmonic per ICD-10 prefix: relative amplitude, peak day of year and Rayleigh statistic. */
public final class DiagnosisSeasonality {
    private DiagnosisSeasonality() {}

    public static final class HarmonicMapper extends RowMapper<Text, Sums> {
        private final Map<String, Sums> totals = new HashMap<>();
        private int codeLength;

        public HarmonicMapper() {
            super(Table.DIAGNOSES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            codeLength = configuration.getInt("code.length", 3);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            LocalDate date = row.getDate("diagnosis_date");
            double angle = 2 * Math.PI * (date.getDayOfYear() - 0.5) / date.lengthOfYear();
            String code = row.getText("icd10_code");
            totals.merge(
                    code.substring(0, Math.min(codeLength, code.length())),
                    Sums.of(1, StrictMath.cos(angle), StrictMath.sin(angle)),
                    Sums::addSums);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Sums> entry : totals.entrySet()) {
                context.write(new Text(entry.getKey()), entry.getValue());
            }
        }
    }

    public static final class HarmonicReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            double count = total.getValue(0);
            double resultant = StrictMath.hypot(total.getValue(1), total.getValue(2)) / count;
            double peakDay = (StrictMath.atan2(total.getValue(2), total.getValue(1)) / (2 * Math.PI) + 1) % 1 * 365;
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.4f\t%.0f\t%.2f", count, 2 * resultant, peakDay, count * resultant * resultant));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "diagnoses output_directory");
        Job job = Reports.createJob(
                configuration, DiagnosisSeasonality.class, HarmonicReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], HarmonicMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
