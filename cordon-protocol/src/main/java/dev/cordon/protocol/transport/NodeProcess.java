package dev.cordon.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.node.Role;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLoggerFactory;
import io.grpc.netty.shaded.io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ref.Reference;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** The {@code main} method of every node: {@code java MAIN_CLASS NODE_DIRECTORY}. A node stops by being killed. */
public final class NodeProcess {
    /** Standard output, standard error and all logging, as UTF-8 text. */
    public static final String LOG_FILE = "node.log";
    /** Holds the process ID, as text, once that process is ready. */
    public static final String READY_FILE = "ready";
    /** Empty; locked by the running process. */
    public static final String LOCK_FILE = "node.lock";
    /** The directory that launchers pass as {@code java.io.tmpdir}. */
    public static final String TEMPORARY_DIRECTORY = "tmp";

    /** The status with which a node exits when it cannot go on. Its supervisor then starts it again. */
    public static final int EXIT_RESTART = 75;

    /** The status after SIGTERM. */
    public static final int EXIT_TERMINATED = 128 + 15;

    private static volatile BooleanSupplier isJobThread = () -> false;

    /** Starts a node's services, and returns when they are ready. */
    @FunctionalInterface
    public interface Starter {
        void start(NodeConfig config, Transport transport) throws Exception;
    }

    private NodeProcess() {}

    /** Never returns. Exits with status 1 when start-up fails, and 2 on wrong usage. */
    public static void run(String[] arguments, Starter starter) {
        if (arguments.length != 1) {
            System.err.println("Expected one argument: the node's directory");
            System.exit(2);
        }
        Path directory = Path.of(arguments[0]);
        PrintStream standardError = System.err;
        try (FileChannel lockFile =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            Object lock = lockFile.tryLock();
            if (lock == null) {
                throw new IOException("Another process is running in " + directory);
            }
            Files.deleteIfExists(directory.resolve(READY_FILE));
            clearTemporaryDirectory(directory.resolve(TEMPORARY_DIRECTORY));
            RegionalSettings.UTC_EN_US.applyToProcess();
            redirectLogs(directory);
            exitWhenThreadsFail();
            NodeConfig config = NodeConfig.read(directory);
            Role role = config.members().stream()
                    .filter(member -> member.id().equals(config.id()))
                    .map(Member::role)
                    .findFirst()
                    .orElse(null);
            boolean isWorker = role == Role.TRUSTED_WORKER || role == Role.UNTRUSTED_WORKER;
            if (isWorker) {
                applyRegionalSettings(config.regionalSettings());
            }
            Transport transport = new Transport(config);
            starter.start(config, transport);
            OutOfMemoryMonitor.start(transport, isWorker);
            markReady(directory);
            LoggerFactory.getLogger(NodeProcess.class).info("Node {} is ready", config.id());
            new CountDownLatch(1).await();
            Reference.reachabilityFence(lock);
        } catch (Throwable e) {
            // On a full disk, the log file cannot hold the reason.
            standardError.println("The node in " + directory + " failed to start: " + Failures.describe(e));
            LoggerFactory.getLogger(NodeProcess.class).error("The node failed to start", e);
            Runtime.getRuntime().halt(1);
        }
    }

    /** Makes this process exit when one of its own threads ends with an exception: it would otherwise stay up, but do nothing. */
    public static void exitWhenThreadsFail() {
        // Netty's threads catch and log their errors. OutOfMemoryMonitor sees only the JDK's loggers.
        InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            // With a full heap, any of these steps may fail.
            boolean exits = true;
            try {
                if (isJobThread.getAsBoolean()) {
                    exits = false;
                    error.printStackTrace();
                    return;
                }
                // The message may quote data.
                Throwable location = new Throwable(error.getClass().getName());
                location.setStackTrace(error.getStackTrace());
                LoggerFactory.getLogger(NodeProcess.class)
                        .error("Thread {} failed, so the process exits", thread.getName(), location);
            } finally {
                if (exits) {
                    Runtime.getRuntime().halt(EXIT_RESTART);
                }
            }
        });
    }

    /**
     * Makes SIGTERM end this process at once. While other shutdown hooks ran, its tasks would go on without their
     * subprocesses and files, and report the errors as their jobs' own.
     */
    public static void haltOnShutdown() {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(EXIT_TERMINATED), "halt"));
    }

    /** {@code isStartedByJob} is called on the failing thread. */
    public static void ignoreFailuresOf(BooleanSupplier isStartedByJob) {
        isJobThread = isStartedByJob;
    }

    /** Wraps a periodic task, whose executor would silently never run it again after an exception. */
    public static Runnable reportFailures(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
                throw e;
            }
        };
    }

    /** As {@link #reportFailures}, for a task whose next run makes up for one that a job's exhausted heap has cut short. */
    public static Runnable retryAfterOutOfMemory(Runnable task) {
        return reportFailures(() -> {
            try {
                task.run();
            } catch (OutOfMemoryError e) {
                // Logging it would need memory too.
            }
        });
    }

    public static void exitForRestart(String reason) {
        try {
            LoggerFactory.getLogger(NodeProcess.class).error("{}, so the process exits", reason);
        } finally {
            Runtime.getRuntime().halt(EXIT_RESTART);
        }
    }

    public static void markReady(Path directory) throws IOException {
        Files.writeString(
                directory.resolve(READY_FILE),
                Long.toString(ProcessHandle.current().pid()));
    }

    /** Only workers run job code. The logger is initialized first, so that every node logs in UTC. */
    private static void applyRegionalSettings(RegionalSettings settings) {
        LoggerFactory.getLogger(NodeProcess.class).info("Jobs run with {}", settings);
        settings.applyToProcess();
        if (!Charset.defaultCharset().equals(settings.charset())) {
            throw new IllegalStateException(
                    "file.encoding is " + Charset.defaultCharset() + ", expected " + settings.charset());
        }
    }

    /** A killed process can leave Netty's extracted native library, which {@code cordon inspect} cannot decode. */
    private static void clearTemporaryDirectory(Path directory) throws IOException {
        MoreFiles.deleteDirectoryContents(Files.createDirectories(directory), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static void redirectLogs(Path directory) throws IOException {
        PrintStream log =
                new PrintStream(new FileOutputStream(directory.resolve(LOG_FILE).toFile(), true), true, UTF_8);
        System.setOut(log);
        System.setErr(log);
        System.setProperty("org.slf4j.simpleLogger.showDateTime", "true");
        System.setProperty("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSS'Z'");
        System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
        System.setProperty("org.slf4j.simpleLogger.log.org.apache", "warn");
    }
}
