package dev.cordon.storage;

import java.io.IOException;

/** A file no longer has the version that a request expected. Nothing was changed. */
public final class VersionConflictException extends IOException {
    private static final long serialVersionUID = 1;

    public VersionConflictException(String message) {
        super(message);
    }
}
