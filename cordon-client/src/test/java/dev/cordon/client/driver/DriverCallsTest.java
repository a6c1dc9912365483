package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

class DriverCallsTest implements Opcodes {
    private static final String OWNER = "org/postgresql/copy/CopyManager";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bulkLoadAndDateAreRecordedUnlessAJdbcDriverIsTheCaller(boolean isJdbcDriver, @TempDir Path directory)
            throws Exception {
        Path path = writeJar(directory, OWNER + ".class", createClass(isJdbcDriver));
        List<String> effects = new ArrayList<>();
        ExternalAccesses accesses = new ExternalAccesses(effects::add);
        DriverEnvironment environment = createEnvironment(accesses);

        try (JobJar jar = new JobJar(path);
                DriverClassLoader loader = new DriverClassLoader(jar, environment)) {
            loader.loadClass(OWNER.replace('/', '.')).getMethod("loadRows").invoke(null);
        }

        assertThat(effects.contains("used a database")).isEqualTo(!isJdbcDriver);
        assertThat(accesses.listStates().containsKey("date:")).isEqualTo(!isJdbcDriver);
    }

    @Test
    void explanationRefusesToDeleteARowOfAResultSet(@TempDir Path directory) throws Exception {
        String entryName = Type.getInternalName(RowMover.class) + ".class";
        Path path = writeJar(directory, entryName, Resources.toByteArray(Resources.getResource(entryName)));
        DriverEnvironment environment = new DriverEnvironment() {
            @Override
            public Map<String, String> getSiteSettings() {
                return Map.of();
            }

            @Override
            public Optional<DryRunGuard> findDryRunGuard() {
                return Optional.of(new DryRunGuard(Instant.EPOCH));
            }
        };
        List<String> calls = new ArrayList<>();
        ResultSet rows = Reflection.newProxy(ResultSet.class, (_, method, _) -> calls.add(method.getName()));

        try (JobJar jar = new JobJar(path);
                DriverClassLoader loader = new DriverClassLoader(jar, environment)) {
            Method moveRow = loader.loadClass(RowMover.class.getName()).getMethod("moveRow", ResultSet.class);
            assertThatThrownBy(() -> moveRow.invoke(null, rows)).cause().hasMessageContaining("refuses");
        }

        assertThat(calls).containsExactly("insertRow");
    }

    @Test
    void lookupInTheMapOfVariablesIsAReadOfOneAndAnIterationAReadOfAll(@TempDir Path directory) throws Exception {
        Map<String, String> lookup =
                callReader(directory, "lookUpVariable", "PATH").listStates();
        Map<String, String> iteration =
                callReader(directory, "copyVariables", "PATH").listStates();

        assertThat(lookup).containsOnlyKeys("variable:PATH");
        assertThat(iteration).containsOnlyKeys("variable:");
        assertThat(ExternalAccesses.findChange(Map.of("variable:", "earlier"), false))
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "delete from totals, false",
        "insert into notes values ('select'), false",
        "insert into totals select * from staging, true",
        "call refresh(), true"
    })
    void statementThatReadsRowsIsAnUnverifiableRead(String sql, boolean expected, @TempDir Path directory)
            throws Exception {
        assertThat(callReader(directory, "executeSql", sql).hasUnverifiableRead())
                .isEqualTo(expected);
    }

    private static ExternalAccesses callReader(Path directory, String methodName, String argument) throws Exception {
        String entryName = Type.getInternalName(ExternalReader.class) + ".class";
        ExternalAccesses accesses = new ExternalAccesses(_ -> {});
        try (JobJar jar = new JobJar(
                        writeJar(directory, entryName, Resources.toByteArray(Resources.getResource(entryName))));
                DriverClassLoader loader = new DriverClassLoader(jar, createEnvironment(accesses))) {
            loader.loadClass(ExternalReader.class.getName())
                    .getMethod(methodName, Statement.class, String.class)
                    .invoke(null, Reflection.newProxy(Statement.class, (_, _, _) -> 0), argument);
        }
        return accesses;
    }

    private static DriverEnvironment createEnvironment(ExternalAccesses accesses) {
        return new DriverEnvironment() {
            @Override
            public Map<String, String> getSiteSettings() {
                return Map.of();
            }

            @Override
            public Optional<ExternalAccesses> findExternalAccesses() {
                return Optional.of(accesses);
            }
        };
    }

    /** Driver code. */
    public static final class ExternalReader {
        private ExternalReader() {}

        public static String lookUpVariable(Statement unused, String name) {
            return System.getenv().getOrDefault(name, "");
        }

        public static boolean copyVariables(Statement unused, String name) {
            return new HashMap<>(System.getenv()).containsKey(name);
        }

        public static int executeSql(Statement statement, String sql) throws SQLException {
            return statement.executeUpdate(sql);
        }
    }

    /** Driver code. */
    public static final class RowMover {
        private RowMover() {}

        public static void moveRow(ResultSet rows) throws SQLException {
            rows.insertRow();
            rows.deleteRow();
        }
    }

    private static Path writeJar(Path directory, String entryName, byte[] content) throws IOException {
        Path jar = directory.resolve("driver.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry(entryName));
            output.write(content);
        }
        return jar;
    }

    /** Its method {@code loadRows} gets a calendar, and calls {@code copyIn}. */
    private static byte[] createClass(boolean isJdbcDriver) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        writer.visit(
                V11,
                ACC_PUBLIC,
                OWNER,
                null,
                "java/lang/Object",
                isJdbcDriver ? new String[] {"java/sql/Wrapper"} : null);
        MethodVisitor target = writer.visitMethod(ACC_PRIVATE | ACC_STATIC, "copyIn", "()V", null, null);
        target.visitInsn(RETURN);
        target.visitMaxs(0, 0);
        MethodVisitor caller = writer.visitMethod(ACC_PUBLIC | ACC_STATIC, "loadRows", "()V", null, null);
        caller.visitMethodInsn(INVOKESTATIC, "java/util/Calendar", "getInstance", "()Ljava/util/Calendar;", false);
        caller.visitMethodInsn(INVOKESTATIC, OWNER, "copyIn", "()V", false);
        caller.visitInsn(RETURN);
        caller.visitMaxs(0, 0);
        return writer.toByteArray();
    }
}
