package dev.cordon.coordinator.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.catalog.CoordinatorState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms with a majority that no later term has a leader. Ratis's linearizable read does so only once for each commit
 * index, so a paused or partitioned leader would answer from an outdated catalog. Concurrent reads share a round of
 * probes. Thread-safe.
 */
final class LeadershipCheck {
    private static final long UNCONFIRMED = -1;
    private static final long SLOW_ANSWER_MILLIS = 20;

    private final String selfId;
    private final PeerProber prober;
    private final LongSupplier leadingTerm;
    private final Supplier<CoordinatorState> raftState;
    private CompletableFuture<Long> lastRound = CompletableFuture.completedFuture(UNCONFIRMED);
    /** A round that has sent no probe yet. */
    private @Nullable CompletableFuture<Long> queuedRound;

    private volatile Set<String> lastConfirmingIds = Set.of();

    private record Answer(String memberId, boolean confirms) {}

    LeadershipCheck(String selfId, PeerProber prober, LongSupplier leadingTerm, Supplier<CoordinatorState> raftState) {
        this.selfId = selfId;
        this.prober = prober;
        this.leadingTerm = leadingTerm;
        this.raftState = raftState;
    }

    /** Completes with the term in which this member led at some time after this call, or with a negative number. */
    synchronized CompletableFuture<Long> confirmLeadingTerm() {
        if (queuedRound == null) {
            // Reading the Raft state fails once Ratis has closed its log, as after a failed write.
            lastRound = lastRound
                    .thenApplyAsync(_ -> runRound(), Thread::startVirtualThread)
                    .exceptionally(_ -> UNCONFIRMED);
            queuedRound = lastRound;
        }
        return queuedRound;
    }

    /** Asks the members that confirmed the last round, and the others only if those refuse or are slow. Ends at the first majority. */
    private long runRound() {
        synchronized (this) {
            queuedRound = null;
        }
        long term = leadingTerm.getAsLong();
        CoordinatorState own = raftState.get();
        Set<String> pendingIds = new HashSet<>(own.getVoterIdsList());
        pendingIds.addAll(own.getPreviousVoterIdsList());
        pendingIds.remove(selfId);
        Set<String> unaskedIds = new HashSet<>(pendingIds);
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        sendProbes(lastConfirmingIds, unaskedIds, term, answers);
        Set<String> confirmingIds = new HashSet<>(List.of(selfId));
        while (!isMajority(confirmingIds, own.getVoterIdsList())
                || !isMajority(confirmingIds, own.getPreviousVoterIdsList())) {
            if (pendingIds.isEmpty()) {
                return UNCONFIRMED;
            }
            Answer answer = unaskedIds.containsAll(pendingIds) ? null : pollAnswer(answers);
            if (answer == null) {
                sendProbes(Set.copyOf(unaskedIds), unaskedIds, term, answers);
                answer = Uninterruptibles.takeUninterruptibly(answers);
            }
            pendingIds.remove(answer.memberId());
            if (answer.confirms()) {
                confirmingIds.add(answer.memberId());
            }
        }
        lastConfirmingIds = confirmingIds;
        return term;
    }

    /** Probes those of {@code memberIds} that are in {@code unaskedIds}, and removes them from it. */
    private void sendProbes(Set<String> memberIds, Set<String> unaskedIds, long term, BlockingQueue<Answer> answers) {
        for (String id : memberIds) {
            if (unaskedIds.remove(id)) {
                var unused = CompletableFuture.supplyAsync(() -> confirmsTerm(id, term), Thread::startVirtualThread)
                        .whenComplete((confirms, failure) -> answers.add(new Answer(id, failure == null && confirms)));
            }
        }
    }

    private static @Nullable Answer pollAnswer(BlockingQueue<Answer> answers) {
        try {
            return answers.poll(SLOW_ANSWER_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    /** A member without a floor may have forgotten a vote in a later term. */
    private boolean confirmsTerm(String memberId, long term) {
        return prober.probeMember(memberId)
                .filter(state -> state.hasFloor() && state.getKnownPosition().getTerm() <= term)
                .isPresent();
    }

    private static boolean isMajority(Set<String> memberIds, Collection<String> voterIds) {
        return voterIds.isEmpty()
                || voterIds.stream().filter(memberIds::contains).count() > voterIds.size() / 2;
    }
}
