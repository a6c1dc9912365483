package dev.cordon.cli;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/** The changes that a recovery has lost. Each may have protected data, unless it is repeated. Takes the records oldest first. */
final class LostChanges {
    private static final String LABELING = "ingest or relabeling";

    static final Map<AccessKind, String> ACTIONS_BY_KIND = Map.of(
            AccessKind.ACCESS_KIND_INGEST, LABELING,
            AccessKind.ACCESS_KIND_RELABEL, LABELING,
            AccessKind.ACCESS_KIND_HOLD, "hold",
            AccessKind.ACCESS_KIND_PURGE, "purge",
            AccessKind.ACCESS_KIND_RENAME, "rename",
            AccessKind.ACCESS_KIND_DELETE, "deletion");

    record PathChange(String action, String path) {}

    /** One lost record, or the consecutive lost ingests and relabelings of one path. */
    private static final class LostChange {
        final PathChange key;
        /** The record's path, and the paths that later renames may have given it. */
        final Set<String> paths = new LinkedHashSet<>();
        /** The sanitized IDs of each version since the latest lost ingest. Empty without such an ingest. */
        final Set<List<String>> ingestedVersions = new HashSet<>();

        AccessRecord record;
        int recordIndex;
        boolean isRepeated;
        /** For a rename: whether it is paired with a repetition of its own. */
        boolean isPaired;

        boolean hasLaterIngest;
        boolean isIngestRepeated;
        /** For a relabeling or a hold: whether no record has removed the file since the recovery. */
        boolean isFileExpected;
        /** Whether the file was removed or got another policy since the recovery, so it may not show the replaced policy. */
        boolean isRestoredPolicyRemoved;
        /** The file's policy before the change, or empty if no kept record gives it. */
        String previousPolicyHash = "";

        LostChange(PathChange key, AccessRecord record) {
            this.key = key;
            this.record = record;
            paths.add(key.path());
        }

        boolean hasPathWithin(String root) {
            return paths.stream().anyMatch(path -> isWithin(path, root));
        }

        void compareRepetition(AccessRecord repetition) {
            hasLaterIngest |= repetition.getKind() == AccessKind.ACCESS_KIND_INGEST;
            isIngestRepeated |=
                    hasLaterIngest && ingestedVersions.contains(List.copyOf(repetition.getSanitizedIdsList()));
            boolean hasSamePolicy = repetition.getPolicyHash().equals(record.getPolicyHash());
            isRepeated = hasSamePolicy && (ingestedVersions.isEmpty() || isIngestRepeated);
            isRestoredPolicyRemoved |= !hasSamePolicy;
        }
    }

    private final List<LostChange> changes = new ArrayList<>();
    private final List<LostChange> renames = new ArrayList<>();
    /** The changes other than renames, by the path at which a repetition reaches the same files. */
    private final ListMultimap<String, LostChange> changesByCurrentPath = ArrayListMultimap.create();
    /** The files that were labeled since the recovery. */
    private final Map<String, String> policyHashesByPath = new TreeMap<>();
    /** The policy of each path's latest kept labeling, unless a rename has since moved another file there. */
    private final NavigableMap<String, String> keptHashesByPath = new TreeMap<>();

    private final Set<String> revokedWords = new LinkedHashSet<>();
    private int lostRecordCount;

    void addLostRecord(AccessRecord record) {
        AccessKind kind = record.getKind();
        String path = record.getPaths(0);
        if (kind == AccessKind.ACCESS_KIND_REVOKE) {
            revokedWords.add(path);
        }
        if (!(ACTIONS_BY_KIND.get(kind) instanceof String action)) {
            return;
        }
        invalidateRenameTarget(record);
        LostChange change = changesByCurrentPath.get(path).stream()
                .filter(earlier ->
                        action.equals(LABELING) && earlier.key.action().equals(LABELING) && earlier.paths.size() == 1)
                .findFirst()
                .orElseGet(() -> createChange(new PathChange(action, path), record));
        change.record = record;
        change.recordIndex = lostRecordCount++;
        change.isRepeated = false;
        change.isFileExpected |= kind == AccessKind.ACCESS_KIND_RELABEL || kind == AccessKind.ACCESS_KIND_HOLD;
        if (kind == AccessKind.ACCESS_KIND_INGEST) {
            change.ingestedVersions.clear();
            change.hasLaterIngest = false;
            change.isIngestRepeated = false;
        }
        if (kind == AccessKind.ACCESS_KIND_INGEST || !change.ingestedVersions.isEmpty()) {
            change.ingestedVersions.add(List.copyOf(record.getSanitizedIdsList()));
        }
        if (kind == AccessKind.ACCESS_KIND_RENAME) {
            addRenamedPaths(path, record.getPathsList().getLast());
        }
    }

