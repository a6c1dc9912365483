package dev.cordon.trusted.job;

import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.db.DBOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;

/** Where an output format puts its records. */
enum OutputDestination {
    /** Files that the job's commit publishes, or nowhere. */
    CLUSTER,
    /** A database, in one transaction that the writer's {@code close} runs. */
    DATABASE,
    /** Unknown, and possibly with each record. */
    OTHER;

    private static final String OLD_LAZY_FORMAT_SETTING = "mapred.lazy.output.format";

    /** {@code formatClass} is the job's output format, of either API. */
    static OutputDestination classify(Class<?> formatClass, JobConf configuration) {
        Class<?> format = formatClass;
        if (format == LazyOutputFormat.class || format == org.apache.hadoop.mapred.lib.LazyOutputFormat.class) {
            format = configuration.getClass(
                    LazyOutputFormat.OUTPUT_FORMAT, configuration.getClass(OLD_LAZY_FORMAT_SETTING, format));
        }
        // Each job's class loader defines its own DBOutputFormat.
        for (Class<?> type = format; type != null; type = type.getSuperclass()) {
            if (type.getName().equals(DBOutputFormat.class.getName())) {
                return DATABASE;
            }
        }
        return configuration.get(FileOutputFormat.OUTDIR) != null
                        || format == NullOutputFormat.class
                        || format == org.apache.hadoop.mapred.lib.NullOutputFormat.class
                        || FileOutputFormat.class.isAssignableFrom(format)
                        || org.apache.hadoop.mapred.FileOutputFormat.class.isAssignableFrom(format)
                ? CLUSTER
                : OTHER;
    }
}
