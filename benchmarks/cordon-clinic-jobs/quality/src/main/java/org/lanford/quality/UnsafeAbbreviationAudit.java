package org.lanford.quality;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Error-prone abbreviations and dose notations in notes. */
public class UnsafeAbbreviationAudit extends QualityTool {
    public UnsafeAbbreviationAudit() {
        super("NOTES OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new UnsafeAbbreviationAudit(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], AbbreviationMapper.class, Tally.class, output),
                        "notes",
                        "abbreviations",
                        "trailing_zeros",
                        "missing_leading_zeros")
                .waitForCompletion(true);
    }

    public static class AbbreviationMapper extends NoteMapper<Tally> {
        private static final Pattern ABBREVIATION =
                Pattern.compile("\\b(?:q\\.?o?\\.?d|qhs|iu|mso4|mgso4|cc|d/c|\\d+ ?u)\\b", Pattern.CASE_INSENSITIVE);
        private static final Pattern TRAILING_ZERO = Pattern.compile("\\d\\.0 ?(?:mg|mcg|mL)\\b(?!/)");
        private static final Pattern MISSING_ZERO = Pattern.compile("(?<!\\d)\\.\\d+ ?(?:mg|mcg|mL)\\b");

        @Override
        protected void processRecord(Note note, Context context) throws IOException, InterruptedException {
            context.write(
                    new Text(dimension.getKey(note)),
                    new Tally(
                            1,
                            ABBREVIATION.matcher(note.text()).results().count(),
                            TRAILING_ZERO.matcher(note.text()).results().count(),
                            MISSING_ZERO.matcher(note.text()).results().count()));
        }
    }
}
