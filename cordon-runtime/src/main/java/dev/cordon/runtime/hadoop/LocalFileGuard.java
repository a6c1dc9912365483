package dev.cordon.runtime.hadoop;

import com.google.common.io.Files;
import dev.cordon.jvm.ProcessStateGuard;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.Reader;
import java.io.UnsupportedEncodingException;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.Formatter;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * The methods that {@link LocalFileRewriter} makes job code call. On Hadoop a task has its own working and temporary
 * directories, so a job that changes this process's gets a process that runs one task at a time.
 */
public final class LocalFileGuard {
    private static final List<String> PRIVATE_DIRECTORIES = Stream.of("user.dir", "java.io.tmpdir")
            .map(name -> normalizePath(System.getProperty(name)))
            .toList();

    /** What a subprocess writes is unknown. */
    private static final Pattern UNCONDITIONAL_METHOD =
            Pattern.compile("(ProcessBuilder|Runtime|Shell).*\\.(start|exec).*|.*\\.createTemp.*");

    /** The boolean parameter of these selects appending. */
    private static final Pattern APPEND_FLAG_METHOD =
            Pattern.compile("new \\w*File(OutputStream|Writer\\w*)|(File|Path)Utils\\.(write\\w*|\\w+OutputStream)");

    private static final Pattern EXCLUSIVE_CREATE_METHOD =
            Pattern.compile("Files\\.(create(File|(Symbolic)?Link)|copy|move)");

    private static final Pattern PROCESS_ID =
            Pattern.compile("(?<!\\p{Alnum})" + ProcessHandle.current().pid() + "(?!\\p{Alnum})");

    private LocalFileGuard() {}

    /** {@code operands} are the receiver, if any, and the arguments; null for a primitive other than a boolean. */
    public static void beforeChange(String method, @Nullable Object[] operands) {
        List<LocalOperands.Change> changes =
                opensForReading(method, operands) ? List.of() : LocalOperands.listChanges(method, operands);
        List<String> paths =
                changes.stream().map(change -> normalizePath(change.path())).toList();
        boolean isExternal = paths.stream().anyMatch(LocalFileGuard::isExternal);
        if (isExternal && (isAppend(method, operands) || method.contains(".createTemp"))) {
            JobGuard.beforeRawWrite(method);
        }
        if (UNCONDITIONAL_METHOD.matcher(method).matches() || paths.stream().anyMatch(LocalFileGuard::isPrivate)) {
            requireOwnDirectory(method);
        }
        if (isExternal && !JobGuard.hasExemptCaller()) {
            if (requiresAbsentFile(method, operands)) {
                JobExecution.recordFileInspection();
            }
            for (int index = 0; index < paths.size(); index++) {
                reportChange(method, paths.get(index), changes.get(index).kind());
            }
        }
    }

    public static void afterRemoval() {
        JobExecution.afterFileRemoval();
    }

    /** {@code subject} is a local file or path, or any of Hadoop's file systems. */
    public static void beforeInspection(@Nullable Object subject) {
        if (!(subject instanceof FileSystem files) || LocalOperands.isLocal(files)) {
            JobExecution.recordFileInspection();
        }
    }

    private static void reportChange(String method, String name, LocalFileChange.Kind kind) {
        Path path;
        try {
            path = Path.of(name);
        } catch (InvalidPathException e) {
            // The job's own call fails.
            return;
        }
        if (!isExternal(name) || isProcessMarker(method, path)) {
            return;
        }
        JobExecution.beforeFileChange(new LocalFileChange(method, path, kind));
    }

    /** An empty file that is named after the process. The number of these depends on the placement even without a retry. */
    private static boolean isProcessMarker(String method, Path path) {
        return (method.endsWith(".createNewFile") || method.equals("Files.createFile"))
                && PROCESS_ID.matcher(String.valueOf(path.getFileName())).find();
    }

    private static boolean isExternal(String path) {
        return !isPrivate(path) && (!path.startsWith("/dev/") || path.startsWith("/dev/shm/"));
    }

    public static void requireOwnDirectory(String method) {
        JobExecution.beforeOperationOfCurrent(
                method + ", which needs a working directory of its own", ProcessStateGuard.Effect.REPLACES_STATE);
    }

    private static boolean isPrivate(String path) {
        return PRIVATE_DIRECTORIES.stream().anyMatch(path::startsWith);
    }

    /** Whether a repeated call may add the same content again. */
    private static boolean isAppend(String method, @Nullable Object[] operands) {
        if (method.equals("new RandomAccessFile")) {
            return !opensForReading(method, operands);
        }
        return method.contains(".append")
                || (APPEND_FLAG_METHOD.matcher(method).matches()
                        && Arrays.asList(operands).contains(true))
                || hasOption(operands, "APPEND");
    }

