package dev.cordon.jvm.access;

import static dev.cordon.jvm.access.Access.Kind.CONNECT;
import static dev.cordon.jvm.access.Access.Kind.CREATE_DIRECTORY;
import static dev.cordon.jvm.access.Access.Kind.DELETE_FILE;
import static dev.cordon.jvm.access.Access.Kind.INSPECT_FILE;
import static dev.cordon.jvm.access.Access.Kind.LOAD_LIBRARY;
import static dev.cordon.jvm.access.Access.Kind.READ_FILE;
import static dev.cordon.jvm.access.Access.Kind.START_PROCESS;
import static dev.cordon.jvm.access.Access.Kind.WRITE_FILE;
import static dev.cordon.jvm.access.EntryPoint.atEntry;
import static dev.cordon.jvm.access.EntryPoint.atExit;

import dev.cordon.jvm.SqlStatements;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;

/** The methods through which every public API of the JDK on Linux reaches a file, a socket or a subprocess. */
final class EntryPoints {
    private static final String FILE_SYSTEM = "java/io/UnixFileSystem";
    private static final String SYSTEM_CALLS = "sun/nio/fs/UnixNativeDispatcher";
    private static final String DIRECTORY_STREAM = "sun/nio/fs/UnixSecureDirectoryStream";
    private static final String[] STREAM_DIRECTORY = {
        "ds:sun/nio/fs/UnixDirectoryStream", "directory():sun/nio/fs/UnixPath"
    };
    private static final String VIEW_FILE = "file:sun/nio/fs/UnixPath";

    /** O_WRONLY and O_RDWR of open(2). */
    private static final int WRITING_FLAGS = 3;
    /** RandomAccessFile.O_RDONLY. */
    private static final int READ_ONLY_MODE = 1;

    /** HTTP defines these as read-only, and the JDK's clients repeat them by themselves. */
    private static final Set<String> SAFE_METHODS = Set.of("GET", "HEAD");

    static final List<EntryPoint> ALL = listAll();

    /** A point whose handler reports a read of the clock. */
    static final int CLOCK_INDEX =
            ALL.stream().map(EntryPoint::className).toList().indexOf("java/time/Clock");

    private EntryPoints() {}

    private static List<EntryPoint> listAll() {
        List<EntryPoint> points = new ArrayList<>();
        addStreamPoints(points);
        addChannelPoints(points);
        addNetworkPoints(points);
        points.addAll(ExitPoints.listAll());
        points.addAll(InputPoints.listAll());
        points.addAll(StaticsPoints.listAll());
        points.add(HaltListener.POINT);
        addPoints(
                points,
                "jdk/internal/loader/NativeLibraries",
                LOAD_LIBRARY,
                2,
                "loadLibrary(Ljava/lang/Class;Ljava/lang/String;Z");
        points.add(atEntry(
                "java/lang/ProcessBuilder",
                "start([",
                (reporter, operands) -> ((ProcessBuilder) operands[0])
                        .command().stream()
                                .limit(1)
                                .forEach(program -> reporter.reportAccess(START_PROCESS, program))));
        points.add(atExit(
                "java/lang/ProcessBuilder",
                "start([",
                (reporter, operands) -> reporter.reportProcess((Process) operands[0])));
        // Native code throws through this constructor, and so does the translation of an errno.
        points.add(atExit(
                "java/io/IOException",
                "<init>(Ljava/lang/String;)",
                (reporter, operands) -> reporter.reportFailure((IOException) operands[0])));
        return List.copyOf(points);
    }

    private static void addStreamPoints(List<EntryPoint> points) {
        addPoints(points, "java/io/FileInputStream", READ_FILE, 1, "open(");
        addPoints(points, "java/io/FileOutputStream", WRITE_FILE, 1, "open(");
        points.add(atEntry(
                "java/io/RandomAccessFile",
                "open(",
                (reporter, operands) -> reporter.reportAccess(
                        ((int) operands[2] & READ_ONLY_MODE) != 0 ? READ_FILE : WRITE_FILE, operands[1])));
        addPoints(
                points,
                FILE_SYSTEM,
                INSPECT_FILE,
                1,
                "getBooleanAttributes(",
                "hasBooleanAttributes(",
                "checkAccess(",
                "getLastModifiedTime(",
                "getLength(");
        addPoints(points, FILE_SYSTEM, READ_FILE, 1, "list(");
        addPoints(
                points,
                FILE_SYSTEM,
                WRITE_FILE,
                1,
                "createFileExclusively(",
                "setPermission(",
                "setLastModifiedTime(",
                "setReadOnly(");
        addPoints(points, FILE_SYSTEM, CREATE_DIRECTORY, 1, "createDirectory(");
        addPoints(points, FILE_SYSTEM, DELETE_FILE, 1, "delete(", "rename(");
        addPoints(points, FILE_SYSTEM, WRITE_FILE, 2, "rename(");
        // The deletion itself runs in a shutdown hook, which has no observer.
        addPoints(points, "java/io/File", DELETE_FILE, 0, "deleteOnExit(");
    }

