package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Missing chart fields of in-person encounters. */
public class ChartCompletenessReport extends QualityTool {
    public ChartCompletenessReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new ChartCompletenessReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], ChartMapper.class, Tally.class, output),
                        "encounters",
                        "no_vitals",
                        "no_discharge_time",
                        "no_disposition",
                        "no_triage_acuity")
                .waitForCompletion(true);
    }

    public static class ChartMapper extends EncounterMapper<Tally> {
        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() != EncounterType.TELEHEALTH) {
                context.write(
                        new Text(dimension.getKey(encounter)),
                        Tally.fromFlags(
                                !encounter.hasVitals(),
                                !encounter.isDischarged(),
                                encounter.disposition().isEmpty(),
                                encounter.type() == EncounterType.EMERGENCY
                                        && encounter.acuity().isEmpty()));
            }
        }
    }
}
