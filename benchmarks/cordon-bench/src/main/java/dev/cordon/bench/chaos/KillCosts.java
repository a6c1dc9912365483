package dev.cordon.bench.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.bench.night.NightResult;
import dev.cordon.client.JobClient;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Measures by how much a kill lengthens a night on a local cluster. The killed nodes stay down until the night ends. */
public final class KillCosts implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Runs and checks one night. */
    public interface Night {
        NightResult runNight() throws IOException;
    }

    private record Kill(List<String> nodeIds, double seconds, Map<String, Double> progressByStage) {}

    private final LocalCluster cluster;
    private final Transport transport;
    private final FaultInjector injector;
    private final PrintWriter output;

    public KillCosts(Path clusterDirectory, PrintWriter output) throws IOException {
        this.output = output;
        cluster = LocalCluster.open(clusterDirectory);
        transport = Transport.open(cluster.getDirectory());
        injector = new FaultInjector(cluster, transport, clusterDirectory.resolve("old-disks"));
    }

    /**
     * Returns a night without a fault, which also warms up restarted nodes, and one with the kill.
     *
     * @param killShare the time of the kill, as a share of the first night's makespan
     */
    public List<NightResult> measureKill(
            Fault.Target target, double killShare, Night night, @Nullable NightResult trustedOnly) throws IOException {
        NightResult baseline = night.runNight();
        FutureTask<Kill> killer = new FutureTask<>(() -> killLater(target, killShare * baseline.makespanSeconds()));
        Thread.ofPlatform().daemon().start(killer);
        try {
            NightResult faulty = night.runNight();
            if (!killer.isDone()) {
                throw new IOException("The night ended before the kill of " + target);
            }
            printCost(target, killer.get(), baseline, faulty, trustedOnly);
            for (String nodeId : killer.get().nodeIds()) {
                cluster.killNode(nodeId);
            }
            cluster.start();
            injector.waitForRecovery();
            return List.of(baseline, faulty);
        } catch (ExecutionException e) {
            throw new IOException("The kill of " + target + " failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for the kill of " + target);
        } finally {
            killer.cancel(true);
        }
    }

    private Kill killLater(Fault.Target target, double delaySeconds) throws IOException, InterruptedException {
        JobClient jobs = new JobClient(transport.getCoordinator());
        List<JobReport> running = new ArrayList<>();
        while (running.isEmpty()) {
            Thread.sleep(POLL_INTERVAL);
            jobs.listJobs("").stream()
                    .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
                    .forEach(running::add);
        }
        long startMillis = running.getFirst().getSubmittedMillis();
        Thread.sleep(Math.max(0, startMillis + (long) (delaySeconds * 1e3) - System.currentTimeMillis()));
        List<String> nodeIds = injector.selectNodes(target);
        Map<String, Double> progressByStage = new HashMap<>();
        for (JobReport job : jobs.listJobs(running.getFirst().getRunId())) {
            progressByStage.put(NightResult.getStageName(job.getOutputPath()), (double) job.getMapProgress());
        }
        double seconds = (System.currentTimeMillis() - startMillis) / 1e3;
        if (target == Fault.Target.SILENT_LEADER) {
            injector.sendSignal("-STOP", nodeIds);
        } else {
            injector.killProcesses(nodeIds);
        }
        return new Kill(nodeIds, seconds, progressByStage);
    }

    private void printCost(
            Fault.Target target,
            Kill kill,
            NightResult baseline,
            NightResult faulty,
            @Nullable NightResult trustedOnly) {
        double costSeconds = faulty.makespanSeconds() - baseline.makespanSeconds();
        output.printf(
                "Kill of %s (%d nodes) at %.1f s: %.1f s instead of %.1f s, %+.1f s or %+.1f%%, %d wrong files%n",
                target,
                kill.nodeIds.size(),
                kill.seconds,
                faulty.makespanSeconds(),
                baseline.makespanSeconds(),
                costSeconds,
                100 * costSeconds / baseline.makespanSeconds(),
                faulty.wrongFiles().size() + baseline.wrongFiles().size());
        if (target == Fault.Target.UNTRUSTED_POOL && trustedOnly != null) {
            output.printf(
                    "  %.1f s after the kill; the trusted-only time for the unmapped work is %.1f s%n",
                    faulty.makespanSeconds() - kill.seconds,
                    trustedOnly.makespanSeconds() * computeRemainingShare(kill, trustedOnly));
        }
        output.flush();
    }

    /** Weighs each stage by its CPU time in {@code trustedOnly}, and counts a mapped stage as finished. */
    private static double computeRemainingShare(Kill kill, NightResult trustedOnly) {
        double totalSeconds = 0;
        double remainingSeconds = 0;
        for (JsonNode job : trustedOnly.jobs()) {
            double seconds = job.path("cpu_seconds_trusted").asDouble();
            String stage = NightResult.getStageName(job.path("output_path").asText());
            totalSeconds += seconds;
            remainingSeconds += seconds * (1 - kill.progressByStage.getOrDefault(stage, 0.0));
        }
        return remainingSeconds / totalSeconds;
    }

    @Override
    public void close() {
        transport.close();
    }
}
