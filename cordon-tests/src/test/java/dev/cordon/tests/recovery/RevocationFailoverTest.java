package dev.cordon.tests.recovery;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.JobClient;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The catalog alone must carry a revocation to the workers that were down during it. */
class RevocationFailoverTest {
    private static final List<String> KEYS =
            IntStream.range(0, 120).mapToObj(index -> "ward" + index).toList();
    private static final int ROWS_PER_KEY = 2000;
    private static final int ROW_COUNT = KEYS.size() * ROWS_PER_KEY;

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void workersThatMissedAnExclusionReuseNoneOfItsResultsAfterARestart() throws IOException {
        Path input = Files.createDirectory(directory.resolve("input"));
        for (String key : KEYS) {
            Files.write(input.resolve(key + ".csv"), Collections.nCopies(ROWS_PER_KEY, key));
        }
        Files.writeString(directory.resolve("policy.yaml"), "{format: csv, header: false, columns: {ward: public}}");
        TestJars.writeJar(directory.resolve("jobs.jar"), LineCounts.class);
        try (TestCluster cordon = TestCluster.start(directory, 4, 1)) {
            LocalCluster cluster = cordon.getCluster();
            cordon.allowReuse();
            cordon.run("ingest", "--wait", "--policy", "policy.yaml", input, "/input")
                    .assertSuccess();
            long untrustedRowCount = runJob(cordon, "untrusted", "/cached").getRowsMappedUntrusted();
            assertThat(untrustedRowCount).isGreaterThan(ROW_COUNT * 3 / 4);
            assertThat(runJob(cordon, "auto", "/reused").getRowsReused()).isGreaterThan(ROW_COUNT * 3 / 4);

            for (String workerId : List.of("trusted-3", "trusted-4", "trusted-1")) {
                cluster.killNode(workerId);
            }
            // A stored finding makes the exclusion independent of the random sample.
            Files.writeString(cluster.getNodeDirectory("trusted-1").resolve("mismatches"), "worker untrusted-1");
            cluster.startNode("trusted-1");
            Path revoked = cluster.getNodeDirectory("trusted-2").resolve("cache/revoked");
            waitUntil(() -> Files.exists(revoked) && Files.readAllLines(revoked).contains("untrusted-1"));
            // This change follows the revocation in the catalog's log.
            cordon.run("fs", "-mv", "/cached", "/renamed").assertSuccess();

            cluster.stop();
            // Otherwise the informed workers could tell the next leader.
            Files.deleteIfExists(cluster.getNodeDirectory("trusted-1").resolve("mismatches"));
            Files.deleteIfExists(cluster.getNodeDirectory("trusted-1").resolve("cache/revoked"));
            Files.delete(revoked);
            cluster.start();
            cluster.killNode("trusted-1");
            cluster.killNode("trusted-2");

            assertThat(runJob(cordon, "auto", "/final").getRowsReused())
                    .isLessThanOrEqualTo(ROW_COUNT - untrustedRowCount);
        }
    }

    private static JobReport runJob(TestCluster cordon, String placement, String output) throws IOException {
        cordon.run("jar", "--placement=" + placement, "jobs.jar", LineCounts.class.getName(), "/input", output)
                .assertSuccess();
        assertThat(cordon.downloadTree(output).values().stream().flatMap(String::lines))
                .containsExactlyInAnyOrderElementsOf(
                        KEYS.stream().map(key -> key + "\t" + ROWS_PER_KEY).toList());
        try (Transport administrator = Transport.open(cordon.getCluster().getDirectory())) {
            return new JobClient(administrator.getCoordinator())
                    .listJobs("").stream()
                            .filter(report -> report.getOutputPath().equals(output))
                            .findFirst()
                            .orElseThrow();
        }
    }
}
