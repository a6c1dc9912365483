package dev.cordon.runtime;

/** The job's sort comparator breaks its contract, so only the reference's own sequence of comparisons gives its order. */
public final class InconsistentOrderException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code reason} appears in the job's report, so it quotes no key. */
    public InconsistentOrderException(String reason) {
        super(reason);
    }
}
