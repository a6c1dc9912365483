package dev.cordon.coordinator.schedule;

import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.transport.Transport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.counters.LimitExceededException;

/** The limits on one job that protect the coordinators and the clients. */
final class JobLimits {
    /** The scheduler keeps the result of each reduce task in memory. */
    static final int MAX_REDUCE_COUNT = 100_000;

    /** A job's code crosses the link in one message, and one over the limit would detach the group each time. */
    static final int MAX_UNTRUSTED_CODE_BYTES = Transport.MAX_UNTRUSTED_MESSAGE_BYTES / 2;

    private JobLimits() {}

    static Optional<String> checkReduceCount(int count) {
        return count >= 0 && count <= MAX_REDUCE_COUNT
                ? Optional.empty()
                : Optional.of("mapreduce.job.reduces is " + count + ", expected 0 to " + MAX_REDUCE_COUNT);
    }

    /** Applies Hadoop's limits to the sum of all tasks' counters, and returns Hadoop's message. */
    static Optional<String> checkCounters(List<CounterValue> counters) {
        List<String> groups = counters.stream()
                .map(CounterValue::getGroup)
                .filter(group -> !group.equals(TaskCounter.class.getName()))
                .toList();
        int groupCount = Set.copyOf(groups).size();
        String prefix = LimitExceededException.class.getName() + ": Too many ";
        if (groups.size() > MRJobConfig.COUNTERS_MAX_DEFAULT) {
            return Optional.of(prefix + "counters: " + groups.size() + " max=" + MRJobConfig.COUNTERS_MAX_DEFAULT);
        }
        return groupCount > MRJobConfig.COUNTER_GROUPS_MAX_DEFAULT
                ? Optional.of(
                        prefix + "counter groups: " + groupCount + " max=" + MRJobConfig.COUNTER_GROUPS_MAX_DEFAULT)
                : Optional.empty();
    }
}
