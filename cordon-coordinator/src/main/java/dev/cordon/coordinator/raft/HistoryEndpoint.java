package dev.cordon.coordinator.raft;

import dev.cordon.protocol.history.HistoryMark;
import dev.cordon.protocol.history.HistoryServiceGrpc;
import dev.cordon.protocol.history.SeenHistory;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a catalog that has gone back in time, as after a majority of the coordinators has returned on old disks. Such
 * disks are valid and agree with each other, so only the marks that the trusted workers store can show the loss.
 */
public final class HistoryEndpoint extends HistoryServiceGrpc.HistoryServiceImplBase {
    private final RaftMember member;
    private final ReplicatedCatalog catalog;
    private long recordedTerm = -1;
    private @Nullable CompletableFuture<TermHistory> recordedHistory;

    private HistoryEndpoint(RaftMember member, ReplicatedCatalog catalog) {
        this.member = member;
        this.catalog = catalog;
    }

    public static GuardedService createService(RaftMember member, ReplicatedCatalog catalog) {
        return GuardedService.allow(new HistoryEndpoint(member, catalog), Role.TRUSTED_WORKER);
    }

    @Override
    public void checkHistory(SeenHistory seen, StreamObserver<HistoryMark> response) {
        HistoryMark mark;
        try {
            mark = createNextMark(seen, Identity.getCaller().id());
        } catch (CompletionException | StatusRuntimeException e) {
            response.onError(Status.fromThrowable(e).asRuntimeException());
            return;
        }
        response.onNext(mark);
        response.onCompleted();
    }

    private HistoryMark createNextMark(SeenHistory seen, String workerId) {
        TermHistory history = recordTerm().join();
        long term = history.getCurrentTerm().getTerm();
        if (history.lacksChanges(seen)) {
            // A deposed leader lacks its successor's changes, and has lost nothing.
            member.waitForCurrentCatalog().join();
            if (catalog.getLeadingTerm() == term) {
                member.beginRecoveryOnce(
                        history.terms().getIncarnationId(),
                        workerId + " has seen changes that the coordinators have lost");
            }
            throw createUnavailable("The catalog lacks changes that " + workerId + " has seen");
        }
        TermIndex applied = member.getStateMachine().getLastAppliedTermIndex();
        if (applied.getTerm() != term) {
            throw createUnavailable("This coordinator is not the leader");
        }
        return history.createMark(applied.getIndex());
    }

    /** Completes once the catalog lists the current term, which each of the term's marks names. */
    private synchronized CompletableFuture<TermHistory> recordTerm() {
        long term = catalog.getLeadingTerm();
        if (term < 0) {
            throw createUnavailable("This coordinator is not the leader");
        }
        if (recordedHistory == null || term != recordedTerm || recordedHistory.isCompletedExceptionally()) {
            TermHistory history = TermHistory.appendTerm(
                    catalog.getLocalSetting(TermHistory.SETTING),
                    catalog.getIncarnationId(),
                    term,
                    new SecureRandom().nextLong(),
                    member::findLastIndex);
            recordedTerm = term;
            recordedHistory = catalog.putSetting(
                            TermHistory.SETTING, history.terms().toByteString())
                    .thenApply(_ -> history);
        }
        return recordedHistory;
    }

    private static StatusRuntimeException createUnavailable(String description) {
        return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
    }
}
