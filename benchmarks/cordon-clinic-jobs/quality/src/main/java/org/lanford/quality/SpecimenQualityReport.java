package org.lanford.quality;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Hemolysis, cancellation and correction rates of lab specimens. */
public class SpecimenQualityReport extends QualityTool {
    public SpecimenQualityReport() {
        super("LAB_RESULTS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new SpecimenQualityReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], SpecimenMapper.class, Tally.class, output),
                        "results",
                        "hemolyzed",
                        "cancelled",
                        "corrected")
                .waitForCompletion(true);
    }

    public static class SpecimenMapper extends LabResultMapper<Tally> {
        private final Map<String, Tally> totals = new HashMap<>();

        @Override
        protected void processRecord(LabResult result, Context context) throws IOException, InterruptedException {
            totals.merge(
                    dimension.getKey(result),
                    Tally.fromFlags(
                            "HEMOLYZED".equals(result.value()),
                            "CANCELLED".equals(result.status()),
                            "CORRECTED".equals(result.status())),
                    Tally::add);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Tally> entry : totals.entrySet()) {
                context.write(new Text(entry.getKey()), entry.getValue());
            }
        }
    }
}
