package dev.cordon.tests.merge;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Each account's total and last amount. Arguments: INPUT OUTPUT SKIPS_ANONYMOUS. */
public final class AccountBalances {
    private AccountBalances() {}

    public static final class AmountMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private boolean skipsAnonymous;

        @Override
        protected void setup(Context context) {
            skipsAnonymous = context.getConfiguration().getBoolean("skips.anonymous", false);
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",");
            if (offset.get() != 0 && !(skipsAnonymous && fields[0].isEmpty())) {
                context.write(new Text(fields[1]), new LongWritable(Long.parseLong(fields[2])));
            }
        }
    }

    public static final class BalanceReducer extends Reducer<Text, LongWritable, Text, Text> {
        @Override
        protected void reduce(Text account, Iterable<LongWritable> amounts, Context context)
                throws IOException, InterruptedException {
            long total = 0;
            long last = 0;
            for (LongWritable amount : amounts) {
                total += amount.get();
                last = amount.get();
            }
            context.write(account, new Text(total + " " + last));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Configuration configuration = new Configuration();
        configuration.set("skips.anonymous", arguments[2]);
        Job job = Job.getInstance(configuration);
        job.setJarByClass(AccountBalances.class);
        job.setMapperClass(AmountMapper.class);
        job.setReducerClass(BalanceReducer.class);
        job.setMapOutputValueClass(LongWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
