package dev.cordon.coordinator.schedule.state;

import com.google.common.base.Preconditions;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.coordinator.block.CompactFile;
import dev.cordon.coordinator.schedule.cost.CostModel;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.job.ClusterLoad;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.job.PoolCapacity;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.SealedCode;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The soft state of one running job. */
public final class ScheduledJob {
    public enum Phase {
        UNPLANNED,
        PLANNING,
        RUNNING,
        ENDING,
        ENDED;

        /** Lists every legal change. A job may fail or be killed in any phase, and the catalog may end it. */
        boolean mayBecome(Phase next) {
            return next == ENDED
                    || switch (this) {
                        case UNPLANNED -> next == PLANNING || next == ENDING;
                        // UNPLANNED: the planning worker was lost.
                        case PLANNING -> next != PLANNING;
                        // RUNNING: a restart. UNPLANNED: no worker that is left may run its plan.
                        case RUNNING -> next != PLANNING;
                        // RUNNING: the output lost a replica before the commit. ENDING: the commit is repeated.
                        case ENDING -> next == RUNNING || next == ENDING;
                        case ENDED -> false;
                    };
        }
    }

    private static final long RETRY_DELAY_STEP_NANOS = 50_000_000L;
    private static final long MAX_RETRY_DELAY_NANOS = 2_000_000_000L;

    public final long id;
    public final JobSpec spec;
    public final List<CompactFile> inputs;
    public final JobQueue.Share share;
    public final long submittedNanos;
    public final long settingsBytes;

    public final JobReport.Builder report;

    public final JobMerging merging = new JobMerging();
    /** The untrusted workers whose results were accepted, by {@link VerificationSampler#getWorkerIndex}. */
    public final BitSet untrustedWorkers = new BitSet();

    public final ReduceLedger reduces = new ReduceLedger();
    public final ExternalWrites writes;
    /** The task IDs of the accepted reduce tasks, splits and replays. The mapper of a block must change no file. */
    public final Set<Long> acceptedAttemptNumbers = new HashSet<>();

    public final JobFailures failures = new JobFailures();
    /** The workers that get none of its tasks for now; set by {@link dev.cordon.coordinator.schedule.WorkerAvoidance}. */
    public Set<String> avoidedWorkerIds = Set.of();
    /** Whether a slice that is mapped again fills the partitions as before. A restart does not change that. */
    public boolean hasStablePartitions;
    /** Why the job is planned without an analysis; empty when it is analyzed. */
    public String unanalyzedReason = "";

    /** Set by {@link dev.cordon.coordinator.schedule.dispatch.HeapAdmission}, and never reset. Until then, no worker is sent the job. */
    public boolean isAdmitted;
    /** Whether {@link dev.cordon.coordinator.schedule.dispatch.HeapAdmission} has deferred the job. */
    public boolean awaitsHeap;
    /** Set by {@link dev.cordon.coordinator.schedule.SpillAdmission}. A suspended job gets no task. */
    public boolean isSuspended;

    /** Changed only by {@link #enterPhase}. */
    public Phase phase = Phase.UNPLANNED;
    /** Without its untrusted code. */
    public JobPlan plan = JobPlan.getDefaultInstance();

    public boolean hasSeveralMappers;
    public Scan scan = Scan.ofBlocks(List.of());
    /** Replaced on a restart, which fences every task that refers to the old one. */
    public SliceLedger ledger = new SliceLedger(0);
    /** Its slices are the splits of a job whose mappers are replayed; replaced with {@link #ledger}. */
    public SliceLedger replays = new SliceLedger(0);
    /** Raised whenever the stores that running replay tasks name may be incomplete. */
    public int replayEpoch;
    /** Null until a task of the current {@link #replayEpoch} has located the traces. */
    public @Nullable TraceIndex traceIndex;

    public JobReuse reuse = new JobReuse(plan);
    public CostModel costs = new CostModel();

    /** Set while the untrusted pool may be given the job. */
    public @Nullable SealedCode untrustedCode;

    public boolean offloaded;
    public int untrustedSlicesInFlight;
    public int outOfMemoryCount;
    /** All partitions are finished, but repeated map tasks may have removed files that they have yet to write again. */
    public boolean awaitsMapTasks;

    /** A slice took so long that the job would delay any other in its tasks. */
    public boolean hasStalled;

    public long savedLinkBytes;
    /** The final state that the catalog has yet to record, after it was unavailable. */
    public @Nullable JobState stateToRecord;

    /** A kill or a failure that came during a commit, and ends the job if that commit is refused. */
    public @Nullable Runnable deferredEnd;

    /** Why each block that the code would have let leave was mapped whole. */
    public final Multiset<String> wholeBlockReasons = LinkedHashMultiset.create();

    private int consecutiveFailureCount;
    private long retryAtNanos = Long.MIN_VALUE;

