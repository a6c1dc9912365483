package dev.cordon.untrusted.leader;

import com.google.common.hash.Hashing;

/** Chooses a block's owners by rendezvous hashing, so that every leader, also of another group, picks the same ones. */
final class ReplicaOwners {
    private static final int REPLICA_COUNT = 2;

    private ReplicaOwners() {}

    /** Returns the set of owners among the members in {@code candidates}. */
    static long chooseOwners(String blockId, long candidates) {
        long blockHash =
                Hashing.farmHashFingerprint64().hashUnencodedChars(blockId).asLong();
        long owners = 0;
        for (int i = 0; i < REPLICA_COUNT; i++) {
            long best = 0;
            long bestScore = Long.MIN_VALUE;
            for (long rest = candidates & ~owners; rest != 0; rest &= rest - 1) {
                int member = Long.numberOfTrailingZeros(rest);
                long score = computeScore(blockHash, member);
                if (score >= bestScore) {
                    best = MemberSets.of(member);
                    bestScore = score;
                }
            }
            owners |= best;
        }
        return owners;
    }

    private static long computeScore(long blockHash, int member) {
        long multiplier = 0x9E3779B97F4A7C15L;
        long score = blockHash + member * multiplier;
        score = (score ^ score >>> 32) * multiplier;
        return (score ^ score >>> 29) * multiplier;
    }
}
