package org.lanford.research;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** Maximum KDIGO creatinine ratio stage per patient, against the minimum in the preceding baseline.days. */
public final class AcuteKidneyInjury {
    private AcuteKidneyInjury() {}

    private record Measurement(long time, double value) {}

    public static final class CreatinineMapper extends RowMapper<EventKey, DoubleWritable> {
        public CreatinineMapper() {
            super(Table.LAB_RESULTS);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (row.getText("test_code").equals("CREAT")
                    && !row.getText("status").equals("CANCELLED")) {
                double value = row.getNumber("value");
                if (value > 0) {
                    context.write(
                            EventKey.of(row.getText("patient_id"), row.getEpochSecond("collected_at")),
                            new DoubleWritable(value));
                }
            }
        }
    }

    public static final class StageReducer extends Reducer<EventKey, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(EventKey key, Iterable<DoubleWritable> values, Context context)
                throws IOException, InterruptedException {
            long baselineSeconds = context.getConfiguration().getInt("baseline.days", 7) * 86_400L;
            Deque<Measurement> history = new ArrayDeque<>();
            double ratio = 0;
            for (DoubleWritable value : values) {
                long time = key.getTime();
                while (!history.isEmpty() && history.getFirst().time() < time - baselineSeconds) {
                    history.removeFirst();
                }
                double baseline = history.stream()
                        .filter(previous -> previous.time() < time)
                        .mapToDouble(Measurement::value)
                        .min()
                        .orElse(value.get());
                ratio = Math.max(ratio, value.get() / baseline);
                history.addLast(new Measurement(time, value.get()));
            }
            if (ratio >= 1.5) {
                context.write(
                        new Text(key.getPatientId()),
                        Reports.formatText("%d\t%.2f", ratio >= 3 ? 3 : ratio >= 2 ? 2 : 1, ratio));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "lab_results output_directory");
        Job job = Reports.createJob(
                configuration, AcuteKidneyInjury.class, StageReducer.class, DoubleWritable.class, paths[1]);
        Reports.setInput(job, paths[0], CreatinineMapper.class);
        EventKey.configureSort(job);
        Reports.runJob(job);
    }
}
