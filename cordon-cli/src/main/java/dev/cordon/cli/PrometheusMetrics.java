package dev.cordon.cli;

import dev.cordon.protocol.job.JobState;
import java.util.List;
import java.util.Locale;

/** A snapshot in Prometheus's text format. Its only labels are node IDs and fixed words, which need no escaping. */
final class PrometheusMetrics {
    private final StringBuilder text = new StringBuilder();

    private PrometheusMetrics() {}

    static String format(ClusterSnapshot snapshot) {
        PrometheusMetrics metrics = new PrometheusMetrics();
        metrics.addGauge("cordon_leader_up", snapshot.hasLeader() ? 1 : 0);
        metrics.addType("cordon_node_up", "gauge");
        snapshot.upByNode().forEach((id, up) -> metrics.addSample("cordon_node_up", "node", id, up ? 1 : 0));
        metrics.addType("cordon_jobs", "gauge");
        for (JobState state : List.of(
                JobState.JOB_STATE_RUNNING,
                JobState.JOB_STATE_SUCCEEDED,
                JobState.JOB_STATE_FAILED,
                JobState.JOB_STATE_KILLED)) {
            metrics.addSample(
                    "cordon_jobs",
                    "state",
                    state.name().replace("JOB_STATE_", "").toLowerCase(Locale.ROOT),
                    snapshot.jobs().stream()
                            .filter(job -> job.getState() == state)
                            .count());
        }
        metrics.addByPool(
                "cordon_threads",
                "gauge",
                "pool",
                snapshot.load().getTrustedThreads(),
                snapshot.load().getUntrustedThreads());
        metrics.addByPool(
                "cordon_busy_threads",
                "gauge",
                "pool",
                snapshot.load().getBusyTrustedThreads(),
                snapshot.load().getBusyUntrustedThreads());
        metrics.addByPool(
                "cordon_link_bytes_total",
                "counter",
                "to",
                snapshot.linkBytesToTrusted(),
                snapshot.linkBytesToUntrusted());
        metrics.addGauge("cordon_blocks_pending_upload", snapshot.blocksPendingUpload());
        RunSummary run = snapshot.getLatestRun();
        run.findProjectedFinish()
                .ifPresent(finish ->
                        metrics.addGauge("cordon_run_projected_finish_timestamp_seconds", finish.getEpochSecond()));
        run.findDeadline()
                .ifPresent(deadline ->
                        metrics.addGauge("cordon_run_deadline_timestamp_seconds", deadline.getEpochSecond()));
        metrics.addGauge("cordon_run_late", run.isLate() ? 1 : 0);
        metrics.addGauge("cordon_run_stalled", run.isStalled() ? 1 : 0);
        return metrics.text.toString();
    }

    private void addGauge(String name, long value) {
        addType(name, "gauge");
        text.append(name).append(' ').append(value).append('\n');
    }

    private void addByPool(String name, String type, String label, long trustedValue, long untrustedValue) {
        addType(name, type);
        addSample(name, label, "trusted", trustedValue);
        addSample(name, label, "untrusted", untrustedValue);
    }

    private void addType(String name, String type) {
        text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
    }

    private void addSample(String name, String label, String labelValue, long value) {
        text.append(name + "{" + label + "=\"" + labelValue + "\"} " + value + "\n");
    }
}
