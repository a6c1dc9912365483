package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.CatalogPaths.ROOT;
import static dev.cordon.coordinator.catalog.CatalogPaths.getParent;
import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.CommitDictionaryMerge;
import dev.cordon.protocol.catalog.DeclareIngest;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.AttributeChanges;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.RecoveryPaths;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Publishes several files in one step: it validates all of them before it adds the first. */
record Publisher(Namespace namespace, BlockIndex blockIndex) {
    private static final Pattern CONTENT_HASH = Pattern.compile("[0-9a-f]{0,128}");

    ChangeResult publishFiles(Publish request, long timeMillis, String user) {
        return publishFiles(request, Set.of(), timeMillis, user);
    }

    /** @param supersededPaths files that the caller deletes next, and that may therefore make way for a directory */
    ChangeResult publishFiles(Publish request, Set<String> supersededPaths, long timeMillis, String user) {
        String replacedDirectory = request.getReplacedDirectory();
        if (!replacedDirectory.isEmpty()) {
            namespace.validateDirectoryPath(replacedDirectory);
            CatalogPaths.validateOutsideDictionary(replacedDirectory);
        }
        validatePreconditions(request);
        Set<String> filePaths = new HashSet<>();
        Set<String> directoryPaths = new HashSet<>();
        List<FileEntry> addedFiles = new ArrayList<>();
        Set<String> obstacles = new TreeSet<>();
        ChangeResult.Builder result = ChangeResult.newBuilder();
        for (FileEntry file : request.getFilesList()) {
            String path = CatalogPaths.validatePath(file.getPath());
            validateContentHash(file);
            PathOperations.throwRefusal(path, AttributeChanges.findRefusal(file.getAttributes()));
            if (!filePaths.add(path)) {
                throw reject(Status.INVALID_ARGUMENT, "%s is published twice in one request", path);
            }
            addAncestors(path, directoryPaths);
            if (findRemovableObstacle(path, request, supersededPaths) instanceof String obstacle) {
                validateBlocks(file);
                addedFiles.add(file);
                obstacles.add(obstacle);
                continue;
            }
            namespace.validateDirectoryPath(getParent(path));
            if (!request.containsExpectedVersions(path) && isSkipped(file, request.getExistingFileRule())) {
                result.addSkippedPaths(path);
            } else {
                validateBlocks(file);
                addedFiles.add(file);
            }
        }
        for (FileEntry file : addedFiles) {
            if (directoryPaths.contains(file.getPath()) || CatalogPaths.isWithin(replacedDirectory, file.getPath())) {
                throw reject(Status.INVALID_ARGUMENT, "%s is published as a file and as a directory", file.getPath());
            }
        }
        List<FileEntry> witnessedSegments = request.getWitnessedSegmentsList().stream()
                .filter(segment -> namespace.findNode(segment.getPath()) == null)
                .toList();
        witnessedSegments.forEach(this::validateWitnessedSegment);
        validateDeletions(request, filePaths);
        obstacles.forEach(path -> namespace.removeSubtree(path, Set.of(), timeMillis));
        addedFiles.forEach(file -> describeHold(file, result));
        if (!replacedDirectory.isEmpty()) {
            for (String path : request.getExpectedVersionsMap().keySet()) {
                filePaths.add(path);
                addAncestors(path, directoryPaths);
            }
            filePaths.addAll(directoryPaths);
            namespace.removeSubtree(replacedDirectory, filePaths, timeMillis);
            namespace.createDirectories(replacedDirectory, timeMillis, user);
        }
        DictionaryFiles dictionary = new DictionaryFiles(namespace);
        for (FileEntry file : addedFiles) {
            if (DictionaryPaths.isIn(DictionaryPaths.CONTENTS, file.getPath())) {
                dictionary.addSegment(file, timeMillis, user);
            } else {
                namespace.addFile(
                        new RecoveryHolds(namespace).inheritMark(inheritAttributes(file, request)), timeMillis, user);
            }
        }
        if (namespace.keepsFieldsWithheld() && !request.getDictionaryVersion().isEmpty()) {
            dictionary.searchOutdatedFiles(addedFiles, timeMillis, user);
        }
        witnessedSegments.forEach(segment -> dictionary.addSegment(segment, timeMillis, user));
        if (request.getSupersededSegmentPathsCount() > 0) {
            dictionary.removeSupersededSegments(request.getSupersededSegmentPathsList(), addedFiles, timeMillis, user);
        }
        return result.setFileCount(addedFiles.size()).build();
    }

    /** Refuses a file in the recovery directory of a job whose ID {@code isPurged} accepts. */
    static void validateRecoveryCopies(Publish request, LongPredicate isPurged) {
        for (FileEntry file : request.getFilesList()) {
            if (RecoveryPaths.findJobId(file.getPath()).stream().anyMatch(isPurged)) {
                throw reject(Status.FAILED_PRECONDITION, "%s is in a purged recovery directory", file.getPath());
            }
        }
    }

