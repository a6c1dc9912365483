package dev.cordon.cli.web;

import com.google.common.collect.Maps;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Samples a cluster for the pages and the metrics. Thread-safe. */
public final class ClusterMonitor {
    /** A new leader takes every node for down, and every run for interrupted, until it has heard from them. */
    private static final Duration NEW_LEADER_DELAY = Duration.ofSeconds(10);
    /** A sample blocks while it searches for a leader. */
    private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(12);

    private final ZoneId zone;
    private final LongSupplier linkRateSource;
    private final InstantSource clock;
    private final LoadHistory load = new LoadHistory();
    private @Nullable ClusterSnapshot snapshot;
    private List<String> gatewayIds = List.of();
    private Instant leaderChangeTime = Instant.MIN;

    /**
     * Everything that one response shows.
     *
     * @param linkBitsPerSecond the link's configured rate, or zero when it is unknown or unlimited
     */
    record Status(
            ClusterSnapshot snapshot,
            List<LoadHistory.Sample> samples,
            @Nullable LinkBytes linkBytes,
            long linkBitsPerSecond,
            ZoneId zone) {}

    /** {@code linkRateSource} gives the link's rate in bits per second, or zero. */
    public ClusterMonitor(ZoneId zone, LongSupplier linkRateSource, InstantSource clock) {
        this.zone = zone;
        this.linkRateSource = linkRateSource;
        this.clock = clock;
    }

    /** Call once before the first request, and then periodically. */
    public void sampleCluster(Transport transport) throws IOException {
        setGatewayIds(transport.getConfig().getMembers(Role.GATEWAY).stream()
                .map(Member::id)
                .toList());
        addSnapshot(ClusterSnapshot.fetchSnapshot(transport));
    }

    synchronized void setGatewayIds(List<String> ids) {
        gatewayIds = ids;
    }

    synchronized void addSnapshot(ClusterSnapshot next) {
        if (snapshot != null && !Objects.equals(snapshot.leaderId(), next.leaderId())) {
            leaderChangeTime = next.time();
        }
        boolean isLeaderNew = next.view() != null && next.time().isBefore(leaderChangeTime.plus(NEW_LEADER_DELAY));
        snapshot = isLeaderNew ? next.withoutView() : next;
        load.addSnapshot(snapshot);
    }

    synchronized Status getStatus() {
        ClusterSnapshot last = Objects.requireNonNull(snapshot);
        if (clock.instant().isAfter(last.time().plus(MAX_SNAPSHOT_AGE))) {
            last = new ClusterSnapshot(
                    last.time(),
                    null,
                    new TreeMap<>(Maps.transformValues(last.statesByNode(), _ -> ClusterSnapshot.UNKNOWN)),
                    null);
        }
        return new Status(last, load.listSamples(), load.sumLinkBytes(gatewayIds), linkRateSource.getAsLong(), zone);
    }
}
