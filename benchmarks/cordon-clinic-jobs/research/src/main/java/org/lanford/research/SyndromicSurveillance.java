package org.lanford.research;

import java.io.IOException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;

/** EARS C2 aberration statistic for unscheduled visits on report.date, by facility attribute and syndrome. */
public final class SyndromicSurveillance {
    private SyndromicSurveillance() {}

    public static final class VisitMapper extends RowMapper<Text, Sums> {
        private static final Set<String> TYPES = Set.of("EMERGENCY", "OBSERVATION", "TELEHEALTH");
        private static final Map<String, Pattern> SYNDROMES = Map.of(
                "respiratory", Pattern.compile("J|R0[56]|U07"),
                "gastrointestinal", Pattern.compile("A0|K5|R1[019]"),
                "cardiac", Pattern.compile("I[2-5]|R07"),
                "neurological", Pattern.compile("G|I6|R5[15]"),
                "injury", Pattern.compile("[ST]"));
        private Map<String, String> areas;
        private LocalDate reportDate;

        public VisitMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            areas = Reports.loadLookup(configuration, configuration.get("group.by", "region"));
            reportDate = LocalDate.parse(configuration.get("report.date"));
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            long lag = ChronoUnit.DAYS.between(row.getDate("admit_time"), reportDate);
            if (lag < 0 || lag > 9 || !TYPES.contains(row.getText("encounter_type"))) {
                return;
            }
            double[] counts = new double[10];
            counts[(int) lag] = 1;
            String area = areas.getOrDefault(row.getText("facility_id"), "unknown");
            for (Map.Entry<String, Pattern> syndrome : SYNDROMES.entrySet()) {
                if (syndrome.getValue()
                        .matcher(row.getText("primary_diagnosis_code"))
                        .lookingAt()) {
                    context.write(new Text(area + "\t" + syndrome.getKey()), Sums.of(counts));
                }
            }
            if (row.getNumber("temperature_c") >= 38) {
                context.write(new Text(area + "\tfever"), Sums.of(counts));
            }
        }
    }

    public static final class AberrationReducer extends Reducer<Text, Sums, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Sums> values, Context context)
                throws IOException, InterruptedException {
            Sums total = Sums.sumAll(values);
            double mean =
                    IntStream.rangeClosed(3, 9).mapToDouble(total::getValue).sum() / 7;
            double variance = IntStream.rangeClosed(3, 9)
                            .mapToDouble(lag -> total.getValue(lag) - mean)
                            .map(residual -> residual * residual)
                            .sum()
                    / 6;
            double score = (total.getValue(0) - mean) / Math.max(0.5, Math.sqrt(variance));
            context.write(
                    key,
                    Reports.formatText(
                            "%.0f\t%.2f\t%.2f\t%s", total.getValue(0), mean, score, score > 3 ? "ALERT" : "-"));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "encounters facilities_csv output_directory");
        configuration.set("lookup.path", paths[1].toString());
        Job job = Reports.createJob(
                configuration, SyndromicSurveillance.class, AberrationReducer.class, Sums.class, paths[2]);
        Reports.setInput(job, paths[0], VisitMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
