package dev.cordon.storage;

import java.io.IOException;

/** A task's attempt cannot start, since another writer has built on the changes of an earlier attempt. */
public final class UndoConflictException extends IOException {
    private static final long serialVersionUID = 1L;

    UndoConflictException(String message) {
        super(message);
    }
}
