package org.lanford.quality;

import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Patients with at least 90 morphine milligram equivalents (MME) a day or a concurrent benzodiazepine. */
public class OpioidSafetyReport extends QualityTool {
    public OpioidSafetyReport() {
        super("MEDICATIONS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new OpioidSafetyReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], DoseMapper.class, ClinicalEvent.class, output);
        job.setReducerClass(ExposureReducer.class);
        return job.waitForCompletion(true);
    }

    public static class DoseMapper extends MedicationOrderMapper<ClinicalEvent> {
        private static final Map<String, Double> MME_PER_MG =
                Map.of("morphine", 1.0, "oxycodone", 1.5, "hydrocodone", 1.0, "tramadol", 0.2, "fentanyl", 130.0);

        @Override
        protected void processRecord(MedicationOrder order, Context context) throws IOException, InterruptedException {
            boolean opioid = "OPIOID".equals(order.drugClass());
            if (!opioid && !"BENZODIAZEPINE".equals(order.drugClass())) {
                return;
            }
            double milligrams = "mcg".equals(order.unit()) ? order.dose() / 1000 : order.dose();
            long amount = opioid
                    ? Math.round(milligrams * order.dosesPerDay() * MME_PER_MG.getOrDefault(order.drug(), 0.0))
                    : 1;
            Text patient = new Text(order.patientId());
            context.write(patient, new ClinicalEvent(order.orderedAt(), order.drugClass(), "", amount));
            context.write(
                    patient,
                    new ClinicalEvent(order.orderedAt().plusDays(order.daysSupply()), order.drugClass(), "", -amount));
        }
    }

    public static class ExposureReducer extends Reducer<Text, ClinicalEvent, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            long dailyMme = 0;
            long peakMme = 0;
            long benzodiazepineCount = 0;
            long overlapMinutes = 0;
            long previousMinute = 0;
            for (ClinicalEvent event : ClinicalEvent.sortEvents(values)) {
                if (dailyMme > 0 && benzodiazepineCount > 0) {
                    overlapMinutes += event.getMinute() - previousMinute;
                }
                previousMinute = event.getMinute();
                if ("OPIOID".equals(event.getKind())) {
                    dailyMme += event.getAmount();
                    peakMme = Math.max(peakMme, dailyMme);
                } else {
                    benzodiazepineCount += event.getAmount();
                }
            }
            if (peakMme >= 90 || overlapMinutes > 0) {
                context.write(key, new Text(peakMme + "\t" + overlapMinutes / 60));
            }
        }
    }
}
