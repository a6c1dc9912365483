package org.lanford.research;

import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Proportion of notes that document each social history domain. */
public final class SocialHistoryDocumentation {
    private SocialHistoryDocumentation() {}

    public static final class DomainMapper extends RowMapper<Text, Sums> {
        private static final Map<String, Pattern> DOMAINS = Map.of(
                "tobacco", compileTerms("smok\\w+|tobacco|cigarettes?|pack[- ]years?"),
                "alcohol", compileTerms("alcohol|etoh|drinks?|beers?|wine"),
                "housing", compileTerms("homeless\\w*|shelter|lives (?:alone|with)"),
                "employment", compileTerms("(?:un)?employed|retired|works as"));
        private String groupColumn;

        public DomainMapper() {
            super(Table.NOTES);
        }

        private static Pattern compileTerms(String terms) {
            return Pattern.compile("\\b(?:" + terms + ")\\b", Pattern.CASE_INSENSITIVE);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "facility_id");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Pattern> domain : DOMAINS.entrySet()) {
                context.write(
                        new Text(row.getText(groupColumn) + "\t" + domain.getKey()),
                        Sums.of(
                                1,
                                domain.getValue().matcher(row.getText("text")).find() ? 1 : 0));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "notes output_directory");
        Job job = Reports.createJob(
                configuration, SocialHistoryDocumentation.class, RateReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], DomainMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
