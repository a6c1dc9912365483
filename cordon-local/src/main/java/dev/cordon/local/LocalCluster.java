package dev.cordon.local;

import com.google.common.net.HostAndPort;
import dev.cordon.local.ClusterStatus.State;
import dev.cordon.local.link.LinkState;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.LoopbackLayout;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes are processes on this machine. They outlive the JVM that starts them, and all state is in the
 * cluster's directory: {@link ClusterDirectory}'s files, {@code link/} for the emulator and {@code run/} for process IDs.
 */
public final class LocalCluster {
    /** The ID under which the link emulator is started and killed. */
    public static final String LINK_ID = "link";

    private static final int COORDINATOR_COUNT = 3;
    private static final int GATEWAY_COUNT = 2;
    private static final String OPTIONS_FILE = "launch.properties";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration TERMINATE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ClusterDirectory directory;
    private final NodeConfig config;
    private final LinkState link;
    private volatile BiConsumer<String, ProcessBuilder> launchHook = (_, _) -> {};

    private LocalCluster(Path root) throws IOException {
        directory = new ClusterDirectory(root.toRealPath());
        config = directory.readClusterConfig();
        link = LinkState.open(directory.root().resolve(LINK_ID));
    }

    public static boolean exists(Path root) {
        return Files.exists(root.resolve(OPTIONS_FILE));
    }

    public static LocalCluster open(Path root) throws IOException {
        if (!exists(root)) {
            throw new IOException(root + " is not the directory of a local cluster");
        }
        return new LocalCluster(root);
    }

    /** Generates a new cluster's files, with an unlimited link. It starts nothing. */
    public static LocalCluster create(
            Path root, int trustedCount, int untrustedCount, int workerThreadCount, LaunchOptions options)
            throws IOException {
        if (Files.exists(root.resolve(NodeConfig.CONFIG_FILE))) {
            throw new IOException(root + " already holds the configuration of a cluster");
        }
        LoopbackLayout layout = new LoopbackLayout();
        List<Member> members = layout.createMembers(COORDINATOR_COUNT, GATEWAY_COUNT, trustedCount, untrustedCount);
        HostAndPort proxy = HostAndPort.fromParts(LoopbackLayout.HOST, layout.findFreePort());
        NodeConfig linkConfig = new NodeConfig(root.resolve(LINK_ID), LINK_ID, members, 1, proxy);
        options.checkCoreCount(trustedCount + untrustedCount);
        ClusterDirectory.provision(root, members, workerThreadCount, proxy);
        Files.createDirectories(root.resolve("run"));
        Files.createDirectories(linkConfig.directory());
        linkConfig.write();
        options.write(root.resolve(OPTIONS_FILE));
        return new LocalCluster(root);
    }

    /** Returns the administrator's client directory, the value of {@code --cluster}. */
    public Path getDirectory() {
        return directory.root();
    }

    public Path getNodeDirectory(String nodeId) {
        return getFiles(nodeId).directory();
    }

    /** Returns all members and the workers' thread count. */
    public NodeConfig getConfig() {
        return config;
    }

    public LinkState getLink() {
        return link;
    }

    public LaunchOptions getLaunchOptions() throws IOException {
        return LaunchOptions.read(getDirectory().resolve(OPTIONS_FILE));
    }

    /** Applies to processes that start from now on. */
    public void setLaunchOptions(LaunchOptions options) throws IOException {
        options.checkCoreCount(config.members().size() - COORDINATOR_COUNT - GATEWAY_COUNT);
        options.write(getDirectory().resolve(OPTIONS_FILE));
    }

    /** Changes the settings of a stopped cluster, and returns the cluster with its new configuration. */
    public LocalCluster changeRegionalSettings(RegionalSettings settings) throws IOException {
        if (settings.equals(config.regionalSettings())) {
            return this;
        }
        if (listFiles().stream().anyMatch(files -> files.findProcess().isPresent())) {
            throw new IOException("Stop the cluster before changing its time zone, locale or charset");
        }
        ClusterDirectory.provision(
                getDirectory(), config.members(), _ -> config.threadCount(), config.linkProxy(), settings);
        return open(getDirectory());
    }

