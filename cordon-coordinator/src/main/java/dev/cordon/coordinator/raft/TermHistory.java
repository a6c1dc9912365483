package dev.cordon.coordinator.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cordon.protocol.history.HistoryMark;
import dev.cordon.protocol.history.LeaderTerm;
import dev.cordon.protocol.history.LeaderTerms;
import dev.cordon.protocol.history.SeenHistory;
import java.util.function.LongUnaryOperator;

/** The terms of one incarnation, up to the current one, against which a leader checks what a worker has seen. */
record TermHistory(LeaderTerms terms) {
    static final String SETTING = "recovery.terms";
    static final int MAXIMUM_TERM_COUNT = 256;

    /**
     * Adds a term to the value of {@link #SETTING}.
     *
     * @param lastIndexFinder maps a term to the index of the log's last entry of that or an earlier term
     */
    static TermHistory appendTerm(
            ByteString setting, String incarnationId, long term, long termId, LongUnaryOperator lastIndexFinder) {
        LeaderTerms.Builder terms = parseTerms(setting).toBuilder();
        if (!terms.getIncarnationId().equals(incarnationId)) {
            terms.clear().setIncarnationId(incarnationId);
        }
        if (terms.getTermsCount() > 0) {
            LeaderTerm.Builder previous = terms.getTermsBuilderList().getLast();
            if (previous.getTerm() == term) {
                return new TermHistory(terms.build());
            }
            previous.setLastIndex(lastIndexFinder.applyAsLong(previous.getTerm()));
        }
        if (terms.getTermsCount() >= MAXIMUM_TERM_COUNT) {
            terms.removeTerms(0);
        }
        return new TermHistory(
                terms.addTerms(LeaderTerm.newBuilder().setTerm(term).setId(termId))
                        .build());
    }

    private static LeaderTerms parseTerms(ByteString setting) {
        try {
            return LeaderTerms.parseFrom(setting);
        } catch (InvalidProtocolBufferException e) {
            // An administrator can put any value.
            return LeaderTerms.getDefaultInstance();
        }
    }

    LeaderTerm getCurrentTerm() {
        return terms.getTermsList().getLast();
    }

    HistoryMark createMark(long index) {
        return HistoryMark.newBuilder()
                .setIncarnationId(terms.getIncarnationId())
                .setTerm(getCurrentTerm().getTerm())
                .setTermId(getCurrentTerm().getId())
                .setIndex(index)
                .build();
    }

    /** Whether this history lacks a change or a recovery that {@code seen} names. Another incarnation's changes are no loss. */
    boolean lacksChanges(SeenHistory seen) {
        HistoryMark mark = seen.getMark();
        if (!mark.getIncarnationId().equals(terms.getIncarnationId())) {
            return seen.getEndedIncarnationIdsList().contains(terms.getIncarnationId());
        }
        boolean isForgotten = terms.getTermsCount() >= MAXIMUM_TERM_COUNT
                && mark.getTerm() < terms.getTerms(0).getTerm();
        return !isForgotten
                && mark.getTermId() != getCurrentTerm().getId()
                && terms.getTermsList().stream()
                        .noneMatch(term -> term.getId() == mark.getTermId() && mark.getIndex() <= term.getLastIndex());
    }
}
