package dev.cordon.runtime.map;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.runtime.UnusableResultException;
import java.io.IOException;

/** Identifies how a run divided a block. Runs with equal hashes leave the same emissions to their partials. */
public final class ResidueHash {
    private ResidueHash() {}

    /** Leaves out the counters, whose order depends on the blocks that a mapper saw before. */
    public static long computeHash(ByteString residue) throws UnusableResultException {
        try {
            return Hashing.murmur3_128()
                    .hashBytes(Residues.decode(residue).toBuilder()
                            .clearCounters()
                            .build()
                            .toByteArray())
                    .asLong();
        } catch (IOException e) {
            throw new UnusableResultException("Malformed residue: " + e.getMessage());
        }
    }
}
