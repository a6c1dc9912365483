package dev.cordon.trusted.plan;

import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.trusted.CacheSources;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;

/** Finds the cluster's files behind the names that a setup opens in the planner, where none has been localized. */
final class SetupPaths {
    /** Stands for the directory to which a worker copies the distributed cache. */
    private static final String LOCAL_CACHE = "/c/";

    private final JobConf configuration;
    private final List<URI> cacheFiles;

    SetupPaths(JobConf configuration) {
        this.configuration = configuration;
        cacheFiles = CacheSources.listSources(configuration, MRJobConfig.CACHE_FILES).stream()
                .map(URI::create)
                .toList();
    }

    /** Gives {@code target} the local paths that {@link #findClusterPath} accepts. */
    void localizeCache(JobConf target) {
        Optional.ofNullable(describeCache(UnaryOperator.identity()).get(MRJobConfig.CACHE_LOCALFILES))
                .ifPresent(paths -> target.set(MRJobConfig.CACHE_LOCALFILES, paths));
    }

    /** Returns null for a local file that is missing. */
    @Nullable
    String findClusterPath(String name, boolean isLocal) throws SideTables.RefusedException {
        String location = isLocal ? findCacheFile(name) : name;
        return location == null ? null : toClusterPath(location);
    }

    /** Returns the settings of the distributed cache, with each file's name and link passed through {@code rename}. */
    Map<String, String> describeCache(UnaryOperator<String> rename) {
        List<String> locations = new ArrayList<>();
        List<String> localPaths = new ArrayList<>();
        for (URI uri : cacheFiles) {
            String path = LOCAL_CACHE + locations.size() + "/" + rename.apply(getFileName(uri));
            locations.add(path + (uri.getFragment() == null ? "" : "#" + rename.apply(uri.getFragment())));
            localPaths.add(path);
        }
        return locations.isEmpty()
                ? Map.of()
                : Map.of(
                        MRJobConfig.CACHE_FILES,
                        String.join(",", locations),
                        MRJobConfig.CACHE_LOCALFILES,
                        String.join(",", localPaths));
    }

    /** Returns null for a relative name that is no link, which a worker's directory lacks. */
    private @Nullable String findCacheFile(String localName) throws SideTables.RefusedException {
        Path local = Path.of(localName).toAbsolutePath().normalize();
        for (int index = 0; index < cacheFiles.size(); index++) {
            URI uri = cacheFiles.get(index);
            if (local.equals(Path.of(Objects.requireNonNullElse(uri.getFragment(), getFileName(uri)))
                            .toAbsolutePath())
                    || local.equals(Path.of(LOCAL_CACHE + index, getFileName(uri)))) {
                return (uri.getScheme() == null ? "" : uri.getScheme() + ":") + uri.getPath();
            }
        }
        if (Path.of(localName).normalize().getNameCount() > 1
                || localName.startsWith("/")
                || configuration.get(MRJobConfig.CACHE_ARCHIVES) != null) {
            throw new SideTables.RefusedException(localName + " from a worker's disk");
        }
        return null;
    }

    private String toClusterPath(String location) throws SideTables.RefusedException {
        String path = location.replaceFirst("^" + CordonFileSystem.ROOT_URI.getScheme() + ":", "");
        if (path.matches("\\w+:.*")) {
            throw new SideTables.RefusedException(location + ", which is outside the cluster");
        }
        return new org.apache.hadoop.fs.Path(configuration.get(MRJobConfig.WORKING_DIR, "/"), path)
                .toUri()
                .getPath();
    }

    private static String getFileName(URI uri) {
        return uri.getPath().replaceAll(".*/", "");
    }
}
