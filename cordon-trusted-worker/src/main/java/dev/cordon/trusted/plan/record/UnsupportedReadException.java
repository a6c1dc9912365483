package dev.cordon.trusted.plan.record;

/** The job must use its own record reader. The message says why, and quotes no value of a record. */
public final class UnsupportedReadException extends Exception {
    private static final long serialVersionUID = 1L;

    public UnsupportedReadException(String message) {
        super(message, null, false, false);
    }
}
