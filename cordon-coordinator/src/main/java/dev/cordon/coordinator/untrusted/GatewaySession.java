package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.pool.GatewayCommand;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** One stream from a gateway, and the jobs that were defined on it. */
final class GatewaySession {
    final String gatewayId;
    final Set<Long> definedJobIds = new HashSet<>();
    final GatewayHealth health = new GatewayHealth();
    final LinkRoute route = new LinkRoute(this);
    long lastMessageNanos;

    private final Consumer<GatewayCommand> commands;
    private final Runnable closeStream;

    GatewaySession(String gatewayId, Consumer<GatewayCommand> commands, Runnable closeStream) {
        this.gatewayId = gatewayId;
        this.commands = commands;
        this.closeStream = closeStream;
    }

    void send(GatewayCommand.Builder command) {
        commands.accept(command.build());
    }

    /** Why the gateway is not up, or an empty string. */
    String getRecoveryReason() {
        return route.isMissing() && health.getRecoveryReason().isEmpty()
                ? "it cannot reach an untrusted worker that another gateway reaches"
                : health.getRecoveryReason();
    }

    void close() {
        closeStream.run();
    }
}
