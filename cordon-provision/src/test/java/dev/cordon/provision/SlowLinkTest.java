package dev.cordon.provision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.link.LinkServiceGrpc;
import dev.cordon.protocol.link.PullResultsRequest;
import dev.cordon.protocol.link.ResultFrame;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SlowLinkTest {
    /** Longer than a trusted server waits for the answer to its first ping. */
    private static final int DELAY_SECONDS = 25;

    @Test
    void untrustedServerKeepsAConnectionWhosePingIsDelayed(@TempDir Path directory) throws Exception {
        ClusterDirectory cluster = ClusterDirectory.provisionLoopback(directory, 1, 1, 1, 1);
        CompletableFuture<StreamObserver<ResultFrame>> results = new CompletableFuture<>();
        try (Transport worker = cluster.openNodeTransport("untrusted-1");
                Transport gateway = cluster.openNodeTransport("gateway-1")) {
            worker.startServer(List.of(GuardedService.allow(
                    new LinkServiceGrpc.LinkServiceImplBase() {
                        @Override
                        public void pullResults(PullResultsRequest request, StreamObserver<ResultFrame> frames) {
                            results.complete(frames);
                        }
                    },
                    Role.GATEWAY)));
            NioSocketChannel socket = new NioSocketChannel();
            ManagedChannel channel = gateway.createChannelBuilder(
                            gateway.getConfig().getMember("untrusted-1"))
                    .channelFactory(() -> socket, InetSocketAddress.class)
                    .keepAliveTime(Long.MAX_VALUE, TimeUnit.NANOSECONDS)
                    .build();
            CompletableFuture<Status> end = new CompletableFuture<>();
            LinkServiceGrpc.newStub(channel)
                    .pullResults(PullResultsRequest.getDefaultInstance(), new StreamReceiver<>(_ -> {}, end::complete));
            StreamObserver<ResultFrame> frames = results.join();

            socket.config().setAutoRead(false);
            TimeUnit.SECONDS.sleep(DELAY_SECONDS);
            socket.config().setAutoRead(true);
            frames.onCompleted();

            assertThat(end.join().getCode()).isEqualTo(Status.Code.OK);
            channel.shutdownNow();
        }
    }
}
