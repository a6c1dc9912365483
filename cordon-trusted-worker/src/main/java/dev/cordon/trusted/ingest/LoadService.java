package dev.cordon.trusted.ingest;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.loader.FileTaskRunner;
import dev.cordon.protocol.load.CommitExportResponse;
import dev.cordon.protocol.load.ExportStep;
import dev.cordon.protocol.load.ExternalChunk;
import dev.cordon.protocol.load.ExternalFiles;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskEvent;
import dev.cordon.protocol.load.FileTaskResult;
import dev.cordon.protocol.load.GetLoadCapacityRequest;
import dev.cordon.protocol.load.ListExternalFilesRequest;
import dev.cordon.protocol.load.LoadCapacity;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.trusted.WorkerContext;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.hadoop.fs.FSError;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.UnsupportedFileSystemException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes whole files for administrators' ingests and exports. */
final class LoadService extends LoadServiceGrpc.LoadServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadService.class);

    /** The batches behind the cutter, and two blocks with their encodings. */
    private static final long HEAP_BYTES_PER_TASK = 320 << 20;

    private static final long PROGRESS_BYTES = 4 << 20;
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

    private final FileTaskRunner runner;
    private final int taskCount;
    private final Semaphore tasks;
    private final AtomicLong totalBytes = new AtomicLong();

    LoadService(WorkerContext context, LocalBlockWriter writer, Path spoolDirectory) {
        runner = new FileTaskRunner(
                context.getTransport(), context.getStorage(), writer::withPlacementKey, spoolDirectory);
        taskCount = Math.clamp(
                Runtime.getRuntime().maxMemory() / 2 / HEAP_BYTES_PER_TASK,
                1,
                context.getConfig().threadCount() + 1);
        tasks = new Semaphore(taskCount, true);
    }

    @Override
    public void getLoadCapacity(GetLoadCapacityRequest request, StreamObserver<LoadCapacity> response) {
        sendResult(
                response,
                () -> LoadCapacity.newBuilder().setTaskCount(taskCount).build());
    }

    @Override
    public void listExternalFiles(ListExternalFilesRequest request, StreamObserver<ExternalFiles> response) {
        LOGGER.info("User {} lists {}", Identity.getCaller().id(), request.getUri());
        sendResult(response, () -> runner.listFiles(request.getUri()));
    }

    @Override
    public void commitExport(ExportStep request, StreamObserver<CommitExportResponse> response) {
        LOGGER.info("User {} exports to {}", Identity.getCaller().id(), request.getTargetUri());
        sendResult(response, () -> {
            runner.commitExport(request);
            return CommitExportResponse.getDefaultInstance();
        });
    }

    @Override
    public void readExternalFile(SourceLocation location, StreamObserver<ExternalChunk> response) {
        LOGGER.info("Worker {} copies {}", Identity.getCaller().id(), location.getUri());
        try {
            FileSender.sendFile(runner.openFile(location), (ServerCallStreamObserver<ExternalChunk>) response);
        } catch (IOException | RuntimeException | LinkageError | FSError e) {
            sendFailure(response, e);
        }
    }

    @Override
    public void runFileTask(FileTask task, StreamObserver<FileTaskEvent> response) {
        Meter meter = new Meter(response);
        sendResult(response, () -> {
            waitForPermit(response);
            try (meter) {
                FileTaskResult result = runner.runTask(task, meter);
                return FileTaskEvent.newBuilder()
                        .setReadBytes(meter.unreportedBytes.get())
                        .setResult(result)
                        .build();
            } finally {
                tasks.release();
            }
        });
    }

    /** Reports the progress of the tasks that hold the permits, so that the client can tell a queue from a stall. */
    private void waitForPermit(StreamObserver<FileTaskEvent> response) {
        long reportedBytes = totalBytes.get();
        while (!Uninterruptibles.tryAcquireUninterruptibly(tasks, PROGRESS_PERIOD)) {
            if (Context.current().isCancelled()) {
                throw new CancellationException("the task has ended");
            }
            if (totalBytes.get() > reportedBytes) {
                reportedBytes = totalBytes.get();
                response.onNext(FileTaskEvent.getDefaultInstance());
            }
        }
    }

    private static <T> void sendResult(StreamObserver<T> response, CallableRaisingIOE<T> step) {
        ((ServerCallStreamObserver<T>) response).setOnCancelHandler(() -> {});
        try {
            response.onNext(step.apply());
            response.onCompleted();
        } catch (IOException | RuntimeException | LinkageError | FSError e) {
            sendFailure(response, e);
        }
    }

    private static void sendFailure(StreamObserver<?> response, Throwable e) {
        // Hadoop's local file system throws FSError for a failed read or write, which a retry would repeat.
        Status status = switch (e) {
            case InvalidInputException _, IllegalArgumentException _, UnsupportedFileSystemException _ ->
                Status.INVALID_ARGUMENT;
            case AccessDeniedException _, AccessControlException _ -> Status.PERMISSION_DENIED;
            case FileNotFoundException _, NoSuchFileException _ -> Status.NOT_FOUND;
            case FileAlreadyExistsException _ -> Status.ALREADY_EXISTS;
            case InterruptedIOException _,
                    ClosedByInterruptException _,
                    CancellationException _,
                    RejectedExecutionException _ -> Status.UNAVAILABLE;
            case IOException _, UncheckedIOException _ ->
                Failures.getExitStatus(e) == Failures.EXIT_UNAVAILABLE ? Status.UNAVAILABLE : Status.UNKNOWN;
            default -> Status.FAILED_PRECONDITION;
        };
        response.onError(status.withDescription(
                        e instanceof LinkageError
                                ? e.toString()
                                : Objects.requireNonNullElse(e.getMessage(), e.toString()))
                .asException());
    }

    /** Reports progress, and ends the task's threads once the client has gone. */
    private final class Meter implements LongConsumer, AutoCloseable {
        final AtomicLong unreportedBytes = new AtomicLong();
        private final Context call = Context.current();
        private final StreamObserver<FileTaskEvent> response;
        private final Stopwatch sinceReport = Stopwatch.createStarted();
        private boolean closed;

        Meter(StreamObserver<FileTaskEvent> response) {
            this.response = response;
        }

        @Override
        public synchronized void accept(long byteCount) {
            if (closed || call.isCancelled()) {
                throw new CancellationException("the task has ended");
            }
            totalBytes.addAndGet(byteCount);
            if (unreportedBytes.addAndGet(byteCount) >= PROGRESS_BYTES
                    || sinceReport.elapsed().compareTo(PROGRESS_PERIOD) > 0) {
                sinceReport.reset().start();
                response.onNext(FileTaskEvent.newBuilder()
                        .setReadBytes(unreportedBytes.getAndSet(0))
                        .build());
            }
        }

        @Override
        public synchronized void close() {
            closed = true;
        }
    }
}
