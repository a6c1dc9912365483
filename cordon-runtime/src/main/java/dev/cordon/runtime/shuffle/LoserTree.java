package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.hadoop.entry.KeyOrder;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Finds the run whose record is first, for naturally ordered keys of at most 15 bytes. Each node holds a record's key and
 * position as three numbers of 63 bits, so that each level of the tournament is a subtraction without a branch.
 */
final class LoserTree {
    private static final int MAX_KEY_BYTES = 15;
    private static final int LENGTH_BITS = 6;
    private static final int SIGN_SHIFT = Long.SIZE - 1;
    /** The key of a run that has ended. No real key has so great a length. */
    private static final long END = Long.MAX_VALUE;

    /** The offsets of a node's fields: the key, padded with zeros and followed by its length; the position; the run's index. */
    private static final int HIGH = 0;

    private static final int LOW = 1;
    private static final int POSITION = 2;
    private static final int RUN = 3;
    private static final int NODE_LENGTH = 4;

    private final RunReader[] readers;
    /** Node 0 is the winner, and node {@code n} the loser between {@code 2n} and {@code 2n + 1}. The leaves are not stored. */
    private final long[] nodes;

    private boolean repeatsKey;

    /** There is at least one of {@code readers}, and each is at a record that {@link #acceptsKey}. */
    LoserTree(RunReader[] readers, BiPredicate<RunReader, RunReader> precedes) {
        this.readers = readers;
        nodes = new long[NODE_LENGTH * readers.length];
        loadRecord(0, playSubtree(1, precedes));
    }

    static boolean acceptsKey(RunReader reader) {
        return reader.key.length <= MAX_KEY_BYTES;
    }

    RunReader getWinner() {
        return readers[(int) nodes[RUN]];
    }

    /** Whether the winner has the key of the winner before it. */
    boolean repeatsKey() {
        return repeatsKey;
    }

    /** Follows the winner's move to its next record, or to its end. Returns false once all runs have ended. */
    boolean replaceWinner(boolean hasRecord) {
        long previousHigh = nodes[HIGH];
        long previousLow = nodes[LOW];
        if (hasRecord) {
            loadRecord(0, (int) nodes[RUN]);
        } else {
            nodes[HIGH] = END;
            nodes[LOW] = END;
        }
        playWinner();
        repeatsKey = nodes[HIGH] == previousHigh && nodes[LOW] == previousLow;
        return nodes[LOW] != END;
    }

    /** The runs that have not ended. */
    RunReader[] listReaders() {
        return IntStream.range(0, readers.length)
                .filter(node -> nodes[NODE_LENGTH * node + LOW] != END)
                .mapToObj(node -> readers[(int) nodes[NODE_LENGTH * node + RUN]])
                .toArray(RunReader[]::new);
    }

    /** Returns the run that wins below {@code node}. */
    private int playSubtree(int node, BiPredicate<RunReader, RunReader> precedes) {
        if (node >= readers.length) {
            return node - readers.length;
        }
        int left = playSubtree(2 * node, precedes);
        int right = playSubtree(2 * node + 1, precedes);
        boolean isRightFirst = precedes.test(readers[right], readers[left]);
        loadRecord(node, isRightFirst ? left : right);
        return isRightFirst ? right : left;
    }

    private void loadRecord(int node, int run) {
        int offset = NODE_LENGTH * node;
        RunReader reader = readers[run];
        KeyOrder.SortKey key = reader.getSortKey();
        nodes[offset + HIGH] = key.getFirstWord() >>> 1;
        nodes[offset + LOW] = (key.getFirstWord() & 1) << (SIGN_SHIFT - 1)
                | key.getSecondWord() >>> Byte.SIZE << LENGTH_BITS
                | reader.key.length;
        nodes[offset + POSITION] = reader.position;
        nodes[offset + RUN] = run;
    }

    /** Plays the record in node 0 from its leaf to the root. */
    private void playWinner() {
        long high = nodes[HIGH];
        long low = nodes[LOW];
        long position = nodes[POSITION];
        long run = nodes[RUN];
        for (int node = ((int) run + readers.length) >>> 1; node > 0; node >>>= 1) {
            int offset = NODE_LENGTH * node;
            // Each borrow is 0 or -1, and the last says whether the node's record precedes the candidate.
            long borrow = (nodes[offset + POSITION] - position) >> SIGN_SHIFT;
            borrow = (nodes[offset + LOW] - low + borrow) >> SIGN_SHIFT;
            borrow = (nodes[offset + HIGH] - high + borrow) >> SIGN_SHIFT;
            high = swapIfMasked(offset + HIGH, high, borrow);
            low = swapIfMasked(offset + LOW, low, borrow);
            position = swapIfMasked(offset + POSITION, position, borrow);
            run = swapIfMasked(offset + RUN, run, borrow);
        }
        nodes[HIGH] = high;
        nodes[LOW] = low;
        nodes[POSITION] = position;
        nodes[RUN] = run;
    }

    private long swapIfMasked(int index, long value, long mask) {
        long difference = (nodes[index] ^ value) & mask;
        nodes[index] ^= difference;
        return value ^ difference;
    }
}
