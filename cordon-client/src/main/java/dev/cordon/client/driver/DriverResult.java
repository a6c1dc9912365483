package dev.cordon.client.driver;

import dev.cordon.protocol.transport.Failures;
import java.io.Serializable;

/**
 * How a driver ended.
 *
 * @param exitStatus zero, or one of {@link Failures}' statuses
 * @param failure the cause in words; empty on success
 */
public record DriverResult(int exitStatus, String failure) implements Serializable {
    public static final DriverResult SUCCESS = new DriverResult(0, "");

    public static DriverResult fromException(Throwable exception) {
        return new DriverResult(Failures.getExitStatus(exception), Failures.describe(exception));
    }

    public boolean isSuccess() {
        return exitStatus == 0;
    }
}
