package org.lanford.research;

import java.io.IOException;
import java.time.DayOfWeek;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Notes that mention each symptom and the proportion with a non-negated mention, by week or a column. */
public final class SymptomMentions {
    private SymptomMentions() {}

    public static final class MentionMapper extends RowMapper<Text, Sums> {
        private static final Pattern SYMPTOM = Pattern.compile("\\b(fever|chills|cough|shortness of breath|"
                + "chest pain|nausea|vomiting|diarrhea|headache|rash|fatigue|dizziness|sore throat)\\b");
        private static final Pattern NEGATION = Pattern.compile("\\b(no|not|denies|denied|without|negative for)\\b");
        private String groupColumn;
        private Window window;

        public MentionMapper() {
            super(Table.NOTES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "week");
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (!window.containsDate(row, "note_time")) {
                return;
            }
            String group = groupColumn.equals("week")
                    ? row.getDate("note_time").with(DayOfWeek.MONDAY).toString()
                    : row.getText(groupColumn);
            String text = row.getText("text").toLowerCase(Locale.ROOT);
            Map<String, Boolean> mentions = new TreeMap<>();
            Matcher matcher = SYMPTOM.matcher(text);
            while (matcher.find()) {
                int start = Math.max(text.lastIndexOf('.', matcher.start()) + 1, matcher.start() - 60);
                boolean negated =
                        NEGATION.matcher(text.substring(start, matcher.start())).find();
                mentions.merge(matcher.group(), !negated, Boolean::logicalOr);
            }
            for (Map.Entry<String, Boolean> mention : mentions.entrySet()) {
                context.write(new Text(group + "\t" + mention.getKey()), Sums.of(1, mention.getValue() ? 1 : 0));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "notes output_directory");
        Job job = Reports.createJob(configuration, SymptomMentions.class, RateReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], MentionMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
