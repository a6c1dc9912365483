package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.text.NormalizedText;
import java.util.Arrays;

/**
 * A direct-mapped cache of the token starts at which one dictionary has no short value. A key holds all that the first
 * probes from a token depend on, so a hit is exact. The table stays in the processor's cache whatever the dictionary's size.
 *
 * <pre>
 * bits 47-0   the next six bytes, with zeros after the text
 * bits 53-49  whether a token ends after 1 to 5 of them
 * bits 55-54  whether one ends after 6 and after 7 bytes, as far as an s there may end the plural of a short value
 * bits 57-56  the scope, which is never 0
 * bit  63     not of the key: whether the six bytes have a marker
 * </pre>
 */
public final class AbsentPrefixes {
    private static final int SLOT_BITS = 16;
    private static final int PREFIX_BITS = Byte.SIZE * NormalizedText.DISTINCTIVE_LENGTH;
    private static final int SHORT_END_BITS = 0b111110;
    private static final int SCOPE_SHIFT = 56;

    private final long[] slots = new long[1 << SLOT_BITS];

    /** By token. */
    private long[] keys = new long[64];

    private long[] entries = new long[keys.length];
    private int[] unknownTokens = new int[keys.length];
    private int unknownCount;

    public void clear() {
        Arrays.fill(slots, 0);
    }

    /** Adds the tokens of {@code text} that are not cached. No branch depends on a token, and no load of a slot on another. */
    void listUnknownTokens(NormalizedText text, boolean isPublic, MarkedTokens unknown) {
        int tokenCount = text.getTokenCount();
        if (keys.length < tokenCount) {
            keys = new long[tokenCount * 3 / 2];
            entries = new long[keys.length];
            unknownTokens = new int[keys.length];
        }
        computeKeys(text, (isPublic ? 1L : 2L) << SCOPE_SHIFT);
        for (int token = 0; token < tokenCount; token++) {
            entries[token] = slots[getSlot(keys[token])];
        }
        int count = 0;
        for (int token = 0; token < tokenCount; token++) {
            unknownTokens[count] = token;
            count += (int) (-((entries[token] & Long.MAX_VALUE) ^ keys[token]) >>> 63);
        }
        unknownCount = count;
        for (int index = 0; index < count; index++) {
            unknown.addToken(unknownTokens[index], 1);
        }
    }

    private void computeKeys(NormalizedText text, long scopeBits) {
        int ends = 0;
        int end = text.getLength();
        for (int token = text.getTokenCount() - 1; token >= 0; token--) {
            int start = text.getTokenStart(token);
            ends = (ends | 1) << Math.min(end - start, Long.BYTES);
            end = start;
            long window = text.getWindow(start);
            int endMask = SHORT_END_BITS | matchS(window, 5) << 6 | matchS(window, 6) * 0b11 << 6;
            keys[token] = (window & ((1L << PREFIX_BITS) - 1)) | (long) (ends & endMask) << PREFIX_BITS | scopeBits;
        }
    }

    /** Returns 1 if the byte at {@code index} is an s, and otherwise 0. */
    private static int matchS(long window, int index) {
        return ((((int) (window >>> (Byte.SIZE * index)) & 0xFF) ^ 's') - 1) >>> 31;
    }

    /**
     * Caches the unknown tokens that have none of {@code values}, and adds the cached tokens with a marker to {@code marked}.
     *
     * @param values the probes of the unknown tokens that the dictionary's filter has passed
     * @param marked the unknown tokens whose markers it has passed
     */
    void mergeTokens(NormalizedText text, Probes values, MarkedTokens marked) {
        for (int index = 0, value = 0, marker = 0; index < unknownCount; index++) {
            int token = unknownTokens[index];
            boolean isMarked = marker < marked.getCount() && marked.getToken(marker) == token;
            marker += isMarked ? 1 : 0;
            entries[token] = keys[token] | (isMarked ? Long.MIN_VALUE : 0);
            int firstValue = value;
            while (value < values.getSize() && values.getFirstToken(value) == token) {
                value++;
            }
            if (value == firstValue) {
                slots[getSlot(keys[token])] = entries[token];
            }
        }
        marked.clear(text);
        for (int token = 0; token < text.getTokenCount(); token++) {
            marked.addToken(token, (int) (entries[token] >>> 63));
        }
    }

    private static int getSlot(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
