package org.lanford.research;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;

/** Map-only line list of encounters whose primary diagnosis matches case.codes. */
public final class CaseLineList {
    private CaseLineList() {}

    public static final class CaseMapper extends RowMapper<Text, Text> {
        private static final List<String> COLUMNS = List.of(
                "patient_id",
                "facility_id",
                "admit_time",
                "encounter_type",
                "age_years",
                "primary_diagnosis_code",
                "disposition");
        private Pattern codes;
        private Window window;

        public CaseMapper() {
            super(Table.ENCOUNTERS);
        }

        @Override
        protected void setup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            codes = Pattern.compile(configuration.get("case.codes", "[AB]"));
            window = Window.readSettings(configuration);
        }

        @Override
        protected void mapRow(Row row, Context context) throws IOException, InterruptedException {
            if (codes.matcher(row.getText("primary_diagnosis_code")).lookingAt()
                    && window.containsDate(row, "admit_time")) {
                context.write(
                        new Text(row.getText("encounter_id")),
                        new Text(COLUMNS.stream().map(row::getText).collect(Collectors.joining("\t"))));
            }
        }
    }

    public static void main(String[] args) throws Exception {
        Configuration configuration = new Configuration();
        Path[] paths = Reports.parsePaths(configuration, args, "encounters output_directory");
        Job job = Reports.createJob(configuration, CaseLineList.class, null, Text.class, paths[1]);
        Reports.setInput(job, paths[0], CaseMapper.class);
        Reports.runJob(job);
    }
}
