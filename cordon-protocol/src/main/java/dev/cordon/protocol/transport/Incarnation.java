package dev.cordon.protocol.transport;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The history of the catalog that this process belongs to. The creation of a catalog, a restore and a forced recovery each
 * start one, with a random ID. Calls to the coordinator leader and to trusted workers carry the ID, so that no state of a
 * lost history is used in the next. Thread-safe.
 */
public final class Incarnation {
    private static final Metadata.Key<String> HEADER =
            Metadata.Key.of("cordon-incarnation", Metadata.ASCII_STRING_MARSHALLER);

    /** These calls tell a process about another incarnation. */
    private static final Set<String> UNCHECKED_METHOD_NAMES = Set.of(
            ReplicaServiceGrpc.getSendHeartbeatMethod().getFullMethodName(),
            BlobServiceGrpc.getGetWorkerStatusMethod().getFullMethodName());

    private final AtomicReference<String> id = new AtomicReference<>("");
    private volatile boolean adoptsFirstId;
    private volatile Function<String, Status> callerCheck = _ -> Status.OK;

    /** @param adoptsFirstId whether the process stays in the incarnation of the first leader that answers it */
    public Incarnation(boolean adoptsFirstId) {
        this.adoptsFirstId = adoptsFirstId;
    }

    /** Empty while the process belongs to no incarnation. */
    public String getId() {
        return Objects.requireNonNull(id.get());
    }

    /** From now on only this method changes the ID. A process that keeps no state of the catalog sets an empty one. */
    public void setId(String incarnationId) {
        adoptsFirstId = false;
        id.set(incarnationId);
    }

    /** Whether this process and its caller each belong to an incarnation, and not to the same. */
    public boolean differsFrom(String callerId) {
        String ownId = getId();
        return !ownId.isEmpty() && !callerId.isEmpty() && !ownId.equals(callerId);
    }

    /** {@code check} gets the ID of each caller, and returns OK or the status with which this server refuses the call. */
    public void setCallerCheck(Function<String, Status> check) {
        callerCheck = check;
    }

    Channel interceptLeaderCalls(Channel channel) {
        return ClientInterceptors.intercept(channel, new HeaderWriter(true));
    }

    Channel interceptWorkerCalls(Channel channel) {
        return ClientInterceptors.intercept(channel, new HeaderWriter(false));
    }

    ServerInterceptor createServerInterceptor() {
        return new HeaderChecker();
    }

    private final class HeaderWriter implements ClientInterceptor {
        private final boolean callsLeader;

        HeaderWriter(boolean callsLeader) {
            this.callsLeader = callsLeader;
        }

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            ClientCall<Q, R> call = next.newCall(method, options);
            if (UNCHECKED_METHOD_NAMES.contains(method.getFullMethodName())) {
                return call;
            }
            return new SimpleForwardingClientCall<>(call) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    headers.put(HEADER, getId());
                    super.start(callsLeader && adoptsFirstId ? new HeaderReader<>(listener) : listener, headers);
                }
            };
        }
    }

    private final class HeaderReader<R> extends SimpleForwardingClientCallListener<R> {
        HeaderReader(ClientCall.Listener<R> listener) {
            super(listener);
        }

        @Override
        public void onHeaders(Metadata headers) {
            adoptId(headers);
            super.onHeaders(headers);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // A coordinator that does not lead answers UNAVAILABLE, and its catalog may be outdated.
            if (status.getCode() != Status.Code.UNAVAILABLE) {
                adoptId(trailers);
            }
            super.onClose(status, trailers);
        }

        private void adoptId(Metadata headers) {
            if (headers.get(HEADER) instanceof String leaderId) {
                id.updateAndGet(current -> current.isEmpty() ? leaderId : current);
            }
        }
    }

    private final class HeaderChecker implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            String callerId = headers.get(HEADER);
            if (callerId == null) {
                return next.startCall(call, headers);
            }
            Status status = callerCheck.apply(callerId);
            if (!status.isOk()) {
                call.close(status, new Metadata());
                return new ServerCall.Listener<>() {};
            }
            return next.startCall(callerId.isEmpty() ? new AnnouncingCall<>(call) : call, headers);
        }
    }

    private final class AnnouncingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        AnnouncingCall(ServerCall<Q, R> call) {
            super(call);
        }

        @Override
        public void sendHeaders(Metadata headers) {
            headers.put(HEADER, getId());
            super.sendHeaders(headers);
        }

        @Override
        public void close(Status status, Metadata trailers) {
            trailers.put(HEADER, getId());
            super.close(status, trailers);
        }
    }
}
