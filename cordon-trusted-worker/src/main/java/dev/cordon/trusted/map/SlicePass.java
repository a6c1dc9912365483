package dev.cordon.trusted.map;

import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.MapperIndexes;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.untrusted.DelegateMapper;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.BatchPool;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.DeclarationViolatedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.codec.SourceBlock;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockPass;
import dev.cordon.runtime.map.ResidueHash;
import dev.cordon.runtime.map.ResidueReasons;
import dev.cordon.runtime.map.Residues;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.ReplayStage;
import dev.cordon.trusted.map.BlockMapping.OpenBlock;
import dev.cordon.trusted.plan.MapperProbe;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.jspecify.annotations.Nullable;

/** Maps one block for one job, or completes its untrusted result, into the job's store. Use it within the job's attempt. */
final class SlicePass {
    private final JobResources job;
    private final JobRuntime runtime;
    private final MapTask task;
    private final SliceWriter writer;
    private final OpenBlock block;
    private final BlockContext location;
    private final int sliceIndex;
    private final @Nullable SanitizedMapResult untrusted;
    private final @Nullable HeldResult held;
    /** Whether the block is the first of a rewritten mapper, which is always compared with the unmodified classes. */
    private final boolean checksRewrite;

    private final EmissionBatch batch = BatchPool.acquireBatch();
    private final BlockMapper mapper;
    private final BlockPass<MapSummary, ?> pass;
    private final VerificationTime verificationTime;
    private boolean wasCompared;
    private List<PlacementReason> reasons = List.of();

    SlicePass(
            JobResources job,
            MapTask task,
            SliceWriter writer,
            OpenBlock block,
            @Nullable UntrustedTaskResult results,
            VerificationTime verificationTime)
            throws IOException, UnusableResultException {
        this.job = job;
        this.task = task;
        this.writer = writer;
        this.block = block;
        this.verificationTime = verificationTime;
        sliceIndex = writer.getSlice().getSliceIndex();
        location = job.createBlockContext(
                        task.getPath(), task.getOffsetInFile(), task.getBlock().getLength())
                .withBlobId(task.getBlock().getBlobId());
        runtime = job.selectMapper(task.getPath());
        JobPlan plan = writer.getJob().getPlan();
        DelegateMapper delegate = plan.getMapperTraits().getDelegatesCount() == 0
                ? DelegateMapper.newBuilder().setMapsUntrusted(true).build()
                : plan.getMapperTraits().getDelegates(MapperIndexes.findMapperIndex(plan, task.getPath()));
        if (runtime.getJob().mapperTraits().getReusesFailedParser()
                && LeadingQuotes.occurIn(block.view(), block.bytes())) {
            throw new TaskException(
                    FailureKind.FAILURE_KIND_NEEDS_SPLITS,
                    "a line starts with two quotes, which a reused CSVParser misreads after a failure");
        }
        untrusted = results == null || !delegate.getMapsUntrusted()
                ? null
                : UntrustedResults.selectResult(results, writer.getSlice().getResultIndex());
        held = untrusted == null ? null : HeldResult.find(runtime, sliceIndex, untrusted);
        if (held != null) {
            writer.expectHeldPartial();
        }
        boolean isRewritten = untrusted != null
                || (MapStrategy.of(plan).getBlockPlan().getRewriteMapper() && !delegate.getRunsUnmodified());
        if (!isRewritten && runtime.getJob().mapperTraits().getCallsDeclaredLibraries()) {
            throw new SplitsRequiredException(
                    "only a rewritten mapper's declaration of independent libraries is tested");
        }
        if (!isRewritten && TrapWatch.hasStandIns(plan)) {
            throw new SplitsRequiredException("only a rewritten mapper can use stand-ins of its records");
        }
        checksRewrite = isRewritten
                && (sliceIndex == 0
                        || (task.getOffsetInFile() == 0
                                && MapStrategy.of(plan).getBlockPlan().containsMapperIndexes(task.getPath())));
        mapper = runtime.acquireMapper();
        if (untrusted != null) {
            pass = mapper.beginCompletion(
                    block.view(),
                    location,
                    Residues.decodeWithTexts(
                            untrusted.getResidue(),
                            MapStrategy.of(writer.getJob().getPlan())
                                    .getBlockPlan()
                                    .getAliasedTextsList()),
                    batch);
        } else if (isRewritten) {
            pass = mapper.beginOriginal(block.view(), location, batch);
        } else {
            pass = mapper.beginUnmodified(block.view(), block.bytes(), location, batch);
        }
    }

