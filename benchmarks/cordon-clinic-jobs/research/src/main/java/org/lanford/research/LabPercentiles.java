package org.lanford.research;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Percentiles of verified results at a resolution of 0.01, by test and the optional group.by column. */
public final class LabPercentiles {
    private LabPercentiles() {}

    public static final class HistogramMapper extends RowMapper<Text, Text> {
        private static final Set<String> VERIFIED = Set.of("FINAL", "CORRECTED");
        private final Map<String, Map<Long, Long>> histograms = new HashMap<>();
        private String groupColumn;
        private Window window;

        public HistogramMapper() {
            super(Table.LAB_RESULTS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by");
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            double value = row.getNumber("value");
            if (Double.isFinite(value)
                    && VERIFIED.contains(row.getText("status"))
                    && window.containsDate(row, "collected_at")) {
                String group = row.getText("test_code") + (groupColumn == null ? "" : "\t" + row.getText(groupColumn));
                histograms.computeIfAbsent(group, key -> new HashMap<>()).merge(Math.round(value * 100), 1L, Long::sum);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Map<Long, Long>> entry : histograms.entrySet()) {
                context.write(
                        new Text(entry.getKey()),
                        new Text(entry.getValue().entrySet().stream()
                                .map(bin -> bin.getKey() + ":" + bin.getValue())
                                .collect(Collectors.joining(" "))));
            }
        }
    }

    public static final class PercentileReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Map<Long, Long> histogram = new TreeMap<>();
            for (Text value : values) {
                for (String bin : value.toString().split(" ")) {
                    String[] parts = bin.split(":");
                    histogram.merge(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long::sum);
                }
            }
            long count = histogram.values().stream().mapToLong(Long::longValue).sum();
            double[] quantiles = {0.025, 0.25, 0.5, 0.75, 0.975};
            StringBuilder line = new StringBuilder().append(count);
            long cumulative = 0;
            int index = 0;
            for (Map.Entry<Long, Long> bin : histogram.entrySet()) {
                cumulative += bin.getValue();
                while (index < quantiles.length && cumulative >= quantiles[index] * count) {
                    line.append('\t').append(bin.getKey() / 100.0);
                    index++;
                }
            }
            context.write(key, new Text(line.toString()));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "lab_results output_directory");
        Job job = Reports.createJob(configuration, LabPercentiles.class, PercentileReducer.class, Text.class, paths[1]);
        Reports.setInput(job, paths[0], HistogramMapper.class);
        Reports.runJob(job);
    }
}
