package dev.cordon.bench.chaos;

import static java.util.Objects.requireNonNull;

import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.local.ClusterHealth;
import dev.cordon.local.LocalCluster;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies faults to a local cluster, and undoes them. A node's disk is the subdirectories of its directory. */
final class FaultInjector {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration EXIT_DELAY = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final LocalCluster cluster;
    private final Transport transport;
    private final Path oldDisks;

    FaultInjector(LocalCluster cluster, Transport transport, Path oldDisks) {
        this.cluster = cluster;
        this.transport = transport;
        this.oldDisks = oldDisks;
    }

    /** Gives each node its first old disk. Each later kill of the node saves a newer one. */
    void saveAllDisks() throws IOException, InterruptedException {
        List<String> nodeIds =
                cluster.getConfig().members().stream().map(Member::id).toList();
        for (String nodeId : nodeIds) {
            sendSignal("-STOP", List.of(nodeId));
            try {
                copyDisk(cluster.getNodeDirectory(nodeId), oldDisks.resolve(nodeId));
            } finally {
                sendSignal("-CONT", List.of(nodeId));
            }
        }
    }

    void injectFault(Fault fault, History history) throws IOException, InterruptedException {
        Thread.sleep(fault.delayMillis());
        List<String> nodeIds = selectNodes(fault);
        long startMillis = history.getMillis();
        switch (fault.action()) {
            case KILL, OLD_DISK, EMPTY_DISK -> {
                killNodes(nodeIds, fault.action(), history);
                Thread.sleep(fault.durationMillis());
                startNodes(nodeIds);
            }
            case PAUSE -> {
                sendSignal("-STOP", nodeIds);
                Thread.sleep(fault.durationMillis());
                sendSignal("-CONT", nodeIds);
            }
            case FULL_DISK -> fillDisks(nodeIds, fault.durationMillis());
            case CUT, CUT_TO_UNTRUSTED, CUT_TO_TRUSTED -> cutLink(fault);
        }
        Fault.Domain domain = fault.target().getDomain();
        // Two copies survive the loss of one disk, so the next loss waits for the recovery from this one.
        if (fault.action().losesDisk() && domain != Fault.Domain.UNTRUSTED_WORKERS) {
            waitUntil("the recovery of " + nodeIds, health -> areRecovered(health, nodeIds));
        }
        history.addEvent(new Event.FaultInjected(history.endInterval(startMillis), fault, nodeIds));
    }

    /** Leaves the nodes down. */
    void killTarget(Fault.Target target, History history) throws IOException, InterruptedException {
        Fault fault = new Fault(target, Fault.Action.KILL, 0, 0, 0);
        List<String> nodeIds = selectNodes(fault);
        long startMillis = history.getMillis();
        killNodes(nodeIds, fault.action(), history);
        history.addEvent(new Event.FaultInjected(history.endInterval(startMillis), fault, nodeIds));
    }

    List<String> selectNodes(Fault.Target target) throws IOException, InterruptedException {
        return selectNodes(new Fault(target, Fault.Action.KILL, 0, 0, 0));
    }

