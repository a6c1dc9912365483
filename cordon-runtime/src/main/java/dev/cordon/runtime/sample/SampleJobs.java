package dev.cordon.runtime.sample;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** Job code over a {@link SampleTable}. It runs only as the renamed copy that {@link SampleCatalog} makes. */
@SuppressWarnings("NullAway.Init")
public final class SampleJobs {
    static final String KEY_SETTING = "sample.key";
    static final String PATTERN_SETTING = "sample.pattern";

    private SampleJobs() {}

    /** The arguments are the job's settings as {@code -D} options, the input path and the output path. */
    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        String[] paths = new GenericOptionsParser(job.getConfiguration(), arguments).getRemainingArgs();
        job.setJarByClass(SampleJobs.class);
        FileInputFormat.addInputPath(job, new Path(paths[0]));
        FileOutputFormat.setOutputPath(job, new Path(paths[1]));
        System.exit(job.waitForCompletion(true) ? 0 : 1);
    }

    abstract static class OrderMapper<V> extends Mapper<LongWritable, Text, Text, V> {
        private int keyColumn;

        @Override
        protected void setup(Context context) {
            keyColumn = context.getConfiguration().getInt(KEY_SETTING, 0);
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",");
            if (!fields[SampleTable.CUSTOMER].equals("customer") && isSelected(fields)) {
                context.write(new Text(fields[keyColumn]), computeValue(fields));
            }
        }

        boolean isSelected(String[] fields) {
            return true;
        }

        abstract V computeValue(String[] fields);
    }

    static final class QuantityMapper extends OrderMapper<LongWritable> {
        @Override
        LongWritable computeValue(String[] fields) {
            return new LongWritable(Long.parseLong(fields[SampleTable.QUANTITY]));
        }
    }

    static final class PriceMapper extends OrderMapper<DoubleWritable> {
        @Override
        DoubleWritable computeValue(String[] fields) {
            return new DoubleWritable(Double.parseDouble(fields[SampleTable.PRICE].trim()));
        }
    }

    static final class MonthMapper extends OrderMapper<Text> {
        @Override
        Text computeValue(String[] fields) {
            return new Text(fields[SampleTable.DAY].substring(0, 7) + "/" + fields[SampleTable.STORE]);
        }
    }

    static final class RangeMapper extends OrderMapper<Range> {
        @Override
        Range computeValue(String[] fields) {
            Range range = new Range();
            range.low = Integer.parseInt(fields[SampleTable.QUANTITY]);
            range.high = range.low;
            return range;
        }
    }

    static final class MatchMapper extends OrderMapper<LongWritable> {
        private Pattern pattern;

        @Override
        protected void setup(Context context) {
            super.setup(context);
            pattern = Pattern.compile(context.getConfiguration().get(PATTERN_SETTING));
        }

        @Override
        LongWritable computeValue(String[] fields) {
            long length = 0;
            for (Matcher matcher = pattern.matcher(fields[SampleTable.REVIEW]); matcher.find(); ) {
                length += matcher.group().length();
            }
            return new LongWritable(length);
        }
    }

    static final class VocabularyMapper extends OrderMapper<LongWritable> {
        @Override
        LongWritable computeValue(String[] fields) {
            Set<String> words = new HashSet<>();
            for (String word :
                    fields[SampleTable.REVIEW].toLowerCase(Locale.ROOT).split("\\W+")) {
                words.add(word);
            }
            return new LongWritable(words.size());
        }
    }

    static final class TokenMapper extends OrderMapper<LongWritable> {
        @Override
        LongWritable computeValue(String[] fields) {
            long count = 0;
            for (var tokens = new StringTokenizer(fields[SampleTable.REVIEW], " .!"); tokens.hasMoreTokens(); ) {
                count += tokens.nextToken().startsWith("a") ? 1 : 0;
            }
            return new LongWritable(count);
        }
    }

    static class RatingMapper extends OrderMapper<LongWritable> {
        private static final Map<String, Integer> RATINGS = new HashMap<>();

        static {
            RATINGS.put("good", 1);
            RATINGS.put("broken", -1);
        }

        @Override
        LongWritable computeValue(String[] fields) {
            long rating = 0;
            for (String word : listWords(fields[SampleTable.REVIEW])) {
                rating += RATINGS.getOrDefault(word, 0);
            }
            return new LongWritable(rating);
        }

        private static List<String> listWords(String text) {
            List<String> words = new ArrayList<>();
            StringBuilder word = new StringBuilder();
            for (int index = 0; index < text.length(); index++) {
                if (Character.isLetter(text.charAt(index))) {
                    word.append(Character.toLowerCase(text.charAt(index)));
                } else if (word.length() > 0) {
                    words.add(word.toString());
                    word.setLength(0);
                }
            }
            return words;
        }
    }

    /** Filters on a sensitive column, so it stays in the trusted pool. */
    static final class MemberMapper extends RatingMapper {
        @Override
        boolean isSelected(String[] fields) {
            return fields[SampleTable.CUSTOMER].endsWith("7");
        }
    }

    static final class SumReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            long sum = 0;
            for (LongWritable value : values) {
                sum += value.get();
            }
            context.write(key, new LongWritable(sum));
        }
    }

    /** Depends on the order of its values, so it has no combiner. */
    static final class TrendReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context)
                throws IOException, InterruptedException {
            double trend = 0;
            for (DoubleWritable value : values) {
                trend = 0.9 * trend + 0.1 * value.get();
            }
            context.write(key, new Text(String.format(Locale.ROOT, "%.2f", trend)));
        }
    }

    static final class DistinctReducer extends Reducer<Text, Text, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Set<String> distinct = new HashSet<>();
            for (Text value : values) {
                distinct.add(value.toString());
            }
            context.write(key, new LongWritable(distinct.size()));
        }
    }

    static final class SpreadReducer extends Reducer<Text, Range, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<Range> values, Context context)
                throws IOException, InterruptedException {
            int low = Integer.MAX_VALUE;
            int high = Integer.MIN_VALUE;
            for (Range value : values) {
                low = Math.min(low, value.low);
                high = Math.max(high, value.high);
            }
            context.write(key, new LongWritable(high - low));
        }
    }

    static final class Range implements Writable {
        int low;
        int high;

        @Override
        public void write(DataOutput output) throws IOException {
            output.writeInt(low);
            output.writeInt(high);
        }

        @Override
        public void readFields(DataInput input) throws IOException {
            low = input.readInt();
            high = input.readInt();
        }
    }
}
