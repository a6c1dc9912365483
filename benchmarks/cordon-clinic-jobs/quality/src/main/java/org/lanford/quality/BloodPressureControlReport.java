package org.lanford.quality;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Share of hypertensive patients aged 18 to 85 whose latest blood pressure is below 140/90. */
public class BloodPressureControlReport extends QualityTool {
    public BloodPressureControlReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new BloodPressureControlReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], ReadingMapper.class, ClinicalEvent.class, output);
        job.setReducerClass(LatestReducer.class);
        return runWithRollup(job, output, "patients", "controlled");
    }

    public static class ReadingMapper extends EncounterMapper<ClinicalEvent> {
        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() != EncounterType.OUTPATIENT || encounter.age() < 18 || encounter.age() > 85) {
                return;
            }
            boolean controlled = encounter.systolic() != null
                    && encounter.diastolic() != null
                    && encounter.systolic() < 140
                    && encounter.diastolic() < 90;
            context.write(
                    new Text(encounter.patientId()),
                    new ClinicalEvent(
                            encounter.admitTime(),
                            encounter.diagnosisCode().startsWith("I1") ? "HYPERTENSION" : "OTHER",
                            dimension.getKey(encounter),
                            controlled ? 1 : 0));
        }
    }

    public static class LatestReducer extends Reducer<Text, ClinicalEvent, Text, Tally> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            List<ClinicalEvent> visits = ClinicalEvent.sortEvents(values);
            if (visits.stream().anyMatch(visit -> "HYPERTENSION".equals(visit.getKind()))) {
                ClinicalEvent latest = visits.get(visits.size() - 1);
                context.write(new Text(latest.getGroup()), new Tally(1, latest.getAmount()));
            }
        }
    }
}
