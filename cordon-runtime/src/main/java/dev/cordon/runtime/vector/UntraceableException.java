package dev.cordon.runtime.vector;

/** Ends a path that has no equivalent in expressions. Its rows are rejected. */
final class UntraceableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UntraceableException() {
        super(null, null, false, false);
    }

    static void require(boolean condition) {
        if (!condition) {
            throw new UntraceableException();
        }
    }

    static <T> T expect(Class<T> type, Object value) {
        require(type.isInstance(value));
        return type.cast(value);
    }
}
