package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.cataloglog.AppliedRequest;
import dev.cordon.protocol.cataloglog.AuditedRequests;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.transport.Failures;
import io.grpc.Status;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/** The results of recent changes, so that a resent request takes effect once, and the changes that await their audit. */
public final class RequestHistory {
    static final int REQUEST_LIMIT = 100_000;
    private static final int MAXIMUM_ID_LENGTH = 256;

    private final SequencedMap<String, AppliedRequest> requests = new LinkedHashMap<>();
    private final Set<String> unauditedIds = new LinkedHashSet<>();
    private long forgottenMillis = -1;

    RequestHistory() {}

    LogResult applyOnce(LogRecord record, long timeMillis, Supplier<LogResult> application) {
        Change change = record.getChange();
        String requestId = change.getRequestId();
        if (requestId.isEmpty() || requestId.length() > MAXIMUM_ID_LENGTH) {
            throw reject(Status.INVALID_ARGUMENT, "request_id must have 1 to %d characters", MAXIMUM_ID_LENGTH);
        }
        AppliedRequest earlier = requests.get(requestId);
        if (earlier != null) {
            return earlier.getResult();
        }
        if (change.getIssuedMillis() <= forgottenMillis) {
            throw reject(
                    Status.FAILED_PRECONDITION,
                    "request %s is too old to tell whether it took effect" + Failures.RETRY_ADVICE,
                    requestId);
        }
        LogResult result = application.get();
        // A client's estimate runs ahead of the catalog clock after a failover, and must not lock out other clients.
        AppliedRequest.Builder request = AppliedRequest.newBuilder()
                .setRequestId(requestId)
                .setIssuedMillis(Math.min(change.getIssuedMillis(), timeMillis))
                .setResult(result);
        if (!change.getAuditedRole().isEmpty() && result.getStatusCode() == Status.Code.OK.value()) {
            request.setUnauditedChange(change).setUnauditedUser(record.getUser());
        }
        addRequest(request.build());
        return result;
    }

    void addRequest(AppliedRequest request) {
        requests.put(request.getRequestId(), request);
        if (request.hasUnauditedChange()) {
            unauditedIds.add(request.getRequestId());
        }
        // A change that awaits its audit is never forgotten.
        while (requests.size() > REQUEST_LIMIT
                && !requests.firstEntry().getValue().hasUnauditedChange()) {
            forgottenMillis = Math.max(
                    forgottenMillis, requests.pollFirstEntry().getValue().getIssuedMillis());
        }
    }

    /** A rejection quotes its request's path, which a task may have composed from purged values. */
    void redactRejections() {
        requests.replaceAll(
                (_, request) -> request.getResult().getStatusDescription().isEmpty()
                        ? request
                        : request.toBuilder()
                                .setResult(request.getResult().toBuilder()
                                        .setStatusDescription("a purge has erased the reason"))
                                .build());
    }

    /** Oldest first. */
    public List<String> listUnauditedIds() {
        return List.copyOf(unauditedIds);
    }

    public Optional<AppliedRequest> findUnauditedRequest(String requestId) {
        return Optional.ofNullable(requests.get(requestId)).filter(AppliedRequest::hasUnauditedChange);
    }

    void markAudited(AuditedRequests audited) {
        for (String requestId : audited.getRequestIdsList()) {
            unauditedIds.remove(requestId);
            requests.computeIfPresent(
                    requestId,
                    (_, request) -> request.toBuilder()
                            .clearUnauditedChange()
                            .clearUnauditedUser()
                            .build());
        }
    }

    Collection<AppliedRequest> getRequests() {
        return requests.values();
    }

    long getForgottenMillis() {
        return forgottenMillis;
    }

    void restoreForgottenMillis(long timeMillis) {
        forgottenMillis = timeMillis;
    }
}
