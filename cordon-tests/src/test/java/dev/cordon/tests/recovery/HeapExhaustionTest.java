package dev.cordon.tests.recovery;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.TaskServiceGrpc;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.tests.recovery.ExhaustedNode.Step;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an OutOfMemoryError on any thread, a node either works or exits for a restart. */
@Timeout(90)
class HeapExhaustionTest {
    @TempDir
    Path directory;

    private Process process;
    private Transport caller;

    @AfterEach
    void stopNode() throws InterruptedException {
        process.destroyForcibly().waitFor();
        caller.close();
    }

    @ParameterizedTest
    @CsvSource({
        "trusted-1, FAIL_GRPC_LISTENER, caught an OutOfMemoryError",
        "untrusted-1, FAIL_NETTY_TASK, caught an OutOfMemoryError",
        "trusted-1, END_EVENT_LOOP, A network thread has ended",
        "untrusted-1, CLOSE_SERVER_SOCKET, A server socket is closed",
        "coordinator-1, FAIL_ALLOCATION, The heap was exhausted",
        "gateway-2, FAIL_ALLOCATION, The heap was exhausted"
    })
    void swallowedErrorEndsTheProcess(String nodeId, Step step, String expectedReason) throws Exception {
        startNode(nodeId);
        sendStep(openSession(nodeId), step);

        assertThat(process.waitFor()).isEqualTo(NodeProcess.EXIT_RESTART);
        assertThat(directory.resolve("nodes", nodeId, NodeProcess.LOG_FILE))
                .content()
                .contains(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trusted-1", "untrusted-1"})
    void workerReplacesItsConnectionsAndKeepsOpenCalls(String nodeId) throws Exception {
        startNode(nodeId);
        BlockingClientCall<WorkerEvent, WorkerCommand> session = openSession(nodeId);
        for (int round = 0; round < 2; round++) {
            long socketCount = runStep(session, Step.FAIL_ALLOCATION);
            waitUntil(() -> runStep(openSession(nodeId), Step.COUNT_SOCKETS) > socketCount);
        }

        assertThat(runStep(session, Step.COUNT_SOCKETS)).isGreaterThanOrEqualTo(3);
    }

    private void startNode(String nodeId) throws IOException {
        ClusterDirectory cluster = ClusterDirectory.provisionLoopback(directory, 1, 2, 2, 1);
        Path nodeDirectory = cluster.getNodeDirectory(nodeId);
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx48m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        ExhaustedNode.class.getName(),
                        nodeDirectory.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.start();
        caller = cluster.openNodeTransport("gateway-1");
        waitUntil(() -> Files.exists(nodeDirectory.resolve(NodeProcess.READY_FILE)));
    }

    private BlockingClientCall<WorkerEvent, WorkerCommand> openSession(String nodeId) {
        return TaskServiceGrpc.newBlockingV2Stub(caller.getChannel(nodeId)).openSession();
    }

    private static long runStep(BlockingClientCall<WorkerEvent, WorkerCommand> session, Step step)
            throws InterruptedException, StatusException {
        sendStep(session, step);
        return session.read().getCancelTaskId();
    }

    private static void sendStep(BlockingClientCall<WorkerEvent, WorkerCommand> session, Step step)
            throws InterruptedException, StatusException {
        session.write(WorkerEvent.newBuilder()
                .setMapFinished(MapFinished.newBuilder().setFaultyWorkerId(step.name()))
                .build());
    }
}
