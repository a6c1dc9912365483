package dev.cordon.trusted.task;

import dev.cordon.protocol.task.TaskServiceGrpc;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.transport.Identity;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A coordinator whose commands a test sends one by one. */
final class ScriptedLeader extends TaskServiceGrpc.TaskServiceImplBase {
    private final Map<String, BlockingQueue<Session>> sessions = new ConcurrentHashMap<>();

    /** Waits for the worker's next session. */
    Session acceptSession(String workerId) throws InterruptedException {
        Session session = getQueue(workerId).take();
        WorkerEvent event;
        while ((event = session.events.poll(100, TimeUnit.MILLISECONDS)) == null) {
            // A session may end before its hello, and the worker then opens another.
            session = Objects.requireNonNullElse(getQueue(workerId).poll(), session);
        }
        session.hello = event.getHello();
        return session;
    }

    @Override
    public StreamObserver<WorkerEvent> openSession(StreamObserver<WorkerCommand> commands) {
        Session session = new Session(Identity.getCaller().id(), commands);
        getQueue(session.workerId).add(session);
        return session;
    }

    private BlockingQueue<Session> getQueue(String workerId) {
        return sessions.computeIfAbsent(workerId, _ -> new LinkedBlockingQueue<>());
    }

    static final class Session implements StreamObserver<WorkerEvent> {
        final String workerId;
        WorkerHello hello;
        private final StreamObserver<WorkerCommand> commands;
        private final BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
        private boolean ended;

        private Session(String workerId, StreamObserver<WorkerCommand> commands) {
            this.workerId = workerId;
            this.commands = commands;
        }

        synchronized void send(WorkerCommand.Builder command) {
            if (!ended) {
                commands.onNext(command.build());
            }
        }

        WorkerEvent runTask(WorkerCommand.Builder task) throws InterruptedException {
            send(task);
            return takeEvent();
        }

        WorkerEvent takeEvent() throws InterruptedException {
            return events.take();
        }

        synchronized void end() {
            ended = true;
            commands.onError(Status.UNAVAILABLE.asException());
        }

        @Override
        public void onNext(WorkerEvent event) {
            if (event.hasHeartbeat()) {
                send(WorkerCommand.newBuilder().setHeartbeat(event.getHeartbeat()));
            } else {
                events.add(event);
            }
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
    }
}
