package dev.cordon.coordinator.schedule.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.MapperIndexes;
import dev.cordon.protocol.MergeRanges;
import dev.cordon.protocol.SliceDigests;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.shuffle.SliceDigest;
import dev.cordon.protocol.task.HeldPartial;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MergedRange;
import dev.cordon.protocol.task.PieceTask;
import dev.cordon.protocol.task.Recomputation;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.UntrustedResultReference;
import dev.cordon.protocol.untrusted.MergeRange;
import dev.cordon.protocol.untrusted.PartialHolder;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One attempt to supply all held partials of a job whose slices are all stored. Its <em>segments</em> are fixed when it
 * is created: the key ranges of the <em>unit</em> that the untrusted pool merges, then each partial that is recomputed
 * instead. Segments go to stores of their own, so a merge counts whole or not at all.
 */
public final class Merge {
    /** Half of what a partial may hold, since ranges differ in size. */
    private static final long DECODED_BYTES_PER_RANGE = LinkLimits.MAX_RESULT_BYTES / 2;

    private static final int MAX_RANGE_COUNT = 1 << 16;

    public final ScheduledJob job;
    public final int rangeCount;
    /** Without their task IDs once they have partitioned a large unit. */
    public List<PartialHolder> holders;
    /** Segments that no task is responsible for. */
    public final BitSet pendingSegments = new BitSet();

    public final Map<String, Long> storeIdsByWorker = new TreeMap<>();
    final Set<StoreReference> filledStores = new LinkedHashSet<>();
    /** The sum of {@code storeBytesByWorker}. */
    long byteCount;

    private final Map<String, Long> storeBytesByWorker = new TreeMap<>();
    /** The groups whose leaders know the holders. */
    public final Set<Integer> informedGroups = new HashSet<>();

    public int failureCount;
    public int arrivedRangeCount;
    public long progressNanos;
    /** Idle time of trusted threads: since the last range arrived, and between the first and the last. */
    public double stalledNanos;

    public double waitedNanos;

    private final SliceDigest unitSlices;
    private final List<HeldPartial> recomputed = new ArrayList<>();
    private final ListMultimap<Integer, ByteString> stateSamplesByRange = ArrayListMultimap.create();
    /** The unit is large, and its first range has not arrived. */
    private boolean awaitsPartitioning;

    private long unitLength;

    /** The ID of the unit's first task, or zero before that. */
    private long unitId;
    /** The checksums of the unit's partials, less those of the ranges that were added. */
    private long checksumBalance;

    private int addedCount;

    public Merge(ScheduledJob job, long nowNanos) {
        this.job = job;
        progressNanos = nowNanos;
        Map<String, PartialHolder.Builder> holdersById = new TreeMap<>();
        List<HeldPartial> unit = new ArrayList<>();
        SliceDigest slices = SliceDigests.EMPTY;
        long decodedBytes = 0;
        // In slice order: the order of completion would show how long each block's deferred rows took.
        for (HeldPartial held : job.ledger.getStores().stream()
                .flatMap(store -> store.heldPartials.listPartials().stream())
                .sorted(Comparator.comparingInt(HeldPartial::getSliceIndex))
                .toList()) {
            if (job.merging.mergesInside
                    || job.merging.lostHolderIds.contains(held.getWorkerId())
                    || unit.size() == LinkLimits.MAX_HELD_PARTIALS) {
                recomputed.add(held);
                continue;
            }
            holdersById
                    .computeIfAbsent(
                            held.getWorkerId(), id -> PartialHolder.newBuilder().setWorkerId(id))
                    .addTaskIds(held.getTaskId());
            slices = SliceDigests.add(slices, SliceDigests.ofSlices(held.getSliceIndex()));
            unitLength += job.scan.getSlice(held.getSliceIndex()).length();
            decodedBytes += Math.max(1, held.getDecodedBytes());
            checksumBalance += held.getChecksum();
            unit.add(held);
        }
        holders =
                holdersById.values().stream().map(PartialHolder.Builder::build).toList();
        unitSlices = slices;
        awaitsPartitioning = unit.size() > LinkLimits.MAX_RELISTED_PARTIALS;
        rangeCount = (int) Math.min(MAX_RANGE_COUNT, Math.ceilDiv(decodedBytes, DECODED_BYTES_PER_RANGE));
        pendingSegments.set(0, getSegmentCount());
        for (HeldPartial held : unit) {
            held.getSampledHashPrefixesList().stream()
                    .map(prefix -> MergeRanges.findRange(prefix, rangeCount))
                    .distinct()
                    .forEach(range -> stateSamplesByRange.put(range, held.getStateSample()));
        }
    }

