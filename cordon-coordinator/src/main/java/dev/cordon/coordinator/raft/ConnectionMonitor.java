package dev.cordon.coordinator.raft;

import com.google.common.base.Ticker;
import dev.cordon.protocol.catalog.CoordinatorState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Replaces Ratis's connections to one peer for as long as that peer answers no probe. They have no keepalive, so after a
 * partition they would resume only with TCP's next retransmission, whose interval doubles up to two minutes.
 */
final class ConnectionMonitor {
    /** A reset fails the requests in flight, so a peer that is only slow must not cause one. */
    static final int FAILED_PROBES_BEFORE_RESET = 3;

    private final String peerId;
    private final PeerProber prober;
    private final Consumer<String> resetConnections;
    private final Ticker ticker;
    private int failedProbeCount;
    private long firstFailureNanos;
    private volatile boolean isUnreachable;
    private volatile Duration silence = Duration.ZERO;
    private volatile CoordinatorState lastState = CoordinatorState.getDefaultInstance();

    ConnectionMonitor(String peerId, PeerProber prober, Consumer<String> resetConnections, Ticker ticker) {
        this.ticker = ticker;
        this.peerId = peerId;
        this.prober = prober;
        this.resetConnections = resetConnections;
    }

    /** Blocks for the probe, and for the reset. */
    void checkPeer() {
        Optional<CoordinatorState> state = prober.probeMember(peerId);
        lastState = state.orElse(CoordinatorState.getDefaultInstance());
        failedProbeCount = state.isPresent() ? 0 : failedProbeCount + 1;
        if (failedProbeCount == 1) {
            firstFailureNanos = ticker.read();
        }
        isUnreachable = failedProbeCount >= FAILED_PROBES_BEFORE_RESET;
        silence = Duration.ofNanos(isUnreachable ? ticker.read() - firstFailureNanos : 0);
        if (isUnreachable) {
            resetConnections.accept(peerId);
        }
    }

    String getPeerId() {
        return peerId;
    }

    /** The time for which every probe has failed. */
    Duration getSilence() {
        return silence;
    }

    boolean isUnreachable() {
        return isUnreachable;
    }

    boolean hasAnswered() {
        return lastState.hasOwnPosition();
    }

    /** The answer to the latest probe, or the default instance. */
    CoordinatorState getLastState() {
        return lastState;
    }
}
