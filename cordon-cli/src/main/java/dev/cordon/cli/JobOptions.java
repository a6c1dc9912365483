package dev.cordon.cli;

import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.job.Placement;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code jar} and {@code batch} share. */
final class JobOptions {
    /** The values of {@code --placement}. */
    enum Mode {
        AUTO(Placement.PLACEMENT_AUTO),
        TRUSTED(Placement.PLACEMENT_TRUSTED),
        UNTRUSTED(Placement.PLACEMENT_UNTRUSTED);

        final Placement placement;

        Mode(Placement placement) {
            this.placement = placement;
        }
    }

    @Option(
            names = "--placement",
            paramLabel = "MODE",
            description = "auto (default: fastest), trusted (trusted pool only), or untrusted (all that may leave).")
    Mode mode = Mode.AUTO;

    @Option(names = "--reference", description = "Runs on the single-machine reference, with local paths.")
    boolean isReference;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Fails a cluster job that runs for longer.")
    int timeoutSeconds;

    @Option(names = "--replace-output", description = "Replaces an existing cluster output directory at the commit.")
    boolean replacesOutput;

    @Option(names = "--no-reuse", description = "Neither reads nor writes cached map results.")
    boolean disablesReuse;

    @Option(
            names = "--deadline",
            paramLabel = "TIME",
            description =
                    "When the run should have finished: the next local HH:MM, or a date and time such as 2027-01-31T06:00Z. It is reported, and stops nothing.")
    @Nullable
    String deadline;

    /** A deadline without a date is the next such time after {@code start}. */
    RunOptions createRunOptions(RunOptions.Mode runMode, String runId, Instant start) {
        if (timeoutSeconds < 0) {
            throw new IllegalArgumentException("--timeout is " + timeoutSeconds + ", but must not be negative");
        }
        return new RunOptions(
                runMode,
                mode.placement,
                runId,
                Duration.ofSeconds(timeoutSeconds),
                replacesOutput,
                deadline == null
                        ? 0
                        : Deadlines.parse(deadline, start.atZone(ZoneId.systemDefault()))
                                .toEpochMilli(),
                !disablesReuse);
    }
}
