package dev.cordon.trusted;

import dev.cordon.protocol.TaskSettings;
import java.util.Collection;
import org.apache.hadoop.mapred.JobConf;

/** Where the content of a job's distributed cache is stored. */
public final class CacheSources {
    private CacheSources() {}

    /** Returns the URIs from which the entries of {@code setting} are copied. */
    public static Collection<String> listSources(JobConf configuration, String setting) {
        Collection<String> sources = configuration.getStringCollection(setting + TaskSettings.SOURCES_SUFFIX);
        return sources.isEmpty() ? configuration.getStringCollection(setting) : sources;
    }
}
