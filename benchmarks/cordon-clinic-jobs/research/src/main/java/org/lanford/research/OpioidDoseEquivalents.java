package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Daily morphine milligram equivalents (MME) per order, with counts at the 50 and 90 MME thresholds. */
public final class OpioidDoseEquivalents {
    private OpioidDoseEquivalents() {}

    public static final class OrderMapper extends RowMapper<Text, Sums> {
        private String groupColumn;
        private Window window;

        public OrderMapper() {
            super(Table.MEDICATIONS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "prescriber_id");
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (!row.getText("drug_class").equals("OPIOID") || !window.containsDate(row, "ordered_at")) {
                return;
            }
            double factor = switch (row.getText("drug")) {
                case "morphine" -> row.getText("route").equals("PO") ? 1 : 3;
                case "oxycodone" -> 1.5;
                case "hydrocodone" -> 1;
                case "tramadol" -> 0.2;
                case "fentanyl" -> 100;
                default -> Double.NaN;
            };
            double milligrams = row.getNumber("dose") / (row.getText("unit").equals("mcg") ? 1000 : 1);
            double daily = milligrams * factor * row.getNumber("doses_per_day");
            if (Double.isFinite(daily)) {
                double days = row.getNumber("days_supply");
                context.write(
                        new Text(row.getText(groupColumn)),
                        Sums.of(
                                1,
                                daily,
                                daily * (Double.isNaN(days) ? 1 : days),
                                daily >= 50 ? 1 : 0,
                                daily >= 90 ? 1 : 0));
            }
        }
    }

    public static final class DoseReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.1f\t%.1f\t%.0f\t%.0f",
                            total.getValue(0),
                            total.getValue(1) / total.getValue(0),
                            total.getValue(2),
                            total.getValue(3),
                            total.getValue(4)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "medications output_directory");
        Job job =
                Reports.createJob(configuration, OpioidDoseEquivalents.class, DoseReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], OrderMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
