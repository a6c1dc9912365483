package dev.cordon.client.submit;

import dev.cordon.protocol.job.Placement;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.UUID;

/**
 * What applies to every job of one command.
 *
 * @param runId empty outside a batch
 * @param jobTimeout zero for none
 * @param replacesOutput an existing output directory is replaced atomically when the job commits
 * @param deadlineMillis when the run should have finished, since the epoch; zero for none
 * @param allowsReuse jobs may read and write cached map results
 */
public record RunOptions(
        Mode mode,
        Placement placement,
        String runId,
        Duration jobTimeout,
        boolean replacesOutput,
        long deadlineMillis,
        boolean allowsReuse)
        implements Serializable {
    /** Holds a directory for each run, with the records of its drivers' calls. */
    public static final String RUNS_DIRECTORY = "/.cordon/runs";

    /** What a submission does. */
    public enum Mode {
        RUN,
        /** A stage that already succeeded in the run returns its earlier result. */
        RESUME,
        /** The driver's first job is planned, the driver then ends, and none of its writes take effect. */
        EXPLAIN
    }

    public static String createRunId() {
        return DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss-")
                        .withZone(ZoneOffset.UTC)
                        .format(Instant.now())
                + UUID.randomUUID().toString().substring(0, 8);
    }

    /** Checks only the form, because the catalog forgets old runs. */
    public static void checkRunId(String runId) {
        if (!runId.matches("[A-Za-z0-9][\\w.-]{0,127}")) {
            throw new IllegalArgumentException(
                    "'" + runId
                            + "' is not a run ID, which has up to 128 letters, digits, '.', '_' and '-', and starts with a letter or a digit");
        }
    }

    /** Whether an existing output directory is left for the coordinator to judge. */
    boolean allowsExistingOutput() {
        return mode != Mode.RUN || replacesOutput;
    }
}
