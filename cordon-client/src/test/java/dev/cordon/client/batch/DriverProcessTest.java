package dev.cordon.client.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsUrlStreamHandlerFactory;
import org.apache.hadoop.util.ShutdownHookManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DriverProcessTest {
    @TempDir
    Path directory;

    @Test
    void driverEndsAsItsJvmDoesBeforeTheNextOneStarts() throws Exception {
        assertThat(runBatch(createEntry("first"), createEntry("second", "first"))
                        .values())
                .containsOnly(DriverResult.SUCCESS);
        assertThat(directory.resolve("lock")).doesNotExist();
        assertThat(directory.resolve("second-hook")).hasContent("buffered");
    }

    @Test
    void blockedDriverDoesNotDelayAnother() throws Exception {
        assertThat(runBatch(createEntry("blocked"), createEntry("property")).values())
                .containsOnly(DriverResult.SUCCESS);
    }

    @Test
    void exitThatNoRewriteSeesEndsOnlyItsDriver() throws Exception {
        Map<String, DriverResult> results = runBatch(createEntry("reflection"), createEntry("killed"));

        assertThat(results.get("reflection").failure()).endsWith("exited with status 9");
        assertThat(results.get("killed").failure()).endsWith("ended with status 137");
    }

    @Test
    void initializerMayWaitForAThreadThatCallsAnObservedReference() throws Exception {
        assertThat(runBatch(createEntry("initializer")).values()).containsOnly(DriverResult.SUCCESS);
    }

    private Manifest.Entry createEntry(String step, String... after) {
        return new Manifest.Entry(
                step,
                directory.resolve("jobs.jar"),
                ProcessDriver.class.getName(),
                List.of(step, directory.toString()),
                List.of(after),
                0);
    }

    private Map<String, DriverResult> runBatch(Manifest.Entry... entries) throws Exception {
        BatchTest.writeJar(directory, List.of(ProcessDriver.class, Cleaner.class));
        try (Batch batch = new Batch(new Manifest(List.of(entries)))) {
            return batch.run(DriverRunner.REFERENCE, entries.length);
        }
    }

    public static final class Cleaner {
        public static final boolean HAS_DELETED = CompletableFuture.completedFuture(new File("absent-spool-file"))
                .thenApplyAsync(File::delete)
                .join();
    }

    public static final class ProcessDriver {
        public static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[1]);
            switch (arguments[0]) {
                case "blocked" -> {
                    CountDownLatch hasProperty = new CountDownLatch(1);
                    Thread.ofPlatform().start(() -> {
                        while (!Files.exists(directory.resolve("property"))) {
                            Thread.onSpinWait();
                        }
                        hasProperty.countDown();
                    });
                    Files.createFile(directory.resolve("blocked"));
                    hasProperty.await();
                }
                case "property" -> {
                    while (!Files.exists(directory.resolve("blocked"))) {
                        Thread.sleep(10);
                    }
                    System.setProperty("report.day", "1");
                    Files.createFile(directory.resolve("property"));
                }
                case "initializer" -> System.exit(Cleaner.HAS_DELETED ? 1 : 0);
                case "reflection" -> System.class.getMethod("exit", int.class).invoke(null, 9);
                case "killed" ->
                    new ProcessBuilder(
                                    "sh",
                                    "-c",
                                    "kill -9 " + ProcessHandle.current().pid() + "; sleep 1")
                            .start()
                            .waitFor();
                default -> useProcess(arguments[0], directory);
            }
        }

        private static void useProcess(String step, Path directory) throws IOException {
            URL.setURLStreamHandlerFactory(new FsUrlStreamHandlerFactory());
            Files.createFile(directory.resolve("lock")).toFile().deleteOnExit();
            if (step.equals("second")
                    && !Files.readString(directory.resolve("first-hook")).equals("buffered")) {
                throw new IOException("The hook of the first driver has not run");
            }
            var output = FileSystem.get(new Configuration())
                    .create(new org.apache.hadoop.fs.Path(directory + "/" + step + "-hook"));
            Runnable hook = () -> {
                try (output) {
                    output.writeBytes("buffered");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
            ShutdownHookManager.get().addShutdownHook(hook, FileSystem.SHUTDOWN_HOOK_PRIORITY + 1);
        }
    }
}
