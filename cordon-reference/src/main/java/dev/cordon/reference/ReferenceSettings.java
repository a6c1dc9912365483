package dev.cordon.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.local.RawLocalFs;

/**
 * The Hadoop settings that send a driver's jobs to the reference runner.
 *
 * <p>Supply them as the mapred-site.xml of the driver's class loader, or set them on its {@code Configuration}. A job then
 * runs to completion on the thread that submits it; any number of threads may do so at once.
 */
public final class ReferenceSettings {
    static final String FRAMEWORK_NAME = "cordon-reference";

    /** A directory of saved map outputs. A split that has one there is not mapped again. */
    static final String MAP_OUTPUTS = "cordon.reference.map-outputs";
    /** A regular expression. Only the splits of matching paths are mapped and saved, and no reducer runs. */
    static final String MAPPED_FILES = "cordon.reference.mapped-files";

    /** A system property: the default charset of tasks, where it is not this JVM's. */
    public static final String CHARSET = "cordon.reference.charset";

    private ReferenceSettings() {}

    public static Map<String, String> getSettings() {
        Map<String, String> settings = new HashMap<>(Map.of(
                "mapreduce.framework.name",
                FRAMEWORK_NAME,
                "fs.defaultFS",
                "file:///",
                "fs.file.impl",
                ReferenceFileSystem.class.getName(),
                "fs.AbstractFileSystem.file.impl",
                RawLocalFs.class.getName(),
                // The JVM-wide cache may hold a stock local file system, whose block size is 32 MiB.
                "fs.file.impl.disable.cache",
                "true",
                "mapreduce.client.libjars.wildcard",
                "false"));
        for (String name : List.of(MAP_OUTPUTS, MAPPED_FILES)) {
            settings.compute(name, (_, _) -> System.getProperty(name));
        }
        return settings;
    }
}
