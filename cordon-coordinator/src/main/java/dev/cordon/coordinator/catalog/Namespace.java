package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.CatalogPaths.ROOT;
import static dev.cordon.coordinator.catalog.CatalogPaths.getDescendants;
import static dev.cordon.coordinator.catalog.CatalogPaths.getParent;
import static dev.cordon.coordinator.catalog.CatalogPaths.isWithin;
import static dev.cordon.coordinator.catalog.CatalogPaths.validatePath;
import static dev.cordon.coordinator.catalog.Rejections.reject;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import dev.cordon.coordinator.catalog.PathNode.Directory;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.SetHeld;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.catalog.WithdrawBlocks;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.files.FileEntry;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Directories, current file versions, and the retired versions that jobs and readers may still use. */
final class Namespace {
    /** The number of collected versions, other than ingested ones, whose former paths are kept. */
    private static final int MAX_RENAMED_VERSIONS = 100_000;

    private final NavigableMap<String, PathNode> nodes = new TreeMap<>(Map.of(ROOT, new Directory(0, 0, "")));
    private final Set<FileVersion> retiredFiles = new LinkedHashSet<>();
    private final Set<FileVersion> changedFiles = new LinkedHashSet<>();

    private final BlockIndex blockIndex;
    private final RecoverySettings recoverySettings;
    private final ChangeStamps stamps = new ChangeStamps();
    private final PathHistory history = new PathHistory();
    private final StagedFiles stagedFiles;
    private long lastVersion;
    private long wallMillis;
    private long catalogMillis;
    private int formatVersion = CatalogFormat.VERSION;
    private long pinnedDisplacementCount;

    Namespace(BlockIndex blockIndex, RecoverySettings recoverySettings) {
        this.recoverySettings = recoverySettings;
        this.blockIndex = blockIndex;
        stagedFiles = new StagedFiles(blockIndex);
    }

    PathHistory getHistory() {
        return history;
    }

    StagedFiles getStagedFiles() {
        return stagedFiles;
    }

    /**
     * Precedes the changes of one log record. {@code wallMillis} is the modification time that they display, and every
     * {@code timeMillis} is on the catalog clock. A record must replay by the rules of its {@code formatVersion}.
     */
    void beginRecord(long wallMillis, long timeMillis, int formatVersion) {
        this.wallMillis = wallMillis;
        this.catalogMillis = timeMillis;
        this.formatVersion = formatVersion;
    }

    /** Whether the current record precedes format 4. */
    boolean hasLegacyRules() {
        return formatVersion == 0;
    }

    /** Whether a rename replaces only what HDFS would, and job views and rollbacks cover attributes. */
    boolean hasHdfsRules() {
        return formatVersion >= 7;
    }

    /** Whether a policy's correction keeps the segments that versions of another content at its own paths need. */
    boolean correctsOnlyPublishedContents() {
        return formatVersion >= 7;
    }

    /** Whether a backup keeps every version that it names, and a job's output replaces no ingested file. */
    boolean protectsReplacedFiles() {
        return formatVersion >= 8;
    }

    /** Whether the dictionary records a loss of entries, and the release of an outdated file starts a search. */
    boolean keepsFieldsWithheld() {
        return formatVersion >= 8;
    }

    /** Whether a purge covers the copies of jars, and the paths in the records of jobs and requests. */
    boolean erasesCopies() {
        return formatVersion >= 8;
    }

    long getWallMillis() {
        return wallMillis;
    }

    @Nullable
    PathNode findNode(String path) {
        return nodes.get(validatePath(path));
    }

    PathNode getNode(String path) {
        return getNode(path, 0, TaskStage.TASK_STAGE_REDUCE);
    }

    /** The node as a running job sees it, or with job 0 the current one. */
    PathNode getNode(String path, long jobId, TaskStage stage) {
        PathNode node = history.findState(path, jobId, stage) instanceof PathHistory.State state
                ? findFormerNode(path, state)
                : findNode(path);
        if (node == null) {
            throw reject(Status.NOT_FOUND, "%s: no such file or directory", path);
        }
        return node;
    }

    private static @Nullable PathNode findFormerNode(String path, PathHistory.State state) {
        if (state.isPurged()) {
            throw reject(Status.OUT_OF_RANGE, "%s was purged after the job was submitted", path);
        }
        return state.findView();
    }

