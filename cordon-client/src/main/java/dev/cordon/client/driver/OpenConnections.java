package dev.cordon.client.driver;

import com.google.common.collect.MapMaker;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A driver's JDBC connections. They end with the driver, as with a process, so that their locks block no other. Thread-safe. */
final class OpenConnections {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenConnections.class);
    /** A thread of the driver may still be in a call, which blocks a rollback. */
    private static final Duration ROLLBACK_TIMEOUT = Duration.ofSeconds(5);

    private final Set<Connection> connections =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    private volatile boolean hasShutdownHook;

    void addConnection(Connection connection) {
        connections.add(connection);
    }

    /** The hook runs at the end of the command, and may commit then. */
    void recordShutdownHook() {
        hasShutdownHook = true;
    }

    void closeConnections() throws InterruptedException {
        if (hasShutdownHook) {
            return;
        }
        for (Connection connection : List.copyOf(connections)) {
            if (!Thread.ofPlatform()
                    .daemon()
                    .start(() -> closeConnection(connection))
                    .join(ROLLBACK_TIMEOUT)) {
                Thread.ofPlatform().daemon().start(() -> abortConnection(connection));
            }
        }
    }

    /** Some databases commit when a connection is closed. */
    private static void closeConnection(Connection connection) {
        try {
            if (!connection.isClosed()) {
                if (!connection.getAutoCommit()) {
                    connection.rollback();
                }
                connection.close();
            }
        } catch (SQLException | RuntimeException e) {
            LOGGER.debug("Cannot close a connection of an ended driver: {}", e.toString());
        }
    }

    private static void abortConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException | RuntimeException e) {
            LOGGER.debug("Cannot abort a connection of an ended driver: {}", e.toString());
        }
    }
}
