package dev.cordon.storage;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The dictionary's files in the catalog. Workers index only the merged file and the added segments, so their work
 * follows the number of distinct values and not the number of ingested files.
 */
public final class DictionaryPaths {
    public static final String ROOT = "/.cordon/dictionary";

    /** Holds a directory for each ingested content hash, and in it that content's segments, each named by its hash. */
    public static final String CONTENTS = ROOT + "/contents";

    /** As {@link #CONTENTS}, for the superseded segments, which a recovered catalog may name. Only a purge of their content erases them. */
    private static final String RETAINED_CONTENTS = ROOT + "/retained/contents";

    /** The state from before an upgrade, which a backup for a downgrade names. A purge of any ingested file erases it. */
    public static final String RETAINED_STATE = ROOT + "/retained/state";

    /** An empty file, which is replaced whenever a purge takes entries from the dictionary. */
    public static final String LAST_PURGE = ROOT + "/last-purge";

    /** Holds the paths below, so that one listing is a consistent state. */
    public static final String STATE = ROOT + "/state";

    /** At most one file. It has each entry once, with the number of merged segments that hold it. */
    public static final String MERGED = STATE + "/merged";

    /** A second path of each segment that the merged file does not count yet. */
    public static final String ADDED = STATE + "/added";

    /** The purged segments that the merged file still counts. */
    public static final String REMOVED = STATE + "/removed";

    /** An empty file for each allowed word. */
    public static final String ALLOWED = STATE + "/allowed";

    /** At most one empty file, named as a segment, for the last change that added no segment. */
    public static final String REVISION = STATE + "/revision";

    /** An empty file. Without it, the segments may follow the matching rules of an earlier release. */
    public static final String COMPLETE = STATE + "/complete-8";

    /** As {@link #COMPLETE}, for the third release. The change that marks the dictionary as complete writes it. */
    public static final String THIRD_RELEASE_COMPLETE = STATE + "/complete-6";

    /** As {@link #COMPLETE}, for the second matching rules. */
    public static final String EARLIER_COMPLETE = STATE + "/complete";

    private static final int VERSION_DIGITS = 19;

    private DictionaryPaths() {}

    public static String getContentDirectory(String contentHash) {
        return CONTENTS + "/" + contentHash;
    }

    /** The content hash in the path of a segment below {@link #CONTENTS}. */
    public static String getContentHash(String segmentPath) {
        return segmentPath.substring(CONTENTS.length() + 1, segmentPath.lastIndexOf('/'));
    }

    public static String getRetainedDirectory(String contentDirectory) {
        return RETAINED_CONTENTS + contentDirectory.substring(CONTENTS.length());
    }

    public static boolean isIn(String directory, String path) {
        return path.startsWith(directory + "/");
    }

    /** A segment's name below {@link #ADDED} and {@link #REMOVED}. Names sort in the order of publication. */
    public static String formatSegmentName(long fileVersion, String contentHash) {
        return Strings.padStart(Long.toString(fileVersion), VERSION_DIGITS, '0') + "-" + contentHash;
    }

    public static String formatMergedPath(String version, String writerTag) {
        return MERGED + "/" + version + "." + writerTag;
    }

    /** The files that a worker indexes. */
    public static List<String> selectIndexedPaths(List<String> statePaths) {
        return statePaths.stream()
                .filter(path -> isIn(MERGED, path) || isIn(ADDED, path))
                .toList();
    }

    public static List<String> listAllowedWords(List<String> statePaths) {
        return statePaths.stream()
                .filter(path -> isIn(ALLOWED, path))
                .map(path -> path.substring(ALLOWED.length() + 1))
                .toList();
    }

    /** Whether an earlier release wrote the dictionary, and {@code cordon upgrade} has not completed it yet. */
    public static boolean needsUpgrade(List<String> statePaths) {
        return !statePaths.contains(COMPLETE)
                && (statePaths.contains(EARLIER_COMPLETE)
                        || !selectIndexedPaths(statePaths).isEmpty());
    }

    /** Names the content of a worker's dictionary. Unlike the version, it changes whenever an entry leaves. */
    public static String computeIndexHash(List<String> statePaths) {
        return Hashing.sha256()
                .hashUnencodedChars(selectIndexedPaths(statePaths) + "" + listAllowedWords(statePaths))
                .toString();
    }

    /** The file version that a result of {@link #computeVersion} names. */
    public static long parseFileVersion(String version) {
        return Objects.requireNonNullElse(Longs.tryParse(version.split("-", -1)[0]), 0L);
    }

    /** The name of the newest segment or revision: an addition changes the version, and a merge does not. */
    public static String computeVersion(List<String> statePaths) {
        return statePaths.stream()
                .filter(path -> isIn(MERGED, path) || isIn(ADDED, path) || isIn(REVISION, path))
                .map(path -> path.substring(path.lastIndexOf('/') + 1).split("\\.", -1)[0])
                .max(Comparator.naturalOrder())
                .orElse("0");
    }
}
