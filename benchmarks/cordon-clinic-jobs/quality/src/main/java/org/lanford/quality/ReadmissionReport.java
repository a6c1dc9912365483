package org.lanford.quality;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** All-cause inpatient readmissions, attributed to the index stay. Deaths and transfers are not index stays. */
public class ReadmissionReport extends QualityTool {
    public ReadmissionReport() {
        super("ENCOUNTERS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new ReadmissionReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], AdmissionMapper.class, ClinicalEvent.class, output);
        job.setReducerClass(TimelineReducer.class);
        return runWithRollup(job, output, "index_stays", "within_7_days", "within_30_days");
    }

    public static class AdmissionMapper extends EncounterMapper<ClinicalEvent> {
        private static final Set<String> EXCLUDED = Set.of("EXPIRED", "TRANSFER");

        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() == EncounterType.INPATIENT) {
                boolean eligible = encounter.isDischarged() && !EXCLUDED.contains(encounter.disposition());
                context.write(
                        new Text(encounter.patientId()),
                        new ClinicalEvent(
                                encounter.admitTime(),
                                eligible ? "INDEX" : "OTHER",
                                dimension.getKey(encounter),
                                eligible ? encounter.getStayMinutes() : 0));
            }
        }
    }

    public static class TimelineReducer extends Reducer<Text, ClinicalEvent, Text, Tally> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            List<ClinicalEvent> stays = ClinicalEvent.sortEvents(values);
            TreeSet<Long> admissions = new TreeSet<>();
            stays.forEach(stay -> admissions.add(stay.getMinute()));
            for (ClinicalEvent stay : stays) {
                if ("INDEX".equals(stay.getKind())) {
                    long discharge = stay.getMinute() + stay.getAmount();
                    Long next = admissions.higher(discharge);
                    long gap = next == null ? Long.MAX_VALUE : next - discharge;
                    context.write(new Text(stay.getGroup()), Tally.fromFlags(gap <= 7 * 1440, gap <= 30 * 1440));
                }
            }
        }
    }
}
