package org.lanford.quality;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Creatinine results that meet KDIGO criteria for acute kidney injury, with the stage. */
public class KidneyInjuryReport extends QualityTool {
    public KidneyInjuryReport() {
        super("LAB_RESULTS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new KidneyInjuryReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], CreatinineMapper.class, ClinicalEvent.class, output);
        job.setReducerClass(StageReducer.class);
        return job.waitForCompletion(true);
    }

    public static class CreatinineMapper extends LabResultMapper<ClinicalEvent> {
        @Override
        protected void processRecord(LabResult result, Context context) throws IOException, InterruptedException {
            if ("CREAT".equals(result.testCode()) && result.isVerified() && result.isNumeric()) {
                long hundredths = Math.round(Double.parseDouble(result.value()) * 100);
                if (hundredths > 0) {
                    context.write(
                            new Text(result.patientId()),
                            new ClinicalEvent(result.collectedAt(), "CREAT", result.facilityId(), hundredths));
                }
            }
        }
    }

    public static class StageReducer extends Reducer<Text, ClinicalEvent, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            List<ClinicalEvent> results = ClinicalEvent.sortEvents(values);
            for (int i = 1; i < results.size(); i++) {
                ClinicalEvent current = results.get(i);
                long baseline = current.getAmount();
                boolean acuteRise = false;
                for (int j = i - 1;
                        j >= 0 && current.getMinute() - results.get(j).getMinute() <= 7 * 1440;
                        j--) {
                    ClinicalEvent prior = results.get(j);
                    baseline = Math.min(baseline, prior.getAmount());
                    acuteRise |= current.getMinute() - prior.getMinute() <= 2880
                            && current.getAmount() - prior.getAmount() >= 30;
                }
                double ratio = (double) current.getAmount() / baseline;
                if (acuteRise || ratio >= 1.5) {
                    int stage = ratio >= 3 || current.getAmount() >= 400 ? 3 : ratio >= 2 ? 2 : 1;
                    context.write(
                            key,
                            new Text(String.format(
                                    Locale.ROOT,
                                    "%s\t%s\t%.2f\t%d",
                                    current.getTime(),
                                    current.getGroup(),
                                    ratio,
                                    stage)));
                }
            }
        }
    }
}
