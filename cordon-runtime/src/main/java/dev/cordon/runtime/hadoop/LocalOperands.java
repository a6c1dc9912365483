package dev.cordon.runtime.hadoop;

import dev.cordon.runtime.hadoop.LocalFileChange.Kind;
import java.io.File;
import java.io.InputStream;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/** Finds the local paths that a call changes, from the method's name and its operands. */
final class LocalOperands {
    private static final Pattern DIRECTORY_METHOD = Pattern.compile("(?i).*\\.\\w*(mkdir|create(Parent)?Dir).*");
    private static final Pattern REMOVING_METHOD =
            Pattern.compile("(?i).*\\.\\w*(delete|rename|move|cleanDirectory).*");
    private static final Pattern COPYING_METHOD = Pattern.compile(".*\\.(copy\\w*|unZip|unTar)");
    private static final Pattern LINKING_METHOD = Pattern.compile("Files\\.create(Symbolic)?Link");

    /** The first boolean parameter of these deletes the source. */
    private static final Pattern DELETE_FLAG_METHOD = Pattern.compile("FileUtil\\.copy|.*\\.copy(From|To)Local\\w*");

    record Change(String path, Kind kind) {}

    private LocalOperands() {}

    static List<Change> listChanges(String method, @Nullable Object[] operands) {
        if (method.startsWith("new ") && operands.length > 0 && operands[0] instanceof String name) {
            return List.of(new Change(
                    name.replaceFirst("^file:", "").replace("%t", System.getProperty("java.io.tmpdir")), Kind.WRITE));
        }
        List<Change> changes = new ArrayList<>();
        // A Hadoop path belongs to the file system that precedes it.
        boolean followsLocalFileSystem = false;
        boolean isFirst = true;
        for (Object operand : operands) {
            if (operand instanceof FileSystem files) {
                followsLocalFileSystem = isLocal(files);
            } else if (operand != null
                    && (isSource(operand) || (followsLocalFileSystem && operand instanceof String))) {
                if (findKind(method, operands, isFirst) instanceof Kind kind) {
                    listPaths(operand, followsLocalFileSystem || method.contains(isFirst ? "FromLocal" : "ToLocal"))
                            .forEach(path -> changes.add(new Change(path, kind)));
                }
                isFirst = false;
            }
        }
        return changes;
    }

    static boolean isLocal(FileSystem files) {
        return "file".equals(files.getUri().getScheme());
    }

    static boolean mayRemoveFile(String method) {
        return REMOVING_METHOD.matcher(method).matches()
                || DELETE_FLAG_METHOD.matcher(method).matches();
    }

    /** Whether {@code operand} can be the source of a copy or a move. */
    private static boolean isSource(Object operand) {
        return operand instanceof File
                || operand instanceof java.nio.file.Path
                || operand instanceof Path
                || operand instanceof Path[]
                || operand instanceof FileStatus
                || operand instanceof InputStream
                || operand instanceof URL
                || operand instanceof List<?>;
    }

    /** Returns null for an operand that is only read. */
    private static @Nullable Kind findKind(String method, @Nullable Object[] operands, boolean isFirst) {
        if (DIRECTORY_METHOD.matcher(method).matches()) {
            return Kind.CREATE_DIRECTORY;
        }
        if (!isFirst) {
            return LINKING_METHOD.matcher(method).matches() ? null : Kind.WRITE;
        }
        boolean deletesSource = DELETE_FLAG_METHOD.matcher(method).matches()
                && Arrays.stream(operands)
                        .filter(Boolean.class::isInstance)
                        .limit(1)
                        .anyMatch(Boolean.TRUE::equals);
        if (deletesSource || REMOVING_METHOD.matcher(method).matches()) {
            return Kind.REMOVE;
        }
        return COPYING_METHOD.matcher(method).matches() ? null : Kind.WRITE;
    }

    /** {@code isLocal} applies to a Hadoop path without the {@code file} scheme. */
    private static Stream<String> listPaths(Object operand, boolean isLocal) {
        return switch (operand) {
            case File file -> Stream.of(file.getPath());
            case String name -> Stream.of(name);
            case java.nio.file.Path path -> Stream.of(path.toString());
            case Path path
            when isLocal || "file".equals(path.toUri().getScheme()) ->
                Stream.ofNullable(path.toUri().getPath());
            case Path[] paths -> Arrays.stream(paths).flatMap(path -> listPaths(path, isLocal));
            case FileStatus status -> listPaths(status.getPath(), isLocal);
            default -> Stream.empty();
        };
    }
}
