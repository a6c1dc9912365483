package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Logistic mortality model with provisional coefficients: observed and expected deaths and Brier score. */
public final class MortalityRisk {
    private MortalityRisk() {}

    public static final class RiskMapper extends RowMapper<Text, Sums> {
        private String groupColumn;
        private Window window;

        public RiskMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "facility_id");
            window = Window.readSettings(configuration);
        }

        private static double imputeValue(Row row, String column, double median) {
            double value = row.getNumber(column);
            return value > 0 ? value : median;
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            double intercept = switch (row.getText("encounter_type")) {
                case "INPATIENT" -> -4.1;
                case "OBSERVATION" -> -5.2;
                case "EMERGENCY" -> -5.6;
                default -> Double.NaN;
            };
            if (Double.isNaN(intercept) || !window.containsDate(row, "admit_time")) {
                return;
            }
            double shockIndex = imputeValue(row, "heart_rate", 78) / imputeValue(row, "systolic_bp", 128);
            double logit = intercept
                    + 0.034 * (row.getNumber("age_years") - 60)
                    + 1.6 * StrictMath.log(shockIndex / 0.6)
                    + 0.45 * (3 - imputeValue(row, "acuity", 3))
                    + 0.09 * Math.max(0, imputeValue(row, "respiratory_rate", 16) - 20)
                    + 0.3 * Math.abs(imputeValue(row, "temperature_c", 37) - 37);
            if (Double.isFinite(logit)) {
                double risk = 1 / (1 + StrictMath.exp(-logit));
                double death = row.getText("disposition").equals("EXPIRED") ? 1 : 0;
                context.write(
                        new Text(row.getText(groupColumn)), Sums.of(1, death, risk, (death - risk) * (death - risk)));
            }
        }
    }

    public static final class RatioReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.0f\t%.2f\t%.3f\t%.5f",
                            total.getValue(0),
                            total.getValue(1),
                            total.getValue(2),
                            total.getValue(1) / total.getValue(2),
                            total.getValue(3) / total.getValue(0)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "encounters output_directory");
        Job job = Reports.createJob(configuration, MortalityRisk.class, RatioReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], RiskMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
