package org.lanford.quality;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.ToolRunner;

/** Map-only worklist of adult acute encounters with two SIRS criteria or a shock index of at least 1. */
public class SepsisScreenWorklist extends QualityTool {
    public SepsisScreenWorklist() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new SepsisScreenWorklist(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], ScreenMapper.class, Text.class, output);
        job.setNumReduceTasks(0);
        return job.waitForCompletion(true);
    }

    public static class ScreenMapper extends EncounterMapper<Text> {
        private static final Set<EncounterType> ACUTE =
                EnumSet.of(EncounterType.EMERGENCY, EncounterType.INPATIENT, EncounterType.OBSERVATION);

        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (!ACUTE.contains(encounter.type())
                    || encounter.age() < 18
                    || !encounter.hasVitals()
                    || encounter.systolic() <= 0) {
                return;
            }
            int criteria = (encounter.temperature() > 38 || encounter.temperature() < 36 ? 1 : 0)
                    + (encounter.heartRate() > 90 ? 1 : 0)
                    + (encounter.respiratoryRate() > 20 ? 1 : 0);
            double shockIndex = (double) encounter.heartRate() / encounter.systolic();
            if (criteria >= 2 || shockIndex >= 1) {
                context.write(
                        new Text(encounter.id()),
                        new Text(String.format(
                                Locale.ROOT,
                                "%s\t%s\t%s\t%d\t%.2f",
                                encounter.patientId(),
                                encounter.facilityId(),
                                encounter.department(),
                                criteria,
                                shockIndex)));
            }
        }
    }
}
