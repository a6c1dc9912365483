package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.RecoveryPaths;
import io.grpc.Status;
import java.util.List;
import java.util.stream.Stream;

/** Which caller may request which change. Decided before the change enters the log, so no replay depends on it. */
public final class ChangeRights {
    private ChangeRights() {}

    /** Throws PERMISSION_DENIED unless {@code role} may request {@code change}. A task calls with its worker's role. */
    public static void validateChange(Role role, Change change) {
        boolean isTask = role == Role.TRUSTED_WORKER && change.getJobId() != 0;
        if (role == Role.ANALYST && !isAllowedForAnalyst(change)) {
            throw reject(
                    Status.PERMISSION_DENIED,
                    "Role analyst may not ingest, hold, release or purge files, or change settings");
        }
        for (String path : listChangedPaths(change)) {
            if (!CatalogPaths.isWithin(path, JobTable.INTERNAL_DIRECTORY) || path.equals(JobTable.INTERNAL_DIRECTORY)) {
                continue;
            }
            if (isTask && !CatalogPaths.isWithin(path, RecoveryPaths.getJobDirectory(change.getJobId()))) {
                throw reject(Status.PERMISSION_DENIED, "A task may not change %s, which belongs to the cluster", path);
            }
            if (role == Role.ANALYST && !isUserPath(path)) {
                throw reject(Status.PERMISSION_DENIED, "Role analyst may not change %s", path);
            }
        }
        if (isTask && !isAllowedForAnalyst(change)) {
            throw reject(Status.PERMISSION_DENIED, "A task may change only raw files and directories");
        }
        if (addsPlainDictionaryEntry(role, change)) {
            throw reject(
                    Status.PERMISSION_DENIED,
                    "%s holds the dictionary of labeled values, which the file system cannot change",
                    DictionaryPaths.ROOT);
        }
    }

    /** An analyst writes only raw files, which never leave the trusted pool. */
    public static boolean isAllowedForAnalyst(Change change) {
        return switch (change.getChangeCase()) {
            case PUBLISH ->
                !change.getPublish().getStages()
                        && change.getPublish().getWitnessedSegmentsCount() == 0
                        && areRawFiles(change.getPublish().getFilesList());
            case DECLARE_INGEST -> areRawFiles(change.getDeclareIngest().getFilesList());
            case MAKE_DIRECTORY, SET_MODIFIED_TIME, SET_ATTRIBUTES, DELETE, RENAME, START_RUN, UPDATE_RUN -> true;
            case SET_HELD,
                    PURGE,
                    ACKNOWLEDGE_PURGE,
                    COMMIT_DICTIONARY_MERGE,
                    CHANGE_DICTIONARY,
                    WITHDRAW_BLOCKS,
                    PUT_SETTING,
                    CHANGE_NOT_SET -> false;
        };
    }

    private static boolean areRawFiles(List<FileEntry> files) {
        return files.stream()
                .noneMatch(file -> file.hasTable()
                        || !file.getContentHash().isEmpty()
                        || CatalogPaths.isOverlappingDictionary(file.getPath()));
    }

    /** The uploads and records of a user's own jobs, and their recovery copies. */
    private static boolean isUserPath(String path) {
        return path.startsWith(RecoveryPaths.PREFIX)
                || Catalog.EXPIRING_DIRECTORIES.stream().anyMatch(directory -> CatalogPaths.isWithin(path, directory));
    }

    /** Job code can also reach its worker's own file system, whose changes name no job. Unlike a segment, its files have no hash. */
    private static boolean addsPlainDictionaryEntry(Role role, Change change) {
        return CatalogPaths.isWithin(change.getMakeDirectory().getPath(), DictionaryPaths.ROOT)
                || (role == Role.TRUSTED_WORKER
                        && change.getPublish().getFilesList().stream()
                                .anyMatch(file -> file.getContentHash().isEmpty()
                                        && CatalogPaths.isOverlappingDictionary(file.getPath())));
    }

    /** The paths that a request of the file system names. */
    private static List<String> listChangedPaths(Change change) {
        return switch (change.getChangeCase()) {
            case PUBLISH ->
                Stream.concat(
                                change.getPublish().getFilesList().stream().map(FileEntry::getPath),
                                Stream.of(change.getPublish().getReplacedDirectory()))
                        .toList();
            case DECLARE_INGEST ->
                change.getDeclareIngest().getFilesList().stream()
                        .map(FileEntry::getPath)
                        .toList();
            case MAKE_DIRECTORY -> List.of(change.getMakeDirectory().getPath());
            case SET_MODIFIED_TIME -> List.of(change.getSetModifiedTime().getPath());
            case SET_ATTRIBUTES -> List.of(change.getSetAttributes().getPath());
            case DELETE -> List.of(change.getDelete().getPath());
            case RENAME ->
                List.of(change.getRename().getSource(), change.getRename().getTarget());
            default -> List.of();
        };
    }
}
