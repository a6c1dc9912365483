package org.lanford.quality;

import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.MD5Hash;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.util.ToolRunner;

/** Sentences of 12 words or more that an author repeats verbatim in several notes. */
public class CopiedTextAudit extends QualityTool {
    public CopiedTextAudit() {
        super("NOTES OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new CopiedTextAudit(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(args[0], SentenceMapper.class, Tally.class, output);
        job.setCombinerClass(TallyCombiner.class);
        job.setReducerClass(RepeatReducer.class);
        return runWithRollup(job, output, "sentences", "repeated");
    }

    public static class SentenceMapper extends NoteMapper<Tally> {
        private static final Pattern BOUNDARY = Pattern.compile("[.!?]\\s+");
        private static final Pattern WHITESPACE = Pattern.compile("\\s+");
        private static final Tally ONE = Tally.fromFlags();

        @Override
        protected void processRecord(Note note, Context context) throws IOException, InterruptedException {
            Set<String> seen = new HashSet<>();
            for (String sentence : BOUNDARY.split(note.text().toLowerCase(Locale.ROOT))) {
                String[] words = WHITESPACE.split(sentence.trim());
                String normalized = String.join(" ", words);
                if (words.length >= 12 && seen.add(normalized)) {
                    context.write(
                            new Text(dimension.getKey(note) + "\t" + note.authorId() + "\t"
                                    + MD5Hash.digest(normalized)),
                            ONE);
                }
            }
        }
    }

    public static class RepeatReducer extends Reducer<Text, Tally, Text, Tally> {
        @Override
        protected void reduce(Text key, Iterable<Tally> values, Context context)
                throws IOException, InterruptedException {
            long count = Tally.sumAll(values).get(0);
            context.write(new Text(key.toString().split("\t", 2)[0]), new Tally(count, count - 1));
        }
    }
}
