package dev.cordon.coordinator.schedule;

import com.google.common.collect.MapMaker;
import dev.cordon.coordinator.block.CompactBlock;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.cache.CacheListing;
import dev.cordon.protocol.cache.CacheLookup;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Asks the trusted workers which of a job's blocks they have cached, and sends each such slice to that worker as an
 * ordinary map task. A worker that no longer has the result maps the block.
 */
final class ReuseDispatcher {
    private static final long LOOKUP_TIMEOUT_NANOS = 2_000_000_000L;
    /** Jobs then finish in waves, so that their map output is not all in memory at once. */
    private static final int MAX_JOBS_PER_TASK = 32;

    private static final String REPEATED_BLOCK_REASON =
            "a block without a cached result stays inside, because the job has mapped an identical sanitized block before";

    private record SliceIndex(SlicesByHash byOriginal, SlicesByHash bySanitized) {}

    private final JobQueue jobs;
    private final Collection<WorkerSession> sessions;
    private final LongSupplier newId;
    private final Map<Scan, SliceIndex> indexesByScan = new WeakHashMap<>();
    /** By the identity of a manifest's list of splits, which its jobs share. */
    private final Map<List<Split>, SlicesByHash> indexesBySplits =
            new MapMaker().weakKeys().makeMap();

    private final Set<String> revokedOrigins = new TreeSet<>();
    private Consumer<Set<String>> revocationSaver = _ -> {};
    /** False only when no job has a queued slice. */
    private boolean mayHaveQueuedSlices;

    ReuseDispatcher(JobQueue jobs, Collection<WorkerSession> sessions, LongSupplier newId) {
        this.jobs = jobs;
        this.sessions = sessions;
        this.newId = newId;
    }

    /** Asks each session once for each generation of a job, and ends the waits that are overdue. */
    void sendLookups(long nowNanos) {
        mayHaveQueuedSlices = false;
        for (ScheduledJob job : jobs.getAll()) {
            JobReuse reuse = job.reuse;
            if (job.phase != ScheduledJob.Phase.RUNNING || !reuse.isCached()) {
                continue;
            }
            if (reuse.askedSessions.isEmpty()) {
                reuse.lookupDeadlineNanos = nowNanos + LOOKUP_TIMEOUT_NANOS;
            }
            for (WorkerSession session : sessions) {
                if (reuse.askedSessions.add(session)) {
                    reuse.awaitedSessions.add(session);
                    sendLookup(
                            session,
                            CacheLookup.newBuilder()
                                    .setJobId(job.id)
                                    .setCacheName(reuse.cacheName)
                                    .setSplitCacheName(reuse.splitCacheName)
                                    .putAllSettingHashes(
                                            job.plan.getObservesSplits() ? CacheNames.hashSettings(job.spec) : Map.of())
                                    .addAllDateValues(
                                            job.plan.getDateDependence().getValuesList()));
                }
            }
            reuse.isLookingUp &=
                    nowNanos < reuse.lookupDeadlineNanos && (sessions.isEmpty() || !reuse.awaitedSessions.isEmpty());
            mayHaveQueuedSlices |= !reuse.queuedSlices.isEmpty();
        }
    }

    /** Returns whether the listing was the last that its job awaited. */
    boolean onListing(WorkerSession session, CacheListing listing) {

        ScheduledJob job = jobs.find(listing.getJobId());
        if (job == null
                || !job.reuse.cacheName.equals(listing.getCacheName())
                || !job.reuse.splitCacheName.equals(listing.getSplitCacheName())
                || !job.reuse.awaitedSessions.remove(session)) {
            return false;
        }
        job.reuse.recurs |= listing.getRecurs();
        job.reuse.isLookingUp &= !job.reuse.awaitedSessions.isEmpty();
        if (listing.getSanitizedHashesCount() > 0 && job.phase == ScheduledJob.Phase.RUNNING) {
            assignSlices(job, session, listing);
        }
        if (listing.getSplitHashesCount() > 0 && job.phase == ScheduledJob.Phase.RUNNING) {
            assignSplits(job, session, listing.getSplitHashesList());
        }
        return job.reuse.awaitedSessions.isEmpty();
    }

    private void assignSlices(ScheduledJob job, WorkerSession session, CacheListing listing) {
        SliceIndex index = indexesByScan.computeIfAbsent(job.scan, ReuseDispatcher::indexSlices);
        for (long hash : listing.getOriginalHashesList()) {
            index.byOriginal().forEachSlice(hash, slice -> queueSlice(job, session, slice));
        }
        // A second request for the same sanitized block would tell the untrusted pool that a withheld field changed.
        for (long hash : listing.getSanitizedHashesList()) {
            index.bySanitized().forEachSlice(hash, slice -> {
                if (job.ledger.isPending(slice)) {
                    job.ledger.take(slice);
                    job.ledger.requeueTrustedOnly(slice);
                    if (job.mayOffload()) {
                        job.addReason(REPEATED_BLOCK_REASON);
                    }
                }
            });
        }
    }

    private void assignSplits(ScheduledJob job, WorkerSession session, List<Long> hashes) {
        SlicesByHash splits = indexesBySplits.computeIfAbsent(job.spec.getSplitsList(), _ -> indexSplits(job));
        for (long hash : hashes) {
            splits.forEachSlice(hash, index -> {
                if (job.plan.hasReplay()) {
                    job.reuse.replaySessions.put(index, session);
                } else {
                    queueSlice(job, session, index);
                }
            });
        }
    }

