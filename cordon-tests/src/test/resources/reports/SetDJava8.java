package reports;

import com.opencsv.CSVReader;
import com.opencsv.exceptions.CsvValidationException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

public class SetDJava8 {

    /** Bed days of patients aged 75 or more per facility. */
    @Report(needs = "facility,age,stay_days", reducer = ElderlyBedDaysReducer.class, splits = true, combines = true)
    public static class ElderlyBedDays extends Mapper<Object, Text, Text, IntWritable> {
        private Text hospital = new Text();
        private IntWritable days = new IntWritable();
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] tokens = value.toString().split(",");
            if (tokens[7].equals("age") || tokens[10].isEmpty()) return;
            if (Integer.parseInt(tokens[7]) >= 75) {
                hospital.set(tokens[4]);
                days.set(Integer.parseInt(tokens[10]));
                context.write(hospital, days);
            }
        }
    }

    public static class ElderlyBedDaysReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int bedDays = 0;
            for (IntWritable stay : values) bedDays += stay.get();
            context.write(key, new IntWritable(bedDays));
        }
    }

    /** Hypertension encounters per sex. */
    @Report(needs = "diagnosis,sex", reducer = HypertensionBySexReducer.class, splits = true, combines = true)
    public static class HypertensionBySex extends Mapper<Object, Text, Text, IntWritable> {
        private final static IntWritable one = new IntWritable(1);
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String record = value.toString();
            String[] arr = record.split(",");
            String diagnosis = arr[6];
            String sex = arr[8];
            if (diagnosis.equalsIgnoreCase("i10")) {
                context.write(new Text(sex), one);
            }
        }
    }

    public static class HypertensionBySexReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int total = 0;
            for (IntWritable x : values) {
                total = total + x.get();
            }
            context.write(key, new IntWritable(total));
        }
    }

    /** Mean length of stay per facility. */
    @Report(needs = "facility,stay_days", reducer = MeanStayPerHospitalReducer.class, splits = true)
    public static class MeanStayPerHospital extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private Text outKey = new Text();
        private DoubleWritable outValue = new DoubleWritable();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] columns = value.toString().split(",");
            if (columns.length > 10 && !columns[10].equals("")) {
                outKey.set(columns[4]);
                outValue.set(Double.parseDouble(columns[10]));
                context.write(outKey, outValue);
            }
        }
    }

    public static class MeanStayPerHospitalReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double sum = 0;
            long count = 0;
            for (DoubleWritable d : values) {
                sum += d.get();
                count += 1;
            }
            context.write(key, new DoubleWritable(Math.round(sum / count * 100.0) / 100.0));
        }
    }

    /** Total charges per patient. */
    @Report(needs = "charge", reducer = LifetimeChargesReducer.class, splits = false, combines = true)
    public static class LifetimeCharges extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] str = value.toString().split(",");
            try {
                context.write(new Text(str[0]), new DoubleWritable(Double.valueOf(str[9])));
            } catch (NumberFormatException e) {
                return;
            }
        }
    }

    public static class LifetimeChargesReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        private DoubleWritable result = new DoubleWritable();
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double sum = 0;
            for (DoubleWritable val : values) sum += val.get();
            result.set(sum);
            context.write(key, result);
        }
    }

    /** Discharges per year. */
    @Report(needs = "discharge_date", reducer = DischargesPerYearReducer.class, splits = true)
    public static class DischargesPerYear extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, IntWritable, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<IntWritable, IntWritable> output, Reporter reporter) throws IOException {
            String line = value.toString();
            if (!line.contains("discharge_date")) {
                String date = line.split(",")[3];
                output.collect(new IntWritable(Integer.parseInt(date.substring(0, 4))), new IntWritable(1));
            }
        }
    }

    public static class DischargesPerYearReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<IntWritable, IntWritable, IntWritable, IntWritable> {
        @Override
        public void reduce(IntWritable key, Iterator<IntWritable> values, OutputCollector<IntWritable, IntWritable> output, Reporter reporter) throws IOException {
            int frequency = 0;
            while (values.hasNext()) {
                IntWritable next = (IntWritable) values.next();
                frequency += next.get();
            }
            output.collect(key, new IntWritable(frequency));
        }
    }

    /** Lowest charge per diagnosis. */
    @Report(needs = "diagnosis,charge", reducer = CheapestCaseReducer.class, splits = true, combines = true)
    public static class CheapestCase extends Mapper<LongWritable, Text, Text, FloatWritable> {
        enum Rows {
            HEADER, NO_CHARGE
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] p = value.toString().split(",");
            if (p[0].equals("patient_id")) {
                context.getCounter(Rows.HEADER).increment(1);
            } else if (p[9].isEmpty()) {
                context.getCounter(Rows.NO_CHARGE).increment(1);
            } else {
                context.write(new Text(p[6]), new FloatWritable(Float.parseFloat(p[9])));
            }
        }
    }

    public static class CheapestCaseReducer extends Reducer<Text, FloatWritable, Text, FloatWritable> {
        @Override
        public void reduce(Text key, Iterable<FloatWritable> values, Context context) throws IOException, InterruptedException {
            float min = Float.MAX_VALUE;
            for (FloatWritable v : values) {
                if (v.get() < min) min = v.get();
            }
            context.write(key, new FloatWritable(min));
        }
    }

    /** Total number of encounters. */
    @Report(needs = "", reducer = LongSumReducer.class, splits = true, combines = true)
    public static class TotalEncounters extends Mapper<LongWritable, Text, Text, LongWritable> {
        private static final Text TOTAL = new Text("encounters");
        private static final LongWritable ONE = new LongWritable(1L);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString().trim();
            if (line.length() == 0 || line.startsWith("#") || line.startsWith("patient_id")) return;
            context.write(TOTAL, ONE);
        }
    }

    /** Short, medium and long stays per department. */
    @Report(needs = "department,stay_days", reducer = StayBucketsReducer.class, splits = true)
    public static class StayBuckets extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] t = value.toString().split(",");
            int days;
            try {
                days = Integer.parseInt(t[10]);
            } catch (NumberFormatException e) {
                context.getCounter("stays", "skipped").increment(1L);
                return;
            }
            context.write(new Text(t[5]), new IntWritable(days));
        }
    }

    public static class StayBucketsReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int shortStays = 0, mediumStays = 0, longStays = 0;
            for (IntWritable v : values) {
                if (v.get() <= 2) shortStays++;
                else if (v.get() <= 7) mediumStays++;
                else longStays++;
            }
            context.write(key, new Text(shortStays + "," + mediumStays + "," + longStays));
        }
    }

    /** Encounter numbers per diagnosis. */
    @Report(needs = "diagnosis,encounter_id", reducer = DiagnosisIndexReducer.class, splits = false)
    public static class DiagnosisIndex extends Mapper<Object, Text, Text, Text> {
        private Text code = new Text(), encounter = new Text();
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            StringTokenizer tokens = new StringTokenizer(value.toString(), ",");
            tokens.nextToken();
            encounter.set(tokens.nextToken());
            for (int i = 0; i < 4; i++) tokens.nextToken();
            code.set(tokens.nextToken());
            if (!code.toString().equals("diagnosis")) context.write(code, encounter);
        }
    }

    public static class DiagnosisIndexReducer extends Reducer<Text, Text, Text, Text> {
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            StringBuffer buffer = new StringBuffer();
            for (Text v : values) buffer.append(v).append(' ');
            context.write(key, new Text(buffer.toString().trim()));
        }
    }

    static final class Columns {
        static final String DELIMITER = ",";
        static final int PATIENT = 0, ADMIT = 2, FACILITY = 4, DEPARTMENT = 5, AGE = 7, CHARGE = 9, STAY = 10;
        static String[] splitLine(Text line) {
            return line.toString().split(DELIMITER, -1);
        }
        static boolean isHeader(String[] fields) {
            return "patient_id".equals(fields[PATIENT]);
        }
        static int parseInteger(String text, int fallback) {
            try {
                return Integer.parseInt(text.trim());
            } catch (NumberFormatException e) {
                return fallback;
            }
        }
    }

    /** Distinct patients per admission month. */
    @Report(needs = "admit_date", reducer = MonthlyUniquePatientsReducer.class, splits = true)
    public static class MonthlyUniquePatients extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = Columns.splitLine(value);
            if (Columns.isHeader(fields)) return;
            context.write(new Text(fields[Columns.ADMIT].substring(0, 7)), new Text(fields[Columns.PATIENT]));
        }
    }

    public static class MonthlyUniquePatientsReducer extends Reducer<Text, Text, Text, LongWritable> {
        private final Set<String> seen = new HashSet<String>();
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            seen.clear();
            for (Text v : values) seen.add(v.toString());
            context.write(key, new LongWritable(seen.size()));
        }
    }

    public static class TextPair implements WritableComparable<TextPair> {
        private Text first = new Text();
        private Text second = new Text();
        public void set(String left, String right) {
            first.set(left);
            second.set(right);
        }
        @Override
        public void write(DataOutput out) throws IOException {
            first.write(out);
            second.write(out);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            first.readFields(in);
            second.readFields(in);
        }
        @Override
        public int compareTo(TextPair o) {
            int result = first.compareTo(o.first);
            if (result != 0) return result;
            return second.compareTo(o.second);
        }
        @Override
        public int hashCode() {
            return first.hashCode() * 163 + second.hashCode();
        }
        @Override
        public String toString() {
            return first + "\t" + second;
        }
    }

    /** The three longest stays per facility and department. */
    @Report(needs = "facility,department,stay_days", reducer = ThreeLongestStaysReducer.class, splits = true)
    public static class ThreeLongestStays extends Mapper<LongWritable, Text, TextPair, IntWritable> {
        private final TextPair unit = new TextPair();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = Columns.splitLine(value);
            int days = Columns.parseInteger(fields[Columns.STAY], -1);
            if (days < 0) return;
            unit.set(fields[Columns.FACILITY], fields[Columns.DEPARTMENT]);
            context.write(unit, new IntWritable(days));
        }
    }

    public static class ThreeLongestStaysReducer extends Reducer<TextPair, IntWritable, TextPair, IntWritable> {
        @Override
        protected void reduce(TextPair key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            PriorityQueue<Integer> heap = new PriorityQueue<>();
            for (IntWritable v : values) {
                heap.add(v.get());
                if (heap.size() > 3) heap.poll();
            }
            while (!heap.isEmpty()) context.write(key, new IntWritable(heap.poll()));
        }
    }

    public static class BillWritable implements Writable {
        private DoubleWritable amount = new DoubleWritable();
        private IntWritable days = new IntWritable();
        public BillWritable() {
        }
        public BillWritable(double amount, int days) {
            this.amount.set(amount);
            this.days.set(days);
        }
        @Override
        public void write(DataOutput out) throws IOException {
            amount.write(out);
            days.write(out);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            amount.readFields(in);
            days.readFields(in);
        }
    }

    /** Revenue per bed day per facility. */
    @Report(needs = "facility,charge,stay_days", reducer = RevenuePerBedDayReducer.class, splits = false)
    public static class RevenuePerBedDay extends Mapper<LongWritable, Text, Text, BillWritable> {
        private static final Log LOG = LogFactory.getLog(RevenuePerBedDay.class);
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (key.get() == 0) {
                LOG.info("Header: " + value);
                return;
            }
            if (f[9].isEmpty() || f[10].isEmpty()) {
                LOG.warn("Incomplete record at offset " + key);
                return;
            }
            context.write(new Text(f[4]), new BillWritable(Double.parseDouble(f[9]), Integer.parseInt(f[10])));
        }
    }

    public static class RevenuePerBedDayReducer extends Reducer<Text, BillWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<BillWritable> values, Context context) throws IOException, InterruptedException {
            double amount = 0;
            int days = 0;
            for (BillWritable bill : values) {
                amount += bill.amount.get();
                days += bill.days.get();
            }
            context.write(key, new DoubleWritable(amount / days));
        }
    }

    /** Variance of age per diagnosis. */
    @Report(needs = "diagnosis,age", reducer = AgeVarianceReducer.class, splits = true)
    public static class AgeVariance extends Mapper<Object, Text, Text, LongWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            try {
                String[] f = line.split(",");
                context.write(new Text(f[6]), new LongWritable(Long.parseLong(f[7])));
            } catch (NumberFormatException e) {
                System.out.println("Bad record: " + line);
                e.printStackTrace();
            }
        }
    }

    public static class AgeVarianceReducer extends Reducer<Text, LongWritable, Text, DoubleWritable> {
        public void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long n = 0, sum = 0, sumOfSquares = 0;
            for (LongWritable v : values) {
                long age = v.get();
                n++;
                sum += age;
                sumOfSquares += age * age;
            }
            double mean = (double) sum / n;
            context.write(key, new DoubleWritable((double) sumOfSquares / n - mean * mean));
        }
    }

    /** Each department's percentage of all encounters. */
    @Report(needs = "department", reducer = DepartmentShareReducer.class, splits = true)
    public static class DepartmentShare extends Mapper<LongWritable, Text, Text, IntWritable> {
        private boolean isHeader = true;
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (isHeader) {
                isHeader = false;
                if (value.toString().startsWith("patient_id")) return;
            }
            context.write(new Text(value.toString().split(",")[5]), new IntWritable(1));
        }
    }

    public static class DepartmentShareReducer extends Reducer<Text, IntWritable, Text, Text> {
        private Map<String, Integer> counts = new LinkedHashMap<>();
        private int total;
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int count = 0;
            for (IntWritable v : values) count += v.get();
            counts.put(key.toString(), count);
            total += count;
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (String department : counts.keySet()) context.write(new Text(department), new Text(String.format("%.1f", counts.get(department) * 100.0 / total)));
        }
    }

    /** Bed days per department, computed from the dates. */
    @Report(needs = "department,admit_date,discharge_date", reducer = ComputedStayReducer.class, splits = true)
    public static class ComputedStay extends Mapper<LongWritable, Text, Text, LongWritable> {
        private SimpleDateFormat format;
        @Override
        protected void setup(Context context) {
            format = new SimpleDateFormat("yyyy-MM-dd");
            format.setTimeZone(TimeZone.getTimeZone("UTC"));
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            try {
                Date admitted = format.parse(f[2]);
                Date discharged = format.parse(f[3]);
                context.write(new Text(f[5]), new LongWritable((discharged.getTime() - admitted.getTime()) / (24 * 60 * 60 * 1000)));
            } catch (ParseException e) {
                throw new IOException("Invalid date in " + value, e);
            }
        }
    }

    public static class ComputedStayReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        public void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            Long days = 0L;
            for (LongWritable v : values) days += v.get();
            context.write(key, new LongWritable(days));
        }
    }

    /** Claims per payer. */
    @Report(needs = "payer", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class ClaimsPerPayer extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final Pattern CSV = Pattern.compile(",(?=([^\"]*\"[^\"]*\")*[^\"]*$)");
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = CSV.split(value.toString());
            if (f[12].equals("payer")) return;
            context.write(new Text(f[12].replaceAll("^\"|\"$", "").trim()), new IntWritable(1));
        }
    }

    /** Mean of a configured column per group, here charge per sex. */
    @Report(needs = "sex,charge", reducer = ConfiguredAverageReducer.class, splits = false, settings = {"key.field=8", "value.field=9"})
    public static class ConfiguredAverage extends Mapper<LongWritable, Text, Text, Text> {
        private int keyField;
        private int valueField;
        private String fieldDelimiter;
        @Override
        protected void setup(Context context) {
            Configuration config = context.getConfiguration();
            fieldDelimiter = config.get("field.delim.regex", ",");
            keyField = config.getInt("key.field", 0);
            valueField = config.getInt("value.field", 0);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] items = value.toString().split(fieldDelimiter);
            if (key.get() > 0 && items[valueField].length() > 0) context.write(new Text(items[keyField]), new Text(items[valueField] + ",1"));
        }
    }

    public static class ConfiguredAverageReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            double sum = 0;
            int count = 0;
            for (Text v : values) {
                String[] pair = v.toString().split(",");
                sum += Double.parseDouble(pair[0]);
                count += Integer.parseInt(pair[1]);
            }
            context.write(key, new Text(String.valueOf(sum / count)));
        }
    }

    /** Encounters per configured column combination, here facility and diagnosis. */
    @Report(needs = "facility,diagnosis", reducer = CrossTabulationReducer.class, splits = true, combines = true, settings = {"group.columns=4,6"})
    public static class CrossTabulation extends Mapper<LongWritable, Text, Text, IntWritable> {
        private int[] columns;
        @Override
        protected void setup(Context context) {
            columns = context.getConfiguration().getInts("group.columns");
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            StringBuilder group = new StringBuilder();
            for (int column : columns) group.append(f[column]).append(':');
            context.write(new Text(group.substring(0, group.length() - 1)), new IntWritable(1));
        }
    }

    public static class CrossTabulationReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private int count;
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            count = 0;
            for (IntWritable v : values) count += v.get();
            context.write(key, new IntWritable(count));
        }
    }

    /** Full records without a charge. */
    @Report(needs = "charge")
    public static class UnbilledRecords extends Mapper<Object, Text, Text, NullWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            if (value.toString().split(",", -1)[9].trim().isEmpty()) {
                context.getCounter("Audit", "Unbilled").increment(1);
                context.write(value, NullWritable.get());
            }
        }
    }

    /** One record per encounter number. */
    @Report(needs = "encounter_id", reducer = DeduplicatedEncountersReducer.class, splits = true)
    public static class DeduplicatedEncounters extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            if (key.get() != 0) output.collect(new Text(value.toString().split(",")[1]), value);
        }
    }

    public static class DeduplicatedEncountersReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, Text, NullWritable, Text> {
        @Override
        public void reduce(Text key, Iterator<Text> values, OutputCollector<NullWritable, Text> output, Reporter reporter) throws IOException {
            output.collect(NullWritable.get(), values.next());
        }
    }

    /** The record of the oldest patient per facility. */
    @Report(needs = "facility", reducer = OldestPatientRecordReducer.class, splits = true)
    public static class OldestPatientRecord extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.startsWith("patient_id")) return;
            context.write(new Text(line.split(",")[4]), new Text(line));
        }
    }

    public static class OldestPatientRecordReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            int maxAge = -1;
            Text oldest = new Text();
            for (Text v : values) {
                int age = Integer.parseInt(v.toString().split(",")[7]);
                if (age > maxAge) {
                    maxAge = age;
                    oldest.set(v);
                }
            }
            context.write(key, oldest);
        }
    }

    /** Visits per ten-year age band for each sex. */
    @Report(needs = "sex,age", reducer = AgePyramidReducer.class, splits = true)
    public static class AgePyramid extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = StringUtils.split(value.toString(), ",");
            if (!StringUtils.isNumeric(f[7])) return;
            context.write(new Text(f[8]), new IntWritable(Integer.parseInt(f[7])));
        }
    }

    public static class AgePyramidReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            long[] bands = new long[12];
            for (IntWritable age : values) bands[age.get() / 10]++;
            context.write(key, new Text(Arrays.toString(bands)));
        }
    }

    /** Diagnoses that each department treats. */
    @Report(needs = "department,diagnosis", reducer = TreatedDiagnosesReducer.class, splits = true)
    public static class TreatedDiagnoses extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            if (key.get() == 0) return;
            String[] f = StringUtils.split(value.toString(), ',');
            output.collect(new Text(StringUtils.capitalize(f[5])), new Text(f[6]));
        }
    }

    public static class TreatedDiagnosesReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterator<Text> values, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            TreeSet<String> codes = new TreeSet<>();
            while (values.hasNext()) codes.add(values.next().toString());
            output.collect(key, new Text(StringUtils.join(codes, '|')));
        }
    }

    /** Highest charge per payer. */
    @Report(needs = "payer,charge", reducer = PayerMaximumReducer.class, splits = true, combines = true)
    public static class PayerMaximum extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            CSVReader reader = new CSVReader(new StringReader(value.toString()));
            String[] row;
            try {
                row = reader.readNext();
            } catch (CsvValidationException e) {
                throw new RuntimeException(e);
            } finally {
                reader.close();
            }
            context.write(new Text(row[12]), new DoubleWritable(NumberUtils.toDouble(row[9])));
        }
    }

    public static class PayerMaximumReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double max = Double.NEGATIVE_INFINITY;
            for (DoubleWritable v : values) max = v.get() > max ? v.get() : max;
            context.write(key, new DoubleWritable(max));
        }
    }

    /** Antibiotic starts per month. */
    @Report(needs = "admit_date,note", reducer = IntSumReducer.class, splits = true)
    public static class AntibioticStarts extends Mapper<Object, Text, Text, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.indexOf("antibiotics started") >= 0) {
                String[] date = line.split(",")[2].split("-");
                context.write(new Text(date[0] + "/" + date[1]), new IntWritable(1));
            }
        }
    }

    /** Revenue of 2025 per facility. */
    @Report(needs = "facility,admit_date,charge", reducer = FacilityRevenueInMapperReducer.class, splits = false)
    public static class FacilityRevenueInMapper extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private Map<String, Double> revenue;
        @Override
        protected void setup(Context context) {
            revenue = new HashMap<>();
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (f[2].startsWith("2025") && !f[9].isEmpty()) {
                Double current = revenue.get(f[4]);
                revenue.put(f[4], (current == null ? 0 : current) + Double.parseDouble(f[9]));
            }
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (String facility : revenue.keySet()) context.write(new Text(facility), new DoubleWritable(revenue.get(facility)));
        }
    }

    public static class FacilityRevenueInMapperReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double total = 0;
            for (DoubleWritable v : values) total += v.get();
            context.write(key, new Text(String.format("$%.0f", total)));
        }
    }

    /** Same-day discharge rate per facility. */
    @Report(needs = "facility,admit_date,discharge_date", reducer = SameDayDischargesReducer.class, splits = true)
    public static class SameDayDischarges extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (f.length != 14 || key.get() == 0) return;
            context.write(new Text(f[4].toLowerCase()), new IntWritable(f[2].equals(f[3]) ? 1 : 0));
        }
    }

    public static class SameDayDischargesReducer extends Reducer<Text, IntWritable, Text, FloatWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            float sameDay = 0, all = 0;
            for (IntWritable v : values) {
                if (v.get() == 1) sameDay++;
                all++;
            }
            context.write(key, new FloatWritable(sameDay / all));
        }
    }

    /** Median charge per department. */
    @Report(needs = "department,charge", reducer = MedianChargeReducer.class, splits = true)
    public static class MedianCharge extends Mapper<Object, Text, Text, DoubleWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().trim().split("\\s*,\\s*");
            if (f[9].matches("[0-9]+\\.[0-9]+")) context.write(new Text(f[5]), new DoubleWritable(Double.parseDouble(f[9])));
        }
    }

    public static class MedianChargeReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        private ArrayList<Double> charges = new ArrayList<Double>();
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            charges.clear();
            for (DoubleWritable v : values) charges.add(v.get());
            Collections.sort(charges);
            context.write(key, new DoubleWritable(charges.get(charges.size() / 2)));
        }
    }
}
