package dev.cordon.loader;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskEvent;
import dev.cordon.protocol.load.FileTaskResult;
import dev.cordon.protocol.load.GetLoadCapacityRequest;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * Runs file tasks on the trusted workers, each of which takes as many at once as it has capacity for. A failed task is
 * repeated, on another worker where that sees its files. A stalled one also runs on another, and its first result counts.
 * A worker without a task of its own takes a movable one that waits for a busy worker, and copies its files from there.
 */
final class FileTaskDispatcher {
    /** Bounds the memory of a task whose files are all read at once. */
    private static final long MAX_BATCH_BYTES = 16 << 20;

    private static final int MAX_BATCH_FILES = 256;
    /** A task fails after both this many retries and the timeout. */
    private static final int MIN_RETRY_COUNT = 10;

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** A task fails after this many retry timeouts without progress, plus the time to rename its files. */
    private static final int STALL_TIMEOUT_RATIO = 10;

    /** The clock is read after every {@link #RETRY_DELAY}, so a longer interval than this is a pause of the process. */
    private static final Duration MAX_CLOCK_INTERVAL = RETRY_DELAY.multipliedBy(2);

    private static final long MIN_RENAME_BYTES_PER_SECOND = 10_000_000;

    private final Transport transport;
    private final LongConsumer meter;
    private final Duration retryTimeout;
    private final LongSupplier clock;
    private final List<Task> pending;

    /** The slots of each worker that have no task. */
    private final Map<String, Integer> freeSlotCounts = new HashMap<>();

    /** Each has failed at a task of another worker, and takes no further one. */
    private final Set<String> failedHelperIds = new HashSet<>();

    private int unfinishedCount;
    private @Nullable IOException failure;
    private String lastProblem = "";
    private int runningCount;
    /** When a task last ended. */
    private long progressNanos;

    private long lastClockNanos;
    private long activeNanos;

    interface ResultConsumer {
        void acceptResult(FileTaskResult result) throws IOException;
    }

    /** One call, which is built when it is sent. */
    static final class Task {
        final CallableRaisingIOE<FileTask> message;
        final long byteCount;
        final String requiredWorkerId;
        final List<String> preferredWorkerIds;
        final ResultConsumer consumer;
        final String firstPath;
        final Set<String> runningWorkerIds = new TreeSet<>();

        /** Whether the work outweighs a copy of the files from {@link #requiredWorkerId}. */
        boolean isMovable;

        volatile boolean hasResult;
        long lastEventNanos;
        long meteredBytes;
        int retryCount;

        @Nullable
        Long firstFailureNanos;

        /** A task without files, which any worker can run. */
        Task(String name, CallableRaisingIOE<FileTask> message, ResultConsumer consumer) {
            this.message = message;
            this.consumer = consumer;
            byteCount = 0;
            requiredWorkerId = "";
            firstPath = name;
            preferredWorkerIds = List.of();
        }

        /** @param files all with the same {@code workerId} */
        Task(List<Source.Remote> files, CallableRaisingIOE<FileTask> message, ResultConsumer consumer) {
            this.message = message;
            this.consumer = consumer;
            byteCount = files.stream().mapToLong(FileTaskDispatcher::getLength).sum();
            requiredWorkerId = files.getFirst().workerId();
            SourceLocation first = files.getFirst().location();
            FileEntry stored = first.getStored();
            firstPath = first.hasStored() ? stored.getPath() : first.getRelativePath();
            preferredWorkerIds = stored.getBlocksCount() == 0
                    ? List.of()
                    : stored.getBlocks(0).getReplicasList();
        }

        boolean needsCopy(String workerId) {
            return !requiredWorkerId.isEmpty() && !requiredWorkerId.equals(workerId);
        }
    }

