import dev.cordon.tests.wiring.jobs.CounterFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.*;
import org.apache.commons.lang3.tuple.Pair;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;

/**
 * Mappers with state, over records of name (sensitive), category, amount, price, day and words. Some amounts are no
 * numbers, and some rows are short. The reducer is the identity, so the output shows every emission and its order.
 */
public class StateJobs {
    /** Skips the header, and counts the records whose processing throws. */
    public abstract static class Base extends Mapper<LongWritable, Text, Text, Text> {
        abstract void process(String[] fields, Context context) throws IOException, InterruptedException;

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields.length < 6 || fields[1].equals("category")) {
                return;
            }
            try {
                process(fields, context);
                context.getCounter("rows", "accepted").increment(1);
            } catch (NumberFormatException | ArithmeticException e) {
                context.getCounter("rows", "rejected").increment(1);
            }
        }

        static void emit(Context context, Object key, Object value) throws IOException, InterruptedException {
            context.write(new Text(String.valueOf(key)), new Text(String.valueOf(value)));
        }
    }

    /** Emits its table as one value, in the table's own order. */
    public abstract static class Table<K, V> extends Base {
        final Map<K, V> table = new HashMap<>();

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            emit(context, "table", table);
        }
    }

    public static class Merge extends Table<String, Long> {
        @Override
        protected void setup(Context context) {
            context.getCounter("tasks", "started").increment(1);
        }

        @Override
        void process(String[] fields, Context context) {
            table.merge(fields[1], Long.parseLong(fields[2]), Long::sum);
        }
    }

    /** The state is read before the number is parsed, and changed after. */
    public static class GetAndPut extends Table<String, Integer> {
        @Override
        void process(String[] fields, Context context) {
            table.put(fields[1], table.getOrDefault(fields[1], 0) + Integer.parseInt(fields[2]));
        }
    }

    public static class SensitiveKey extends Table<String, Double> {
        @Override
        void process(String[] fields, Context context) {
            table.merge(fields[0] + "/" + fields[1], Double.parseDouble(fields[3]), Double::sum);
        }
    }

    static final class Statistics {
        long count;
        double sum;
        float lastRatio;

        @Override
        public String toString() {
            return count + " " + sum + " " + lastRatio;
        }
    }

    /** A record that fails has already changed the state. */
    public static class MutableValues extends Table<String, Statistics> {
        @Override
        void process(String[] fields, Context context) {
            Statistics statistics = table.get(fields[1]);
            if (statistics == null) {
                statistics = new Statistics();
                table.put(fields[1], statistics);
            }
            statistics.count++;
            statistics.sum += Double.parseDouble(fields[3]) / 7;
            statistics.lastRatio = 1000 / Integer.parseInt(fields[2]) / 3f;
        }
    }

    public static class Words extends Table<String, Integer> {
        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            for (StringTokenizer words = new StringTokenizer(fields[5]); words.hasMoreTokens(); ) {
                String word = words.nextToken();
                Integer count = table.get(word);
                table.put(word, count == null ? 1 : count + 1);
            }
            if (table.size() > 25) {
                cleanup(context);
                table.clear();
            }
        }
    }

    public static class Lambda extends Table<Character, Integer> {
        @Override
        void process(String[] fields, Context context) {
            // A cut surrogate pair must reach the state unchanged.
            Arrays.stream(fields[5].split(" "))
                    .map(word -> word.substring(0, 1))
                    .forEach(initial -> table.merge(initial.charAt(0), 1, Integer::sum));
        }
    }

    enum Size {
        SMALL,
        LARGE {}
    }

    public static class Values extends Table<List<Object>, BigDecimal> {
        private final TreeSet<LocalDate> days = new TreeSet<>();

        @Override
        void process(String[] fields, Context context) {
            LocalDate day = LocalDate.parse(fields[4]);
            Long amount = fields[2].equals("n/a") ? null : Long.valueOf(fields[2]);
            Size size = amount == null ? null : amount < 500 ? Size.SMALL : Size.LARGE;
            DayOfWeek weekday = day.getDayOfWeek();
            BigDecimal price = new BigDecimal(fields[3]).pow(weekday.getValue());
            days.add(day);
            table.merge(Arrays.asList(String.valueOf(size), weekday.name(), amount == null), price, BigDecimal::add);
            record(size, amount, weekday, days);
        }

        private final StringBuilder log = new StringBuilder();

        private void record(Size size, Long amount, DayOfWeek weekday, Set<LocalDate> seen) {
            log.append(size).append(amount).append(weekday).append(seen.size());
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            super.cleanup(context);
            emit(context, days, log.toString().hashCode());
        }
    }

    public static class Maximum extends Base {
        private static long maximum = -1;
        private static String owner;
        private final long[] histogram = new long[10];

        @Override
        void process(String[] fields, Context context) {
            long amount = Long.parseLong(fields[2]);
            histogram[(int) amount / 100]++;
            if (amount > maximum) {
                maximum = amount;
                owner = fields[0] + " on " + fields[4];
                context.getCounter("rows", "records broken").increment(1);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            emit(context, maximum, owner + Arrays.toString(histogram));
        }
    }

    public static class Top extends Base {
        private final TreeMap<Double, String> top = new TreeMap<>();

        @Override
        void process(String[] fields, Context context) {
            top.put(Double.parseDouble(fields[3]), fields[0]);
            while (top.size() > 3) {
                top.remove(top.firstKey());
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<Double, String> entry : top.entrySet()) {
                emit(context, entry.getValue(), entry.getKey());
            }
        }
    }

    /** Emits during map, with reused Writables, and numbers its output. */
    public static class Distinct extends Base {
        private final Set<String> seen = new HashSet<>();
        private final Text key = new Text();
        private int number;

        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            key.set(fields[1]);
            if (Integer.parseInt(fields[2]) > 990) {
                context.write(key, new Text("large"));
            }
            if (!seen.add(fields[1] + fields[4])) {
                return;
            }
            switch (number++ % 3) {
                case 0:
                    context.write(key, new Text(fields[4] + number));
                    break;
                case 1:
                    emit(context, fields[0], number);
                    break;
                default:
            }
        }
    }

    /** The state keeps a reused Writable, so all its elements show the last record. */
    public static class Alias extends Base {
        private final Text reused = new Text();
        private final List<Text> kept = new ArrayList<>();

        @Override
        void process(String[] fields, Context context) {
            reused.set(fields[1]);
            if (Integer.parseInt(fields[2]) > 950) {
                kept.add(reused);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            emit(context, "kept", kept);
        }
    }

    /** The state decides when a loop of the record ends. */
    public static class Budget extends Base {
        private long budget = 5000;

        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            int used = 0;
            for (int left = Integer.parseInt(fields[2]) % 7; left > 0 && budget > 0; left--) {
                budget -= ++used;
            }
            emit(context, used, budget);
        }
    }

    /** Its prefix adds to the counter of output records. */
    public static class OutputCounter extends Budget {
        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            context.getCounter("org.apache.hadoop.mapreduce.TaskCounter", "MAP_OUTPUT_RECORDS").increment(2);
            super.process(fields, context);
        }
    }

    /** The replayed part throws, and the mapper catches that. */
    public static class Overflow extends Table<String, Integer> {
        @Override
        void process(String[] fields, Context context) {
            table.merge(fields[1], Integer.parseInt(fields[2]) * 1_000_000, Math::addExact);
        }
    }

    /** Only the partitioner reads {@code bucket}. */
    public static final class BucketText extends Text {
        int bucket;
    }

    public static final class BucketPartitioner extends Partitioner<Text, BucketText> {
        @Override
        public int getPartition(Text key, BucketText value, int count) {
            return value.bucket % count;
        }
    }

    public static class Buckets extends Base {
        private final BucketText reused = new BucketText();
        private int number;

        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            reused.bucket = fields[1].length();
            context.write(new Text("n" + number++ % 5), reused);
        }
    }

    public static class LateParse extends Table<String, Integer> {
        @Override
        void process(String[] fields, Context context) {
            if (table.size() < 30) {
                table.put(fields[1], Integer.parseInt(fields[2]));
            }
        }
    }

    /** Commons Lang compares references, but only as a shortcut. */
    public static class Pairs extends Table<Pair<String, String>, Integer> {
        @Override
        void process(String[] fields, Context context) {
            table.merge(Pair.of(fields[1], fields[4].substring(0, 7)), 1, Integer::sum);
        }
    }

    public static class Identity extends Table<String, Integer> {
        private String previous;

        @Override
        void process(String[] fields, Context context) {
            String category = fields[1].startsWith("c1") ? "one" : fields[1];
            table.merge(String.valueOf(category == previous), 1, Integer::sum);
            previous = category;
        }
    }

    public static class SensitiveLookup extends Table<String, Integer> {
        @Override
        void process(String[] fields, Context context) {
            table.put(fields[0], table.getOrDefault(fields[0], 0) + 1);
        }
    }

    /** Its prefix would read the setting, and never compare it. */
    public static class Cohort extends Table<String, Integer> {
        private String member;

        @Override
        protected void setup(Context context) {
            member = context.getConfiguration().get("cohort.member");
        }

        @Override
        void process(String[] fields, Context context) {
            if (table.size() < 20 && fields[0].startsWith(member)) {
                table.put(fields[1], table.size());
            }
        }
    }

    /** Writes large amounts to one file for each category, and tags the rest with its file. */
    public static class Outputs extends Base {
        private MultipleOutputs<Text, Text> outputs;
        private String tag;
        private int limit;

        @Override
        protected void setup(Context context) {
            outputs = new MultipleOutputs<>(context);
            Configuration configuration = context.getConfiguration();
            FileSplit split = (FileSplit) context.getInputSplit();
            tag = split.getStart() == 0 ? split.getPath().getName() : configuration.get("later.tag", "later");
            limit = configuration.getInt("limit", 980);
        }

        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            int amount = Integer.parseInt(fields[2]);
            if (amount > limit) {
                outputs.write(new Text(fields[0]), new Text(fields[3]), "large/" + fields[1].substring(0, 2));
            } else if (amount < 20) {
                emit(context, tag, fields[0]);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            outputs.close();
        }
    }

    public static class FileTest extends Base {
        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            if (((FileSplit) context.getInputSplit()).getPath().getName().startsWith("a.")) {
                emit(context, fields[0], "A" + fields[1]);
            } else {
                emit(context, fields[0], "B" + fields[4]);
            }
        }
    }

    /** Its prefix could not know which handler has run. */
    public static class CaughtSplit extends Base {
        private int index = 1;

        @Override
        protected void setup(Context context) {
            try {
                ((FileSplit) context.getInputSplit()).getPath().getName().charAt(9);
            } catch (IndexOutOfBoundsException e) {
                index = 4;
            }
        }

        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            emit(context, fields[index], "");
        }
    }

    public static class LineNumber extends Mapper<LongWritable, Text, Text, Text> {
        private long number;

        @Override
        protected void map(LongWritable offset, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (number++ % 100 == 0) {
                Base.emit(context, number, line.split(",")[1]);
            }
        }
    }

    public static class OwnRun extends Mapper<LongWritable, Text, Text, Text> {
        private long length;

        @Override
        public void run(Context context) throws IOException, InterruptedException {
            setup(context);
            while (context.nextKeyValue()) {
                length = 31 * length + context.getCurrentValue().toString().split(",")[1].length();
            }
            cleanup(context);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            Base.emit(context, "length", length);
        }
    }

    public static class Stateless extends Base {
        @Override
        void process(String[] fields, Context context) throws IOException, InterruptedException {
            emit(context, fields[1], fields[0] + Long.parseLong(fields[2]));
        }
    }

    public static class OldApi extends MapReduceBase
            implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        private final Map<String, Integer> counts = new LinkedHashMap<>();
        private OutputCollector<Text, Text> collector;
        private String file;

        @Override
        public void configure(JobConf configuration) {
            String path = configuration.get("map.input.file");
            file = path.substring(path.lastIndexOf('/'));
        }

        @Override
        public void map(LongWritable offset, Text line, OutputCollector<Text, Text> output, Reporter reporter) {
            collector = output;
            if (counts.merge(line.toString().split(",")[1], 1, Integer::sum) == 5) {
                reporter.incrCounter("categories", "frequent", 1);
            }
        }

        @Override
        public void close() throws IOException {
            if (collector != null) {
                collector.collect(new Text(file), new Text(counts.toString()));
            }
        }
    }

    /** Takes one mapper, or one for each file joined by "+"; the number of reducers; the input; and the output. */
    @SuppressWarnings({"unchecked", "rawtypes"})
    public static void main(String[] args) throws Exception {
        JobConf configuration = new JobConf(new Configuration(), StateJobs.class);
        configuration.setLong(FileInputFormat.SPLIT_MAXSIZE, 40_000);
        configuration.set("cohort.member", "Zq1");
        String[] names = args[0].split("\\+");
        Class mapper = Class.forName("StateJobs$" + names[0]);
        if (mapper == OldApi.class) {
            configuration.setMapperClass(mapper);
        }
        Job job = Job.getInstance(configuration, args[0]);
        if (names.length > 1) {
            MultipleInputs.addInputPath(job, new Path(args[2], "a.csv"), TextInputFormat.class, mapper);
            MultipleInputs.addInputPath(
                    job, new Path(args[2], "b.csv"), TextInputFormat.class, (Class) Class.forName("StateJobs$" + names[1]));
        } else {
            FileInputFormat.addInputPath(job, new Path(args[2]));
            if (mapper != OldApi.class) {
                job.setMapperClass(mapper);
            }
        }
        job.setNumReduceTasks(Integer.parseInt(args[1]));
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(mapper == Buckets.class ? BucketText.class : Text.class);
        if (mapper == Buckets.class) {
            job.setPartitionerClass(BucketPartitioner.class);
        }
        FileOutputFormat.setOutputPath(job, new Path(args[3]));
        if (!job.waitForCompletion(false)) {
            System.exit(1);
        }
        CounterFile.write(job.getCounters(), configuration, new Path(args[3]));
    }
}