    FileVersion getFile(String path) {
        if (getNode(path) instanceof FileVersion file) {
            return file;
        }
        throw reject(Status.FAILED_PRECONDITION, "%s is a directory", path);
    }

    private @Nullable PathNode putNode(String path, PathNode node) {
        updateParentTime(path);
        return recordChange(path, nodes.put(path, node));
    }

    /** As in HDFS, a directory has the time at which its entries last changed. No snapshot holds that of the root. */
    private void updateParentTime(String path) {
        String parent = getParent(path);
        if (!hasLegacyRules() && !parent.equals(ROOT) && nodes.get(parent) instanceof Directory earlier) {
            nodes.put(parent, earlier.withModifiedMillis(wallMillis));
            history.recordTimeChange(parent, earlier);
        }
    }

    /** Gives a current version that {@link #removeNode} has detached a free path. */
    void attachFile(String path, FileVersion file, long timeMillis) {
        createDirectories(getParent(path), timeMillis, file.getMetadata().getOwner());
        file.setPath(path);
        putNode(path, file);
    }

    /** The caller attaches a removed file again, or retires it. */
    @Nullable
    PathNode removeNode(String path) {
        updateParentTime(path);
        if (hasHdfsRules() && !getParent(path).equals(ROOT) && nodes.get(getParent(path)) instanceof Directory parent) {
            nodes.put(getParent(path), parent.withDeletionMillis(catalogMillis));
        }
        return recordChange(path, nodes.remove(path));
    }

    private @Nullable PathNode recordChange(String path, @Nullable PathNode previous) {
        stamps.recordChange(path);
        history.recordChange(path, captureState(previous));
        if (previous instanceof FileVersion file && file.isPinned()) {
            pinnedDisplacementCount++;
        }
        return previous;
    }

    private PathHistory.State captureState(@Nullable PathNode node) {
        return new PathHistory.State(
                node, false, hasHdfsRules() && node instanceof FileVersion ? node.getAttributes() : null);
    }

    long getChangeStamp(String path) {
        getNode(path);
        return stamps.getStamp(path);
    }

    /** Grows when a pinned version is replaced, deleted or renamed. Local to this member. */
    long getPinnedDisplacementCount() {
        return pinnedDisplacementCount;
    }

    /** The status as it is now, which any thread may build later. */
    static Supplier<PathStatus> captureStatus(String path, PathNode node, boolean includeBlocks) {
        Supplier<FileEntry> entry = switch (node) {
            case Directory directory -> directory::toEntry;
            case FileVersion file when includeBlocks -> file.captureEntry();
            case FileVersion file -> {
                FileEntry metadata = file.getMetadata();
                yield () -> metadata.toBuilder().clearTable().build();
            }
        };
        return () -> PathStatus.newBuilder()
                .setEntry(entry.get().toBuilder().setPath(path))
                .setDirectory(node instanceof Directory)
                .build();
    }

    List<Supplier<PathStatus>> listStatus(String path, boolean recursive, boolean includeBlocks) {
        return listStatus(path, recursive, includeBlocks, 0, TaskStage.TASK_STAGE_REDUCE);
    }

    /** Lists {@code path} as a running job sees it, or with job 0 as it is. */
    List<Supplier<PathStatus>> listStatus(
            String path, boolean recursive, boolean includeBlocks, long jobId, TaskStage stage) {
        if (getNode(path, jobId, stage) instanceof FileVersion file) {
            return List.of(captureStatus(path, file, includeBlocks));
        }
        NavigableMap<String, PathNode> listed = new TreeMap<>();
        NavigableMap<String, PathNode> descendants = getDescendants(nodes, path);
        if (recursive) {
            listed.putAll(descendants);
        }
        Map.Entry<String, PathNode> entry = recursive ? null : descendants.firstEntry();
        while (entry != null) {
            String parent = getParent(entry.getKey());
            if (parent.equals(path)) {
                listed.put(entry.getKey(), entry.getValue());
                entry = descendants.higherEntry(entry.getKey());
            } else {
                entry = descendants.ceilingEntry(CatalogPaths.getSubtreeEnd(parent));
            }
        }
        history.forEachState(path, jobId, stage, (changedPath, state) -> {
            if (recursive || getParent(changedPath).equals(path)) {
                listed.compute(changedPath, (_, _) -> findFormerNode(changedPath, state));
            }
        });
        List<Supplier<PathStatus>> statuses = new ArrayList<>();
        listed.forEach((listedPath, node) -> statuses.add(captureStatus(listedPath, node, includeBlocks)));
        return statuses;
    }

