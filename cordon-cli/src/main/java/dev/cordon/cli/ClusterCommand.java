package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cordon.local.ClusterStatus;
import dev.cordon.local.LocalCluster;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.job.DrainStatus;
import dev.cordon.protocol.job.DrainWorkerRequest;
import dev.cordon.protocol.job.JobServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.FormatRequest;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cordon cluster}. */
@Command(
        name = "cluster",
        description = "Runs a cluster on this machine, or shows any cluster's status.",
        subcommands = ClusterStartCommand.class)
final class ClusterCommand {
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(250);
    /** Covers a worker's search for a new leader. */
    private static final int MAX_ABSENT_POLL_COUNT = 40;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Mixin
    ClusterOption parentCluster = new ClusterOption();

    @Command(name = "status", description = "Shows each node's state and the link's byte counts.")
    void printStatus(
            @Mixin ClusterOption cluster, @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        new FormatRequest(new ClusterDirectory(cluster.getDirectory())).sendIfPending();
        ClusterStatus status = LocalCluster.exists(cluster.getDirectory())
                ? LocalCluster.open(cluster.getDirectory()).getStatus()
                : ClusterStatus.queryCoordinators(cluster.getExistingDirectory());
        List<Member> members =
                status.nodes().stream().map(ClusterStatus.Node::member).toList();
        // A coordinator is UP only with a catalog.
        if (status.nodes().stream()
                .anyMatch(node -> node.member().role() == Role.COORDINATOR && node.state() == ClusterStatus.State.UP)) {
            new ClusterDirectory(cluster.getDirectory()).deleteFormatFiles(members);
        }
        if (isJson) {
            Json.print(convertToJson(status));
            return;
        }
        String format = "%-16s %-12s %-10s %-11s %s%n";
        System.out.printf(format, "ID", "ROLE", "POOL", "STATE", "PID");
        for (ClusterStatus.Node node : status.nodes()) {
            Member member = node.member();
            String processId = Objects.toString(node.processId(), "-");
            System.out.printf(format, member.id(), getRoleName(member), getPoolName(member), node.state(), processId);
        }
        status.nodes().stream()
                .filter(node -> node.reason() != null)
                .forEach(node ->
                        System.out.printf("%nWaiting: %s: %s", node.member().id(), node.reason()));
        System.out.printf(
                "%nLeader: %s%nLink: %s%nBlocks pending upload: %s%n",
                Objects.toString(status.leaderId(), "none"),
                describeLink(status),
                Objects.toString(status.blocksPendingUpload(), "unknown"));
    }

    private static String describeLink(ClusterStatus status) {
        String totals = "%,d bytes to untrusted, %,d bytes to trusted"
                .formatted(status.linkBytesToUntrusted(), status.linkBytesToTrusted());
        return status.uncountedGatewayIds().isEmpty()
                ? totals
                : "unknown; without " + String.join(", ", status.uncountedGatewayIds()) + ", " + totals;
    }

    @Command(name = "start-node", description = "Restarts one dead node, and returns once its process runs.")
    void startNode(
            @Mixin ClusterOption cluster,
            @Parameters(paramLabel = "ID", description = "A node's ID, or 'link' for the emulator.") String nodeId)
            throws IOException {
        LocalCluster.open(cluster.getDirectory()).startNode(nodeId);
    }

    @Command(
            name = "drain",
            description =
                    "Returns when a trusted worker can be restarted without repeating its cached work. Restart it within 2 minutes.")
    void drainWorker(
            @Mixin ClusterOption cluster,
            @Parameters(paramLabel = "ID", description = "A trusted worker's ID.") String workerId)
            throws IOException, InterruptedException {
        DrainWorkerRequest request =
                DrainWorkerRequest.newBuilder().setWorkerId(workerId).build();
        try (Transport transport = cluster.openTransport()) {
            if (transport
                    .getConfig()
                    .findMember(workerId)
                    .filter(member -> member.role() == Role.TRUSTED_WORKER)
                    .isEmpty()) {
                throw new ParameterException(
                        command.commandLine(), "The cluster has no trusted worker with ID " + workerId);
            }
            Set<String> announcedRunIds = new HashSet<>();
            for (int absentCount = 0; absentCount < MAX_ABSENT_POLL_COUNT; Thread.sleep(DRAIN_POLL_INTERVAL)) {
                DrainStatus status = transport
                        .getCoordinator()
                        .call(channel -> JobServiceGrpc.newBlockingStub(channel).drainWorker(request));
                absentCount = status.getHasSession() ? 0 : absentCount + 1;
                List<String> runIds = listHostedRunIds(transport, workerId);
                runIds.stream()
                        .filter(announcedRunIds::add)
                        .forEach(id -> System.err.println(
                                "Waiting for the detached run " + id + ", which " + workerId + " hosts"));
                if (status.getHasSession()
                        && status.getRunningTaskCount() == 0
                        && status.getAwaitedJobCount() == 0
                        && runIds.isEmpty()) {
                    System.out.printf(
                            "%s is drained. Jobs whose map output on it is not cached, and is computed again: %d%n",
                            workerId, status.getUncachedJobCount());
                    return;
                }
            }
            throw new IOException("The coordinator leader does not hear " + workerId + ", so it cannot be drained");
        }
    }

