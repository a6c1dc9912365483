package org.lanford.finance;

import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Encounters whose notes mention a condition that has no corresponding diagnosis code. */
public class UncodedConditionWorklist extends ReportTool {
    public static class MentionMapper extends RowMapper<Text, Text> {
        private static final Pattern NEGATION = Pattern.compile("(?i)\\b(no|denies|without|negative for)\\b[^.]*$");
        private Pattern condition;

        public MentionMapper() {
            super(8);
        }

        @Override
        protected void setup(Context context) {
            condition = Pattern.compile(
                    "\\b(?:" + context.getConfiguration().get("finance.condition") + ")\\b", Pattern.CASE_INSENSITIVE);
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            Matcher matcher = condition.matcher(row[7]);
            while (matcher.find()) {
                String prefix = row[7].substring(Math.max(0, matcher.start() - 40), matcher.start());
                if (!NEGATION.matcher(prefix).find()) {
                    context.write(
                            new Text(row[1]),
                            new Text(String.join("\t", row[0], row[3], row[4], prefix + matcher.group())));
                    return;
                }
            }
        }
    }

    public static class CodedMapper extends RowMapper<Text, Text> {
        private String[] codePrefixes;

        public CodedMapper() {
            super(10);
        }

        @Override
        protected void setup(Context context) {
            codePrefixes = context.getConfiguration().getTrimmedStrings("finance.code.prefixes");
        }

        @Override
        protected void mapRow(String[] row, Context context) throws IOException, InterruptedException {
            if (StringUtils.startsWithAny(row[5], codePrefixes)) {
                context.write(new Text(row[0]), new Text("CODED"));
            }
        }
    }

    public static class QueryReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Set<String> mentions = new TreeSet<>();
            for (Text value : values) {
                mentions.add(value.toString());
            }
            if (!mentions.contains("CODED")) {
                for (String mention : mentions) {
                    context.write(key, new Text(mention));
                }
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        checkArguments(args, "notes diagnoses output condition_regex code_prefixes");
        getConf().set("finance.condition", args[3]);
        getConf().set("finance.code.prefixes", args[4]);
        Job job = createJob(args[2]);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, MentionMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, CodedMapper.class);
        job.setReducerClass(QueryReducer.class);
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new UncodedConditionWorklist(), args));
    }
}
