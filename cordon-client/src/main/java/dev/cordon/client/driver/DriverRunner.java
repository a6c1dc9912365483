package dev.cordon.client.driver;

import dev.cordon.reference.ReferenceFileSystem;
import dev.cordon.reference.ReferenceSettings;
import java.io.IOException;
import java.util.Map;

/** Runs drivers on a cluster or on the reference. Any number of threads may call it at once. */
@FunctionalInterface
public interface DriverRunner {
    /** Runs jobs on this machine, on local paths. */
    DriverRunner REFERENCE = driver -> {
        try (var _ = ReferenceFileSystem.startProcessScope()) {
            return driver.run(ReferenceSettings::getSettings);
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    };

    /** Announces all drivers of a batch, before any of them runs. */
    default void registerDrivers(Map<String, Driver> driversByName) {}

    /** Returns when the driver and all of its jobs have ended. */
    DriverResult run(Driver driver) throws InterruptedException;
}
