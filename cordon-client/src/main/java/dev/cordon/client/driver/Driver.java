package dev.cordon.client.driver;

import dev.cordon.protocol.transport.Failures;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * One invocation of a job's {@code main} method.
 *
 * @param name identifies the driver within its batch
 * @param priority a higher value runs first
 * @param upstreamNames the drivers that it is after, directly or through others
 * @param hasIndependentLibraries its owner declares the library calls of its mappers deterministic and independent
 */
public record Driver(
        String name,
        JobJar jar,
        String className,
        List<String> arguments,
        int priority,
        Set<String> upstreamNames,
        boolean hasIndependentLibraries) {
    public Driver(String name, JobJar jar, String className, List<String> arguments, int priority) {
        this(name, jar, className, arguments, priority, Set.of(), false);
    }

    public Driver withIndependentLibraries(boolean isDeclared) {
        return new Driver(name, jar, className, arguments, priority, upstreamNames, isDeclared);
    }

    /** As in {@code hadoop jar}, a first word that names no class of the jar is an argument of its Main-Class. */
    public static Driver parse(JobJar jar, List<String> words, int priority) throws IOException {
        if (!words.isEmpty() && jar.containsClass(words.getFirst())) {
            return new Driver(words.getFirst(), jar, words.getFirst(), words.subList(1, words.size()), priority);
        }
        String mainClass = jar.findMainClass()
                .orElseThrow(() -> new IOException(jar.getPath()
                        + (words.isEmpty() ? " has no Main-Class" : " has no class " + words.getFirst())));
        return new Driver(mainClass, jar, mainClass, words, priority);
    }

    /**
     * Calls the driver in this JVM, for which it needs a {@link SharingProof}. Returns when it has called {@code System.exit}, has
     * thrown, or has returned.
     */
    public DriverResult run(DriverEnvironment environment) throws InterruptedException {
        SharedPrintStream.protectStandardStreams();
        try (DriverClassLoader loader = new DriverClassLoader(jar, environment)) {
            startMain(loader);
            return createResult(loader.getExitStatus().get());
        } catch (ExecutionException | IOException e) {
            return DriverResult.fromException(e);
        }
    }

    /** The loader's exit status completes when the driver has called {@code System.exit}, has thrown, or has no non-daemon thread left. */
    void startMain(DriverClassLoader loader) {
        Thread main = Thread.ofPlatform()
                .group(new ThreadGroup(name))
                .name(name)
                .daemon(false)
                .unstarted(() -> runMain(loader));
        main.setContextClassLoader(loader);
        main.start();
    }

    DriverResult createResult(int exitStatus) {
        return exitStatus == 0
                ? DriverResult.SUCCESS
                : new DriverResult(
                        exitStatus == Failures.EXIT_USAGE ? exitStatus : Failures.EXIT_FAILURE,
                        className + " exited with status " + exitStatus);
    }

    private void runMain(DriverClassLoader loader) {
        CompletableFuture<Integer> exitStatus = loader.getExitStatus();
        try {
            if (loader.getEnvironment().findExternalAccesses().isPresent()) {
                DriverObserver.observeThread();
            }
            findMain(loader).invoke(null, (Object) arguments.toArray(String[]::new));
            joinNonDaemonThreads();
            exitStatus.complete(0);
        } catch (InvocationTargetException e) {
            // After System.exit the stack unwinds with an error, and the jar may already be closed.
            if (!exitStatus.isDone()) {
                exitStatus.completeExceptionally(describeFailure(Objects.requireNonNullElse(e.getCause(), e)));
            }
        } catch (IOException | ReflectiveOperationException | InterruptedException | RuntimeException | Error e) {
            exitStatus.completeExceptionally(e);
        }
    }

    private Method findMain(ClassLoader loader) throws IOException, ClassNotFoundException {
        if (!jar.containsClass(className)) {
            throw new IOException(jar.getPath() + " has no class " + className);
        }
        Method main = Arrays.stream(loader.loadClass(className).getMethods())
                .filter(method -> method.getName().equals("main")
                        && Modifier.isStatic(method.getModifiers())
                        && Arrays.equals(method.getParameterTypes(), new Class<?>[] {String[].class}))
                .findFirst()
                .orElseThrow(() -> new IOException(className + " has no method public static void main(String[])"));
        main.setAccessible(true);
        return main;
    }

    /** An I/O error explains itself; anything else is a defect of the driver, so its position matters. */
    private Throwable describeFailure(Throwable failure) {
        if (failure instanceof IOException) {
            return failure;
        }
        String position = Arrays.stream(failure.getStackTrace())
                .filter(frame -> jar.containsClass(frame.getClassName()))
                .findFirst()
                .map(frame -> " at " + frame)
                .orElse("");
        return new IOException(className + " threw " + failure + position, failure);
    }

    private static void joinNonDaemonThreads() throws InterruptedException {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        boolean hasJoined;
        do {
            hasJoined = false;
            Thread[] threads = new Thread[group.activeCount() * 2 + 1];
            for (Thread thread : Arrays.copyOf(threads, group.enumerate(threads))) {
                if (!thread.isDaemon() && thread != Thread.currentThread()) {
                    thread.join();
                    hasJoined = true;
                }
            }
        } while (hasJoined);
    }
}