    /** The node at {@code path} and everything below it as a running job sees them, less what was purged since. */
    List<PathStatus> listSubtree(String path, long jobId) {
        Map<String, PathNode> subtree = new TreeMap<>(copySubtree(path));
        history.forEachState(
                path,
                jobId,
                TaskStage.TASK_STAGE_SETUP,
                (changedPath, state) -> subtree.compute(changedPath, (_, _) -> state.findView()));
        if (history.findState(path, jobId, TaskStage.TASK_STAGE_SETUP) instanceof PathHistory.State state) {
            subtree.compute(path, (_, _) -> state.findView());
        }
        return subtree.entrySet().stream()
                .map(entry ->
                        captureStatus(entry.getKey(), entry.getValue(), false).get())
                .toList();
    }

    /** The node at {@code path}, if any, and everything below it. */
    private Map<String, PathNode> copySubtree(String path) {
        Map<String, PathNode> subtree = new LinkedHashMap<>();
        PathNode node = findNode(path);
        if (node != null) {
            subtree.put(path, node);
            subtree.putAll(getDescendants(nodes, path));
        }
        return subtree;
    }

    Stream<FileVersion> streamCurrentFiles(String path) {
        return copySubtree(path).values().stream()
                .filter(FileVersion.class::isInstance)
                .map(FileVersion.class::cast);
    }

    /** As {@code ListStatusRequest.lists_tables}. */
    List<PathStatus> listTables(String path) {
        Set<List<Object>> kinds = new HashSet<>();
        return streamCurrentFiles(path)
                .map(FileVersion::getMetadata)
                .filter(file -> file.hasTable()
                        && kinds.add(List.of(
                                getParent(file.getPath()),
                                file.getFormerPathsList().stream()
                                        .map(CatalogPaths::getParent)
                                        .toList(),
                                file.getTable(),
                                file.getHasUnconfirmedPolicy(),
                                file.getHasRelabeledPolicy())))
                .map(file -> PathStatus.newBuilder().setEntry(file).build())
                .toList();
    }

    /** Current and retired versions at or below {@code path}. */
    List<FileVersion> listVersions(String path) {
        return Stream.concat(
                        streamCurrentFiles(path), retiredFiles.stream().filter(file -> isWithin(file.getPath(), path)))
                .toList();
    }

    /** Returns {@code path} or one of its ancestors, if that is a file. */
    @Nullable
    String findFileOnPath(String path) {
        for (String ancestor = validatePath(path); !ancestor.equals(ROOT); ancestor = getParent(ancestor)) {
            if (nodes.get(ancestor) instanceof FileVersion) {
                return ancestor;
            }
        }
        return null;
    }

    void validateDirectoryPath(String path) {
        if (findFileOnPath(path) instanceof String file) {
            throw reject(Status.ALREADY_EXISTS, "%s exists and is not a directory", file);
        }
    }

    /** The caller has validated the path with {@link #validateDirectoryPath}. */
    void createDirectories(String path, long timeMillis, String user) {
        history.recordDirectoryUse(path);
        for (String ancestor = path; !nodes.containsKey(ancestor); ancestor = getParent(ancestor)) {
            putNode(ancestor, new Directory(wallMillis, timeMillis, user));
        }
    }

    /** Adds a validated file as the next version, and retires the version that it replaces. */
    void addFile(FileEntry entry, long timeMillis, String user) {
        createDirectories(getParent(entry.getPath()), timeMillis, user);
        FileVersion file = createVersion(new NodeAttributes(wallMillis, entry.getAttributes())
                .applyRequest(entry.getAttributes())
                .writeTo(entry.toBuilder())
                .clearWriterTag()
                .setVersion(++lastVersion)
                .setModifiedCatalogMillis(timeMillis)
                .setOwner(user)
                .build());
        if (putNode(entry.getPath(), file) instanceof FileVersion replaced) {
            retireFile(replaced, timeMillis);
        }
        stagedFiles.removeFile(entry.getPath());
        changedFiles.add(file);
    }

    private FileVersion createVersion(FileEntry entry) {
        return FileVersion.create(entry, blockIndex);
    }

