package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.Lease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators' wall clocks differ from those of the workers and the client. */
class WallClockTest {
    private static final byte[] CONTENT = {1, 2, 3};

    @TempDir
    Path root;

    @ParameterizedTest(name = "offsetDays={0}")
    @ValueSource(ints = {-400, 400})
    void stepAcrossAFailoverExpiresNothing(int offsetDays) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 2)) {
            cluster.writeFile("/.cordon/jars/upload", CONTENT);
            FileEntry unpublished = cluster.writeBlobs("/written-before", CONTENT);
            long startMillis = cluster.catalog.getCatalogMillis();

            cluster.setWallClockOffset(Duration.ofDays(offsetDays));
            cluster.stopNode(cluster.waitForLeader());
            cluster.catalog.makeDirectory("/after-failover");
            cluster.catalog.listWorkers();
            // The new leader moves the horizon once it has led for half of the grace period.
            cluster.advanceClock(Duration.ofMillis(Lease.GRACE_MILLIS * 6 / 10));
            waitUntil("the horizon has moved", () -> readHorizonMillis(cluster) > 0);
            assertThat(readHorizonMillis(cluster)).isBetween(startMillis - Lease.GRACE_MILLIS, startMillis);

            cluster.catalog.publishFiles(List.of(unpublished), ExistingFileRule.EXISTING_FILE_RULE_FAIL);
            assertThat(cluster.readFile(cluster.writeFile("/during", CONTENT))).isEqualTo(CONTENT);
            cluster.setWallClockOffset(Duration.ZERO);
            assertThat(cluster.readFile(cluster.writeFile("/after", CONTENT))).isEqualTo(CONTENT);
            assertThat(cluster.readFile(cluster.catalog.getFile("/.cordon/jars/upload")))
                    .isEqualTo(CONTENT);
        }
    }

    /** The catalog clock starts at the first leader's wall clock, which is a month ahead of the writer's. */
    @Test
    void writerWithASlowClockPublishes() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2, Duration.ofDays(30))) {
            cluster.advanceClock(Duration.ofMillis(Lease.GRACE_MILLIS * 6 / 10));
            waitUntil("the horizon has moved", () -> readHorizonMillis(cluster) > System.currentTimeMillis());
            assertThat(cluster.readFile(cluster.writeFile("/file", CONTENT))).isEqualTo(CONTENT);
        }
    }

    @Test
    void slowHorizonRecordDoesNotPostponeTheNext() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            AtomicBoolean hasAdvanced = new AtomicBoolean();
            cluster.wallClockListener = () -> {
                if (Thread.currentThread().getName().equals("storage-manager") && !hasAdvanced.getAndSet(true)) {
                    cluster.advanceClock(Duration.ofMillis(Lease.GRACE_MILLIS * 6 / 10));
                }
            };
            // A record is now due, but it is too early for that one to move the horizon.
            cluster.advanceClock(Duration.ofMinutes(2));

            waitUntil("the horizon has moved", () -> readHorizonMillis(cluster) > 0);
            assertThat(hasAdvanced).isTrue();
        }
    }

    private long readHorizonMillis(EmbeddedCluster cluster) throws IOException {
        Path backup = Files.write(
                root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
        return CatalogFormat.readSnapshot(backup)
                .createSnapshot()
                .getFirst()
                .getHeader()
                .getHorizonMillis();
    }
}
