package dev.cordon.untrusted.member;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.group.FetchFragmentsRequest;
import dev.cordon.protocol.group.Fragment;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.protocol.untrusted.MergeRange;
import dev.cordon.protocol.untrusted.PartialHolder;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedTask;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.combine.HeldPartials;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges key ranges from the fragments of every holder, and serves this worker's own fragments. Thread-safe. */
final class MergeRunner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergeRunner.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
    private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(5);
    private static final int CONCURRENT_FETCHES = 16;

    private final Transport transport;
    private final ExecutorService mergeThreads;
    /** Apart from the merge threads, which wait for them. Their number bounds the memory for partitioning. */
    private final ExecutorService partitionThreads;

    MergeRunner(Transport transport, int threadCount) {
        this.transport = transport;
        mergeThreads = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name("merge-", 0).factory());
        partitionThreads = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name("partition-", 0).factory());
    }

    /** {@code job} is null when it was released. */
    Future<?> submit(UntrustedTask task, @Nullable JobHandle job, Consumer<UntrustedTaskResult> onFinished) {
        return mergeThreads.submit(() -> {
            long startMicros = readThreadCpuMicros();
            SanitizedMapResult.Builder result = SanitizedMapResult.newBuilder().setFailed(true);
            try {
                mergeRange(task, getHeldPartials(job), result);
            } catch (Throwable e) {
                LOGGER.info(
                        "Merge task {} ended with {}",
                        task.getTaskId(),
                        e.getClass().getSimpleName());
            }
            onFinished.accept(UntrustedTaskResult.newBuilder()
                    .setTaskId(task.getTaskId())
                    .addResults(result.setCpuMicros(result.getCpuMicros() + readThreadCpuMicros() - startMicros))
                    .build());
        });
    }

    void sendFragments(@Nullable JobHandle job, FetchFragmentsRequest request, StreamObserver<Fragment> output) {
        Future<List<Fragment>> fragments = partitionThreads.submit(() -> readFragments(job, request));
        try {
            while (true) {
                try {
                    fragments
                            .get(HEARTBEAT_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                            .forEach(output::onNext);
                    output.onCompleted();
                    return;
                } catch (TimeoutException _) {
                    output.onNext(Fragment.getDefaultInstance());
                }
            }
        } catch (ExecutionException | InterruptedException _) {
            output.onError(Status.NOT_FOUND.asRuntimeException());
        } finally {
            fragments.cancel(false);
        }
    }

    @Override
    public void close() {
        mergeThreads.shutdownNow();
        partitionThreads.shutdownNow();
    }

    private void mergeRange(UntrustedTask task, HeldPartials held, SanitizedMapResult.Builder result)
            throws InterruptedException, UnusableResultException {
        MergeRange range = task.getMerge();
        FetchFragmentsRequest request = FetchFragmentsRequest.newBuilder()
                .setJobId(task.getJobs(0).getJobId())
                .setRange(range.toBuilder().clearHolders())
                .build();
        FragmentFetcher fetcher = new FragmentFetcher(HOLDER_TIMEOUT);
        List<Callable<List<Fragment>>> fetches = new ArrayList<>();
        // Each range starts at another holder, so that all of them partition at once.
        int holderCount = range.getHoldersCount();
        int firstIndex = (int) ((long) range.getRangeIndex() * holderCount / range.getRangeCount());
        for (int index = 0; index < holderCount; index++) {
            PartialHolder holder = range.getHolders((firstIndex + index) % holderCount);
            fetches.add(() -> fetcher.fetchFragments(
                    transport.getChannel(holder.getWorkerId()),
                    request.toBuilder().addAllTaskIds(holder.getTaskIdsList()).build()));
        }
        boolean runsAlone = range.getHoldersList().stream()
                        .mapToInt(PartialHolder::getTaskIdsCount)
                        .sum()
                > LinkLimits.MAX_RELISTED_PARTIALS;
        List<ByteString> fragments = new ArrayList<>();
        try (ExecutorService fetchThreads = Executors.newFixedThreadPool(
                runsAlone ? holderCount : CONCURRENT_FETCHES, Thread.ofVirtual().factory())) {
            List<Future<List<Fragment>>> fetched = fetchThreads.invokeAll(fetches);
            for (int index = 0; index < holderCount; index++) {
                if (fetched.get(index).state() == Future.State.SUCCESS) {
                    for (Fragment fragment : fetched.get(index).resultNow()) {
                        fragments.add(fragment.getPartial());
                        result.setCpuMicros(result.getCpuMicros() + fragment.getCpuMicros());
                    }
                } else {
                    result.addLostHolders((firstIndex + index) % holderCount);
                }
            }
        }
        if (result.getLostHoldersCount() == 0) {
            fragments.removeIf(ByteString::isEmpty);
            result.setPartial(held.mergeFragments(fragments, range.getRangeIndex(), range.getRangeCount()))
                    .setFailed(false);
        }
    }

    private static List<Fragment> readFragments(@Nullable JobHandle job, FetchFragmentsRequest request)
            throws UnusableResultException {
        long startMicros = readThreadCpuMicros();
        MergeRange range = request.getRange();
        List<Fragment> fragments = new ArrayList<>();
        getHeldPartials(job)
                .readFragments(
                        range.getUnitId(), request.getTaskIdsList(), range.getRangeIndex(), range.getRangeCount())
                .forEach(partial ->
                        fragments.add(Fragment.newBuilder().setPartial(partial).build()));
        fragments.add(Fragment.newBuilder()
                .setCpuMicros(readThreadCpuMicros() - startMicros)
                .build());
        return fragments;
    }

    private static long readThreadCpuMicros() {
        return TimeUnit.NANOSECONDS.toMicros(ThreadCpuTime.readNanos());
    }

    private static HeldPartials getHeldPartials(@Nullable JobHandle handle) throws UnusableResultException {
        MapJob job = handle == null ? null : handle.load();
        HeldPartials held = job == null ? null : job.findHeldPartials();
        if (held == null) {
            throw new UnusableResultException("The job was released, or has no mergeable partials");
        }
        return held;
    }
}
