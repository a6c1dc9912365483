package dev.cordon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.jvm.ProcessStateGuard.Effect;
import java.io.StringWriter;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/** The listener stops each statement at its first effect, so that none changes this JVM. */
class SharedStateRewriterTest {
    private static final String SOURCE = """
            import static java.lang.invoke.MethodType.methodType;
            import java.lang.invoke.*;
            import java.lang.reflect.*;
            import java.util.*;
            import java.util.function.*;
            import org.apache.hadoop.io.*;
            import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
            import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

            public class Task extends TextOutputFormat<Text, Text> implements java.util.concurrent.Callable<Object> {
                static class Format extends TextOutputFormat<Text, Text> { static long count; static void addCount() {} }
                static class Order extends WritableComparator {}
                static int[] counts = {1};
                double share;

                static <T extends AccessibleObject> T open(T member) { member.setAccessible(true); return member; }

                public Object call() throws Exception {
                    MethodHandles.Lookup lookup = MethodHandles.lookup();
                    %s;
                    return null;
                }
            }
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TextOutputFormat.SEPARATOR = \"other\"",
                "SEPARATOR = \"other\"",
                "Format.SEPARATOR = \"other\"",
                "org.apache.hadoop.io.compress.bzip2.BZip2Constants.rNums[0] = 0",
                "TextOutputFormat.class.getField(\"SEPARATOR\").set(null, \"other\")",
                "open(org.apache.hadoop.util.Shell.class.getDeclaredField(\"WINDOWS\")).setLong(null, 1)",
                "((Map<?, ?>) open(WritableName.class.getDeclaredField(\"NAME_TO_CLASS\")).get(null)).clear()",
                "open(WritableComparator.class.getDeclaredMethod(\"forceInit\", Class.class)).invoke(null, Text.class)",
                "lookup.findStatic(WritableName.class, \"setName\", methodType(void.class, Class.class, String.class))",
                "lookup.unreflect(WritableName.class.getMethod(\"addName\", Class.class, String.class))",
                "lookup.findStaticSetter(TextOutputFormat.class, \"SEPARATOR\", String.class)",
                "lookup.findStaticVarHandle(Format.class, \"SEPARATOR\", String.class)",
                "lookup.unreflectVarHandle(TextOutputFormat.class.getField(\"SEPARATOR\"))",
                "lookup.unreflectGetter(open(WritableName.class.getDeclaredField(\"NAME_TO_CLASS\")))",
                "lookup.bind(java.util.logging.Logger.getGlobal(), \"setUseParentHandlers\", methodType(void.class, boolean.class))",
                "java.util.logging.Logger.getGlobal().setFilter(null)",
                "DefaultMetricsSystem.setInstance(null)",
                "DefaultMetricsSystem.setMiniClusterMode(true)",
                "Function<String, ?> initializer = DefaultMetricsSystem::initialize",
                "Order.define(Text.class, null)",
                "class Absent {} class Host { static void run() {} static void use(Absent absent) {} }"
                        + " new java.io.File(Task.class.getResource(\"Task$1Absent.class\").toURI()).delete();"
                        + " lookup.findStatic(Host.class, \"run\", methodType(void.class))"
            })
    void changeOfASharedClassIsReported(String statement) throws Exception {
        assertThat(findFirstEffect(statement)).isEqualTo(Effect.CHANGES_SHARED_CLASS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lookup.findStatic(Locale.class, \"setDefault\", methodType(void.class, Locale.class))",
                "lookup.findStatic(System.class, \"getProperties\", methodType(Properties.class))",
                "System.class.getMethod(\"getProperties\").invoke(null)"
            })
    void indirectAccessToProcessStateIsReported(String statement) throws Exception {
        assertThat(findFirstEffect(statement)).isEqualTo(Effect.REPLACES_STATE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Format.count++; counts[0]++; Format.addCount()",
                "Object empty = Collections.EMPTY_LIST, zones = java.time.ZoneId.SHORT_IDS, name = SEPARATOR",
                "new Text().set(\"a\"); new ArrayList<>().add(1); new org.apache.hadoop.conf.Configuration(false).set(\"a\", \"b\")",
                "java.math.BigDecimal.ONE.add(java.math.BigDecimal.TEN).setScale(2); java.text.Collator.getInstance().setStrength(1)",
                "java.util.concurrent.locks.LockSupport.parkNanos(1)",
                "Task.class.getDeclaredField(\"share\").setDouble(this, 1); Task.class.getDeclaredField(\"counts\").get(null)",
                "java.time.DayOfWeek.class.getField(\"MONDAY\").get(null); Locale.class.getField(\"US\").get(null)",
                "lookup.findVirtual(String.class, \"length\", methodType(int.class)); lookup.findConstructor(Text.class, methodType(void.class))",
                "lookup.findVarHandle(Task.class, \"share\", double.class); lookup.bind(\"a\", \"length\", methodType(int.class))",
                "Integer.class.getMethod(\"valueOf\", String.class).invoke(null, \"1\")"
            })
    void ownStateAndImmutableValuesHaveNoEffect(String statements) throws Exception {
        assertThat(findFirstEffect(statements)).isNull();
    }

    private @Nullable Effect findFirstEffect(String statements) throws Exception {
        compileTask(statements);
        ProcessStateGuard.Listener previous = ProcessStateGuard.replaceListener((_, effect) -> {
            throw new CancellationException(effect.name());
        });
        try (URLClassLoader loader = new URLClassLoader(
                new URL[] {directory.toUri().toURL()}, getClass().getClassLoader())) {
            ((Callable<?>) loader.loadClass("Task").getConstructor().newInstance()).call();
            return null;
        } catch (CancellationException e) {
            return Effect.valueOf(e.getMessage());
        } finally {
            ProcessStateGuard.replaceListener(previous);
        }
    }

    private void compileTask(String statements) throws Exception {
        StringWriter messages = new StringWriter();
        boolean succeeded = ToolProvider.getSystemJavaCompiler()
                .getTask(
                        messages,
                        null,
                        null,
                        List.of("-proc:none", "-d", directory.toString(), "-cp", System.getProperty("java.class.path")),
                        null,
                        List.of(SimpleJavaFileObject.forSource(
                                URI.create("memory:///Task.java"), SOURCE.formatted(statements))))
                .call();
        assertThat(succeeded).as("%s", messages).isTrue();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                ClassWriter writer = new ClassWriter(0);
                new ClassReader(ProcessStateRewriter.rewriteClass(Files.readAllBytes(file), next -> next))
                        .accept(new SharedStateRewriter(writer), 0);
                Files.write(file, writer.toByteArray());
            }
        }
    }
}
