package org.lanford.research;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Allowed amount (total and geometric mean) and patient share, by procedure category and group.by. */
public final class CostOfIllness {
    private CostOfIllness() {}

    public static final class ClaimMapper extends RowMapper<Text, Sums> {
        private static final Set<String> SETTLED = Set.of("PAID", "PARTIAL");
        private Map<String, String> categories;
        private String groupColumn;

        public ClaimMapper() {
            super(Table.CLAIMS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            categories = Reports.loadLookup(configuration, "category");
            groupColumn = configuration.get("group.by", "diagnosis_code");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            double allowed = row.getNumber("allowed_amount");
            if (allowed > 0 && SETTLED.contains(row.getText("status"))) {
                double patientAmount = row.getNumber("patient_amount");
                String category = categories.getOrDefault(row.getText("procedure_code"), "unknown");
                context.write(
                        new Text(row.getText(groupColumn) + "\t" + category),
                        Sums.of(1, allowed, StrictMath.log(allowed), Double.isNaN(patientAmount) ? 0 : patientAmount));
            }
        }
    }

    public static final class CostReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.2f\t%.2f\t%.4f",
                            total.getValue(0),
                            total.getValue(1),
                            StrictMath.exp(total.getValue(2) / total.getValue(0)),
                            total.getValue(3) / total.getValue(1)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "claims procedures_csv output_directory");
        configuration.set("lookup.path", paths[1].toString());
        Job job = Reports.createJob(configuration, CostOfIllness.class, CostReducer.class, Sums.class, paths[2]);
        Reports.setInput(job, paths[0], ClaimMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
