package reports;

import com.opencsv.CSVParser;
import com.opencsv.CSVParserBuilder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.text.DecimalFormat;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.IntSumReducer;

public class SetCJava25 {

    /** The day with the most admissions. */
    @Report(needs = "admit_date", reducer = BusiestAdmissionDayReducer.class, splits = true)
    public static class BusiestAdmissionDay extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() != 0) context.write(new Text(value.toString().split(",")[2]), new IntWritable(1));
        }
    }

    public static class BusiestAdmissionDayReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private String busiestDay;
        private int maximum;
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int count = 0;
            for (var _ : values) count++;
            if (count > maximum) {
                maximum = count;
                busiestDay = key.toString();
            }
        }
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            if (busiestDay != null) context.write(new Text(busiestDay), new IntWritable(maximum));
        }
    }

    /** Age statistics of morphine recipients per department. */
    @Report(needs = "department,medications,age", reducer = MorphineAgesReducer.class, splits = true)
    public static class MorphineAges extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",", -1);
            if (List.of(f[11].split("\\|")).contains("morphine")) context.write(new Text(f[5]), new IntWritable(Integer.parseInt(f[7])));
        }
    }

    public static class MorphineAgesReducer extends Reducer<Text, IntWritable, Text, Text> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            var statistics = new IntSummaryStatistics();
            for (var v : values) statistics.accept(v.get());
            context.write(key, new Text(statistics.getMin() + "," + statistics.getMax() + "," + statistics.getAverage()));
        }
    }

    /** Revenue per discharge quarter. */
    @Report(needs = "discharge_date,charge", reducer = QuarterlyRevenueReducer.class, splits = false)
    public static class QuarterlyRevenue extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            double charge;
            try {
                charge = Double.parseDouble(f[9]);
            } catch (NumberFormatException _) {
                System.out.println("Missing charge for encounter " + f[1]);
                return;
            }
            var date = LocalDate.parse(f[3]);
            context.write(new Text(date.getYear() + "-Q" + date.get(IsoFields.QUARTER_OF_YEAR)), new DoubleWritable(charge));
        }
    }

    public static class QuarterlyRevenueReducer extends Reducer<Text, DoubleWritable, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context) throws IOException, InterruptedException {
            double total = 0;
            for (var v : values) total += v.get();
            context.write(key, new Text(new DecimalFormat("#,##0.00").format(total)));
        }
    }

    /** Patients seen at four or more facilities. */
    @Report(needs = "facility", reducer = MultiSitePatientsReducer.class, splits = true)
    public static class MultiSitePatients extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var line = value.toString();
            if (line.isBlank() || line.startsWith("patient_id")) return;
            var f = StringUtils.split(line, ',');
            context.write(new Text(f[0]), new Text(f[4]));
        }
    }

    public static class MultiSitePatientsReducer extends Reducer<Text, Text, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var sites = new HashSet<Text>();
            for (var v : values) sites.add(new Text(v));
            if (sites.size() >= 4) context.write(key, new IntWritable(sites.size()));
        }
    }

    /** Full records of adults in pediatrics. */
    @Report(needs = "department,age", settings = {"adult.age=21"})
    public static class MisroutedAdults extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(context.getConfiguration().get("input.delimiter", ","));
            if (f[5].equals("pediatrics") && Integer.parseInt(f[7]) >= context.getConfiguration().getInt("adult.age", 18)) context.write(value, NullWritable.get());
        }
    }

    public static class ChargeRange implements Writable {
        double low, high;
        @Override
        public void write(DataOutput out) throws IOException {
            out.writeDouble(low);
            out.writeDouble(high);
        }
        @Override
        public void readFields(DataInput in) throws IOException {
            low = in.readDouble();
            high = in.readDouble();
        }
        @Override
        public String toString() {
            return low + ".." + high;
        }
    }

    /** Lowest and highest charge per department and sex. */
    @Report(needs = "sex,department,charge", reducer = ChargeRangeBySexReducer.class, splits = true, combines = true)
    public static class ChargeRangeBySex extends Mapper<LongWritable, Text, Text, ChargeRange> {
        private final ChargeRange range = new ChargeRange();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (!NumberUtils.isParsable(f[9])) return;
            range.low = range.high = Double.parseDouble(f[9]);
            context.write(new Text("%s/%s".formatted(f[5], f[8])), range);
        }
    }

    public static class ChargeRangeBySexReducer extends Reducer<Text, ChargeRange, Text, ChargeRange> {
        @Override
        protected void reduce(Text key, Iterable<ChargeRange> values, Context context) throws IOException, InterruptedException {
            var result = new ChargeRange();
            result.low = Double.MAX_VALUE;
            for (var v : values) {
                result.low = Math.min(result.low, v.low);
                result.high = Math.max(result.high, v.high);
            }
            context.write(key, result);
        }
    }

    /** Occupied beds per night. */
    @Report(needs = "admit_date,discharge_date", reducer = IntSumReducer.class, splits = true, combines = true)
    public static class DailyCensus extends Mapper<LongWritable, Text, Text, IntWritable> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = value.toString().split(",", 5);
            var end = LocalDate.parse(f[3]);
            for (var day = LocalDate.parse(f[2]); day.isBefore(end); day = day.plusDays(1)) context.write(new Text(day.toString()), new IntWritable(1));
        }
    }

    /** Self-pay encounter numbers per facility. */
    @Report(needs = "payer,facility,encounter_id", reducer = SelfPayEncountersReducer.class, splits = false)
    public static class SelfPayEncounters extends Mapper<LongWritable, Text, Text, Text> {
        private final CSVParser parser = new CSVParserBuilder().withSeparator(',').build();
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var row = parser.parseLine(value.toString());
            if ("Self".equals(row[12])) context.write(new Text(row[4]), new Text(row[1]));
        }
    }

    public static class SelfPayEncountersReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var encounters = new StringJoiner(" ");
            for (var v : values) encounters.add(v.toString());
            context.write(key, new Text(encounters.toString()));
        }
    }

    /** Patients on insulin who never had a diabetes diagnosis. */
    @Report(needs = "diagnosis,medications", reducer = InsulinWithoutDiabetesReducer.class, splits = true)
    public static class InsulinWithoutDiabetes extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final int PATIENT = 0, DIAGNOSIS = 6, MEDICATIONS = 11;
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            if (f[DIAGNOSIS].startsWith("E11")) context.write(new Text(f[PATIENT]), new IntWritable(1));
            if (f[MEDICATIONS].contains("insulin")) context.write(new Text(f[PATIENT]), new IntWritable(2));
        }
    }

    public static class InsulinWithoutDiabetesReducer extends Reducer<Text, IntWritable, Text, NullWritable> {
        @Override
        public void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            boolean diabetic = false, insulin = false;
            for (var v : values) {
                if (v.get() == 1) diabetic = true;
                else insulin = true;
            }
            if (insulin && !diabetic) context.write(key, NullWritable.get());
        }
    }

    /** Mean number of medications per age group. */
    @Report(needs = "age,medications", reducer = MedicationLoadReducer.class, splits = true)
    public static class MedicationLoad extends Mapper<LongWritable, Text, Text, IntWritable> {
        enum AgeGroup {
            CHILD, ADULT, SENIOR;
            static AgeGroup fromAge(int age) {
                return age < 18 ? CHILD : age < 65 ? ADULT : SENIOR;
            }
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) return;
            var f = StringUtils.splitPreserveAllTokens(value.toString(), ',');
            context.write(new Text(AgeGroup.fromAge(Integer.parseInt(f[7])).name()), new IntWritable(StringUtils.split(f[11], '|').length));
        }
    }

    public static class MedicationLoadReducer extends Reducer<Text, IntWritable, Text, FloatWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int drugs = 0, visits = 0;
            for (var v : values) {
                drugs += v.get();
                visits++;
            }
            context.write(key, new FloatWritable((float) drugs / visits));
        }
    }

    /** Encounters that stay over 1.9 times the mean of their diagnosis. */
    @Report(needs = "diagnosis,encounter_id,stay_days", reducer = AboveMeanStaysReducer.class, splits = false)
    public static class AboveMeanStays extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        public void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            List<String> f = Arrays.stream(value.toString().split(",")).map(String::trim).toList();
            if (key.get() == 0 || f.get(10).isEmpty()) return;
            context.write(new Text(f.get(6)), new Text(f.get(1) + " " + f.get(10)));
        }
    }

    public static class AboveMeanStaysReducer extends Reducer<Text, Text, Text, Text> {
        record Stay(String encounter, int days) {
        }
        @Override
        public void reduce(Text key, Iterable<Text> values, Context context) throws IOException, InterruptedException {
            var stays = new ArrayList<Stay>();
            for (var v : values) {
                var p = v.toString().split(" ");
                stays.add(new Stay(p[0], Integer.parseInt(p[1])));
            }
            double mean = stays.stream().mapToInt(Stay::days).average().orElse(0);
            for (var stay : stays) if (stay.days() > 1.9 * mean) context.write(key, new Text(stay.encounter()));
        }
    }

    /** Highest age per diagnosis. */
    @Report(needs = "diagnosis,age", reducer = OldestByDiagnosisReducer.class, splits = true, combines = true, settings = {"column.key=6", "column.value=7"})
    public static class OldestByDiagnosis extends Mapper<LongWritable, Text, Text, IntWritable> {
        private int keyColumn, valueColumn;
        @Override
        protected void setup(Context context) {
            keyColumn = context.getConfiguration().getInt("column.key", 0);
            valueColumn = context.getConfiguration().getInt("column.value", 1);
        }
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            var f = value.toString().split(",");
            try {
                context.write(new Text(f[keyColumn].toUpperCase(Locale.ROOT)), new IntWritable(Integer.parseInt(f[valueColumn])));
            } catch (NumberFormatException e) {
                System.err.printf("Invalid value at offset %d: %s%n", key.get(), e.getMessage());
            }
        }
    }

    public static class OldestByDiagnosisReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context) throws IOException, InterruptedException {
            int oldest = 0;
            for (var v : values) oldest = Math.max(oldest, v.get());
            context.write(key, new IntWritable(oldest));
        }
    }
}