    public int getUnitSliceCount() {
        return unitSlices.getCount();
    }

    public int getSegmentCount() {
        return rangeCount + recomputed.size();
    }

    public boolean isCurrent() {
        return this == job.merging.merge && job.phase != ScheduledJob.Phase.ENDED;
    }

    public boolean isComplete() {
        return addedCount == getSegmentCount() && checksumBalance == 0;
    }

    public boolean hasWrongChecksum() {
        return addedCount == getSegmentCount() && checksumBalance != 0;
    }

    public boolean awaitsUntrustedPool() {
        return arrivedRangeCount < rangeCount;
    }

    /** The trusted CPU time that recomputing the whole unit would take. */
    public double getRecomputationNanos() {
        return job.costs.getTrustedNanos(unitLength);
    }

    public Scan.Slice getRecomputedSlice(int segment) {
        return job.scan.getSlice(recomputed.get(segment - rangeCount).getSliceIndex());
    }

    /** Returns the next range to submit, or -1. */
    int findPendingRange() {
        int range = pendingSegments.nextSetBit(0);
        return range >= rangeCount || (awaitsPartitioning && range != 0) ? -1 : range;
    }

    public void recordArrival(long nowNanos) {
        if (awaitsPartitioning) {
            awaitsPartitioning = false;
            holders = holders.stream()
                    .map(holder -> holder.toBuilder().clearTaskIds().build())
                    .toList();
            informedGroups.clear();
        }
        waitedNanos += arrivedRangeCount++ == 0 ? 0 : stalledNanos;
        stalledNanos = 0;
        progressNanos = nowNanos;
    }

    public void acceptSegment(String workerId, SliceOutcome outcome) {
        addedCount++;
        checksumBalance -= outcome.getRangeChecksum();
        byteCount += outcome.getStoreBytes()
                - Objects.requireNonNullElse(storeBytesByWorker.put(workerId, outcome.getStoreBytes()), 0L);
        filledStores.add(StoreReference.newBuilder()
                .setJobId(job.id)
                .setWorkerId(workerId)
                .setStoreId(Objects.requireNonNull(storeIdsByWorker.get(workerId)))
                .build());
    }

    UntrustedTask createUntrustedTask(long taskId, int rangeIndex, int group) {
        unitId = unitId == 0 ? taskId : unitId;
        MergeRange.Builder range = MergeRange.newBuilder()
                .setUnitId(unitId)
                .setRangeIndex(rangeIndex)
                .setRangeCount(rangeCount);
        return UntrustedTask.newBuilder()
                .setTaskId(taskId)
                .addJobs(UntrustedJobSlice.newBuilder().setJobId(job.id))
                .setMerge(informedGroups.add(group) ? range.addAllHolders(holders) : range)
                .build();
    }

    public PieceTask.Builder createRangeTask(int rangeIndex, UntrustedResultReference result, boolean verifies) {
        return createSegmentTask(rangeIndex)
                .setRange(MergedRange.newBuilder()
                        .setResult(result)
                        .setComparesSamples(verifies)
                        .addAllStateSamples(verifies ? stateSamplesByRange.get(rangeIndex) : List.of())
                        .setUnitSlices(unitSlices)
                        .setRangeIndex(rangeIndex)
                        .setRangeCount(rangeCount));
    }

    public PieceTask.Builder createRecomputationTask(int segment) {
        HeldPartial held = recomputed.get(segment - rangeCount);
        return createSegmentTask(segment)
                .setRecomputation(Recomputation.newBuilder()
                        .setBlock(getRecomputedSlice(segment).block())
                        .setSliceIndex(held.getSliceIndex())
                        .setMapperIndex(MapperIndexes.findMapperIndex(
                                job.plan, getRecomputedSlice(segment).path()))
                        .setResidueHash(held.getResidueHash()));
    }

    private PieceTask.Builder createSegmentTask(int segment) {
        return PieceTask.newBuilder()
                .setTarget(JobSlice.newBuilder()
                        .setJobId(job.id)
                        .setSliceIndex(job.scan.getSliceCount() + segment)
                        .setStoreKind(StoreKind.STORE_KIND_MERGE));
    }
}
