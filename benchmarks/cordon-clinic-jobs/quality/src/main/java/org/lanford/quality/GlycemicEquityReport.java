package org.lanford.quality;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVRecord;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.ToolRunner;

/** Control of each tested patient's latest A1C, stratified by quality.stratum (payer, race or language). */
public class GlycemicEquityReport extends QualityTool {
    public GlycemicEquityReport() {
        super("LAB_RESULTS PATIENTS OUTPUT_DIRECTORY");
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new GlycemicEquityReport(), args));
    }

    @Override
    protected boolean runReport(String[] args, Path output) throws Exception {
        Job job = createJob(ClinicalEvent.class, output);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, A1cMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[1]), TextInputFormat.class, PatientMapper.class);
        job.setReducerClass(JoinReducer.class);
        return runWithRollup(job, output, "patients", "below_7", "below_8", "above_9");
    }

    public static class A1cMapper extends LabResultMapper<ClinicalEvent> {
        @Override
        protected void processRecord(LabResult result, Context context) throws IOException, InterruptedException {
            if ("A1C".equals(result.testCode()) && result.isVerified() && result.isNumeric()) {
                context.write(
                        new Text(result.patientId()),
                        new ClinicalEvent(
                                result.collectedAt(), "A1C", "", Math.round(Double.parseDouble(result.value()) * 100)));
            }
        }
    }

    public static class PatientMapper extends Mapper<LongWritable, Text, Text, ClinicalEvent> {
        private static final Map<String, Integer> COLUMNS = Map.of("race", 5, "language", 6, "payer", 14);
        private int columnIndex;

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            super.setup(context);
            columnIndex = COLUMNS.get(context.getConfiguration().get("quality.stratum", "payer"));
        }

        @Override
        protected void map(LongWritable offset, Text value, Context context) throws IOException, InterruptedException {
            String line = value.toString();
            if (line.startsWith("patient_id,")) {
                return;
            }
            CSVRecord row;
            try {
                row = Fields.parseLine(line, 17);
            } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
                context.getCounter(RowCounter.MALFORMED).increment(1);
                return;
            }
            String stratum = row.get(columnIndex).isEmpty() ? "Unknown" : row.get(columnIndex);
            context.write(
                    new Text(row.get(0)), new ClinicalEvent(LocalDate.EPOCH.atStartOfDay(), "PATIENT", stratum, 0));
        }
    }

    public static class JoinReducer extends Reducer<Text, ClinicalEvent, Text, Tally> {
        @Override
        protected void reduce(Text key, Iterable<ClinicalEvent> values, Context context)
                throws IOException, InterruptedException {
            List<ClinicalEvent> events = ClinicalEvent.sortEvents(values);
            ClinicalEvent patient = events.get(0);
            ClinicalEvent latest = events.get(events.size() - 1);
            if (!"PATIENT".equals(patient.getKind())) {
                context.getCounter(RowCounter.UNMATCHED).increment(1);
            } else if ("A1C".equals(latest.getKind())) {
                long a1c = latest.getAmount();
                context.write(new Text(patient.getGroup()), Tally.fromFlags(a1c < 700, a1c < 800, a1c > 900));
            }
        }
    }
}