    private static void addChannelPoints(List<EntryPoint> points) {
        points.add(atEntry(
                SYSTEM_CALLS,
                "open(",
                (reporter, operands) -> reporter.reportAccess(
                        ((int) operands[1] & WRITING_FLAGS) != 0 ? WRITE_FILE : READ_FILE, operands[0])));
        addPoints(
                points,
                SYSTEM_CALLS,
                INSPECT_FILE,
                0,
                "stat(",
                "stat2(",
                "lstat(",
                "access(",
                "readlink(",
                "realpath(");
        addPoints(points, SYSTEM_CALLS, READ_FILE, 0, "opendir(");
        addPoints(points, SYSTEM_CALLS, CREATE_DIRECTORY, 0, "mkdir(");
        addPoints(points, SYSTEM_CALLS, DELETE_FILE, 0, "unlink(", "rmdir(", "rename(");
        addPoints(points, SYSTEM_CALLS, WRITE_FILE, 0, "mknod(");
        addPoints(points, SYSTEM_CALLS, WRITE_FILE, 1, "rename(", "link(", "symlink(");

        // The system calls of these take a file descriptor.
        EntryPoint.Handler changeAttributes = (reporter, operands) -> reporter.reportAccess(WRITE_FILE, operands[0]);
        points.add(atEntry("sun/nio/fs/UnixFileAttributeViews$Basic", "setTimes(", changeAttributes, VIEW_FILE));
        points.add(atEntry("sun/nio/fs/UnixFileAttributeViews$Posix", "setMode(", changeAttributes, VIEW_FILE));
        points.add(atEntry("sun/nio/fs/UnixFileAttributeViews$Posix", "setOwners(", changeAttributes, VIEW_FILE));
        for (String signature : List.of("implDelete(", "move(Ljava/nio/file/Path;")) {
            points.add(atEntry(
                    DIRECTORY_STREAM,
                    signature,
                    (reporter, operands) -> reporter.reportAccess(DELETE_FILE, resolveEntry(operands)),
                    STREAM_DIRECTORY));
        }
        points.add(atEntry(
                DIRECTORY_STREAM,
                "newByteChannel(Ljava/nio/file/Path;",
                (reporter, operands) -> reporter.reportAccess(
                        Set.of(StandardOpenOption.READ).containsAll((Set<?>) operands[2]) ? READ_FILE : WRITE_FILE,
                        resolveEntry(operands)),
                STREAM_DIRECTORY));
    }

    private static Path resolveEntry(Object[] operands) {
        return ((Path) operands[0]).resolve((Path) operands[1]);
    }

    /** No target holds a URL's path, query or user, which may be a password or a record's value. */
    private static void addNetworkPoints(List<EntryPoint> points) {
        for (String name : List.of("connect", "bind")) {
            points.add(atEntry(
                    "sun/nio/ch/Net",
                    name + "(Ljava/net/ProtocolFamily;Ljava/io/FileDescriptor;Ljava/net/InetAddress;",
                    (reporter, operands) -> reporter.reportAccess(
                            CONNECT, ((InetAddress) operands[2]).getHostAddress() + ":" + operands[3])));
            addPoints(
                    points,
                    "sun/nio/ch/UnixDomainSockets",
                    CONNECT,
                    1,
                    name + "(Ljava/io/FileDescriptor;Ljava/nio/file/Path;");
        }
        addPoints(points, "sun/nio/ch/DatagramChannelImpl", CONNECT, 2, "send(Ljava/nio/ByteBuffer;");

        // These reuse the connection of an earlier request, or connect on another thread or in native code.
        addPoints(points, "org/apache/hadoop/ipc/Client", CONNECT, 1, "getConnection(");
        points.add(atEntry("sun/net/www/protocol/http/HttpURLConnection", "plainConnect(", (reporter, operands) -> {
            HttpURLConnection request = (HttpURLConnection) operands[0];
            URL url = request.getURL();
            // An output stream turns a GET into a POST.
            reporter.reportConnection(
                    url.getProtocol() + "://" + url.getHost(),
                    SAFE_METHODS.contains(request.getRequestMethod()) && !request.getDoOutput());
        }));
        points.add(atEntry(
                "jdk/internal/net/http/HttpClientImpl",
                "sendAsync(Ljava/net/http/HttpRequest;Ljava/net/http/HttpResponse$BodyHandler;Ljava/net/http/HttpResponse$PushPromiseHandler;Ljava/util/concurrent/Executor;",
                (reporter, operands) -> {
                    HttpRequest request = (HttpRequest) operands[1];
                    URI uri = request.uri();
                    reporter.reportConnection(
                            uri.getScheme() + "://" + uri.getHost(), SAFE_METHODS.contains(request.method()));
                }));
        points.add(atEntry(
                "java/sql/DriverManager",
                "getConnection(Ljava/lang/String;Ljava/util/Properties;Ljava/lang/Class;",
                (reporter, operands) -> reporter.reportConnection(
                        String.valueOf(operands[0]).replaceFirst("(?s)^(\\w*:?\\w*).*", "$1"),
                        SqlStatements.opensWithoutWrite(String.valueOf(operands[0]), (Properties) operands[1]))));
    }

    private static void addPoints(
            List<EntryPoint> points, String className, Access.Kind kind, int operandIndex, String... signatures) {
        for (String signature : signatures) {
            points.add(atEntry(
                    className, signature, (reporter, operands) -> reporter.reportAccess(kind, operands[operandIndex])));
        }
    }
}
