package dev.cordon.client.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchTest {
    private Path jar;

    @BeforeEach
    void writeDrivers(@TempDir Path directory) throws IOException {
        jar = writeJar(
                directory, List.of(ExitingDriver.class, PlainDriver.class, CatchingDriver.class, ClosingDriver.class));
    }

    static Path writeJar(Path directory, List<Class<?>> drivers) throws IOException {
        Path jar = directory.resolve("jobs.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> driver : drivers) {
                String entryName = driver.getName().replace('.', '/') + ".class";
                try (InputStream bytecode = driver.getClassLoader().getResourceAsStream(entryName)) {
                    output.putNextEntry(new JarEntry(entryName));
                    bytecode.transferTo(output);
                }
            }
        }
        return jar;
    }

    @Test
    void trapsEveryFormOfExitAndIsolatesStatics() throws Exception {
        Map<String, DriverResult> results = run(
                createEntry("return", 0),
                createEntry("success", 0),
                createEntry("halt", 0),
                createEntry("reference", 0),
                createEntry("caught", 0),
                createEntry("thread", 0),
                createEntry("throw", 0));
        assertThat(results.get("return")).isEqualTo(DriverResult.SUCCESS);
        assertThat(results.get("success")).isEqualTo(DriverResult.SUCCESS);
        assertThat(results.get("caught")).isEqualTo(DriverResult.SUCCESS);
        assertThat(results.get("halt").failure()).endsWith("exited with status 3");
        assertThat(results.get("halt").exitStatus()).isEqualTo(1);
        assertThat(results.get("reference").failure()).endsWith("exited with status 4");
        assertThat(results.get("thread").failure()).endsWith("exited with status 5");
        assertThat(results.get("throw").failure()).contains("IllegalStateException: throw", "ExitingDriver.main");
    }

    @Test
    void ordersByPriorityAndSkipsJobsAfterAFailure() throws Exception {
        Map<String, DriverResult> results = run(
                createEntry("return", 9, "throw"),
                createEntry("caught", 8, "success"),
                createEntry("throw", 0),
                createEntry("success", 1));
        assertThat(results.keySet()).containsExactly("success", "caught", "throw", "return");
        assertThat(results.get("return").failure()).isEqualTo("Not run, because throw failed");
    }

    @Test
    void exitFromMainEndsTheDriversThread() throws Exception {
        var entry = new Manifest.Entry("plain", jar, PlainDriver.class.getName(), List.of(), List.of(), 0);
        assertThat(run(entry).get("plain").failure()).endsWith("exited with status 7");
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().equals("plain")) {
                assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
            }
        }
    }

    @Test
    void exitWithinHandlersEndsTheDriversThreadAndRunsNone() throws Exception {
        var entry = new Manifest.Entry("catching", jar, CatchingDriver.class.getName(), List.of(), List.of(), 0);
        assertThat(run(entry).get("catching").failure()).endsWith("exited with status 7");
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().equals("catching")) {
                assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
            }
        }
    }

    @Test
    void driverThatClosesStandardOutputSilencesNoOther() throws Exception {
        PrintStream standardOutput = System.out;
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, UTF_8));
        try {
            run(
                    new Manifest.Entry("first", jar, ClosingDriver.class.getName(), List.of("1"), List.of(), 1),
                    new Manifest.Entry("second", jar, ClosingDriver.class.getName(), List.of("2"), List.of(), 0));
        } finally {
            System.setOut(standardOutput);
        }

        assertThat(printed.toString(UTF_8)).isEqualTo("12");
    }

    public static final class ClosingDriver {
        public static void main(String[] arguments) throws IOException {
            try (Writer writer = new OutputStreamWriter(System.out, UTF_8)) {
                writer.write(arguments[0]);
            }
        }
    }

    private Manifest.Entry createEntry(String behavior, int priority, String... after) {
        return new Manifest.Entry(
                behavior, jar, ExitingDriver.class.getName(), List.of(behavior), List.of(after), priority);
    }

    private static Map<String, DriverResult> run(Manifest.Entry... entries) throws Exception {
        try (Batch batch = new Batch(new Manifest(List.of(entries)))) {
            return batch.run(DriverRunner.REFERENCE, 1);
        }
    }

    public static final class PlainDriver {
        public static void main(String[] arguments) {
            System.exit(7);
        }
    }

    public static final class ExitingDriver {
        private static int invocationCount;

        public static void main(String[] arguments) {
            if (++invocationCount > 1) {
                System.exit(99);
            }
            switch (arguments[0]) {
                case "return" -> {}
                case "success" -> System.exit(0);
                case "halt" -> Runtime.getRuntime().halt(3);
                case "reference" -> ((IntConsumer) System::exit).accept(4);
                case "thread" -> new Thread(() -> System.exit(5)).start();
                case "caught" -> {
                    try {
                        System.exit(0);
                    } catch (Throwable e) {
                        System.exit(6);
                    }
                }
                default -> throw new IllegalStateException(arguments[0]);
            }
        }
    }

    /** A handler that ran would keep its thread alive. */
    public static final class CatchingDriver {
        public static void main(String[] arguments) throws InterruptedException {
            try {
                new CatchingDriver();
            } catch (Throwable e) {
                Thread.sleep(Long.MAX_VALUE);
            }
        }

        private CatchingDriver() throws InterruptedException {
            try {
                System.exit(7);
            } finally {
                Thread.sleep(Long.MAX_VALUE);
            }
        }
    }
}
