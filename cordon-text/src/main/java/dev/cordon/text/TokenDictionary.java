package dev.cordon.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One string for each distinct token of a block, so that a token is allocated and hashed once. A short ASCII token is
 * found by three words of its bytes, with no branch on its length.
 */
final class TokenDictionary {
    static final int EMPTY_CODE = 0;
    static final int MAX_PACKED_LENGTH = 23;

    private static final int WORD_COUNT = 3;
    private static final int INITIAL_CAPACITY = 1024;
    private static final int SLOTS_PER_CODE = 4;
    private static final int TOKEN_BYTES = 160;
    /** At index {@code 3 * length + word}: the bytes of that word which belong to a token of that length. */
    private static final long[] WORD_MASKS = new long[(MAX_PACKED_LENGTH + 1) * WORD_COUNT];
    /** Random, so that no input can be written to collide. */
    private static final long[] MULTIPLIERS = ThreadLocalRandom.current()
            .longs(WORD_COUNT)
            .map(value -> value | 1)
            .toArray();

    static {
        for (int index = 0; index < WORD_MASKS.length; index++) {
            int byteCount = Math.clamp(index / WORD_COUNT - index % WORD_COUNT * Long.BYTES, 0, Long.BYTES);
            WORD_MASKS[index] = byteCount == Long.BYTES ? -1 : (1L << 8 * byteCount) - 1;
        }
    }

    private final BlockCache cache;
    /** The first tokens, by code. Once it is unusable, equal tokens may get several codes. */
    private final StringTable codes = new StringTable();

    private String[] tokens = new String[INITIAL_CAPACITY];
    private @Nullable String[] internedTokens = new String[INITIAL_CAPACITY];
    /** Each packed token's bytes, with its length in the last byte; zero for any other token. */
    private long[] words = new long[INITIAL_CAPACITY * WORD_COUNT];
    /** Open addressing over the codes of packed tokens. A free slot holds {@link #EMPTY_CODE}. */
    private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_CODE];

    private int size = 1;
    /** Written so that the compiler keeps the loads of {@link #prefetchEntries}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    TokenDictionary(BlockCache cache) {
        this.cache = cache;
        tokens[EMPTY_CODE] = "";
        codes.add("");
    }

    int getSize() {
        return size;
    }

    /** Indexed by code. Existing entries never change. */
    String[] getTokens() {
        return tokens;
    }

    int encodeToken(String token) {
        int code = codes.findIndex(token);
        // The copy is never a literal, so == on it is known to be in doubt.
        return code >= 0 ? code : addToken(new String(token));
    }

    /** Whether job code cannot tell {@code token} from the entry {@code code} by comparing it with a literal. */
    @SuppressWarnings("ReferenceEquality")
    boolean mayReplace(String token, int code) {
        if (internedTokens[code] == null) {
            internedTokens[code] = new String(token).intern();
        }
        return (token == internedTokens[code]) == (code == EMPTY_CODE);
    }

    /** Encodes the Latin-1 token at {@code offset}. {@code bytes} must extend 24 bytes past {@code offset}. */
    int encodeToken(byte[] bytes, int offset, int length) {
        if (length > MAX_PACKED_LENGTH) {
            return encodeToken(new String(bytes, offset, length, ISO_8859_1));
        }
        long first = readTokenWord(bytes, offset, length, 0);
        long second = readTokenWord(bytes, offset, length, 1);
        long third = readTokenWord(bytes, offset, length, 2);
        int mask = slots.length - 1;
        for (int slot = hashWords(first, second, third) & mask; ; slot = (slot + 1) & mask) {
            int code = slots[slot];
            int index = code * WORD_COUNT;
            if (((words[index] ^ first) | (words[index + 1] ^ second) | (words[index + 2] ^ third)) == 0) {
                return code;
            }
            if (code == EMPTY_CODE) {
                return addPackedToken(new String(bytes, offset, length, ISO_8859_1), first, second, third);
            }
        }
    }

    /** Loads the entries of the tokens that end at {@code ends}, in short loops whose cache misses overlap. */
    void prefetchEntries(byte[] bytes, int[] ends, int endCount) {
        int[] candidates = new int[endCount];
        for (int index = 0, start = 0; index < endCount; start = ends[index++] + 1) {
            int length = Math.min(ends[index] - start, MAX_PACKED_LENGTH);
            candidates[index] = hashWords(
                    readTokenWord(bytes, start, length, 0),
                    readTokenWord(bytes, start, length, 1),
                    readTokenWord(bytes, start, length, 2));
        }
        for (int index = 0; index < endCount; index++) {
            candidates[index] = slots[candidates[index] & (slots.length - 1)];
        }
        long sum = 0;
        for (int code : candidates) {
            sum += words[code * WORD_COUNT] + words[code * WORD_COUNT + 2];
        }
        prefetchedSum = sum;
    }

    private static long readTokenWord(byte[] bytes, int offset, int length, int wordIndex) {
        long word = AsciiBuffer.readWord(bytes, offset + wordIndex * Long.BYTES)
                & WORD_MASKS[length * WORD_COUNT + wordIndex];
        return wordIndex == WORD_COUNT - 1 ? word | (long) length << 56 : word;
    }

    private int addPackedToken(String token, long first, long second, long third) {
        int code = encodeToken(token);
        words[code * WORD_COUNT] = first;
        words[code * WORD_COUNT + 1] = second;
        words[code * WORD_COUNT + 2] = third;
        insertSlot(code);
        return code;
    }

    private int addToken(String token) {
        if (size == tokens.length) {
            tokens = Arrays.copyOf(tokens, 2 * size);
            internedTokens = Arrays.copyOf(internedTokens, 2 * size);
            words = Arrays.copyOf(words, 2 * words.length);
            slots = new int[2 * slots.length];
            for (int code = 1; code < size; code++) {
                if (words[code * WORD_COUNT + 2] != 0) {
                    insertSlot(code);
                }
            }
        }
        cache.chargeBytes(TOKEN_BYTES + token.length());
        tokens[size] = token;
        if (codes.isUsable()) {
            codes.add(token);
        }
        return size++;
    }

    private void insertSlot(int code) {
        int index = code * WORD_COUNT;
        int mask = slots.length - 1;
        int slot = hashWords(words[index], words[index + 1], words[index + 2]) & mask;
        while (slots[slot] != EMPTY_CODE) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = code;
    }

    private static int hashWords(long first, long second, long third) {
        long sum = first * MULTIPLIERS[0] + second * MULTIPLIERS[1] + third * MULTIPLIERS[2];
        return (int) ((sum ^ sum >>> 32) * 0x9e3779b97f4a7c15L >>> 32);
    }
}
