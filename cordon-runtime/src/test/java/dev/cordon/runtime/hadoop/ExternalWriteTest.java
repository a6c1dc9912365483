package dev.cordon.runtime.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.FileWriteMode;
import com.google.common.reflect.Reflection;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.MethodReferences;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.Serializable;
import java.lang.invoke.CallSite;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

class ExternalWriteTest {
    /** Job code. */
    public static final class Statements {
        private Statements() {}

        public static void runStatement(Connection connection, String sql) throws SQLException {
            connection.createStatement().execute(sql);
            connection.prepareStatement(sql).execute();
            connection.createStatement().executeQuery(sql);
            connection
                    .prepareStatement(sql, ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_READ_ONLY)
                    .executeQuery();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "/* rates */ SELECT * FROM rates, 0",
        "set search_path to billing, 0",
        "select id from rates for update, 0",
        "select count(*) from rates where id in (1) and name = 'add(1)', 0",
        "select add_rates(1), 4",
        "select * from billing.sum(1), 4",
        "{call refresh_rates()}, 4",
        "select * into copy from rates, 4",
        "insert into rates values (1) returning id, 4",
        "with moved as (update rates r set id = 1 returning id) select * from moved, 4",
        "select 1; delete from rates, 4"
    })
    void statementIsAWriteByItsText(String sql, int expectedWriteCount) throws Exception {
        Connection connection = Reflection.newProxy(
                Connection.class,
                (_, _, _) -> Reflection.newProxy(
                        PreparedStatement.class,
                        (_, method, _) -> method.getName().equals("execute") ? (Object) true : null));
        assertThat(listWrites(Statements.class, connection, sql)).hasSize(expectedWriteCount);
    }

    @ParameterizedTest
    @CsvSource({
        "stream, 1",
        "writer, 1",
        "option, 1",
        "library, 1",
        "random-access, 1",
        "constructor-reference, 1",
        "static-reference, 1",
        "serializable-reference, 1",
        "deserialized-reference, 1",
        "reflected-constructor, 1",
        "reflected-method, 1",
        "constructor-handle, 1",
        "method-handle, 1",
        "metafactory, 1",
        "alt-metafactory, 1",
        "revealed-handle, 1",
        "instance-reference, 0",
        "overwrite, 0",
        "read, 0"
    })
    void appendIsAWriteOutsideThePrivateDirectories(String kind, int expectedWriteCount) throws Exception {
        assertThat(listWrites(FileWrites.class, kind, new File("/absent/file"))).hasSize(expectedWriteCount);
        assertThat(listWrites(FileWrites.class, kind, new File("/dev/shm/absent/file")))
                .hasSize(expectedWriteCount);
        assertThat(listWrites(FileWrites.class, kind, new File("absent/file"))).isEmpty();
    }

