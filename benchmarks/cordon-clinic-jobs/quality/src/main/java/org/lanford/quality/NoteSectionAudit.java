package org.lanford.quality;

import java.io.IOException;
import java.util.Locale;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.util.ToolRunner;

/** Notes that lack a required section. */
public class NoteSectionAudit extends QualityTool {
    public NoteSectionAudit() {
        super("NOTES OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new NoteSectionAudit(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        return configureRates(
                        createJob(args[0], SectionMapper.class, Tally.class, output),
                        "notes",
                        "no_complaint",
                        "no_history",
                        "no_exam",
                        "no_plan",
                        "no_allergies")
                .waitForCompletion(true);
    }

    public static class SectionMapper extends NoteMapper<Tally> {
        @Override
        protected void processRecord(Note note, Context context) throws IOException, InterruptedException {
            String text = note.text();
            context.write(
                    new Text(dimension.getKey(note)),
                    Tally.fromFlags(
                            !text.contains("CHIEF COMPLAINT"),
                            !text.contains("HISTORY OF PRESENT ILLNESS"),
                            !text.contains("PHYSICAL EXAM"),
                            !text.contains("ASSESSMENT AND PLAN"),
                            !text.toLowerCase(Locale.ROOT).contains("allerg")));
        }
    }
}
