package dev.cordon.client.driver;

import dev.cordon.jvm.JdbcDrivers;
import dev.cordon.jvm.access.Access;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.jvm.access.AccessObserver;
import dev.cordon.protocol.catalog.PathDepth;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Passes each access of a file, a socket or a subprocess to the {@link ExternalAccesses} of the driver that makes it. One
 * instance serves all drivers, since they share the common pool's threads.
 */
final class DriverObserver implements AccessObserver {
    private static final DriverObserver INSTANCE = new DriverObserver();

    /** What these read reaches a job's settings, and cannot make the driver skip a job. */
    private static final Pattern SETTINGS_READER = Pattern.compile(
            "org\\.apache\\.hadoop\\.(mapreduce\\.JobSubmitter|util\\.GenericOptionsParser|conf\\.Configuration)\\..*");

    /** Streaming's driver runs the program {@code env}, whose output reaches only its job's settings. */
    private static final Pattern STREAMING_ENVIRONMENT =
            Pattern.compile("org\\.apache\\.hadoop\\.streaming\\.Environment\\.<init>");
    /** It writes the job's jar to a temporary file. */
    private static final Pattern STREAMING_PACKAGER =
            Pattern.compile("org\\.apache\\.hadoop\\.streaming\\.StreamJob\\.packageJobJar");

    private static final Pattern DRIVER_MANAGER = Pattern.compile("java\\.sql\\.DriverManager\\.getConnection");

    private DriverObserver() {}

    /** Observes the current thread, those that it starts, and the common pool. */
    static void observeThread() {
        AccessAgent.install();
        AccessAgent.replaceObserver(INSTANCE);
        AccessAgent.shareObserverWithPool();
    }

    @Override
    public void beforeAccess(Access access) {
        if (!(findLoader(access).orElse(null) instanceof DriverClassLoader loader)
                || !(loader.getEnvironment().findExternalAccesses().orElse(null)
                        instanceof ExternalAccesses accesses)) {
            return;
        }
        switch (access.kind()) {
            case INSPECT_FILE, READ_FILE -> {
                // The driver's key covers its jar's content. A database's files change with each connection.
                if (!loader.isDriverJar(access.getPath()) && !JdbcDrivers.isCaller()) {
                    recordRead(access, accesses);
                }
            }
            case WRITE_FILE -> recordWrite(access, accesses);
            case DELETE_FILE -> {
                if (Files.exists(access.getPath(), LinkOption.NOFOLLOW_LINKS)) {
                    recordWrite(access, accesses);
                }
            }
            case CREATE_DIRECTORY -> accesses.recordDirectoryCreation(access.target());
            // An address may hold a password.
            case CONNECT -> recordOpaqueEffect("connected to a database or a server", access, accesses);
            case START_PROCESS -> {
                if (!access.hasCaller(STREAMING_ENVIRONMENT)) {
                    accesses.recordSubprocess();
                }
            }
            case LOAD_LIBRARY -> recordOpaqueEffect("loaded a native library", access, accesses);
        }
    }

    private static void recordWrite(Access access, ExternalAccesses accesses) {
        if (access.hasCaller(STREAMING_PACKAGER)) {
            accesses.recordScratchFile(access.target());
        } else {
            accesses.recordFileWrite(access.target());
        }
    }

    /** What a JDBC driver reads shows in the statements that {@link DriverCalls} sees. */
    private static void recordOpaqueEffect(String effect, Access access, ExternalAccesses accesses) {
        accesses.recordEffect(effect);
        if (!access.hasCaller(DRIVER_MANAGER) && !JdbcDrivers.isCaller()) {
            accesses.recordUnverifiableRead();
        }
    }

    private static void recordRead(Access access, ExternalAccesses accesses) {
        if (!access.hasCaller(SETTINGS_READER)) {
            accesses.recordInspection();
        }
        if (access.kind() == Access.Kind.INSPECT_FILE) {
            accesses.recordFileLookup(access.target());
        } else {
            accesses.recordFileRead(
                    access.target(),
                    Files.isDirectory(access.getPath()) ? PathDepth.PATH_DEPTH_LISTING : PathDepth.PATH_DEPTH_STATUS);
        }
    }

    private static Optional<DriverClassLoader> findLoader(Access access) {
        return access.callers().stream()
                .flatMap(frame ->
                        DriverClassLoader.find(frame.getDeclaringClass().getClassLoader()).stream())
                .findFirst()
                .or(() -> DriverClassLoader.find(Thread.currentThread().getContextClassLoader()));
    }
}
