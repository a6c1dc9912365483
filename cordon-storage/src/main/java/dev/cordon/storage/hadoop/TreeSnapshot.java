package dev.cordon.storage.hadoop;

import dev.cordon.protocol.files.FileEntry;
import java.util.Map;

/** The files below a directory in one state of the catalog, and the directory's change stamp before they were listed. */
record TreeSnapshot(long stamp, Map<String, FileEntry> filesByPath) {
    /** The version by which a reader knows {@code file}. Bytes that an open stream appends replace nothing that it has read. */
    static long getBaseVersion(FileEntry file) {
        return file.getFirstSyncedVersion() == 0 ? file.getVersion() : file.getFirstSyncedVersion();
    }

    /** {@code version} is a {@link #getBaseVersion base version}. */
    boolean hasVersion(String path, long version) {
        return filesByPath.get(path) instanceof FileEntry file && getBaseVersion(file) == version;
    }
}
