package org.lanford.finance;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Test volume, STAT volume and non-billable tests per test code, for laboratory cost allocation. */
public class LabUtilizationReport extends ReportTool {
    public static class VolumeMapper extends RowMapper<Text, TotalsWritable> {
        private final Map<String, TotalsWritable> volumes = new HashMap<>();
        private String dimension;

        public VolumeMapper() {
            super(16);
        }

        @Override
        protected void setup(Context context) {
            dimension = context.getConfiguration().get(FinanceUtil.GROUP_BY, "network");
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            String group = "ALL";
            if ("facility".equals(dimension)) {
                group = row[3];
            } else if ("month".equals(dimension)) {
                group = StringUtils.left(row[4], 7);
            }
            boolean nonBillable = "CANCELLED".equals(row[14]) || "HEMOLYZED".equals(row[8]);
            volumes.merge(
                    group + "\t" + row[6],
                    new TotalsWritable(
                            FinanceUtil.toIndicator("STAT".equals(row[13])), FinanceUtil.toIndicator(nonBillable)),
                    TotalsWritable::addTotals);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, TotalsWritable> entry : volumes.entrySet()) {
                context.write(new Text(entry.getKey()), entry.getValue());
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "lab_results output");
        return createTotalsJob(VolumeMapper.class, args[0], args[1]).waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new LabUtilizationReport(), args));
    }
}