    /** {@code hook} gets the ID and the command of each process that this object starts, and may change the command. */
    public void setLaunchHook(BiConsumer<String, ProcessBuilder> hook) {
        launchHook = hook;
    }

    /** Starts every process that is not running, and returns when all nodes are up. A failure stops those again. */
    public void start() throws IOException {
        Map<NodeFiles, Process> launched = new LinkedHashMap<>();
        try {
            for (NodeFiles files : listFiles()) {
                if (files.findProcess().isEmpty()) {
                    launched.put(files, launch(files));
                }
            }
            waitUntilUp(launched);
        } catch (IOException | RuntimeException e) {
            for (Process supervisor : launched.values()) {
                List<ProcessHandle> descendants = supervisor.descendants().toList();
                supervisor.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
            throw e;
        }
    }

    /** Starts one dead node, or the link emulator, and returns once its process runs. */
    public void startNode(String nodeId) throws IOException {
        NodeFiles files = getFiles(nodeId);
        Optional<ProcessHandle> running = files.findProcess();
        if (running.isPresent()) {
            throw new IOException("Node " + nodeId + " is already running as process "
                    + running.get().pid());
        }
        Process process = launch(files);
        // A process has no arguments during each exec that precedes the JVM's.
        while (!files.findProcess()
                .flatMap(node -> node.info().command())
                .orElse("")
                .endsWith("/java")) {
            checkAlive(files, process);
            sleep();
        }
    }

    public Optional<ProcessHandle> findProcess(String nodeId) {
        return getFiles(nodeId).findProcess();
    }

    /** Whether the node's process has finished its start. */
    public boolean isReady(String nodeId) {
        return getFiles(nodeId).isReady();
    }

    /** Sends SIGKILL to a node, or to the link emulator, and returns once it is gone. */
    public void killNode(String nodeId) throws IOException {
        kill(List.of(getFiles(nodeId)), findProcess(nodeId).stream().toList());
    }

    /** Returns once no process of the cluster is left. */
    public void stop() throws IOException {
        List<NodeFiles> all = listFiles();
        for (NodeFiles files : all) {
            files.findProcess().ifPresent(process -> {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroy();
            });
        }
        waitForExit(all, TERMINATE_TIMEOUT);
        kill(all, NodeFiles.listProcesses(all));
    }

    public ClusterStatus getStatus() throws IOException {
        try (Transport transport = directory.openAdministratorTransport()) {
            return getStatus(ClusterHealth.probe(transport));
        }
    }

    private ClusterStatus getStatus(ClusterHealth health) {
        PoolStatus pool = health.poolStatus();
        List<ClusterStatus.Node> nodes = new ArrayList<>();
        for (Member member : config.members()) {
            NodeFiles files = getFiles(member.id());
            Long processId = files.findProcess().map(ProcessHandle::pid).orElse(null);
            boolean isUp = processId != null
                    && files.isReady()
                    && (!canObserve(member, pool) || health.getState(member.id()) == NodeState.NODE_STATE_UP);
            State state = processId == null ? State.DOWN : isUp ? State.UP : State.RECOVERING;
            String reason = files.isReady() ? health.describeRecovery(member) : "its process is starting";
            nodes.add(new ClusterStatus.Node(
                    member,
                    processId,
                    files.directory(),
                    state,
                    state == State.RECOVERING
                            ? reason
                            : state == State.UP ? health.describeMissingBlocks(member) : null));
        }
        return new ClusterStatus(
                nodes,
                link.getByteCount(LinkState.Direction.TO_UNTRUSTED),
                link.getByteCount(LinkState.Direction.TO_TRUSTED),
                List.of(),
                health.leaderId(),
                pool == null ? null : pool.getBlocksPendingUpload());
    }

    /** A node that no coordinator can observe is judged by its own ready marker alone. */
    private boolean canObserve(Member member, @Nullable PoolStatus pool) {
        if (member.role() == Role.COORDINATOR) {
            return true;
        }
        if (pool == null) {
            return false;
        }
        boolean isPoolReachable = !link.isDown()
                && !pool.getMode().getLinkClosed()
                && !pool.getMode().getSuspended();
        return member.pool() == Pool.TRUSTED || isPoolReachable;
    }

    private void waitUntilUp(Map<NodeFiles, Process> launched) throws IOException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        try (Transport transport = directory.openAdministratorTransport()) {
            while (true) {
                for (Map.Entry<NodeFiles, Process> entry : launched.entrySet()) {
                    checkAlive(entry.getKey(), entry.getValue());
                }
                List<String> pending = listPending(transport);
                if (pending.isEmpty()) {
                    return;
                }
                if (System.nanoTime() > deadlineNanos) {
                    throw new ClusterUnavailableException("Not up after " + START_TIMEOUT.toSeconds() + " s: "
                            + String.join(", ", pending) + ". The logs are under " + getDirectory());
                }
                sleep();
            }
        }
    }

