package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Cumulative counts; CPU time is known only for processes on this machine. */
record ClusterUsage(Map<NodeProcess, Double> cpuSecondsByProcess, long bytesToUntrusted, long bytesToTrusted) {
    record NodeProcess(String pool, long pid) {}

    static ClusterUsage read(Launcher launcher) throws IOException {
        JsonNode status = launcher.runForJson("cluster", "status", "--json");
        Map<NodeProcess, Double> cpuSecondsByProcess = new HashMap<>();
        for (JsonNode node : status.path("nodes")) {
            NodeProcess process =
                    new NodeProcess(node.path("pool").asText(), node.path("pid").asLong());
            if (process.pid() > 0) {
                ProcessHandle.of(process.pid())
                        .flatMap(handle -> handle.info().totalCpuDuration())
                        .ifPresent(duration -> cpuSecondsByProcess.put(process, duration.toMillis() / 1e3));
            }
        }
        JsonNode link = status.path("link");
        return new ClusterUsage(
                cpuSecondsByProcess,
                link.path("bytes_to_untrusted").asLong(),
                link.path("bytes_to_trusted").asLong());
    }

    /** Of the pool's processes, or else of the tasks of {@code jobs}. A process that has ended since is left out. */
    double getCpuSecondsSince(ClusterUsage before, List<JsonNode> jobs, String pool) {
        return cpuSecondsByProcess.entrySet().stream()
                .filter(entry -> entry.getKey().pool().equals(pool))
                .mapToDouble(entry -> entry.getValue() - before.cpuSecondsByProcess.getOrDefault(entry.getKey(), 0.0))
                .reduce(Double::sum)
                .orElseGet(() -> NightResult.sum(jobs, "cpu_seconds_" + pool));
    }
}
