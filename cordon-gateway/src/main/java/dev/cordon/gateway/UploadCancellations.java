package dev.cordon.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * The cancellations that a group's leader has yet to acknowledge, and the reports that wait for them. Until the
 * acknowledgement, a worker may still store what the network delivers of the upload. Thread-safe.
 */
final class UploadCancellations {
    static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(30);

    private record Cancellation(long index, long startNanos) {}

    /** {@code cancellationCount} cancellations preceded the report. */
    private record Report(long cancellationCount, Runnable action) {}

    private final LongConsumer sender;
    private final SequencedMap<Long, Cancellation> cancellationsByUpload = new LinkedHashMap<>();
    private final Queue<Report> reports = new ArrayDeque<>();
    private long cancellationCount;

    /** @param sender sends an upload's number to the leader */
    UploadCancellations(LongConsumer sender) {
        this.sender = sender;
    }

    synchronized void cancelUpload(long uploadNumber) {
        cancellationsByUpload.put(uploadNumber, new Cancellation(cancellationCount++, System.nanoTime()));
        sender.accept(uploadNumber);
    }

    /** Runs {@code action} after the earlier reports, once every earlier cancellation is acknowledged. */
    synchronized void addReport(Runnable action) {
        reports.add(new Report(cancellationCount, action));
        runReports();
    }

    /** Ignores an unknown {@code uploadNumber}. */
    synchronized void onAcknowledged(long uploadNumber) {
        cancellationsByUpload.remove(uploadNumber);
        runReports();
    }

    synchronized boolean hasUnacknowledgedUploads() {
        return !cancellationsByUpload.isEmpty();
    }

    synchronized boolean isOverdue(long nowNanos) {
        Map.Entry<Long, Cancellation> oldest = cancellationsByUpload.firstEntry();
        return oldest != null && nowNanos - oldest.getValue().startNanos() > ACKNOWLEDGEMENT_TIMEOUT.toNanos();
    }

    private void runReports() {
        Map.Entry<Long, Cancellation> oldest = cancellationsByUpload.firstEntry();
        long acknowledgedCount =
                oldest == null ? cancellationCount : oldest.getValue().index();
        while (!reports.isEmpty() && reports.element().cancellationCount() <= acknowledgedCount) {
            reports.remove().action().run();
        }
    }
}
