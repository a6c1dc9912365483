package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Emergency department time, long stays and departures against medical advice, by arrival shift. */
public class EdThroughputReport extends QualityTool {
    public EdThroughputReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new EdThroughputReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], VisitMapper.class, Tally.class, output),
                        "visits",
                        "minutes",
                        "over_4_hours",
                        "left_ama")
                .waitForCompletion(true);
    }

    public static class VisitMapper extends EncounterMapper<Tally> {
        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() != EncounterType.EMERGENCY || !encounter.isDischarged()) {
                return;
            }
            int hour = encounter.admitTime().getHour();
            String shift = hour >= 7 && hour < 15 ? "DAY" : hour >= 15 && hour < 23 ? "EVENING" : "NIGHT";
            long minutes = encounter.getStayMinutes();
            context.write(
                    new Text(dimension.getKey(encounter) + "\t" + shift),
                    new Tally(1, minutes, minutes > 240 ? 1 : 0, "AMA".equals(encounter.disposition()) ? 1 : 0));
        }
    }
}