    int mapUntil(int endRowIndex) {
        return pass.mapUntil(endRowIndex);
    }

    long getOutputBytes() {
        return pass.getOutputBytes();
    }

    /** With {@code verifies}, first compares an untrusted result with this worker's own, as it does a mapper's first block. */
    MapSummary finish(boolean verifies, @Nullable CachedSlice cached) throws Exception {
        try {
            return addToStore(verifies, cached);
        } catch (UnusableResultException e) {
            throw new TaskException(
                    TaskException.classify(e, FailureKind.FAILURE_KIND_RESULT_UNUSABLE).getFailure().toBuilder()
                            .addAllReasons(explainResult())
                            .build());
        } catch (CombinerRejectedException e) {
            throw new TaskException(
                    TaskException.classify(e, FailureKind.FAILURE_KIND_COMBINER_REJECTED).getFailure().toBuilder()
                            .setHasPublicCause(MapStrategy.of(writer.getJob().getPlan())
                                            .getBlockPlan()
                                            .getRewriteMapper()
                                    && MapperProbe.rejectsCombiner(
                                            runtime, block.view().getSanitizedView()))
                            .build());
        }
    }

    private MapSummary addToStore(boolean verifies, @Nullable CachedSlice cached) throws Exception {

        Shuffle.Partial partial = untrusted == null || held != null
                ? null
                : runtime.getShuffle()
                        .decodePartial(
                                sliceIndex,
                                untrusted.getPartial(),
                                SourceBlock.createForReading(block.view().getSanitizedView()));
        MapSummary summary = pass.finish();
        runtime.releaseMapper(mapper);
        if (summary.rowsDeferred() > 0) {
            reasons = explainResult();
        }
        if (checksRewrite || (verifies && untrusted != null)) {
            long startNanos = ThreadCpuTime.readNanos();
            Shuffle.Partial untrustedPart = untrusted == null
                    ? new Shuffle.Emissions(new EmissionBatch())
                    : held != null ? held.reproducePartial(block.view()) : partial;
            verifyResult(untrustedPart, summary);
            if ((checksRewrite || !task.getVerifiesWithRewrite())
                    && writer.getJob().getPlan().getReplay().getMayBeSampled()
                    && job.findReplay() instanceof ReplayStage replay) {
                verifyReplay(replay, summary);
            }
            verificationTime.addFinalCpu(ThreadCpuTime.readNanos() - startNanos);
        }
        if (held != null) {
            writer.addHeldPartial(held.describe(task.getUntrustedResult()));
        }
        if (partial instanceof Shuffle.Emissions emissions
                && writer.getJob().getPlan().getReducerDecomposed()) {
            writer.setUncombinedCount(emissions.batch().getSize());
        }
        if (cached != null && held == null) {
            if (untrusted != null) {
                cached.addUntrustedDateUses(untrusted.getResidue());
            }
            cached.captureOutput(partial, batch, summary);
        }
        writer.addBlock(job, partial, batch, location, summary);
        BatchPool.releaseBatch(batch);
        return summary;
    }

    /** Has no effect once the pass has finished. */
    void abort() {
        pass.abort();
    }

    /** The CPU time that the untrusted worker reports for the block, or zero. */
    long getUntrustedCpuNanos() {
        return untrusted == null
                ? 0
                : TimeUnit.MICROSECONDS.toNanos(Math.clamp(untrusted.getCpuMicros(), 0, Integer.MAX_VALUE));
    }

    boolean wasCompared() {
        return wasCompared;
    }

    /** Why rows of the block stayed inside; empty unless the block is sampled. */
    List<PlacementReason> getReasons() {
        return reasons;
    }

    private List<PlacementReason> explainResult() {
        if (untrusted == null || !runtime.sampleIncompleteResult()) {
            return List.of();
        }
        BlockMapper tracer = runtime.acquireMapper();
        List<PlacementReason> found = ResidueReasons.listReasons(tracer, block.view(), untrusted.getResidue());
        runtime.releaseMapper(tracer);
        return found;
    }

    private MapSummary mapRewritten(EmissionBatch output) {
        BlockMapper second = runtime.acquireMapper();
        MapSummary summary =
                second.beginOriginal(block.view(), location, output).finish();
        runtime.releaseMapper(second);
        return summary;
    }

