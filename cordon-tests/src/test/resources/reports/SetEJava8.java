package reports;

import com.opencsv.CSVParser;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.text.DecimalFormat;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.log4j.Logger;

public class SetEJava8 {

    /** Visits per year of age. */
    @Report(needs = "age", reducer = VisitsPerAgeReducer.class, splits = true, combines = true)
    public static class VisitsPerAge extends Mapper<LongWritable, Text, IntWritable, IntWritable> {
        private IntWritable age = new IntWritable();
        private static IntWritable one = new IntWritable(1);
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] splits = value.toString().split(",");
            age.set(Integer.parseInt(splits[7]));
            context.write(age, one);
        }
    }

    public static class VisitsPerAgeReducer extends Reducer<IntWritable, IntWritable, IntWritable, IntWritable> {
        private IntWritable total = new IntWritable();
        @Override
        public void reduce(IntWritable key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int sum = 0;
            for (IntWritable count : values) sum += count.get();
            total.set(sum);
            context.write(key, total);
        }
    }

    /** Revenue per discharge day. */
    @Report(needs = "discharge_date,charge", reducer = DailyRevenueReducer.class, splits = false)
    public static class DailyRevenue extends Mapper<Object, Text, Text, FloatWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] words = value.toString().split(",");
            if (words.length >= 10 && !words[9].equals("charge") && words[9].length() != 0) {
                context.write(new Text(words[3]), new FloatWritable(Float.valueOf(words[9])));
            }
        }
    }

    public static class DailyRevenueReducer extends Reducer<Text, FloatWritable, Text, FloatWritable> {
        public void reduce(Text key, Iterable<FloatWritable> values, Context context) throws IOException, InterruptedException {
            float revenue = 0f;
            for (FloatWritable v : values) revenue += v.get();
            context.write(key, new FloatWritable(revenue));
        }
    }

    /** Longest stay per patient. */
    @Report(needs = "stay_days", reducer = LongestStayPerPatientReducer.class, splits = true, combines = true)
    public static class LongestStayPerPatient extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] info = value.toString().split(",");
            try {
                int stay = Integer.parseInt(info[10]);
                context.write(new Text(info[0]), new IntWritable(stay));
            } catch (NumberFormatException e) {
                context.getCounter("Errors", e.getClass().getSimpleName()).increment(1);
            }
        }
    }

    public static class LongestStayPerPatientReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int maxValue = Integer.MIN_VALUE;
            for (IntWritable v : values) maxValue = Math.max(maxValue, v.get());
            context.write(key, new IntWritable(maxValue));
        }
    }

    /** Mean age per facility and sex. */
    @Report(needs = "facility,sex,age", reducer = MeanAgeBySiteAndSexReducer.class, splits = true)
    public static class MeanAgeBySiteAndSex extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            String valueString = value.toString();
            String[] data = valueString.split(",");
            if (data[0].compareTo("patient_id") == 0) return;
            output.collect(new Text(data[4] + "-" + data[8]), new Text(data[7]));
        }
    }

    public static class MeanAgeBySiteAndSexReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterator<Text> values, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            int sum = 0, count = 0;
            while (values.hasNext()) {
                sum += Integer.parseInt(values.next().toString());
                count++;
            }
            output.collect(key, new Text("" + (float) sum / count));
        }
    }

    /** Back pain encounters per department. */
    @Report(needs = "department,diagnosis", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class BackPainReferrals extends Mapper<Object, Text, Text, IntWritable> {
        private static final String BACK_PAIN = "M54.5";
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] field = value.toString().split(",");
            if (null != field && field.length > 6 && BACK_PAIN.equals(field[6])) context.write(new Text(field[5]), new IntWritable(1));
        }
    }

    /** Count and bed days of stays without medication per department. */
    @Report(needs = "department,medications,stay_days", reducer = UnmedicatedStaysReducer.class, splits = true)
    public static class UnmedicatedStays extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] c = value.toString().split(",");
            if (c[11].isEmpty() && !c[10].isEmpty()) context.write(new Text(c[5]), new LongWritable(Long.valueOf(c[10])));
        }
    }

    public static class UnmedicatedStaysReducer extends Reducer<Text, LongWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long stays = 0, days = 0;
            for (LongWritable v : values) {
                stays++;
                days += v.get();
            }
            StringBuilder text = new StringBuilder();
            text.append(stays).append('\t').append(days);
            context.write(key, new Text(text.toString()));
        }
    }

    /** Youngest patient with chest pain in the note, per sex. */
    @Report(needs = "sex,age,note", reducer = ChestPainAgesReducer.class, splits = true)
    public static class ChestPainAges extends Mapper<Object, Text, Text, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (!line.contains("chest pain")) return;
            String[] f = line.split(",");
            context.write(new Text(f[8]), new IntWritable(Integer.parseInt(f[7])));
        }
    }

    public static class ChestPainAgesReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            Integer youngest = null;
            for (IntWritable v : values) {
                if (youngest == null || v.get() < youngest) youngest = v.get();
            }
            context.write(key, new IntWritable(youngest));
        }
    }

    /** Distinct patient numbers. */
    @Report(needs = "", reducer = PatientRegistryReducer.class, splits = true, combines = true)
    public static class PatientRegistry extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.startsWith("patient_id")) return;
            context.write(new Text(line.substring(0, line.indexOf(','))), NullWritable.get());
        }
    }

    public static class PatientRegistryReducer extends Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        protected void reduce(Text key, Iterable<NullWritable> values, Context context) throws IOException, InterruptedException {
            context.write(key, NullWritable.get());
        }
    }

    public static class VisitBean implements Writable {
        private String encounterId;
        private String date;
        private double charge;
        public VisitBean() {
        }
        public String getEncounterId() {
            return encounterId;
        }
        public void setEncounterId(String encounterId) {
            this.encounterId = encounterId;
        }
        public String getDate() {
            return date;
        }
        public void setDate(String date) {
            this.date = date;
        }
        public double getCharge() {
            return charge;
        }
        public void setCharge(double charge) {
            this.charge = charge;
        }
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeUTF(encounterId);
            out.writeUTF(date);
            out.writeDouble(charge);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            encounterId = in.readUTF();
            date = in.readUTF();
            charge = in.readDouble();
        }
        @Override
        public String toString() {
            return encounterId + "\t" + date + "\t" + charge;
        }
    }

    /** The largest bill per facility. */
    @Report(needs = "facility,encounter_id,admit_date,charge", reducer = LargestBillPerSiteReducer.class, splits = true, combines = true)
    public static class LargestBillPerSite extends Mapper<LongWritable, Text, Text, VisitBean> {
        Text facility = new Text();
        VisitBean bean = new VisitBean();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] fields = value.toString().split(",");
            bean.setEncounterId(fields[1]);
            bean.setDate(fields[2]);
            bean.setCharge(fields[9].isEmpty() ? 0 : Double.parseDouble(fields[9]));
            facility.set(fields[4]);
            context.write(facility, bean);
        }
    }

    public static class LargestBillPerSiteReducer extends Reducer<Text, VisitBean, Text, VisitBean> {
        @Override
        protected void reduce(Text key, Iterable<VisitBean> values, Context context) throws IOException, InterruptedException {
            VisitBean best = new VisitBean();
            best.setCharge(-1);
            for (VisitBean v : values) {
                if (v.getCharge() > best.getCharge()) {
                    best.setCharge(v.getCharge());
                    best.setDate(v.getDate());
                    best.setEncounterId(v.getEncounterId());
                }
            }
            context.write(key, best);
        }
    }

    static class RowUtils {
        private static final String[] NAMES = {"patient", "encounter", "admitted", "discharged", "facility", "department", "diagnosis", "age", "sex", "charge", "stay"};
        static Map<String, String> parseRow(String line) {
            Map<String, String> row = new HashMap<>();
            String[] cells = line.split(",");
            for (int i = 0; i < NAMES.length && i < cells.length; i++) row.put(NAMES[i], cells[i].trim());
            return row;
        }
        static List<String> splitQuoted(String line) {
            List<String> cells = new ArrayList<>();
            StringBuilder cell = new StringBuilder();
            boolean quoted = false;
            for (char c : line.toCharArray()) {
                if (c == '"') quoted = !quoted;
                else if (c == ',' && !quoted) {
                    cells.add(cell.toString());
                    cell.setLength(0);
                } else cell.append(c);
            }
            cells.add(cell.toString());
            return cells;
        }
    }

    /** Median and standard deviation of stays per department. */
    @Report(needs = "department,stay_days", reducer = StayMedianAndDeviationReducer.class, splits = false)
    public static class StayMedianAndDeviation extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            Map<String, String> row = RowUtils.parseRow(value.toString());
            String stay = row.get("stay");
            if (key.get() == 0 || stay == null || stay.isEmpty()) return;
            context.write(new Text(row.get("department")), new IntWritable(Integer.parseInt(stay)));
        }
    }

    public static class StayMedianAndDeviationReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            List<Float> stays = new ArrayList<>();
            float sum = 0;
            for (IntWritable v : values) {
                stays.add((float) v.get());
                sum += v.get();
            }
            Collections.sort(stays);
            float mean = sum / stays.size(), squares = 0;
            for (float stay : stays) squares += (stay - mean) * (stay - mean);
            context.write(key, new Text(stays.get(stays.size() / 2) + "\t" + Math.sqrt(squares / (stays.size() - 1))));
        }
    }

    /** Distinct patients and visits per payer. */
    @Report(needs = "payer", reducer = InsuredMembersReducer.class, splits = true)
    public static class InsuredMembers extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            List<String> cells = RowUtils.splitQuoted(value.toString());
            context.write(new Text(cells.get(12)), new Text(cells.get(0)));
        }
    }

    public static class InsuredMembersReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            HashSet<String> members = new HashSet<>();
            int visits = 0;
            for (Text v : values) {
                members.add(v.toString());
                visits++;
            }
            context.write(key, new Text(members.size() + " members, " + visits + " visits"));
        }
    }

    /** Mean charge per year and department. */
    @Report(needs = "admit_date,department,charge", reducer = YearlyMeanChargeReducer.class, splits = false)
    public static class YearlyMeanCharge extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private static Logger log = Logger.getLogger(YearlyMeanCharge.class);
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (log.isDebugEnabled()) log.debug("Input: " + value);
            String[] f = value.toString().split(",");
            try {
                double charge = Double.parseDouble(f[9]);
                context.write(new Text(f[2].substring(0, 4) + " " + f[5]), new DoubleWritable(charge));
            } catch (NumberFormatException e) {
                log.info("Cannot parse charge '" + f[9] + "' of patient " + f[0]);
            }
        }
    }

    public static class YearlyMeanChargeReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            Double total = 0.0;
            int size = 0;
            for (DoubleWritable v : values) {
                total += v.get();
                size++;
            }
            context.write(key, new DoubleWritable(total / size));
        }
    }

    /** Encounters per diagnosis and validated sex code. */
    @Report(needs = "sex,diagnosis", reducer = ValidatedSexCountsReducer.class, splits = true)
    public static class ValidatedSexCounts extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            char sex = f[8].charAt(0);
            if (sex != 'F' && sex != 'M') throw new IllegalStateException("Unknown sex code in line: " + value);
            context.write(new Text(f[6] + "\t" + sex), new IntWritable(1));
        }
    }

    public static class ValidatedSexCountsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int n = 0;
            for (IntWritable v : values) n += v.get();
            System.out.println(key + " = " + n);
            context.getCounter("Report", "Groups").increment(1);
            context.write(key, new IntWritable(n));
        }
    }

    /** Total bed days and number of stays. */
    @Report(needs = "stay_days", reducer = LongSumReducer.class, splits = true, combines = true)
    public static class GrandTotalBedDays extends Mapper<LongWritable, Text, Text, LongWritable> {
        private long days = 0;
        private long stays = 0;
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String stay = value.toString().split(",")[10];
            if (key.get() != 0 && !stay.isEmpty()) {
                days += Integer.parseInt(stay);
                stays++;
            }
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            context.write(new Text("bed_days"), new LongWritable(days));
            context.write(new Text("stays"), new LongWritable(stays));
        }
    }

    /** Admissions per calendar month name. */
    @Report(needs = "admit_date", reducer = AdmissionsByMonthNameReducer.class, splits = true)
    public static class AdmissionsByMonthName extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        private static final SimpleDateFormat INPUT = new SimpleDateFormat("yyyy-MM-dd");
        private static final SimpleDateFormat OUTPUT = new SimpleDateFormat("MMMM", Locale.US);
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            String[] f = value.toString().split(",");
            try {
                output.collect(new Text(OUTPUT.format(INPUT.parse(f[2]))), new IntWritable(1));
            } catch (ParseException e) {
                reporter.incrCounter("Dates", "Unparsable", 1);
            }
        }
    }

    public static class AdmissionsByMonthNameReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            int admissions = 0;
            while (values.hasNext()) {
                values.next();
                admissions++;
            }
            output.collect(key, new IntWritable(admissions));
        }
    }

    /** Mean length of stay per payer. */
    @Report(needs = "payer,stay_days", reducer = PayerStayLengthReducer.class, splits = true)
    public static class PayerStayLength extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final String SPLIT_REGEX = ",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)";
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(SPLIT_REGEX, -1);
            if (f.length != 14 || f[10].isEmpty() || f[10].equals("stay_days")) return;
            context.write(new Text(f[12]), new IntWritable(Integer.parseInt(f[10])));
        }
    }

    public static class PayerStayLengthReducer extends Reducer<Text, IntWritable, Text, Text> {
        private final DecimalFormat format = new DecimalFormat("0.00");
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            double days = 0, stays = 0;
            for (IntWritable v : values) {
                days += v.get();
                stays++;
            }
            context.write(key, new Text(format.format(days / stays)));
        }
    }

    /** Finance extract of configured columns. */
    @Report(needs = "encounter_id,admit_date,facility,charge", settings = {"projection.fields=1,2,4,9"})
    public static class ColumnProjection extends Mapper<LongWritable, Text, NullWritable, Text> {
        private int[] fields;
        private String inputDelimiter, outputDelimiter;
        private final Text row = new Text();
        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            inputDelimiter = conf.get("delimiter.in", ",");
            outputDelimiter = conf.get("delimiter.out", "|");
            String[] ordinals = conf.get("projection.fields").split(",");
            fields = new int[ordinals.length];
            for (int i = 0; i < fields.length; i++) fields[i] = Integer.parseInt(ordinals[i]);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] items = value.toString().split(inputDelimiter, -1);
            List<String> selected = new ArrayList<>();
            for (int field : fields) selected.add(items[field]);
            row.set(String.join(outputDelimiter, selected));
            context.write(NullWritable.get(), row);
        }
    }

    /** Number of distinct values in configured columns. */
    @Report(needs = "facility,department,diagnosis", reducer = ColumnCardinalityReducer.class, splits = true, settings = {"first.column=4", "last.column=6"})
    public static class ColumnCardinality extends Mapper<LongWritable, Text, IntWritable, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            Configuration conf = context.getConfiguration();
            String[] f = value.toString().split(conf.get("separator", ","));
            for (int i = conf.getInt("first.column", 0); i <= conf.getInt("last.column", 0); i++) context.write(new IntWritable(i), new Text(f[i]));
        }
    }

    public static class ColumnCardinalityReducer extends Reducer<IntWritable, Text, IntWritable, IntWritable> {
        @Override
        public void reduce(IntWritable key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            Set<String> distinct = new TreeSet<>();
            for (Text v : values) distinct.add(v.toString());
            context.write(key, new IntWritable(distinct.size()));
        }
    }

    /** Records of patients aged 90 or more, grouped by facility. */
    @Report(needs = "facility,age", reducer = Reducer.class, splits = false)
    public static class NonagenarianRecords extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            if (Integer.parseInt(f[7]) >= 90) context.write(new Text(f[4]), value);
        }
    }

    /** Records that share a patient and an admission date. */
    @Report(needs = "admit_date", reducer = DuplicateAdmissionsReducer.class, splits = false)
    public static class DuplicateAdmissions extends Mapper<Object, Text, Text, Text> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            context.write(new Text(f[0] + "_" + f[2]), value);
        }
    }

    public static class DuplicateAdmissionsReducer extends Reducer<Text, Text, Text, NullWritable> {
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            List<String> records = new ArrayList<>();
            for (Text v : values) records.add(v.toString());
            if (records.size() > 1) for (String record : records) context.write(new Text(record), NullWritable.get());
        }
    }

    /** The facility and department with the fewest encounters. */
    @Report(needs = "facility,department", reducer = QuietestUnitReducer.class, splits = true)
    public static class QuietestUnit extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = StringUtils.split(value.toString(), ',');
            if ("facility".equals(f[4])) return;
            context.write(new Text(StringUtils.join(new String[] {f[4], f[5]}, "/")), new IntWritable(1));
        }
    }

    public static class QuietestUnitReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private Text minimumKey = new Text();
        private int minimum = Integer.MAX_VALUE;
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int sum = 0;
            for (IntWritable v : values) sum += v.get();
            if (sum < minimum) {
                minimum = sum;
                minimumKey.set(key);
            }
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            context.write(minimumKey, new IntWritable(minimum));
        }
    }

    /** First admission date on which each medication appears. */
    @Report(needs = "medications,admit_date", reducer = DrugFirstUseReducer.class, splits = true, combines = true)
    public static class DrugFirstUse extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = StringUtils.splitByWholeSeparatorPreserveAllTokens(value.toString(), ",");
            if (StringUtils.isEmpty(f[11])) return;
            for (String drug : f[11].split("[|]")) context.write(new Text(drug.toUpperCase()), new Text(f[2]));
        }
    }

    public static class DrugFirstUseReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            String earliest = "9999-12-31";
            for (Text v : values) {
                String date = v.toString();
                if (date.compareTo(earliest) < 0) earliest = date;
            }
            context.write(key, new Text(earliest));
        }
    }

    /** Revenue per payer and year. */
    @Report(needs = "payer,admit_date,charge", reducer = PayerRevenueByYearReducer.class, splits = false, combines = true)
    public static class PayerRevenueByYear extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() > 0) {
                String[] lines = new CSVParser().parseLine(value.toString());
                if (!lines[9].isEmpty()) context.write(new Text(lines[12] + "\t" + lines[2].substring(0, 4)), new DoubleWritable(Double.parseDouble(lines[9])));
            }
        }
    }

    public static class PayerRevenueByYearReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double amount = 0;
            Iterator<DoubleWritable> iterator = values.iterator();
            while (iterator.hasNext()) amount += iterator.next().get();
            context.write(key, new DoubleWritable(amount));
        }
    }

    /** The most common length of stay per facility. */
    @Report(needs = "facility,stay_days", reducer = StayModeReducer.class, splits = true)
    public static class StayMode extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            String line = value.toString().trim();
            if (line.equals("") || line.startsWith("patient")) return;
            String[] f = line.split(",");
            if (!f[10].equals("")) output.collect(new Text(f[4]), new IntWritable(Integer.parseInt(f[10])));
        }
    }

    public static class StayModeReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            Map<Integer, Integer> frequency = new TreeMap<>();
            while (values.hasNext()) {
                int days = values.next().get();
                Integer old = frequency.get(days);
                frequency.put(days, old == null ? 1 : old + 1);
            }
            int mode = 0, best = 0;
            for (Map.Entry<Integer, Integer> e : frequency.entrySet()) if (e.getValue() > best) {
                best = e.getValue();
                mode = e.getKey();
            }
            output.collect(key, new IntWritable(mode));
        }
    }

    /** Visits per life stage and facility. */
    @Report(needs = "age,facility", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class LifeStageVisits extends Mapper<Object, Text, Text, IntWritable> {
        private String getLifeStage(int age) {
            if (age < 13) return "child";
            else if (age < 20) return "teen";
            else if (age < 65) return "adult";
            return "senior";
        }
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (f[7].equals("age")) return;
            context.write(new Text(getLifeStage(Integer.parseInt(f[7])).concat(",").concat(f[4])), new IntWritable(1));
        }
    }

    /** Patients seen both in emergency and in surgery. */
    @Report(needs = "department", reducer = EmergencyAndSurgeryReducer.class, splits = true)
    public static class EmergencyAndSurgery extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            switch (f[5]) {
                case "emergency": context.write(new Text(f[0]), new Text("E"));
                break;
                case "surgery": context.write(new Text(f[0]), new Text("S"));
                break;
                default: break;
            }
        }
    }

    public static class EmergencyAndSurgeryReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            boolean hasEmergency = false, hasSurgery = false;
            for (Text tag : values) {
                if ("E".equals(tag.toString())) hasEmergency = true;
                if ("S".equals(tag.toString())) hasSurgery = true;
            }
            if (hasEmergency && hasSurgery) context.write(key, new Text("both"));
        }
    }

    /** Audit sample of every hundredth encounter number. */
    @Report(needs = "encounter_id")
    public static class AuditSample extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String encounter = value.toString().split(",", 3)[1];
            if (Integer.parseInt(encounter.substring(1)) % 100 == 0) context.write(value, NullWritable.get());
        }
    }

    /** Difference between the highest and the lowest charge per diagnosis. */
    @Report(needs = "diagnosis,charge", reducer = ChargeSpreadReducer.class, splits = true)
    public static class ChargeSpread extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().replace("\"", "").split(",");
            try {
                context.write(new Text(f[6]), new DoubleWritable(Double.parseDouble(f[9])));
            } catch (NumberFormatException e) {
                System.err.println(e.getMessage());
            }
        }
    }

    public static class ChargeSpreadReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double low = Double.POSITIVE_INFINITY, high = Double.NEGATIVE_INFINITY;
            for (DoubleWritable v : values) {
                low = Math.min(low, v.get());
                high = Math.max(high, v.get());
            }
            context.write(key, new DoubleWritable(high - low));
        }
    }
}
