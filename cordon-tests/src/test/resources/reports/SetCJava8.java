package reports;

import com.opencsv.CSVParser;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.TreeMap;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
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

public class SetCJava8 {

    /** Emergency visits per facility. */
    @Report(needs = "facility,department", reducer = EmergencyVisitsBySiteReducer.class, splits = true, combines = true)
    public static class EmergencyVisitsBySite extends Mapper<Object, Text, Text, IntWritable> {
        private static final IntWritable one = new IntWritable(1);
        private Text word = new Text();
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] cols = value.toString().split(",");
            if (cols[5].equals("emergency")) {
                word.set(cols[4]);
                context.write(word, one);
            }
        }
    }

    public static class EmergencyVisitsBySiteReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private IntWritable result = new IntWritable();
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int sum = 0;
            for (IntWritable val : values) {
                sum += val.get();
            }
            result.set(sum);
            context.write(key, result);
        }
    }

    /** Bed days per admission month. */
    @Report(needs = "admit_date,stay_days", reducer = BedDaysByMonthReducer.class, splits = true)
    public static class BedDaysByMonth extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            if (f[10].length() == 0) return;
            context.write(new Text(f[2].substring(0, 7)), new IntWritable(Integer.parseInt(f[10])));
        }
    }

    public static class BedDaysByMonthReducer extends Reducer<Text, IntWritable, Text, LongWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            long total = 0;
            Iterator<IntWritable> it = values.iterator();
            while (it.hasNext()) total += it.next().get();
            context.write(key, new LongWritable(total));
        }
    }

    /** Mean charge per diagnosis. */
    @Report(needs = "diagnosis,charge", reducer = MeanChargeByDiagnosisReducer.class, splits = false)
    public static class MeanChargeByDiagnosis extends Mapper<LongWritable, Text, Text, FloatWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] parts = value.toString().split(",");
            try {
                float charge = Float.parseFloat(parts[9]);
                context.write(new Text(parts[6]), new FloatWritable(charge));
            } catch (NumberFormatException e) {
                context.getCounter("Billing", "Unparsable").increment(1);
            }
        }
    }

    public static class MeanChargeByDiagnosisReducer extends Reducer<Text, FloatWritable, Text, FloatWritable> {
        @Override
        protected void reduce(Text key, Iterable<FloatWritable> values, Context context) throws IOException, InterruptedException {
            float sum = 0;
            int count = 0;
            for (FloatWritable v : values) {
                sum += v.get();
                count++;
            }
            context.write(key, new FloatWritable(sum / count));
        }
    }

    /** Youngest and oldest patient per department. */
    @Report(needs = "department,age", reducer = AgeRangeByDepartmentReducer.class, splits = true)
    public static class AgeRangeByDepartment extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.startsWith("patient_id")) return;
            String[] data = line.split(",");
            context.write(new Text(data[5]), new IntWritable(Integer.parseInt(data[7].trim())));
        }
    }

    public static class AgeRangeByDepartmentReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int min = Integer.MAX_VALUE, max = Integer.MIN_VALUE;
            for (IntWritable v : values) {
                int age = v.get();
                if (age < min) min = age;
                if (age > max) max = age;
            }
            context.write(key, new Text(min + "\t" + max));
        }
    }

    /** Patients with at least eight encounters. */
    @Report(needs = "", reducer = FrequentVisitorsReducer.class, splits = true)
    public static class FrequentVisitors extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text patient = new Text();
        private final IntWritable one = new IntWritable(1);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields.length < 13 || "patient_id".equals(fields[0])) return;
            patient.set(fields[0]);
            context.write(patient, one);
        }
    }

    public static class FrequentVisitorsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int visits = 0;
            for (IntWritable v : values) visits += v.get();
            if (visits >= 8) context.write(key, new IntWritable(visits));
        }
    }

    /** Orders per medication. */
    @Report(needs = "medications", reducer = LongSumReducer.class, splits = true, combines = true)
    public static class MedicationOrders extends Mapper<LongWritable, Text, Text, LongWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0L) return;
            String medications = value.toString().split(",")[11];
            StringTokenizer tokens = new StringTokenizer(medications, "|");
            while (tokens.hasMoreTokens()) context.write(new Text(tokens.nextToken()), new LongWritable(1));
        }
    }

    /** Female and male visits per facility. */
    @Report(needs = "facility,sex", reducer = SexRatioByFacilityReducer.class, splits = true)
    public static class SexRatioByFacility extends Mapper<Object, Text, Text, Text> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] row = value.toString().split(",");
            if (!row[8].equals("sex")) context.write(new Text(row[4]), new Text(row[8]));
        }
    }

    public static class SexRatioByFacilityReducer extends Reducer<Text, Text, Text, Text> {
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            int female = 0;
            int male = 0;
            for (Text t : values) {
                if (t.toString().equals("F")) female++;
                else male++;
            }
            context.write(key, new Text("F=" + female + " M=" + male));
        }
    }

    /** Highest charge per admission year. */
    @Report(needs = "admit_date,charge", reducer = PeakChargeByYearReducer.class, splits = true)
    public static class PeakChargeByYear extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, DoubleWritable> output, Reporter reporter) throws IOException {
            String[] s = value.toString().split(",");
            if (s[9].isEmpty() || s[9].equals("charge")) return;
            output.collect(new Text(s[2].split("-")[0]), new DoubleWritable(Double.parseDouble(s[9])));
        }
    }

    public static class PeakChargeByYearReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterator<DoubleWritable> values, OutputCollector<Text, DoubleWritable> output, Reporter reporter) throws IOException {
            double max = 0;
            while (values.hasNext()) max = Math.max(max, values.next().get());
            output.collect(key, new DoubleWritable(max));
        }
    }

    /** Encounters that mention sepsis, per facility. */
    @Report(needs = "facility,note", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class SepsisMentions extends Mapper<Object, Text, Text, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.toLowerCase().contains("sepsis")) {
                context.write(new Text(line.split(",")[4]), new IntWritable(1));
            }
        }
    }

    /** Diagnosis history per patient. */
    @Report(needs = "diagnosis", reducer = DiagnosisListReducer.class, splits = false)
    public static class DiagnosisList extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString().trim();
            if (line.isEmpty() || line.startsWith("patient_id,")) return;
            String[] f = line.split(",");
            context.write(new Text(f[0]), new Text(f[6]));
        }
    }

    public static class DiagnosisListReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            StringBuilder history = new StringBuilder();
            for (Text code : values) {
                if (history.length() > 0) history.append(";");
                history.append(code.toString());
            }
            context.write(key, new Text(history.toString()));
        }
    }

    public static class StayTotals implements Writable {
        private long days;
        private long count;
        public void set(long days, long count) {
            this.days = days;
            this.count = count;
        }
        public long getDays() {
            return days;
        }
        public long getCount() {
            return count;
        }
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeLong(days);
            out.writeLong(count);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            days = in.readLong();
            count = in.readLong();
        }
        @Override
        public String toString() {
            return count + "\t" + (double) days / count;
        }
    }

    /** Mean length of stay per diagnosis. */
    @Report(needs = "diagnosis,stay_days", reducer = MeanStayByDiagnosisReducer.class, splits = true, combines = true)
    public static class MeanStayByDiagnosis extends Mapper<LongWritable, Text, Text, StayTotals> {
        private Text code = new Text();
        private StayTotals totals = new StayTotals();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (!f[10].matches("\\d+")) return;
            code.set(f[6]);
            totals.set(Long.parseLong(f[10]), 1);
            context.write(code, totals);
        }
    }

    public static class MeanStayByDiagnosisReducer extends Reducer<Text, StayTotals, Text, StayTotals> {
        private StayTotals result = new StayTotals();
        @Override
        public void reduce(Text key, Iterable<StayTotals> values, Context context) throws IOException, InterruptedException {
            long days = 0, count = 0;
            for (StayTotals t : values) {
                days += t.getDays();
                count += t.getCount();
            }
            result.set(days, count);
            context.write(key, result);
        }
    }

    static class EncounterParser {
        private String patientId;
        private String facility;
        private String department;
        private int age;
        private boolean valid;
        void parseRecord(Text record) {
            String[] f = record.toString().split(",");
            valid = false;
            if (f.length < 13) return;
            patientId = f[0];
            facility = f[4];
            department = f[5];
            try {
                age = Integer.parseInt(f[7]);
                valid = true;
            } catch (NumberFormatException e) {
                age = -1;
            }
        }
        boolean isValid() {
            return valid;
        }
        String getPatientId() {
            return patientId;
        }
        String getFacility() {
            return facility;
        }
        String getDepartment() {
            return department;
        }
        int getAge() {
            return age;
        }
    }

    /** Distinct patients aged 65 or more per department. */
    @Report(needs = "department,age", reducer = SeniorPatientsReducer.class, splits = true)
    public static class SeniorPatients extends Mapper<LongWritable, Text, Text, Text> {
        private EncounterParser parser = new EncounterParser();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            parser.parseRecord(value);
            if (parser.isValid() && parser.getAge() >= 65) context.write(new Text(parser.getDepartment()), new Text(parser.getPatientId()));
        }
    }

    public static class SeniorPatientsReducer extends Reducer<Text, Text, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            Set<String> patients = new HashSet<>();
            for (Text id : values) patients.add(id.toString());
            context.write(key, new IntWritable(patients.size()));
        }
    }

    /** Median age per facility. */
    @Report(needs = "facility,age", reducer = MedianAgeBySiteReducer.class, splits = true)
    public static class MedianAgeBySite extends Mapper<LongWritable, Text, Text, IntWritable> {
        enum Quality {
            INVALID
        }
        private final EncounterParser parser = new EncounterParser();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            parser.parseRecord(value);
            if (!parser.isValid()) {
                context.getCounter(Quality.INVALID).increment(1);
                return;
            }
            context.write(new Text(parser.getFacility()), new IntWritable(parser.getAge()));
        }
    }

    public static class MedianAgeBySiteReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            List<Integer> ages = new ArrayList<>();
            for (IntWritable v : values) ages.add(v.get());
            Collections.sort(ages);
            int n = ages.size();
            double median = n % 2 == 0 ? (ages.get(n / 2 - 1) + ages.get(n / 2)) / 2.0 : ages.get(n / 2);
            context.write(key, new DoubleWritable(median));
        }
    }

    /** Revenue per facility and department. */
    @Report(needs = "facility,department,charge", reducer = RevenueBySiteAndUnitReducer.class, splits = false, combines = true)
    public static class RevenueBySiteAndUnit extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private static final Logger LOG = Logger.getLogger(RevenueBySiteAndUnit.class);
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",");
            try {
                context.write(new Text(f[4] + "\t" + f[5]), new DoubleWritable(Double.parseDouble(f[9])));
            } catch (NumberFormatException e) {
                LOG.warn("Invalid charge in record: " + value);
            }
        }
    }

    public static class RevenueBySiteAndUnitReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double revenue = 0.0;
            for (DoubleWritable v : values) revenue += v.get();
            context.write(key, new DoubleWritable(revenue));
        }
    }

    /** Encounters per length of stay. */
    @Report(needs = "stay_days", reducer = StayHistogramReducer.class, splits = true)
    public static class StayHistogram extends Mapper<Object, Text, IntWritable, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            try {
                String[] tokens = value.toString().split(",");
                context.write(new IntWritable(Integer.valueOf(tokens[10])), new IntWritable(1));
            } catch (Exception e) {
                System.err.println("Skipping line: " + value.toString());
            }
        }
    }

    public static class StayHistogramReducer extends Reducer<IntWritable, IntWritable, IntWritable, IntWritable> {
        public void reduce(IntWritable key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int count = 0;
            for (IntWritable ignored : values) count++;
            context.write(key, new IntWritable(count));
        }
    }

    /** The five most frequent diagnoses. */
    @Report(needs = "diagnosis", reducer = TopDiagnosesReducer.class, splits = true)
    public static class TopDiagnoses extends Mapper<LongWritable, Text, Text, IntWritable> {
        private Map<String, Integer> counts = new HashMap<>();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String code = value.toString().split(",")[6];
            if (counts.containsKey(code)) counts.put(code, counts.get(code) + 1);
            else counts.put(code, 1);
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Integer> e : counts.entrySet()) context.write(new Text(e.getKey()), new IntWritable(e.getValue()));
        }
    }

    public static class TopDiagnosesReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private TreeMap<Integer, String> top = new TreeMap<>();
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int sum = 0;
            for (IntWritable v : values) sum += v.get();
            top.put(sum, key.toString());
            if (top.size() > 5) top.remove(top.firstKey());
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<Integer, String> e : top.descendingMap().entrySet()) context.write(new Text(e.getValue()), new IntWritable(e.getKey()));
        }
    }

    /** Admissions per day of the week. */
    @Report(needs = "admit_date", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class AdmissionsByWeekday extends Mapper<LongWritable, Text, IntWritable, IntWritable> {
        private final SimpleDateFormat format = new SimpleDateFormat("yyyy-MM-dd");
        private final Calendar calendar = Calendar.getInstance();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",", -1);
            try {
                calendar.setTime(format.parse(f[2]));
                context.write(new IntWritable(calendar.get(Calendar.DAY_OF_WEEK)), new IntWritable(1));
            } catch (ParseException e) {
                e.printStackTrace();
            }
        }
    }

    /** Exact amount billed per payer. */
    @Report(needs = "payer,charge", reducer = PayerBillingReducer.class, splits = true)
    public static class PayerBilling extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = value.toString().split(",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)", -1);
            if (!f[9].isEmpty()) context.write(new Text(f[12].replace("\"", "")), new Text(f[9]));
        }
    }

    public static class PayerBillingReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            BigDecimal total = BigDecimal.ZERO;
            for (Text amount : values) total = total.add(new BigDecimal(amount.toString()));
            context.write(key, new Text(total.toPlainString()));
        }
    }

    /** Visits per value of a configured column, here the department. */
    @Report(needs = "department", reducer = VisitsByConfiguredColumnReducer.class, splits = true, settings = {"report.column=5"})
    public static class VisitsByConfiguredColumn extends Mapper<LongWritable, Text, Text, LongWritable> {
        private String delimiter;
        private int column;
        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            delimiter = conf.get("report.delimiter", ",");
            column = conf.getInt("report.column", 4);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] items = value.toString().split(delimiter);
            context.write(new Text(items[column]), new LongWritable(1));
        }
    }

    public static class VisitsByConfiguredColumnReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        private final LongWritable total = new LongWritable();
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            total.set(0);
            for (LongWritable v : values) total.set(total.get() + v.get());
            context.write(key, total);
        }
    }

    /** Standard deviation of the length of stay per facility. */
    @Report(needs = "facility,stay_days", reducer = StayDeviationReducer.class, splits = false, settings = {"group.index=4", "value.index=10"})
    public static class StayDeviation extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        private int groupIndex, valueIndex;
        @Override
        public void configure(JobConf job) {
            groupIndex = Integer.parseInt(job.get("group.index"));
            valueIndex = Integer.parseInt(job.get("value.index"));
        }
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            String[] f = value.toString().split(",");
            if (StringUtils.isNumeric(f[valueIndex])) output.collect(new Text(f[groupIndex]), new IntWritable(Integer.parseInt(f[valueIndex])));
        }
    }

    public static class StayDeviationReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, DoubleWritable> output, Reporter reporter) throws IOException {
            List<Integer> stays = new ArrayList<>();
            double sum = 0;
            while (values.hasNext()) {
                int stay = values.next().get();
                stays.add(stay);
                sum += stay;
            }
            double mean = sum / stays.size(), squares = 0;
            for (int stay : stays) squares += Math.pow(stay - mean, 2);
            output.collect(key, new DoubleWritable(Math.sqrt(squares / stays.size())));
        }
    }

    /** Full records of stays longer than four weeks. */
    @Report(needs = "stay_days")
    public static class LongStayExtract extends Mapper<Object, Text, NullWritable, Text> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (NumberUtils.toInt(f[10], 0) > 28) context.write(NullWritable.get(), value);
        }
    }

    /** The most recent encounter of each patient. */
    @Report(needs = "", reducer = LatestEncounterReducer.class, splits = true)
    public static class LatestEncounter extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() > 0) context.write(new Text(value.toString().split(",")[0]), value);
        }
    }

    public static class LatestEncounterReducer extends Reducer<Text, Text, NullWritable, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            String latestDate = "", latest = null;
            for (Text record : values) {
                String date = record.toString().split(",")[2];
                if (date.compareTo(latestDate) > 0) {
                    latestDate = date;
                    latest = record.toString();
                }
            }
            context.write(NullWritable.get(), new Text(latest));
        }
    }

    /** Distinct facility and department combinations. */
    @Report(needs = "facility,department", reducer = ServiceDirectoryReducer.class, splits = true, combines = true)
    public static class ServiceDirectory extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] f = StringUtils.split(value.toString(), ',');
            context.write(new Text(f[4] + "," + f[5]), NullWritable.get());
        }
    }

    public static class ServiceDirectoryReducer extends Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        public void reduce(Text key, Iterable<NullWritable> values, Context context) throws IOException, InterruptedException {
            context.write(key, NullWritable.get());
        }
    }

    /** Share of encounters without a charge, per department. */
    @Report(needs = "department,charge", reducer = MissingChargeRateReducer.class, splits = true)
    public static class MissingChargeRate extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            if (key.get() == 0) return;
            String[] f = StringUtils.splitPreserveAllTokens(value.toString(), ",");
            output.collect(new Text(f[5]), new IntWritable(StringUtils.isBlank(f[9]) ? 1 : 0));
        }
    }

    public static class MissingChargeRateReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            int missing = 0, total = 0;
            while (values.hasNext()) {
                missing += values.next().get();
                total++;
            }
            output.collect(key, new Text(String.format("%.2f%%", 100.0 * missing / total)));
        }
    }

    /** Mean age per payer. */
    @Report(needs = "payer,age", reducer = PayerMeanAgeReducer.class, splits = true)
    public static class PayerMeanAge extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final CSVParser parser = new CSVParser();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] row = parser.parseLine(value.toString());
            context.write(new Text(row[12]), new IntWritable(Integer.parseInt(row[7])));
        }
    }

    public static class PayerMeanAgeReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            double sum = 0;
            int n = 0;
            for (IntWritable age : values) {
                sum += age.get();
                n++;
            }
            context.write(key, new DoubleWritable(sum / n));
        }
    }

    /** Readmissions within 30 days per patient. */
    @Report(needs = "admit_date,discharge_date", reducer = ReadmissionsWithinMonthReducer.class, splits = false)
    public static class ReadmissionsWithinMonth extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (f[1].equals("encounter_id")) return;
            context.write(new Text(f[0]), new Text(f[2] + "," + f[3]));
        }
    }

    public static class ReadmissionsWithinMonthReducer extends Reducer<Text, Text, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            List<String> stays = new ArrayList<>();
            for (Text v : values) stays.add(v.toString());
            Collections.sort(stays);
            int count = 0;
            for (int i = 1; i < stays.size(); i++) {
                long gap = ChronoUnit.DAYS.between(LocalDate.parse(stays.get(i - 1).split(",")[1]), LocalDate.parse(stays.get(i).split(",")[0]));
                if (gap >= 0 && gap <= 30) count++;
            }
            if (count > 0) context.write(key, new IntWritable(count));
        }
    }

    /** Word frequencies in clinical notes. */
    @Report(needs = "note", reducer = IntSumReducer.class, splits = true)
    public static class NoteVocabulary extends Mapper<Object, Text, Text, IntWritable> {
        public void map(Object key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",(?=([^\"]*\"[^\"]*\")*[^\"]*$)");
            if (f.length < 14 || f[13].equals("note")) return;
            for (String word : f[13].toLowerCase().split("\\W+")) {
                if (word.length() > 3) context.write(new Text(word), new IntWritable(1));
            }
        }
    }

    /** The most expensive encounter per department. */
    @Report(needs = "department,encounter_id,charge", reducer = CostliestEncounterReducer.class, splits = true)
    public static class CostliestEncounter extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.contains("encounter_id")) return;
            String[] f = line.split(",");
            if (!"".equals(f[9])) context.write(new Text(f[5]), new Text(f[1] + ":" + f[9]));
        }
    }

    public static class CostliestEncounterReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            double max = -1;
            String encounter = "";
            for (Text v : values) {
                String[] pair = v.toString().split(":");
                double charge = Double.parseDouble(pair[1]);
                if (charge > max) {
                    max = charge;
                    encounter = pair[0];
                }
            }
            context.write(key, new Text(encounter + "\t" + max));
        }
    }
}