    /** Whether the job's own classes, and its own reader, can map the block in place of a variant with stand-ins. */
    private boolean comparesOwnClasses() {
        JobPlan plan = writer.getJob().getPlan();
        return checksRewrite && task.getOffsetInFile() == 0 && TrapWatch.hasStandIns(plan) && !TrapWatch.isChain(plan);
    }

    private MapSummary mapWithOwnClasses(BlockContext context, MapSummary actual, EmissionBatch output)
            throws Exception {
        // The reader of a file with one block must end there by itself.
        long recordLimit = location.length() < location.splits().getLast().length()
                ? actual.counters().getCounter(TaskCounter.MAP_INPUT_RECORDS).getValue()
                : Long.MAX_VALUE;
        return VerifyingMapper.mapWithOwnClasses(job.getJob(), runtime.getJob(), block, context, recordLimit, output);
    }

    private void verifyReplay(ReplayStage replay, MapSummary summary) throws Exception {
        if (comparesOwnClasses()) {
            ReplayCheck.verifyBlock(
                    job, replay, block, location, (whole, output) -> mapWithOwnClasses(whole, summary, output));
        } else if (!TrapWatch.hasStandIns(writer.getJob().getPlan())) {
            LoadedJob own = replay.selectOwnMapper(runtime.getJob());
            ReplayCheck.verifyBlock(
                    job,
                    replay,
                    block,
                    location,
                    (whole, output) -> VerifyingMapper.mapBlock(own, block, whole, output));
        }
    }

    private boolean matchesResult(
            Shuffle.@Nullable Partial partial, MapSummary summary, EmissionBatch expected, MapSummary expectedSummary) {
        return partial != null
                && expectedSummary.counters().hasSameValues(summary.counters())
                && runtime.getShuffle().matches(sliceIndex, partial, batch, expected);
    }

    private void verifyResult(Shuffle.@Nullable Partial partial, MapSummary summary) throws Exception {
        EmissionBatch expected = new EmissionBatch();
        boolean usesRewrite = task.getVerifiesWithRewrite() && !checksRewrite;
        MapSummary expectedSummary = usesRewrite
                ? mapRewritten(expected)
                : comparesOwnClasses() && job.findReplay() == null
                        ? mapWithOwnClasses(location, summary, expected)
                        : VerifyingMapper.mapBlock(runtime.getJob(), block, location, expected);
        wasCompared = untrusted != null;
        if (!matchesResult(partial, summary, expected, expectedSummary)) {
            // A library's state would also make an honest worker's result differ from this worker's own.
            if (runtime.getJob().mapperTraits().getCallsDeclaredLibraries()) {
                throw new DeclarationViolatedException(
                        "a sampled block gave other results under a new, unmodified mapper");
            }
            boolean isWorkerFaulty = untrusted != null && isWorkerFaulty(partial);
            if (!isWorkerFaulty
                    && MapStrategy.of(writer.getJob().getPlan()).getBlockPlan().getHasVolatileRows()) {
                throw new SplitsRequiredException("the mapper's output depends on the clock or on randomness");
            }
            throw new TaskException(
                    isWorkerFaulty ? FailureKind.FAILURE_KIND_MISMATCH : FailureKind.FAILURE_KIND_REWRITE_MISMATCH,
                    "The result of slice " + sliceIndex + " differs from the one that the trusted pool expects");
        }
    }

    /** Whether the untrusted worker's part, repeated here, gives a stable result that differs from that worker's. */
    private boolean isWorkerFaulty(Shuffle.@Nullable Partial partial) throws UnusableResultException {
        Shuffle shuffle = runtime.getShuffle();
        EmissionBatch first = new EmissionBatch();
        long residueHash = HeldResult.mapSanitized(runtime, block.view(), first);
        if (partial != null
                && residueHash
                        == ResidueHash.computeHash(
                                Objects.requireNonNull(untrusted).getResidue())
                && shuffle.matches(sliceIndex, partial, new EmissionBatch(), first)) {
            return false;
        }
        EmissionBatch second = new EmissionBatch();
        return residueHash == HeldResult.mapSanitized(runtime, block.view(), second)
                && shuffle.encodePartial(sliceIndex, first).equals(shuffle.encodePartial(sliceIndex, second));
    }
}
