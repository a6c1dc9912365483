package dev.cordon.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import dev.cordon.local.link.LinkEmulator;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.NodeProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Builds and starts the JVM of a node or of the link emulator. */
final class NodeLauncher {
    private static final List<String> COMMON_OPTIONS = readOptions("node.options");
    /** These nodes exit when a soft reference is cleared, so only an exhausted heap may clear one. */
    private static final List<String> SERVICE_OPTIONS =
            List.of("-Xms128m", "-Xmx2g", "-XX:ActiveProcessorCount=2", "-XX:SoftRefLRUPolicyMSPerMB=100000000");
    /** At the size of a local cluster, the optimizing compiler costs a coordinator more than it saves. */
    private static final List<String> COORDINATOR_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    private static final List<String> WORKER_OPTIONS = readOptions("worker.options");

    /** Writes the node's process ID to $0, and starts the node again when it asks for that, as systemd does in a deployment. */
    private static final String SUPERVISOR =
            "while :; do \"$@\" & printf %s $! > \"$0\"; wait $!; status=$?; [ $status = " + NodeProcess.EXIT_RESTART
                    + " ] || exit $status; done";

    private final NodeConfig cluster;
    private final LaunchOptions options;
    private final BiConsumer<String, ProcessBuilder> hook;
    private final List<Member> workers = new ArrayList<>();
    private final List<Integer> cores;

    NodeLauncher(NodeConfig cluster, LaunchOptions options, BiConsumer<String, ProcessBuilder> hook) {
        this.hook = hook;
        this.cluster = cluster;
        this.options = options;
        workers.addAll(cluster.getMembers(Role.TRUSTED_WORKER));
        workers.addAll(cluster.getMembers(Role.UNTRUSTED_WORKER));
        cores = options.listCores();
    }

    Process launchNode(Member member, NodeFiles files) throws IOException {
        int workerIndex = workers.indexOf(member);
        // A gateway hashes every block, which only the optimizing compiler makes fast.
        List<String> javaOptions =
                new ArrayList<>(member.role() == Role.COORDINATOR ? COORDINATOR_OPTIONS : WORKER_OPTIONS);
        javaOptions.addAll(
                workerIndex < 0
                        ? SERVICE_OPTIONS
                        : List.of("-Xmx" + options.workerHeap(), "-XX:ActiveProcessorCount=" + cluster.threadCount()));
        if (workerIndex >= 0) {
            javaOptions.add("-Dfile.encoding=" + cluster.regionalSettings().charset());
        }
        if (workerIndex >= 0 && !cores.isEmpty()) {
            javaOptions.addAll(listDedicatedOptions());
        }
        Program program = switch (member.role()) {
            case COORDINATOR -> new Program("cordon-coordinator", "dev.cordon.coordinator.server.CoordinatorMain");
            case GATEWAY -> new Program("cordon-gateway", "dev.cordon.gateway.GatewayMain");
            case TRUSTED_WORKER -> new Program("cordon-trusted-worker", "dev.cordon.trusted.server.TrustedWorkerMain");
            case UNTRUSTED_WORKER -> new Program("cordon-untrusted-worker", "dev.cordon.untrusted.UntrustedWorkerMain");
            case ADMINISTRATOR, ANALYST, AUDITOR -> throw new IllegalArgumentException(member + " is a user");
        };
        return launch(program, javaOptions, getCores(workerIndex), files);
    }

    Process launchLinkEmulator(NodeFiles files) throws IOException {
        Program program = new Program("cordon-local", LinkEmulator.class.getName());
        return launch(program, List.of("-Xms32m", "-Xmx1g"), getCores(-1), files);
    }

    /** The build copies these argument files from {@code bin}, where {@code cordon-node} reads them. */
    private static List<String> readOptions(String fileName) {
        try {
            return Resources.readLines(Resources.getResource(NodeLauncher.class, fileName), UTF_8).stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A worker with a core of its own prepares for jobs at its start. The gains are in journal/cold-workers.md. */
    private List<String> listDedicatedOptions() {
        List<String> dedicated = new ArrayList<>(List.of("-Dcordon.warm-up=true"));
        long heapBytes = options.getWorkerHeapBytes();
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        if (heapBytes <= memoryBytes / workers.size()) {
            // The young generation keeps its default size, and few nights need the rest of the old one.
            dedicated.addAll(List.of("-Xms" + heapBytes / 2, "-Xmn" + heapBytes / 3, "-XX:+AlwaysPreTouch"));
        }
        return dedicated;
    }

    private List<Integer> getCores(int workerIndex) {
        if (cores.isEmpty()) {
            return cores;
        }
        return workerIndex < 0 ? cores.subList(workers.size(), cores.size()) : List.of(cores.get(workerIndex));
    }

    private Process launch(Program program, List<String> javaOptions, List<Integer> pinnedCores, NodeFiles files)
            throws IOException {
        Path directory = files.directory();
        Files.createDirectories(directory.resolve(NodeProcess.TEMPORARY_DIRECTORY));
        // A paused process gets SIGHUP when the shell that started its process group exits.
        List<String> command = new ArrayList<>(
                List.of("nohup", "sh", "-c", SUPERVISOR, files.processIdFile().toString()));
        if (!pinnedCores.isEmpty()) {
            command.addAll(List.of(
                    "taskset", "-c", pinnedCores.stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON_OPTIONS);
        command.add("-XX:+UseSerialGC");
        command.addAll(javaOptions);
        program.findAotCache().ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
        command.add(files.getTemporaryDirectoryOption());
        command.addAll(options.javaOptions());
        command.addAll(List.of(program.mainClassName(), directory.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(files.getLogFile().toFile()))
                .redirectErrorStream(true);
        // ProcessHandle shows only the first 4 KiB of a command line, and NodeFiles needs its last argument.
        builder.environment().put("CLASSPATH", program.readClassPath());
        // The JDK encodes file names in the charset of the process's locale.
        builder.environment().put("LC_ALL", "C.UTF-8");
        Files.deleteIfExists(directory.resolve(NodeProcess.READY_FILE));
        hook.accept(files.id(), builder);
        files.createExitsFile();
        Process process = builder.start();
        var unused = process.onExit().thenAccept(files::recordExit);
        return process;
    }
}
