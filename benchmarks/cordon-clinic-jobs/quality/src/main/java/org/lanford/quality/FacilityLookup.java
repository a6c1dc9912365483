package org.lanford.quality;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Reads the facilities file named by quality.facilities.path. */
public final class FacilityLookup {
    private FacilityLookup() {}

    public static Map<String, String> loadColumn(Configuration conf, String column) throws IOException {
        Path path = new Path(conf.get("quality.facilities.path"));
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setHeader()
                .setSkipHeaderRecord(true)
                .get();
        Map<String, String> values = new HashMap<>();
        try (CSVParser parser = CSVParser.parse(path.getFileSystem(conf).open(path), StandardCharsets.UTF_8, format)) {
            for (CSVRecord row : parser) {
                values.put(row.get("facility_id"), row.get(column));
            }
        }
        return values;
    }
}
