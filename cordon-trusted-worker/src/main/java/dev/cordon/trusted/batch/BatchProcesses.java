package dev.cordon.trusted.batch;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.trusted.WorkerContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@code cordon batch} for each detached run that the leader assigns to this worker. */
public final class BatchProcesses {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchProcesses.class);

    /** The worker, a coordinator and a gateway may together have 80% of the host's memory. */
    private static final String HEAP_OPTION = "-XX:MaxRAMPercentage=10";

    private final NodeConfig config;
    private final BatchLogs logs;
    private final String launcher;

    private BatchProcesses(NodeConfig config, BatchLogs logs, String launcher) {
        this.config = config;
        this.logs = logs;
        this.launcher = launcher;
    }

    /** A worker that does not know the path of {@code bin/cordon} accepts no run. */
    public static void register(WorkerContext context) throws IOException {
        BatchLogs logs = new BatchLogs(
                context.getConfig().directory().resolve("batches"),
                context.getStorage().catalog());
        context.addService(GuardedService.allow(logs, Role.ADMINISTRATOR, Role.ANALYST));
        context.addPurgeAction(state -> logs.eraseLogs(state.getPurgeCount()));
        context.setPurgeRetentionCheck(logs::hasSparedDirectory);
        context.addIncarnationAction(() -> logs.eraseLogs(Long.MAX_VALUE));
        if (System.getenv("CORDON_LAUNCHER") instanceof String launcher) {
            BatchProcesses processes = new BatchProcesses(context.getConfig(), logs, launcher);
            context.setRunStarter(run -> {
                context.getHostedRunIds().add(run.getId());
                Thread.ofPlatform().daemon().name("batch-" + run.getId()).start(() -> {
                    try {
                        processes.superviseRun(run);
                    } finally {
                        context.getHostedRunIds().remove(run.getId());
                    }
                });
            });
        }
    }

    private void superviseRun(Run run) {
        try (BatchLogs.Log log = logs.openLog(run.getId())) {
            // A purge is confirmed once the log is closed, so the temporary files are deleted first.
            Path scratch = Files.createTempDirectory("batch");
            try {
                LOGGER.info("The process of run {} exited with status {}", run.getId(), runProcess(run, scratch, log));
            } finally {
                MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOGGER.warn("The process of run {} failed: {}", run.getId(), e.toString());
        }
    }

    private int runProcess(Run run, Path scratch, BatchLogs.Log log) throws IOException, InterruptedException {
        Path client = writeClientDirectory(run, scratch.resolve("client"));
        ProcessBuilder builder = new ProcessBuilder(launcher, "batch", "--cluster", client.toString(), "--supervised")
                .directory(log.getWorkingDirectory().toFile())
                .redirectErrorStream(true);
        Map<String, String> environment = builder.environment();
        environment.remove("CLASSPATH");
        environment.put("CORDON_JAVA_OPTIONS", HEAP_OPTION + " -Djava.io.tmpdir=" + scratch);
        Process process = builder.start();
        // The process exits when its standard input closes, and so with this worker.
        try (OutputStream input = process.getOutputStream();
                InputStream output = process.getInputStream()) {
            run.writeDelimitedTo(input);
            input.flush();
            output.transferTo(log);
            return process.waitFor();
        }
    }

    /** The process connects with this worker's certificate, and the delegation makes it the run's user. */
    private Path writeClientDirectory(Run run, Path directory) throws IOException {
        Files.createDirectory(directory);
        for (String name : List.of(
                NodeConfig.CERTIFICATE_FILE,
                NodeConfig.KEY_FILE,
                NodeConfig.AUTHORITY_FILE,
                NodeConfig.REVOCATION_FILE)) {
            Files.createSymbolicLink(directory.resolve(name), config.directory().resolve(name));
        }
        Files.write(
                directory.resolve(NodeConfig.DELEGATION_FILE),
                run.getDelegation().toByteArray());
        new NodeConfig(directory, run.getUser(), config.members(), 1, null, config.regionalSettings(), 0).write();
        return directory;
    }
}
