package org.lanford.research;

import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Live discharges of encounter.type followed by another such encounter within return.days. */
public final class ReadmissionRates {
    private ReadmissionRates() {}

    private record Stay(long discharge, String group) {}

    public static final class StayMapper extends RowMapper<EventKey, Text> {
        private String encounterType;
        private String groupColumn;

        public StayMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            encounterType = configuration.get("encounter.type", "INPATIENT");
            groupColumn = configuration.get("group.by", "facility_id");
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("encounter_type").equals(encounterType)) {
                boolean eligible = !row.getText("discharge_time").isEmpty()
                        && !row.getText("disposition").equals("EXPIRED");
                context.write(
                        EventKey.of(row.getText("patient_id"), row.getEpochSecond("admit_time")),
                        new Text(
                                eligible
                                        ? row.getEpochSecond("discharge_time") + "\t" + row.getText(groupColumn)
                                        : ""));
            }
        }
    }

    public static final class ReturnReducer extends Reducer<EventKey, Text, Text, Sums> {
        @Override
        protected void reduce(EventKey key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            long limitSeconds = context.getConfiguration().getInt("return.days", 30) * 86_400L;
            Queue<Stay> pending = new PriorityQueue<>(Comparator.comparingLong(Stay::discharge));
            for (Text value : values) {
                while (!pending.isEmpty() && pending.peek().discharge() < key.getTime()) {
                    Stay stay = pending.remove();
                    context.write(
                            new Text(stay.group()),
                            Sums.of(1, key.getTime() - stay.discharge() <= limitSeconds ? 1 : 0));
                }
                String[] parts = value.toString().split("\t", 2);
                if (parts.length == 2 && Long.parseLong(parts[0]) >= key.getTime()) {
                    pending.add(new Stay(Long.parseLong(parts[0]), parts[1]));
                }
            }
            for (Stay stay : pending) {
                context.write(new Text(stay.group()), Sums.of(1, 0));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "encounters output_directory");
        Job job = Reports.createJob(
                configuration,
                ReadmissionRates.class,
                ReturnReducer.class,
                Text.class,
                new Path(paths[1], "intermediate"));
        Reports.setInput(job, paths[0], StayMapper.class);
        EventKey.configureSort(job);
        Reports.runChain(job, RateReducer.class, new Path(paths[1], "report"));
    }
}
