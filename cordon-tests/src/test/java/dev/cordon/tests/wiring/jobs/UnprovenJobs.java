package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.logging.Level;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Jobs whose mappers leave the proven code for a few rows. Arguments: a mapper, the input, the output, and optionally "counters". */
public final class UnprovenJobs {
    private UnprovenJobs() {}

    /** Counts the rows of each key. */
    public abstract static class KeyMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text(computeKey(line.toString().split(",")[0])), new LongWritable(1));
        }

        abstract String computeKey(String ward);
    }

    public static final class UnlistedCallMapper extends KeyMapper {
        @Override
        String computeKey(String ward) {
            try {
                return ward.equals("rare") ? "level " + Level.parse("WARNING").intValue() : ward;
            } catch (Throwable e) {
                return "malformed";
            }
        }
    }

    public static final class UnlistedStateMapper extends KeyMapper {
        private final AtomicIntegerArray flags = new AtomicIntegerArray(2);

        @Override
        String computeKey(String ward) {
            flags.set(ward.equals("rare") ? 1 : 0, 1);
            return ward + flags.get(1);
        }
    }

    public static final class LogLevelMapper extends KeyMapper {
        private static final Logger LOG = LoggerFactory.getLogger(LogLevelMapper.class);

        @Override
        String computeKey(String ward) {
            BooleanSupplier warns = LOG::isWarnEnabled;
            return ward.equals("rare")
                    ? LOG.isErrorEnabled() + " " + warns.getAsBoolean() + " " + LOG.isInfoEnabled() + " "
                            + LOG.isDebugEnabled()
                    : ward;
        }
    }

    public static final class LoggedObjectMapper extends KeyMapper {
        private static final Logger LOG = LoggerFactory.getLogger(LoggedObjectMapper.class);

        private static final class FormatCounter {
            int formatCount;

            @Override
            public String toString() {
                return "call " + ++formatCount;
            }
        }

        @Override
        String computeKey(String ward) {
            FormatCounter counter = new FormatCounter();
            if (ward.equals("rare")) {
                LOG.debug("{}", counter);
                LOG.info("{}", counter);
                LOG.warn("{}", counter);
                LOG.error("{}", counter);
            }
            return ward + " formatted " + counter.formatCount;
        }
    }

    /** Compiled code may throw exceptions without messages, and a message may name rewritten code. */
    public static final class ExceptionMessageMapper extends KeyMapper {
        private final String[] names = new String[5];

        @Override
        String computeKey(String ward) {
            String message = "";
            for (int round = 0; round < 10; round++) {
                try {
                    message = names[ward.length()].trim();
                } catch (RuntimeException e) {
                    message = e.toString();
                }
            }
            return message;
        }
    }

    /** Counts the first occurrences of a string that nothing else interns. */
    public static final class InternMapper extends KeyMapper {
        private String first = "";

        @Override
        @SuppressWarnings("ReferenceEquality")
        String computeKey(String ward) {
            String name = "interned " + ward;
            if (!ward.equals("rare") || name.intern() != name) {
                return ward;
            }
            // The pool keeps only the strings that are reachable.
            first = name;
            return first;
        }
    }

    /** Adds to a counter that the engine also maintains. */
    public static final class CountingReducer extends LongSumReducer<Text> {
        @Override
        protected void setup(Context context) {
            context.getCounter(TaskCounter.REDUCE_INPUT_RECORDS).increment(7);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(UnprovenJobs.class);
        job.setMapperClass(
                Class.forName(UnprovenJobs.class.getName() + "$" + arguments[0]).asSubclass(KeyMapper.class));
        boolean comparesCounters = arguments.length > 3;
        job.setReducerClass(comparesCounters ? CountingReducer.class : LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        boolean succeeded = job.waitForCompletion(false);
        if (comparesCounters) {
            CounterFile.write(job.getCounters(), job.getConfiguration(), new Path(arguments[2]));
        }
        System.exit(succeeded ? 0 : 1);
    }
}
