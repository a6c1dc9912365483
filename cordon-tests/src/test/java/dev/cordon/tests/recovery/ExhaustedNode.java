package dev.cordon.tests.recovery;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.task.TaskServiceGrpc;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.StreamReceiver;
import io.grpc.Context;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.stub.StreamObserver;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node's process that runs the {@link Step} of each event in a session, and answers with the count of its accepted sockets. */
final class ExhaustedNode extends TaskServiceGrpc.TaskServiceImplBase {
    enum Step {
        COUNT_SOCKETS,
        /** Makes the JVM throw one OutOfMemoryError, on this thread alone. */
        FAIL_ALLOCATION,
        FAIL_GRPC_LISTENER,
        FAIL_NETTY_TASK,
        END_EVENT_LOOP,
        CLOSE_SERVER_SOCKET
    }

    private final List<SocketChannel> sockets = new CopyOnWriteArrayList<>();

    public static void main(String[] arguments) {
        NodeProcess.run(arguments, (_, transport) -> {
            ExhaustedNode node = new ExhaustedNode();
            transport.startServer(List.of(GuardedService.allow(node, Role.GATEWAY)), node.sockets::add);
        });
    }

    @Override
    public StreamObserver<WorkerEvent> openSession(StreamObserver<WorkerCommand> results) {
        return new StreamReceiver<>(
                event -> results.onNext(WorkerCommand.newBuilder()
                        .setCancelTaskId(
                                runStep(Step.valueOf(event.getMapFinished().getFaultyWorkerId())))
                        .build()),
                _ -> {});
    }

    private int runStep(Step step) {
        Runnable failure = () -> {
            throw new OutOfMemoryError("Java heap space");
        };
        switch (step) {
            case COUNT_SOCKETS -> {}
            case FAIL_ALLOCATION ->
                assertThatExceptionOfType(OutOfMemoryError.class).isThrownBy(() -> ByteBuffer.allocate(1 << 30));
            case FAIL_GRPC_LISTENER -> {
                try (Context.CancellableContext context = Context.current().withCancellation()) {
                    context.addListener(_ -> failure.run(), Runnable::run);
                }
            }
            case FAIL_NETTY_TASK -> sockets.getLast().eventLoop().execute(failure);
            case END_EVENT_LOOP -> {
                var unused = sockets.getLast().eventLoop().shutdownGracefully();
            }
            case CLOSE_SERVER_SOCKET -> {
                var unused = sockets.getLast().parent().close();
            }
        }
        return sockets.size();
    }
}
