package dev.cordon.client.driver;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.jvm.TaskIsolation;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.jvm.access.HaltListener;
import dev.cordon.protocol.transport.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** The main class of a {@link DriverProcess}. The driver's scope ends after the JVM's shutdown hooks, which may still use it. */
public final class DriverMain {
    /** As for one of Hadoop's shutdown hooks. */
    private static final Duration INTERRUPTION_TIMEOUT = Duration.ofSeconds(30);

    private final CommandChannel command;
    private final Driver driver;
    private final DriverScope scope;
    private final DriverClassLoader loader;

    private DriverMain(CommandChannel command) throws IOException {
        this.command = command;
        DriverLaunch launch = (DriverLaunch) command.readMessage();
        launch.applyToProcess();
        AccessAgent.install();
        driver = launch.openDriver();
        scope = launch.scopeFactory().openScope(driver, command);
        loader = new DriverClassLoader(driver.jar(), scope);
    }

    /** The one argument is the path of the command's socket. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        CommandChannel command = new CommandChannel(arguments[0]);
        DriverMain main;
        try {
            main = new DriverMain(command);
        } catch (IOException | RuntimeException e) {
            command.exchangeMessage(DriverResult.fromException(e));
            System.exit(Failures.EXIT_FAILURE);
            return;
        }
        System.exit(main.runDriver());
    }

    private int runDriver() throws InterruptedException {
        command.exchangeMessage(new MessageStream.Started());
        HaltListener.replaceListener(this::endScope);
        TaskIsolation.install();
        driver.startMain(loader);
        try {
            return loader.getExitStatus().get();
        } catch (ExecutionException e) {
            return Failures.EXIT_FAILURE;
        }
    }

    /** The halting thread may be the driver's, with its class loader and its interrupt. Any further one waits here. */
    private synchronized void endScope(int exitStatus) {
        Thread.Builder builder = Thread.ofPlatform().name("driver-end").inheritInheritableThreadLocals(false);
        if (isHandlingSignal()) {
            Uninterruptibles.joinUninterruptibly(builder.start(scope::interrupt), INTERRUPTION_TIMEOUT);
            return;
        }
        DriverResult result = loader.getExitStatus().isCompletedExceptionally()
                ? DriverResult.fromException(loader.getExitStatus().exceptionNow())
                : driver.createResult(exitStatus);
        Uninterruptibles.joinUninterruptibly(builder.start(() -> command.exchangeMessage(scope.finish(result))));
    }

    private static boolean isHandlingSignal() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith("java.lang.Terminator")));
    }
}
