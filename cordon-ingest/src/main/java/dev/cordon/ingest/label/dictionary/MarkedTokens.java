package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.NormalizedText;
import java.util.Arrays;

/**
 * The tokens of a text, ascending, at which the prefix of a value may start. Labeled notes mark the first words of most sentences,
 * so most tokens of another note stay for two or three prefixes. No branch of their probes depends on a word's length.
 */
final class MarkedTokens {
    /** For fewer tokens, {@link #findCandidates} would cost more than it saves. */
    private static final int MIN_FILTERED_COUNT = 8;

    /** The lengths below twice this fit a mask. */
    private static final int MAX_FILTERED_PREFIX = 24;

    /** A mask's bit for the length 0. The singular of a plural is up to this much shorter. */
    private static final int ZERO_BIT = 2;

    private static final int UNROLLED_PROBE_COUNT = 4;

    private int[] tokens = new int[64];
    private int count;
    private int[] candidates = tokens;
    private int[] filteredTokens = new int[tokens.length];

    /** By token: a bit for each length at which a value from there may end. */
    private long[] lengthMasks = new long[tokens.length];

    private boolean hasLengthMasks;

    /** A token in the upper half and a length in the lower. */
    private long[] probes = new long[tokens.length];

    private long[] keys = new long[tokens.length];
    private long[] filterWords = new long[tokens.length];

    /** Empties the list, for the tokens of {@code text}. */
    void clear(NormalizedText text) {
        if (tokens.length <= text.getTokenCount()) {
            tokens = new int[text.getTokenCount() * 3 / 2];
            filteredTokens = new int[tokens.length];
            lengthMasks = new long[tokens.length];
            reserveProbes(tokens.length);
        }
        count = 0;
        hasLengthMasks = false;
    }

    /** @param increment 1 to add {@code token}, or 0 */
    void addToken(int token, int increment) {
        tokens[count] = token;
        count += increment;
    }

    int getCount() {
        return count;
    }

    int getToken(int index) {
        return tokens[index];
    }

    /** Removes the tokens whose next {@code prefix} bytes have no marker in the dictionary's filter. */
    void retainMarked(NormalizedText text, Dictionary dictionary, int prefix) {
        while (count > 0 && text.getLength(tokens[count - 1], text.getTokenCount()) < prefix) {
            count--;
        }
        if (count == 0) {
            return;
        }
        for (int index = 0; index < count; index++) {
            keys[index] = text.computeMarkerKey(text.getTokenStart(tokens[index]), prefix);
        }
        dictionary.readFilterWords(keys, count, filterWords);
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            tokens[keptCount] = tokens[index];
            keptCount += Long.numberOfTrailingZeros(Entries.getFilterMask(keys[index]) & ~filterWords[index]) >> 6;
        }
        count = keptCount;
    }

    /**
     * Selects at least the tokens that may start a value, or its plural, of {@code prefix} bytes or more and of fewer than twice as
     * many. Returns their number.
     */
    int findCandidates(NormalizedText text, Dictionary dictionary, int prefix) {
        if (count < MIN_FILTERED_COUNT || prefix > MAX_FILTERED_PREFIX) {
            candidates = tokens;
            return count;
        }
        if (!hasLengthMasks) {
            computeLengthMasks(text);
        }
        int probeCount = listProbes(prefix);
        for (int index = 0; index < probeCount; index++) {
            int start = text.getTokenStart((int) (probes[index] >>> Integer.SIZE));
            keys[index] = text.computeKey(start, (int) probes[index], prefix);
        }
        dictionary.readFilterWords(keys, probeCount, filterWords);
        candidates = filteredTokens;
        int candidateCount = 0;
        for (int index = 0; index < probeCount; index++) {
            if ((Entries.getFilterMask(keys[index]) & ~filterWords[index]) == 0) {
                int token = (int) (probes[index] >>> Integer.SIZE);
                if (candidateCount == 0 || candidates[candidateCount - 1] != token) {
                    candidates[candidateCount++] = token;
                }
            }
        }
        return candidateCount;
    }

    /** Those of the last {@link #findCandidates}, ascending by {@code index}. */
    int getCandidate(int index) {
        return candidates[index];
    }

    private void computeLengthMasks(NormalizedText text) {
        long mask = 0;
        int end = text.getLength();
        for (int token = text.getTokenCount() - 1; token >= 0; token--) {
            int start = text.getTokenStart(token);
            int ending = text.getBigram(Math.max(0, end - 2));
            int endsWithS = (((ending >>> Byte.SIZE) ^ 's') - 1) >>> 31;
            int endsWithEs = ((ending ^ ('e' | 's' << Byte.SIZE)) - 1) >>> 31;
            mask = (mask | 1 << ZERO_BIT | endsWithS << 1 | endsWithEs) << Math.min(end - start, Long.SIZE - 1);
            lengthMasks[token] = mask;
            end = start;
        }
        hasLengthMasks = true;
    }

    private int listProbes(int prefix) {
        long range = (1L << 2 * prefix) - (1L << prefix);
        int probeCount = 0;
        for (int index = 0; index < count; index++) {
            reserveProbes(probeCount + MAX_FILTERED_PREFIX);
            long token = (long) tokens[index] << Integer.SIZE;
            long lengths = lengthMasks[tokens[index]] >>> ZERO_BIT & range;
            int position = probeCount;
            probeCount += Long.bitCount(lengths);
            do {
                for (int step = 0; step < UNROLLED_PROBE_COUNT; step++, lengths &= lengths - 1) {
                    probes[position + step] = token | Long.numberOfTrailingZeros(lengths);
                }
                position += UNROLLED_PROBE_COUNT;
            } while (lengths != 0);
        }
        return probeCount;
    }

    private void reserveProbes(int capacity) {
        if (probes.length < capacity) {
            probes = Arrays.copyOf(probes, 2 * capacity);
            keys = new long[probes.length];
            filterWords = new long[probes.length];
        }
    }
}
