package dev.cordon.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskEvent;
import dev.cordon.protocol.load.FileTaskResult;
import dev.cordon.protocol.load.GetLoadCapacityRequest;
import dev.cordon.protocol.load.LoadCapacity;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs tasks on two workers whose answers the test scripts. */
@Timeout(90)
class FileTaskDispatcherTest {
    private static final int SLOT_COUNT = 4;

    @TempDir
    Path root;

    private final List<Transport> transports = new ArrayList<>();
    private final List<String> calledWorkerIds = new CopyOnWriteArrayList<>();
    private final AtomicInteger resultCount = new AtomicInteger();
    private final AtomicLong pausedNanos = new AtomicLong();

    @AfterEach
    void closeTransports() {
        transports.forEach(Transport::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void taskThatHangsOnOneWorkerRunsOnAnother(int clientPauseSeconds) throws IOException {
        runTask(Duration.ofSeconds(3), response -> {
            pausedNanos.set(Duration.ofSeconds(clientPauseSeconds).toNanos());
            if (calledWorkerIds.size() > 1) {
                response.onNext(FileTaskEvent.newBuilder()
                        .setResult(FileTaskResult.getDefaultInstance())
                        .build());
                response.onCompleted();
            }
        });

        assertThat(calledWorkerIds).containsExactlyInAnyOrder("trusted-1", "trusted-2");
        assertThat(resultCount).hasValue(1);
    }

    @Test
    void taskThatHangsOnEveryWorkerFailsAndNamesItsFile() {
        assertThatThrownBy(() -> runTask(Duration.ofMillis(300), _ -> {}))
                .hasMessageContainingAll("visits.csv", "no progress")
                .matches(failure -> Failures.getExitStatus(failure) == Failures.EXIT_FAILURE);
    }

    @Test
    void failureOfAnExternalFileSystemIsNoUnavailableCluster() {
        Status status = Status.UNKNOWN.withDescription("Mkdirs failed");
        assertThatThrownBy(() -> runTask(Duration.ofSeconds(3), response -> response.onError(status.asException())))
                .hasMessageContaining("Mkdirs failed")
                .matches(failure -> Failures.getExitStatus(failure) == Failures.EXIT_FAILURE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleWorkerTakesTheTasksThatWaitForABusyOneUntilItFails(boolean helperFails) throws IOException {
        int waitingCount = 6;
        CountDownLatch copies = new CountDownLatch(helperFails ? 1 : waitingCount);
        Transport client = startWorkers((task, response) -> {
            if (task.getSourceWorkerId().isEmpty()) {
                Uninterruptibles.awaitUninterruptibly(copies, Duration.ofSeconds(10));
            } else {
                copies.countDown();
            }
            if (helperFails && task.getSourceWorkerId().equals("trusted-1")) {
                response.onError(Status.INVALID_ARGUMENT.asException());
            } else {
                response.onNext(FileTaskEvent.getDefaultInstance());
                response.onCompleted();
            }
        });
        List<FileTaskDispatcher.Task> tasks = Stream.generate(() -> createTask("trusted-1"))
                .limit(SLOT_COUNT + waitingCount)
                .toList();
        tasks.forEach(task -> task.isMovable = true);

        FileTaskDispatcher.runTasks(client, tasks, _ -> {});

        assertThat(resultCount).hasValue(tasks.size());
        assertThat(copies.getCount()).isZero();
        assertThat(Collections.frequency(calledWorkerIds, "trusted-1"))
                .isEqualTo(helperFails ? tasks.size() : SLOT_COUNT);
    }

    private FileTaskDispatcher.Task createTask(String requiredWorkerId) {
        Source.Remote file = new Source.Remote(
                SourceLocation.newBuilder().setRelativePath("visits.csv").build(), requiredWorkerId);
        return new FileTaskDispatcher.Task(
                List.of(file), FileTask::getDefaultInstance, _ -> resultCount.incrementAndGet());
    }

    private void runTask(Duration retryTimeout, Consumer<StreamObserver<FileTaskEvent>> responder) throws IOException {
        FileTaskDispatcher.runTasks(
                startWorkers((_, response) -> responder.accept(response)),
                List.of(createTask("")),
                _ -> {},
                retryTimeout,
                () -> System.nanoTime() + pausedNanos.get());
    }

    /** Returns the client's transport. */
    private Transport startWorkers(BiConsumer<FileTask, StreamObserver<FileTaskEvent>> responder) throws IOException {
        ClusterDirectory directory = ClusterDirectory.provisionLoopback(root, 1, 0, 2, 0);
        Transport client = directory.openAdministratorTransport();
        transports.add(client);
        for (String workerId : FileTaskDispatcher.listWorkerIds(client)) {
            transports.add(directory.openNodeTransport(workerId));
            transports
                    .getLast()
                    .startServer(List.of(GuardedService.allow(createService(workerId, responder), Role.ADMINISTRATOR)));
            // The handshake must not count towards retryTimeout.
            var unused = LoadServiceGrpc.newBlockingStub(client.getChannel(workerId))
                    .getLoadCapacity(GetLoadCapacityRequest.getDefaultInstance());
        }
        return client;
    }

    private LoadServiceGrpc.LoadServiceImplBase createService(
            String workerId, BiConsumer<FileTask, StreamObserver<FileTaskEvent>> responder) {
        return new LoadServiceGrpc.LoadServiceImplBase() {
            @Override
            public void getLoadCapacity(GetLoadCapacityRequest request, StreamObserver<LoadCapacity> response) {
                response.onNext(
                        LoadCapacity.newBuilder().setTaskCount(SLOT_COUNT).build());
                response.onCompleted();
            }

            @Override
            public void runFileTask(FileTask request, StreamObserver<FileTaskEvent> response) {
                calledWorkerIds.add(workerId);
                responder.accept(request, response);
            }
        };
    }
}
