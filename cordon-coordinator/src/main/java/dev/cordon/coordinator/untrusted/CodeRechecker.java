package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.CodeRecheckServiceGrpc;
import dev.cordon.protocol.pool.RecheckCodeRequest;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Has a trusted worker search a job's code under the current dictionary. Thread-safe. */
final class CodeRechecker {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final Transport transport;
    private final List<Member> workers;

    /** The worker that answered last is asked first. */
    private final AtomicInteger workerIndex = new AtomicInteger();

    CodeRechecker(Transport transport) {
        this.transport = transport;
        workers = transport.getConfig().getMembers(Role.TRUSTED_WORKER);
    }

    /** Completes with whether the code is outdated. After a failure, the next call asks another worker. */
    CompletableFuture<Boolean> recheckCode(RecheckCodeRequest request) {
        int index = workerIndex.get();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CodeRecheckServiceGrpc.newStub(transport.getChannel(workers.get(index).id()))
                .withDeadlineAfter(CALL_TIMEOUT)
                .recheckCode(
                        request, new StreamReceiver<>(response -> result.complete(response.getIsOutdated()), status -> {
                            if (!result.isDone()) {
                                workerIndex.compareAndSet(index, (index + 1) % workers.size());
                                result.completeExceptionally(status.asException());
                            }
                        }));
        return result;
    }
}
