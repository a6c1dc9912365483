package dev.cordon.coordinator.catalog;

import dev.cordon.storage.DictionaryPaths;
import io.grpc.Status;
import java.util.NavigableMap;
import java.util.NavigableSet;

/** Operations on absolute, normalized paths. */
public final class CatalogPaths {
    static final String ROOT = "/";
    private static final int MAXIMUM_LENGTH = 4096;

    private CatalogPaths() {}

    static String validatePath(String path) {
        if (path.length() > MAXIMUM_LENGTH) {
            throw Rejections.reject(Status.INVALID_ARGUMENT, "path is longer than %d characters", MAXIMUM_LENGTH);
        }
        String terminated = path + "/";
        boolean normalized = path.startsWith(ROOT)
                && !terminated.contains("//")
                && !terminated.contains("/./")
                && !terminated.contains("/../");
        if (!normalized && !path.equals(ROOT)) {
            throw Rejections.reject(Status.INVALID_ARGUMENT, "path '%s' is not absolute and normalized", path);
        }
        return path;
    }

    /** The root is its own parent. */
    static String getParent(String path) {
        return path.substring(0, Math.max(1, path.lastIndexOf('/')));
    }

    static String getChildPrefix(String directory) {
        return directory.equals(ROOT) ? ROOT : directory + "/";
    }

    /** Whether {@code path} is {@code ancestor} or lies below it. */
    static boolean isWithin(String path, String ancestor) {
        return path.equals(ancestor) || path.startsWith(getChildPrefix(ancestor));
    }

    /** Whether removing {@code path} or writing to it could change the dictionary, and so what ingest withholds. */
    public static boolean isOverlappingDictionary(String path) {
        return isOverlapping(path, DictionaryPaths.ROOT);
    }

    static void validateOutsideDictionary(String path) {
        if (isOverlappingDictionary(path)) {
            throw Rejections.reject(
                    Status.FAILED_PRECONDITION,
                    "%s cannot be changed: %s holds the dictionary of labeled values",
                    path,
                    DictionaryPaths.ROOT);
        }
    }

    static boolean isOverlapping(String first, String second) {
        return isWithin(first, second) || isWithin(second, first);
    }

    static boolean isOverlappingAny(String path, NavigableSet<String> others) {
        for (String ancestor = path; !ancestor.equals(ROOT); ancestor = getParent(ancestor)) {
            if (others.contains(ancestor)) {
                return true;
            }
        }
        return others.contains(ROOT)
                || !others.subSet(getChildPrefix(path), getSubtreeEnd(path)).isEmpty();
    }

    /** The smallest key that sorts after every path below {@code directory}: '0' follows '/'. */
    static String getSubtreeEnd(String directory) {
        return directory.equals(ROOT) ? "0" : directory + "0";
    }

    /** A view of the entries strictly below {@code directory}. */
    static <V> NavigableMap<String, V> getDescendants(NavigableMap<String, V> entries, String directory) {
        return entries.subMap(getChildPrefix(directory), false, getSubtreeEnd(directory), false);
    }
}
