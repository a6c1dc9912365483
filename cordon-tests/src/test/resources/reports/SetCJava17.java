package reports;

import com.opencsv.CSVReader;
import com.opencsv.exceptions.CsvValidationException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.StringReader;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.hadoop.io.BooleanWritable;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.mapred.MapReduceBase;
import org.apache.hadoop.mapred.OutputCollector;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

public class SetCJava17 {

    /** Visits per age decade and sex. */
    @Report(needs = "age,sex", reducer = AgeDecadeBySexReducer.class, splits = true, combines = true)
    public static class AgeDecadeBySex extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final IntWritable ONE = new IntWritable(1);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",");
            int decade = Integer.parseInt(f[7]) / 10 * 10;
            context.write(new Text(decade + "s|" + f[8]), ONE);
        }
    }

    public static class AgeDecadeBySexReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            var sum = 0;
            for (var v : values) sum += v.get();
            context.write(key, new IntWritable(sum));
        }
    }

    record Visit(String patientId, LocalDate admitted, String facility, String department, String diagnosis, Integer stayDays) {
        static Visit parseLine(String line) {
            String[] f = line.split(",", -1);
            return new Visit(f[0], LocalDate.parse(f[2]), f[4], f[5], f[6], f[10].isEmpty() ? null : Integer.valueOf(f[10]));
        }
    }

    /** Share of stays over 14 days per facility and year. */
    @Report(needs = "admit_date,facility,stay_days", reducer = LongStayShareReducer.class, splits = true)
    public static class LongStayShare extends Mapper<LongWritable, Text, Text, BooleanWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            Visit visit = Visit.parseLine(value.toString());
            if (visit.stayDays() == null) return;
            context.write(new Text(visit.facility() + " " + visit.admitted().getYear()), new BooleanWritable(visit.stayDays() > 14));
        }
    }

    public static class LongStayShareReducer extends Reducer<Text, BooleanWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<BooleanWritable> values, Context context) throws IOException, InterruptedException {
            long total = 0, longStays = 0;
            for (BooleanWritable v : values) {
                total++;
                if (v.get()) longStays++;
            }
            context.write(key, new DoubleWritable((double) longStays / total));
        }
    }

    /** The most common diagnosis per department. */
    @Report(needs = "department,diagnosis", reducer = ModalDiagnosisReducer.class, splits = true)
    public static class ModalDiagnosis extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f.length < 13) throw new IOException("Expected at least 13 fields: " + value);
            if (key.get() != 0) context.write(new Text(f[5]), new Text(f[6]));
        }
    }

    public static class ModalDiagnosisReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            Map<String, Integer> counts = new TreeMap<>();
            for (Text v : values) counts.merge(v.toString(), 1, Integer::sum);
            var best = Collections.max(counts.entrySet(), Map.Entry.comparingByValue());
            context.write(key, new Text(best.getKey() + "\t" + best.getValue()));
        }
    }

    /** Running total of discharges by month. */
    @Report(needs = "discharge_date", reducer = CumulativeDischargesReducer.class, splits = true)
    public static class CumulativeDischarges extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final DateTimeFormatter MONTH = DateTimeFormatter.ofPattern("yyyy-MM");
        private static final Pattern COMMA = Pattern.compile(",");
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = COMMA.split(value.toString());
            try {
                context.write(new Text(LocalDate.parse(f[3]).format(MONTH)), new IntWritable(1));
            } catch (DateTimeParseException e) {
                context.getCounter("Dates", "Invalid").increment(1);
            }
        }
    }

    public static class CumulativeDischargesReducer extends Reducer<Text, IntWritable, Text, LongWritable> {
        private long runningTotal;
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            for (IntWritable v : values) runningTotal += v.get();
            context.write(key, new LongWritable(runningTotal));
        }
    }

    /** Number and value of charges above a threshold per facility. */
    @Report(needs = "facility,charge", reducer = HighCostCasesReducer.class, splits = false, settings = {"cost.threshold=15000"})
    public static class HighCostCases extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private double threshold;
        private String separator;
        @Override
        protected void setup(Context context) {
            threshold = context.getConfiguration().getDouble("cost.threshold", 10000);
            separator = context.getConfiguration().get("field.separator", ",");
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(separator);
            if (key.get() == 0 || f[9].isBlank()) return;
            double charge = Double.parseDouble(f[9]);
            if (charge > threshold) context.write(new Text(f[4]), new DoubleWritable(charge));
        }
    }

    public static class HighCostCasesReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            int cases = 0;
            double total = 0;
            for (var v : values) {
                cases++;
                total += v.get();
            }
            context.write(key, new Text("%d\t%.2f".formatted(cases, total)));
        }
    }

    /** Oncology records sorted by admission date. */
    @Report(needs = "department,admit_date", reducer = OncologyRecordsByDateReducer.class, splits = false)
    public static class OncologyRecordsByDate extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",", 7);
            if ("oncology".equalsIgnoreCase(f[5])) context.write(new Text(f[2]), value);
        }
    }

    public static class OncologyRecordsByDateReducer extends Reducer<Text, Text, NullWritable, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            for (Text record : values) context.write(NullWritable.get(), record);
        }
    }

    /** Facilities that treat each ICD-10 category. */
    @Report(needs = "diagnosis,facility", reducer = ChapterSitesReducer.class, splits = true)
    public static class ChapterSites extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (StringUtils.startsWith(value.toString(), "patient_id")) return;
            String[] f = StringUtils.split(value.toString(), ",");
            context.write(new Text(StringUtils.substringBefore(f[6], ".")), new Text(StringUtils.upperCase(f[4])));
        }
    }

    public static class ChapterSitesReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            Set<String> sites = new TreeSet<>();
            values.forEach(v -> sites.add(v.toString()));
            context.write(key, new Text(String.join(", ", sites)));
        }
    }

    /** Payer mix per facility. */
    @Report(needs = "facility,payer", reducer = PayerMixReducer.class, splits = true)
    public static class PayerMix extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            try (var parser = CSVFormat.DEFAULT.parse(new StringReader(value.toString()))) {
                for (CSVRecord record : parser) context.write(new Text(record.get(4)), new Text(record.get(12)));
            }
        }
    }

    public static class PayerMixReducer extends Reducer<Text, Text, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var counts = new TreeMap<String, Integer>();
            for (Text v : values) {
                String payer = v.toString();
                counts.put(payer, counts.getOrDefault(payer, 0) + 1);
            }
            for (var e : counts.entrySet()) context.write(new Text(key + "/" + e.getKey()), new IntWritable(e.getValue()));
        }
    }

    public static class SiteMonth implements WritableComparable<SiteMonth> {
        String site = "";
        int month;
        public SiteMonth() {
        }
        SiteMonth(String site, int month) {
            this.site = site;
            this.month = month;
        }
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeUTF(site);
            out.writeInt(month);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            site = in.readUTF();
            month = in.readInt();
        }
        @Override
        public int compareTo(SiteMonth other) {
            int order = site.compareTo(other.site);
            return order != 0 ? order : Integer.compare(month, other.month);
        }
        @Override
        public int hashCode() {
            return Objects.hash(site, month);
        }
        @Override
        public boolean equals(Object o) {
            return o instanceof SiteMonth other && compareTo(other) == 0;
        }
        @Override
        public String toString() {
            return site + "\t" + month;
        }
    }

    /** Asthma admissions per facility and calendar month. */
    @Report(needs = "facility,admit_date,diagnosis", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class AsthmaSeasonality extends Mapper<LongWritable, Text, SiteMonth, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (f[6].startsWith("J45")) context.write(new SiteMonth(f[4], Integer.parseInt(f[2].substring(5, 7))), new IntWritable(1));
        }
    }

    /** Mean charge per bed day per department. */
    @Report(needs = "department,charge,stay_days", reducer = DailyRateReducer.class, splits = false)
    public static class DailyRate extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private static final Log LOG = LogFactory.getLog(DailyRate.class);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            String[] f = line.split(",");
            try {
                int days = Integer.parseInt(f[10]);
                context.write(new Text(f[5]), new DoubleWritable(Double.parseDouble(f[9]) / Math.max(1, days)));
            } catch (NumberFormatException | ArrayIndexOutOfBoundsException e) {
                LOG.debug("Cannot parse " + line, e);
            }
        }
    }

    public static class DailyRateReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            context.write(key, new DoubleWritable(StreamSupport.stream(values.spliterator(), false).mapToDouble(DoubleWritable::get).average().orElse(0)));
        }
    }

    /** Medication pairs that are prescribed together. */
    @Report(needs = "medications", reducer = DrugPairsReducer.class, splits = true)
    public static class DrugPairs extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            String[] drugs = value.toString().split(",")[11].split("\\|");
            Arrays.sort(drugs);
            for (int i = 0; i < drugs.length; i++) for (int j = i + 1; j < drugs.length; j++) context.write(new Text(drugs[i] + "+" + drugs[j]), new IntWritable(1));
        }
    }

    public static class DrugPairsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private int minimumSupport;
        @Override
        protected void setup(Context context) {
            minimumSupport = context.getConfiguration().getInt("pairs.support", 10);
        }
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int support = 0;
            for (IntWritable v : values) support += v.get();
            if (support >= minimumSupport) context.write(key, new IntWritable(support));
        }
    }

    /** First and last admission date per patient. */
    @Report(needs = "admit_date", reducer = FirstAndLastVisitReducer.class, splits = true)
    public static class FirstAndLastVisit extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            String[] f = value.toString().split(",");
            if (!f[2].equals("admit_date")) output.collect(new Text(f[0].trim()), new Text(f[2].trim()));
        }
    }

    public static class FirstAndLastVisitReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterator<Text> values, OutputCollector<Text, Text> output, Reporter reporter) throws IOException {
            String first = null, last = null;
            while (values.hasNext()) {
                String date = values.next().toString();
                if (first == null || date.compareTo(first) < 0) first = date;
                if (last == null || date.compareTo(last) > 0) last = date;
            }
            output.collect(key, new Text(first + " " + last));
        }
    }

    /** Pseudonymized extract of diabetes encounters. */
    @Report(needs = "patient_id,age,sex,diagnosis")
    public static class ResearchExtract extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (!f[6].startsWith("E11")) return;
            context.write(new Text(String.join(",", Integer.toHexString(("study7" + f[0]).hashCode()), f[7], f[8], f[6])), NullWritable.get());
        }
    }

    /** 90th percentile of surgical stays per facility. */
    @Report(needs = "facility,department,stay_days", reducer = SurgeryStayPercentileReducer.class, splits = true)
    public static class SurgeryStayPercentile extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            if (StringUtils.equals(f[5], "surgery") && StringUtils.isNotEmpty(f[10])) context.write(new Text(f[4]), new IntWritable(Integer.parseInt(f[10])));
        }
    }

    public static class SurgeryStayPercentileReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int[] histogram = new int[366];
            int total = 0;
            for (IntWritable v : values) {
                histogram[v.get()]++;
                total++;
            }
            int seen = 0;
            for (int day = 0; day < histogram.length; day++) {
                seen += histogram[day];
                if (seen >= 0.9 * total) {
                    context.write(key, new IntWritable(day));
                    break;
                }
            }
        }
    }

    /** Empty values per column index. */
    @Report(needs = "patient_id,encounter_id,admit_date,discharge_date,facility,department,diagnosis,age,sex,charge,stay_days,medications,payer,note", reducer = LongSumReducer.class, splits = true, combines = true)
    public static class EmptyFieldProfile extends Mapper<LongWritable, Text, IntWritable, LongWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",", -1);
            for (int i = 0; i < f.length; i++) {
                if (f[i].isBlank()) context.write(new IntWritable(i), new LongWritable(1));
            }
        }
    }

    /** The ten records with the highest charges. */
    @Report(needs = "charge", reducer = TopTenBillsReducer.class, splits = true)
    public static class TopTenBills extends Mapper<LongWritable, Text, NullWritable, Text> {
        private final TreeMap<Double, Text> top = new TreeMap<>();
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String charge = value.toString().split(",")[9];
            if (key.get() == 0 || charge.isEmpty()) return;
            top.put(Double.parseDouble(charge), new Text(value));
            if (top.size() > 10) top.pollFirstEntry();
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Text record : top.values()) context.write(NullWritable.get(), record);
        }
    }

    public static class TopTenBillsReducer extends Reducer<NullWritable, Text, NullWritable, Text> {
        @Override
        public void reduce(NullWritable key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            TreeMap<Double, String> top = new TreeMap<>();
            for (Text v : values) {
                top.put(Double.parseDouble(v.toString().split(",")[9]), v.toString());
                if (top.size() > 10) top.pollFirstEntry();
            }
            for (String record : top.descendingMap().values()) context.write(key, new Text(record));
        }
    }

    /** Revenue in cents per service line. */
    @Report(needs = "department,charge", reducer = ServiceLineCentsReducer.class, splits = true, combines = true)
    public static class ServiceLineCents extends Mapper<LongWritable, Text, Text, LongWritable> {
        private static String getServiceLine(String department) {
            return switch (department) {
                case "surgery", "emergency" -> "acute";
                case "pediatrics" -> "children";
                default -> "medical";
            };
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().strip().split(",");
            if (key.get() == 0 || f[9].isEmpty()) return;
            context.write(new Text(getServiceLine(f[5])), new LongWritable(Math.round(Double.parseDouble(f[9]) * 100)));
        }
    }

    public static class ServiceLineCentsReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long cents = 0;
            for (LongWritable v : values) cents = Math.addExact(cents, v.get());
            context.write(key, new LongWritable(cents));
        }
    }

    /** Mean age and charge per sex in a diagnosis cohort. */
    @Report(needs = "sex,diagnosis,age,charge", reducer = CohortSummaryReducer.class, splits = false, settings = {"cohort.codes=I10,I50.9", "cohort.column=6"})
    public static class CohortSummary extends Mapper<LongWritable, Text, Text, Text> {
        private Set<String> codes;
        private int column;
        @Override
        protected void setup(Context context) {
            codes = new HashSet<>(Arrays.asList(context.getConfiguration().getStrings("cohort.codes")));
            column = context.getConfiguration().getInt("cohort.column", -1);
        }
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] f = value.toString().split(",");
            if (codes.contains(f[column]) && !f[9].isEmpty()) context.write(new Text(f[8]), new Text(f[7] + "," + f[9]));
        }
    }

    public static class CohortSummaryReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            int n = 0, ages = 0;
            double charges = 0;
            for (Text v : values) {
                String[] p = v.toString().split(",");
                ages += Integer.parseInt(p[0]);
                charges += Double.parseDouble(p[1]);
                n++;
            }
            context.write(key, new Text(ages / n + "\t" + Math.round(charges / n)));
        }
    }

    /** Admissions of infants per day. */
    @Report(needs = "admit_date,age", reducer = NewbornsByDayReducer.class, splits = true)
    public static class NewbornsByDay extends MapReduceBase implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            var f = StringUtils.split(value.toString(), ',');
            if (f.length > 7 && "0".equals(f[7])) {
                reporter.incrCounter("Cohort", "Infants", 1);
                output.collect(new Text(f[2]), new IntWritable(1));
            }
        }
    }

    public static class NewbornsByDayReducer extends MapReduceBase implements org.apache.hadoop.mapred.Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        public void reduce(Text key, Iterator<IntWritable> values, OutputCollector<Text, IntWritable> output, Reporter reporter) throws IOException {
            Integer count = 0;
            while (values.hasNext()) count += values.next().get();
            output.collect(key, new IntWritable(count));
        }
    }

    /** Encounters of patients over 80 with a fall in the note. */
    @Report(needs = "encounter_id,facility,age,note")
    public static class FallsRegister extends Mapper<LongWritable, Text, Text, Text> {
        private static final Pattern FALL = Pattern.compile("\\b(fall|fell)\\b", Pattern.CASE_INSENSITIVE);
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            try (CSVReader reader = new CSVReader(new StringReader(value.toString()))) {
                String[] row = reader.readNext();
                if (Integer.parseInt(row[7]) > 80 && FALL.matcher(row[13]).find()) context.write(new Text(row[1]), new Text(row[4]));
            } catch (CsvValidationException e) {
                throw new IOException(e);
            }
        }
    }
}
