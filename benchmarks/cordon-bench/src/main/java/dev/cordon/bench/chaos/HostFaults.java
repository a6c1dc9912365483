package dev.cordon.bench.chaos;

import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives each node a network, a wall clock and a record of its syncs that a fault can act on. */
final class HostFaults implements Closeable {
    private static final List<Duration> CLOCK_STEPS =
            List.of(Duration.ofMinutes(20), Duration.ofDays(1), Duration.ofDays(400));

    private final LocalCluster cluster;
    private final TrustedNetwork network;
    private final Path agentJar;
    private final @Nullable WallClocks clocks;

    /** @param faketimeLibrary null when no clock is stepped */
    HostFaults(LocalCluster cluster, Path directory, @Nullable Path faketimeLibrary) throws IOException {
        this.cluster = cluster;
        network = new TrustedNetwork(cluster);
        agentJar = ClassJars.writeJar(
                directory,
                SyncAgent.class,
                Map.of("Premain-Class", SyncAgent.class.getName(), "Can-Retransform-Classes", "true"));
        List<String> nodeIds =
                cluster.getConfig().members().stream().map(Member::id).toList();
        clocks = faketimeLibrary == null ? null : new WallClocks(faketimeLibrary, directory.resolve("clocks"), nodeIds);
    }

    void configureProcess(String nodeId, ProcessBuilder process) {
        network.configureProcess(nodeId, process);
        if (clocks != null) {
            clocks.configureProcess(nodeId, process);
        }
        // The command ends with the main class and the node's directory.
        process.command().add(process.command().size() - 2, "-javaagent:" + agentJar);
    }

    void stepClocks(Fault fault, List<String> nodeIds) throws IOException, InterruptedException {
        WallClocks steppedClocks = Objects.requireNonNull(clocks, "A clock step needs libfaketime");
        Random random = new Random(fault.nodeIndex());
        Duration step = CLOCK_STEPS.get(random.nextInt(CLOCK_STEPS.size()));
        for (String nodeId : nodeIds) {
            steppedClocks.setOffset(nodeId, random.nextBoolean() ? step : step.negated());
        }
        Thread.sleep(fault.durationMillis());
        for (String nodeId : nodeIds) {
            steppedClocks.setOffset(nodeId, Duration.ZERO);
        }
    }

    void partitionNode(Fault fault, String nodeId) throws InterruptedException {
        Random random = new Random(fault.nodeIndex());
        Set<TrustedNetwork.Direction> directions = new HashSet<>();
        for (String peerId : network.listNodeIds()) {
            boolean isCut = fault.action() == Fault.Action.CUT_FROM_WORKERS
                    ? cluster.getConfig().getMember(peerId).role() == Role.TRUSTED_WORKER
                    : random.nextBoolean();
            // One cut in four leaves each direction open.
            int shape = random.nextInt(4);
            if (isCut && shape != 0) {
                directions.add(new TrustedNetwork.Direction(nodeId, peerId));
            }
            if (isCut && shape != 1) {
                directions.add(new TrustedNetwork.Direction(peerId, nodeId));
            }
        }
        network.setCut(directions);
        Thread.sleep(fault.durationMillis());
        network.setCut(Set.of());
    }

    @Override
    public void close() throws IOException {
        network.close();
    }
}
