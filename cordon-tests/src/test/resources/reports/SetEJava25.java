package reports;

import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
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
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

public class SetEJava25 {

    /** Urinary tract infections in women per facility. */
    @Report(needs = "sex,diagnosis,facility", reducer = InfectionsInWomenReducer.class, splits = true, combines = true)
    public static class InfectionsInWomen extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f.length < 9) {
                context.getCounter("rows", "short").increment(1);
                return;
            }
            if ("F".equals(f[8]) && "N39.0".equals(f[6])) context.write(new Text(f[4]), new IntWritable(1));
        }
    }

    public static class InfectionsInWomenReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int cases = 0;
            for (var v : values) cases += v.get();
            context.write(key, new IntWritable(cases));
        }
    }

    /** Revenue per fiscal year starting in October. */
    @Report(needs = "discharge_date,charge", reducer = FiscalYearRevenueReducer.class, splits = true)
    public static class FiscalYearRevenue extends Mapper<LongWritable, Text, IntWritable, LongWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",", -1);
            if (f[9].isBlank()) return;
            context.write(new IntWritable(LocalDate.parse(f[3]).plusMonths(3).getYear()), new LongWritable(Long.parseLong(f[9].replace(".", ""))));
        }
    }

    public static class FiscalYearRevenueReducer extends Reducer<IntWritable, LongWritable, Text, Text> {
        @Override
        protected void reduce(IntWritable key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            var cents = BigInteger.ZERO;
            for (var v : values) cents = cents.add(BigInteger.valueOf(v.get()));
            context.write(new Text("FY" + key), new Text(new BigDecimal(cents, 2).toPlainString()));
        }
    }

    sealed interface ParseResult {
    }
    record Admission(String department, int age, int days) implements ParseResult {
    }
    record Rejection(String line) implements ParseResult {
    }
    static ParseResult parseAdmission(String line) {
        var f = line.split(",");
        try {
            return new Admission(f[5], Integer.parseInt(f[7]), Integer.parseInt(f[10]));
        } catch (RuntimeException _) {
            return new Rejection(line);
        }
    }

    /** Mean adult length of stay per department. */
    @Report(needs = "department,age,stay_days", reducer = AdultStayMeanReducer.class, splits = true)
    public static class AdultStayMean extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            switch (parseAdmission(value.toString())) {
                case Admission a -> {
                    if (a.age() >= 18) context.write(new Text(a.department()), new IntWritable(a.days()));
                }
                case Rejection r -> System.err.println("Rejected: " + r.line());
            }
        }
    }

    public static class AdultStayMeanReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            var statistics = StreamSupport.stream(values.spliterator(), false).mapToInt(IntWritable::get).summaryStatistics();
            context.write(key, new DoubleWritable(statistics.getAverage()));
        }
    }

    /** Pairs of diagnoses per patient. */
    @Report(needs = "diagnosis", reducer = ComorbiditiesReducer.class, splits = true)
    public static class Comorbidities extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var line = value.toString().strip();
            if (line.startsWith("patient_id")) return;
            var f = line.split(",");
            context.write(new Text(f[0]), new Text(f[6].split("\\.")[0]));
        }
    }

    public static class ComorbiditiesReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var codes = new TreeSet<String>();
            for (var v : values) codes.add(v.toString());
            for (var first : codes) for (var second : codes.tailSet(first, false)) context.write(key, new Text(first + "&" + second));
        }
    }

    /** Full Medicare records with stays of at most two days. */
    @Report(needs = "payer,stay_days")
    public static class MedicareExtract extends Mapper<LongWritable, Text, NullWritable, Text> {
        private static final CSVFormat FORMAT = CSVFormat.DEFAULT.builder().setTrim(true).get();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            try (var parser = FORMAT.parse(new StringReader(value.toString()))) {
                var row = parser.getRecords().getFirst();
                if (row.get(12).equals("Medicare") && NumberUtils.toInt(row.get(10), 99) <= 2) context.write(NullWritable.get(), value);
            }
        }
    }

    /** Case mix index per facility. */
    @Report(needs = "facility,diagnosis", reducer = CaseMixIndexReducer.class, splits = false)
    public static class CaseMixIndex extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = StringUtils.split(value.toString(), ',');
            double weight = switch (f[6]) {
                case "I50.9" -> 1.8;
                case "E11.9", "J45.9" -> 1.2;
                case "R07.9" -> 0.7;
                default -> 1.0;
            };
            context.write(new Text(f[4]), new DoubleWritable(weight));
        }
    }

    public static class CaseMixIndexReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double weights = 0;
            int cases = 0;
            for (var v : values) {
                weights += v.get();
                cases++;
            }
            context.write(key, new Text("%.4f".formatted(weights / cases)));
        }
    }

    /** Days of 2024 with a surgical admission per facility. */
    @Report(needs = "facility,department,admit_date", reducer = OperatingDaysReducer.class, splits = true)
    public static class OperatingDays extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[5].equals("surgery") && f[2].startsWith("2024-")) context.write(new Text(f[4]), new IntWritable(LocalDate.parse(f[2]).getDayOfYear()));
        }
    }

    public static class OperatingDaysReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            var days = new BitSet(367);
            for (var v : values) days.set(v.get());
            context.write(key, new IntWritable(days.cardinality()));
        }
    }

    /** Encounters per unit with facility and grand totals. */
    @Report(needs = "facility,department", reducer = LongSumReducer.class, splits = true, combines = true, settings = {"rollup.delimiter=,"})
    public static class RollupCounts extends Mapper<LongWritable, Text, Text, LongWritable> {
        private Pattern delimiter;
        @Override
        protected void setup(Context context) {
            delimiter = Pattern.compile(Pattern.quote(context.getConfiguration().get("rollup.delimiter")));
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = delimiter.split(value.toString());
            for (var group : List.of("ALL", f[4], f[4] + "/" + f[5])) context.write(new Text(group), new LongWritable(1));
        }
    }

    /** Mean age of the recipients of each medication. */
    @Report(needs = "medications,age", reducer = MeanAgePerDrugReducer.class, splits = true)
    public static class MeanAgePerDrug extends Mapper<LongWritable, Text, Text, Text> {
        private final Map<String, long[]> totals = new HashMap<>();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",");
            for (var drug : StringUtils.split(f[11], '|')) {
                var total = totals.computeIfAbsent(drug, _ -> new long[2]);
                total[0] += Integer.parseInt(f[7]);
                total[1]++;
            }
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (var e : totals.entrySet()) context.write(new Text(e.getKey()), new Text(e.getValue()[0] + ":" + e.getValue()[1]));
        }
    }

    public static class MeanAgePerDrugReducer extends Reducer<Text, Text, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            long ages = 0, count = 0;
            for (var v : values) {
                var p = v.toString().split(":");
                ages += Long.parseLong(p[0]);
                count += Long.parseLong(p[1]);
            }
            context.write(key, new DoubleWritable((double) ages / count));
        }
    }

    /** Whether every encounter of an admission day has a charge. */
    @Report(needs = "admit_date,charge", reducer = CompleteBillingReducer.class, splits = true, combines = true)
    public static class CompleteBilling extends Mapper<LongWritable, Text, Text, BooleanWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            if (key.get() > 0) context.write(new Text(f[2]), new BooleanWritable(StringUtils.isNotBlank(f[9])));
        }
    }

    public static class CompleteBillingReducer extends Reducer<Text, BooleanWritable, Text, BooleanWritable> {
        @Override
        protected void reduce(Text key, Iterable<BooleanWritable> values, Context context) throws IOException, InterruptedException {
            boolean isComplete = true;
            for (var v : values) isComplete &= v.get();
            context.write(key, new BooleanWritable(isComplete));
        }
    }

    /** The fifty youngest neurology encounters. */
    @Report(needs = "department,age,encounter_id", reducer = NeurologyAgeRankingReducer.class, splits = false)
    public static class NeurologyAgeRanking extends Mapper<LongWritable, Text, IntWritable, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[5].equals("neurology")) context.write(new IntWritable(Integer.parseInt(f[7])), new Text(f[1]));
        }
    }

    public static class NeurologyAgeRankingReducer extends Reducer<IntWritable, Text, Text, IntWritable> {
        private int written;
        @Override
        protected void reduce(IntWritable key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            for (var encounter : values) {
                if (written >= 50) return;
                context.write(encounter, key);
                written++;
            }
        }
    }

    /** Relative frequency of each diagnosis per sex. */
    @Report(needs = "sex,diagnosis", reducer = DiagnosisDistributionReducer.class, splits = true, settings = {"condition.column=8", "outcome.column=6"})
    public static class DiagnosisDistribution extends Mapper<LongWritable, Text, Text, Text> {
        private int condition, outcome;
        @Override
        protected void setup(Context context) {
            var conf = context.getConfiguration();
            condition = conf.getInt("condition.column", -1);
            outcome = conf.getInt("outcome.column", -1);
            if (condition < 0 || outcome < 0) throw new IllegalArgumentException("condition.column and outcome.column are required");
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",");
            context.write(new Text(f[condition]), new Text(f[outcome]));
        }
    }

    public static class DiagnosisDistributionReducer extends Reducer<Text, Text, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var counts = new TreeMap<String, Integer>();
            int total = 0;
            for (var v : values) {
                counts.merge(v.toString(), 1, (a, b) -> a + b);
                total++;
            }
            for (var e : counts.entrySet()) context.write(new Text(key + " " + e.getKey()), new DoubleWritable(e.getValue() / (double) total));
        }
    }
}
