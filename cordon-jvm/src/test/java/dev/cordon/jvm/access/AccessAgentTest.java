package dev.cordon.jvm.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.tools.ToolProvider;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class AccessAgentTest {
    @TempDir
    Path classes;

    @TempDir
    Path directory;

    private final List<String> events = new CopyOnWriteArrayList<>();

    private final AccessObserver recorder = new AccessObserver() {
        @Override
        public void beforeAccess(Access access) {
            events.add(access.kind() + " " + access.target().replace(directory + "/", ""));
        }

        @Override
        public void afterProcessStart(Process process) {
            events.add("process");
        }

        @Override
        public void beforeFailure(IOException failure) {
            events.add("failure " + failure.getMessage());
        }
    };

    @BeforeAll
    static void installAgent() {
        AccessAgent.install();
    }

    @BeforeEach
    void createFile() throws IOException {
        Files.writeString(directory.resolve("a"), "text");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            new FileReader(a.toFile()).close() | READ_FILE a
            Files.readString(a) | READ_FILE a
            new RandomAccessFile(a.toFile(), "r").close() | READ_FILE a
            new RandomAccessFile(a.toFile(), "rw").close() | WRITE_FILE a
            b.toFile().exists() | INSPECT_FILE b
            Files.exists(b) | INSPECT_FILE b
            Files.size(a) | INSPECT_FILE a
            b.toFile().list() | READ_FILE b
            new PrintWriter(b.getParent() + "/./b").close() | WRITE_FILE b
            Files.writeString(a, "x", StandardOpenOption.APPEND) | WRITE_FILE a
            AsynchronousFileChannel.open(a, StandardOpenOption.WRITE).close() | WRITE_FILE a
            b.toFile().createNewFile() | WRITE_FILE b
            Files.copy(a, b) | WRITE_FILE b
            Files.createSymbolicLink(b, a) | WRITE_FILE b
            Files.setPosixFilePermissions(a, java.util.Set.of()) | WRITE_FILE a
            Files.setLastModifiedTime(a, java.nio.file.attribute.FileTime.fromMillis(0)) | WRITE_FILE a
            b.toFile().mkdirs() | CREATE_DIRECTORY b
            Files.createDirectories(b) | CREATE_DIRECTORY b
            a.toFile().delete() | DELETE_FILE a
            a.toFile().deleteOnExit() | DELETE_FILE a
            Files.delete(a) | DELETE_FILE a
            Files.move(a, b) | DELETE_FILE a, WRITE_FILE b
            a.toFile().renameTo(b.toFile()) | DELETE_FILE a, WRITE_FILE b
            try (var s = (SecureDirectoryStream<Path>) Files.newDirectoryStream(a.getParent())) { s.deleteFile(a.getFileName()); } | DELETE_FILE a
            FileWriter.class.getConstructor(File.class).newInstance(b.toFile()).close() | WRITE_FILE b
            MethodHandles.lookup().findVirtual(File.class, "delete", MethodType.methodType(boolean.class)).invoke(a.toFile()) | DELETE_FILE a
            Thread t = new Thread(a.toFile()::delete); t.start(); t.join() | DELETE_FILE a
            Thread t = new Thread(MethodHandleProxies.asInterfaceInstance(Runnable.class, MethodHandles.lookup().bind(new ProcessBuilder("true"), "start", MethodType.methodType(Process.class)))); t.start(); t.join() | START_PROCESS true, process
            com.google.common.io.Files.touch(b.toFile()) | WRITE_FILE b
            Runtime.getRuntime().exec(new String[] {"true"}).waitFor() | START_PROCESS true, process
            ProcessBuilder.startPipeline(java.util.List.of(new ProcessBuilder("true").redirectOutput(b.toFile()))) | START_PROCESS true, WRITE_FILE b, process
            try { System.load(a.toString()); } catch (UnsatisfiedLinkError e) {} | LOAD_LIBRARY a
            try { java.sql.DriverManager.getConnection("jdbc:none://host?password=x"); } catch (java.sql.SQLException e) {} | CONNECT jdbc:none
            try { new FileWriter("/dev/shm/absent/b", true); } catch (IOException e) {} | WRITE_FILE /dev/shm/absent/b
            """)
    void reportsFileAndProcessAccesses(String statement, String expectedEvents) throws Exception {
        runUserCode(statement, recorder);
        assertThat(events).containsSubsequence(expectedEvents.split(", "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            try (var w = new PrintWriter("/dev/full")) { w.println("x"); } | No space left on device
            try (var w = new PrintWriter(new BufferedWriter(new FileWriter("/dev/full")), true)) { w.print("x"); } | No space left on device
            try (var w = new PrintWriter(Files.newOutputStream(Path.of("/dev/full")))) { w.print("x"); } | No space left on device
            try (var s = new PrintStream("/dev/full")) { s.print("x"); } | No space left on device
            try (var f = new java.util.Formatter("/dev/full")) { f.format("x"); } | No space left on device
            var w = new FileWriter("/dev/full"); w.write("x"); org.apache.hadoop.io.IOUtils.closeStream(w) | No space left on device
            var w = new FileWriter("/dev/full"); w.write("x"); org.apache.commons.io.IOUtils.closeQuietly(null, w) | No space left on device
            try (var s = new java.util.Scanner(Files.newInputStream(a.getParent()))) { s.hasNextLine(); } | Is a directory
            """)
    void reportsAFailureThatALibrarySwallows(String statement, String expectedMessage) throws Exception {
        runUserCode(statement, recorder);
        assertThat(events).contains("failure " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Files.copy(a, OutputStream.nullOutputStream())
            Files.copy(a, b, StandardCopyOption.COPY_ATTRIBUTES)
            org.apache.commons.io.FileUtils.copyFile(a.toFile(), b.toFile(), true)
            """)
    void copyChangesNoSource(String statement) throws Exception {
        runUserCode(statement, recorder);
        assertThat(events).contains("READ_FILE a").doesNotContain("WRITE_FILE a", "DELETE_FILE a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            new Socket("127.0.0.1", PORT).close() | 127.0.0.1:PORT
            SocketChannel.open(new InetSocketAddress("127.0.0.1", PORT)).close() | 127.0.0.1:PORT
            URI.create("http://127.0.0.1:PORT/secret").toURL().openStream().close() | http://127.0.0.1
            try (HttpClient c = HttpClient.newHttpClient()) { c.send(HttpRequest.newBuilder(URI.create("http://127.0.0.1:PORT/")).build(), HttpResponse.BodyHandlers.discarding()); } | http://127.0.0.1
            """)
    void reportsConnections(String statement, String expectedTarget) throws Exception {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        server.start();
        String port = String.valueOf(server.getAddress().getPort());
        try {
            runUserCode(statement.replace("PORT", port), recorder);
        } finally {
            server.stop(0);
        }
        assertThat(events).contains("CONNECT " + expectedTarget.replace("PORT", port));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            new java.util.logging.FileHandler(b.toString(), true).close()
            new Object() {}.toString()
            new FileOutputStream("/dev/null").close()
            new java.security.SecureRandom().nextInt(); java.time.ZoneId.of("Asia/Tokyo").getRules()
            javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder()
            new IOException("No space left on device")
            dev.cordon.jvm.access.AccessAgentTest.Engine.writeFile(b)
            """)
    void omitsLoggingClassLoadingAndTheEngine(String statement) throws Exception {
        runUserCode(statement, recorder);
        assertThat(events).isEmpty();
    }

    @Test
    void observerPreventsTheAccessByThrowing() {
        assertThatThrownBy(() -> runUserCode("a.toFile().delete()", _ -> {
                    throw new IllegalStateException("refused");
                }))
                .isInstanceOf(InvocationTargetException.class)
                .hasRootCauseMessage("refused");
        assertThat(directory.resolve("a")).exists();
    }

    @Test
    void reportsACallOnTheConnectionOfAnotherHadoopClient() throws Exception {
        Configuration configuration = new Configuration();
        configuration.setInt("ipc.client.rpc-timeout.ms", 5000);
        try (ExecutorService threads = Executors.newSingleThreadExecutor();
                ServerSocket nameNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                FileSystem files =
                        FileSystem.get(URI.create("hdfs://127.0.0.1:" + nameNode.getLocalPort()), configuration)) {
            var unused = threads.submit(() -> files.exists(new org.apache.hadoop.fs.Path("/a")));
            try (Socket _ = nameNode.accept()) {
                String statement = "var p = new org.apache.hadoop.fs.Path(\"" + files.getUri() + "/a\");"
                        + " p.getFileSystem(new org.apache.hadoop.conf.Configuration()).delete(p, true)";
                assertThatThrownBy(() -> runUserCode(statement, access -> {
                            if (access.kind() == Access.Kind.CONNECT) {
                                throw new IllegalStateException("refused");
                            }
                        }))
                        .hasRootCauseMessage("refused");
            }
        }
    }

    public static final class Engine {
        private Engine() {}

        public static void writeFile(Path file) throws IOException {
            Files.writeString(file, "text");
        }
    }

    private void runUserCode(String statement, AccessObserver observer) throws Exception {
        Path source = Files.writeString(classes.resolve("User.java"), """
                import java.io.*;
                import java.lang.invoke.*;
                import java.net.*;
                import java.net.http.*;
                import java.nio.channels.*;
                import java.nio.file.*;
                public class User {
                    public static void run(Path a, Path b) throws Throwable { %s; }
                }
                """.formatted(statement));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (URLClassLoader loader =
                new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
            AccessObserver previous = AccessAgent.replaceObserver(observer);
            try {
                loader.loadClass("User")
                        .getMethod("run", Path.class, Path.class)
                        .invoke(null, directory.resolve("a"), directory.resolve("b"));
            } finally {
                AccessAgent.replaceObserver(previous);
            }
        }
    }
}
