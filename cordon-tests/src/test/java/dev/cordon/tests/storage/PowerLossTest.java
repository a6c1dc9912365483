package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.JobClient;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.JobListener;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.node.Member;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.NumberJobs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a whole cluster from what its disks held after each sync of one job. */
class PowerLossTest {
    /** How many of the last syncs are tried. The last two are the commit's, on the first and second coordinator. */
    private static final int STEP_COUNT = Integer.getInteger("cordon.powerLossSteps", 3);

    private static final Map<String, String> EXPECTED_OUTPUT =
            Map.of("/output/_SUCCESS", "", "/output/part-r-00000", "all\t3\n");

    @Test
    void clientSeesNothingOrEverything(@TempDir Path root) throws Exception {
        VolatileDisks disks = new VolatileDisks(root.resolve("cluster/nodes"), root.resolve("links"));
        try (SyncObserver _ = new SyncObserver(root, disks::recordSync);
                EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 2)) {
            cluster.writeFile("/input", "1\n2\n".getBytes(UTF_8));
            int firstStep = listImages(disks).size() - 1;
            runJob(cluster, TestJars.writeJar(root.resolve("job.jar"), NumberJobs.class));
            List<VolatileDisks.Image> images = listImages(disks);
            int lastStep = images.size() - 1;
            for (int step = lastStep; step >= Math.max(firstStep, lastStep - STEP_COUNT + 1); step--) {
                List<Member> members = cluster.transport.getConfig().members();
                members.forEach(member -> cluster.stopNode(member.id()));
                disks.restoreImage(images.get(step));
                for (Member member : members) {
                    cluster.startNode(member.id());
                }
                System.out.println(
                        "Power loss after the sync of " + images.get(step).syncedPath());
                checkRecovery(cluster, step == lastStep);
            }
        }
    }

    /** The workers sync their marks of the catalog every second, which must not displace the job's syncs. */
    private static List<VolatileDisks.Image> listImages(VolatileDisks disks) {
        return disks.getImages().stream()
                .filter(image -> !image.syncedPath().toString().matches(".*/trusted-\\d+/history(/.*)?"))
                .toList();
    }

    private static void runJob(EmbeddedCluster cluster, Path jarFile) throws Exception {
        RunOptions options = new RunOptions(
                RunOptions.Mode.RUN,
                Placement.PLACEMENT_TRUSTED,
                RunOptions.createRunId(),
                Duration.ZERO,
                false,
                0,
                true);
        try (JobJar jar = new JobJar(jarFile)) {
            List<String> arguments = List.of("sum", "0", "/input", "/output");
            assertThat(new ClusterRunner(cluster.transport, options, new JobListener() {})
                            .run(new Driver("sum", jar, NumberJobs.class.getName(), arguments, 0))
                            .isSuccess())
                    .isTrue();
        }
    }

    /** A job whose submission survived resumes, and must commit once. */
    private static void checkRecovery(EmbeddedCluster cluster, boolean wasAcknowledged) throws Exception {
        JobClient jobs = new JobClient(cluster.transport.getCoordinator());
        if (wasAcknowledged) {
            assertThat(cluster.catalog.findStatus("/output")).isPresent();
        }
        waitUntil("no job runs", () -> {
            assertThat(readOutput(cluster)).isIn(Map.of(), EXPECTED_OUTPUT);
            return jobs.listJobs("").stream().noneMatch(job -> job.getState() == JobState.JOB_STATE_RUNNING);
        });
        assertThat(readOutput(cluster)).isEqualTo(jobs.listJobs("").isEmpty() ? Map.of() : EXPECTED_OUTPUT);
        assertThat(cluster.readFile(cluster.catalog.getFile("/input"))).isEqualTo("1\n2\n".getBytes(UTF_8));
    }

    private static Map<String, String> readOutput(EmbeddedCluster cluster) throws IOException {
        Map<String, String> output = new TreeMap<>();
        for (FileEntry file : cluster.catalog.listFiles("/")) {
            if (file.getPath().startsWith("/output/")) {
                output.put(file.getPath(), new String(cluster.readFile(file), UTF_8));
                assertThat(file.getBlocksList()).allMatch(block -> cluster.countReplicas(block.getBlobId()) == 2);
            }
        }
        return output;
    }
}
