package dev.cordon.cli.web;

import dev.cordon.local.ClusterHealth;
import dev.cordon.protocol.job.ClusterLoad;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.LinkUsage;
import dev.cordon.protocol.pool.PoolStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pools' and the link's load over the last hour. Not thread-safe. */
final class LoadHistory {
    static final Duration RETENTION = Duration.ofHours(1);
    /** Results cross in bursts, and gateways report their counts with a delay, so a shorter mean is noise. */
    private static final Duration MEAN_WINDOW = Duration.ofSeconds(20);

    private static final Duration MIN_MEAN_WINDOW = Duration.ofSeconds(4);

    /**
     * Means over the window before {@code time}. The shares of busy threads and of congested time are from 0 to 1.
     *
     * @param followsGap the load between the previous sample and this one is unknown
     */
    record Sample(
            Instant time,
            boolean followsGap,
            double trustedShare,
            double untrustedShare,
            double congestedShare,
            double bitsPerSecondOut,
            double bitsPerSecondIn) {}

    private record Reading(Instant time, ClusterLoad load, Map<String, LinkUsage> usageByGateway) {}

    private final Deque<Reading> window = new ArrayDeque<>();
    private final Deque<Sample> samples = new ArrayDeque<>();
    /** A new leader does not know the totals of a gateway that is down. */
    private final Map<String, LinkUsage> lastUsageByGateway = new HashMap<>();

    private boolean hasGap = true;

    void addSnapshot(ClusterSnapshot snapshot) {
        ClusterSnapshot.LeaderView view = snapshot.view();
        samples.removeIf(sample -> sample.time().isBefore(snapshot.time().minus(RETENTION)));
        window.removeIf(reading ->
                view == null || reading.time().isBefore(snapshot.time().minus(MEAN_WINDOW)));
        hasGap |= window.isEmpty();
        if (view == null) {
            return;
        }
        lastUsageByGateway.putAll(view.pool().getUsageByGatewayMap());
        window.add(new Reading(snapshot.time(), view.getLoad(), view.pool().getUsageByGatewayMap()));
        Duration elapsed = Duration.between(window.getFirst().time(), snapshot.time());
        if (elapsed.compareTo(MIN_MEAN_WINDOW) >= 0) {
            double seconds = elapsed.toMillis() / 1e3;
            samples.add(new Sample(
                    snapshot.time(),
                    hasGap,
                    computeMean(load -> (double) load.getBusyTrustedThreads() / Math.max(1, load.getTrustedThreads())),
                    computeMean(
                            load -> (double) load.getBusyUntrustedThreads() / Math.max(1, load.getUntrustedThreads())),
                    computeMean(load -> load.getLinkCongested() ? 1 : 0),
                    Byte.SIZE * countWindowBytes(LinkBytes::getToUntrusted) / seconds,
                    Byte.SIZE * countWindowBytes(LinkBytes::getToTrusted) / seconds));
            hasGap = false;
        }
    }

    List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    /** The sum of each gateway's last known totals, or null if those of one of {@code gatewayIds} were never known. */
    @Nullable
    LinkBytes sumLinkBytes(List<String> gatewayIds) {
        if (!lastUsageByGateway.keySet().containsAll(gatewayIds)) {
            return null;
        }
        return ClusterHealth.sumLinkBytes(
                PoolStatus.newBuilder().putAllUsageByGateway(lastUsageByGateway).build());
    }

    private double computeMean(ToDoubleFunction<ClusterLoad> getValue) {
        return window.stream()
                .map(Reading::load)
                .mapToDouble(getValue)
                .average()
                .orElseThrow();
    }

    /** A gateway that reports at only one end of the window is left out, since its total is not an increase. */
    private long countWindowBytes(ToLongFunction<LinkBytes> getBytes) {
        Map<String, LinkUsage> first = window.getFirst().usageByGateway();
        return window.getLast().usageByGateway().entrySet().stream()
                .mapToLong(last -> Math.max(
                        0,
                        sumUsage(last.getValue(), getBytes)
                                - sumUsage(first.getOrDefault(last.getKey(), last.getValue()), getBytes)))
                .sum();
    }

    private static long sumUsage(LinkUsage usage, ToLongFunction<LinkBytes> getBytes) {
        return Stream.of(usage.getJobs(), usage.getUploads(), usage.getControl())
                .mapToLong(getBytes)
                .sum();
    }
}