    private FileTaskDispatcher(
            Transport transport, List<Task> tasks, LongConsumer meter, Duration retryTimeout, LongSupplier clock) {
        this.clock = clock;
        lastClockNanos = clock.getAsLong();
        this.retryTimeout = retryTimeout;
        this.transport = transport;
        this.meter = meter;
        pending = new ArrayList<>(tasks);
        pending.sort(Comparator.<Task>comparingLong(task -> task.byteCount).reversed());
        unfinishedCount = tasks.size();
    }

    static long getLength(Source.Remote file) {
        return Math.max(file.location().getLength(), file.location().getStored().getLength());
    }

    /** An object store's rename copies the bytes, and reports no progress. */
    static Duration computeRenameTimeout(long byteCount) {
        return Duration.ofSeconds(byteCount / MIN_RENAME_BYTES_PER_SECOND);
    }

    /** Groups small files that one worker can read, but into enough groups to use all workers. */
    static <T> List<List<T>> batchFiles(
            Transport transport, List<T> files, Function<T, Source.Remote> getRemote, Function<T, ?> getKind) {
        int maxFileCount =
                Math.clamp(files.size() / (4L * listWorkerIds(transport).size()), 1, MAX_BATCH_FILES);
        List<List<T>> batches = new ArrayList<>();
        for (List<T> group : Multimaps.asMap(Multimaps.index(
                        files, file -> List.of(getRemote.apply(file).workerId(), getKind.apply(file))))
                .values()) {
            long batchBytes = MAX_BATCH_BYTES;
            for (T file : group) {
                long length = getLength(getRemote.apply(file));
                if (batchBytes + length >= MAX_BATCH_BYTES || batches.getLast().size() == maxFileCount) {
                    batches.add(new ArrayList<>());
                    batchBytes = 0;
                }
                batches.getLast().add(file);
                batchBytes += length;
            }
        }
        return batches;
    }

    static List<String> listWorkerIds(Transport transport) {
        return Lists.transform(transport.getConfig().getMembers(Role.TRUSTED_WORKER), Member::id);
    }

    /** Returns when each task's consumer has taken one result. */
    static void runTasks(Transport transport, List<Task> tasks, LongConsumer meter) throws IOException {
        runTasks(transport, tasks, meter, RETRY_TIMEOUT, System::nanoTime);
    }

