package dev.cordon.storage;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Marks the files whose policy a lost change had replaced. A mark ends when its file is released or relabeled. */
public final class SupersededPolicies {
    /** Entries POLICY_HASH=VERSION, separated by commas: the last marked file version with that policy. */
    private static final String SETTING_NAME = "recovery.superseded-policies";

    private SupersededPolicies() {}

    /** The caller also holds {@code files}. */
    public static void addFiles(CatalogClient catalog, List<FileEntry> files) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        Map<String, Long> versionsByHash = readVersions(catalog);
        files.forEach(file -> versionsByHash.merge(file.getTable().getPolicyHash(), file.getVersion(), Math::max));
        catalog.putSetting(
                SETTING_NAME,
                ByteString.copyFromUtf8(
                        Joiner.on(',').withKeyValueSeparator('=').join(versionsByHash)));
    }

    public static boolean hasMarkedFile(CatalogClient catalog, List<FileEntry> files) throws IOException {
        Map<String, Long> versionsByHash = readVersions(catalog);
        return files.stream()
                .anyMatch(file -> file.getHeld()
                        && file.getVersion()
                                <= versionsByHash.getOrDefault(file.getTable().getPolicyHash(), -1L));
    }

    private static Map<String, Long> readVersions(CatalogClient catalog) throws IOException {
        Map<String, Long> versionsByHash = new TreeMap<>();
        Splitter.on(',')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(catalog.getSetting(SETTING_NAME).toStringUtf8())
                .forEach((hash, version) -> versionsByHash.put(hash, Long.parseLong(version)));
        return versionsByHash;
    }
}
