package org.lanford.quality;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Adult NEWS2 distribution over the four vital signs that the export contains. */
public class EarlyWarningScoreReport extends QualityTool {
    public EarlyWarningScoreReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new EarlyWarningScoreReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], ScoreMapper.class, Tally.class, output),
                        "scored",
                        "points",
                        "medium_risk",
                        "high_risk")
                .waitForCompletion(true);
    }

    static int computeScore(Encounter encounter) {
        int rate = encounter.respiratoryRate();
        int systolic = encounter.systolic();
        int pulse = encounter.heartRate();
        double celsius = encounter.temperature();
        int score = rate <= 8 || rate >= 25 ? 3 : rate >= 21 ? 2 : rate <= 11 ? 1 : 0;
        score += systolic <= 90 || systolic >= 220 ? 3 : systolic <= 100 ? 2 : systolic <= 110 ? 1 : 0;
        score += pulse <= 40 || pulse >= 131 ? 3 : pulse >= 111 ? 2 : pulse <= 50 || pulse >= 91 ? 1 : 0;
        return score + (celsius <= 35.0 ? 3 : celsius > 39.0 ? 2 : celsius <= 36.0 || celsius > 38.0 ? 1 : 0);
    }

    public static class ScoreMapper extends EncounterMapper<Tally> {
        private final Map<String, Tally> totals = new HashMap<>();

        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (!encounter.hasVitals()) {
                context.getCounter(RowCounter.MISSING_VALUE).increment(1);
            } else if (encounter.age() >= 16) {
                int score = computeScore(encounter);
                totals.merge(
                        dimension.getKey(encounter),
                        new Tally(1, score, score == 5 || score == 6 ? 1 : 0, score >= 7 ? 1 : 0),
                        Tally::add);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Tally> entry : totals.entrySet()) {
                context.write(new Text(entry.getKey()), entry.getValue());
            }
        }
    }
}