    void retireFile(FileVersion file, long timeMillis) {
        file.retire(timeMillis);
        retiredFiles.add(file);
        changedFiles.add(file);
    }

    /** Removes the subtree, except the paths in {@code keptPaths} and the root. Returns the number of files removed. */
    int removeSubtree(String path, Set<String> keptPaths, long timeMillis) {
        int fileCount = 0;
        for (String removedPath : copySubtree(path).keySet()) {
            if (!removedPath.equals(ROOT)
                    && !keptPaths.contains(removedPath)
                    && removeNode(removedPath) instanceof FileVersion file) {
                retireFile(file, timeMillis);
                fileCount++;
            }
        }
        return fileCount;
    }

    boolean hasDescendants(String path) {
        return !getDescendants(nodes, path).isEmpty();
    }

    /** Deletes {@code target}, whose parent must be a directory outside {@code source}. Returns the number of files moved. */
    int moveSubtree(String source, String target, long timeMillis) {
        Map<String, PathNode> moved = copySubtree(source);
        for (String path : moved.keySet()) {
            validatePath(target + path.substring(source.length()));
        }
        removeSubtree(target, Set.of(), timeMillis);
        // A purge of the new path would miss them.
        stagedFiles.removeSubtree(source, false);
        int fileCount = (int) streamCurrentFiles(source).count();
        // A retired version follows the file that replaced it, so that a purge of the new path reaches it.
        for (FileVersion file : listVersions(source)) {
            if (file.isRetired() && !hasLegacyRules()) {
                file.addRetiredPath();
            }
            file.setPath(target + file.getPath().substring(source.length()));
        }
        moved.forEach((path, node) -> {
            String newPath = target + path.substring(source.length());
            recordChange(path, nodes.remove(path));
            recordChange(newPath, nodes.put(newPath, node));
        });
        updateParentTime(source);
        updateParentTime(target);
        return fileCount;
    }

    /** Replaces the current version {@code file} by a new one with the same blocks. */
    void replaceVersion(FileVersion file, NodeAttributes attributes, long timeMillis) {
        FileVersion next = createVersion(attributes
                .writeTo(file.getEntry().toBuilder())
                .setVersion(++lastVersion)
                .build());
        recordChange(file.getPath(), nodes.put(file.getPath(), next));
        retireFile(file, timeMillis);
    }

    /** A file keeps its version. Running jobs see the earlier attributes, and a rollback restores them. */
    void changeAttributes(String path, NodeAttributes attributes) {
        PathNode node = getNode(path);
        if (node instanceof Directory directory) {
            history.recordDirectoryUse(path);
            history.recordTimeChange(path, directory);
        }
        if (hasHdfsRules()) {
            history.recordAttributeChange(path, captureState(node));
        }
        switch (node) {
            case Directory directory -> nodes.put(path, directory.withAttributes(attributes));
            case FileVersion file -> file.setAttributes(attributes);
        }
    }

    /** A hold also covers retired versions. A release does not: they were not rescanned. */
    int setHeld(SetHeld request) {
        getNode(request.getPath());
        return setHeld(request.getPath(), request.getHeld(), _ -> true);
    }

    int setHeld(String path, boolean held, Predicate<FileEntry> isSelected) {
        int fileCount = 0;
        for (FileVersion file : listVersions(path)) {
            FileEntry metadata = file.getMetadata();
            if (metadata.hasTable()
                    && metadata.getHeld() != held
                    && (held || !file.isRetired())
                    && isSelected.test(metadata)) {
                file.setHeld(held);
                changedFiles.add(file);
                fileCount += file.isRetired() ? 0 : 1;
            }
        }
        return fileCount;
    }

    void withdrawBlocks(WithdrawBlocks request) {
        Multimap<Long, WithdrawnBlock> blocksByVersion =
                Multimaps.index(request.getBlocksList(), WithdrawnBlock::getFileVersion);
        List<FileVersion> named = request.getBlocksList().stream()
                .flatMap(block -> nodes.get(block.getPath()) instanceof FileVersion file
                                && file.getVersion() == block.getFileVersion()
                        ? Stream.of(file)
                        : Stream.empty())
                .distinct()
                .toList();
        for (FileVersion file : named.size() == blocksByVersion.keySet().size() ? named : listVersions(ROOT)) {
            if (blocksByVersion.containsKey(file.getVersion())) {
                file.withdrawBlocks(blocksByVersion.get(file.getVersion()), keepsFieldsWithheld() ? lastVersion : 0);
                changedFiles.add(file);
            }
        }
    }