    @Test
    void socketIsAWriteUnlessAJdbcDriverUsesIt() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
            assertThat(listWrites(SocketWrites.class, socket)).containsExactly("Socket.getOutputStream");
            assertThat(listWrites(ReflectiveCalls.class, Socket.class.getMethod("getOutputStream"), socket, List.of()))
                    .containsExactly("Socket.getOutputStream");
            assertThat(listWrites(DriverWrites.class, socket)).isEmpty();
        }
    }

    /** Job code. */
    public static final class ReflectiveCalls {
        private ReflectiveCalls() {}

        public static void invokeMethod(Method method, Object receiver, List<Object> arguments)
                throws ReflectiveOperationException {
            method.invoke(receiver, arguments.toArray());
        }
    }

    @ParameterizedTest
    @CsvSource({"executeUpdate, delete from rates, 1", "execute, delete from rates, 1", "execute, select 1, 0"})
    void reflectiveStatementIsAWriteByItsText(String methodName, String sql, int expectedWriteCount) throws Exception {
        Statement statement = Reflection.newProxy(
                Statement.class, (_, method, _) -> method.getName().equals("execute") ? (Object) true : (Object) 1);
        assertThat(listWrites(
                        ReflectiveCalls.class,
                        Statement.class.getMethod(methodName, String.class),
                        statement,
                        List.of(sql)))
                .hasSize(expectedWriteCount);
    }

    @Test
    void codeWithOneGuardedCallHasNoOtherRestartSite() throws IOException {
        assertThat(hasSeveralRestartSites(ExitingWrites.class)).isFalse();
        assertThat(hasSeveralRestartSites(FileWrites.class)).isTrue();
    }

    @Test
    void eachCallOfAWritingHelperIsARestartSite() throws IOException {
        assertThat(hasSeveralRestartSites(HelperWrites.class)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(classes = {LoopWrites.class, LambdaWrites.class, KeyWrites.class})
    void repeatedCallCountsAsSeveralRestartSites(Class<?> jobClass) throws IOException {
        assertThat(hasSeveralRestartSites(jobClass)).isTrue();
    }

    /** Job code. */
    public static final class LoopWrites {
        public void writeFiles(List<Path> files) throws IOException {
            for (Path file : files) {
                Files.writeString(file, "done");
            }
        }
    }

    /** Job code. */
    public static final class LambdaWrites {
        public void createDirectories(List<File> directories) {
            directories.forEach(File::mkdir);
        }
    }

    /** Job code. */
    public static final class KeyWrites {
        public void reduce(String key) throws IOException {
            Files.writeString(Path.of(key), "done");
        }
    }

    /** Job code. */
    public static final class HelperWrites {
        private HelperWrites() {}

        public static void writeFiles(Path header, Path summary) throws IOException {
            writeFile(header);
            writeFile(summary);
        }

        private static void writeFile(Path file) throws IOException {
            Files.writeString(file, "done");
        }
    }

    @Test
    void taskDeserializesAReferenceThatOnlyTheDriverBridges() throws Exception {
        String className = SerializedReferences.class.getName();
        ClassNode node = new ClassNode();
        new ClassReader(className).accept(node, 0);
        MethodReferences.addBridges(node, method -> method.startsWith("java/lang/Thread.onSpinWait"));
        ClassWriter writer = new ClassWriter(0);
        node.accept(writer);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();

        assertThat(listWrites(node.name, writer.toByteArray(), bytes)).isEmpty();
        assertThat(bytes.toString(StandardCharsets.ISO_8859_1)).contains("cordon$reference$");
        assertThat(listWrites(SerializedReferences.class, bytes)).isEmpty();
    }

    /** Job code. */
    public static final class SerializedReferences {
        private SerializedReferences() {}

        /** Serializes a reference if {@code bytes} is empty, and otherwise calls the one that it contains. */
        public static void transferReference(ByteArrayOutputStream bytes) throws IOException, ClassNotFoundException {
            if (bytes.size() == 0) {
                new ObjectOutputStream(bytes).writeObject((Runnable & Serializable) Thread::onSpinWait);
            } else {
                ((Runnable) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject()).run();
            }
        }
    }

    /** Job code. */
    public static final class ExitingWrites {
        private ExitingWrites() {}

        public static void main(String[] arguments) throws IOException {
            Files.writeString(Path.of(arguments[0]), "done");
            System.exit(0);
        }
    }

    private static boolean hasSeveralRestartSites(Class<?> jobClass) throws IOException {
        String name = jobClass.getName().replace('.', '/');
        try (InputStream bytecode = jobClass.getResourceAsStream("/" + name + ".class")) {
            return RestartSites.hasSeveralSites(new JobCode(Map.of(name, bytecode.readAllBytes()), List.of()));
        }
    }

    @Test
    void queryOfACallableStatementIsAWrite() throws Exception {
        Connection connection = Reflection.newProxy(
                Connection.class, (_, _, _) -> Reflection.newProxy(CallableStatement.class, (_, _, _) -> null));
        assertThat(listWrites(ProcedureCalls.class, connection)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "org/postgresql/copy/CopyManager, copyIn, 1",
        "org/postgresql/copy/CopyManager, copyOut, 0",
        "com/microsoft/sqlserver/jdbc/SQLServerBulkCopy, writeToServer, 1",
        "oracle/jdbc/OraclePreparedStatement, executeUpdate, 1"
    })
    void writeThroughADriversOwnInterfaceIsAWrite(String owner, String name, int expectedWriteCount) throws Exception {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        writer.visit(Opcodes.V11, Opcodes.ACC_PUBLIC, owner, null, "java/lang/Object", null);
        MethodVisitor target = writer.visitMethod(Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC, name, "()V", null, null);
        target.visitInsn(Opcodes.RETURN);
        target.visitMaxs(0, 0);
        MethodVisitor caller =
                writer.visitMethod(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, "loadRows", "()V", null, null);
        caller.visitMethodInsn(Opcodes.INVOKESTATIC, owner, name, "()V", false);
        caller.visitInsn(Opcodes.RETURN);
        caller.visitMaxs(0, 0);

        assertThat(listWrites(owner, writer.toByteArray())).hasSize(expectedWriteCount);
    }

    /** Job code. */
    public static final class ProcedureCalls {
        private ProcedureCalls() {}

        public static void callProcedure(Connection connection) throws SQLException {
            connection.prepareCall("{call add_rates()}").executeQuery();
        }
    }

    /** Calls the one public static method of {@code jobClass}. */
    private static List<String> listWrites(Class<?> jobClass, Object... arguments) throws Exception {
        String name = jobClass.getName().replace('.', '/');
        try (InputStream bytecode = jobClass.getResourceAsStream("/" + name + ".class")) {
            return listWrites(name, bytecode.readAllBytes(), arguments);
        }
    }

    private static List<String> listWrites(String name, byte[] bytecode, Object... arguments) throws Exception {
        List<String> writes = new ArrayList<>();
        try (JobClassLoader loader = JobClassLoaders.createLoader(new JobCode(Map.of(name, bytecode), List.of()))) {
            JobExecution execution = new JobExecution(loader, OutputStream.nullOutputStream());
            execution.setExternalWriteListener(writes::add);
            execution.call(
                    () -> Stream.of(loader.loadClass(name.replace('/', '.')).getMethods())
                            .filter(method -> Modifier.isStatic(method.getModifiers()))
                            .findFirst()
                            .orElseThrow()
                            .invoke(null, arguments));
        }
        return writes;
    }

    /** Job code. */
    public static final class FileWrites {
        private FileWrites() {}

        private static MethodHandle findConstructor() throws ReflectiveOperationException {
            return MethodHandles.lookup()
                    .findConstructor(
                            FileOutputStream.class, MethodType.methodType(void.class, File.class, boolean.class));
        }

        /** Returns whether the directory of {@code file} exists. */
        public static boolean tryOpenFile(String kind, File file) throws Throwable {
            try {
                switch (kind) {
                    case "stream" -> new FileOutputStream(file.getPath(), true).close();
                    case "writer" -> new FileWriter(file, StandardCharsets.UTF_8, true).close();
                    case "option" -> Files.writeString(file.toPath(), "line", StandardOpenOption.APPEND);
                    case "library" ->
                        com.google.common.io.Files.asByteSink(file, FileWriteMode.APPEND)
                                .write(new byte[1]);
                    case "random-access" -> new RandomAccessFile(file, "rw").close();
                    case "constructor-reference" -> {
                        IOBiFunction<File, Boolean, FileOutputStream> opener = FileOutputStream::new;
                        opener.apply(file, true).close();
                    }
                    case "static-reference" -> {
                        IOBiFunction<Path, OpenOption[], OutputStream> opener = Files::newOutputStream;
                        opener.apply(file.toPath(), new OpenOption[] {StandardOpenOption.APPEND})
                                .close();
                    }
                    case "instance-reference" -> {
                        BooleanSupplier deletion = file::delete;
                        return deletion.getAsBoolean() || Stream.of(file).anyMatch(File::delete);
                    }
                    case "serializable-reference" -> {
                        FileOpener opener = FileOutputStream::new;
                        opener.openFile(file, true).close();
                    }
                    case "deserialized-reference" -> {
                        FileOpener opener = FileOutputStream::new;
                        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                        new ObjectOutputStream(bytes).writeObject(opener);
                        Object copy = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
                        ((FileOpener) copy).openFile(file, true).close();
                    }
                    case "reflected-constructor" ->
                        FileOutputStream.class
                                .getConstructor(File.class, boolean.class)
                                .newInstance(file, true)
                                .close();
                    case "reflected-method" ->
                        Files.class
                                .getMethod("write", Path.class, byte[].class, OpenOption[].class)
                                .invoke(null, file.toPath(), new byte[1], new OpenOption[] {StandardOpenOption.APPEND});
                    case "constructor-handle" -> findConstructor().invoke(file, true);
                    case "metafactory", "alt-metafactory" -> {
                        MethodHandles.Lookup lookup = MethodHandles.lookup();
                        MethodType factoryType = MethodType.methodType(FileOpener.class);
                        MethodType type = MethodType.methodType(OutputStream.class, File.class, boolean.class);
                        CallSite site = kind.equals("metafactory")
                                ? LambdaMetafactory.metafactory(
                                        lookup, "openFile", factoryType, type, findConstructor(), type)
                                : LambdaMetafactory.altMetafactory(
                                        lookup, "openFile", factoryType, type, findConstructor(), type, 0);
                        ((FileOpener) site.getTarget().invoke())
                                .openFile(file, true)
                                .close();
                    }
                    case "revealed-handle" -> {
                        MethodType type = MethodHandles.lookup()
                                .revealDirect(findConstructor())
                                .getMethodType();
                        Constructor<?> constructor = MethodHandles.reflectAs(Constructor.class, findConstructor());
                        MethodHandles.lookup()
                                .findConstructor(constructor.getDeclaringClass(), type)
                                .invoke(file, true);
                    }
                    case "method-handle" ->
                        MethodHandles.lookup()
                                .findStatic(
                                        Files.class,
                                        "write",
                                        MethodType.methodType(Path.class, Path.class, byte[].class, OpenOption[].class))
                                .invoke(file.toPath(), new byte[1], StandardOpenOption.APPEND);
                    case "overwrite" -> new FileOutputStream(file, false).close();
                    default -> new RandomAccessFile(file, "r").close();
                }
                return true;
            } catch (FileNotFoundException | NoSuchFileException | InvocationTargetException e) {
                return false;
            }
        }
    }

    public interface FileOpener extends Serializable {
        OutputStream openFile(File file, boolean appends) throws IOException;
    }

    /** Job code. */
    public static final class SocketWrites {
        private SocketWrites() {}

        public static void sendByte(Socket socket) throws IOException {
            socket.getOutputStream().write(1);
        }
    }

    /** Job code. */
    public abstract static class DriverWrites implements Driver {
        public static void sendByte(Socket socket) throws IOException {
            socket.getOutputStream().write(1);
        }
    }
}