    private void validateDeletions(Publish request, Set<String> publishedPaths) {
        if (!request.hasExpectedDeletions()) {
            return;
        }
        Set<String> expectedPaths = Set.copyOf(request.getExpectedDeletions().getPathsList());
        namespace
                .streamCurrentFiles(request.getReplacedDirectory())
                .map(FileVersion::getPath)
                .forEach(path -> {
                    if (!publishedPaths.contains(path)
                            && !request.containsExpectedVersions(path)
                            && !expectedPaths.contains(path)) {
                        throw reject(
                                Status.ABORTED,
                                "another command added %s, which --prune would delete; repeat this one",
                                path);
                    }
                });
    }

    private void validateWitnessedSegment(FileEntry segment) {
        if (!DictionaryPaths.isIn(DictionaryPaths.CONTENTS, segment.getPath())) {
            throw reject(Status.INVALID_ARGUMENT, "%s is not below %s", segment.getPath(), DictionaryPaths.CONTENTS);
        }
        namespace.validateDirectoryPath(getParent(segment.getPath()));
        validateContentHash(segment);
        validateBlocks(segment);
    }

    /** A relabeling or a release changes no content, so its version keeps the time and the attributes that the file has now. */
    private FileEntry inheritAttributes(FileEntry file, Publish request) {
        if (request.getExistingFileRule() != ExistingFileRule.EXISTING_FILE_RULE_REPLACE_VERSION
                || !namespace.hasHdfsRules()
                || !(namespace.findNode(file.getPath()) instanceof FileVersion replaced)) {
            return file;
        }
        NodeAttributes current = replaced.getAttributes();
        return file.toBuilder()
                .setAttributes(current.attributes().toBuilder().setModifiedMillis(current.modifiedMillis()))
                .build();
    }

    /** Returns the directory at {@code path}, or the file above it, if the request does away with that anyway. */
    private @Nullable String findRemovableObstacle(String path, Publish request, Set<String> supersededPaths) {
        String obstacle = namespace.findNode(path) instanceof PathNode.Directory
                ? path
                : namespace.findFileOnPath(getParent(path));
        if (obstacle == null || namespace.hasLegacyRules()) {
            return null;
        }
        String replaced = request.getReplacedDirectory();
        boolean isReplaced = !replaced.isEmpty() && CatalogPaths.isWithin(obstacle, replaced);
        return (isReplaced || !supersededPaths.isEmpty())
                        && namespace
                                .streamCurrentFiles(obstacle)
                                .map(FileVersion::getPath)
                                .allMatch(file -> isReplaced
                                        ? !request.containsExpectedVersions(file)
                                        : supersededPaths.contains(file))
                ? obstacle
                : null;
    }

    private void describeHold(FileEntry file, ChangeResult.Builder result) {
        boolean wasHeld = isHeld(file.getPath());
        if (namespace.hasLegacyRules() || !file.hasTable() || file.getHeld() == wasHeld) {
            return;
        }
        if (wasHeld) {
            result.addReleasedPaths(file.getPath());
        } else {
            result.addHeldPaths(file.getPath());
        }
    }

    private static void addAncestors(String path, Set<String> directoryPaths) {
        for (String parent = getParent(path); !parent.equals(ROOT); parent = getParent(parent)) {
            directoryPaths.add(parent);
        }
    }

    /** Checks that what the client based its files on still holds. */
    private void validatePreconditions(Publish request) {
        new TreeMap<>(request.getExpectedVersionsMap()).forEach((path, version) -> {
            if (!(namespace.findNode(path) instanceof FileVersion file && file.getVersion() == version)) {
                throw reject(Status.ABORTED, "another command replaced, renamed or deleted %s; repeat this one", path);
            }
        });
        new TreeMap<>(request.getExpectedPolicyHashesMap()).forEach(this::validatePolicyHash);
        // SetHeld changes no version.
        for (FileEntry file : request.getFilesList()) {
            if (request.getKeepsHolds() && !file.getHeld() && isHeld(file.getPath())) {
                throw reject(Status.ABORTED, "another command held %s; repeat this one", file.getPath());
            }
        }
        request.getSupersededSegmentPathsList().forEach(CatalogPaths::validatePath);
        if (!request.getRequiredSegmentPathsList().stream()
                .allMatch(path -> namespace.findNode(path) instanceof FileVersion)) {
            throw reject(
                    Status.ABORTED,
                    "a purge, a relabeling or a restore removed the files' values from the dictionary; repeat the command");
        }
        if (!request.getDictionaryVersion().isEmpty()
                && !request.getDictionaryVersion().equals(new DictionaryFiles(namespace).computeVersion())) {
            throw reject(Status.ABORTED, "the dictionary has changed since the files were sanitized");
        }
    }