    private List<String> listPending(Transport transport) {
        List<String> unready = listFiles().stream()
                .filter(files -> !files.isReady())
                .map(NodeFiles::id)
                .toList();
        if (!unready.isEmpty()) {
            return unready;
        }
        ClusterHealth health = ClusterHealth.probe(transport);
        ClusterStatus status = getStatus(health);
        if (status.blocksPendingUpload() == null) {
            return List.of("the coordinator leader");
        }
        return status.nodes().stream()
                .filter(node -> node.state() != State.UP)
                // Deleting files from a full disk needs a running cluster.
                .filter(node ->
                        !health.unwritableWorkerIds().contains(node.member().id()))
                .map(node -> node.member().id())
                .toList();
    }

    private Process launch(NodeFiles files) throws IOException {
        NodeLauncher launcher = new NodeLauncher(config, getLaunchOptions(), launchHook);
        return files.id().equals(LINK_ID)
                ? launcher.launchLinkEmulator(files)
                : launcher.launchNode(config.getMember(files.id()), files);
    }

    private static void checkAlive(NodeFiles files, Process process) throws IOException {
        if (!process.isAlive()) {
            throw new IOException("Node " + files.id() + " exited with status " + process.exitValue() + "; "
                    + files.getLogFile() + " ends with:\n" + files.readLogTail());
        }
    }

    private static void kill(List<NodeFiles> nodes, List<ProcessHandle> processes) throws IOException {
        for (ProcessHandle process : processes) {
            List<ProcessHandle> descendants = process.descendants().toList();
            process.destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
        if (!waitForExit(nodes, KILL_TIMEOUT)) {
            throw new IOException("A process still runs " + KILL_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
        // A dying process loses its arguments before its lock file. A zombie that nothing reaps has lost both.
        long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
        while (processes.stream().anyMatch(ProcessHandle::isAlive) && System.nanoTime() - deadlineNanos < 0) {
            sleep();
        }
    }

    private static boolean waitForExit(List<NodeFiles> nodes, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (nodes.stream().anyMatch(files -> files.findProcess().isPresent())) {
            if (System.nanoTime() > deadlineNanos) {
                return false;
            }
            sleep();
        }
        return true;
    }

    private List<NodeFiles> listFiles() {
        List<NodeFiles> all = new ArrayList<>(List.of(getFiles(LINK_ID)));
        config.members().forEach(member -> all.add(getFiles(member.id())));
        return all;
    }

    private NodeFiles getFiles(String nodeId) {
        Path nodeDirectory = nodeId.equals(LINK_ID)
                ? getDirectory().resolve(LINK_ID)
                : directory.getNodeDirectory(config.getMember(nodeId).id());
        return new NodeFiles(
                nodeId, nodeDirectory, getDirectory().resolve("run").resolve(nodeId + ".pid"));
    }

    private static void sleep() throws InterruptedIOException {
        try {
            Thread.sleep(POLL_INTERVAL);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for the cluster's processes");
        }
    }
}
