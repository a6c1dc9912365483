package org.lanford.research;

import java.io.IOException;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Living patients on report.date by age band, sex and group.by, with the Medicaid or self-pay proportion. */
public final class PopulationDemographics {
    private PopulationDemographics() {}

    public static final class PatientMapper extends RowMapper<Text, Sums> {
        private static final Set<String> PAYERS = Set.of("Medicaid", "Self-pay");
        private String groupColumn;
        private LocalDate reportDate;

        public PatientMapper() {
            super(Table.PATIENTS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            groupColumn = configuration.get("group.by", "race");
            reportDate = LocalDate.parse(configuration.get("report.date"));
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            LocalDate birthDate = row.getDate("birth_date");
            if (birthDate.isAfter(reportDate)
                    || (!row.getText("death_date").isEmpty()
                            && !row.getDate("death_date").isAfter(reportDate))) {
                return;
            }
            String band = Reports.classifyAge(ChronoUnit.YEARS.between(birthDate, reportDate));
            context.write(
                    new Text(String.join("\t", row.getText(groupColumn), band, row.getText("sex"))),
                    Sums.of(1, PAYERS.contains(row.getText("payer")) ? 1 : 0));
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "patients output_directory");
        Job job =
                Reports.createJob(configuration, PopulationDemographics.class, RateReducer.class, Sums.class, paths[1]);
        Reports.setInput(job, paths[0], PatientMapper.class);
        job.setCombinerClass(SumsCombiner.class);
        Reports.runJob(job);
    }
}
