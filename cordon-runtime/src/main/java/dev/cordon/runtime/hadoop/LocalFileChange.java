package dev.cordon.runtime.hadoop;

import java.nio.file.Path;

/** A call of job code that may change the absolute {@code path}, which is outside the task's own directories. */
public record LocalFileChange(String operation, Path path, Kind kind) {
    public enum Kind {
        CREATE_DIRECTORY,
        /** A deletion, or the source of a rename. */
        REMOVE,
        WRITE
    }
}
