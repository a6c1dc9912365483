package dev.cordon.client.submit;

import dev.cordon.storage.hadoop.ClusterFileContext;
import java.util.Map;

/** The Hadoop settings that send a driver's jobs and paths to the cluster. */
final class SiteSettings {
    /** A poll waits on the coordinator, and returns as soon as its job ends, so Hadoop need not sleep between polls. */
    static final Map<String, String> VALUES_BY_NAME = Map.of(
            "mapreduce.framework.name",
            DriverSession.FRAMEWORK_NAME,
            "fs.defaultFS",
            DriverFileSystem.ROOT_URI.toString(),
            "fs.cordon.impl",
            DriverFileSystem.class.getName(),
            ClusterFileContext.SETTING,
            ClusterFileContext.class.getName(),
            // Hadoop's cache is shared by the whole JVM, and a DriverFileSystem belongs to one driver.
            "fs.cordon.impl.disable.cache",
            "true",
            "mapreduce.client.completion.pollinterval",
            "1",
            "mapreduce.client.progressmonitor.pollinterval",
            "1",
            "mapreduce.client.libjars.wildcard",
            "false");

    private SiteSettings() {}
}