    /** As {@link #listVersions}, with those that were retired at or below {@code path} and renamed since. */
    List<FileVersion> listPurgedVersions(String path) {
        return Stream.concat(
                        listVersions(path).stream(),
                        retiredFiles.stream()
                                .filter(file -> file.getMetadata().getRetiredPathsList().stream()
                                        .anyMatch(earlier -> isWithin(earlier, path))))
                .distinct()
                .toList();
    }

    ChangeResult.Builder purgePath(String path, long timeMillis) {
        List<FileVersion> versions = listPurgedVersions(path);
        CatalogPaths.validateOutsideDictionary(path);
        if (versions.stream().anyMatch(FileVersion::isPinned)) {
            throw reject(Status.FAILED_PRECONDITION, "%s is read by a running job; wait for it or kill it", path);
        }
        fenceWriters(versions, timeMillis);
        stagedFiles.removeSubtree(path, true);
        ChangeResult.Builder result = ChangeResult.newBuilder()
                .setFileCount(
                        versions.stream().filter(file -> file.getVersion() != 0).count());
        removeSubtree(path, Set.of(), timeMillis);
        eraseVersions(versions, result);
        Set<String> contentHashes = new TreeSet<>();
        versions.forEach(file -> contentHashes.addAll(listDictionaryHashes(file)));
        listVersions(ROOT).forEach(file -> listDictionaryHashes(file).forEach(contentHashes::remove));
        contentHashes.remove("");
        return result.setPurgedDictionarySegmentCount(
                new DictionaryFiles(this).purgeContents(contentHashes, timeMillis));
    }

    /** Makes orphans of the unpublished blobs of the declarations among {@code versions}. */
    void fenceWriters(List<FileVersion> versions, long timeMillis) {
        Set<String> writerTags = new TreeSet<>();
        versions.forEach(file -> writerTags.add(file.getMetadata().getWriterTag()));
        writerTags.remove("");
        writerTags.forEach(writerTag -> blockIndex.fenceWriter(writerTag, timeMillis));
    }

    /** Names the directories of the dictionary that hold the version's labeled values. */
    static List<String> listDictionaryHashes(FileVersion file) {
        FileEntry metadata = file.getMetadata();
        return Stream.concat(Stream.of(metadata.getContentHash()), metadata.getDictionaryBasesList().stream())
                .toList();
    }

    /** The versions must be retired and unpinned. */
    void eraseVersions(List<FileVersion> versions, ChangeResult.Builder result) {
        history.recordErasure(versions);
        for (FileVersion file : versions) {
            retiredFiles.remove(file);
            for (StoredBlock stored : file.getBlocks()) {
                if (blockIndex.removeReference(stored)) {
                    blockIndex.markPurged(stored.getBlobId().toString());
                    result.setPurgedBlockCount(result.getPurgedBlockCount() + 1);
                    result.setPurgedStoredBytes(result.getPurgedStoredBytes() + stored.getStoredBytes());
                }
            }
        }
    }

    void addPins(Collection<FileVersion> files, int count) {
        files.forEach(file -> file.addPins(count));
    }

    /** Deletes each entry of {@code directory} in which nothing was modified since {@code cutoffMillis}. */
    void expireEntries(String directory, long cutoffMillis, long timeMillis) {
        if (!(findNode(directory) instanceof Directory)) {
            return;
        }
        for (PathStatus child : Lists.transform(listStatus(directory, false, false), Supplier::get)) {
            String path = child.getEntry().getPath();
            if (child.getEntry().getModifiedCatalogMillis() < cutoffMillis
                    && listStatus(path, true, false).stream()
                            .map(Supplier::get)
                            .allMatch(status -> status.getEntry().getModifiedCatalogMillis() < cutoffMillis)) {
                removeSubtree(path, Set.of(), timeMillis);
            }
        }
    }

