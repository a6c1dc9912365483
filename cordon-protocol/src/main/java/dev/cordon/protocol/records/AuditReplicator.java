package dev.cordon.protocol.records;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.cordon.protocol.audit.AuditCopies;
import dev.cordon.protocol.audit.AuditCopiesResponse;
import dev.cordon.protocol.audit.AuditCopyServiceGrpc;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Context;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Copies a node's audit records to the coordinators, so that they outlive its disk. Thread-safe. */
public final class AuditReplicator {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);

    /** Sends copies to one coordinator, and completes when that has synced them. */
    @FunctionalInterface
    public interface Target extends Function<AuditCopies, ListenableFuture<AuditCopiesResponse>> {}

    private final List<Target> targets;
    private final AtomicLong lastRecordId = new AtomicLong(new SecureRandom().nextLong());
    /** Held while copies are in flight; taken before this object's own lock. */
    private final Object syncLock = new Object();

    private AuditCopies.Builder pending = AuditCopies.newBuilder();

    public AuditReplicator(List<Target> targets) {
        this.targets = List.copyOf(targets);
    }

    /** Copies to the coordinators on other hosts; when there are none, to the other coordinators on this host. */
    public static AuditReplicator create(Transport transport) {
        Member self = transport.getConfig().getSelf();
        List<Member> peers = transport.getConfig().getMembers(Role.COORDINATOR).stream()
                .filter(peer -> !peer.id().equals(self.id()))
                .toList();
        List<Member> remotePeers =
                peers.stream().filter(peer -> !peer.host().equals(self.host())).toList();
        return new AuditReplicator((remotePeers.isEmpty() ? peers : remotePeers)
                .stream()
                        .<Target>map(
                                peer -> copies -> AuditCopyServiceGrpc.newFutureStub(transport.getChannel(peer.id()))
                                        .withWaitForReady()
                                        .withDeadlineAfter(COPY_TIMEOUT)
                                        .appendCopies(copies))
                        .toList());
    }

    /** IDs are consecutive from a random start, so a reader can hold those that it has seen as a few ranges. */
    public long createRecordId() {
        return lastRecordId.incrementAndGet();
    }

    public synchronized void addCopy(Consumer<AuditCopies.Builder> addRecord) {
        addRecord.accept(pending);
    }

    /** Returns once some coordinator has synced every earlier copy. Concurrent callers share a call. */
    public void syncCopies() throws IOException {
        synchronized (syncLock) {
            AuditCopies copies = takePending();
            if (copies.getSerializedSize() == 0 || targets.isEmpty()) {
                return;
            }
            try {
                sendCopies(copies);
            } catch (IOException e) {
                restorePending(copies);
                throw e;
            }
        }
    }

    private void sendCopies(AuditCopies copies) throws IOException {
        List<ListenableFuture<AuditCopiesResponse>> responses = new ArrayList<>();
        // The audited call's context is cancelled with its answer, which would cancel the slower copies.
        Context.ROOT.run(() -> targets.forEach(target -> responses.add(target.apply(copies))));
        Throwable failure = null;
        for (ListenableFuture<AuditCopiesResponse> response : Futures.inCompletionOrder(responses)) {
            try {
                response.get();
                return;
            } catch (ExecutionException e) {
                failure = e.getCause();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while copying audit records");
            }
        }
        throw new IOException("No other coordinator stored a copy of the audit records: " + failure, failure);
    }

    private synchronized AuditCopies takePending() {
        AuditCopies copies = pending.build();
        pending.clear();
        return copies;
    }

    private synchronized void restorePending(AuditCopies copies) {
        pending = copies.toBuilder().mergeFrom(pending.build());
    }
}
