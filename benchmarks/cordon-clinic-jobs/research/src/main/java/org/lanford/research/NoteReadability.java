package org.lanford.research;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Mean Flesch-Kincaid grade of notes, optionally restricted to note.type. */
public final class NoteReadability {
    private NoteReadability() {}

    public static final class GradeMapper extends RowMapper<Text, Sums> {
        private static final Pattern WORD = Pattern.compile("[A-Za-z']+");
        private static final Pattern SYLLABLE = Pattern.compile("(?i)(?!e\\b)[aeiouy]+");
        private static final Pattern SENTENCE = Pattern.compile("[.!?](?:\\s|$)");
        private String groupColumn;
        private String noteType;

        public GradeMapper() {
            super(Table.NOTES);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "facility_id");
            noteType = configuration.get("note.type");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (noteType != null && !noteType.equals(row.getText("note_type"))) {
                return;
            }
            String text = row.getText("text");
            double wordCount = WORD.matcher(text).results().count();
            if (wordCount > 0) {
                double grade = 0.39
                                * wordCount
                                / Math.max(1, SENTENCE.matcher(text).results().count())
                        + 11.8 * Math.max(1, SYLLABLE.matcher(text).results().count() / wordCount)
                        - 15.59;
                context.write(new Text(row.getText(groupColumn)), Sums.of(1, wordCount, grade));
            }
        }
    }

    public static final class GradeReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.1f\t%.2f",
                            total.getValue(0),
                            total.getValue(1) / total.getValue(0),
                            total.getValue(2) / total.getValue(0)));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "notes output_directory");
        Job job = Reports.createJob(configuration, NoteReadability.class, GradeReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], GradeMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
