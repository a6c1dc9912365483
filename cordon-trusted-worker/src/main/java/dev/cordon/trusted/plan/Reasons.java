package dev.cordon.trusted.plan;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.protocol.job.PlacementReason;
import java.util.Optional;
import org.objectweb.asm.tree.AbstractInsnNode;

/** Builds placement reasons. None may quote a constant or a setting's value, which may be a labeled value. */
final class Reasons {
    private Reasons() {}

    static Optional<PlacementReason> create(String message, String suggestion) {
        return createAt(PlacementReason.getDefaultInstance(), message, suggestion);
    }

    static PlacementReason locate(MemberUse use) {
        return locate(use.method(), use.instruction());
    }

    static PlacementReason locate(JobMethod method, AbstractInsnNode instruction) {
        return PlacementReason.newBuilder()
                .setClassName(method.owner().replace('/', '.'))
                .setMethodName(method.node().name)
                .setLine(MemberUse.getLine(instruction))
                .build();
    }

    static Optional<PlacementReason> createAt(PlacementReason position, String message, String suggestion) {
        return Optional.of(position.toBuilder()
                .setMessage(message)
                .setSuggestion(suggestion)
                .build());
    }
}
