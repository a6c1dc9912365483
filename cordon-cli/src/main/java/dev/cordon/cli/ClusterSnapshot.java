package dev.cordon.cli;

import dev.cordon.client.JobClient;
import dev.cordon.client.submit.RunDirectory;
import dev.cordon.local.ClusterHealth;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.job.ClusterLoad;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobReports;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What the web page and the metrics show of a cluster at one moment. Its reports have no failure message, waiting reason
 * or counter, since job code may put a field's value there.
 *
 * @param linkBytesToUntrusted as counted by the running gateways since they started
 */
record ClusterSnapshot(
        Instant time,
        boolean hasLeader,
        Map<String, Boolean> upByNode,
        List<JobReport> jobs,
        boolean isLatestRunIncomplete,
        ClusterLoad load,
        long linkBytesToUntrusted,
        long linkBytesToTrusted,
        long blocksPendingUpload) {

    static ClusterSnapshot fetchSnapshot(Transport transport) throws IOException {
        ClusterHealth health = ClusterHealth.probe(transport);
        Map<String, Boolean> upByNode = new TreeMap<>();
        transport.getConfig().members().forEach(member -> upByNode.put(member.id(), false));
        health.states().forEach((id, state) -> upByNode.put(id, state == NodeState.NODE_STATE_UP));
        JobReports reports = health.leaderId() == null
                ? JobReports.getDefaultInstance()
                : new JobClient(transport.getCoordinator()).listJobsWithLoad("");
        return of(
                Instant.ofEpochMilli(System.currentTimeMillis()),
                health.leaderId() != null,
                upByNode,
                reports,
                new RunDirectory(
                                new CatalogClient(transport.getCoordinator()),
                                findLatestRunId(reports.getReportsList()))
                        .isIncomplete(),
                Objects.requireNonNullElse(health.poolStatus(), PoolStatus.getDefaultInstance()));
    }

    static ClusterSnapshot of(
            Instant time,
            boolean hasLeader,
            Map<String, Boolean> upByNode,
            JobReports reports,
            boolean isLatestRunIncomplete,
            PoolStatus pool) {
        LinkBytes link = ClusterHealth.sumLinkBytes(pool);
        return new ClusterSnapshot(
                time,
                hasLeader,
                upByNode,
                reports.getReportsList().stream()
                        .map(job -> job.toBuilder()
                                .clearFailure()
                                .clearWaitingReason()
                                .clearCounters()
                                .build())
                        .toList(),
                isLatestRunIncomplete,
                reports.getLoad(),
                link.getToUntrusted(),
                link.getToTrusted(),
                pool.getBlocksPendingUpload());
    }

    /** The latest batch run; or the jobs outside any batch, when there is none. */
    RunSummary getLatestRun() {
        String runId = findLatestRunId(jobs);
        return new RunSummary(
                jobs.stream().filter(job -> job.getRunId().equals(runId)).toList(), isLatestRunIncomplete, time);
    }

    /** Empty when no job belongs to a run. */
    static String findLatestRunId(List<JobReport> jobs) {
        return jobs.reversed().stream()
                .map(JobReport::getRunId)
                .filter(id -> !id.isEmpty())
                .findFirst()
                .orElse("");
    }
}
