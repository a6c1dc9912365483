package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Venous thromboembolism prophylaxis: adult stays of two days or more, joined with anticoagulant orders. */
public class VteProphylaxisReport extends QualityTool {
    public VteProphylaxisReport() {
        super("ENCOUNTERS MEDICATIONS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new VteProphylaxisReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(ClinicalEvent.class, output);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, StayMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, OrderMapper.class);
        job.setReducerClass(JoinReducer.class);
        return runWithRollup(job, output, "stays", "ordered", "within_24_hours");
    }

    public static class StayMapper extends EncounterMapper<ClinicalEvent> {
        @Override
        protected void processRecord(Encounter encounter, Context context) throws IOException, InterruptedException {
            if (encounter.type() == EncounterType.INPATIENT
                    && encounter.age() >= 18
                    && encounter.isDischarged()
                    && encounter.getStayMinutes() >= 2880) {
                context.write(
                        new Text(encounter.id()),
                        new ClinicalEvent(encounter.admitTime(), "STAY", dimension.getKey(encounter), 0));
            }
        }
    }

    public static class OrderMapper extends MedicationOrderMapper<ClinicalEvent> {
        @Override
        protected void processRecord(MedicationOrder order, Context context) throws IOException, InterruptedException {
            if ("ANTICOAGULANT".equals(order.drugClass())) {
                context.write(new Text(order.encounterId()), new ClinicalEvent(order.orderedAt(), "ORDER", "", 0));
            }
        }
    }

    public static class JoinReducer extends Reducer<Text, ClinicalEvent, Text, Tally> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            ClinicalEvent stay = null;
            ClinicalEvent firstOrder = null;
            for (ClinicalEvent event : ClinicalEvent.sortEvents(values)) {
                if ("STAY".equals(event.getKind())) {
                    stay = event;
                } else if (firstOrder == null) {
                    firstOrder = event;
                }
            }
            if (stay != null) {
                context.write(
                        new Text(stay.getGroup()),
                        Tally.fromFlags(
                                firstOrder != null,
                                firstOrder != null && firstOrder.getMinute() - stay.getMinute() <= 1440));
            }
        }
    }
}
