package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.transport.Incarnation;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogHistoryTest {
    private final Catalog catalog = new Catalog();
    private final CatalogHistory history = new CatalogHistory(new Incarnation(false));

    @BeforeEach
    void initializeCatalog() {
        applyRecord(LogRecord.newBuilder().setInitializeCatalogId("first"));
    }

    /** The peer may fail before it sends a probe of its own. */
    @Test
    void recoveryInAnAnswerIsPendingUntilItIsRecorded() {
        PeerProber prober = history.exchangeRecoveryIds((_, _) -> Optional.of(
                CoordinatorState.newBuilder().addPendingRecoveryIds("second").build()));
        prober.probeMember("peer");
        assertThat(history.listPendingRecoveryIds()).containsExactly("second");

        applyRecord(LogRecord.newBuilder().setBeginIncarnationId("second"));
        prober.probeMember("peer");
        assertThat(history.listPendingRecoveryIds()).isEmpty();
    }

    @Test
    void noCallIsAdmittedWhileARecoveryIsPending() {
        assertThat(history.checkCaller("first", false).isOk()).isTrue();
        history.addRecoveryIds(List.of("second"));
        assertThat(history.checkCaller("first", false).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(history.checkCaller("first", true).getCode()).isEqualTo(Status.Code.UNAVAILABLE);

        applyRecord(LogRecord.newBuilder().setBeginIncarnationId("second"));
        assertThat(history.checkCaller("first", true).getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
        assertThat(history.checkCaller("second", true).isOk()).isTrue();
    }

    private void applyRecord(LogRecord.Builder record) {
        catalog.applyRecord(record.setTimeMillis(1).build());
        history.readCatalog(catalog);
    }
}
