package dev.cordon.coordinator.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.storage.JarPaths;
import dev.cordon.storage.PathDigests;
import dev.cordon.storage.RecoveryPaths;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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
    private final Set<String> purgedPaths;
    private final NavigableSet<String> taintedPaths;
    private final NavigableMap<Long, FileVersion> renamedFiles = new TreeMap<>();
    private final ListMultimap<Long, FileVersion> sideOutputsByJobId = ArrayListMultimap.create();
    private final List<FileVersion> movedRecoveryCopies = new ArrayList<>();
    private final List<DerivedOutput> derivedOutputs = new ArrayList<>();
    private int redactedCount;

    ReportRedactor(Namespace namespace, Set<String> purgedPaths) {
        this.namespace = namespace;
        this.purgedPaths = purgedPaths;
        taintedPaths = new TreeSet<>(purgedPaths);
        for (FileVersion file : namespace.listVersions(CatalogPaths.ROOT)) {
            if (file.getMetadata().getFormerPathsCount() > 0) {
                renamedFiles.put(file.getVersion(), file);
            }
            if (file.getMetadata().getFormerPathsList().stream()
                    .anyMatch(path -> path.startsWith(RecoveryPaths.PREFIX))) {
                movedRecoveryCopies.add(file);
            }
            if (file.getMetadata().getCreatorJobId() != 0) {
                sideOutputsByJobId.put(file.getMetadata().getCreatorJobId(), file);
            }
        }
    }

    boolean isTainted(StoredJob job) {
        return Stream.of(
                                job.getReport().getInputPathsList(),
                                job.getSideFilePathsList(),
                                job.getPurgedPathsList(),
                                job.getUnacknowledgedPurgedPathsList())
                        .flatMap(List::stream)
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

    StoredJob redactIfTainted(StoredJob endedJob) {
        PathRedactor paths = new PathRedactor(purgedPaths);
        StoredJob job =
                fenceRecoveryDirectory(namespace.erasesCopies() ? paths.removeCreatedPaths(endedJob) : endedJob);
        JobReport report = job.getReport();
        if (!isTainted(job)) {
            return job;
        }
        redactedCount += job.getRedacted() ? 0 : 1;
        if (report.getState() == JobState.JOB_STATE_SUCCEEDED
                && !report.getOutputPath().isEmpty()) {
            taintOutput(job);
        }
        if (!namespace.hasLegacyRules()) {
            taintSideOutputs(job);
        }
        if (namespace.hasHdfsRules() && report.getState() != JobState.JOB_STATE_SUCCEEDED) {
            taintRecoveryCopies(job);
        }
        if (namespace.erasesCopies()) {
            job = paths.redactPathStates(job);
            listRunRecords(job);
        }
        JobReport.Builder redacted = report.toBuilder().clearCounters();
        if (!report.getFailure().isEmpty()) {
            redacted.setFailure("Erased by a purge of the job's input");
        }
        return job.toBuilder().setReport(redacted).setRedacted(true).build();
    }

    /** A batch copies its jobs' paths to its records. They keep a resume from repeating effects, so the user decides. */
    private void listRunRecords(StoredJob job) {
        String runId = job.getReport().getRunId();
        String directory = Catalog.RUNS_DIRECTORY + "/" + runId;
        if (!runId.isEmpty()
                && PathRedactor.hasErasedPaths(job)
                && !taintedPaths.contains(directory)
                && namespace.hasDescendants(directory)) {
            addDerivedOutputs(job, List.of(directory), List.of());
        }
    }

    /** The count makes this a purge with a receipt, also while the directory is empty. */
    private StoredJob fenceRecoveryDirectory(StoredJob job) {
        String directory = RecoveryPaths.getJobDirectory(job.getReport().getId());
        if (!mayAddRecoveryCopies(job)
                || purgedPaths.stream().noneMatch(path -> CatalogPaths.isWithin(directory, path))) {
            return job;
        }
        redactedCount++;
        return job.toBuilder().setRecoveryPurged(true).build();
    }

    /** A task that holds the write permit copies its output when it ends, which a pause can delay without limit. */
    private boolean mayAddRecoveryCopies(StoredJob job) {
        JobReport report = job.getReport();
        return namespace.hasHdfsRules()
                && report.getState() != JobState.JOB_STATE_SUCCEEDED
                && report.getHadWritePermit()
                && !report.getOutputPath().isEmpty()
                && !job.getRecoveryPurged();
    }

    /** Call after the erasure. Lists each path once, if it still stores something or a task may yet add a recovery copy. */
    List<DerivedOutput> getDerivedOutputs() {
        if (!namespace.erasesCopies()) {
            return derivedOutputs;
        }
        NavigableSet<String> storedPaths = new TreeSet<>();
        for (FileVersion file :
                derivedOutputs.isEmpty() ? List.<FileVersion>of() : namespace.listVersions(CatalogPaths.ROOT)) {
            storedPaths.add(file.getPath());
            JarPaths.findSourcePath(file.getPath()).ifPresent(storedPaths::add);
            storedPaths.addAll(file.getMetadata().getRetiredPathsList());
        }
        Set<String> listedPaths = new HashSet<>();
        return derivedOutputs.reversed().stream()
                .filter(output -> listedPaths.add(output.getOutputPath()))
                .filter(output -> output.getOutputPath().startsWith(RecoveryPaths.PREFIX)
                        || CatalogPaths.isOverlappingAny(output.getOutputPath(), storedPaths))
                .toList()
                .reversed();
    }

    private void taintOutput(StoredJob job) {
        long firstVersion = job.getFirstOutputVersion();
        Collection<FileVersion> movedFiles = renamedFiles
                .subMap(firstVersion, firstVersion + job.getOutputFileCount())
                .values();
        movedFiles.forEach(file -> taintedPaths.addAll(file.getMetadata().getFormerPathsList()));
        addDerivedOutputs(job, List.of(job.getReport().getOutputPath()), movedFiles);
    }

    /** Only the job's failure text names their directory, and the purge erases that text. */
    private void taintRecoveryCopies(StoredJob job) {
        String directory = RecoveryPaths.getJobDirectory(job.getReport().getId());
        List<FileVersion> movedFiles = movedRecoveryCopies.stream()
                .filter(file -> file.getMetadata().getFormerPathsList().stream()
                        .anyMatch(path -> CatalogPaths.isWithin(path, directory)))
                .toList();
        taintedPaths.add(directory);
        movedFiles.forEach(file -> taintedPaths.addAll(file.getMetadata().getFormerPathsList()));
        boolean isListed =
                mayAddRecoveryCopies(job) || !namespace.listVersions(directory).isEmpty();
        addDerivedOutputs(job, isListed ? List.of(directory) : List.of(), movedFiles);
    }

    /** The files that tasks wrote outside the output directory. Later jobs may have read one that is collected by now. */
    private void taintSideOutputs(StoredJob job) {
        if (job.getReport().getState() == JobState.JOB_STATE_SUCCEEDED) {
            job.getPathStatesList().stream()
                    .filter(state -> state.getWritten() && !state.getDigest().equals(PathDigests.ABSENT))
                    .forEach(state -> taintedPaths.add(state.getPath()));
        }
        List<FileVersion> storedFiles = new ArrayList<>();
        for (FileVersion file : sideOutputsByJobId.get(job.getReport().getId())) {
            taintedPaths.add(file.getPath());
            taintedPaths.addAll(file.getMetadata().getFormerPathsList());
            // A purge of a replaced version's path would erase the replacement too.
            if (!file.isRetired() || (!file.getBlocks().isEmpty() && namespace.findNode(file.getPath()) == null)) {
                storedFiles.add(file);
            }
        }
        addDerivedOutputs(job, List.of(), storedFiles);
    }

    /** Adds {@code outputPaths}, then each directory that holds only {@code files}, and each of them in another directory. */
    private void addDerivedOutputs(StoredJob job, List<String> outputPaths, Collection<FileVersion> files) {
        Set<FileVersion> fileSet = Set.copyOf(files);
        Set<String> paths = new LinkedHashSet<>(outputPaths);
        Map<String, Boolean> isExclusiveByDirectory = new HashMap<>();
        for (FileVersion file : files) {
            String parent = CatalogPaths.getParent(file.getPath());
            if (!paths.contains(parent)) {
                boolean holdsOnlyOutput = isExclusiveByDirectory.computeIfAbsent(
                        parent, _ -> fileSet.containsAll(namespace.listVersions(parent)));
                paths.add(holdsOnlyOutput ? parent : file.getPath());
            }
        }
        for (String path : paths) {
            taintedPaths.add(path);
            derivedOutputs.add(DerivedOutput.newBuilder()
                    .setJobId(job.getReport().getId())
                    .setOutputPath(path)
                    .build());
        }
    }
}
