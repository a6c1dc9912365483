package dev.cordon.untrusted.member;

import dev.cordon.protocol.link.EpochBytes;
import dev.cordon.protocol.link.SocketByteCounter;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the bytes on the link sockets of the last epochs in which a gateway called this worker. A gateway cannot count the bytes
 * that were in transit or unread when it reset its sockets or was killed. Thread-safe.
 */
public final class EpochMeter implements ServerInterceptor {
    private static final Context.Key<SocketBytes> CALLER_SOCKET = Context.key("cordon-caller-socket");

    /** Holds a socket's counts until it is assigned to an epoch. */
    private final class SocketBytes {
        private long epoch;
        private long readBytes;
        private long writtenBytes;
        private volatile Runnable readListener = () -> {};

        void onRead(long byteCount) {
            addBytes(byteCount, 0);
            readListener.run();
        }

        synchronized void addBytes(long readCount, long writtenCount) {
            if (epoch == 0) {
                readBytes += readCount;
                writtenBytes += writtenCount;
            } else {
                counts.addBytes(epoch, readCount, writtenCount);
            }
        }

        synchronized void assignEpoch(long assignedEpoch) {
            if (epoch == 0 && assignedEpoch != 0) {
                epoch = assignedEpoch;
                counts.addBytes(epoch, readBytes, writtenBytes);
            }
        }
    }

    private final Map<SocketAddress, SocketBytes> socketsByAddress = new ConcurrentHashMap<>();
    private final EpochCounts counts;

    public EpochMeter(Path nodeDirectory) throws IOException {
        counts = new EpochCounts(nodeDirectory);
    }

    /** Counts from the handshake on, before it is known whether {@code socket} belongs to an epoch. */
    public void addSocket(Channel socket) {
        SocketBytes bytes = new SocketBytes();
        SocketAddress address = socket.remoteAddress();
        socket.pipeline().addFirst(new SocketByteCounter(bytes::onRead, byteCount -> bytes.addBytes(0, byteCount)));
        socketsByAddress.put(address, bytes);
        var unused = socket.closeFuture().addListener(_ -> socketsByAddress.remove(address, bytes));
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        SocketBytes bytes = socketsByAddress.get(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        return Contexts.interceptCall(Context.current().withValue(CALLER_SOCKET, bytes), call, headers, next);
    }

    /** Adds the socket of the intercepted call that the current thread serves to {@code epoch}. Idempotent. */
    public void assignCallerSocket(long epoch) {
        SocketBytes bytes = CALLER_SOCKET.get();
        if (bytes != null) {
            bytes.assignEpoch(epoch);
        }
    }

    /** Runs {@code listener} on a network thread whenever the socket of the current thread's call receives bytes. */
    public void setCallerReadListener(Runnable listener) {
        SocketBytes bytes = CALLER_SOCKET.get();
        if (bytes != null) {
            bytes.readListener = listener;
        }
    }

    List<EpochBytes> listEndedEpochs(long currentEpoch) {
        return counts.listEndedEpochs(currentEpoch);
    }
}
