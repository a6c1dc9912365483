package dev.cordon.runtime.input;

import dev.cordon.runtime.hadoop.entry.OutputStandIn;
import dev.cordon.runtime.record.ReadPlan;
import java.util.Map;

/** The stand-ins of Avro, ORC and Parquet. A variant of a job's code that has them can never decide the job's outcome. */
public final class RecordStandIns {
    private RecordStandIns() {}

    /** Whether the mappers of blocks of a job with {@code settings} have stand-ins, even when they are not rewritten. */
    public static boolean areUsed(Iterable<Map.Entry<String, String>> settings) {
        for (Map.Entry<String, String> setting : settings) {
            if (setting.getKey().startsWith(ReadPlan.SETTING_PREFIX)
                    || setting.getKey().startsWith(OutputStandIn.SETTING_PREFIX)) {
                return true;
            }
        }
        return false;
    }
}
