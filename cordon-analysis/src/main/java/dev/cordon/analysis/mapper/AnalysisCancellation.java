package dev.cordon.analysis.mapper;

import java.util.function.BooleanSupplier;

/** Lets another thread end an analysis, whose time has no bound. */
public final class AnalysisCancellation {
    private static final ScopedValue<BooleanSupplier> IS_CANCELLED = ScopedValue.newInstance();

    private AnalysisCancellation() {}

    /** Runs {@code body}. Its analyses throw an {@link Error} once {@code isCancelled} holds, and keep no result. */
    public static <T, E extends Throwable> T call(BooleanSupplier isCancelled, ScopedValue.CallableOp<T, E> body)
            throws E {
        return ScopedValue.where(IS_CANCELLED, isCancelled).call(body);
    }

    public static void throwIfCancelled() {
        if (IS_CANCELLED.isBound() && IS_CANCELLED.get().getAsBoolean()) {
            throw new CancelledError();
        }
    }

    /** An analyzer would take an exception for a property of the code, and keep that as its result. */
    private static final class CancelledError extends Error {
        private static final long serialVersionUID = 1L;
    }
}
