package dev.cordon.untrusted.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.group.FetchFragmentsRequest;
import dev.cordon.protocol.group.Fragment;
import dev.cordon.protocol.group.MemberServiceGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FragmentFetcherTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int PROMPT = 0;
    private static final int LATE = 1;
    private static final int SILENT = 2;

    private final CountDownLatch lateAnswer = new CountDownLatch(1);

    /** A request's job ID selects how it is answered. */
    private final class Holders extends MemberServiceGrpc.MemberServiceImplBase {
        @Override
        public void fetchFragments(FetchFragmentsRequest request, StreamObserver<Fragment> output) {
            if (request.getJobId() == LATE) {
                Uninterruptibles.awaitUninterruptibly(lateAnswer);
            }
            if (request.getJobId() != SILENT) {
                output.onNext(Fragment.getDefaultInstance());
                output.onCompleted();
            }
        }
    }

    @Test
    void holderTimesOutOnlyOnceNoOtherAnswersForTheFirstTime() throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new Holders())
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().getFirst())
                .usePlaintext()
                .build();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            // The connection and the loading of classes take no part of the timeout.
            new FragmentFetcher(Duration.ofMinutes(1)).fetchFragments(channel, createRequest(PROMPT));
            FragmentFetcher fetcher = new FragmentFetcher(TIMEOUT);
            Future<List<Fragment>> late = threads.submit(() -> fetcher.fetchFragments(channel, createRequest(LATE)));
            Future<List<Fragment>> silent =
                    threads.submit(() -> fetcher.fetchFragments(channel, createRequest(SILENT)));
            for (int count = 0; count < 40; count++) {
                fetcher.fetchFragments(channel, createRequest(PROMPT));
                Thread.sleep(TIMEOUT.dividedBy(30));
            }
            lateAnswer.countDown();

            assertThat(late.get()).hasSize(1);
            assertThatThrownBy(silent::get).hasCauseInstanceOf(TimeoutException.class);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private static FetchFragmentsRequest createRequest(int behavior) {
        return FetchFragmentsRequest.newBuilder().setJobId(behavior).build();
    }
}