    private LostChange createChange(PathChange key, AccessRecord record) {
        LostChange change = new LostChange(key, record);
        change.previousPolicyHash = keptHashesByPath.getOrDefault(key.path(), "");
        changes.add(change);
        if (record.getKind() == AccessKind.ACCESS_KIND_RENAME) {
            renames.add(change);
        } else {
            changesByCurrentPath.put(key.path(), change);
        }
        return change;
    }

    /** Takes a record whose change the current catalog has. */
    void addKeptRecord(AccessRecord record) {
        AccessKind kind = record.getKind();
        String path = record.getPaths(0);
        if (kind == AccessKind.ACCESS_KIND_REVOKE) {
            revokedWords.remove(path);
        }
        invalidateRenameTarget(record);
        if (LABELING.equals(ACTIONS_BY_KIND.get(kind))) {
            keptHashesByPath.put(path, record.getPolicyHash());
        }
        if (changes.isEmpty() || !(ACTIONS_BY_KIND.get(kind) instanceof String action)) {
            return;
        }
        if (kind == AccessKind.ACCESS_KIND_RENAME) {
            addKeptRename(record);
            return;
        }
        changesByCurrentPath.get(path).stream()
                .filter(change -> change.key.action().equals(action))
                .forEach(change -> change.compareRepetition(record));
        if (action.equals(LABELING)) {
            policyHashesByPath.put(path, record.getPolicyHash());
        } else if (kind != AccessKind.ACCESS_KIND_HOLD) {
            for (LostChange change : changes) {
                if (change.hasPathWithin(path)) {
                    change.isFileExpected = false;
                    change.isRestoredPolicyRemoved = true;
                }
            }
        }
    }

    private void invalidateRenameTarget(AccessRecord record) {
        if (record.getKind() == AccessKind.ACCESS_KIND_RENAME) {
            String target = record.getPathsList().getLast();
            keptHashesByPath.remove(target);
            // '0' is the character after '/'.
            keptHashesByPath.subMap(target + "/", target + "0").clear();
        }
    }

    private void addKeptRename(AccessRecord record) {
        String source = record.getPaths(0);
        String target = record.getPathsList().getLast();
        Map<String, Integer> pairedIndicesByIncarnation = new HashMap<>();
        for (LostChange rename : renames) {
            if (rename.record.getPathsList().equals(record.getPathsList())) {
                rename.isRepeated = true;
                if (!rename.isPaired) {
                    rename.isPaired =
                            pairedIndicesByIncarnation.putIfAbsent(rename.record.getIncarnationId(), rename.recordIndex)
                                    == null;
                }
            }
        }
        ListMultimap<String, LostChange> previous = ArrayListMultimap.create(changesByCurrentPath);
        changesByCurrentPath.clear();
        for (Map.Entry<String, LostChange> entry : previous.entries()) {
            String path = entry.getKey();
            LostChange change = entry.getValue();
            if (change.recordIndex
                    < pairedIndicesByIncarnation.getOrDefault(change.record.getIncarnationId(), Integer.MAX_VALUE)) {
                path = renamePath(path, source, target);
            } else if (isWithin(path, target) || isWithin(target, path)) {
                // A repetition before this rename has missed the renamed files.
                change.isRepeated = false;
            }
            changesByCurrentPath.put(path, change);
        }
        for (String path : List.copyOf(policyHashesByPath.keySet())) {
            if (isWithin(path, source)) {
                policyHashesByPath.put(renamePath(path, source, target), policyHashesByPath.remove(path));
            }
        }
        addRenamedPaths(source, target);
    }

