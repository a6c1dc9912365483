package dev.cordon.client.driver;

import java.util.Map;

/** Runs drivers on a cluster or on the reference. Any number of threads may call it at once. */
@FunctionalInterface
public interface DriverRunner {
    /** Runs jobs on this machine, on local paths. */
    DriverRunner REFERENCE = ReferenceScope::runDriver;

    /** Announces all drivers of a batch, before any of them runs. */
    default void registerDrivers(Map<String, Driver> driversByName) {}

    /** Returns when the driver and all of its jobs have ended. */
    DriverResult run(Driver driver) throws InterruptedException;
}
