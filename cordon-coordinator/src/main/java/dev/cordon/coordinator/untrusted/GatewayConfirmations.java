package dev.cordon.coordinator.untrusted;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cordon.coordinator.untrusted.GroupState.Attachment;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** What gateways without a session may still send. The sockets of a paused process go on sending what they hold. */
final class GatewayConfirmations {
    /** A gateway whose stream ends sooner after its last message has ended it, or has exited. */
    private static final long SILENCE_NANOS = 1_000_000_000L;

    /** By then a socket has sent what it held. */
    static final long DRAIN_NANOS = 600_000_000_000L;

    private final Set<String> seenIds = new HashSet<>();
    private final ListMultimap<String, Abandoned> abandonedByGateway = ArrayListMultimap.create();

    private record Abandoned(Attachment attachment, long nanos) {}

    /** A gateway opens a session only after it has reset the connections of the previous one. */
    void onSessionOpened(String gatewayId) {
        seenIds.add(gatewayId);
        abandonedByGateway.removeAll(gatewayId);
    }

    /** The gateway's session has ended without a confirmation that {@code attachment} has. */
    void onAttachmentAbandoned(Attachment attachment, long nowNanos) {
        if (nowNanos - attachment.gateway.lastMessageNanos > SILENCE_NANOS) {
            abandonedByGateway.put(attachment.gateway.gatewayId, new Abandoned(attachment, nowNanos));
        }
    }

    /** Whether the gateway has no attachment that this leader does not know as live. */
    boolean isConfirmed(String gatewayId) {
        return seenIds.contains(gatewayId) && !abandonedByGateway.containsKey(gatewayId);
    }

    /** The attachments of silent gateways whose sockets may not be empty yet. */
    Stream<Attachment> streamDrainingAttachments(long nowNanos) {
        return abandonedByGateway.values().stream()
                .filter(abandoned -> nowNanos - abandoned.nanos() < DRAIN_NANOS)
                .map(Abandoned::attachment);
    }
}
