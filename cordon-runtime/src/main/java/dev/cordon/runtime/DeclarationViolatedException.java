package dev.cordon.runtime;

/** A mapper whose library calls are declared independent gave different results for one record. */
public final class DeclarationViolatedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code evidence} appears in the job's report, so it quotes no field. */
    public DeclarationViolatedException(String evidence) {
        super(evidence + ", so the declaration of independent libraries is suspended for this code");
    }
}
