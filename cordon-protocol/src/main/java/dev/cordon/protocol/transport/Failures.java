package dev.cordon.protocol.transport;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns an exception into the message and the exit status that a user sees. */
public final class Failures {
    public static final int EXIT_FAILURE = 1;
    public static final int EXIT_USAGE = 2;
    public static final int EXIT_UNAVAILABLE = 3;

    /** Ends the description of a refusal that a fault has caused, so that the same operation may succeed later. */
    public static final String RETRY_ADVICE = "; write it again";

    private Failures() {}

    public static boolean advisesRetry(Status status) {
        return status.getDescription() instanceof String description && description.endsWith(RETRY_ADVICE);
    }

    public static int getExitStatus(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(Failures::isUnavailable)
                ? EXIT_UNAVAILABLE
                : EXIT_FAILURE;
    }

    public static String describe(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean isWrapper = failure instanceof UncheckedIOException
                || failure instanceof ExecutionException
                || failure instanceof CompletionException
                || (cause != null && cause.toString().equals(failure.getMessage()));
        if (isWrapper && cause != null) {
            return describe(cause);
        }
        String message = failure.getMessage();
        return switch (failure) {
            case NoSuchFileException e when e.getReason() == null -> message + ": no such file or directory";
            case AccessDeniedException e when e.getReason() == null -> message + ": permission denied";
            case FileAlreadyExistsException e when e.getReason() == null -> message + ": already exists";
            case StatusRuntimeException e -> describeStatus(e.getStatus());
            case NumberFormatException e -> e.toString();
            case IOException _, IllegalArgumentException _, IllegalStateException _ when message != null -> message;
            default -> failure.toString();
        };
    }

    private static String describeStatus(Status status) {
        String description = status.getDescription() == null ? status.getCode().name() : status.getDescription();
        return status.getCode() == Status.Code.UNAVAILABLE ? "The cluster is unavailable: " + description : description;
    }

    private static boolean isUnavailable(Throwable failure) {
        return failure instanceof ClusterUnavailableException
                || (failure instanceof StatusRuntimeException e && e.getStatus().getCode() == Status.Code.UNAVAILABLE);
    }

    /** Whether another attempt may reach the peer. gRPC reports a write to a closed connection as UNKNOWN. */
    public static boolean isUnreachable(Status status) {
        return switch (status.getCode()) {
            case UNAVAILABLE, DEADLINE_EXCEEDED -> true;
            case UNKNOWN -> status.getCause() instanceof IOException;
            // The server's transport has reset the call, as it does when a paused client misses a keepalive.
            case CANCELLED -> String.valueOf(status.getDescription()).startsWith("RST_STREAM");
            default -> false;
        };
    }
}
