package org.lanford.quality;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Antibiotic days of therapy, intravenous use, WHO Watch group use and long courses. */
public class AntibioticStewardshipReport extends QualityTool {
    public AntibioticStewardshipReport() {
        super("MEDICATIONS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new AntibioticStewardshipReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], TherapyMapper.class, Tally.class, output),
                        "orders",
                        "therapy_days",
                        "intravenous",
                        "watch_group",
                        "over_7_days")
                .waitForCompletion(true);
    }

    public static class TherapyMapper extends MedicationOrderMapper<Tally> {
        private static final Set<String> WATCH = Set.of("azithromycin", "ceftriaxone", "vancomycin", "ciprofloxacin");

        @Override
        protected void processRecord(MedicationOrder order, Context context) throws IOException, InterruptedException {
            if ("ANTIBIOTIC".equals(order.drugClass())) {
                context.write(
                        new Text(dimension.getKey(order)),
                        new Tally(
                                1,
                                order.daysSupply(),
                                "IV".equals(order.route()) ? 1 : 0,
                                WATCH.contains(order.drug()) ? 1 : 0,
                                order.daysSupply() > 7 ? 1 : 0));
            }
        }
    }
}
