package dev.cordon.trusted;

import dev.cordon.protocol.transport.ClusterUnavailableException;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the errors that a fault of a node or the network causes, and that one healthy machine would not have. */
public final class NodeFaults {
    /** The JDK, Hadoop and tar report an errno only as its text. */
    private static final Pattern LOCAL_FAULT = Pattern.compile(
            "No space left|Disk quota exceeded|File too large|File size limit exceeded|Read-only file system|Input/output error"
                    + "|Too many open files|Cannot allocate memory|Resource temporarily unavailable|Stale file handle"
                    + "|Structure needs cleaning|The disk of .* is full");

    private NodeFaults() {}

    /** Whether this node's disk has failed or is full, or the node lacks another resource. */
    public static boolean isLocalFault(Throwable error) {
        return listCauses(error).stream()
                .anyMatch(cause -> namesResourceFault(cause)
                        || cause instanceof AccessDeniedException
                        || (cause instanceof IOException
                                && String.valueOf(cause.getMessage()).contains("Permission denied")));
    }

    /** As {@link #isLocalFault}, less what job code may provoke or throw, and handle, on any machine. */
    public static boolean isResourceFault(Throwable error) {
        return listCauses(error).stream()
                .anyMatch(cause -> namesResourceFault(cause)
                        && Stream.of(cause.getStackTrace())
                                .limit(1)
                                .anyMatch(frame -> "java.base".equals(frame.getModuleName())));
    }

    private static boolean namesResourceFault(Throwable error) {
        return error instanceof IOException
                && LOCAL_FAULT.matcher(String.valueOf(error.getMessage())).find();
    }

    /** Whether a local fault, an unavailable node or a cancellation explains {@code error}. */
    static boolean isExplained(Throwable error) {
        return isLocalFault(error)
                || listCauses(error).stream().anyMatch(cause -> switch (cause) {
                    case ClusterUnavailableException _,
                            StatusRuntimeException _,
                            StatusException _,
                            CancellationException _,
                            InterruptedException _,
                            InterruptedIOException _,
                            ClosedChannelException _,
                            RejectedExecutionException _,
                            SocketException _ -> true;
                    default -> false;
                });
    }

    /** Returns {@code error} and each of its causes once, since they may form a cycle. */
    static List<Throwable> listCauses(Throwable error) {
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Throwable> causes = new ArrayList<>();
        for (Throwable cause = error; cause != null && seen.add(cause); cause = findCause(cause)) {
            causes.add(cause);
        }
        return causes;
    }

    /** A job's exception class may override getCause. */
    private static @Nullable Throwable findCause(Throwable error) {
        try {
            return error.getCause();
        } catch (RuntimeException | StackOverflowError | LinkageError e) {
            return null;
        }
    }
}
