package reuse;

import dev.cordon.api.Row;
import dev.cordon.api.RowInputFormat;
import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Jobs over rows of patient, ward, amount, day and born. The test replaces the words in capitals. Arguments: KIND OUTPUT. */
public class Nightly extends Configured implements Tool {
    @Override
    public int run(String[] arguments) throws Exception {
        Job job = Job.getInstance(getConf(), arguments[1]);
        job.setJarByClass(Nightly.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setMapperClass(WardMapper.class);
        job.setReducerClass(FoldReducer.class);
        job.setNumReduceTasks(getConf().getInt("partitions", 1));
        FileInputFormat.addInputPath(job, new Path("/data"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        switch (arguments[0]) {
            case "fold" -> {}
            case "last" -> job.setReducerClass(LastReducer.class);
            case "ordered" -> {
                job.setMapperClass(OffsetMapper.class);
                job.setReducerClass(HashReducer.class);
            }
            case "printed" -> {
                job.setMapperClass(OffsetMapper.class);
                job.setNumReduceTasks(0);
            }
            case "rows" -> {
                job.setInputFormatClass(RowInputFormat.class);
                job.setMapperClass(RowMapper.class);
            }
            case "linked" -> {
                job.addCacheFile(new Path("/side/rates.csv").toUri());
                job.setMapperClass(RateMapper.class);
                job.setReducerClass(LastReducer.class);
            }
            case "opened" -> {
                job.getConfiguration().set("rates", "/side/rates.csv");
                job.setMapperClass(RateMapper.class);
                job.setReducerClass(LastReducer.class);
            }
            case "multiple" -> {
                job.setReducerClass(HashReducer.class);
                boolean swaps = getConf().getBoolean("swaps", false);
                MultipleInputs.addInputPath(
                        job, new Path("/data"), TextInputFormat.class, swaps ? WardMapper.class : OffsetMapper.class);
                MultipleInputs.addInputPath(
                        job, new Path("/other"), TextInputFormat.class, swaps ? OffsetMapper.class : WardMapper.class);
            }
            case "window" -> job.setMapperClass(WindowMapper.class);
            case "cohort" -> job.setMapperClass(CohortMapper.class);
            case "deferred" -> job.setMapperClass(DeferredDateMapper.class);
            case "public-lookup" -> {
                job.addCacheFile(new Path("/regions/wards.csv").toUri());
                job.setMapperClass(PromotionMapper.class);
            }
            case "promoted" -> {
                job.addCacheFile(new Path("/promotions/wards.csv").toUri());
                job.setMapperClass(PromotionMapper.class);
            }
            case "replayed" -> {
                job.setMapperClass(TotalMapper.class);
                job.setReducerClass(HashReducer.class);
            }
            case "whole" -> {
                job.addCacheFile(new Path("/side/rates.csv").toUri());
                job.setMapperClass(RunningMapper.class);
                job.setReducerClass(HashReducer.class);
            }
            case "clock" -> job.setMapperClass(ClockMapper.class);
            default -> throw new IllegalArgumentException(arguments[0]);
        }
        return job.waitForCompletion(false) ? 0 : 1;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new Nightly(), arguments));
    }
}

class Amounts {
    static long parseAmount(String text) {
        return Long.parseLong(text) + SURCHARGE;
    }
}

class Unrelated {
    static final String VERSION = "UNRELATED_TEXT";
}

class WardMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    private long factor;

    @Override
    protected void setup(Context context) {
        factor = context.getConfiguration().getLong("factor", 1);
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String[] fields = line.toString().split(",");
        if (offset.get() > 0) {
            long amount = Amounts.parseAmount(fields[2]) * factor;
            context.getCounter("amounts", "total").increment(amount);
            context.write(new Text(fields[1]), new LongWritable(amount));
        }
    }
}

class OffsetMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    @Override
    protected void setup(Context context) throws IOException, InterruptedException {
        context.write(new Text("split"), new LongWritable(1));
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String[] fields = line.toString().split(",");
        if (offset.get() > 0) {
            context.write(new Text(fields[0]), new LongWritable(Amounts.parseAmount(fields[2])));
        }
    }
}

class RowMapper extends Mapper<LongWritable, Row, Text, LongWritable> {
    @Override
    protected void map(LongWritable offset, Row row, Context context) throws IOException, InterruptedException {
        String ward = row.getString("ward");
        long weight = context.getConfiguration().getLong("weight." + ward, 1);
        context.write(new Text(ward), new LongWritable(weight * Amounts.parseAmount(row.getString("amount"))));
    }
}

class RateMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    private final Map<String, String> rates = new HashMap<>();

    @Override
    protected void setup(Context context) throws IOException {
        String path = context.getConfiguration().get("rates");
        try (BufferedReader reader = new BufferedReader(
                path == null
                        ? new FileReader("rates.csv")
                        : new InputStreamReader(
                                FileSystem.get(context.getConfiguration()).open(new Path(path))))) {
            reader.readLine();
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                rates.put(line.split(",")[1], line.split(",")[2]);
            }
        }
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String ward = line.toString().split(",")[1];
        if (offset.get() > 0) {
            context.write(new Text(ward), new LongWritable(Long.parseLong(rates.getOrDefault(ward, "0"))));
        }
    }
}

class WindowMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    LocalDate today;

    @Override
    protected void setup(Context context) throws IOException {
        today = LocalDate.parse(context.getConfiguration().get("today"));
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String[] fields = line.toString().split(",");
        if (offset.get() > 0 && isSelected(fields)) {
            context.write(new Text(fields[1]), new LongWritable(1));
        }
    }

    boolean isSelected(String[] fields) {
        return !LocalDate.parse(fields[3]).isAfter(today);
    }
}

class PromotionMapper extends WindowMapper {
    private final Map<String, String> managers = new HashMap<>();

    @Override
    protected void setup(Context context) throws IOException {
        super.setup(context);
        try (BufferedReader reader = new BufferedReader(new FileReader("wards.csv"))) {
            if (!reader.readLine().contains(",")) {
                throw new IOException("wards.csv has one column");
            }
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                managers.put(line.split(",")[0], line.split(",")[1]);
            }
        }
    }

    @Override
    boolean isSelected(String[] fields) {
        return super.isSelected(fields) || managers.containsKey(fields[1]);
    }
}

/** Compares only a sensitive column with its date, so the date is a filter's operand, and the job stays inside. */
class CohortMapper extends WindowMapper {
    @Override
    protected void setup(Context context) {
        today = LocalDate.parse(context.getConfiguration().get("cutoff"));
    }

    @Override
    boolean isSelected(String[] fields) {
        return fields[1].length() == 4 || LocalDate.parse(fields[4]).isBefore(today);
    }
}

/** Compares with its date only in the rows that the untrusted pool defers, since they need a sensitive column. */
class DeferredDateMapper extends CohortMapper {
    @Override
    boolean isSelected(String[] fields) {
        LocalDate day = LocalDate.ofYearDay(1990, 1 + Math.floorMod((fields[2] + fields[3]).hashCode(), 365));
        return fields[1].length() == 4 || (fields[4].hashCode() != 0 && day.isBefore(today));
    }
}

/** Its prefix maps blocks in either pool, and each split is replayed. */
class TotalMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    private final Map<String, Long> totals = new HashMap<>();
    private LocalDate today;

    @Override
    protected void setup(Context context) {
        today = LocalDate.parse(context.getConfiguration().get("today"));
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) {
        String[] fields = line.toString().split(",");
        if (offset.get() > 0 && LocalDate.parse(fields[3]).isBefore(today)) {
            context.getCounter("rows", "selected").increment(1);
            totals.merge(fields[1], Amounts.parseAmount(fields[2]), Long::sum);
        }
    }

    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        context.getCounter("rows", "wards").increment(totals.size());
        long factor = context.getConfiguration().getLong("factor", 1);
        // The output of a whole file takes several batches.
        for (int round = 0; round < 400; round++) {
            for (Map.Entry<String, Long> total : totals.entrySet()) {
                context.write(new Text(total.getKey()), new LongWritable(total.getValue() * factor + round));
            }
        }
    }
}

/** Computes with a sensitive field in each row, and so maps whole splits. */
class RunningMapper extends RateMapper {
    private long hash;

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        hash = hash * 31 + line.toString().hashCode() + SURCHARGE;
        context.write(new Text("W" + (hash & 3)), new LongWritable(hash));
        super.map(offset, line, context);
    }
}

class ClockMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        context.write(new Text("rows"), new LongWritable(System.currentTimeMillis() > 0 ? 1 : 0));
    }
}

class FoldReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
    @Override
    protected void reduce(Text key, Iterable<LongWritable> values, Context context)
            throws IOException, InterruptedException {
        long total = 0;
        for (LongWritable value : values) {
            total += WEIGHT * value.get();
        }
        context.write(key, new LongWritable(total));
    }
}

class LastReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
    @Override
    protected void reduce(Text key, Iterable<LongWritable> values, Context context)
            throws IOException, InterruptedException {
        long last = 0;
        for (LongWritable value : values) {
            last = value.get();
        }
        context.write(key, new LongWritable(last));
    }
}

class HashReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
    @Override
    protected void reduce(Text key, Iterable<LongWritable> values, Context context)
            throws IOException, InterruptedException {
        long hash = 0;
        for (LongWritable value : values) {
            hash = Long.rotateLeft(hash, 7) * 31 ^ value.get();
        }
        context.write(key, new LongWritable(hash));
    }
}