    private void addRenamedPaths(String source, String target) {
        for (LostChange change : changes) {
            change.paths.addAll(change.paths.stream()
                    .map(path -> renamePath(path, source, target))
                    .toList());
        }
    }

    private static String renamePath(String path, String source, String target) {
        return isWithin(path, source) ? target + path.substring(source.length()) : path;
    }

    private static boolean isWithin(String path, String root) {
        return root.equals("/") || path.equals(root) || path.startsWith(root + "/");
    }

    /** The paths to hold. A rename's record can be missing, so a file that is at none of its known paths may be anywhere. */
    Set<PathChange> listHolds(FunctionRaisingIOE<String, Boolean> pathExists) throws IOException {
        Set<PathChange> holds = new LinkedHashSet<>();
        for (LostChange change : selectUnrepeatedChanges()) {
            PathChange key = change.key;
            // The file is still at the source of an unrepeated rename, which is held.
            boolean isFound = renames.stream()
                    .anyMatch(rename -> holds.contains(rename.key)
                            && isWithin(key.path(), rename.record.getPathsList().getLast()));
            for (String path : change.paths) {
                if (pathExists.apply(path)) {
                    isFound = true;
                    holds.add(new PathChange(key.action(), path));
                }
            }
            if (!isFound
                    && change.isFileExpected
                    && changes.stream()
                            .noneMatch(other -> !other.ingestedVersions.isEmpty() && other.hasPathWithin(key.path()))) {
                holds.add(new PathChange(key.action() + " of the absent path " + key.path(), "/"));
            }
        }
        return holds;
    }

    /** The policy hashes of the unrepeated ingests and relabelings, by each path that their files may have. */
    ListMultimap<String, String> listLostPolicyHashes() {
        ListMultimap<String, String> hashesByPath = ArrayListMultimap.create();
        for (LostChange change : selectUnrepeatedChanges()) {
            if (change.key.action().equals(LABELING)) {
                change.paths.forEach(path -> hashesByPath.put(path, change.record.getPolicyHash()));
            }
        }
        return hashesByPath;
    }

    /**
     * The files that got, since the recovery, one of {@code policyHashes} or a replaced policy that its file no longer shows.
     * If no record gives that policy, any but its replacement counts, except in a repetition. The files may have been removed.
     */
    List<String> listLabeledPaths(Set<String> policyHashes) {
        Set<String> supersededHashes = new HashSet<>(policyHashes);
        Set<String> replacementsOfUnknownHashes = new HashSet<>();
        for (LostChange change : selectUnrepeatedChanges()) {
            if (change.key.action().equals(LABELING) && change.isRestoredPolicyRemoved) {
                if (change.previousPolicyHash.isEmpty()) {
                    replacementsOfUnknownHashes.add(change.record.getPolicyHash());
                } else if (!change.previousPolicyHash.equals(change.record.getPolicyHash())) {
                    supersededHashes.add(change.previousPolicyHash);
                }
            }
        }
        return policyHashesByPath.entrySet().stream()
                .filter(file -> supersededHashes.contains(file.getValue())
                        || (!replacementsOfUnknownHashes.stream().allMatch(file.getValue()::equals)
                                && !hasRepeatedLabeling(file.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasRepeatedLabeling(String path) {
        return changesByCurrentPath.get(path).stream()
                .anyMatch(change -> change.key.action().equals(LABELING) && change.isRepeated);
    }

    List<String> listUnrepeatedRevocations() {
        return List.copyOf(revokedWords);
    }

    List<PathChange> listUnrepeatedChanges() {
        return selectUnrepeatedChanges().stream()
                .map(change -> change.key)
                .distinct()
                .toList();
    }

    private List<LostChange> selectUnrepeatedChanges() {
        return changes.stream().filter(change -> !change.isRepeated).toList();
    }
}