    static void runTasks(
            Transport transport, List<Task> tasks, LongConsumer meter, Duration retryTimeout, LongSupplier clock)
            throws IOException {
        FileTaskDispatcher dispatcher = new FileTaskDispatcher(transport, tasks, meter, retryTimeout, clock);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            listWorkerIds(transport)
                    .forEach(workerId -> threads.execute(() -> dispatcher.startSlots(workerId, threads)));
            dispatcher.waitForEnd();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while trusted workers read the files");
        } finally {
            threads.shutdownNow();
        }
    }

    /** The time since the start, without this process's own pauses, which say nothing about the workers. */
    private synchronized long readActiveNanos() {
        long nowNanos = clock.getAsLong();
        activeNanos += Math.min(nowNanos - lastClockNanos, MAX_CLOCK_INTERVAL.toNanos());
        lastClockNanos = nowNanos;
        return activeNanos;
    }

    private synchronized void waitForEnd() throws IOException, InterruptedException {
        while (unfinishedCount > 0 && failure == null) {
            wait(RETRY_DELAY.toMillis());
            long idleNanos = readActiveNanos() - progressNanos;
            if (unfinishedCount > 0 && runningCount == 0 && idleNanos > retryTimeout.toNanos()) {
                throw new ClusterUnavailableException(
                        "No trusted worker that sees the remaining files can be reached: " + lastProblem);
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void startSlots(String workerId, ExecutorService threads) {
        while (true) {
            try {
                int taskCount = createStub(workerId)
                        .getLoadCapacity(GetLoadCapacityRequest.getDefaultInstance())
                        .getTaskCount();
                addFreeSlots(workerId, taskCount);
                for (int index = 0; index < taskCount; index++) {
                    threads.execute(() -> runSlot(workerId));
                }
                return;
            } catch (StatusException e) {
                if (!recordFailure(workerId, null, e) || !sleepBeforeRetry()) {
                    return;
                }
            } catch (RejectedExecutionException e) {
                // The other workers have finished.
                return;
            }
        }
    }

    private synchronized void addFreeSlots(String workerId, int count) {
        freeSlotCounts.merge(workerId, count, Integer::sum);
    }

    private void runSlot(String workerId) {
        try {
            while (true) {
                Task task = takeTask(workerId);
                try {
                    FileTaskResult result = callWorker(workerId, task);
                    boolean isFirst = claimResult(task);
                    if (isFirst) {
                        task.consumer.acceptResult(result);
                    }
                    recordSuccess(isFirst);
                } catch (StatusException e) {
                    if (!recordFailure(workerId, task, e) || !sleepBeforeRetry()) {
                        return;
                    }
                }
                addFreeSlots(workerId, 1);
            }
        } catch (IOException e) {
            fail(e);
        } catch (RuntimeException | OutOfMemoryError e) {
            fail(new IOException(e));
        } catch (InterruptedException e) {
            // The tasks have ended.
        }
    }

    private FileTaskResult callWorker(String workerId, Task task)
            throws StatusException, InterruptedException, IOException {
        FileTask message = task.message.apply();
        BlockingClientCall<?, FileTaskEvent> call = createStub(workerId)
                .runFileTask(
                        task.needsCopy(workerId)
                                ? message.toBuilder()
                                        .setSourceWorkerId(task.requiredWorkerId)
                                        .build()
                                : message);
        try {
            FileTaskEvent last = FileTaskEvent.getDefaultInstance();
            long readBytes = 0;
            while (!task.hasResult) {
                try {
                    FileTaskEvent event = call.read(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
                    if (event == null) {
                        break;
                    }
                    last = event;
                    readBytes += event.getReadBytes();
                    meter.accept(recordEvent(task, readBytes));
                } catch (TimeoutException e) {
                    checkProgress(task);
                }
            }
            return last.getResult();
        } finally {
            call.cancel("The task has ended", null);
        }
    }

    /** Returns how many of {@code readBytes} no attempt has reported yet. */
    private synchronized long recordEvent(Task task, long readBytes) {
        long newBytes = Math.max(0, readBytes - task.meteredBytes);
        task.meteredBytes += newBytes;
        task.lastEventNanos = readActiveNanos();
        return newBytes;
    }

    /** Offers a stalled task to one more worker after each retry timeout. */
    private synchronized void checkProgress(Task task) throws IOException {
        Duration silence = Duration.ofNanos(readActiveNanos() - task.lastEventNanos);
        if (silence.compareTo(retryTimeout.multipliedBy(STALL_TIMEOUT_RATIO).plus(computeRenameTimeout(task.byteCount)))
                > 0) {
            throw new IOException("The task that starts with %s has made no progress for %d s on %s"
                    .formatted(task.firstPath, silence.toSeconds(), String.join(", ", task.runningWorkerIds)));
        }
        if (silence.dividedBy(retryTimeout) >= task.runningWorkerIds.size()) {
            offerTask(task);
        }
    }

    private synchronized void offerTask(Task task) {
        if (!task.hasResult && !pending.contains(task)) {
            pending.addFirst(task);
        }
        notifyAll();
    }

    private synchronized boolean claimResult(Task task) {
        boolean isFirst = !task.hasResult;
        task.hasResult = true;
        pending.remove(task);
        return isFirst;
    }

    private LoadServiceGrpc.LoadServiceBlockingV2Stub createStub(String workerId) {
        return LoadServiceGrpc.newBlockingV2Stub(transport.getChannel(workerId));
    }

    /** The largest task whose files the worker holds, or else the largest that it can read, or else one that it can copy. */
    private synchronized Task takeTask(String workerId) throws InterruptedException {
        while (true) {
            Optional<Task> task = pending.stream()
                    .filter(candidate -> canRun(candidate, workerId))
                    .filter(candidate ->
                            candidate.preferredWorkerIds.isEmpty() || candidate.preferredWorkerIds.contains(workerId))
                    .findFirst()
                    .or(() -> pending.stream()
                            .filter(candidate -> canRun(candidate, workerId))
                            .findFirst())
                    .or(() -> findMovableTask(workerId));
            if (task.isPresent()) {
                pending.remove(task.get());
                if (task.get().runningWorkerIds.isEmpty()) {
                    task.get().lastEventNanos = readActiveNanos();
                }
                task.get().runningWorkerIds.add(workerId);
                runningCount++;
                addFreeSlots(workerId, -1);
                if (task.get().isMovable) {
                    notifyAll();
                }
                return task.get();
            }
            wait();
        }
    }

    /** The largest that waits for the busy worker with the most waiting bytes. */
    private Optional<Task> findMovableTask(String workerId) {
        if (failedHelperIds.contains(workerId)) {
            return Optional.empty();
        }
        Map<String, Long> waitingBytes = new HashMap<>();
        List<Task> movable = pending.stream()
                .filter(task -> task.isMovable
                        && freeSlotCounts.getOrDefault(task.requiredWorkerId, -1) == 0
                        && !task.runningWorkerIds.contains(workerId))
                .toList();
        movable.forEach(task -> waitingBytes.merge(task.requiredWorkerId, task.byteCount, Long::sum));
        return movable.stream().max(Comparator.comparing(task -> waitingBytes.getOrDefault(task.requiredWorkerId, 0L)));
    }

    private static boolean canRun(Task task, String workerId) {
        return !task.needsCopy(workerId) && !task.runningWorkerIds.contains(workerId);
    }

    private synchronized void recordSuccess(boolean isFirstResult) {
        runningCount--;
        progressNanos = readActiveNanos();
        if (isFirstResult && --unfinishedCount == 0) {
            notifyAll();
        }
    }

    /** Returns whether to go on. */
    private synchronized boolean recordFailure(String workerId, @Nullable Task task, StatusException cause) {
        if (task != null) {
            runningCount--;
            task.runningWorkerIds.remove(workerId);
            if (task.hasResult) {
                return true;
            }
            // The failure may be that of the copy, so only the worker that has the files can fail the task.
            if (task.needsCopy(workerId)) {
                failedHelperIds.add(workerId);
                progressNanos = readActiveNanos();
                if (task.runningWorkerIds.isEmpty()) {
                    offerTask(task);
                }
                return failure == null;
            }
        }
        lastProblem = workerId + ": " + IngestWorkers.describeFailure(cause);
        switch (cause.getStatus().getCode()) {
            case INVALID_ARGUMENT -> fail(new InvalidInputException(IngestWorkers.describeFailure(cause)));
            case PERMISSION_DENIED, UNAUTHENTICATED, UNIMPLEMENTED, ALREADY_EXISTS, NOT_FOUND, FAILED_PRECONDITION ->
                fail(new IOException(lastProblem, cause));
            default -> {}
        }
        if (task != null && task.runningWorkerIds.isEmpty()) {
            progressNanos = readActiveNanos();
            if (task.firstFailureNanos == null) {
                task.firstFailureNanos = progressNanos;
            } else if (++task.retryCount > MIN_RETRY_COUNT
                    && progressNanos - task.firstFailureNanos > retryTimeout.toNanos()) {
                fail(IngestWorkers.createLastFailure(lastProblem, cause));
            }
            offerTask(task);
        }
        return failure == null;
    }

    private synchronized void fail(IOException cause) {
        if (failure == null) {
            failure = cause;
        }
        notifyAll();
    }

    private static boolean sleepBeforeRetry() {
        try {
            Thread.sleep(RETRY_DELAY);
            return true;
        } catch (InterruptedException e) {
            return false;
        }
    }
}
