package org.lanford.research;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** Job construction, lookup tables and formatting shared by the reports. */
final class Reports {
    private Reports() {}

    /** Applies generic options to configuration and returns the positional paths listed in usage. */
    static Path[] parsePaths(Configuration configuration, String[] args, String usage) throws IOException {
        String[] paths = new GenericOptionsParser(configuration, args).getRemainingArgs();
        if (paths.length != usage.split(" ").length) {
            throw new IllegalArgumentException("Expected arguments: [-D name=value]... " + usage);
        }
        return Arrays.stream(paths).map(Path::new).toArray(Path[]::new);
    }

    static Job createJob(
            Configuration configuration,
            Class<?> report,
            Class<? extends Reducer<?, ?, ?, ?>> reducer,
            Class<?> mapValueClass,
            Path outputDirectory)
            throws IOException {
        Job job = Job.getInstance(configuration, report.getSimpleName());
        job.setJarByClass(report);
        if (reducer == null) {
            job.setNumReduceTasks(0);
        } else {
            job.setReducerClass(reducer);
        }
        job.setMapOutputValueClass(mapValueClass);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileOutputFormat.setOutputPath(job, outputDirectory);
        return job;
    }

    static void setInput(Job job, Path input, Class<? extends Mapper<?, ?, ?, ?>> mapper) throws IOException {
        FileInputFormat.addInputPath(job, input);
        job.setMapperClass(mapper);
    }

    static void runJob(Job job) throws Exception {
        if (!job.waitForCompletion(true)) {
            throw new IOException("Job " + job.getJobName() + " failed");
        }
    }

    /** Runs first, whose reducer emits Sums, then aggregates its output into outputDirectory. */
    static void runChain(Job first, Class<? extends Reducer<?, ?, ?, ?>> reducer, Path outputDirectory)
            throws Exception {
        first.setOutputValueClass(Sums.class);
        first.setOutputFormatClass(SequenceFileOutputFormat.class);
        runJob(first);
        Path intermediate = FileOutputFormat.getOutputPath(first);
        Job second = createJob(new Configuration(), Reports.class, reducer, Sums.class, outputDirectory);
        second.setInputFormatClass(SequenceFileInputFormat.class);
        second.setCombinerClass(SumsCombiner.class);
        FileInputFormat.addInputPath(second, intermediate);
        runJob(second);
        intermediate.getFileSystem(first.getConfiguration()).delete(intermediate, true);
    }

    /** Maps the first column of the CSV file at lookup.path to the given column. */
    static Map<String, String> loadLookup(Configuration configuration, String column) throws IOException {
        Path path = new Path(configuration.get("lookup.path"));
        try (BufferedReader reader = new BufferedReader(
                new InputStreamReader(path.getFileSystem(configuration).open(path), StandardCharsets.UTF_8))) {
            int index = Csv.parseLine(reader.readLine()).indexOf(column);
            if (index < 0) {
                throw new IOException(path + " has no column " + column);
            }
            return reader.lines()
                    .map(Csv::parseLine)
                    .collect(Collectors.toMap(List::getFirst, fields -> fields.get(index)));
        }
    }

    static Text formatText(String format, Object... values) {
        return new Text(String.format(Locale.ROOT, format, values));
    }

    static String classifyAge(double age) {
        if (Double.isNaN(age)) {
            return "unknown";
        }
        return age < 18 ? "00-17" : age < 45 ? "18-44" : age < 65 ? "45-64" : age < 80 ? "65-79" : "80+";
    }
}
