package reports;

import com.opencsv.CSVParser;
import com.opencsv.CSVParserBuilder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.MapWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.log4j.Logger;

public class SetDJava17 {

    /** Weekend and weekday admissions per facility. */
    @Report(needs = "facility,admit_date", reducer = WeekendAdmissionsReducer.class, splits = true, combines = true)
    public static class WeekendAdmissions extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",", 6);
            String kind = switch (LocalDate.parse(f[2]).getDayOfWeek()) {
                case SATURDAY, SUNDAY -> "weekend";
                default -> "weekday";
            };
            context.write(new Text(f[4] + "_" + kind), new IntWritable(1));
        }
    }

    public static class WeekendAdmissionsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            context.write(key, new IntWritable(StreamSupport.stream(values.spliterator(), false).mapToInt(IntWritable::get).sum()));
        }
    }

    static class Encounter {
        final String patientId, admitDate, department, diagnosis;
        final int age;
        final List<String> medications;
        Encounter(String line) {
            String[] f = line.split(",");
            if (f.length < 13) throw new IllegalArgumentException("Too few fields: " + line);
            patientId = f[0];
            admitDate = f[2];
            department = f[5];
            diagnosis = f[6];
            age = Integer.parseInt(f[7]);
            medications = f[11].isEmpty() ? List.of() : Arrays.asList(f[11].split("\\|"));
        }
    }

    /** Seniors who received at least five different medications. */
    @Report(needs = "age,medications", reducer = PolypharmacyReducer.class, splits = true)
    public static class Polypharmacy extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var encounter = new Encounter(value.toString());
            if (encounter.age < 65) return;
            for (String drug : encounter.medications) context.write(new Text(encounter.patientId), new Text(drug));
        }
    }

    public static class PolypharmacyReducer extends Reducer<Text, Text, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var drugs = new HashSet<String>();
            for (var v : values) drugs.add(v.toString());
            if (drugs.size() >= 5) context.write(key, new IntWritable(drugs.size()));
        }
    }

    /** Departments of each patient in date order. */
    @Report(needs = "admit_date,department", reducer = CarePathwaysReducer.class, splits = true)
    public static class CarePathways extends Mapper<LongWritable, Text, Text, Text> {
        private static final Logger LOGGER = Logger.getLogger(CarePathways.class);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            Encounter encounter;
            try {
                encounter = new Encounter(value.toString());
            } catch (IllegalArgumentException e) {
                LOGGER.error("Rejected record " + value, e);
                return;
            }
            context.write(new Text(encounter.patientId), new Text(encounter.admitDate + "#" + encounter.department));
        }
    }

    public static class CarePathwaysReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var visits = new ArrayList<String>();
            values.forEach(v -> visits.add(v.toString()));
            context.write(key, new Text(visits.stream().sorted().map(s -> s.substring(11)).collect(Collectors.joining(" > "))));
        }
    }

    /** Encounters per charge band. */
    @Report(needs = "charge", reducer = LongSumReducer.class, splits = true, combines = true, settings = {"band.width=2500"})
    public static class ChargeBands extends Mapper<LongWritable, Text, IntWritable, LongWritable> {
        private int width;
        @Override
        protected void setup(Context context) {
            width = context.getConfiguration().getInt("band.width", 1000);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var charge = value.toString().split(",")[9];
            if (charge.isEmpty() || !Character.isDigit(charge.charAt(0))) return;
            context.write(new IntWritable((int) (Double.parseDouble(charge) / width) * width), new LongWritable(1));
        }
    }

    /** Full records of one facility in a date range. */
    @Report(needs = "facility,admit_date", settings = {"filter.facility=Riverside", "filter.from=2025-01-01", "filter.to=2025-03-31"})
    public static class RiversideExtract extends Mapper<LongWritable, Text, NullWritable, Text> {
        private String facility, from, to;
        @Override
        protected void setup(Context context) {
            var conf = context.getConfiguration();
            facility = conf.get("filter.facility");
            from = conf.get("filter.from");
            to = conf.get("filter.to");
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[4].equals(facility) && f[2].compareTo(from) >= 0 && f[2].compareTo(to) <= 0) context.write(NullWritable.get(), value);
        }
    }

    /** Mean and maximum encounter charge per medication. */
    @Report(needs = "medications,charge", reducer = DrugCostsReducer.class, splits = false)
    public static class DrugCosts extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            if (!NumberUtils.isCreatable(f[9])) return;
            var charge = new DoubleWritable(Double.parseDouble(f[9]));
            for (var drug : StringUtils.split(f[11], '|')) context.write(new Text(drug), charge);
        }
    }

    public static class DrugCostsReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double sum = 0, max = 0;
            int n = 0;
            for (var v : values) {
                sum += v.get();
                max = Math.max(max, v.get());
                n++;
            }
            context.write(key, new Text("mean=%.2f max=%.2f".formatted(sum / n, max)));
        }
    }

    /** Exact Medicaid billing per discharge month. */
    @Report(needs = "payer,discharge_date,charge", reducer = MedicaidLedgerReducer.class, splits = true, combines = true)
    public static class MedicaidLedger extends Mapper<LongWritable, Text, Text, Text> {
        private static final CSVFormat FORMAT = CSVFormat.RFC4180.builder().setHeader("patient", "encounter", "admitted", "discharged", "facility", "department", "diagnosis", "age", "sex", "charge", "stay", "medications", "payer", "note").get();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            CSVRecord row = org.apache.commons.csv.CSVParser.parse(value.toString(), FORMAT).getRecords().get(0);
            if (row.get("payer").equals("Medicaid") && !row.get("charge").isEmpty()) context.write(new Text(row.get("discharged").substring(0, 7)), new Text(row.get("charge")));
        }
    }

    public static class MedicaidLedgerReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var total = new BigDecimal("0.00");
            for (var v : values) total = total.add(new BigDecimal(v.toString()));
            context.write(key, new Text(total.toString()));
        }
    }

    /** Month-over-month change of emergency admissions. */
    @Report(needs = "admit_date,department", reducer = MonthOverMonthReducer.class, splits = true)
    public static class MonthOverMonth extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (!"emergency".equals(f[5])) return;
            context.write(new Text(YearMonth.from(LocalDate.parse(f[2], DateTimeFormatter.ISO_LOCAL_DATE)).toString()), new IntWritable(1));
        }
    }

    public static class MonthOverMonthReducer extends Reducer<Text, IntWritable, Text, Text> {
        private int previous = -1;
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int current = 0;
            for (var v : values) current += v.get();
            context.write(key, new Text(current + "\t" + (previous < 0 ? "n/a" : Integer.toString(current - previous))));
            previous = current;
        }
    }

    /** Patients who are recorded with both sexes. */
    @Report(needs = "sex", reducer = ConflictingSexReducer.class, splits = true)
    public static class ConflictingSex extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = StringUtils.split(value.toString(), ',');
            if (key.get() > 0) context.write(new Text(f[0]), new Text(StringUtils.trimToEmpty(f[8])));
        }
    }

    public static class ConflictingSexReducer extends Reducer<Text, Text, Text, NullWritable> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            String first = null;
            for (Text v : values) {
                if (first == null) first = v.toString();
                else if (!first.equals(v.toString())) {
                    context.write(key, NullWritable.get());
                    return;
                }
            }
        }
    }

    /** Days with a heart failure admission. */
    @Report(needs = "admit_date,diagnosis", reducer = ActiveDaysReducer.class, splits = true)
    public static class ActiveDays extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, NullWritable> output, Reporter reporter) throws IOException {
            var line = value.toString();
            if (line.contains(",I50.9,")) output.collect(new Text(line.split(",")[2]), NullWritable.get());
        }
    }

    public static class ActiveDaysReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        public void reduce(Text key, Iterator<NullWritable> values, OutputCollector<Text, NullWritable> output, Reporter reporter) throws IOException {
            output.collect(key, NullWritable.get());
        }
    }

    public static class MinMaxCount implements Writable {
        private int min, max;
        private long count;
        int getMin() {
            return min;
        }
        int getMax() {
            return max;
        }
        long getCount() {
            return count;
        }
        void setMin(int min) {
            this.min = min;
        }
        void setMax(int max) {
            this.max = max;
        }
        void setCount(long count) {
            this.count = count;
        }
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeInt(min);
            out.writeInt(max);
            out.writeLong(count);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            min = in.readInt();
            max = in.readInt();
            count = in.readLong();
        }
        @Override
        public String toString() {
            return min + "\t" + max + "\t" + count;
        }
    }

    /** Shortest stay, longest stay and count per diagnosis and sex. */
    @Report(needs = "diagnosis,sex,stay_days", reducer = StaySpreadReducer.class, splits = true, combines = true)
    public static class StaySpread extends Mapper<LongWritable, Text, Text, MinMaxCount> {
        private final MinMaxCount tuple = new MinMaxCount();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (key.get() == 0 || f[10].isBlank()) return;
            int days = Integer.parseInt(f[10]);
            tuple.setMin(days);
            tuple.setMax(days);
            tuple.setCount(1);
            context.write(new Text(f[6] + "," + f[8]), tuple);
        }
    }

    public static class StaySpreadReducer extends Reducer<Text, MinMaxCount, Text, MinMaxCount> {
        private final MinMaxCount result = new MinMaxCount();
        @Override
        public void reduce(Text key, Iterable<MinMaxCount> values, Context context) throws IOException, InterruptedException {
            result.setMin(Integer.MAX_VALUE);
            result.setMax(0);
            long count = 0;
            for (var v : values) {
                if (v.getMin() < result.getMin()) result.setMin(v.getMin());
                if (v.getMax() > result.getMax()) result.setMax(v.getMax());
                count += v.getCount();
            }
            result.setCount(count);
            context.write(key, result);
        }
    }

    /** Correlation of age and charge per department. */
    @Report(needs = "department,age,charge", reducer = AgeChargeCorrelationReducer.class, splits = false)
    public static class AgeChargeCorrelation extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[9].isEmpty() || f[7].equals("age")) return;
            context.write(new Text(f[5]), new Text(f[7] + "\t" + f[9]));
        }
    }

    public static class AgeChargeCorrelationReducer extends Reducer<Text, Text, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            double n = 0, sx = 0, sy = 0, sxx = 0, syy = 0, sxy = 0;
            for (var v : values) {
                var p = v.toString().split("\t");
                double x = Double.parseDouble(p[0]), y = Double.parseDouble(p[1]);
                n++;
                sx += x;
                sy += y;
                sxx += x * x;
                syy += y * y;
                sxy += x * y;
            }
            context.write(key, new DoubleWritable((n * sxy - sx * sy) / Math.sqrt((n * sxx - sx * sx) * (n * syy - sy * sy))));
        }
    }

    /** Cardiology encounters with masked patient numbers. */
    @Report(needs = "patient_id,department,admit_date,diagnosis")
    public static class MaskedCardiology extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = StringUtils.split(value.toString(), ',');
            if (f[5].equals("cardiology")) context.write(new Text("*****" + StringUtils.right(f[0], 4)), new Text(f[2] + "," + f[6]));
        }
    }

    /** Mean note length in characters per department. */
    @Report(needs = "department,note", reducer = NoteLengthReducer.class, splits = true)
    public static class NoteLength extends Mapper<LongWritable, Text, Text, IntWritable> {
        private CSVParser parser;
        @Override
        protected void setup(Context context) {
            parser = new CSVParserBuilder().withIgnoreLeadingWhiteSpace(true).build();
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            try {
                var row = parser.parseLine(value.toString());
                context.write(new Text(row[5]), new IntWritable(row[13].length()));
            } catch (IOException e) {
                context.getCounter("CSV", "ParseError").increment(1);
            }
        }
    }

    public static class NoteLengthReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int characters = 0, notes = 0;
            for (var v : values) {
                if (v.get() == 0) continue;
                characters += v.get();
                notes++;
            }
            context.write(key, new IntWritable(notes == 0 ? 0 : characters / notes));
        }
    }

    /** The twenty patients with the most bed days. */
    @Report(needs = "stay_days", reducer = TopPatientsByBedDaysReducer.class, splits = true)
    public static class TopPatientsByBedDays extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (StringUtils.isNumeric(f[10])) context.write(new Text(f[0]), new IntWritable(Integer.parseInt(f[10])));
        }
    }

    public static class TopPatientsByBedDaysReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private final Map<String, Integer> totals = new HashMap<>();
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int days = 0;
            for (var v : values) days += v.get();
            totals.put(key.toString(), days);
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            var ranked = totals.entrySet().stream().sorted(Map.Entry.<String, Integer>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey())).limit(20).toList();
            for (var e : ranked) context.write(new Text(e.getKey()), new IntWritable(e.getValue()));
        }
    }

    /** Encounters per value of a column that is configured by name. */
    @Report(needs = "sex", reducer = IntSumReducer.class, splits = true, combines = true, settings = {"count.column=sex"})
    public static class NamedColumnCount extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final List<String> SCHEMA = List.of("patient_id", "encounter_id", "admit_date", "discharge_date", "facility", "department", "diagnosis", "age", "sex", "charge");
        private int index;
        @Override
        protected void setup(Context context) {
            index = SCHEMA.indexOf(context.getConfiguration().get("count.column"));
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var cell = value.toString().split(",")[index];
            if (!cell.equals(SCHEMA.get(index))) context.write(new Text(cell), new IntWritable(1));
        }
    }

    /** Records over 19,000 in descending order of charge. */
    @Report(needs = "charge", reducer = BillsByAmountReducer.class, splits = false)
    public static class BillsByAmount extends Mapper<LongWritable, Text, DoubleWritable, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            double charge = NumberUtils.toDouble(value.toString().split(",")[9], 0.0);
            if (charge > 19_000) context.write(new DoubleWritable(-charge), value);
        }
    }

    public static class BillsByAmountReducer extends Reducer<DoubleWritable, Text, IntWritable, Text> {
        private int rank;
        @Override
        public void reduce(DoubleWritable key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            for (var record : values) context.write(new IntWritable(++rank), record);
        }
    }

    /** Number of records per data quality issue. */
    @Report(needs = "charge,stay_days,medications,age", reducer = DataQualityIssuesReducer.class, splits = true, combines = true)
    public static class DataQualityIssues extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final IntWritable ONE = new IntWritable(1);
        private final Text issue = new Text();
        private void emitIssue(Context context, String name) throws IOException, InterruptedException {
            issue.set(name);
            context.write(issue, ONE);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",", -1);
            if (f.length != 14) {
                System.err.println("Unexpected field count " + f.length + ": " + value);
                emitIssue(context, "field_count");
                return;
            }
            if (f[9].isEmpty()) emitIssue(context, "no_charge");
            if (f[10].isEmpty()) emitIssue(context, "no_stay");
            if (f[11].isEmpty()) emitIssue(context, "no_medications");
            if (Integer.parseInt(f[7]) > 90) emitIssue(context, "age_over_90");
        }
    }

    public static class DataQualityIssuesReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int n = 0;
            for (var iterator = values.iterator(); iterator.hasNext(); ) n += iterator.next().get();
            context.write(key, new IntWritable(n));
        }
    }

    /** Latest discharge date per facility. */
    @Report(needs = "facility,discharge_date", reducer = LatestDischargeReducer.class, splits = true, settings = {"csv.separator=,"})
    public static class LatestDischarge extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        private String separator;
        @Override
        public void configure(JobConf conf) {
            separator = conf.get("csv.separator");
        }
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            if (key.get() == 0) return;
            var f = StringUtils.split(value.toString(), separator);
            output.collect(new Text(f[4]), new IntWritable(Integer.parseInt(f[3].replace("-", ""))));
        }
    }

    public static class LatestDischargeReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            int latest = values.next().get();
            while (values.hasNext()) latest = Math.max(latest, values.next().get());
            output.collect(key, new IntWritable(latest));
        }
    }

    /** Diagnosis counts of female patients per facility. */
    @Report(needs = "facility,sex,diagnosis", reducer = DiagnosisStripesReducer.class, splits = true)
    public static class DiagnosisStripes extends Mapper<LongWritable, Text, Text, MapWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (!f[8].equals("F")) return;
            var stripe = new MapWritable();
            stripe.put(new Text(f[6]), new IntWritable(1));
            context.write(new Text(f[4]), stripe);
        }
    }

    public static class DiagnosisStripesReducer extends Reducer<Text, MapWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<MapWritable> values, Context context) throws IOException, InterruptedException {
            var totals = new TreeMap<String, Integer>();
            for (var stripe : values) for (var e : stripe.entrySet()) totals.merge(e.getKey().toString(), ((IntWritable) e.getValue()).get(), Integer::sum);
            context.write(key, new Text(totals.toString()));
        }
    }
}
