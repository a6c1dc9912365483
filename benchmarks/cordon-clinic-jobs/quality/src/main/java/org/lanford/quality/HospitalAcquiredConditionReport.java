package org.lanford.quality;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Final diagnoses that were not present on admission, with the tracked complication categories. */
public class HospitalAcquiredConditionReport extends QualityTool {
    public HospitalAcquiredConditionReport() {
        super("DIAGNOSES OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new HospitalAcquiredConditionReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], OnsetMapper.class, Tally.class, output),
                        "diagnoses",
                        "acquired",
                        "infection",
                        "kidney_injury",
                        "thromboembolism",
                        "onset_undocumented")
                .waitForCompletion(true);
    }

    public static class OnsetMapper extends DiagnosisMapper<Tally> {
        private static final Pattern INFECTION = Pattern.compile("A4[01]|A047|J1[3-8]|N390|T814");

        @Override
        protected void processRecord(Diagnosis diagnosis, Context context) throws IOException, InterruptedException {
            if ("FINAL".equals(diagnosis.type())) {
                String code = diagnosis.code();
                boolean acquired = "N".equals(diagnosis.presentOnAdmission());
                context.write(
                        new Text(dimension.getKey(diagnosis)),
                        Tally.fromFlags(
                                acquired,
                                acquired && INFECTION.matcher(code).lookingAt(),
                                acquired && code.startsWith("N17"),
                                acquired && (code.startsWith("I26") || code.startsWith("I82")),
                                !acquired && !"Y".equals(diagnosis.presentOnAdmission())));
            }
        }
    }
}
