package dev.cordon.trusted.task;

import com.google.common.base.Suppliers;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.shuffle.Shuffle;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps one block, or completes its untrusted result, for several jobs that share its decoding. */
final class BlockMapping extends Task {
    private static final ThreadLocal<EmissionBatch> BATCH = ThreadLocal.withInitial(EmissionBatch::new);

    private final TaskServices services;
    private final MapTask message;
    private final List<SliceWriter> writers;
    private @Nullable UntrustedTaskResult untrustedResult;
    private long verificationCpuNanos;
    /** Stays set for the next job when the chosen one fails before its comparison. */
    private boolean isVerificationDue;

    /** The block of a running task, and its bytes, which are rebuilt only for an unmodified mapper. */
    private record OpenBlock(OriginalView view, Supplier<List<byte[]>> bytes) {}

    BlockMapping(TaskServices services, MapTask message, JobTable jobs) {
        this.services = services;
        this.message = message;
        writers = message.getJobsList().stream()
                .map(slice -> new SliceWriter(this, slice, jobs.findJob(slice.getJobId())))
                .toList();
    }

    @Override
    long getTaskId() {
        return message.getTaskId();
    }

    @Override
    Kind getKind() {
        return Kind.MAP;
    }

    @Override
    void prepare() {
        for (SliceWriter writer : writers) {
            try {
                writer.getJob().loadResources();
            } catch (RuntimeException e) {
                writer.fail(e);
            }
        }
        if (message.hasUntrustedResult()) {
            untrustedResult = UntrustedResults.fetchResult(services, message.getUntrustedResult());
        }
    }

    @Override
    void run() throws IOException {
        long startNanos = readThreadCpuNanos();
        OriginalView view = services.files().openOriginal(message.getBlock());
        OpenBlock block = new OpenBlock(view, Suppliers.memoize(view::readParts));
        long sharedNanos = (readThreadCpuNanos() - startNanos) / writers.size();
        for (SliceWriter writer : writers) {
            isVerificationDue |= writer.getSlice().getVerify();
            try {
                if (writer.begin()) {
                    runSlice(writer, block, sharedNanos);
                }
            } catch (RuntimeException | Error e) {
                // The batch may be what exhausted the heap.
                BATCH.remove();
                writer.fail(e);
            }
        }
    }

    @Override
    WorkerEvent complete(@Nullable TaskFailure failure) {
        MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(message.getTaskId());
        boolean isFirstUnfinished = true;
        for (SliceWriter writer : writers) {
            if (failure != null && !writer.hasOutcome()) {
                // A job's failure ends the whole task only when the job's thread is abandoned.
                boolean applies = isFirstUnfinished || failure.getKind() != FailureKind.FAILURE_KIND_JOB;
                writer.fail(applies ? new TaskException(failure) : TaskException.forCancellation());
                isFirstUnfinished = false;
            }
            finished.addOutcomes(writer.getOutcome());
        }
        return WorkerEvent.newBuilder().setMapFinished(finished).build();
    }

    private void runSlice(SliceWriter writer, OpenBlock block, long sharedNanos) {
        long startNanos = readThreadCpuNanos();
        verificationCpuNanos = 0;
        Attempt attempt = new Attempt(writer.getJob(), null);
        MapSummary summary = callAttempt(attempt, () -> mapSlice(writer, attempt.getResources(), block));
        MapStatistics statistics = MapStatistics.newBuilder()
                .setRowsMappedUntrusted(summary.rowsMappedUntrusted())
                .setRowsMappedTrusted(summary.rowsMappedTrusted())
                .setRowsDeferred(summary.rowsDeferred())
                .setCpuNanos(readThreadCpuNanos() - startNanos + sharedNanos)
                .build();
        writer.commit(
                new Store.SliceResult(
                        summary.counters(),
                        List.of(),
                        statistics,
                        message.getUntrustedResult().getUntrustedWorkerId()),
                verificationCpuNanos);
    }

    private MapSummary mapSlice(SliceWriter writer, JobResources job, OpenBlock block) throws Exception {
        int sliceIndex = writer.getSlice().getSliceIndex();
        BlockContext location = job.createBlockContext(
                message.getPath(), message.getOffsetInFile(), message.getBlock().getLength());
        if (job.getJob().mapperTraits().getReusesFailedParser() && LeadingQuotes.occurIn(block.view(), block.bytes())) {
            throw new TaskException(
                    FailureKind.FAILURE_KIND_NEEDS_SPLITS,
                    "a line starts with two quotes, which a reused CSVParser misreads after a failure");
        }
        JobRuntime runtime = job.getRuntime();
        EmissionBatch batch = BATCH.get();
        Shuffle.Partial partial = null;
        MapSummary summary;
        if (untrustedResult != null) {
            SanitizedMapResult result = UntrustedResults.selectResult(
                    untrustedResult, writer.getSlice().getResultIndex());
            HeldResult held = HeldResult.find(runtime, sliceIndex, result);
            if (held != null) {
                writer.expectHeldPartial();
            } else {
                partial = runtime.getShuffle().decodePartial(sliceIndex, result.getPartial());
            }
            BlockMapper mapper = runtime.acquireMapper();
            summary = mapper.completeSanitized(block.view(), location, result.getResidue(), batch);
            runtime.releaseMapper(mapper);
            if (isVerificationDue) {
                long startNanos = readThreadCpuNanos();
                Shuffle.Partial claimed = held != null ? held.reproducePartial(block.view()) : partial;
                verifySlice(job, block, location, sliceIndex, claimed, summary);
                verificationCpuNanos = readThreadCpuNanos() - startNanos;
            }
            if (held != null) {
                writer.addHeldPartial(held.describe(message.getUntrustedResult()));
            }
        } else if (writer.getJob().getPlan().getRewriteMapper()) {
            BlockMapper mapper = runtime.acquireMapper();
            summary = mapper.mapOriginal(block.view(), location, batch);
            runtime.releaseMapper(mapper);
        } else {
            summary = job.mapUnmodified(block.bytes().get(), block.view()::getColumnNames, location, batch);
        }
        PrintedOutput printed = job.findPrintedOutput();
        if (printed != null) {
            EmissionBatch lines = printed.assignSplits(partial, batch, location, summary);
            writer.openBuffer(printed.getShuffle()).addBatch(sliceIndex, lines);
        } else if (partial != null) {
            writer.openBuffer(runtime.getShuffle()).addPartial(sliceIndex, partial, batch);
        } else {
            writer.openBuffer(runtime.getShuffle()).addBatch(sliceIndex, batch);
        }
        return summary;
    }

    private void verifySlice(
            JobResources job,
            OpenBlock block,
            BlockContext location,
            int sliceIndex,
            Shuffle.@Nullable Partial partial,
            MapSummary summary)
            throws Exception {
        EmissionBatch expected = new EmissionBatch();
        MapSummary expectedSummary =
                job.mapUnmodified(block.bytes().get(), block.view()::getColumnNames, location, expected);
        isVerificationDue = false;
        if (partial == null
                || !expectedSummary.counters().hasSameValues(summary.counters())
                || !job.getRuntime().getShuffle().matches(sliceIndex, partial, BATCH.get(), expected)) {
            throw new TaskException(
                    FailureKind.FAILURE_KIND_MISMATCH,
                    "The untrusted result of slice " + sliceIndex + " differs from that of the unmodified classes");
        }
    }
}
