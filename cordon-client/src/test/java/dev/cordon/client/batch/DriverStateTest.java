package dev.cordon.client.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two drivers set different zones and wait for each other, so each needs a process of its own. */
@Timeout(120)
class DriverStateTest {
    @ParameterizedTest
    @ValueSource(strings = {"pool", "daemon", "virtual", "delayed", "executor", "set-on-pool", "blocked-daemons"})
    void everyThreadSeesItsOwnDriversZone(String threadKind, @TempDir Path directory) throws Exception {
        Path jar = BatchTest.writeJar(directory, List.of(ZoneDriver.class));
        TimeZone original = TimeZone.getDefault();
        List<Manifest.Entry> entries = ZoneDriver.ZONES.stream()
                .map(zone -> new Manifest.Entry(
                        zone,
                        jar,
                        ZoneDriver.class.getName(),
                        List.of(threadKind, zone, directory.toString()),
                        List.of(),
                        0))
                .toList();
        try (Batch batch = new Batch(new Manifest(entries))) {
            assertThat(batch.run(DriverRunner.REFERENCE, 2).values()).containsOnly(DriverResult.SUCCESS);
        }
        assertThat(TimeZone.getDefault()).isEqualTo(original);
    }

    @ParameterizedTest
    @ValueSource(strings = {"user", "comparator"})
    void laterDriverSeesHadoopsOriginalState(String kind, @TempDir Path directory) throws Exception {
        Path jar = BatchTest.writeJar(directory, List.of(HadoopStateDriver.class));
        String className = HadoopStateDriver.class.getName();
        List<Manifest.Entry> entries = List.of(
                new Manifest.Entry("first", jar, className, List.of(kind), List.of(), 0),
                new Manifest.Entry("second", jar, className, List.of(kind), List.of("first"), 0));
        try (Batch batch = new Batch(new Manifest(entries))) {
            assertThat(batch.run(DriverRunner.REFERENCE, 2).values()).containsOnly(DriverResult.SUCCESS);
        }
    }

    /** Replaces the state that its argument names, and fails unless that was the original before and is replaced after. */
    public static final class HadoopStateDriver {
        public static void main(String[] arguments) throws IOException {
            boolean wasReplaced = isReplaced();
            switch (arguments[0]) {
                case "user" -> UserGroupInformation.setLoginUser(UserGroupInformation.createRemoteUser("replaced"));
                default -> WritableComparator.define(LongWritable.class, new LongWritable.DecreasingComparator());
            }
            if (wasReplaced || !isReplaced()) {
                throw new IOException("wasReplaced is " + wasReplaced + ", and isReplaced is " + isReplaced());
            }
        }

        private static boolean isReplaced() throws IOException {
            return UserGroupInformation.getCurrentUser().getUserName().equals("replaced")
                    || WritableComparator.get(LongWritable.class) instanceof LongWritable.DecreasingComparator;
        }
    }

    public static final class ZoneDriver {
        static final List<String> ZONES = List.of("Japan", "Cuba");
        private static final int ROUND_COUNT = 5;

        public static void main(String[] arguments) throws Exception {
            String kind = arguments[0];
            String zone = arguments[1];
            Runnable setZone = () -> TimeZone.setDefault(TimeZone.getTimeZone(zone));
            sleepUntilDone(CompletableFuture.runAsync(
                    setZone, kind.equals("set-on-pool") ? ForkJoinPool.commonPool() : Runnable::run));
            if (kind.equals("blocked-daemons")) {
                Executor daemons = createExecutor("daemon");
                daemons.execute(new FutureTask<>(() -> new SynchronousQueue<>().poll(1, TimeUnit.HOURS)));
                daemons.execute(new FutureTask<>(() -> Pipe.open().source().read(ByteBuffer.allocate(1))));
            }
            for (int round = 0; round < ROUND_COUNT; round++) {
                Path barrier = Path.of(arguments[2], "round" + round);
                Runnable task = () -> checkZone(zone, barrier);
                if (kind.equals("executor")) {
                    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
                        executor.submit(task).get();
                    }
                } else {
                    sleepUntilDone(CompletableFuture.runAsync(task, createExecutor(kind)));
                }
            }
        }

        private static Executor createExecutor(String kind) {
            return switch (kind) {
                case "daemon" -> Thread.ofPlatform().daemon()::start;
                case "virtual" -> Thread::startVirtualThread;
                case "delayed" -> CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS);
                default -> ForkJoinPool.commonPool();
            };
        }

        private static void sleepUntilDone(CompletableFuture<Void> task) throws InterruptedException {
            while (!task.isDone()) {
                Thread.sleep(50);
            }
            task.join();
        }

        private static void checkZone(String zone, Path barrier) {
            try {
                Files.createDirectories(barrier.resolve(zone));
                for (long endNanos = System.nanoTime() + 30_000_000; System.nanoTime() < endNanos; ) {
                    String actual = TimeZone.getDefault().getID();
                    if (!actual.equals(zone)) {
                        throw new IllegalStateException("the zone is " + actual + ", expected " + zone);
                    }
                }
                while (!ZONES.stream().allMatch(name -> Files.exists(barrier.resolve(name)))) {
                    Thread.sleep(50);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
