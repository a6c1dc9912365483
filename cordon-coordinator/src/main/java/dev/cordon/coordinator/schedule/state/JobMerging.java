package dev.cordon.coordinator.schedule.state;

import dev.cordon.coordinator.schedule.cost.MergeEstimate;
import dev.cordon.protocol.task.ReduceTask;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One job's state for merging its held partials: what outlives a {@link Merge}, and the current one. */
public final class JobMerging {
    public final MergeEstimate estimate = new MergeEstimate();
    /** Workers that did not deliver their partials, which are therefore recomputed. */
    public final Set<String> lostHolderIds = new HashSet<>();

    /** Every held partial is recomputed in the trusted pool. */
    public boolean mergesInside;

    /** These four belong to {@link dev.cordon.coordinator.schedule.dispatch.MergePolicy}. */
    public boolean shouldHoldPartials;

    public boolean exceedsReceiptBudget;
    public double trustedSeconds;
    /** The link bytes of all results, as they were before any partial was held. */
    public double unheldBytes;

    public @Nullable Merge merge;

    /** The most emissions that a result has carried uncombined. */
    public int maxUncombinedCount;

    private boolean rejected;

    public void recordEmissions(int uncombinedCount) {
        maxUncombinedCount = Math.max(maxUncombinedCount, uncombinedCount);
    }

    /**
     * A unit without the rejected slice would tell the untrusted pool which block's withheld fields broke an
     * assumption. So the pool gets no unit, and no further task, for this job.
     */
    public void rejectHeldPartials() {
        rejected = true;
        mergesInside = true;
    }

    /** The estimated size of the merged result while the job holds its partials; otherwise zero. */
    public double getMergedBytes(int sliceCount) {
        return shouldHoldPartials && estimate.getPartialCount() > 0
                ? estimate.getMeanBytes() * sliceCount * estimate.getMergedShare(sliceCount)
                : 0;
    }

    boolean isRejected() {
        return rejected;
    }

    /** The segments that were added count for nothing from now on. */
    public void cancelMerge() {
        merge = null;
    }

    /** Whether the stores of the complete {@code ledger} and those of the merge hold all of the job's map output. */
    public boolean isComplete(SliceLedger ledger) {
        return merge != null ? merge.isComplete() : !ledger.hasHeldPartials();
    }

    /** The estimated size of the map output in the stores of the merge. */
    long getSegmentBytes() {
        return merge == null ? 0 : merge.byteCount;
    }

    public boolean hasSegmentStore(String workerId) {
        return merge != null && merge.storeIdsByWorker.containsKey(workerId);
    }

    public boolean hasSegmentStore(String workerId, long storeId) {
        return merge != null && Long.valueOf(storeId).equals(merge.storeIdsByWorker.get(workerId));
    }

    public void addSegmentStores(ReduceTask.Builder reduce) {
        if (merge != null) {
            reduce.setSliceCount(reduce.getSliceCount() + merge.getSegmentCount());
            reduce.addAllStores(merge.filledStores);
        }
    }
}
