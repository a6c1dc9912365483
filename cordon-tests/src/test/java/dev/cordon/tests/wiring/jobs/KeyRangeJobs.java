package dev.cordon.tests.wiring.jobs;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Iterator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapred.JobClient;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.hadoop.util.GenericOptionsParser;

/** Jobs over lines of "account,day,amount". The arguments are a variant, the input and the output. */
public final class KeyRangeJobs {
    private KeyRangeJobs() {}

    public static void main(String[] commandLine) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, commandLine).getRemainingArgs();
        String variant = arguments[0];
        if (variant.equals("old")) {
            runOldApi(new JobConf(configuration, KeyRangeJobs.class), new Path(arguments[1]), new Path(arguments[2]));
            return;
        }
        Job job = Job.getInstance(configuration, variant);
        job.setJarByClass(KeyRangeJobs.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setMapperClass(variant.equals("sum") ? AccountMapper.class : AccountDayMapper.class);
        job.setReducerClass(
                switch (variant) {
                    case "sum" -> LongSumReducer.class;
                    case "numbered" -> NumberingReducer.class;
                    case "mutating" -> MutatingReducer.class;
                    case "identity" -> IdentityComparingReducer.class;
                    case "failing" -> FailingReducer.class;
                    default -> ListReducer.class;
                });
        switch (variant) {
            case "grouped" -> job.setGroupingComparatorClass(AccountComparator.class);
            case "mutating" -> job.setMapperClass(AccountMapper.class);
            case "identity" -> {
                job.setMapperClass(AccountKeyMapper.class);
                job.setMapOutputKeyClass(AccountKey.class);
            }
            case "descending" -> job.setSortComparatorClass(DescendingComparator.class);
            case "chained" -> job.setGroupingComparatorClass(NeighborComparator.class);
            default -> {}
        }
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        if (!job.waitForCompletion(false)) {
            System.exit(1);
        }
        CounterFile.write(job.getCounters(), configuration, new Path(arguments[2]));
    }

    private static void runOldApi(JobConf job, Path input, Path output) throws IOException {
        job.setJobName("old");
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setMapperClass(OldApiTasks.class);
        job.setReducerClass(OldApiTasks.class);
        job.setOutputValueGroupingComparator(AccountComparator.class);
        org.apache.hadoop.mapred.FileInputFormat.addInputPath(job, input);
        org.apache.hadoop.mapred.FileOutputFormat.setOutputPath(job, output);
        JobClient.runJob(job);
    }

    private static long parseAccount(Object key) {
        return Long.parseLong(key.toString().split(",", -1)[0]);
    }

    public static final class AccountMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            context.getCounter("rows", "mapped").increment(1);
            context.write(new Text(fields[0]), new LongWritable(Long.parseLong(fields[2])));
        }
    }

    public static final class AccountDayMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            context.write(new Text(fields[0] + "," + fields[1]), new LongWritable(Long.parseLong(fields[2])));
        }
    }

    /** Its output shows the order of the values and the extent of each group. */
    public static final class ListReducer extends Reducer<Text, LongWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            StringBuilder list = new StringBuilder();
            for (LongWritable value : values) {
                list.append(value.get()).append(' ');
            }
            context.getCounter("groups", "listed").increment(1);
            context.write(key, new Text(list.toString()));
        }
    }

    /** Hadoop reads the key again with each value, which undoes the change. */
    public static final class MutatingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            for (LongWritable value : values) {
                key.append(new byte[] {'!'}, 0, 1);
                context.write(key, value);
            }
        }
    }

    public static final class AccountKey implements WritableComparable<AccountKey> {
        String account = "";

        @Override
        public void write(DataOutput output) throws IOException {
            output.writeUTF(account);
        }

        @Override
        public void readFields(DataInput input) throws IOException {
            account = input.readUTF();
        }

        @Override
        public int compareTo(AccountKey other) {
            return account.compareTo(other.account);
        }
    }

    public static final class AccountKeyMapper extends Mapper<LongWritable, Text, AccountKey, LongWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            AccountKey key = new AccountKey();
            key.account = line.toString().split(",", -1)[0];
            context.write(key, offset);
        }
    }

    /** Hadoop creates another string for each value, so the mistaken comparison is always true. */
    public static final class IdentityComparingReducer extends Reducer<AccountKey, LongWritable, Text, LongWritable> {
        @Override
        @SuppressWarnings("ReferenceEquality")
        protected void reduce(AccountKey key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            String previous = "";
            for (LongWritable value : values) {
                if (key.account != previous) {
                    context.write(new Text(key.account), value);
                }
                previous = key.account;
            }
        }
    }

    public static final class NumberingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        private long groupCount;

        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            context.write(key, new LongWritable(++groupCount));
        }
    }

    /** Fails late in the first range, and at the start of every other. */
    public static final class FailingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) {
            if (parseAccount(key) >= 12_000) {
                throw new IllegalStateException("rejected account " + parseAccount(key));
            }
        }
    }

    public static final class OldApiTasks extends MapReduceBase
            implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, LongWritable>,
                    org.apache.hadoop.mapred.Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        public void map(LongWritable offset, Text line, OutputCollector<Text, LongWritable> output, Reporter reporter)
                throws IOException {
            output.collect(line, offset);
        }

        @Override
        public void reduce(
                Text key, Iterator<LongWritable> values, OutputCollector<Text, LongWritable> output, Reporter reporter)
                throws IOException {
            output.collect(key, values.next());
        }
    }

    /** Each group is 100 accounts, so nearly every sampled key is in the middle of one. */
    public static final class AccountComparator extends WritableComparator {
        public AccountComparator() {
            super(Text.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable first, WritableComparable second) {
            return Long.compare(parseAccount(first) / 100, parseAccount(second) / 100);
        }
    }

    /** Not transitive: a group continues as long as each account is near the one before it. */
    public static final class NeighborComparator extends WritableComparator {
        public NeighborComparator() {
            super(Text.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable first, WritableComparable second) {
            long difference = parseAccount(first) - parseAccount(second);
            return Math.abs(difference) <= 20 ? 0 : Long.signum(difference);
        }
    }

    public static final class DescendingComparator extends Text.Comparator {
        @Override
        public int compare(
                byte[] first, int firstOffset, int firstLength, byte[] second, int secondOffset, int secondLength) {
            return -super.compare(first, firstOffset, firstLength, second, secondOffset, secondLength);
        }
    }
}
