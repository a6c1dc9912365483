package reports;

import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.hadoop.io.BooleanWritable;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;

public class SetDJava25 {

    /** Visits of minors per ICD-10 chapter. */
    @Report(needs = "age,diagnosis", reducer = ChildVisitsByChapterReducer.class, splits = true, combines = true)
    public static class ChildVisitsByChapter extends Mapper<LongWritable, Text, Text, LongWritable> {
        private static final Map<Character, String> CHAPTERS = Map.of('I', "circulatory", 'E', "endocrine", 'J', "respiratory", 'K', "digestive");
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            try {
                if (Integer.parseInt(f[7]) < 18) context.write(new Text(CHAPTERS.getOrDefault(f[6].charAt(0), "other")), new LongWritable(1));
            } catch (NumberFormatException _) {
                context.getCounter("input", "invalid_age").increment(1);
            }
        }
    }

    public static class ChildVisitsByChapterReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            var visits = 0L;
            for (var v : values) visits += v.get();
            context.write(key, new LongWritable(visits));
        }
    }

    record Claim(String facility, String diagnosis, BigDecimal amount) {
        static Optional<Claim> parseLine(String line) {
            var f = line.split(",");
            if (line.startsWith("patient_id") || f[9].isEmpty()) return Optional.empty();
            return Optional.of(new Claim(f[4], f[6], new BigDecimal(f[9])));
        }
    }

    /** Mean claim per facility, to the cent. */
    @Report(needs = "facility,charge", reducer = MeanClaimReducer.class, splits = true)
    public static class MeanClaim extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var claim = Claim.parseLine(value.toString());
            if (claim.isPresent()) context.write(new Text(claim.get().facility()), new LongWritable(claim.get().amount().movePointRight(2).longValueExact()));
        }
    }

    public static class MeanClaimReducer extends Reducer<Text, LongWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long cents = 0, claims = 0;
            for (var v : values) {
                cents += v.get();
                claims++;
            }
            context.write(key, new Text(BigDecimal.valueOf(cents, 2).divide(BigDecimal.valueOf(claims), RoundingMode.HALF_UP).toString()));
        }
    }

    /** Admissions per ISO week. */
    @Report(needs = "admit_date", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class WeeklyAdmissions extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Map<String, Integer> buffer = new HashMap<>();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var date = LocalDate.parse(value.toString().split(",", 4)[2]);
            buffer.merge("%d-W%02d".formatted(date.get(IsoFields.WEEK_BASED_YEAR), date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR)), 1, Integer::sum);
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (var e : buffer.entrySet()) context.write(new Text(e.getKey()), new IntWritable(e.getValue()));
        }
    }

    /** Geometric mean length of stay per diagnosis. */
    @Report(needs = "diagnosis,stay_days", reducer = GeometricMeanStayReducer.class, splits = false)
    public static class GeometricMeanStay extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            int days = NumberUtils.toInt(f[10]);
            if (days > 0) context.write(new Text(f[6]), new IntWritable(days));
        }
    }

    public static class GeometricMeanStayReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            double logSum = 0;
            int n = 0;
            for (var v : values) {
                logSum += Math.log(v.get());
                n++;
            }
            context.write(key, new DoubleWritable(Math.exp(logSum / n)));
        }
    }

    /** Longest interval between admissions per patient. */
    @Report(needs = "admit_date", reducer = LongestVisitGapReducer.class, splits = true)
    public static class LongestVisitGap extends Mapper<LongWritable, Text, Text, LongWritable> {
        private static final Pattern DELIMITER = Pattern.compile(",");
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = DELIMITER.split(value.toString(), -1);
            if (f[0].equalsIgnoreCase("patient_id")) return;
            context.write(new Text(f[0]), new LongWritable(LocalDate.parse(f[2]).toEpochDay()));
        }
    }

    public static class LongestVisitGapReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            var days = new TreeSet<Long>();
            for (var v : values) days.add(v.get());
            long previous = days.getFirst(), gap = 0;
            for (long day : days) {
                gap = Math.max(gap, day - previous);
                previous = day;
            }
            if (days.size() > 1) context.write(key, new LongWritable(gap));
        }
    }

    /** Records that match a configured regular expression. */
    @Report(needs = "patient_id,encounter_id,admit_date,discharge_date,facility,department,diagnosis,age,sex,charge,stay_days,medications,payer,note", settings = {"search.regex=heparin.*chest"})
    public static class KeywordSearch extends Mapper<LongWritable, Text, Text, NullWritable> {
        private Pattern pattern;
        @Override
        protected void setup(Context context) {
            pattern = Pattern.compile(context.getConfiguration().get("search.regex"));
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (pattern.matcher(value.toString()).find()) context.write(value, NullWritable.get());
        }
    }

    /** The busiest facility of each department. */
    @Report(needs = "department,facility", reducer = BusiestSitePerDepartmentReducer.class, splits = true)
    public static class BusiestSitePerDepartment extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = List.of(StringUtils.split(value.toString(), ','));
            context.write(new Text(f.get(5)), new Text(f.get(4).strip()));
        }
    }

    public static class BusiestSitePerDepartmentReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var counts = new TreeMap<String, Long>();
            for (var v : values) counts.compute(v.toString(), (_, n) -> n == null ? 1 : n + 1);
            String best = null;
            long most = 0;
            for (var e : counts.entrySet()) if (e.getValue() > most) {
                most = e.getValue();
                best = e.getKey();
            }
            context.write(key, new Text(best));
        }
    }

    /** Cardiovascular encounters with a statin, per facility. */
    @Report(needs = "facility,diagnosis,medications", reducer = StatinCoverageReducer.class, splits = true)
    public static class StatinCoverage extends Mapper<LongWritable, Text, Text, BooleanWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[6].startsWith("I")) context.write(new Text(f[4]), new BooleanWritable(Arrays.stream(f[11].split("\\|")).anyMatch("statin"::equals)));
        }
    }

    public static class StatinCoverageReducer extends Reducer<Text, BooleanWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<BooleanWritable> values, Context context) throws IOException, InterruptedException {
            int treated = 0, eligible = 0;
            for (var v : values) {
                eligible++;
                treated += v.get() ? 1 : 0;
            }
            context.write(key, new Text(treated + "/" + eligible));
        }
    }

    /** Charges of each Union-insured patient with a total line. */
    @Report(needs = "encounter_id,charge,payer", reducer = PatientStatementsReducer.class, splits = false)
    public static class PatientStatements extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            try (var rows = CSVFormat.DEFAULT.parse(new StringReader(value.toString()))) {
                var row = rows.iterator().next();
                if (row.get(12).equals("Union") && !row.get(9).isBlank()) context.write(new Text(row.get(0)), new Text(row.get(1) + ";" + row.get(9)));
            }
        }
    }

    public static class PatientStatementsReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            double total = 0;
            for (var v : values) {
                context.write(key, v);
                total += Double.parseDouble(v.toString().split(";")[1]);
            }
            context.write(key, new Text("TOTAL;%.2f".formatted(total)));
        }
    }

    /** Combinations of quasi-identifiers with fewer than 15 encounters. */
    @Report(needs = "facility,age,sex", reducer = RareCombinationsReducer.class, splits = true, settings = {"quasi.columns=4,7,8"})
    public static class RareCombinations extends Mapper<LongWritable, Text, Text, IntWritable> {
        private List<Integer> indexes;
        @Override
        protected void setup(Context context) {
            indexes = Arrays.stream(context.getConfiguration().get("quasi.columns").split(",")).map(Integer::valueOf).toList();
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",");
            context.write(new Text(indexes.stream().map(i -> f[i]).collect(Collectors.joining("|"))), new IntWritable(1));
        }
    }

    public static class RareCombinationsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int size = 0;
            for (var _ : values) size++;
            if (size < 15) context.write(key, new IntWritable(size));
        }
    }

    /** Records with a missing stay length per facility, with an example. */
    @Report(needs = "facility,stay_days", reducer = MissingStayExamplesReducer.class, splits = true)
    public static class MissingStayExamples extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[10].isEmpty()) {
                System.out.println("stay_days is empty: " + value);
                context.write(new Text(f[4]), value);
            }
        }
    }

    public static class MissingStayExamplesReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            String example = null;
            int count = 0;
            for (var v : values) {
                if (example == null) example = v.toString();
                count++;
            }
            context.write(key, new Text(count + "\t" + example));
        }
    }

    /** Mean age over all encounters. */
    @Report(needs = "age", reducer = OverallMeanAgeReducer.class, splits = true)
    public static class OverallMeanAge extends Mapper<Object, Text, NullWritable, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            var age = value.toString().split(",")[7];
            if (age.chars().allMatch(Character::isDigit)) context.write(NullWritable.get(), new IntWritable(Integer.parseInt(age)));
        }
    }

    public static class OverallMeanAgeReducer extends Reducer<NullWritable, IntWritable, Text, DoubleWritable> {
        public void reduce(NullWritable key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            long sum = 0;
            int count = 0;
            for (IntWritable age : values) {
                sum += age.get();
                ++count;
            }
            context.write(new Text("mean_age"), new DoubleWritable(sum / (double) count));
        }
    }
}