    private static List<String> listHostedRunIds(Transport transport, String workerId) throws IOException {
        return new CatalogClient(transport.getCoordinator())
                .listWorkers().stream()
                        .filter(worker -> worker.getWorkerId().equals(workerId))
                        .flatMap(worker -> worker.getHostedRunIdsList().stream())
                        .toList();
    }

    @Command(name = "stop", description = "Stops every process. The data stays.")
    void stopCluster(@Mixin ClusterOption cluster) throws IOException {
        LocalCluster.open(cluster.getDirectory()).stop();
    }

    @Command(name = "set-link", description = "Changes or cuts the emulated link.")
    void setLink(
            @Mixin ClusterOption cluster,
            @Option(
                            names = "--rate",
                            paramLabel = "RATE",
                            converter = ClusterStartCommand.RateConverter.class,
                            description = "The rate each way, such as 58mbit.")
                    @Nullable
                    Long bitsPerSecond,
            @Option(
                            names = "--delay",
                            paramLabel = "DELAY",
                            converter = ClusterStartCommand.DelayConverter.class,
                            description = "The round-trip time, such as 20ms.")
                    @Nullable
                    Duration roundTripTime,
            @Option(names = "--down", description = "Cuts the link.") boolean isDown,
            @Option(names = "--up", description = "Restores the link.") boolean isUp)
            throws IOException {
        if (isDown && isUp) {
            throw new ParameterException(command.commandLine(), "--down and --up exclude each other");
        }
        if (!isDown && !isUp && bitsPerSecond == null && roundTripTime == null) {
            throw new ParameterException(command.commandLine(), "Give --rate, --delay, --down or --up");
        }
        LinkState link = LocalCluster.open(cluster.getDirectory()).getLink();
        if (bitsPerSecond != null) {
            link.setBitsPerSecond(bitsPerSecond);
        }
        if (roundTripTime != null) {
            link.setRoundTripTime(roundTripTime);
        }
        if (isDown || isUp) {
            link.setDown(isDown);
        }
    }

    private static ObjectNode convertToJson(ClusterStatus status) {
        ObjectNode json = Json.createObject();
        ArrayNode nodes = json.putArray("nodes");
        for (ClusterStatus.Node node : status.nodes()) {
            nodes.addObject()
                    .put("id", node.member().id())
                    .put("role", getRoleName(node.member()))
                    .put("pool", getPoolName(node.member()))
                    .put("pid", node.processId())
                    .put("directory", Objects.toString(node.directory(), null))
                    .put("state", node.state().name())
                    .put("reason", node.reason());
        }
        ObjectNode link = json.putObject("link")
                .put("bytes_to_untrusted", status.linkBytesToUntrusted())
                .put("bytes_to_trusted", status.linkBytesToTrusted());
        status.uncountedGatewayIds().forEach(link.putArray("uncounted_gateways")::add);
        return json.put("blocks_pending_upload", status.blocksPendingUpload()).put("leader", status.leaderId());
    }

    private static String getRoleName(Member member) {
        return switch (member.role()) {
            case TRUSTED_WORKER, UNTRUSTED_WORKER -> "worker";
            default -> member.role().name().toLowerCase(Locale.ROOT);
        };
    }

    private static String getPoolName(Member member) {
        return member.pool().name().toLowerCase(Locale.ROOT);
    }
}