    public ScheduledJob(RunningJob job, JobQueue.Share share, long nowNanos) {
        id = job.report().getId();
        spec = job.spec();
        inputs = job.inputs();
        settingsBytes = spec.getSettingsMap().entrySet().stream()
                .mapToLong(setting ->
                        (long) setting.getKey().length() + setting.getValue().length())
                .sum();
        this.share = share;
        submittedNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(job.ageMillis());
        report = job.report().toBuilder().clearExternalWrites();
        writes = new ExternalWrites(job.report().getExternalWritesMap());
        writes.getAll().values().stream()
                .filter(ExternalWrite::getFinished)
                .forEach(write -> acceptedAttemptNumbers.add(write.getAttemptNumber()));
        savedLinkBytes = getLinkBytes();
    }

    /** Starts the map stage, or starts it again with nothing kept. */
    public void start(JobPlan newPlan, Scan newScan) {
        plan = newPlan.toBuilder().clearUntrustedCode().build();
        scan = newScan;
        hasSeveralMappers = MapStrategy.of(plan).getBlockPlan().getMapperIndexesCount() > 0;
        ledger = new SliceLedger(scan.getSliceCount());
        replays = new SliceLedger(plan.hasReplay() ? spec.getSplitsCount() : 0);
        traceIndex = null;
        reuse = new JobReuse(plan);
        merging.cancelMerge();
        untrustedWorkers.clear();
        untrustedSlicesInFlight = 0;
        discardReduceResults();
        enterPhase(Phase.RUNNING);
    }

    public void enterPhase(Phase next) {
        Preconditions.checkState(phase.mayBecome(next), "Job %s cannot change from %s to %s", id, phase, next);
        phase = next;
    }

    /** Keeps the partitions that have written outside the cluster, if the others are certain to complement them. */
    public void discardReduceResults() {
        reduces.restart(plan.getPartitionCount());
        writes.restorePartitions(reduces);
        if (!hasStablePartitions && reduces.needsStores()) {
            reduces.restart(plan.getPartitionCount());
        }
    }

    /**
     * Slices that run again may partition differently, unless the partitions are stable. They also enter stores that
     * running reduce tasks name, and such a task would find them twice if the lost store returned.
     */
    public void onMapOutputLost() {
        if (!ledger.isComplete()) {
            replayEpoch++;
            traceIndex = null;
        }
        merging.cancelMerge();
        if (phase == Phase.RUNNING && !hasStablePartitions && reduces.needsStores()) {
            discardReduceResults();
        } else if (phase == Phase.RUNNING) {
            reduces.repeatUnfinished();
        }
    }

    /** Whether a partition's reduce task cannot be split, as in the first stage of most chains. */
    public boolean hasSerialReduce() {
        return spec.getReduceCount() > 0 && !plan.getSplitsReduce();
    }

    /** Whether a map task may change cluster files outside the output directory. Stable partitions imply a pure mapper. */
    public boolean hasMapSideEffects() {
        return plan.getHasSideEffects()
                && !scan.isOfBlocks()
                && (!hasStablePartitions || spec.getReduceCount() == 0 || plan.getHasOwnCommitter());
    }

    public boolean mayOffload() {
        return untrustedCode != null
                && !merging.isRejected()
                && scan.isOfBlocks()
                && spec.getPlacement() != Placement.PLACEMENT_TRUSTED;
    }

    public boolean isMapped() {
        return ledger.isComplete() && replays.isComplete();
    }

    /** The estimated size of the next reduce task's input, from what is stored so far. */
    public long estimateNextUnitBytes() {
        return reduces.getPendingCount() == 0 ? 0 : estimateUnitBytes(reduces.peekUnit());
    }

    long estimateUnitBytes(ReduceLedger.Unit unit) {
        long byteCount = (plan.hasReplay() ? replays : ledger).getByteCount() + merging.getSegmentBytes();
        return reduces.getBytes(unit, byteCount / Math.max(1, plan.getPartitionCount()));
    }

    public boolean isReadyToReduce() {
        return ledger.isComplete() && replays.isComplete() && merging.isComplete(ledger);
    }

    public boolean isRunnable(long nowNanos) {
        return phase == Phase.RUNNING && !isSuspended && !isBackingOff(nowNanos) && !reuse.isLookingUp;
    }

    public boolean isBackingOff(long nowNanos) {
        return nowNanos < retryAtNanos;
    }

    public void backOff(long nowNanos, String reason) {
        consecutiveFailureCount++;
        retryAtNanos = nowNanos + Math.min(MAX_RETRY_DELAY_NANOS, RETRY_DELAY_STEP_NANOS * consecutiveFailureCount);
        report.setWaitingReason(reason);
    }

    public void recordProgress() {
        if (consecutiveFailureCount > 0) {
            consecutiveFailureCount = 0;
            report.clearWaitingReason();
        }
    }

    public void addFailedAttempts(int count) {
        report.setAttemptsFailed(report.getAttemptsFailed() + count);
    }

    public void addSpeculativeAttempts(int count) {
        report.setAttemptsSpeculative(report.getAttemptsSpeculative() + count);
    }

    public void addTrustedCpu(long cpuNanos) {
        report.setCpuSecondsTrusted(report.getCpuSecondsTrusted() + cpuNanos / 1e9);
    }

