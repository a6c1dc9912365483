package dev.cordon.coordinator.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The terms in which this member no longer answers a peer. A peer that did not report to a restarted member may still
 * count that member's forgotten vote or acknowledgement, in any term that it has reached. So it is <b>fenced</b>: it gets
 * no answer until its term is known, and then only in later terms. Thread-safe.
 */
final class TermFences {
    static final long UNKNOWN_TERM = Long.MAX_VALUE;

    /** Compared by identity, so that a term which was read before a new fence cannot replace it. */
    private static final class Fence {
        final long term;

        Fence(long term) {
            this.term = term;
        }
    }

    private final Map<String, Fence> fences = new HashMap<>();

    /** Refuses {@code memberId} up to {@code term}, which may be {@link #UNKNOWN_TERM}. */
    synchronized void addFence(String memberId, long term) {
        Fence current = fences.get(memberId);
        fences.put(memberId, new Fence(current == null ? term : Math.max(current.term, term)));
    }

    synchronized boolean allowsTerm(String memberId, long term) {
        Fence fence = fences.get(memberId);
        return fence == null || term > fence.term;
    }

    synchronized Map<String, Long> getTerms() {
        Map<String, Long> terms = new HashMap<>();
        fences.forEach((memberId, fence) -> terms.put(memberId, fence.term));
        return terms;
    }

    /** Replaces each unknown term with the one that {@code termReader} gets from that member, which may block. */
    void resolveTerms(Function<String, OptionalLong> termReader) {
        Map<String, Fence> snapshot;
        synchronized (this) {
            snapshot = Map.copyOf(fences);
        }
        snapshot.forEach((memberId, fence) -> {
            if (fence.term == UNKNOWN_TERM) {
                termReader.apply(memberId).ifPresent(term -> replaceFence(memberId, fence, term));
            }
        });
    }

    private synchronized void replaceFence(String memberId, Fence expected, long term) {
        fences.replace(memberId, expected, new Fence(term));
    }
}
