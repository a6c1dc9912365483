package dev.cordon.gateway;

import dev.cordon.protocol.link.LinkServiceGrpc;
import dev.cordon.protocol.link.ProbeRequest;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.transport.StreamReceiver;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.function.Consumer;

/** One call to an untrusted worker, which shows whether a gateway without a group has a route to the link. */
final class LinkProbe implements AutoCloseable {
    /** Allows for the queue of a busy link. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** No worker reports the bytes of this epoch. */
    private static final long EPOCH = -1;

    private final LinkConnections connections;

    /** Starts the call. {@code onEnd} gets whether it succeeded, also after {@link #close}. */
    LinkProbe(GatewayResources resources, Member worker, Consumer<Boolean> onEnd) {
        connections = new LinkConnections(resources.transport(), resources.meter(), EPOCH);
        ManagedChannel channel = connections.openChannel(worker, false);
        LinkServiceGrpc.newStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .probe(ProbeRequest.getDefaultInstance(), new StreamReceiver<>(_ -> {}, status -> {
                    connections.closeChannel(channel);
                    onEnd.accept(status.isOk());
                }));
    }

    @Override
    public void close() {
        connections.close();
    }
}
