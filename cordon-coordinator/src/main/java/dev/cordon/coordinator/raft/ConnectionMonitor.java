package dev.cordon.coordinator.raft;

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
    private int failedProbeCount;

    ConnectionMonitor(String peerId, PeerProber prober, Consumer<String> resetConnections) {
        this.peerId = peerId;
        this.prober = prober;
        this.resetConnections = resetConnections;
    }

    /** Blocks for the probe, and for the reset. */
    void checkPeer() {
        failedProbeCount = prober.probeMember(peerId).isPresent() ? 0 : failedProbeCount + 1;
        if (failedProbeCount >= FAILED_PROBES_BEFORE_RESET) {
            resetConnections.accept(peerId);
        }
    }
}
