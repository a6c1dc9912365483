package dev.cordon.bench.data;

/** A pseudo-random bijection of [0, size): a four-round Feistel network with cycle walking. */
record Permutation(long size, long seed) {
    long apply(long index) {
        int halfBits = (Long.SIZE - Long.numberOfLeadingZeros(size) + 1) / 2;
        long mask = (1L << halfBits) - 1;
        long result = index;
        do {
            long left = result >>> halfBits;
            long right = result & mask;
            for (int round = 0; round < 4; round++) {
                long mixed = left ^ (hash(seed, right * 4 + round) & mask);
                left = right;
                right = mixed;
            }
            result = left << halfBits | right;
        } while (result >= size);
        return result;
    }

    /** Hashes two numbers with the SplitMix64 finalizer. */
    static long hash(long seed, long value) {
        return mix(mix(seed + 0x9e3779b97f4a7c15L) + value * 0x9e3779b97f4a7c15L);
    }

    private static long mix(long value) {
        long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
