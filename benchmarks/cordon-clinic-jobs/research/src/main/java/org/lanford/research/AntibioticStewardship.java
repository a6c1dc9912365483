package org.lanford.research;

import java.io.IOException;
import java.time.YearMonth;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Proportion of antibiotic orders in the WHO Watch group, by facility attribute and month. */
public final class AntibioticStewardship {
    private AntibioticStewardship() {}

    public static final class OrderMapper extends RowMapper<Text, Sums> {
        private static final Set<String> WATCH = Set.of("azithromycin", "ceftriaxone", "vancomycin", "ciprofloxacin");
        private Map<String, String> areas;

        public OrderMapper() {
            super(Table.MEDICATIONS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            areas = Reports.loadLookup(configuration, configuration.get("group.by", "region"));
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("drug_class").equals("ANTIBIOTIC")) {
                String area = areas.getOrDefault(row.getText("facility_id"), "unknown");
                context.write(
                        new Text(area + "\t" + YearMonth.from(row.getDate("ordered_at"))),
                        Sums.of(1, WATCH.contains(row.getText("drug")) ? 1 : 0));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "medications facilities_csv output_directory");
        configuration.set("lookup.path", paths[1].toString());
        Job job =
                Reports.createJob(configuration, AntibioticStewardship.class, RateReducer.class, Sums.class, paths[2]);
        Reports.setInput(job, paths[0], OrderMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
