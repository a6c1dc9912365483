package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.text.NormalizedText;
import java.util.Arrays;

/**
 * A direct-mapped cache of the token starts at which one dictionary has no value and no marker. A key holds all that the first
 * probes from a token depend on, so a hit is exact. The table stays in the processor's cache whatever the dictionary's size.
 *
 * <pre>
 * bits 47-0   the next six bytes, with zeros after the text
 * bits 53-49  whether a token ends after 1 to 5 of them
 * bits 55-54  whether one ends with an s after 6 or 7 bytes, so that its singular is short
 * bits 57-56  the scope, which is never 0
 * </pre>
 */
public final class AbsentPrefixes {
    private static final int SLOT_BITS = 16;
    private static final int PREFIX_BITS = Byte.SIZE * NormalizedText.DISTINCTIVE_LENGTH;
    private static final int SHORT_END_BITS = 0b111110;
    private static final int SCOPE_SHIFT = 56;

    private final long[] slots = new long[1 << SLOT_BITS];

    /** The tokens that {@link #findUnknownTokens} has selected. */
    private int[] tokens = new int[64];

    private long[] keys = new long[tokens.length];
    private long[] cachedKeys = new long[tokens.length];
    private int count;

    public void clear() {
        Arrays.fill(slots, 0);
    }

    /**
     * Selects the tokens of {@code text} that are not cached, and returns their number. No branch depends on a token, and no
     * load of a slot on another.
     */
    int findUnknownTokens(NormalizedText text, boolean isPublic) {
        int tokenCount = text.getTokenCount();
        if (tokens.length < tokenCount) {
            tokens = new int[tokenCount * 3 / 2];
            keys = new long[tokens.length];
            cachedKeys = new long[tokens.length];
        }
        computeKeys(text, (isPublic ? 1L : 2L) << SCOPE_SHIFT);
        for (int token = 0; token < tokenCount; token++) {
            cachedKeys[token] = slots[getSlot(keys[token])];
        }
        int unknownCount = 0;
        for (int token = 0; token < tokenCount; token++) {
            long difference = cachedKeys[token] ^ keys[token];
            tokens[unknownCount] = token;
            unknownCount += (int) ((difference | -difference) >>> 63);
        }
        count = unknownCount;
        return unknownCount;
    }

    private void computeKeys(NormalizedText text, long scopeBits) {
        int ends = 0;
        int end = text.getLength();
        for (int token = text.getTokenCount() - 1; token >= 0; token--) {
            int start = text.getTokenStart(token);
            ends = (ends | 1) << Math.min(end - start, Long.BYTES);
            end = start;
            long window = text.getWindow(start);
            int endMask = SHORT_END_BITS | matchS(window, 5) << 6 | matchS(window, 6) << 7;
            keys[token] = (window & ((1L << PREFIX_BITS) - 1)) | (long) (ends & endMask) << PREFIX_BITS | scopeBits;
        }
    }

    /** Returns 1 if the byte at {@code index} is an s, and otherwise 0. */
    private static int matchS(long window, int index) {
        return ((((int) (window >>> (Byte.SIZE * index)) & 0xFF) ^ 's') - 1) >>> 31;
    }

    /** The selected tokens, ascending by {@code index}. */
    int getToken(int index) {
        return tokens[index];
    }

    /** Caches the selected tokens, except those with a probe that the dictionary's filter has passed. */
    void addTokens(Probes values, Probes markers) {
        for (int index = 0, value = 0, marker = 0; index < count; index++) {
            int token = getToken(index);
            int passedCount = value + marker;
            while (value < values.getSize() && values.getFirstToken(value) == token) {
                value++;
            }
            if (marker < markers.getSize() && markers.getFirstToken(marker) == token) {
                marker++;
            }
            if (value + marker == passedCount) {
                long key = keys[token];
                slots[getSlot(key)] = key;
            }
        }
    }

    private static int getSlot(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
