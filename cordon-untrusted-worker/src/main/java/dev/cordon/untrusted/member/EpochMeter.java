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
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes on the link sockets of the last epochs that this worker led. A gateway cannot count the bytes
 * that were in transit or unread when it reset its sockets or was killed. Thread-safe.
 */
public final class EpochMeter implements ServerInterceptor {
    private static final int MAX_EPOCH_COUNT = 4;
    private static final Context.Key<SocketBytes> CALLER_SOCKET = Context.key("cordon-caller-socket");

    private static final class SocketBytes {
        final AtomicLong readBytes = new AtomicLong();
        final AtomicLong writtenBytes = new AtomicLong();
    }

    private final Map<SocketAddress, SocketBytes> socketsByAddress = new ConcurrentHashMap<>();
    private final SequencedMap<Long, Set<SocketBytes>> socketsByEpoch = new LinkedHashMap<>();

    /** Counts from the handshake on, before it is known whether {@code socket} belongs to an epoch. */
    public void addSocket(Channel socket) {
        SocketBytes bytes = new SocketBytes();
        SocketAddress address = socket.remoteAddress();
        socket.pipeline().addFirst(new SocketByteCounter(bytes.readBytes::addAndGet, bytes.writtenBytes::addAndGet));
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
    public synchronized void assignCallerSocket(long epoch) {
        SocketBytes bytes = CALLER_SOCKET.get();
        if (bytes != null) {
            socketsByEpoch.computeIfAbsent(epoch, _ -> new HashSet<>()).add(bytes);
            if (socketsByEpoch.size() > MAX_EPOCH_COUNT) {
                socketsByEpoch.pollFirstEntry();
            }
        }
    }

    synchronized List<EpochBytes> listEndedEpochs(long currentEpoch) {
        return socketsByEpoch.entrySet().stream()
                .filter(entry -> entry.getKey() < currentEpoch)
                .map(entry -> EpochBytes.newBuilder()
                        .setEpoch(entry.getKey())
                        .setToUntrusted(entry.getValue().stream()
                                .mapToLong(socket -> socket.readBytes.get())
                                .sum())
                        .setToTrusted(entry.getValue().stream()
                                .mapToLong(socket -> socket.writtenBytes.get())
                                .sum())
                        .build())
                .toList();
    }
}