    /** Whether the call throws if its target exists, which it does when the call is repeated. */
    private static boolean requiresAbsentFile(String method, @Nullable Object[] operands) {
        return hasOption(operands, "CREATE_NEW")
                || (EXCLUSIVE_CREATE_METHOD.matcher(method).matches()
                        && !hasOption(operands, "REPLACE_EXISTING")
                        && !hasOption(operands, "ATOMIC_MOVE"));
    }

    private static boolean hasOption(@Nullable Object[] operands, String optionName) {
        return Arrays.stream(operands)
                .flatMap(operand -> operand instanceof Object[] options
                        ? Arrays.stream(options)
                        : operand instanceof Set<?> options ? options.stream() : Stream.empty())
                .anyMatch(option ->
                        option instanceof Enum<?> constant && constant.name().equals(optionName));
    }

    private static boolean opensForReading(String method, @Nullable Object[] operands) {
        if (method.equals("new RandomAccessFile")) {
            return "r".equals(operands[1]);
        }
        return (method.endsWith("Channel") || method.endsWith("Channel.open"))
                && (operands[1] instanceof Object[] options ? Arrays.asList(options) : operands[1])
                        instanceof Collection<?> all
                && all.stream().allMatch(option -> option == StandardOpenOption.READ);
    }

    private static String normalizePath(String path) {
        return Files.simplifyPath(new File(path).getAbsolutePath()) + "/";
    }

    public static void inspectScanner(Scanner scanner) {
        if (scanner.ioException() instanceof IOException failure) {
            JobExecution.inspectCaughtFailure(failure);
        }
    }

    public static void inspectFormatter(Formatter formatter) {
        if (formatter.ioException() instanceof IOException failure) {
            JobExecution.inspectCaughtFailure(failure);
        }
    }

    /**
     * Reports the failure that a library is about to swallow when it closes {@code operand}, or each of its elements. A second
     * close of one of the JDK's buffers does nothing.
     */
    public static void beforeQuietClose(@Nullable Object operand) {
        if (operand instanceof Object[] elements) {
            // Any other element may wrap a later one, which must stay open until then.
            Arrays.stream(elements)
                    .takeWhile(element -> element == null
                            || element instanceof InputStream
                            || element instanceof Reader
                            || isJdkOutput(element))
                    .forEach(LocalFileGuard::beforeQuietClose);
        } else if (operand instanceof Formatter formatter) {
            formatter.close();
            inspectFormatter(formatter);
        } else if (operand instanceof Closeable output && isJdkOutput(output)) {
            try {
                output.close();
            } catch (IOException | RuntimeException e) {
                JobExecution.inspectCaughtFailure(e);
            }
        }
    }

    private static boolean isJdkOutput(Object operand) {
        return operand instanceof Flushable && operand.getClass().getClassLoader() == null;
    }

    /** {@code charset} is a charset or its name. */
    public static Charset getCharset(Object charset) throws UnsupportedEncodingException {
        Charset found = charset instanceof String name
                ? Charset.forName(name, null)
                : (Charset) Objects.requireNonNull(charset);
        if (found == null) {
            throw new UnsupportedEncodingException(charset.toString());
        }
        return found;
    }

    /** {@code file} is a file or its name. */
    public static @Nullable OutputStream openOutput(Object file) throws FileNotFoundException {
        return watchOutput(new FileOutputStream(file instanceof String name ? new File(name) : (File) file));
    }

    /** Reports the failures of {@code output}, which a PrintWriter or PrintStream swallows. */
    public static @Nullable OutputStream watchOutput(@Nullable OutputStream output) {
        if (output == null || output instanceof PrintStream || output instanceof ByteArrayOutputStream) {
            return output;
        }
        return new FilterOutputStream(output) {
            @Override
            public void write(int value) throws IOException {
                watchCall(() -> out.write(value));
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                watchCall(() -> out.write(bytes, offset, length));
            }

            @Override
            public void flush() throws IOException {
                watchCall(out::flush);
            }

            @Override
            public void close() throws IOException {
                watchCall(out::close);
            }
        };
    }

    public static @Nullable Writer watchOutput(@Nullable Writer output) {
        if (!(output instanceof BufferedWriter || output instanceof OutputStreamWriter)) {
            return output;
        }
        return new Writer(output) {
            @Override
            public void write(char[] characters, int offset, int length) throws IOException {
                watchCall(() -> output.write(characters, offset, length));
            }

            @Override
            public void flush() throws IOException {
                watchCall(output::flush);
            }

            @Override
            public void close() throws IOException {
                watchCall(output::close);
            }
        };
    }

    private static void watchCall(InvocationRaisingIOE call) throws IOException {
        try {
            call.apply();
        } catch (IOException e) {
            JobExecution.inspectCaughtFailure(e);
            throw e;
        }
    }
}
