package dev.cordon.client.driver;

import dev.cordon.protocol.transport.Failures;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import jdk.net.ExtendedSocketOptions;
import org.apache.hadoop.io.IOUtils;

/** Runs a driver in a JVM of its own, as {@code hadoop jar} does, with the command's options, environment and working directory. */
public final class DriverProcess {
    private static final MessageStream.Reply ACKNOWLEDGEMENT = new MessageStream.Reply(DriverResult.SUCCESS, null);
    private static final ProcessAdmission ADMISSION = ProcessAdmission.forThisHost();
    private static final Set<Process> PROCESSES = ConcurrentHashMap.newKeySet();
    private static volatile boolean isCommandEnding;

    static {
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(DriverProcess::terminateProcesses));
        } catch (IllegalStateException e) {
            isCommandEnding = true;
        }
    }

    private DriverProcess() {}

    /**
     * Returns when the process has exited.
     *
     * @param service serves the calls of {@link CommandChannel#createProxy}, on the current thread
     * @param initialHeapBytes the heap may grow from this to the command's own limit
     */
    public static DriverResult runDriver(
            Driver driver, DriverScope.Factory scopeFactory, Object service, long initialHeapBytes)
            throws IOException, InterruptedException {
        try (ProcessAdmission.Permit permit = ADMISSION.acquirePermit(driver.name());
                ServerSocketChannel server =
                        ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(null)) {
            // The JDK chooses a path that is short enough for a socket, which java.io.tmpdir may not be.
            Path socketPath = ((UnixDomainSocketAddress) server.getLocalAddress()).getPath();
            try {
                Process process = createProcess(socketPath, initialHeapBytes).start();
                PROCESSES.add(process);
                var _ = process.onExit().thenRun(() -> IOUtils.closeStream(server));
                try {
                    Optional<DriverResult> result = serveProcess(
                            server, socketPath, DriverLaunch.create(driver, scopeFactory), service, permit);
                    int exitStatus = process.waitFor();
                    if (isCommandEnding) {
                        // The run is interrupted, and the driver has not failed.
                        DriverExit.parkThread();
                    }
                    return result.orElseGet(() -> new DriverResult(
                            Failures.EXIT_FAILURE,
                            "The process of " + driver.className() + " ended with status " + exitStatus));
                } finally {
                    process.destroyForcibly();
                    PROCESSES.remove(process);
                }
            } finally {
                Files.deleteIfExists(socketPath);
            }
        }
    }

    /** Kills this command's descendants and halts it. No driver is then reported as failed. */
    public static void haltProcessTree(int exitStatus) {
        isCommandEnding = true;
        ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
        Runtime.getRuntime().halt(exitStatus);
    }

    private static ProcessBuilder createProcess(Path socketPath, long initialHeapBytes) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(DriverLaunch.listSharedOptions());
        command.addAll(List.of(
                "-XX:+UseSerialGC",
                "-XX:+EnableDynamicAgentLoading",
                "-Xms" + (Math.min(initialHeapBytes, Runtime.getRuntime().maxMemory() / 2) >> 20) + "m",
                "-cp",
                System.getProperty("java.class.path"),
                DriverMain.class.getName(),
                socketPath.toString()));
        return new ProcessBuilder(command)
                .inheritIO()
                .redirectInput(
                        DriverLaunch.sharesStandardInput() ? Redirect.INHERIT : Redirect.from(new File("/dev/null")));
    }

    /** Empty if the process has ended without a result. */
    private static Optional<DriverResult> serveProcess(
            ServerSocketChannel server,
            Path socketPath,
            DriverLaunch launch,
            Object service,
            ProcessAdmission.Permit permit)
            throws IOException {
        SocketChannel socket;
        try {
            socket = acceptOwnUser(server, socketPath);
        } catch (ClosedChannelException e) {
            return Optional.empty();
        }
        Optional<DriverResult> result = Optional.empty();
        try (socket) {
            MessageStream stream = new MessageStream(socket);
            stream.writeMessage(launch);
            while (true) {
                Object message = stream.readMessage();
                if (message instanceof DriverResult reported) {
                    result = Optional.of(reported);
                } else if (message instanceof MessageStream.Started) {
                    permit.recordStart();
                }
                stream.writeMessage(
                        message instanceof MessageStream.Call call ? callService(service, call) : ACKNOWLEDGEMENT);
            }
        } catch (IOException e) {
            // The process has exited, or halts now that its socket is closed.
            return result;
        }
    }

    private static SocketChannel acceptOwnUser(ServerSocketChannel server, Path socketPath) throws IOException {
        while (true) {
            SocketChannel socket = server.accept();
            if (socket.getOption(ExtendedSocketOptions.SO_PEERCRED).user().equals(Files.getOwner(socketPath))) {
                Files.delete(socketPath);
                return socket;
            }
            socket.close();
        }
    }

    private static MessageStream.Reply callService(Object service, MessageStream.Call call) {
        try {
            Method method = call.type().getMethod(call.methodName(), call.parameterTypes());
            method.setAccessible(true);
            return new MessageStream.Reply(DriverResult.SUCCESS, method.invoke(service, call.arguments()));
        } catch (InvocationTargetException e) {
            return new MessageStream.Reply(
                    DriverResult.fromException(Objects.requireNonNullElse(e.getCause(), e)), null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot call " + call.methodName(), e);
        }
    }

    /** Passes the command's signal on, and waits for the drivers' shutdown hooks. */
    private static void terminateProcesses() {
        isCommandEnding = true;
        List<Process> processes = List.copyOf(PROCESSES);
        processes.forEach(Process::destroy);
        processes.forEach(process -> process.onExit().join());
    }
}