    /**
     * Forgets the unpinned versions that were retired before the horizon. Of an ingested version, the path and content
     * hash remain, so that a later purge finds its dictionary segments; of a renamed one, the paths under which jobs read it.
     */
    void dropRetiredFiles() {
        stagedFiles.dropExpiredFiles();
        SnapshotHeader backup = recoverySettings.getLatestBackup();
        SnapshotHeader lagging = recoverySettings.getLaggingCatalog();
        Set<List<Object>> keptContents = new HashSet<>();
        Set<PathNode> restorable = history.getUndoLog().listNodes();
        long renamedCount =
                retiredFiles.stream().filter(Namespace::isRenamedRawFile).count();
        for (FileVersion file : List.copyOf(retiredFiles)) {
            boolean keepsPaths = !hasLegacyRules() && isRenamedRawFile(file) && renamedCount-- <= MAX_RENAMED_VERSIONS;
            if (file.isPinned()
                    || restorable.contains(file)
                    || file.getRetiredMillis() >= blockIndex.getHorizonMillis()
                    || (isNamedBy(file, backup) && (protectsReplacedFiles() || hasCurrentContent(file)))
                    || (isNamedBy(file, lagging) && hasCurrentContent(file))) {
                continue;
            }
            retiredFiles.remove(file);
            file.getBlocks().forEach(blockIndex::removeReference);
            String contentHash = file.getMetadata().getContentHash();
            List<String> bases =
                    hasLegacyRules() ? List.of() : file.getMetadata().getDictionaryBasesList();
            long creatorJobId = hasLegacyRules() ? 0 : file.getMetadata().getCreatorJobId();
            if ((keepsPaths || !contentHash.isEmpty())
                    && keptContents.add(List.of(
                            file.getPath(),
                            contentHash,
                            bases,
                            creatorJobId,
                            file.getVersion() == 0,
                            file.getMetadata().getFormerPathsList()))) {
                addRetiredFile(
                        FileEntry.newBuilder()
                                .setPath(file.getPath())
                                .setVersion(file.getVersion())
                                .setContentHash(contentHash)
                                .addAllDictionaryBases(bases)
                                .setCreatorJobId(creatorJobId)
                                .addAllFormerPaths(file.getMetadata().getFormerPathsList())
                                .addAllRetiredPaths(file.getMetadata().getRetiredPathsList())
                                .build(),
                        file.getRetiredMillis());
            }
        }
    }

    private static boolean isRenamedRawFile(FileVersion file) {
        return file.getVersion() != 0
                && file.getMetadata().getContentHash().isEmpty()
                && file.getMetadata().getFormerPathsCount() > 0;
    }

    /** The versions for which {@link FileVersion#isReleased} or the withdrawn blocks may have changed since the last call. */
    List<FileVersion> drainChangedFiles() {
        List<FileVersion> files = List.copyOf(changedFiles);
        changedFiles.clear();
        return files;
    }

    /** What {@link #drainChangedFiles} would return. */
    Collection<FileVersion> getChangedFiles() {
        return changedFiles;
    }

    long getLastVersion() {
        return lastVersion;
    }

    /** A recovery from {@code snapshot} loses every later version, so it needs the blobs of this one. */
    private static boolean isNamedBy(FileVersion retired, SnapshotHeader snapshot) {
        return !retired.getBlocks().isEmpty()
                && retired.getVersion() <= snapshot.getLastVersion()
                && retired.getRetiredMillis() >= snapshot.getCatalogMillis();
    }

    /** A relabeling, a release or a repeated write stores a file's content again. */
    private boolean hasCurrentContent(FileVersion retired) {
        return findNode(retired.getPath()) instanceof FileVersion current && current.hasSameContent(retired);
    }

    RecoverySettings getRecoverySettings() {
        return recoverySettings;
    }

    Collection<FileVersion> getRetiredFiles() {
        return retiredFiles;
    }

    void restoreLastVersion(long version) {
        lastVersion = version;
    }

    PathNode restorePath(PathStatus status) {
        FileEntry entry = status.getEntry();
        if (entry.getModifiedCatalogMillis() == 0) {
            entry = entry.toBuilder()
                    .setModifiedCatalogMillis(entry.getModifiedMillis())
                    .build();
        }
        PathNode node = status.getDirectory() ? Directory.fromEntry(entry) : createVersion(entry);
        nodes.put(entry.getPath(), node);
        return node;
    }

    FileVersion addRetiredFile(FileEntry entry, long retiredMillis) {
        FileVersion file = createVersion(entry);
        file.retire(retiredMillis);
        retiredFiles.add(file);
        return file;
    }
}
