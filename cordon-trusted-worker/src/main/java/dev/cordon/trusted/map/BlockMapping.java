package dev.cordon.trusted.map;

import com.google.common.base.Suppliers;
import dev.cordon.analysis.reducer.symbolic.Term.Kind;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.cache.CachedResult;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockPass;
import dev.cordon.runtime.map.Interleaver;
import dev.cordon.storage.ApprovalPaths;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.input.ClusterFiles;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.job.WorkerJobs;
import dev.cordon.trusted.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps one block, or completes its untrusted result, for several jobs that share its decoding. */
public final class BlockMapping extends Task {
    private static final Logger LOG = LoggerFactory.getLogger(BlockMapping.class);

    private final TaskServices services;
    private final MapTask message;
    private final List<SliceWriter> writers;
    private volatile List<SliceWriter> unansweredWriters;
    private @Nullable UntrustedTaskResult untrustedResult;
    private volatile @Nullable SliceWriter runningWriter;
    /** Stays set for the next job when the chosen one fails before its comparison. */
    private boolean isVerificationDue;

    /** The block of a running task, and its bytes, which are rebuilt only for an unmodified mapper. */
    record OpenBlock(OriginalView view, Supplier<List<byte[]>> bytes) {}

    public BlockMapping(TaskServices services, MapTask message, WorkerJobs jobs) {
        this.services = services;
        this.message = message;
        writers = message.getJobsList().stream()
                .map(slice -> new SliceWriter(this, slice, jobs.findJob(slice.getJobId())))
                .toList();
        unansweredWriters = writers;
    }

    @Override
    public long getTaskId() {
        return message.getTaskId();
    }

    @Override
    public Kind getKind() {
        return Kind.MAP;
    }

    @Override
    public @Nullable WorkerEvent releaseOtherJobs() {
        if (unansweredWriters.size() == 1 || !(runningWriter instanceof SliceWriter stalled)) {
            return null;
        }
        unansweredWriters = List.of(stalled);
        MapFinished.Builder finished =
                MapFinished.newBuilder().setTaskId(message.getTaskId()).setStalledJobIndex(writers.indexOf(stalled));
        for (SliceWriter writer : writers) {
            if (writer == stalled) {
                finished.addOutcomesBuilder();
            } else {
                writer.fail(
                        new TaskException(FailureKind.FAILURE_KIND_DISPLACED, "Another job of the task has stalled"));
                addOutcome(finished, writer);
            }
        }
        return WorkerEvent.newBuilder().setMapFinished(finished).build();
    }

    /** A result that has crossed the link is kept. The leader sends few of those at a time, unlike the tasks of a range. */
    @Override
    public void displaceJobs(Set<Long> jobIds) {
        for (SliceWriter writer : writers) {
            if (jobIds.contains(writer.getSlice().getJobId()) && !message.hasUntrustedResult()) {
                writer.fail(
                        new TaskException(FailureKind.FAILURE_KIND_DISPLACED, "The job has stalled on every thread"));
            }
        }
    }

