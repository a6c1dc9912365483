package dev.cordon.client.driver;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.cordon.jvm.SqlStatements;
import java.io.File;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a driver whose cluster writes and jobs are dropped from removing, outside the cluster, the data that they would have
 * stored. Thread-safe.
 */
public final class DryRunGuard {
    private final Set<File> createdFiles = ConcurrentHashMap.newKeySet();
    private volatile boolean hasDroppedWrite;

    public void recordDroppedWrite() {
        hasDroppedWrite = true;
    }

    /** Precedes a write of the local file {@code path}. */
    void recordWrite(String path) {
        File file = new File(path).getAbsoluteFile();
        if (file.length() == 0 && !file.isDirectory()) {
            createdFiles.add(file);
        }
    }

    /** Precedes the deletion or the move of the local file or directory {@code path}. */
    void checkRemoval(String path) {
        File file = new File(path).getAbsoluteFile();
        if (hasDroppedWrite
                && Streams.stream(Files.fileTraverser().breadthFirst(file)).anyMatch(this::isEarlierFile)) {
            throw new IllegalStateException(
                    "explain has dropped the driver's writes to the cluster, so it refuses to remove the local path "
                            + path);
        }
    }

    private boolean isEarlierFile(File file) {
        return file.exists() && !file.isDirectory() && !createdFiles.contains(file);
    }

    /** Precedes the preparation or execution of {@code text}. */
    void checkSql(String text) {
        for (String statement : SqlChanges.splitStatements(text)) {
            if (SqlStatements.mayWrite(statement)
                    && (!SqlChanges.isAddition(statement) || SqlChanges.isUpsert(statement))) {
                throw new IllegalStateException(
                        "explain runs no job, so it refuses the driver's SQL that may change or delete rows");
            }
        }
    }
}