    public void addTrustedMapCpu(long cpuNanos) {
        addTrustedCpu(cpuNanos);
        report.setCpuSecondsTrustedMap(report.getCpuSecondsTrustedMap() + cpuNanos / 1e9);
    }

    public void recordCapacity(ClusterLoad load) {
        PoolCapacity.Builder capacity = report.getCapacityBuilder();
        capacity.setTrustedThreads(Math.max(capacity.getTrustedThreads(), load.getTrustedThreads()))
                .setUntrustedThreads(Math.max(capacity.getUntrustedThreads(), load.getUntrustedThreads()))
                .setLinkBytesPerSecond(Math.max(capacity.getLinkBytesPerSecond(), load.getLinkBytesPerSecond()));
    }

    public void addReason(String reason) {
        if (!report.getPlacementReasonsList().contains(reason)) {
            report.addPlacementReasons(reason);
        }
    }

    public void addReason(PlacementReason reason) {
        String location = reason.getClassName().isEmpty()
                ? ""
                : " (" + reason.getClassName()
                        + (reason.getMethodName().isEmpty() ? "" : "." + reason.getMethodName())
                        + (reason.getLine() > 0 ? ", line " + reason.getLine() : "") + ")";
        addReason(reason.getMessage() + location);
    }

    public long getLinkBytes() {
        return report.getLinkBytesToTrusted() + report.getLinkBytesToUntrusted();
    }

    public double getRemainingLength() {
        return (ledger.getUnstoredCount() - reuse.getQueuedCount()) * scan.getMeanLength();
    }

    /** Keeps the first {@code obstacle} that is not empty. */
    public void recordReuseObstacle(String obstacle) {
        if (!obstacle.isEmpty() && report.getReuseObstacle().isEmpty()) {
            report.setReuseObstacle(obstacle);
        }
    }

    private String describeReuseObstacle() {
        if (plan.getObservesSplits() && reuse.isCached()) {
            return report.getReuseObstacle();
        }
        if (!spec.getAllowsReuse()) {
            return "it was submitted with --no-reuse";
        }
        return plan.getPartitionCount() > 0
                        && !reuse.isCached()
                        && plan.getReuseObstacle().isEmpty()
                ? "it was restarted under a plan whose results are not cached"
                : plan.getReuseObstacle();
    }

    /** The part of the remaining length that the untrusted pool holds, if absent blocks remain in proportion. */
    public double getResidentLength() {
        return getRemainingLength() * getResidentShare();
    }

    public double getResidentShare() {
        return 1 - (double) scan.getAbsentSlices().length / Math.max(1, scan.getSliceCount());
    }

    /** What the catalog keeps of the running job, for a later leader. */
    public JobReport.Builder buildStoredReport() {
        return report.clone().clearWaitingReason().clearInputPaths();
    }

    public JobReport.Builder buildReport(long nowMillis) {
        JobReport.Builder built = report.clone()
                .setElapsedSeconds(Math.max(0, nowMillis - report.getSubmittedMillis()) / 1e3)
                .setReducerDecomposed(plan.getReducerDecomposed())
                .setHadWritePermit(writes.getAll().values().stream().anyMatch(write -> !write.getAssumed()))
                .setSideEffectFree(plan.getPartitionCount() > 0 && !plan.getHasSideEffects())
                .clearRowsMappedUntrusted()
                .clearRowsMappedTrusted()
                .clearRowsDeferred()
                .clearRowsReused()
                .setReuseObstacle(describeReuseObstacle())
                .clearCounters()
                .addAllCounters(reduces.sumCounters())
                .setReduceTaskCount(reduces.getFinishedTaskCount());
        for (SliceLedger.Store store : ledger.getStores()) {
            built.setRowsMappedUntrusted(built.getRowsMappedUntrusted() + store.rowsMappedUntrusted)
                    .setRowsMappedTrusted(built.getRowsMappedTrusted() + store.rowsMappedTrusted)
                    .setRowsReused(built.getRowsReused() + store.rowsReused)
                    .setRowsDeferred(built.getRowsDeferred() + store.rowsDeferred);
        }
        if (built.getRowsMappedTrusted() > 2 * built.getRowsDeferred()) {
            wholeBlockReasons.entrySet().stream()
                    .max(Comparator.comparingInt(Multiset.Entry::getCount))
                    .ifPresent(reason -> built.setMainReason(String.valueOf(reason.getElement())));
        }
        if (JobPlans.defersMapStage(plan)) {
            built.getCountersList().stream()
                    .filter(counter -> counter.getGroup().equals("org.apache.hadoop.mapreduce.TaskCounter")
                            && counter.getName().equals("MAP_INPUT_RECORDS"))
                    .findFirst()
                    .ifPresent(counter -> built.setRowsMappedTrusted(counter.getValue()));
        }
        if (plan.getPartitionCount() > 0) {
            built.setMapProgress(1 - (double) ledger.getUnstoredCount() / Math.max(1, scan.getSliceCount()))
                    .setReduceProgress(1 - (double) reduces.getUnfinishedCount() / plan.getPartitionCount());
        }
        return built;
    }
}
