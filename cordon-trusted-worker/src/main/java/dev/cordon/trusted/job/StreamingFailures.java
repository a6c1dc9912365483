package dev.cordon.trusted.job;

import dev.cordon.trusted.TaskException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.mapred.JobConf;

/** Lets a task run again whose Streaming program a signal has ended. Any other failure would recur, and repeat the program's effects. */
final class StreamingFailures {
    /** The text of Hadoop's exception. */
    private static final Pattern EXIT_STATUS =
            Pattern.compile("PipeMapRed\\.waitOutputThreads\\(\\): subprocess failed with code (\\d{1,3})\\b");

    /** The JDK and a shell both report 128 plus the signal's number. */
    private static final int MIN_SIGNAL_STATUS = 128 + 1;

    private static final int MAX_SIGNAL_STATUS = 128 + 64;

    private StreamingFailures() {}

    static TaskException addAttemptLimit(TaskException error, JobConf configuration, boolean isMap) {
        Matcher exit = EXIT_STATUS.matcher(error.getFailure().getMessage());
        int status = exit.find() ? Integer.parseInt(exit.group(1)) : 0;
        return status < MIN_SIGNAL_STATUS || status > MAX_SIGNAL_STATUS
                ? error
                : new TaskException(error.getFailure().toBuilder()
                        .setMaxAttemptCount(
                                isMap ? configuration.getMaxMapAttempts() : configuration.getMaxReduceAttempts())
                        .build());
    }
}
