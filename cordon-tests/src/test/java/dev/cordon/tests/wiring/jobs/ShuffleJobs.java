package dev.cordon.tests.wiring.jobs;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Jobs whose partitioner, comparator or reducer observes more than the serialized map output. */
public final class ShuffleJobs {
    private static final List<String> PRIORITY_CATEGORIES = new ArrayList<>();
    private static int divisor = 1;

    private ShuffleJobs() {}

    enum Size {
        SMALL,
        MEDIUM,
        LARGE
    }

    /** Emits each record's amount by category, and counts the records whose emission fails. */
    public static class CategoryMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            try {
                context.write(new Text(fields[1]), new LongWritable(Long.parseLong(fields[2])));
            } catch (ArithmeticException | IOException e) {
                context.getCounter("records", "rejected").increment(1);
            }
        }
    }

    public static class PriorityMapper extends CategoryMapper {
        @Override
        protected void setup(Context context) {
            PRIORITY_CATEGORIES.add("c7");
            PRIORITY_CATEGORIES.add("c3");
        }
    }

    /** Reads its split as a whole, because it counts its records. */
    public static class CountingMapper extends CategoryMapper {
        private int recordCount;

        @Override
        protected void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            if (recordCount++ % 3 > 0) {
                super.map(key, value, context);
            }
        }
    }

    public static class PriorityPartitioner extends Partitioner<Text, LongWritable> {
        @Override
        public int getPartition(Text key, LongWritable value, int partitionCount) {
            return PRIORITY_CATEGORIES.indexOf(key.toString()) + 1;
        }
    }

    /** Throws for the category c0, and gives an illegal partition for c1. */
    public static class FailingPartitioner extends Partitioner<Text, LongWritable> {
        @Override
        public int getPartition(Text key, LongWritable value, int partitionCount) {
            return 5 / Integer.parseInt(key.toString().substring(1));
        }
    }

    public static class DivisorMapper extends CategoryMapper {
        @Override
        protected void setup(Context context) {
            divisor = context.getConfiguration().getInt("divisor", -1);
        }
    }

    /** Sorts in reverse in a map task, and forward in a reduce task. */
    public static class DivisorComparator extends Text.Comparator {
        @Override
        public int compare(
                byte[] first, int firstStart, int firstLength, byte[] second, int secondStart, int secondLength) {
            return super.compare(first, firstStart, firstLength, second, secondStart, secondLength) / divisor;
        }
    }

    /** Turns the order around once the merge has begun. */
    public static class DivisorReducer extends LongSumReducer<Text> {
        @Override
        protected void setup(Context context) {
            divisor = -1;
        }
    }

    /** As a grouping comparator, also ends a group at every seventh record. */
    public static class CountingComparator extends Text.Comparator {
        private int callCount;

        @Override
        public int compare(
                byte[] first, int firstStart, int firstLength, byte[] second, int secondStart, int secondLength) {
            return ++callCount % 7 == 0
                    ? 1
                    : super.compare(first, firstStart, firstLength, second, secondStart, secondLength);
        }
    }

    /** Orders the categories by when it first saw them. */
    public static class ArrivalComparator extends WritableComparator {
        private final List<String> categories = new ArrayList<>();

        public ArrivalComparator() {
            super(Text.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable first, WritableComparable second) {
            return Integer.compare(getRank(first.toString()), getRank(second.toString()));
        }

        private int getRank(String category) {
            if (!categories.contains(category)) {
                categories.add(category);
            }
            return categories.indexOf(category);
        }
    }

    /** Never returns zero, so that each record is a group. */
    public static class RankingComparator extends WritableComparator {
        public RankingComparator() {
            super(Text.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable first, WritableComparable second) {
            return first.toString().charAt(1) % 2 > second.toString().charAt(1) % 2 ? -1 : 1;
        }
    }

    /** Emits few records, so that the reference's sort does not notice an inconsistent comparator. */
    public static class SamplingMapper extends CategoryMapper {
        @Override
        protected void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().hashCode() % 499 == 0) {
                super.map(key, value, context);
            }
        }
    }

    /** Reads its values in a way that no analysis follows, and ignores every failure. */
    public static class ReflectingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> unused, Context context)
                throws IOException, InterruptedException {
            long hash = 0;
            try {
                for (Object value :
                        (Iterable<?>) Context.class.getMethod("getValues").invoke(context)) {
                    hash = 31 * hash + value.hashCode();
                }
            } catch (Throwable e) {
                context.getCounter("groups", "failed").increment(1);
            }
            context.write(key, new LongWritable(hash));
        }
    }

    /** Hashes two enums, and an amount of which it serializes the low byte. */
    public static class SizeKey implements WritableComparable<SizeKey> {
        Size size = Size.SMALL;
        DayOfWeek day = DayOfWeek.MONDAY;
        int amount;

        @Override
        @SuppressWarnings("EnumOrdinal")
        public void write(DataOutput output) throws IOException {
            output.writeByte(size.ordinal());
            output.writeUTF(day.name());
            output.writeByte(amount);
        }

        @Override
        @SuppressWarnings("EnumOrdinal")
        public void readFields(DataInput input) throws IOException {
            size = Size.values()[input.readByte()];
            day = DayOfWeek.valueOf(input.readUTF());
            amount = input.readByte();
        }

        @Override
        public int compareTo(SizeKey other) {
            return toString().compareTo(other.toString());
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof SizeKey key && compareTo(key) == 0;
        }

        @Override
        public int hashCode() {
            return Objects.hash(size, day);
        }

        @Override
        public String toString() {
            return size + "/" + day + "/" + amount;
        }
    }

    public static class SizeMapper extends Mapper<Object, Text, SizeKey, LongWritable> {
        @Override
        protected void map(Object offset, Text value, Context context) throws IOException, InterruptedException {
            SizeKey key = new SizeKey();
            key.amount = Integer.parseInt(value.toString().split(",")[2]);
            key.size = Size.values()[key.amount % 3];
            key.day = DayOfWeek.of(1 + key.amount % 7);
            context.write(key, new LongWritable(1));
        }
    }

    public static class AmountPartitioner extends Partitioner<SizeKey, LongWritable> {
        @Override
        public int getPartition(SizeKey key, LongWritable value, int partitionCount) {
            return key.amount / 400;
        }
    }

    /** Prints collections whose order each virtual machine would choose. */
    public static class OrderMapper extends Mapper<Object, Text, Text, LongWritable> {
        private static final Map<String, Integer> WEIGHTS = Map.of("a", 1, "b", 2, "c", 3, "d", 4, "e", 5, "f", 6);

        @Override
        protected void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String category = value.toString().split(",")[1];
            BiFunction<String, String, Set<String>> pair = Set::of;
            String text = WEIGHTS + " " + pair.apply(category, "z") + Set.copyOf(List.of(category, "x", "y", "x"))
                    + Stream.of(Size.values()).collect(Collectors.toSet())
                    + Stream.of(category, "p", "q").collect(Collectors.toUnmodifiableMap(name -> name, String::length));
            context.write(new Text(text), new LongWritable(1));
        }
    }

    public static class RunningCountReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            Counter records = context.getCounter(TaskCounter.REDUCE_INPUT_RECORDS);
            long sum = 1_000_000 * records.getValue();
            for (LongWritable value : values) {
                sum += value.get();
            }
            context.write(new Text(key + "/" + records.getValue()), new LongWritable(sum));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(ShuffleJobs.class);
        job.setMapperClass(CategoryMapper.class);
        job.setReducerClass(LongSumReducer.class);
        job.setNumReduceTasks(3);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[1], "records"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        switch (arguments[0]) {
            case "static-partitioner" -> {
                job.setMapperClass(PriorityMapper.class);
                job.setPartitionerClass(PriorityPartitioner.class);
            }
            case "static-comparator" -> {
                job.setMapperClass(DivisorMapper.class);
                job.setSortComparatorClass(DivisorComparator.class);
            }
            case "reducer-comparator" -> {
                job.setSortComparatorClass(DivisorComparator.class);
                job.setReducerClass(DivisorReducer.class);
            }
            case "counting-groups" -> job.setGroupingComparatorClass(CountingComparator.class);
            case "arrival-order" -> job.setSortComparatorClass(ArrivalComparator.class);
            case "caught-partitioner", "caught-partitioner-by-split" -> {
                job.setMapperClass(arguments[0].endsWith("split") ? CountingMapper.class : CategoryMapper.class);
                job.setPartitionerClass(FailingPartitioner.class);
            }
            case "enum-hash", "truncated-field" -> {
                job.setMapperClass(SizeMapper.class);
                job.setOutputKeyClass(SizeKey.class);
                if (arguments[0].equals("truncated-field")) {
                    job.setPartitionerClass(AmountPartitioner.class);
                }
            }
            case "never-equal" -> {
                job.setMapperClass(SamplingMapper.class);
                job.setSortComparatorClass(RankingComparator.class);
            }
            case "unpredicted-read" -> job.setReducerClass(ReflectingReducer.class);
            case "pinned-order" -> job.setMapperClass(OrderMapper.class);
            case "running-count" -> job.setReducerClass(RunningCountReducer.class);
            default -> throw new IllegalArgumentException(arguments[0]);
        }
        if (!job.waitForCompletion(false)) {
            System.exit(1);
        }
        CounterFile.write(job.getCounters(), job.getConfiguration(), new Path(arguments[2]));
    }
}
