package dev.cordon.jvm;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.util.ShutdownHookManager;
import org.jspecify.annotations.Nullable;

/**
 * What the exit of its JVM does for a task on Hadoop: it runs the shutdown hooks, and ends the JDBC connections. A hook stays
 * registered with the JVM or with Hadoop until then, so that job code can remove it. Thread-safe.
 */
public final class TaskExit implements AutoCloseable {
    private static final TaskLocal<TaskExit> CURRENT = new TaskLocal<>();

    /** A thread of the task may still be in a call, which blocks a rollback. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    /** @param remover returns whether the hook was still registered */
    private record Hook(Runnable body, int priority, BooleanSupplier remover) {}

    private final @Nullable TaskExit previous = CURRENT.get();
    private final Runnable hookListener;
    private final BooleanSupplier isCancelled;
    private final Queue<Hook> hooks = new PriorityBlockingQueue<>(
            1, Comparator.comparingInt(Hook::priority).reversed());
    /** Those of JDBC drivers, which close embedded databases. */
    private final Queue<Hook> databaseHooks = new ConcurrentLinkedQueue<>();

    private final Set<Connection> connections =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    /** The task's thread, once it runs the hooks. */
    private volatile @Nullable Thread endedThread;

    private volatile boolean isClosed;

    private TaskExit(Runnable hookListener, BooleanSupplier isCancelled) {
        this.hookListener = hookListener;
        this.isCancelled = isCancelled;
    }

    /**
     * The scope covers the current thread, and those that it starts.
     *
     * @param hookListener runs before job code adds a hook
     * @param isCancelled whether the task's code, and so its hooks, must no longer run
     */
    public static TaskExit open(Runnable hookListener, BooleanSupplier isCancelled) {
        TaskExit exit = new TaskExit(hookListener, isCancelled);
        CURRENT.set(exit);
        return exit;
    }

    /** Gives the common pool's threads the current thread's scope. */
    public static void shareWithPool() {
        CURRENT.shareWithPool();
    }

    /** Drops {@code hook} outside a scope, and if {@code caller} belongs to a logging library, whose output is no effect. */
    static void addJvmHook(Thread hook, Class<?> caller) {
        if (findOpen() instanceof TaskExit exit && !LoggingLibraries.containsClass(caller.getName())) {
            Runtime.getRuntime().addShutdownHook(hook);
            exit.addHook(
                    new Hook(hook, Integer.MAX_VALUE, () -> Runtime.getRuntime().removeShutdownHook(hook)));
        }
    }

    /** Call before each registration with {@link ShutdownHookManager}. The hooks of shared classes serve the whole process. */
    public static void addHadoopHook(@Nullable Runnable hook, int priority) {
        if (findOpen() instanceof TaskExit exit
                && hook != null
                && hook.getClass().getClassLoader() != TaskExit.class.getClassLoader()) {
            exit.addHook(
                    new Hook(hook, priority, () -> ShutdownHookManager.get().removeShutdownHook(hook)));
        }
    }

    /** Call with each result of {@code DriverManager.getConnection}. */
    public static void addConnection(Connection connection) {
        if (findOpen() instanceof TaskExit exit) {
            exit.connections.add(connection);
        }
    }

    /** Replaces {@code Thread.join}. For a hook, the thread of its task has ended, as it would have in a JVM. */
    public static void joinThread(Thread thread) throws InterruptedException {
        if (!(findOpen() instanceof TaskExit exit && thread.equals(exit.endedThread))) {
            thread.join();
        }
    }

    /** The hooks run on the calling thread, one after another. As in a JVM, what they throw is only printed. */
    @Override
    public void close() {
        endedThread = Thread.currentThread();
        try {
            runHooks(hooks, isCancelled);
        } finally {
            isClosed = true;
            CURRENT.set(previous);
            runHooks(hooks, () -> true);
            if (!connections.isEmpty() || !databaseHooks.isEmpty()) {
                closeDatabases();
            }
        }
    }

    private static @Nullable TaskExit findOpen() {
        return CURRENT.get() instanceof TaskExit exit && !exit.isClosed ? exit : null;
    }

    private void addHook(Hook hook) {
        (JdbcDrivers.isCaller() ? databaseHooks : hooks).add(hook);
        hookListener.run();
    }

    private static void runHooks(Queue<Hook> pending, BooleanSupplier isSkipped) {
        for (Hook hook; (hook = pending.poll()) != null; ) {
            try {
                if (hook.remover().getAsBoolean() && !isSkipped.getAsBoolean()) {
                    hook.body().run();
                }
            } catch (RuntimeException | Error e) {
                if (isEngineError(e)) {
                    throw e;
                }
                System.err.println("A shutdown hook failed: " + e);
            }
        }
    }

    /** Whether the hook might have succeeded in a JVM of its own, or on another disk. */
    private static boolean isEngineError(Throwable error) {
        return error instanceof VirtualMachineError
                || (error instanceof Error && error.getClass().getClassLoader() == TaskExit.class.getClassLoader());
    }

    private void closeDatabases() {
        List<Connection> remaining = List.copyOf(connections);
        Thread closer = startDetachedThread(() -> {
            remaining.forEach(TaskExit::closeConnection);
            runHooks(databaseHooks, () -> false);
        });
        Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT);
        if (closer.isAlive()) {
            remaining.forEach(connection -> startDetachedThread(() -> abortConnection(connection)));
        }
    }

    /** The thread belongs to no task, so a cancellation does not stop it, and an embedded database needs no write permit. */
    private static Thread startDetachedThread(Runnable body) {
        return Thread.ofPlatform()
                .daemon()
                .name("task-exit")
                .inheritInheritableThreadLocals(false)
                .uncaughtExceptionHandler((_, error) -> reportFailure(error))
                .start(body);
    }

    /** Some databases commit when a connection is closed, but none when its process ends. */
    private static void closeConnection(Connection connection) {
        try {
            if (!connection.isClosed()) {
                if (!connection.getAutoCommit()) {
                    connection.rollback();
                }
                connection.close();
            }
        } catch (SQLException | RuntimeException e) {
            reportFailure(e);
        }
    }

    private static void abortConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            reportFailure(e);
        }
    }

    /** The message may hold a record's value. */
    private static void reportFailure(Throwable error) {
        System.err.println("Cannot close a connection of an ended task: "
                + error.getClass().getName());
    }
}
