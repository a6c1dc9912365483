package org.lanford.finance;

import java.io.IOException;
import java.math.BigDecimal;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Word counts and presence of the note sections that support evaluation and management billing. */
public class NoteDocumentationAudit extends ReportTool {
    public static class SectionMapper extends RowMapper<Text, TotalsWritable> {
        private static final String[] SECTIONS = {
            "CHIEF COMPLAINT", "HISTORY OF PRESENT ILLNESS", "PHYSICAL EXAM", "ASSESSMENT AND PLAN"
        };
        private int dimensionIndex;

        public SectionMapper() {
            super(8);
        }

        @Override
        protected void setup(Context context) {
            String dimension = context.getConfiguration().get(FinanceUtil.GROUP_BY, "author");
            dimensionIndex = "facility".equals(dimension) ? 3 : "type".equals(dimension) ? 6 : 4;
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            BigDecimal[] measures = new BigDecimal[SECTIONS.length + 1];
            for (int i = 0; i < SECTIONS.length; i++) {
                measures[i] = FinanceUtil.toIndicator(row[7].contains(SECTIONS[i]));
            }
            measures[SECTIONS.length] = BigDecimal.valueOf(StringUtils.split(row[7]).length);
            context.write(new Text(row[dimensionIndex]), new TotalsWritable(measures));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "notes output");
        return createTotalsJob(SectionMapper.class, args[0], args[1]).waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new NoteDocumentationAudit(), args));
    }
}
