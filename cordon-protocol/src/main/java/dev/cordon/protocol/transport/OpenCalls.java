package dev.cordon.protocol.transport;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** The calls that a process is serving, so that those of a revoked certificate or of an unavailable method can be ended. */
final class OpenCalls {
    private final Credentials credentials;
    private final Function<MethodDescriptor<?, ?>, Status> availabilityCheck;
    private final Map<RevocableCall<?, ?>, Identity> callers = new ConcurrentHashMap<>();

    /** {@code availabilityCheck} is as in {@link Transport#setAvailabilityCheck}. */
    OpenCalls(Credentials credentials, Function<MethodDescriptor<?, ?>, Status> availabilityCheck) {
        this.credentials = credentials;
        this.availabilityCheck = availabilityCheck;
    }

    static Status describeRevocation(Identity caller) {
        return Status.UNAUTHENTICATED.withDescription("The certificate of " + caller.id() + " is revoked");
    }

    <Q, R> ServerCall.Listener<Q> startCall(
            ServerCall<Q, R> call, Identity caller, Function<ServerCall<Q, R>, ServerCall.Listener<Q>> handler) {
        Status availability = availabilityCheck.apply(call.getMethodDescriptor());
        if (!availability.isOk()) {
            call.close(availability, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        RevocableCall<Q, R> revocable = new RevocableCall<>(call);
        ServerCall.Listener<Q> listener = handler.apply(revocable);
        callers.put(revocable, caller);
        return revocable.wrapListener(listener, () -> callers.remove(revocable));
    }

    void endRevokedAndUnavailableCalls() {
        for (RevocableCall<?, ?> call : callers.keySet()) {
            Status availability = availabilityCheck.apply(call.getMethodDescriptor());
            if (!availability.isOk()) {
                call.revoke(availability);
            }
        }
        try {
            for (Identity caller : Set.copyOf(callers.values())) {
                if (credentials.isRevoked(caller)) {
                    callers.forEach((call, identity) -> {
                        if (identity.equals(caller)) {
                            call.revoke(describeRevocation(caller));
                        }
                    });
                }
            }
        } catch (UncheckedIOException e) {
            // An exception would cancel the periodic check for good.
            LoggerFactory.getLogger(OpenCalls.class).error("Cannot read the revocation list", e);
        }
    }
}
