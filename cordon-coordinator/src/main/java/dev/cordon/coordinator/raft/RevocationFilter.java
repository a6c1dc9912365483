package dev.cordon.coordinator.raft;

import dev.cordon.protocol.transport.Credentials;
import dev.cordon.protocol.transport.Identity;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Ends a Raft call at the first request of a revoked certificate, since its connection may predate the revocation. */
record RevocationFilter(Credentials credentials) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Identity caller;
        try {
            SSLSession session = Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
            caller = Identity.parse((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException | CertificateException e) {
            call.close(Status.UNAUTHENTICATED.withDescription("The caller has no valid certificate"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private Status status = Status.OK;

            @Override
            public void onMessage(Q message) {
                if (!status.isOk()) {
                    return;
                }
                status = checkCaller(caller);
                if (status.isOk()) {
                    super.onMessage(message);
                } else {
                    call.close(status, new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (status.isOk()) {
                    super.onHalfClose();
                }
            }
        };
    }

    private Status checkCaller(Identity caller) {
        try {
            return credentials.isRevoked(caller)
                    ? Status.UNAUTHENTICATED.withDescription("The certificate of " + caller.id() + " is revoked")
                    : Status.OK;
        } catch (UncheckedIOException e) {
            return Status.UNAVAILABLE.withDescription(e.getMessage());
        }
    }
}
