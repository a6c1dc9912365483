package dev.cordon.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.blob.BlobChunk;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.job.GetJobRequest;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
    @TempDir
    Path directory;

    private final List<Transport> transports = new ArrayList<>();
    private ClusterDirectory cluster;

    @BeforeEach
    void provisionCluster() throws IOException {
        cluster = ClusterDirectory.provisionLoopback(directory.resolve("cluster"), 3, 1, 1, 1);
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(Transport::close);
    }

    @Test
    void findsTheServingCoordinatorAndIdentifiesTheCaller() throws IOException {
        startServer("coordinator-3", Role.ADMINISTRATOR);
        assertThat(open(cluster.root()).getCoordinator().call(TransportTest::getCaller))
                .isEqualTo("admin ADMINISTRATOR");
    }

    @Test
    void driversWaitOutAFailoverOnlyAfterAnAnswer() throws IOException {
        startServer("coordinator-1", Role.ADMINISTRATOR);
        CoordinatorCaller caller = open(cluster.root()).getCoordinator();
        assertThat(caller.getDriverTimeout()).isEqualTo(CoordinatorCaller.DEFAULT_TIMEOUT);
        caller.call(TransportTest::getCaller);
        assertThat(caller.getDriverTimeout()).isEqualTo(CoordinatorCaller.FAILOVER_TIMEOUT);
    }

    /** A server ends the calls of a paused client in the same way, after a keepalive timeout. */
    @Test
    void repeatsACallThatTheServersTransportResets() throws IOException {
        CompletableFuture<Server> server = new CompletableFuture<>();
        JobServiceGrpc.JobServiceImplBase resetting = new JobServiceGrpc.JobServiceImplBase() {
            @Override
            public void getJob(GetJobRequest request, StreamObserver<JobReport> response) {
                server.join().shutdownNow();
            }
        };
        server.complete(open(cluster.getNodeDirectory("coordinator-1"))
                .startServer(List.of(GuardedService.allow(resetting, Role.ADMINISTRATOR))));
        startServer("coordinator-2", Role.ADMINISTRATOR);

        assertThat(open(cluster.root()).getCoordinator().call(TransportTest::getCaller))
                .startsWith("admin");
    }

    @Test
    void reportsAnUnavailableCluster() throws IOException {
        Transport client = open(cluster.root());
        assertThatThrownBy(() -> client.getCoordinator().call(Duration.ZERO, TransportTest::getCaller))
                .isInstanceOf(ClusterUnavailableException.class);
    }

    @Test
    void treatsARetiredNodeAsUnavailable() throws IOException {
        Channel channel = open(cluster.root()).getChannel("trusted-9");
        assertThatThrownBy(() -> getCaller(channel)).hasMessageStartingWith("UNAVAILABLE");
    }

    @Test
    void deniesAnUnlistedRole() throws IOException {
        startServer("coordinator-1", Role.ANALYST);
        cluster.provisionUser("eve", Role.AUDITOR, directory.resolve("eve"));
        Channel channel = open(directory.resolve("eve")).getChannel("coordinator-1");
        assertThatThrownBy(() -> getCaller(channel)).hasMessageStartingWith("PERMISSION_DENIED");
    }

    @Test
    void deniesARevokedCertificateOnAnOpenConnection() throws IOException {
        startServer("coordinator-1", Role.ADMINISTRATOR);
        Transport client = open(cluster.root());
        assertThat(getCaller(client.getChannel("coordinator-1"))).startsWith("admin");
        Files.writeString(
                cluster.getNodeDirectory("coordinator-1").resolve(NodeConfig.REVOCATION_FILE),
                client.getCredentials().getIdentity().serialNumber().toString(16));
        assertThatThrownBy(() -> getCaller(client.getChannel("coordinator-1")))
                .hasMessageStartingWith("UNAUTHENTICATED");
    }

    @Test
    void endsAnOpenStreamOfARevokedCertificate() throws Exception {
        CountDownLatch cancelled = new CountDownLatch(1);
        open(cluster.getNodeDirectory("trusted-1"))
                .startServer(List.of(GuardedService.allow(
                        new BlobServiceGrpc.BlobServiceImplBase() {
                            @Override
                            public void readBlob(Block block, StreamObserver<BlobChunk> response) {
                                ((ServerCallStreamObserver<BlobChunk>) response)
                                        .setOnCancelHandler(cancelled::countDown);
                                response.onNext(BlobChunk.getDefaultInstance());
                            }
                        },
                        Role.ADMINISTRATOR)));
        Transport client = open(cluster.root());
        Iterator<BlobChunk> chunks = BlobServiceGrpc.newBlockingStub(client.getChannel("trusted-1"))
                .withDeadlineAfter(Duration.ofMinutes(1))
                .readBlob(Block.getDefaultInstance());
        chunks.next();
        Files.writeString(
                cluster.getNodeDirectory("trusted-1").resolve(NodeConfig.REVOCATION_FILE),
                client.getCredentials().getIdentity().serialNumber().toString(16));
        assertThatThrownBy(chunks::hasNext).hasMessage("UNAUTHENTICATED: The certificate of admin is revoked");
        assertThat(cancelled.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void trustedServerRefusesAnUntrustedCertificateEvenWhenItsRoleIsListed() throws IOException {
        Member server = startServer("trusted-1", Role.UNTRUSTED_WORKER);
        assertHandshakeFails(open(cluster.getNodeDirectory("untrusted-1")), server);
    }

    @Test
    void refusesACertificateOfAnotherCluster() throws IOException {
        Member server = startServer("coordinator-1", Role.ADMINISTRATOR);
        Path other = directory.resolve("other");
        ClusterDirectory.provisionLoopback(other, 1, 0, 0, 0);
        Files.write(
                other.resolve(NodeConfig.AUTHORITY_FILE),
                Files.readAllBytes(cluster.root().resolve(NodeConfig.AUTHORITY_FILE)));
        assertHandshakeFails(open(other), server);
    }

    @Test
    void refusesAServerThatIsNotTheDialledMember() throws IOException {
        Member server = startServer("coordinator-1", Role.ADMINISTRATOR);
        assertHandshakeFails(
                open(cluster.root()), new Member("coordinator-2", server.role(), server.host(), server.port(), 0, 0));
    }

    @Test
    void onlyAGatewayCrossesTheLink() throws IOException {
        startServer("untrusted-1", Role.GATEWAY);
        assertThat(getCaller(open(cluster.getNodeDirectory("gateway-1")).getChannel("untrusted-1")))
                .isEqualTo("gateway-1 GATEWAY");
        Transport worker = open(cluster.getNodeDirectory("trusted-1"));
        assertThatThrownBy(() -> worker.getChannel("untrusted-1")).hasMessageContaining("may not dial");
    }

    @Test
    void untrustedDirectoryHoldsNoTrustedAddressOrKey() throws IOException {
        Path untrusted = cluster.getNodeDirectory("untrusted-1");
        assertThat(NodeConfig.read(untrusted).members())
                .extracting(Member::pool)
                .containsOnly(Pool.UNTRUSTED);
        assertThat(untrusted.resolve(Provenance.KEY_FILE)).doesNotExist();
    }

    @Test
    void sealBindsKindAndPayload() throws IOException {
        Provenance worker = Provenance.read(NodeConfig.read(cluster.getNodeDirectory("trusted-1")));
        Provenance gateway = Provenance.read(NodeConfig.read(cluster.getNodeDirectory("gateway-1")));
        ByteString payload = ByteString.copyFromUtf8("payload");
        ByteString seal = worker.seal(Provenance.Kind.CODE, payload.toByteArray());
        assertThat(gateway.verify(Provenance.Kind.CODE, payload, seal)).isTrue();
        assertThat(gateway.verify(Provenance.Kind.SANITIZED_BLOCK, payload, seal))
                .isFalse();
        assertThat(gateway.verify(Provenance.Kind.CODE, payload.substring(1), seal))
                .isFalse();
    }

    private static void assertHandshakeFails(Transport client, Member server) {
        ManagedChannel channel = client.openChannel(server);
        assertThatThrownBy(() -> getCaller(channel)).hasMessageStartingWith("UNAVAILABLE");
        channel.shutdownNow();
    }

    private Transport open(Path configDirectory) throws IOException {
        Transport transport = Transport.open(configDirectory);
        transports.add(transport);
        return transport;
    }

    private Member startServer(String nodeId, Role allowedRole) throws IOException {
        Transport transport = open(cluster.getNodeDirectory(nodeId));
        transport.startServer(List.of(GuardedService.allow(new CallerEchoService(), allowedRole)));
        return transport.getConfig().getSelf();
    }

    private static String getCaller(Channel channel) {
        return JobServiceGrpc.newBlockingStub(channel)
                .getJob(GetJobRequest.getDefaultInstance())
                .getUser();
    }

    private static final class CallerEchoService extends JobServiceGrpc.JobServiceImplBase {
        @Override
        public void getJob(GetJobRequest request, StreamObserver<JobReport> response) {
            Identity caller = Identity.getCaller();
            response.onNext(JobReport.newBuilder()
                    .setUser(caller.id() + " " + caller.role())
                    .build());
            response.onCompleted();
        }
    }
}
