package dev.cordon.protocol.transport;

import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;

/** A server call that another thread can end, after which its handler sees a cancelled call. Its status has a bounded size. */
final class RevocableCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
    private boolean isClosed;
    private volatile boolean isRevoked;

    RevocableCall(ServerCall<Q, R> call) {
        super(call);
    }

    synchronized void revoke(Status status) {
        if (!isClosed) {
            isRevoked = true;
            close(status, new Metadata());
        }
    }

    /** Returns a listener that runs {@code onEnd} when the call ends, and drops requests after a revocation. */
    Listener<Q> wrapListener(Listener<Q> listener, Runnable onEnd) {
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(listener) {
            @Override
            public void onMessage(Q message) {
                if (!isRevoked) {
                    super.onMessage(message);
                }
            }

            @Override
            public void onHalfClose() {
                if (!isRevoked) {
                    super.onHalfClose();
                }
            }

            @Override
            public void onCancel() {
                onEnd.run();
                super.onCancel();
            }

            @Override
            public void onComplete() {
                onEnd.run();
                if (isRevoked) {
                    super.onCancel();
                } else {
                    super.onComplete();
                }
            }
        };
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
        if (!isRevoked) {
            super.sendHeaders(headers);
        }
    }

    @Override
    public synchronized void sendMessage(R message) {
        if (!isRevoked) {
            super.sendMessage(message);
        }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
        if (!isClosed) {
            isClosed = true;
            super.close(StatusDescriptions.shorten(status), trailers);
        }
    }

    @Override
    public boolean isCancelled() {
        return isRevoked || super.isCancelled();
    }
}
