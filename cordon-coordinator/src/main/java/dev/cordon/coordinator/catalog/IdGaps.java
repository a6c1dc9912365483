package dev.cordon.coordinator.catalog;

import com.google.common.hash.Hashing;
import java.time.Instant;

/** Where a recovered catalog's numbering continues, so that it repeats no number of the history that it has lost. */
final class IdGaps {
    private static final long JOB_ID_EPOCH_SECONDS =
            Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();

    /** Hadoop's task IDs hold a job's ID as an int. */
    private static final long MAX_FIRST_JOB_ID = 2_000_000_000;

    private static final long MIN_VERSION_GAP = 1L << 32;
    private static final int RANDOM_VERSION_BITS = 42;

    private IdGaps() {}

    /** A cluster starts less than one job a second. Trusted workers do not rely on that: they drop all earlier jobs. */
    static long skipJobIds(long lastJobId, long wallMillis) {
        return Math.max(lastJobId, Math.min(MAX_FIRST_JOB_ID, wallMillis / 1000 - JOB_ID_EPOCH_SECONDS));
    }

    /** The gap is random, since one backup can be restored twice. */
    static long skipVersions(long lastVersion, String incarnationId) {
        return lastVersion
                + MIN_VERSION_GAP
                + (Hashing.murmur3_128().hashUnencodedChars(incarnationId).asLong()
                        >>> (Long.SIZE - RANDOM_VERSION_BITS));
    }
}
