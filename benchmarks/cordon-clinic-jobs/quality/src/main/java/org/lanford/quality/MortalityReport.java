package org.lanford.quality;

import java.io.IOException;
import java.util.Locale;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Observed to expected inpatient mortality under the team's logistic model, with Byar 95% limits. */
public class MortalityReport extends QualityTool {
    public MortalityReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new MortalityReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], RiskMapper.class, Tally.class, output);
        job.setCombinerClass(TallyCombiner.class);
        job.setReducerClass(RatioReducer.class);
        return job.waitForCompletion(true);
    }

    public static class RiskMapper extends EncounterMapper<Tally> {
        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() != EncounterType.INPATIENT
                    || encounter.disposition().isEmpty()) {
                return;
            }
            double logit = -4.4 + 0.035 * (encounter.age() - 60) + ("ICU".equals(encounter.department()) ? 1.2 : 0);
            logit += switch (encounter.acuity()) {
                case "1" -> 1.4;
                case "2" -> 0.7;
                default -> 0.0;
            };
            if (encounter.hasVitals()) {
                logit += 0.28 * EarlyWarningScoreReport.computeScore(encounter);
            }
            // Probabilities are summed in millionths so that the total does not depend on value order.
            long expected = Math.round(1e6 / (1 + StrictMath.exp(-logit)));
            context.write(
                    new Text(dimension.getKey(encounter)),
                    new Tally(1, "EXPIRED".equals(encounter.disposition()) ? 1 : 0, expected));
        }
    }

    public static class RatioReducer extends Reducer<Text, Tally, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Tally> values, Context context)
                throws IOException, InterruptedException {
            Tally total = Tally.sumAll(values);
            long deaths = total.get(1);
            double expected = total.get(2) / 1e6;
            double lower = deaths == 0 ? 0 : computeLimit(deaths, -1.96);
            context.write(
                    key,
                    new Text(String.format(
                            Locale.ROOT,
                            "%d\t%d\t%.2f\t%.3f\t%.3f\t%.3f",
                            total.get(0),
                            deaths,
                            expected,
                            deaths / expected,
                            lower / expected,
                            computeLimit(deaths + 1, 1.96) / expected)));
        }

        private static double computeLimit(long count, double z) {
            return count * StrictMath.pow(1 - 1.0 / (9 * count) + z / (3 * Math.sqrt(count)), 3);
        }
    }
}
