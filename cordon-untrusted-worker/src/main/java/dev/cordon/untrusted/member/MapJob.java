package dev.cordon.untrusted.member;

import dev.cordon.format.BlockView;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.runtime.combine.HeldPartials;
import org.jspecify.annotations.Nullable;

/** A job's loaded map stage. Thread-safe. */
public interface MapJob {
    SanitizedMapResult mapBlock(BlockView block, int sliceIndex);

    /** Returns null when the job's partials cannot be merged. Loads the job's code. */
    default @Nullable HeldPartials findHeldPartials() {
        return null;
    }

    /** Makes running and later calls of {@link #mapBlock} fail. */
    void cancel();
}
