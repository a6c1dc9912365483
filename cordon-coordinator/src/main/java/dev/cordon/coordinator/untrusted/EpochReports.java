package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.pool.GatewayCommand;
import dev.cordon.protocol.pool.WorkerEpochBytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Passes former group leaders' byte counts to every gateway, and keeps them for one that restarts later. A gateway
 * applies a report at most once, and workers repeat theirs in each epoch, so nothing here needs to survive a failover.
 */
final class EpochReports {
    /** An unsteady link ends many epochs while a gateway is down. */
    private static final int MAX_REPORTS_PER_WORKER = 256;

    private final Map<String, SequencedSet<WorkerEpochBytes>> reportsByWorker = new HashMap<>();

    void addReport(WorkerEpochBytes report, Collection<GatewaySession> gateways) {
        SequencedSet<WorkerEpochBytes> reports =
                reportsByWorker.computeIfAbsent(report.getWorkerId(), _ -> new LinkedHashSet<>());
        if (reports.add(report)) {
            gateways.forEach(gateway -> sendReport(report, gateway));
        }
        if (reports.size() > MAX_REPORTS_PER_WORKER) {
            reports.removeFirst();
        }
    }

    void sendAllReports(GatewaySession gateway) {
        reportsByWorker.values().forEach(reports -> reports.forEach(report -> sendReport(report, gateway)));
    }

    private static void sendReport(WorkerEpochBytes report, GatewaySession gateway) {
        gateway.send(GatewayCommand.newBuilder().setEndedEpoch(report));
    }
}