    /**
     * Of two workers that list a slice, one may have only an outdated result. The same worker is chosen every night, so
     * that the slice is mapped again at most once.
     */
    private void queueSlice(ScheduledJob job, WorkerSession session, int slice) {
        if (job.ledger.isPending(slice) || job.ledger.isPendingTrustedOnly(slice)) {
            job.ledger.take(slice);
        } else if (!job.reuse.tryDequeueSlice(slice, holder -> holder.workerId.compareTo(session.workerId) > 0)) {
            return;
        }
        job.reuse
                .queuedSlices
                .computeIfAbsent(session, _ -> new RoaringBitmap())
                .add(slice);
        mayHaveQueuedSlices = true;
    }

    /** Starts from the revocations of earlier leaders, and passes all of them to {@code saver} after each change. */
    void restoreRevocations(Collection<String> origins, Consumer<Set<String>> saver) {
        revokedOrigins.addAll(origins);
        revocationSaver = saver;
    }

    Set<String> getRevokedOrigins() {
        return Set.copyOf(revokedOrigins);
    }

    boolean isRevoked(String origin) {
        return revokedOrigins.contains(origin);
    }

    /** The worker may have been down during a revocation. */
    void onSessionOpened(WorkerSession session) {
        if (!revokedOrigins.isEmpty()) {
            sendLookup(session, CacheLookup.newBuilder());
        }
    }

    /**
     * A later leader readmits the worker, and a replayed split does not record whose traces it has read. So each
     * exclusion also adds an origin of its own, which changes {@link #hashRevokedOrigins}.
     */
    void revokeWorker(String untrustedWorkerId) {
        revokeOrigins(List.of(untrustedWorkerId, untrustedWorkerId + "@" + newId.getAsLong()));
    }

    int hashRevokedOrigins() {
        return revokedOrigins.hashCode();
    }

    void onSessionLost(WorkerSession session) {
        for (ScheduledJob job : jobs.getAll()) {
            job.reuse.replaySessions.values().removeIf(session::equals);
            job.reuse.askedSessions.remove(session);
            job.reuse.awaitedSessions.remove(session);
            requeueSlices(job, session);
        }
    }

    /** Stops the reuse of all results that were computed as the job's current plan computes them. */
    void revokeResults(ScheduledJob job) {
        if (!job.reuse.cacheName.isEmpty()) {
            revokeOrigins(Set.of(job.reuse.cacheName));
        }
    }

    /** Stops the reuse of the results of these untrusted workers or cache names. */
    void revokeOrigins(Collection<String> origins) {
        if (revokedOrigins.addAll(origins)) {
            revocationSaver.accept(getRevokedOrigins());
            sessions.forEach(session -> sendLookup(session, CacheLookup.newBuilder()));
        }
    }

    /** Sends one cached slice, unless a job that is further ahead has slices for this pool. Returns whether it did. */
    boolean sendCachedSlice(WorkerSession session, long nowNanos) {
        if (!mayHaveQueuedSlices) {
            return false;
        }
        MapTaskBuilder builder = null;
        ScheduledJob firstUncached = null;
        for (ScheduledJob job : jobs.getOrder()) {
            if (firstUncached != null && jobs.isAhead(firstUncached, job)) {
                break;
            }
            if (!job.isRunnable(nowNanos)) {
                continue;
            }
            if (firstUncached == null && !job.offloaded && job.ledger.getPendingCount() > 0 && session.mayRun(job)) {
                firstUncached = job;
            }
            if (session.admission.isExcluded(job.id) || job.avoidedWorkerIds.contains(session.workerId)) {
                requeueSlices(job, session);
            }
            RoaringBitmap slices = job.reuse.queuedSlices.get(session);
            if (slices == null || !session.mayRun(job)) {
                continue;
            }
            if (builder == null) {
                builder = new MapTaskBuilder(session, job.scan, slices.first(), newId);
            } else if (job.scan != builder.scan
                    || !jobs.mayJoin(job, builder.assignments.getFirst().job())) {
                continue;
            }
            if (slices.checkedRemove(builder.slice)) {
                builder.addJob(job, 0, false, new Attempts());
                if (slices.isEmpty()) {
                    job.reuse.queuedSlices.remove(session);
                }
                if (builder.assignments.size() == MAX_JOBS_PER_TASK || !job.scan.isOfBlocks()) {
                    break;
                }
            }
        }
        if (builder != null) {
            builder.send(null);
        }
        return builder != null;
    }

    private static void requeueSlices(ScheduledJob job, WorkerSession session) {
        if (job.reuse.queuedSlices.remove(session) instanceof RoaringBitmap slices) {
            slices.stream().forEach(job.ledger::requeue);
        }
    }

    private void sendLookup(WorkerSession session, CacheLookup.Builder lookup) {
        session.connection.send(WorkerCommand.newBuilder()
                .setCacheLookup(lookup.addAllRevokedOrigins(revokedOrigins))
                .build());
    }

    private static SliceIndex indexSlices(Scan scan) {
        return new SliceIndex(
                new SlicesByHash(
                        scan.getSliceCount(),
                        slice -> CacheNames.hashBlockId(scan.getSlice(slice)
                                .getCompactBlock()
                                .getBlobId()
                                .toString())),
                new SlicesByHash(scan.getSliceCount(), slice -> {
                    CompactBlock block = scan.getSlice(slice).getCompactBlock();
                    return CacheNames.hashSanitized(
                            Objects.toString(block.findWithdrawnId(), ""),
                            Objects.toString(block.findSanitizedId(), ""),
                            block.getBlobId().toString());
                }));
    }

    private static SlicesByHash indexSplits(ScheduledJob job) {
        return new SlicesByHash(job.spec.getSplitsCount(), index -> {
            Split split = job.spec.getSplits(index);
            return split.getFileIndex() < 0
                    ? CacheNames.hashSerializedSplit(split)
                    : CacheNames.hashSplit(job.inputs.get(split.getFileIndex()).metadata(), split.getStart());
        });
    }
}
