package dev.cordon.bench.peers;

import dev.cordon.bench.night.Launcher;
import dev.cordon.bench.night.NightResult;
import dev.cordon.bench.night.NightRunner;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.bench.night.Workload.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A local cluster of two trusted workers. Its CPU time includes coordinators and gateways, but not the client. */
public final class CordonEngine implements Engine {
    private final Launcher launcher;
    private final NightWorkspace workspace;
    private final NightRunner runner;
    private final boolean overlapsJobs;

    public CordonEngine(Launcher launcher, NightWorkspace workspace, int threadCount, boolean overlapsJobs)
            throws IOException {
        this.overlapsJobs = overlapsJobs;
        this.launcher = launcher;
        this.workspace = workspace;
        runner = new NightRunner(launcher, workspace, "/bench");
        NightWorkspace.deleteTree(launcher.clusterDirectory());
        launcher.run(
                "cluster", "start", "--trusted", 2, "--untrusted", 0, "--worker-threads", Math.max(1, threadCount / 2));
        try {
            runner.ingest();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public Measurement runJobs(List<Run> runs, Path outputDirectory) throws IOException {
        NightResult result = runner.runBatch("trusted", workspace.writeManifest(runs, overlapsJobs), outputDirectory);
        return new Measurement(result.trustedCpuSeconds(), result.makespanSeconds(), runs);
    }

    @Override
    public void close() throws IOException {
        launcher.run("cluster", "stop");
        NightWorkspace.deleteTree(launcher.clusterDirectory());
    }
}