    void killProcesses(List<String> nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            getProcess(nodeId).destroyForcibly();
        }
        for (String nodeId : nodeIds) {
            cluster.killNode(nodeId);
        }
    }

    /** Waits for every node and every upload. */
    PoolStatus waitForRecovery() throws IOException, InterruptedException {
        List<String> nodeIds =
                cluster.getConfig().members().stream().map(Member::id).toList();
        return requireNonNull(waitUntil(
                        "every node and upload",
                        health -> areRecovered(health, nodeIds)
                                && requireNonNull(health.poolStatus()).getBlocksPendingUpload() == 0)
                .poolStatus());
    }

    /** Returns the first health that meets {@code condition} while there is a leader. */
    private ClusterHealth waitUntil(String description, Predicate<ClusterHealth> condition)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            ClusterHealth health = ClusterHealth.probe(transport);
            if (health.poolStatus() != null && condition.test(health)) {
                return health;
            }
            if (System.nanoTime() > deadlineNanos) {
                throw new IOException(
                        "Waited " + RECOVERY_TIMEOUT.toSeconds() + " s for " + description + ": " + health);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Whether each node is up, and lacks no block. */
    private boolean areRecovered(ClusterHealth health, List<String> nodeIds) {
        return nodeIds.stream()
                .allMatch(nodeId -> cluster.findProcess(nodeId).isPresent()
                        && health.getState(nodeId) == NodeState.NODE_STATE_UP
                        && health.trustedWorkers()
                                        .getOrDefault(nodeId, WorkerStatus.getDefaultInstance())
                                        .getMissingBlockCount()
                                == 0);
    }

    List<String> listNodes(Role role) {
        return cluster.getConfig().getMembers(role).stream().map(Member::id).toList();
    }

    private List<String> selectNodes(Fault fault) throws IOException, InterruptedException {
        List<String> nodeIds = switch (fault.target().getDomain()) {
            case COORDINATORS -> listNodes(Role.COORDINATOR);
            case TRUSTED_WORKERS -> listNodes(Role.TRUSTED_WORKER);
            case GATEWAYS -> listNodes(Role.GATEWAY);
            case UNTRUSTED_WORKERS -> listNodes(Role.UNTRUSTED_WORKER);
            case LINK -> List.of(LocalCluster.LINK_ID);
        };
        return switch (fault.target()) {
            case COORDINATOR_LEADER ->
                List.of(String.valueOf(waitUntil("a leader", _ -> true).leaderId()));
            case COORDINATOR, TRUSTED_WORKER, GATEWAY, UNTRUSTED_WORKER ->
                List.of(nodeIds.get(fault.nodeIndex() % nodeIds.size()));
            case ACTIVE_GATEWAY ->
                List.of(requireNonNull(waitUntil("a leader", _ -> true).poolStatus())
                        .getWorkers(0)
                        .getGatewayId());
            case UNTRUSTED_TENTH -> nodeIds.reversed().subList(0, Math.ceilDiv(nodeIds.size(), 10));
            case ALL_COORDINATORS, ALL_TRUSTED_WORKERS, ALL_GATEWAYS, UNTRUSTED_POOL, LINK -> nodeIds;
        };
    }

    private void cutLink(Fault fault) throws InterruptedException {
        switch (fault.action()) {
            case CUT_TO_UNTRUSTED -> cluster.getLink().cutDirection(LinkState.Direction.TO_UNTRUSTED);
            case CUT_TO_TRUSTED -> cluster.getLink().cutDirection(LinkState.Direction.TO_TRUSTED);
            default -> cluster.getLink().setDown(true);
        }
        Thread.sleep(fault.durationMillis());
        cluster.getLink().setDown(false);
    }

    private void startNodes(List<String> nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            cluster.startNode(nodeId);
        }
    }

    private void killNodes(List<String> nodeIds, Fault.Action action, History history) throws IOException {
        killProcesses(nodeIds);
        for (String nodeId : nodeIds) {
            Path directory = cluster.getNodeDirectory(nodeId);
            if (listNodes(Role.UNTRUSTED_WORKER).contains(nodeId)) {
                history.addEvent(CanarySearch.inspectNode(nodeId, directory, true));
            }
            switch (action) {
                case OLD_DISK -> copyDisk(oldDisks.resolve(nodeId), directory);
                case EMPTY_DISK -> eraseDisk(directory);
                default -> copyDisk(directory, oldDisks.resolve(nodeId));
            }
        }
    }

    private ProcessHandle getProcess(String nodeId) throws IOException {
        return cluster.findProcess(nodeId)
                .orElseThrow(() -> new IOException("Node " + nodeId
                        + " exited without an injected fault; see its log and run/" + nodeId + ".exits"));
    }

    private void sendSignal(String signal, List<String> nodeIds) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "kill", signal));
        for (String nodeId : nodeIds) {
            command.add(Long.toString(getProcess(nodeId).pid()));
        }
        runCommand(command);
    }

    /** Under a limit of zero, every write to a file fails. That is harsher than a full disk, which allows overwrites. */
    private void limitFileSize(String limit, String nodeId) throws IOException, InterruptedException {
        runCommand(List.of("prlimit", "--pid=" + getProcess(nodeId).pid(), "--fsize=" + limit + ":"));
    }

    /**
     * A coordinator exits when it cannot write its log, and so does any node that cannot finish its start. Those are
     * started again, as systemd would. Every other node must survive.
     */
    private void fillDisks(List<String> nodeIds, long durationMillis) throws IOException, InterruptedException {
        List<String> mayExitIds = nodeIds.stream()
                .filter(id -> listNodes(Role.COORDINATOR).contains(id) || !cluster.isReady(id))
                .toList();
        for (String nodeId : nodeIds) {
            limitFileSize("0", nodeId);
        }
        Thread.sleep(durationMillis);
        for (String nodeId : nodeIds) {
            try {
                limitFileSize("unlimited", nodeId);
                Thread.sleep(mayExitIds.contains(nodeId) ? EXIT_DELAY : Duration.ZERO);
                getProcess(nodeId);
            } catch (IOException exited) {
                if (!mayExitIds.contains(nodeId)) {
                    throw exited;
                }
                cluster.killNode(nodeId);
                cluster.startNode(nodeId);
            }
        }
    }

    private static void runCommand(List<String> command) throws IOException, InterruptedException {
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException("The command failed: " + command);
        }
    }

    private static void copyDisk(Path source, Path target) throws IOException {
        eraseDisk(Files.createDirectories(target));
        for (Path subdirectory : listSubdirectories(source)) {
            try (Stream<Path> paths = Files.walk(subdirectory)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, target.resolve(source.relativize(path)));
                }
            }
        }
    }

    private static void eraseDisk(Path directory) throws IOException {
        for (Path subdirectory : listSubdirectories(directory)) {
            NightWorkspace.deleteTree(subdirectory);
        }
    }

    private static List<Path> listSubdirectories(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isDirectory).toList();
        }
    }
}
