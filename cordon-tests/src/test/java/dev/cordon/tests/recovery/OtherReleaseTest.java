package dev.cordon.tests.recovery;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.local.ClusterStatus;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.GetWorkerStatusRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.catalog.WorkerHeartbeat;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.group.MemberCommand;
import dev.cordon.protocol.group.MemberEvent;
import dev.cordon.protocol.group.MemberHello;
import dev.cordon.protocol.group.MemberServiceGrpc;
import dev.cordon.protocol.link.LinkServiceGrpc;
import dev.cordon.protocol.link.ProbeRequest;
import dev.cordon.protocol.link.ProbeResponse;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.GatewayEvent;
import dev.cordon.protocol.pool.GatewayHeartbeat;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.task.TaskServiceGrpc;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.StreamSender;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stands in for nodes of an earlier release, whose handshakes carry no protocol version. */
@Timeout(300)
class OtherReleaseTest {
    @TempDir
    Path directory;

    @Test
    void nodesOfAnotherReleaseAreRefusedAndShown() throws Exception {
        try (TestCluster cordon = TestCluster.start(directory, 2, 2);
                Transport administrator = Transport.open(cordon.getCluster().getDirectory())) {
            LocalCluster cluster = cordon.getCluster();
            cluster.killNode("untrusted-2");
            try (Transport member = Transport.open(cluster.getNodeDirectory("untrusted-2"))) {
                member.startServer(List.of(
                        GuardedService.allow(new EarlierMember(), Role.UNTRUSTED_WORKER),
                        GuardedService.allow(new EarlierLeader(), Role.GATEWAY)));

                waitUntil(() -> TestCluster.listUntrustedWorkers(administrator)
                        .getLast()
                        .getIncompatible());
                assertThat(TestCluster.listUntrustedWorkers(administrator)
                                .getLast()
                                .getLive())
                        .isFalse();

                cluster.killNode("untrusted-1");
                waitUntil(() -> !TestCluster.listUntrustedWorkers(administrator)
                        .getFirst()
                        .getLive());
                assertThat(cordon.run("pool", "status").output()).containsPattern("untrusted-2 +0 +incompatible");
            }
            String leaderId = cluster.getStatus().leaderId();
            try (Transport worker = Transport.open(cluster.getNodeDirectory("trusted-1"))) {
                CompletableFuture<Status> end = new CompletableFuture<>();
                TaskServiceGrpc.newStub(worker.getChannel(leaderId))
                        .openSession(new StreamReceiver<>(_ -> end.complete(Status.OK), end::complete))
                        .onNext(WorkerEvent.newBuilder()
                                .setHello(WorkerHello.newBuilder().setThreadCount(1))
                                .build());
                assertThat(end.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
            }
            cluster.killNode("trusted-2");
            try (Transport worker = Transport.open(cluster.getNodeDirectory("trusted-2"))) {
                worker.startServer(List.of(GuardedService.allow(new EarlierWorker(), Role.ADMINISTRATOR)));
                WorkerHeartbeat.Builder heartbeat = WorkerHeartbeat.newBuilder().setStatus(EarlierWorker.STATUS);
                waitUntil(() -> {
                    heartbeat.setIncarnationId(worker.getCoordinator()
                            .call(channel ->
                                    ReplicaServiceGrpc.newBlockingStub(channel).sendHeartbeat(heartbeat.build()))
                            .getIncarnationId());
                    return ClusterStatus.queryCoordinators(cluster.getDirectory()).nodes().stream()
                            .anyMatch(node -> node.state() == ClusterStatus.State.RECOVERING
                                    && String.valueOf(node.reason()).contains("trusted-2 runs another release"));
                });
            }
            assertThat(cluster.getNodeDirectory(leaderId).resolve(NodeProcess.LOG_FILE))
                    .content()
                    .contains("trusted-1 runs another release");
            try (Transport gateway = Transport.open(cluster.getNodeDirectory("gateway-1"))) {
                CompletableFuture<Status> end = new CompletableFuture<>();
                PoolServiceGrpc.newStub(gateway.getChannel(leaderId))
                        .openGatewaySession(new StreamReceiver<>(_ -> end.complete(Status.OK), end::complete))
                        .onNext(GatewayEvent.newBuilder()
                                .setHeartbeat(GatewayHeartbeat.getDefaultInstance())
                                .build());
                assertThat(end.join().getDescription()).contains("gateway-1 runs another release");
            }
        }
    }

    private static final class EarlierWorker extends BlobServiceGrpc.BlobServiceImplBase {
        static final WorkerStatus STATUS =
                WorkerStatus.newBuilder().setState(NodeState.NODE_STATE_UP).build();

        @Override
        public void getWorkerStatus(GetWorkerStatusRequest request, StreamObserver<WorkerStatus> response) {
            response.onNext(STATUS);
            response.onCompleted();
        }
    }

    private static final class EarlierMember extends MemberServiceGrpc.MemberServiceImplBase {
        @Override
        public StreamObserver<MemberCommand> follow(StreamObserver<MemberEvent> observer) {
            StreamSender<MemberEvent> events = new StreamSender<>(observer, () -> {});
            events.send(MemberEvent.newBuilder()
                    .setHello(MemberHello.newBuilder().setThreadCount(1))
                    .build());
            return new StreamReceiver<>(
                    _ -> events.send(MemberEvent.newBuilder().setHeartbeat(true).build()), _ -> {});
        }
    }

    private static final class EarlierLeader extends LinkServiceGrpc.LinkServiceImplBase {
        @Override
        public void probe(ProbeRequest request, StreamObserver<ProbeResponse> response) {
            response.onNext(ProbeResponse.getDefaultInstance());
            response.onCompleted();
        }
    }
}
