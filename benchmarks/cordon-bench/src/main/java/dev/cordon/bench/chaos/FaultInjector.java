package dev.cordon.bench.chaos;

import static java.util.Objects.requireNonNull;

import dev.cordon.local.ClusterHealth;
import dev.cordon.local.LocalCluster;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies faults to a local cluster, and undoes them. */
final class FaultInjector {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration EXIT_DELAY = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    interface Step {
        void run(List<String> nodeIds) throws IOException, InterruptedException;
    }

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
                NodeDisks.copyDisk(cluster.getNodeDirectory(nodeId), oldDisks.resolve(nodeId));
            } finally {
                sendSignal("-CONT", List.of(nodeId));
            }
        }
    }

    /** @param outsideAction applies and undoes a fault of the network, of clocks or of a job, given its nodes */
    void injectFault(Fault fault, History history, Step outsideAction) throws IOException, InterruptedException {
        Thread.sleep(fault.delayMillis());
        List<String> nodeIds = selectNodes(fault);
        long startMillis = history.getMillis();
        switch (fault.action()) {
            case KILL, OLD_DISK, EMPTY_DISK, POWER_LOSS, TORN_LOG -> {
                killNodes(nodeIds, fault, history);
                Thread.sleep(fault.durationMillis());
                startNodes(nodeIds);
            }
            case PAUSE -> {
                sendSignal("-STOP", nodeIds);
                Thread.sleep(fault.durationMillis());
                sendSignal("-CONT", nodeIds);
            }
            case FULL_DISK -> fillDisks(nodeIds, _ -> Thread.sleep(fault.durationMillis()));
            case FULL_DISK_IN_ELECTION -> fillDiskInElection(nodeIds.getFirst(), fault.durationMillis());
            case LONG_OUTAGE -> restartCoordinatorWithout(nodeIds.getFirst());
            case CUT, CUT_TO_UNTRUSTED, CUT_TO_TRUSTED -> cutLink(fault);
            case PARTITION,
                    CUT_FROM_WORKERS,
                    CLOCK_STEP,
                    JOB_EXITS,
                    JOB_LOOPS,
                    JOB_EXHAUSTS_MEMORY,
                    JOB_CHANGES_DEFAULTS -> outsideAction.run(nodeIds);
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
        killNodes(nodeIds, fault, history);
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
            case TRUSTED_NETWORK, CLOCKS, JOBS -> List.of();
        };
        return switch (fault.target()) {
            case COORDINATOR_LEADER, SILENT_LEADER ->
                List.of(String.valueOf(waitUntil("a leader", _ -> true).leaderId()));
            case COORDINATOR, TRUSTED_WORKER, GATEWAY, UNTRUSTED_WORKER ->
                List.of(nodeIds.get(fault.nodeIndex() % nodeIds.size()));
            case ACTIVE_GATEWAY ->
                List.of(requireNonNull(waitUntil("a leader", _ -> true).poolStatus())
                        .getWorkers(0)
                        .getGatewayId());
            case UNTRUSTED_TENTH -> nodeIds.reversed().subList(0, Math.ceilDiv(nodeIds.size(), 10));
            case WORKERS_OF_BOTH_POOLS -> {
                String leaderId =
                        requireNonNull(waitUntil("a leader", _ -> true).poolStatus()).getWorkersList().stream()
                                .filter(worker -> worker.getLeader())
                                .findFirst()
                                .orElseThrow(() -> new IOException("No worker group has a leader"))
                                .getId();
                yield Stream.concat(
                                Stream.of(listNodes(Role.TRUSTED_WORKER).getLast(), leaderId),
                                nodeIds.stream()
                                        .filter(id -> !id.equals(leaderId))
                                        .limit(Math.ceilDiv(nodeIds.size(), 10)))
                        .toList();
            }
            case ALL_COORDINATORS, ALL_TRUSTED_WORKERS, ALL_GATEWAYS, UNTRUSTED_POOL, LINK, JOB -> nodeIds;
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

    private void killNodes(List<String> nodeIds, Fault fault, History history) throws IOException {
        Random random = new Random(fault.nodeIndex());
        killProcesses(nodeIds);
        for (String nodeId : nodeIds) {
            Path directory = cluster.getNodeDirectory(nodeId);
            if (listNodes(Role.UNTRUSTED_WORKER).contains(nodeId)) {
                history.addEvent(CanarySearch.inspectNode(nodeId, directory, true));
            }
            switch (fault.action()) {
                case OLD_DISK -> NodeDisks.copyDisk(oldDisks.resolve(nodeId), directory);
                case EMPTY_DISK -> NodeDisks.eraseDisk(directory);
                case POWER_LOSS -> NodeDisks.loseUnsyncedWrites(directory, random);
                case TORN_LOG -> {
                    NodeDisks.loseUnsyncedWrites(directory, random);
                    NodeDisks.tearLogTail(directory, random);
                }
                default -> NodeDisks.copyDisk(directory, oldDisks.resolve(nodeId));
            }
        }
    }

    private ProcessHandle getProcess(String nodeId) throws IOException {
        return cluster.findProcess(nodeId)
                .orElseThrow(() -> new IOException("Node " + nodeId
                        + " exited without an injected fault; see its log and run/" + nodeId + ".exits"));
    }

    void sendSignal(String signal, List<String> nodeIds) throws IOException, InterruptedException {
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
    private void fillDisks(List<String> nodeIds, Step whileFull) throws IOException, InterruptedException {
        List<String> mayExitIds = nodeIds.stream()
                .filter(id -> listNodes(Role.COORDINATOR).contains(id) || !cluster.isReady(id))
                .toList();
        for (String nodeId : nodeIds) {
            limitFileSize("0", nodeId);
        }
        whileFull.run(nodeIds);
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

    /** A leader loses both followers, and so has to win another election. A follower has to vote for a new leader. */
    private void fillDiskInElection(String nodeId, long durationMillis) throws IOException, InterruptedException {
        String leaderId = selectNodes(Fault.Target.COORDINATOR_LEADER).getFirst();
        List<String> restartedIds = leaderId.equals(nodeId) ? listOtherCoordinators(nodeId) : List.of(leaderId);
        killProcesses(restartedIds);
        fillDisks(List.of(nodeId), _ -> {
            startNodes(restartedIds);
            while (!restartedIds.stream()
                    .allMatch(
                            id -> cluster.isReady(id) || cluster.findProcess(id).isEmpty())) {
                Thread.sleep(POLL_INTERVAL);
            }
            Thread.sleep(durationMillis);
        });
    }

    private void restartCoordinatorWithout(String absentId) throws IOException, InterruptedException {
        List<String> otherIds = listOtherCoordinators(absentId);
        waitUntil("every coordinator", health -> areRecovered(health, listNodes(Role.COORDINATOR)));
        killProcesses(List.of(absentId));
        waitUntil("the retirement of " + absentId, _ -> otherIds.stream().allMatch(id -> isRetiredOn(id, absentId)));
        killProcesses(otherIds.subList(0, 1));
        startNodes(otherIds.subList(0, 1));
        waitUntil("a restart without " + absentId, health -> areRecovered(health, otherIds));
        startNodes(List.of(absentId));
    }

    private boolean isRetiredOn(String coordinatorId, String retiredId) {
        try {
            CoordinatorState state = CoordinatorStateServiceGrpc.newBlockingStub(transport.getChannel(coordinatorId))
                    .withDeadlineAfter(CoordinatorCaller.ATTEMPT_TIMEOUT)
                    .getCoordinatorState(GetCoordinatorStateRequest.getDefaultInstance());
            // More than three voters retire nobody, and only record the absence.
            return state.getVoterIdsCount() > 3
                    ? state.getAbsentIdsList().contains(retiredId)
                    : !state.getVoterIdsList().contains(retiredId) && state.getPreviousVoterIdsCount() == 0;
        } catch (StatusRuntimeException e) {
            return false;
        }
    }

    private List<String> listOtherCoordinators(String nodeId) {
        return listNodes(Role.COORDINATOR).stream()
                .filter(id -> !id.equals(nodeId))
                .toList();
    }

    private static void runCommand(List<String> command) throws IOException, InterruptedException {
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException("The command failed: " + command);
        }
    }
}