    @Override
    public void prepare() {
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
    public void run() throws IOException {
        if (!message.hasUntrustedResult()) {
            writers.forEach(this::replayIfCached);
        }
        if (writers.stream().allMatch(SliceWriter::hasOutcome)) {
            return;
        }
        long startNanos = ThreadCpuTime.readNanos();
        OriginalView view = services.files().openOriginal(message.getBlock());
        OpenBlock block = new OpenBlock(view, Suppliers.memoize(view::readParts));
        long sharedNanos = (ThreadCpuTime.readNanos() - startNanos) / writers.size();
        List<SliceRun> runs = new ArrayList<>();
        for (SliceWriter writer : writers) {
            isVerificationDue |= writer.getSlice().getVerify();
            SliceRun run = new SliceRun(writer, block, sharedNanos, isVerificationDue);
            // No other result is accepted before the comparison.
            if (isVerificationDue) {
                run.finish(0);
                if (writer.hasOutcome()
                        && writer.getOutcome().getFailure().getKind() == FailureKind.FAILURE_KIND_MISMATCH) {
                    throw new TaskException(
                            FailureKind.FAILURE_KIND_RESULT_UNUSABLE,
                            "Another result of the untrusted worker was wrong");
                }
            } else {
                runs.add(run);
            }
        }
        Interleaver.mapSlices(runs);
        VerdictEndpoint.sendNewVerdicts(services, message.getBlock());
    }

    private void replayIfCached(SliceWriter writer) {
        runningWriter = writer;
        try {
            if (!writer.hasOutcome()
                    && CachedSlice.find(services.cache(), this, message, writer) instanceof CachedSlice cached
                    && cached.findResult() instanceof CachedResult result
                    && writer.begin()) {
                callAttempt(new Attempt(writer.getJob(), null), () -> cached.tryReplay(result));
            }
        } catch (RuntimeException | Error e) {
            writer.fail(e);
        }
    }

    @Override
    public WorkerEvent complete(@Nullable TaskFailure failure) {
        MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(message.getTaskId());
        for (SliceWriter writer : unansweredWriters) {
            if (failure != null && !writer.hasOutcome()) {
                // A job's failure ends the whole task only when the job's thread is abandoned.
                boolean applies = writer == runningWriter || failure.getKind() != FailureKind.FAILURE_KIND_JOB;
                writer.fail(applies ? new TaskException(failure) : TaskException.forCancellation());
            }
            addOutcome(finished, writer);
        }
        return WorkerEvent.newBuilder().setMapFinished(finished).build();
    }

    private void addOutcome(MapFinished.Builder finished, SliceWriter writer) {
        finished.addOutcomes(writer.getOutcome());
        if (writer.getOutcome().getFailure().getKind() == FailureKind.FAILURE_KIND_MISMATCH) {
            finished.setFaultyWorkerId(message.getUntrustedResult().getUntrustedWorkerId());
        }
    }

    /** One job of the task. */
    private final class SliceRun implements Interleaver.Slice {
        private final SliceWriter writer;
        private final OpenBlock block;
        private final long sharedNanos;
        private final boolean verifies;
        private final VerificationTime verificationTime = new VerificationTime();
        private @Nullable Attempt attempt;
        private @Nullable SlicePass pass;
        private @Nullable CachedSlice cached;
        private boolean hasEnded;

        SliceRun(SliceWriter writer, OpenBlock block, long sharedNanos, boolean verifies) {
            this.writer = writer;
            this.block = block;
            this.sharedNanos = sharedNanos;
            this.verifies = verifies;
        }

        @Override
        public int mapUntil(int endRowIndex) {
            long startNanos = System.nanoTime();
            Integer nextRowIndex = execute(() -> getPass().mapUntil(endRowIndex));
            verificationTime.addStep(System.nanoTime() - startNanos);
            return nextRowIndex == null ? BlockPass.END : nextRowIndex;
        }

        @Override
        public long getOutputBytes() {
            return pass == null || attempt == null ? 0 : pass.getOutputBytes() + attempt.getSetupBytes();
        }

        @Override
        public void finish(long cpuNanos) {
            long startNanos = ThreadCpuTime.readNanos();
            if (execute(() -> getPass().finish(verifies, cached)) instanceof MapSummary summary) {
                try {
                    commit(
                            summary,
                            cpuNanos + ThreadCpuTime.readNanos() - startNanos + sharedNanos,
                            verificationTime.getCpuNanos(cpuNanos));
                } catch (RuntimeException | Error e) {
                    writer.fail(e);
                }
            }
            end();
        }

        private void commit(MapSummary summary, long cpuNanos, long verificationCpuNanos) {
            MapStatistics statistics = MapStatistics.newBuilder()
                    .setRowsMappedUntrusted(summary.rowsMappedUntrusted())
                    .setRowsMappedTrusted(summary.rowsMappedTrusted())
                    .setRowsDeferred(summary.rowsDeferred())
                    .addAllReasons(Objects.requireNonNull(pass).getReasons())
                    .setCpuNanos(cpuNanos)
                    .build();
            writer.commit(
                    new Store.SliceResult(
                            summary.counters(),
                            List.of(),
                            statistics,
                            message.getUntrustedResult().getUntrustedWorkerId()),
                    verificationCpuNanos);
            if (cached != null) {
                cached.saveResult(
                        message.getUntrustedResult().getUntrustedWorkerId(),
                        cpuNanos
                                - verificationCpuNanos
                                + Objects.requireNonNull(pass).getUntrustedCpuNanos());
            }
        }

        private SlicePass getPass() throws IOException, UnusableResultException {
            if (pass == null) {
                JobResources job = Objects.requireNonNull(attempt).getResources();
                pass = new SlicePass(job, message, writer, block, untrustedResult, verificationTime);
            }
            return pass;
        }

        /** Returns null when the slice has failed, or need not be mapped. */
        private <T> @Nullable T execute(Callable<T> step) {
            runningWriter = writer;
            try {
                if (attempt == null && !hasEnded && writer.begin()) {
                    attempt = new Attempt(writer.getJob(), null);
                    cached = CachedSlice.find(services.cache(), BlockMapping.this, message, writer);
                    if (cached instanceof CachedSlice slice) {
                        callAttempt(attempt, Executors.callable(() -> slice.sampleDateUses(block.view()), true));
                    }
                }
                return attempt == null || hasEnded || writer.hasOutcome()
                        ? null
                        : callAttempt(attempt, () -> {
                            try (var _ = cached == null ? null : cached.recordDateUses()) {
                                return TrapWatch.callMapper(writer.getJob().getPlan(), step);
                            }
                        });
            } catch (RuntimeException | Error e) {
                end();
                if (TaskException.classify(e, FailureKind.FAILURE_KIND_JOB)
                        .getFailure()
                        .getViolatesDeclaration()) {
                    suspendDeclaration();
                }
                writer.fail(e);
                if (cached != null
                        && writer.getOutcome().getFailure().getKind() != FailureKind.FAILURE_KIND_TRANSIENT) {
                    cached.markMapped();
                }
                return null;
            }
        }

        private void suspendDeclaration() {
            String path = ApprovalPaths.getSuspensionPath(
                    writer.getJob().getPlan().getBlocks().getDeclaration().getCodeHash());
            try {
                services.files().openFileSystem(0).mkdirs(ClusterFiles.qualifyPath(path));
            } catch (IOException | RuntimeException e) {
                // This job restarts anyway, and the next one is tested again.
                LOG.warn("Cannot create {}: {}", path, e.getMessage());
            }
        }

        private void end() {
            hasEnded = true;
            if (pass != null) {
                isVerificationDue &= !pass.wasCompared();
                pass.abort();
                pass = null;
            }
        }
    }
}