    private void validatePolicyHash(String directory, String expectedHash) {
        List<String> hashes = namespace
                .streamCurrentFiles(CatalogPaths.validatePath(directory))
                .map(FileVersion::getMetadata)
                .filter(FileEntry::hasTable)
                .map(file -> file.getTable().getPolicyHash())
                .distinct()
                .toList();
        // The dataset's other partitions may have another policy by now.
        if (hashes.isEmpty()) {
            throw reject(
                    Status.ABORTED,
                    "another command deleted or renamed the files below %s, whose policy was inherited; repeat this one",
                    directory);
        }
        if (!hashes.equals(List.of(expectedHash))) {
            throw reject(
                    Status.ABORTED,
                    "another command changed the policy of the files below %s; repeat this one",
                    directory);
        }
    }

    private boolean isHeld(String path) {
        return namespace.findNode(path) instanceof FileVersion file
                && file.getMetadata().getHeld();
    }

    void stageFiles(List<FileEntry> files, long timeMillis) {
        for (FileEntry file : files) {
            CatalogPaths.validatePath(file.getPath());
            validateBlocks(file);
        }
        files.forEach(file -> namespace.getStagedFiles().addFile(file, timeMillis));
    }

    void commitDictionaryMerge(CommitDictionaryMerge request, long timeMillis, String user) {
        DictionaryFiles dictionary = new DictionaryFiles(namespace);
        dictionary.validateMerge(request);
        validateBlocks(request.getMerged());
        dictionary.eraseMergeInputs(request, timeMillis);
        namespace.addFile(request.getMerged(), timeMillis, user);
    }

    /** Records each file as a retired version without blocks, which is all that a purge needs. */
    void declareIngest(DeclareIngest request, long timeMillis) {
        for (FileEntry file : request.getFilesList()) {
            CatalogPaths.validatePath(file.getPath());
            validateContentHash(file);
        }
        for (FileEntry file : request.getFilesList()) {
            namespace.addRetiredFile(
                    FileEntry.newBuilder()
                            .setPath(file.getPath())
                            .setContentHash(file.getContentHash())
                            .setWriterTag(file.getWriterTag())
                            .build(),
                    timeMillis);
        }
    }

    private static void validateContentHash(FileEntry file) {
        if (!CONTENT_HASH.matcher(file.getContentHash()).matches()) {
            throw reject(Status.INVALID_ARGUMENT, "%s: content_hash is not hexadecimal", file.getPath());
        }
    }

    void validateBlocks(FileEntry file) {
        file.getBlocksList().forEach(block -> blockIndex.validateBlock(file.getPath(), block));
        long blockBytes = FileBlocks.listContentBlocks(file).stream()
                .mapToLong(Block::getLength)
                .sum();
        if (blockBytes != file.getLength()) {
            throw reject(
                    Status.INVALID_ARGUMENT,
                    "%s: length is %d, but its blocks hold %d bytes",
                    file.getPath(),
                    file.getLength(),
                    blockBytes);
        }
    }

    private boolean isSkipped(FileEntry file, ExistingFileRule rule) {
        String path = file.getPath();
        PathNode node = namespace.findNode(path);
        if (node instanceof PathNode.Directory) {
            throw reject(Status.ALREADY_EXISTS, "%s exists and is a directory", path);
        }
        FileEntry existing = node instanceof FileVersion version ? version.getMetadata() : null;
        if (rule == ExistingFileRule.EXISTING_FILE_RULE_REPLACE_VERSION) {
            long currentVersion = existing == null ? 0 : existing.getVersion();
            if (currentVersion != file.getVersion()) {
                throw reject(Status.ABORTED, "%s has version %d, expected %d", path, currentVersion, file.getVersion());
            }
            return false;
        }
        if (existing == null) {
            return false;
        }
        boolean identical =
                !file.getContentHash().isEmpty() && file.getContentHash().equals(existing.getContentHash());
        return switch (rule) {
            case EXISTING_FILE_RULE_REPLACE -> false;
            case EXISTING_FILE_RULE_REPLACE_DIFFERENT ->
                identical
                        && file.getTable()
                                .getPolicyHash()
                                .equals(existing.getTable().getPolicyHash());
            case EXISTING_FILE_RULE_SKIP_IDENTICAL -> {
                if (!identical) {
                    throw reject(Status.ALREADY_EXISTS, "%s already exists with other content", path);
                }
                yield true;
            }
            default -> throw reject(Status.ALREADY_EXISTS, "%s already exists", path);
        };
    }
}
