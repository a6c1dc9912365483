package dev.cordon.runtime.hadoop;

import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.runtime.hadoop.LocalFileChange.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reports the file changes and connections of an execution's subprocesses before they happen, as if job code made them. */
final class SubprocessGuard {
    private static final String OPERATION = "a subprocess";
    private static final int O_RDWR = 0x2;
    private static final int O_EXCL = 0x80;
    private static final int O_TRUNC = 0x200;
    private static final int O_APPEND = 0x400;
    private static final int O_TMPFILE = 0x400000;
    private static final int AF_UNIX = 1;
    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int DNS_PORT = 53;
    private static final int MAX_ADDRESS_BYTES = 110;

    /** The C library connects to these to look up users and hosts, and to log. */
    private static final Pattern SYSTEM_SOCKET =
            Pattern.compile("(/var)?/run/(nscd|systemd)/.*|/var/lib/sss/.*|/dev/log");

    private static final ThreadLocal<@Nullable Boolean> HAS_FILTER = new InheritableThreadLocal<>();

    /** A JVM whose job starts subprocesses runs one task at a time. */
    private static volatile @Nullable SubprocessGuard current;

    private final JobExecution execution;

    private SubprocessGuard(JobExecution execution) {
        this.execution = execution;
    }

    /** Call on the thread that starts the subprocess. One that cannot be observed counts as a write outside the cluster. */
    static void beforeStart(JobExecution execution) {
        current = new SubprocessGuard(execution);
        if (HAS_FILTER.get() != null || SystemCallFilter.tryInstall(SubprocessGuard::isPermitted)) {
            HAS_FILTER.set(true);
        } else {
            execution.beforeOperation(OPERATION, ProcessStateGuard.Effect.WRITES_EXTERNALLY);
        }
    }

    private static boolean isPermitted(SystemCall call) {
        if (!(current instanceof SubprocessGuard guard)) {
            return false;
        }
        try {
            if (guard.execution.isRunning()) {
                guard.reportCall(call);
            }
        } catch (RuntimeException | Error e) {
            // A listener throws to prevent the call. The subprocess must not go on with that error.
            guard.execution.cancel();
        }
        return !guard.execution.isCancelled();
    }

    private void reportCall(SystemCall call) {
        try {
            switch (call.type()) {
                case OPEN -> reportOpen(call.readPath(0), call);
                case OPENAT -> reportOpen(call.readPathAt(1), call);
                case CREAT -> reportChange(call.readPath(0), Kind.WRITE);
                case LINK, SYMLINK -> reportChange(call.readPath(1), Kind.WRITE);
                case LINKAT -> reportChange(call.readPathAt(3), Kind.WRITE);
                case SYMLINKAT -> reportChange(call.readPathAt(2), Kind.WRITE);
                case MKDIR -> reportChange(call.readPath(0), Kind.CREATE_DIRECTORY);
                case MKDIRAT -> reportChange(call.readPathAt(1), Kind.CREATE_DIRECTORY);
                case UNLINK, RMDIR -> reportChange(call.readPath(0), Kind.REMOVE);
                case UNLINKAT -> reportChange(call.readPathAt(1), Kind.REMOVE);
                case RENAME -> reportRename(call.readPath(0), call.readPath(1));
                case RENAMEAT, RENAMEAT2 -> reportRename(call.readPathAt(1), call.readPathAt(3));
                case CONNECT -> reportConnection(call.readMemory(1, MAX_ADDRESS_BYTES));
            }
        } catch (IOException | InvalidPathException e) {
            if (!call.hasThreadExited()) {
                reportWrite();
            }
        }
    }

    private void reportOpen(Path path, SystemCall call) {
        long flags = call.arguments().get(call.type().flagsIndex);
        if (!isExternal(path) || (flags & O_TMPFILE) != 0) {
            return;
        }
        boolean updatesInPlace = (flags & (O_RDWR | O_TRUNC | O_EXCL)) == O_RDWR;
        if ((flags & O_APPEND) != 0 || updatesInPlace || (Files.exists(path) && !Files.isRegularFile(path))) {
            reportWrite();
        }
        reportChange(path, Kind.WRITE);
    }

    private void reportRename(Path source, Path target) {
        reportChange(source, Kind.REMOVE);
        reportChange(target, Kind.WRITE);
    }

    private void reportChange(Path path, Kind kind) {
        if (isExternal(path)) {
            execution.reportFileChange(new LocalFileChange(OPERATION, path.normalize(), kind));
        }
    }

    /** {@code address} is a struct sockaddr: a little-endian family, and then a big-endian port or a path. */
    private void reportConnection(byte[] address) {
        boolean isWrite = switch (address[0]) {
            case AF_INET, AF_INET6 -> ByteBuffer.wrap(address).getShort(Short.BYTES) != DNS_PORT;
            case AF_UNIX ->
                !SYSTEM_SOCKET
                        .matcher(SystemCall.decodeString(address, Short.BYTES))
                        .matches();
            default -> false;
        };
        if (isWrite) {
            reportWrite();
        }
    }

    private void reportWrite() {
        execution.beforeOperation(OPERATION, ProcessStateGuard.Effect.WRITES_EXTERNALLY);
    }

    private static boolean isExternal(Path path) {
        return !path.startsWith("/proc") && LocalFileGuard.isExternal(LocalFileGuard.normalizePath(path.toString()));
    }
}
