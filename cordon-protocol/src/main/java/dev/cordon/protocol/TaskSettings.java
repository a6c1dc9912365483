package dev.cordon.protocol;

import dev.cordon.protocol.job.JobSpec;
import java.util.LinkedHashMap;
import java.util.Map;

/** The settings that the tasks of a job see. */
public final class TaskSettings {
    /** Appended to the name of a list of cache URIs, it names the list of their qualified cluster URIs. */
    public static final String SOURCES_SUFFIX = ".sources";

    private TaskSettings() {}

    public static Map<String, String> mergeSettings(JobSpec spec) {
        Map<String, String> settings = new LinkedHashMap<>(spec.getSettingsMap());
        // The overrides come last, since a deprecated name also sets its replacement.
        settings.keySet().removeAll(spec.getCacheSettingsMap().keySet());
        settings.putAll(spec.getCacheSettingsMap());
        return settings;
    }
}
