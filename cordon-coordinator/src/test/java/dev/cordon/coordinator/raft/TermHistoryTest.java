package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.history.HistoryMark;
import dev.cordon.protocol.history.SeenHistory;
import org.junit.jupiter.api.Test;

class TermHistoryTest {
    private final TermHistory first = TermHistory.appendTerm(ByteString.EMPTY, "first", 1, 101, _ -> 0);

    @Test
    void markAfterTheLastEntryOfItsTermShowsALoss() {
        TermHistory second = appendTerm(first, 2, 102, 20);
        assertThat(lacksMark(second, first.createMark(20))).isFalse();
        assertThat(lacksMark(second, first.createMark(21))).isTrue();
        assertThat(lacksMark(second, second.createMark(30))).isFalse();
    }

    @Test
    void lostTermIsRecognizedAfterItsNumberAndIndicesAreUsedAgain() {
        HistoryMark lostMark = appendTerm(first, 2, 102, 20).createMark(25);
        TermHistory repeated = appendTerm(first, 2, 202, 20);
        assertThat(lacksMark(repeated, lostMark)).isTrue();
        assertThat(lacksMark(appendTerm(repeated, 3, 203, 1000), lostMark)).isTrue();
    }

    @Test
    void repeatedRecordKeepsTheTermsId() {
        assertThat(appendTerm(first, 1, 999, 20)).isEqualTo(first);
    }

    @Test
    void markOfAnotherIncarnationShowsALossOnlyIfItFollowedThisOne() {
        TermHistory restored = TermHistory.appendTerm(first.terms().toByteString(), "restored", 1, 301, _ -> 1);
        assertThat(lacksMark(restored, first.createMark(50))).isFalse();
        assertThat(first.lacksChanges(SeenHistory.newBuilder()
                        .setMark(restored.createMark(2))
                        .addEndedIncarnationIds("first")
                        .build()))
                .isTrue();
    }

    @Test
    void markFromBeforeTheRetainedTermsShowsNoLoss() {
        TermHistory history = first;
        for (int term = 2; term <= TermHistory.MAXIMUM_TERM_COUNT + 1; term++) {
            history = appendTerm(history, term, 100 + term, 10L * term);
        }
        assertThat(history.terms().getTermsCount()).isEqualTo(TermHistory.MAXIMUM_TERM_COUNT);
        assertThat(lacksMark(history, first.createMark(5))).isFalse();
    }

    private static TermHistory appendTerm(TermHistory history, long term, long termId, long previousLastIndex) {
        return TermHistory.appendTerm(history.terms().toByteString(), "first", term, termId, _ -> previousLastIndex);
    }

    private static boolean lacksMark(TermHistory history, HistoryMark mark) {
        return history.lacksChanges(SeenHistory.newBuilder().setMark(mark).build());
    }
}
