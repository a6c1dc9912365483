package org.lanford.research;

import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Days on which a patient had a supply of both first.class and second.class. */
public final class ConcurrentPrescribing {
    private ConcurrentPrescribing() {}

    public static final class SupplyMapper extends RowMapper<Text, Text> {
        private List<String> classes;
        private Window window;

        public SupplyMapper() {
            super(Table.MEDICATIONS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            classes = List.of(
                    configuration.get("first.class", "OPIOID"), configuration.get("second.class", "BENZODIAZEPINE"));
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            int index = classes.indexOf(row.getText("drug_class"));
            double days = row.getNumber("days_supply");
            if (index >= 0 && days > 0 && days <= 366 && window.containsDate(row, "ordered_at")) {
                long start = row.getDate("ordered_at").toEpochDay();
                if (start >= 0) {
                    context.write(
                            new Text(row.getText("patient_id")),
                            new Text(index + " " + start + " " + (start + (long) days)));
                }
            }
        }
    }

    public static final class OverlapReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            BitSet[] supply = {new BitSet(), new BitSet()};
            for (Text value : values) {
                int[] parts = Arrays.stream(value.toString().split(" "))
                        .mapToInt(Integer::parseInt)
                        .toArray();
                supply[parts[0]].set(parts[1], parts[2]);
            }
            supply[0].and(supply[1]);
            if (!supply[0].isEmpty()) {
                context.write(
                        key, new Text(supply[0].cardinality() + "\t" + LocalDate.ofEpochDay(supply[0].nextSetBit(0))));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "medications output_directory");
        Job job = Reports.createJob(
                configuration, ConcurrentPrescribing.class, OverlapReducer.class, Text.class, paths[1]);
        Reports.setInput(job, paths[0], SupplyMapper.class);
        Reports.runJob(job);
    }
}
