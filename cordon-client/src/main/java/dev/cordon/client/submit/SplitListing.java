package dev.cordon.client.submit;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.storage.VersionConflictException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;

/**
 * What a driver saw while it computed one job's splits. The coordinator checks that each input version is current. It
 * cannot know that the driver also saw another version, or missed a file that was added between two listings.
 */
final class SplitListing {
    private record Directory(String path, Set<String> entryPaths) {}

    private final int requestedMapCount;
    private final Map<String, Long> firstVersionsByPath = new HashMap<>();
    private final Set<String> changedPaths = new HashSet<>();
    private final List<Directory> directories = new ArrayList<>();

    /** The job's configuration while its splits may be left to the {@link SplitCache}. */
    private @Nullable Configuration cacheableJob;

    private boolean isDeferred;

    SplitListing(Configuration job) {
        requestedMapCount = job.getInt(MRJobConfig.NUM_MAPS, 1);
        cacheableJob = SplitCache.isCacheable(job) ? job : null;
    }

    /** Returns whether Hadoop's submitter, which lists with {@code configuration}, is to find no input. */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean tryDefer(Configuration configuration) {
        boolean defers = configuration == cacheableJob;
        isDeferred |= defers;
        return defers;
    }

    /** Ends the submitter's own listing, and returns whether the staged splits are missing. */
    synchronized boolean endDeferral() {
        cacheableJob = null;
        return isDeferred;
    }

    int getRequestedMapCount() {
        return requestedMapCount;
    }

    synchronized void recordFile(FileEntry file) {
        if (firstVersionsByPath.computeIfAbsent(file.getPath(), _ -> file.getVersion()) != file.getVersion()) {
            changedPaths.add(file.getPath());
        }
    }

    synchronized void recordDirectory(String path, FileStatus[] entries) {
        directories.add(new Directory(path, collectPaths(entries)));
    }

    synchronized boolean hasListed(String path) {
        return directories.stream().anyMatch(directory -> directory.entryPaths().contains(path));
    }

    synchronized List<String> listFilePaths() {
        return firstVersionsByPath.keySet().stream().sorted().toList();
    }

    synchronized void clear() {
        firstVersionsByPath.clear();
        changedPaths.clear();
        directories.clear();
    }

    /** Throws {@link VersionConflictException} unless everything that was seen existed at one time. */
    synchronized void checkUnchanged(List<InputFile> inputs, DirectoryPrefetcher currentState) throws IOException {
        for (InputFile input : inputs) {
            if (changedPaths.contains(input.getPath())) {
                throw new VersionConflictException("input " + input.getPath() + " was replaced while it was listed");
            }
        }
        for (Directory directory : directories.size() > 1 ? directories : List.<Directory>of()) {
            Set<String> currentPaths;
            try {
                currentPaths = currentState.listEntries(directory.path()).stream()
                        .map(status -> status.getEntry().getPath())
                        .collect(Collectors.toSet());
            } catch (FileNotFoundException e) {
                currentPaths = Set.of();
            }
            if (!currentPaths.equals(directory.entryPaths())) {
                throw new VersionConflictException("directory " + directory.path() + " changed while it was listed");
            }
        }
    }

    private static Set<String> collectPaths(FileStatus[] entries) {
        return Stream.of(entries)
                .map(entry -> entry.getPath().toUri().getPath())
                .collect(Collectors.toSet());
    }
}
