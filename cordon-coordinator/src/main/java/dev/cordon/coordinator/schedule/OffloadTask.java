package dev.cordon.coordinator.schedule;

import java.util.ArrayList;
import java.util.List;

/** A block given to a worker group, from its submission until a trusted worker is asked to complete its result. */
final class OffloadTask {
    /** One job's part. It is open while this task is responsible for the job's slice. */
    static final class Part {
        final ScheduledJob job;
        final SliceLedger ledger;
        final int resultIndex;
        private boolean closed;

        private Part(ScheduledJob job, int resultIndex) {
            this.job = job;
            this.ledger = job.ledger;
            this.resultIndex = resultIndex;
            job.untrustedSlicesInFlight++;
        }

        boolean isOpen() {
            return !closed && job.ledger == ledger && job.phase == ScheduledJob.Phase.RUNNING;
        }

        /** The caller takes over the slice. */
        void close() {
            closed = true;
            job.untrustedSlicesInFlight--;
        }
    }

    final long id;
    final int group;
    final Scan scan;
    final int slice;
    final long submittedNanos;
    final List<Part> parts = new ArrayList<>();
    /** As at the submission. */
    private final List<String> replicas;

    double cpuNanos;
    /** Estimated until the result arrives. */
    double linkBytes;
    /** The group's total of arrived bytes that includes this task's result, if it has one. Negative until the timeout. */
    long expectedArrivedBytes = -1;

    long transitDeadlineNanos = Long.MIN_VALUE;

    OffloadTask(long id, int group, Scan scan, int slice, long submittedNanos) {
        this.id = id;
        this.group = group;
        this.scan = scan;
        this.slice = slice;
        this.submittedNanos = submittedNanos;
        replicas = scan.getSlice(slice).getReplicas();
    }

    void addPart(ScheduledJob job, double expectedLinkBytes) {
        parts.add(new Part(job, parts.size()));
        cpuNanos += job.costs.getUntrustedNanos(getLength());
        linkBytes += expectedLinkBytes;
    }

    long getLength() {
        return scan.getSlice(slice).length();
    }

    long getSanitizedBytes() {
        return scan.getSlice(slice).getCompactBlock().getSanitizedBytes();
    }

    /** The trusted workers that have the original. */
    List<String> getReplicas() {
        return replicas;
    }

    boolean hasOpenPart() {
        for (Part part : parts) {
            if (part.isOpen()) {
                return true;
            }
        }
        return false;
    }

    List<Part> getOpenParts() {
        return parts.stream().filter(Part::isOpen).toList();
    }
}
