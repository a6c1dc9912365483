package dev.cordon.client.driver;

import java.io.IOException;
import java.io.Serializable;

/** The environment of one call of a driver, and what its end requires. */
public interface DriverScope extends DriverEnvironment {
    /** Passes from the command to a {@link DriverProcess}, which calls it on the thread that then starts the driver. */
    interface Factory extends Serializable {
        DriverScope openScope(Driver driver, CommandChannel command) throws IOException;
    }

    /** Follows the driver's shutdown hooks, and returns the result of the call. */
    DriverResult finish(DriverResult driverResult);

    /** Replaces {@link #finish} if a signal has ended the driver. */
    void interrupt();
}
