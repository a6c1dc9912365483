package dev.cordon.trusted.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.job.JobSpec;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The jobs whose analysis has exceeded the long timeout on this worker. Their later runs get the short one. Thread-safe. */
final class AnalysisTimeouts {
    private static final int MAX_KEY_COUNT = 4096;
    private static final Pattern CLASS_NAME_SEPARATOR = Pattern.compile("[^\\w.$]+");

    /** {@code jarPaths} name their content. {@code classNames} are the job's classes that its settings name. */
    private record Key(List<String> jarPaths, Set<String> classNames, boolean isDeclared) {}

    private final Cache<Key, Boolean> keys = Caffeine.newBuilder()
            .maximumSize(MAX_KEY_COUNT)
            .executor(Runnable::run)
            .build();

    void addJob(JobSpec spec, JobCode code) {
        keys.put(createKey(spec, code), true);
    }

    boolean containsJob(JobSpec spec, JobCode code) {
        return keys.getIfPresent(createKey(spec, code)) != null;
    }

    private static Key createKey(JobSpec spec, JobCode code) {
        return new Key(
                List.copyOf(spec.getJarPathsList()),
                spec.getSettingsMap().values().stream()
                        .flatMap(CLASS_NAME_SEPARATOR::splitAsStream)
                        .filter(name -> code.findClassFile(name.replace('.', '/')) != null)
                        .collect(Collectors.toSet()),
                spec.getIndependentLibraries());
    }
}
