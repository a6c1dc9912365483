package reports;

import com.opencsv.CSVParser;
import com.opencsv.CSVParserBuilder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.VIntWritable;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;

public class SetEJava17 {

    /** Diabetes admissions per quarter. */
    @Report(needs = "diagnosis,admit_date", reducer = DiabetesTrendReducer.class, splits = true, combines = true)
    public static class DiabetesTrend extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text quarter = new Text();
        private final LongWritable one = new LongWritable(1);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (!f[6].startsWith("E11")) return;
            var date = f[2].split("-");
            quarter.set(date[0] + "Q" + ((Integer.parseInt(date[1]) - 1) / 3 + 1));
            context.write(quarter, one);
        }
    }

    public static class DiabetesTrendReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long sum = 0;
            for (var count : values) sum += count.get();
            context.write(key, new LongWritable(sum));
        }
    }

    record Row(String[] cells) {
        static Row fromText(Text text) {
            return new Row(text.toString().split(",", -1));
        }
        boolean isHeader() {
            return cells[0].equals("patient_id");
        }
        String getFacility() {
            return cells[4];
        }
        String getDepartment() {
            return cells[5];
        }
        int getAge() {
            return Integer.parseInt(cells[7]);
        }
        boolean hasCharge() {
            return !cells[9].isBlank();
        }
        double getCharge() {
            return Double.parseDouble(cells[9]);
        }
    }

    public static class SumCount implements Writable {
        double sum;
        int count;
        public SumCount() {
        }
        SumCount(double sum, int count) {
            this.sum = sum;
            this.count = count;
        }
        void add(SumCount other) {
            sum += other.sum;
            count += other.count;
        }
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeDouble(sum);
            out.writeInt(count);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            sum = in.readDouble();
            count = in.readInt();
        }
        @Override
        public String toString() {
            return "%.3f".formatted(sum / count);
        }
    }

    /** Mean charge of seniors per facility. */
    @Report(needs = "facility,age,charge", reducer = SeniorMeanChargeReducer.class, splits = false, combines = true)
    public static class SeniorMeanCharge extends Mapper<LongWritable, Text, Text, SumCount> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var row = Row.fromText(value);
            if (row.isHeader() || !row.hasCharge() || row.getAge() < 65) return;
            context.write(new Text(row.getFacility()), new SumCount(row.getCharge(), 1));
        }
    }

    public static class SeniorMeanChargeReducer extends Reducer<Text, SumCount, Text, SumCount> {
        @Override
        protected void reduce(Text key, Iterable<SumCount> values, Context context) throws IOException, InterruptedException {
            var total = new SumCount();
            for (var v : values) total.add(v);
            context.write(key, total);
        }
    }

    /** Age quartiles per department. */
    @Report(needs = "department,age", reducer = AgeQuartilesReducer.class, splits = true)
    public static class AgeQuartiles extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var row = Row.fromText(value);
            if (!row.isHeader()) context.write(new Text(row.getDepartment()), new IntWritable(row.getAge()));
        }
    }

    public static class AgeQuartilesReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            List<Integer> ages = new ArrayList<>();
            for (var v : values) ages.add(v.get());
            ages.sort(Comparator.naturalOrder());
            int n = ages.size();
            context.write(key, new Text(ages.get(n / 4) + " " + ages.get(n / 2) + " " + ages.get(3 * n / 4)));
        }
    }

    /** Seven-day moving average of admissions. */
    @Report(needs = "admit_date", reducer = MovingAverageAdmissionsReducer.class, splits = true)
    public static class MovingAverageAdmissions extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().startsWith("patient_id")) return;
            context.write(new Text(StringUtils.split(value.toString(), ',')[2]), new IntWritable(1));
        }
    }

    public static class MovingAverageAdmissionsReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {
        private final int[] window = new int[7];
        private int dayCount;
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int admissions = 0;
            for (var v : values) admissions += v.get();
            window[dayCount++ % 7] = admissions;
            if (dayCount >= 7) context.write(key, new DoubleWritable(Arrays.stream(window).sum() / 7.0));
        }
    }

    /** Word pairs in clinical notes. */
    @Report(needs = "note", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class NoteBigrams extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final CSVParser parser = new CSVParserBuilder().withQuoteChar('"').build();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var words = parser.parseLine(value.toString())[13].replaceAll("[^a-zA-Z ]", "").toLowerCase().split("\\s+");
            for (int i = 1; i < words.length; i++) context.write(new Text(words[i - 1] + " " + words[i]), new IntWritable(1));
        }
    }

    /** Visits per SHA-256 patient pseudonym. */
    @Report(needs = "patient_id", reducer = HashedPatientVisitsReducer.class, splits = true)
    public static class HashedPatientVisits extends Mapper<LongWritable, Text, Text, IntWritable> {
        private MessageDigest digest;
        @Override
        protected void setup(Context context) {
            try {
                digest = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var hash = digest.digest(value.toString().split(",")[0].getBytes(StandardCharsets.UTF_8));
            context.write(new Text(new BigInteger(1, hash).toString(16)), new IntWritable(1));
        }
    }

    public static class HashedPatientVisitsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int visits = 0;
            for (var unused : values) visits++;
            context.write(key, new IntWritable(visits));
        }
    }

    /** Orders of configured high-risk medications per facility. */
    @Report(needs = "medications,facility", reducer = WatchListCountsReducer.class, splits = true, combines = true, settings = {"watch.list=morphine,heparin", "medication.column=11"})
    public static class WatchListCounts extends Mapper<LongWritable, Text, Text, IntWritable> {
        private Set<String> watchList;
        private int column;
        @Override
        protected void setup(Context context) {
            watchList = Set.of(context.getConfiguration().getStrings("watch.list"));
            column = context.getConfiguration().getInt("medication.column", 11);
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            for (var drug : f[column].split("\\|")) if (watchList.contains(drug)) context.write(new Text(f[4] + ":" + drug), new IntWritable(1));
        }
    }

    public static class WatchListCountsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private static int sumValues(Iterable<IntWritable> values) {
            int sum = 0;
            for (var v : values) sum += v.get();
            return sum;
        }
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            context.write(key, new IntWritable(sumValues(values)));
        }
    }

    /** Day cases with a high or normal cost flag. */
    @Report(needs = "charge,stay_days")
    public static class FlaggedCostRecords extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (!"0".equals(f[10]) || f[9].isEmpty()) return;
            context.write(new Text(Double.parseDouble(f[9]) > 10_000 ? "HIGH" : "NORMAL"), value);
        }
    }

    /** Visit count and total charge per patient. */
    @Report(needs = "", reducer = PatientSummaryReducer.class, splits = false)
    public static class PatientSummary extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var line = value.toString();
            if (key.get() == 0 || line.isBlank()) return;
            context.write(new Text(line.split(",", 2)[0]), value);
        }
    }

    public static class PatientSummaryReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            int visits = 0;
            double charges = 0;
            for (var record : values) {
                var f = record.toString().split(",");
                visits++;
                if (!f[9].isEmpty()) charges += Double.parseDouble(f[9]);
            }
            context.write(key, new Text(String.format(Locale.US, "%d,%.2f", visits, charges)));
        }
    }

    /** Discharges per weekday for each department. */
    @Report(needs = "department,discharge_date", reducer = DischargeWeekdayProfileReducer.class, splits = true)
    public static class DischargeWeekdayProfile extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("yyyy-MM-dd");
        private static final Log LOG = LogFactory.getLog(DischargeWeekdayProfile.class);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            try {
                context.write(new Text(f[5]), new IntWritable(LocalDate.parse(f[3], DATE).getDayOfWeek().getValue()));
            } catch (DateTimeParseException e) {
                LOG.warn(String.format("Invalid discharge_date in '%s'", value));
            }
        }
    }

    public static class DischargeWeekdayProfileReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int[] counts = new int[7];
            for (var v : values) counts[v.get() - 1] += 1;
            context.write(key, new Text(StringUtils.join(counts, '\t')));
        }
    }

    /** Bed days per region. */
    @Report(needs = "facility,stay_days", reducer = RegionalBedDaysReducer.class, splits = true)
    public static class RegionalBedDays extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        private static final Map<String, String> REGIONS = new HashMap<>();
        static {
            REGIONS.put("North", "Upland");
            REGIONS.put("Lakeview", "Upland");
            REGIONS.put("South", "Valley");
            REGIONS.put("Riverside", "Valley");
        }
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            var f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            var region = REGIONS.get(f[4]);
            if (region != null) output.collect(new Text(region), new IntWritable(NumberUtils.toInt(f[10])));
        }
    }

    public static class RegionalBedDaysReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, LongWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, LongWritable> output, Reporter reporter) throws IOException {
            long days = 0;
            while (values.hasNext()) {
                days += values.next().get();
                reporter.progress();
            }
            output.collect(key, new LongWritable(days));
        }
    }

    public static class PatientDate implements WritableComparable<PatientDate> {
        String patient, date;
        @Override
        public void write(DataOutput out) throws IOException {
            WritableUtils.writeString(out, patient);
            WritableUtils.writeString(out, date);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            patient = WritableUtils.readString(in);
            date = WritableUtils.readString(in);
        }
        @Override
        public int compareTo(PatientDate o) {
            return patient.equals(o.patient) ? date.compareTo(o.date) : patient.compareTo(o.patient);
        }
        @Override
        public int hashCode() {
            return patient.hashCode();
        }
    }

    /** Sequence number of each encounter within its patient's history. */
    @Report(needs = "admit_date,encounter_id", reducer = VisitSequenceReducer.class, splits = false)
    public static class VisitSequence extends Mapper<LongWritable, Text, PatientDate, Text> {
        private final PatientDate composite = new PatientDate();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",");
            composite.patient = f[0];
            composite.date = f[2];
            context.write(composite, new Text(f[1]));
        }
    }

    public static class VisitSequenceReducer extends Reducer<PatientDate, Text, Text, IntWritable> {
        private String currentPatient = "";
        private int sequence;
        @Override
        protected void reduce(PatientDate key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            if (!key.patient.equals(currentPatient)) {
                currentPatient = key.patient;
                sequence = 0;
            }
            for (var encounter : values) context.write(encounter, new IntWritable(++sequence));
        }
    }

    /** Self-pay percentage per department. */
    @Report(needs = "department,payer", reducer = UninsuredRateReducer.class, splits = true)
    public static class UninsuredRate extends Mapper<LongWritable, Text, Text, Text> {
        enum Header {
            PATIENT, ENCOUNTER, ADMITTED, DISCHARGED, FACILITY, DEPARTMENT, DIAGNOSIS, AGE, SEX, CHARGE, STAY, MEDICATIONS, PAYER, NOTE
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            for (CSVRecord record : CSVFormat.DEFAULT.withHeader(Header.class).parse(new StringReader(value.toString()))) context.write(new Text(record.get(Header.DEPARTMENT)), new Text(record.get(Header.PAYER)));
        }
    }

    public static class UninsuredRateReducer extends Reducer<Text, Text, Text, DoubleWritable> {
        private static final Text SELF = new Text("Self");
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            int uninsured = 0, insured = 0;
            for (var payer : values) {
                if (payer.equals(SELF)) uninsured++;
                else insured++;
            }
            context.write(key, new DoubleWritable(100.0 * uninsured / (uninsured + insured)));
        }
    }

    /** Distinct medication regimens per diagnosis. */
    @Report(needs = "diagnosis,medications", reducer = DistinctRegimensReducer.class, splits = true)
    public static class DistinctRegimens extends Mapper<LongWritable, Text, Text, NullWritable> {
        private final Set<String> emitted = new HashSet<>();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (key.get() == 0 || f[11].isEmpty()) return;
            var regimen = f[6] + "\t" + f[11].replace('|', '+');
            if (emitted.add(regimen)) context.write(new Text(regimen), NullWritable.get());
        }
    }

    public static class DistinctRegimensReducer extends Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        protected void reduce(Text key, Iterable<NullWritable> values, Context context) throws IOException, InterruptedException {
            context.getCounter("Regimens", "Distinct").increment(1);
            context.write(key, NullWritable.get());
        }
    }

    /** The highest charges per department. */
    @Report(needs = "department,charge", reducer = TopChargesPerDepartmentReducer.class, splits = true, settings = {"top.n=5"})
    public static class TopChargesPerDepartment extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f.length > 9 && NumberUtils.isParsable(f[9])) context.write(new Text(f[5].trim()), new DoubleWritable(Double.parseDouble(f[9])));
        }
    }

    public static class TopChargesPerDepartmentReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            var charges = new ArrayList<Double>();
            for (var v : values) charges.add(v.get());
            charges.sort(Collections.reverseOrder());
            context.write(key, new Text(charges.subList(0, Math.min(charges.size(), context.getConfiguration().getInt("top.n", 3))).toString()));
        }
    }

    /** Bed days above a configured limit per diagnosis. */
    @Report(needs = "diagnosis,stay_days", reducer = ExcessBedDaysReducer.class, splits = true, combines = true, settings = {"stay.limit=21", "stay.index=10"})
    public static class ExcessBedDays extends Mapper<LongWritable, Text, Text, VIntWritable> {
        private static int limit, index;
        @Override
        protected void setup(Context context) {
            limit = Integer.parseInt(context.getConfiguration().get("stay.limit"));
            index = Integer.parseInt(context.getConfiguration().get("stay.index"));
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (key.get() == 0 || f[index].isEmpty()) return;
            int excess = Integer.parseInt(f[index]) - limit;
            if (excess > 0) context.write(new Text(f[6]), new VIntWritable(excess));
        }
    }

    public static class ExcessBedDaysReducer extends Reducer<Text, VIntWritable, Text, VIntWritable> {
        @Override
        protected void reduce(Text key, Iterable<VIntWritable> values, Context context) throws IOException, InterruptedException {
            int excess = 0;
            for (var v : values) excess += v.get();
            context.write(key, new VIntWritable(excess));
        }
    }

    /** Encounters per first-listed medication. */
    @Report(needs = "medications", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class FirstListedDrug extends Mapper<Object, Text, Text, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            var drugs = StringUtils.splitPreserveAllTokens(value.toString(), ",")[11];
            if (drugs.equals("medications")) return;
            context.write(new Text(StringUtils.defaultIfBlank(StringUtils.substringBefore(drugs, "|"), "none")), new IntWritable(1));
        }
    }

    /** Running mean and standard deviation of charges per sex. */
    @Report(needs = "sex,charge", reducer = ChargeDeviationReducer.class, splits = false)
    public static class ChargeDeviation extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (key.get() == 0) return;
            if (f[9].isEmpty()) {
                context.setStatus("No charge for " + f[1]);
                return;
            }
            context.write(new Text(f[8]), new DoubleWritable(Double.parseDouble(f[9])));
        }
    }

    public static class ChargeDeviationReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            long n = 0;
            double mean = 0, squares = 0;
            for (var v : values) {
                double delta = v.get() - mean;
                mean += delta / ++n;
                squares += delta * (v.get() - mean);
            }
            context.write(key, new Text("%.2f +/- %.2f".formatted(mean, Math.sqrt(squares / n))));
        }
    }

    /** Patients with a clinic follow-up per discharge day. */
    @Report(needs = "discharge_date,note", reducer = FollowUpWorklistReducer.class, splits = false)
    public static class FollowUpWorklist extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",(?=([^\"]*\"[^\"]*\")*[^\"]*$)", -1);
            if (f[13].contains("follow up")) context.write(new Text(f[3]), new Text(f[0]));
        }
    }

    public static class FollowUpWorklistReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            String patients = "";
            for (var v : values) patients += v + ",";
            context.write(key, new Text(patients.substring(0, patients.length() - 1)));
        }
    }

    /** The facility of each patient's last discharge. */
    @Report(needs = "discharge_date,facility", reducer = CurrentFacilityReducer.class, splits = true)
    public static class CurrentFacility extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            if (key.get() == 0) return;
            var f = StringUtils.split(value.toString(), ",", 6);
            output.collect(new Text(f[0]), new Text(f[3] + "|" + f[4]));
        }
    }

    public static class CurrentFacilityReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterator<Text> values, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            var latest = LocalDate.MIN;
            var facility = "";
            while (values.hasNext()) {
                var parts = values.next().toString().split("\\|");
                var date = LocalDate.parse(parts[0]);
                if (date.isAfter(latest)) {
                    latest = date;
                    facility = parts[1];
                }
            }
            output.collect(key, new Text(facility));
        }
    }
}
