package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.storage.PathDigests;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One purge's pass over the ended jobs, in the order of their IDs. It erases the report fields that job code can fill
 * with input values, for the jobs that read a purged path or, transitively, the output of such a job.
 */
final class ReportRedactor {
    private final Namespace namespace;
    private final NavigableSet<String> taintedPaths;
    private final NavigableMap<Long, FileVersion> renamedFiles = new TreeMap<>();
    private final List<DerivedOutput> derivedOutputs = new ArrayList<>();
    private int redactedCount;

    ReportRedactor(Namespace namespace, Set<String> purgedPaths) {
        this.namespace = namespace;
        taintedPaths = new TreeSet<>(purgedPaths);
        namespace.listVersions(CatalogPaths.ROOT).stream()
                .filter(file -> file.getMetadata().getFormerPathsCount() > 0)
                .forEach(file -> renamedFiles.put(file.getVersion(), file));
    }

    boolean isTainted(StoredJob job) {
        return Stream.concat(job.getReport().getInputPathsList().stream(), job.getSideFilePathsList().stream())
                        .anyMatch(input -> CatalogPaths.isOverlappingAny(input, taintedPaths))
                || job.getPathStatesList().stream().anyMatch(this::isTainted);
    }

    /** The files of a listed directory are opened without a record of their own. A written file may have been read first. */
    private boolean isTainted(PathState state) {
        if (!state.getWritten() && state.getDigest().equals(PathDigests.ABSENT)) {
            return false;
        }
        String path = state.getPath();
        Set<String> descendants =
                taintedPaths.subSet(CatalogPaths.getChildPrefix(path), CatalogPaths.getSubtreeEnd(path));
        return isWithinTaintedPath(path)
                || switch (state.getDepth()) {
                    case PATH_DEPTH_TREE -> !descendants.isEmpty();
                    case PATH_DEPTH_LISTING ->
                        descendants.stream().map(CatalogPaths::getParent).anyMatch(path::equals);
                    default -> false;
                };
    }

    private boolean isWithinTaintedPath(String path) {
        return taintedPaths.contains(path)
                || (!path.equals(CatalogPaths.ROOT) && isWithinTaintedPath(CatalogPaths.getParent(path)));
    }

    int getRedactedCount() {
        return redactedCount;
    }

    StoredJob redactIfTainted(StoredJob job) {
        JobReport report = job.getReport();
        if (!isTainted(job)) {
            return job;
        }
        redactedCount += job.getRedacted() ? 0 : 1;
        if (report.getState() == JobState.JOB_STATE_SUCCEEDED
                && !report.getOutputPath().isEmpty()) {
            taintOutput(job);
        }
        JobReport.Builder redacted = report.toBuilder().clearCounters();
        if (!report.getFailure().isEmpty()) {
            redacted.setFailure("Erased by a purge of the job's input");
        }
        return job.toBuilder().setReport(redacted).setRedacted(true).build();
    }

    List<DerivedOutput> getDerivedOutputs() {
        return derivedOutputs;
    }

    private void taintOutput(StoredJob job) {
        long firstVersion = job.getFirstOutputVersion();
        Map<Long, FileVersion> movedFiles = renamedFiles.subMap(firstVersion, firstVersion + job.getOutputFileCount());
        movedFiles
                .values()
                .forEach(file -> taintedPaths.addAll(file.getMetadata().getFormerPathsList()));
        for (String path : listOutputPaths(job.getReport().getOutputPath(), movedFiles)) {
            taintedPaths.add(path);
            derivedOutputs.add(DerivedOutput.newBuilder()
                    .setJobId(job.getReport().getId())
                    .setOutputPath(path)
                    .build());
        }
    }

    /** The output path, then each directory that holds only {@code movedFiles}, and each of them in another directory. */
    private Set<String> listOutputPaths(String outputPath, Map<Long, FileVersion> movedFiles) {
        Set<String> paths = new LinkedHashSet<>(List.of(outputPath));
        for (FileVersion file : movedFiles.values()) {
            String parent = CatalogPaths.getParent(file.getPath());
            if (!paths.contains(parent)) {
                boolean holdsOnlyOutput = namespace.listVersions(parent).stream()
                        .allMatch(other -> movedFiles.containsKey(other.getVersion()));
                paths.add(holdsOnlyOutput ? parent : file.getPath());
            }
        }
        return paths;
    }
}
