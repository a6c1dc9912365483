package dev.cordon.ingest.label;

import dev.cordon.ingest.table.RecordParser;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.LongConsumer;

/**
 * A reusable buffer for a field as matching sees it: its tokens (runs of letters or of digits), without case or
 * accents, joined with nothing between them. A text contains a value when the value equals consecutive whole tokens.
 *
 * <p>A value's dictionary entries are its hash, and a marker for each of its prefixes of 6, 12, 24, ... bytes. A search
 * extends a match only while it finds markers, so most tokens cost one probe. A hash collision can only withhold more.
 * Entries are stored, so a change to this class needs a new version of {@link DictionarySegment}.
 */
final class NormalizedText {
    static final int MIN_LENGTH = 3;
    private static final int DISTINCTIVE_LENGTH = 6;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MARKER = 1 << 30;
    private static final int CODE_ONLY = 1 << 29;
    /** A bit that every ASCII letter has and no digit has, in each byte of a value too short for a marker. */
    private static final long SHORT_VALUE_LETTER_BITS = 0x40_40_40_40_40L;

    private static final int LETTER = 1;
    private static final int DIGIT = 2;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    /** The low bits of an entry: bit 0 makes it nonzero, and this one says that it covers at most 6 bytes. */
    private static final long SHORT_ENTRY_BIT = 2;

    /** Has a spare word after the text, so that a hash may read whole words. */
    private byte[] bytes = new byte[64];
    /** Token {@code i} is {@code bytes[starts[i], starts[i + 1])}. */
    private int[] starts = new int[64];

    private int[] markedTokens = new int[64];
    private int length;
    private int tokenCount;
    private boolean ascii;

    void setField(RecordParser record, int index) {
        setText(
                record.getFieldData(),
                record.getFieldStart(index),
                record.getFieldLength(index),
                record.getFieldEncoding());
    }

    void setText(byte[] text, int offset, int count, Charset encoding) {
        reserve(count);
        int size = 0;
        int tokens = 0;
        long previousLetters = 0;
        long previousDigits = 0;
        long allBits = 0;
        int end = offset + count;
        // Eight bytes at a time and without branches, since word lengths are unpredictable.
        for (int index = offset; index < end; ) {
            int chunkStart = size;
            long startBits = 0;
            for (int chunkEnd = Math.min(end, index + Long.SIZE); index < chunkEnd; index += Long.BYTES) {
                long word = readWord(text, index, end);
                long lowerCase = word | (0x20 * ONES);
                long letters = matchRange(lowerCase, 'a', 'z');
                long digits = matchRange(word, '0', '9');
                long kept = letters | digits;
                long firsts = (letters & ~(letters << 8 | previousLetters >>> 56))
                        | (digits & ~(digits << 8 | previousDigits >>> 56));
                LONGS.set(bytes, size, Long.compress(lowerCase, (kept >>> 7) * 0xFF));
                startBits |= Long.compress(firsts, kept) << (size - chunkStart);
                size += Long.bitCount(kept);
                allBits |= word;
                previousLetters = letters;
                previousDigits = digits;
            }
            for (; startBits != 0; startBits &= startBits - 1) {
                starts[tokens++] = chunkStart + Long.numberOfTrailingZeros(startBits);
            }
        }
        length = size;
        tokenCount = tokens;
        ascii = (allBits & HIGH_BITS) == 0;
        if (!ascii) {
            setUnicodeText(new String(text, offset, count, encoding));
        }
        starts[tokenCount] = length;
    }

    /** The eight bytes from {@code index}, with zeros from {@code end} on. */
    static long readWord(byte[] text, int index, int end) {
        if (end - index >= Long.BYTES) {
            return (long) LONGS.get(text, index);
        }
        return index + Long.BYTES <= text.length
                ? (long) LONGS.get(text, index) & ((1L << (8 * (end - index))) - 1)
                : (long) LONGS.get(Arrays.copyOf(Arrays.copyOfRange(text, index, end), Long.BYTES), 0);
    }

    /** The high bit of each byte from {@code first} to {@code last}, if all of {@code word} is ASCII. */
    static long matchRange(long word, char first, char last) {
        return (word + (0x80 - first) * ONES) & ~(word + (0x7F - last) * ONES) & HIGH_BITS;
    }

    private void setUnicodeText(String text) {
        String decomposed = Normalizer.normalize(text, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT);
        reserve(4 * decomposed.length());
        length = 0;
        tokenCount = 0;
        int previousKind = 0;
        for (int codePoint : decomposed.codePoints().toArray()) {
            if (Character.getType(codePoint) == Character.NON_SPACING_MARK) {
                continue;
            }
            int kind = Character.isDigit(codePoint) ? DIGIT : Character.isLetter(codePoint) ? LETTER : 0;
            // Scripts without case mostly have no spaces either, so each of their letters is a token.
            boolean caseless = Character.getType(codePoint) == Character.OTHER_LETTER;
            if (kind != 0 && (kind != previousKind || caseless)) {
                starts[tokenCount++] = length;
            }
            if (kind != 0) {
                appendCodePoint(
                        kind == DIGIT ? '0' + Character.digit(codePoint, 10) : Character.toLowerCase(codePoint));
            }
            previousKind = caseless ? 0 : kind;
        }
    }

    private void appendCodePoint(int codePoint) {
        if (codePoint < 0x80) {
            bytes[length++] = (byte) codePoint;
            return;
        }
        for (byte value : Character.toString(codePoint).getBytes(StandardCharsets.UTF_8)) {
            bytes[length++] = value;
        }
    }

    boolean isAscii() {
        return ascii;
    }

    int getTokenCount() {
        return tokenCount;
    }

    /** Also valid for {@code token == getTokenCount()}, where it gives the length. */
    int getTokenStart(int token) {
        return starts[token];
    }

    byte[] copyTokens(int firstToken, int endToken) {
        return Arrays.copyOfRange(bytes, starts[firstToken], starts[endToken]);
    }

    /** The {@link #MIN_LENGTH} bytes from the token's start. */
    int getTrigram(int token) {
        return (int) (long) LONGS.get(bytes, starts[token]) & 0xFFFFFF;
    }

    /** Whether {@code value} equals whole tokens from {@code token} on. */
    boolean matchesAt(int token, byte[] value) {
        int end = starts[token] + value.length;
        return end <= length
                && Arrays.equals(bytes, starts[token], end, value, 0, value.length)
                && Arrays.binarySearch(starts, token, tokenCount + 1, end) >= 0;
    }

    boolean isDistinctive() {
        return isDistinctive(0, tokenCount);
    }

    boolean isDistinctive(int firstToken, int endToken) {
        int size = starts[endToken] - starts[firstToken];
        if (size >= DISTINCTIVE_LENGTH || size < MIN_LENGTH) {
            return size >= DISTINCTIVE_LENGTH;
        }
        for (int token = firstToken + 1; token < endToken; token++) {
            if (isNumber(token) != isNumber(firstToken)) {
                return true;
            }
        }
        return false;
    }

    boolean hasLetters() {
        for (int token = 0; token < tokenCount; token++) {
            if (!isNumber(token)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the text is one that a job's constants are compared with, although it may not be distinctive. */
    boolean isCheckedInCode(int firstToken, int endToken) {
        int start = starts[firstToken];
        int size = starts[endToken] - start;
        if (size < 2 || !isNumber(firstToken) || !isNumber(endToken - 1)) {
            return size >= 2;
        }
        // Small and round numbers are in most programs. Codes such as 042 and 02139 are not.
        boolean isRound = true;
        for (int position = start + 2; position < start + size; position++) {
            isRound &= bytes[position] == '0';
        }
        return !isRound && (size > MIN_LENGTH || bytes[start] == '0');
    }

    /** An entry that no search in data probes, so it withholds no field. */
    long hashForCode(int firstToken, int endToken) {
        return hashRange(starts[firstToken], starts[endToken] - starts[firstToken], CODE_ONLY);
    }

    long hashValue() {
        return hashRange(0, length, 0);
    }

    void addEntries(LongConsumer entries) {
        if (!isDistinctive()) {
            entries.accept(hashForCode(0, tokenCount));
            return;
        }
        entries.accept(hashValue());
        for (int prefix = DISTINCTIVE_LENGTH; prefix <= length; prefix *= 2) {
            entries.accept(hashRange(0, prefix, MARKER));
        }
    }

    /** For a distinctive text. */
    boolean equalsValue(Dictionary dictionary) {
        return (length < DISTINCTIVE_LENGTH || hasMarker(0, DISTINCTIVE_LENGTH, dictionary))
                && dictionary.containsEntry(hashValue());
    }

    /** Whether a word has a marker is unpredictable, so a first loop without that branch selects the few to search. */
    boolean containsValue(Dictionary dictionary) {
        int markedCount = 0;
        for (int token = 0; token < tokenCount; token++) {
            int start = starts[token];
            boolean mayHaveDigit = (~(long) LONGS.get(bytes, start) & SHORT_VALUE_LETTER_BITS) != 0;
            if (mayHaveDigit && startsShortValue(token, dictionary)) {
                return true;
            }
            markedTokens[markedCount] = token;
            markedCount += dictionary.probeFilter(hashRange(start, DISTINCTIVE_LENGTH, MARKER));
        }
        for (int index = 0; index < markedCount; index++) {
            int token = markedTokens[index];
            if (startsLongValue(token, dictionary) && hasMarker(starts[token], DISTINCTIVE_LENGTH, dictionary)) {
                return true;
            }
        }
        return false;
    }

    private boolean startsShortValue(int token, Dictionary dictionary) {
        for (int end = token + 1; end <= tokenCount && starts[end] - starts[token] < DISTINCTIVE_LENGTH; end++) {
            if (isDistinctive(token, end) && hasValue(token, end, dictionary)) {
                return true;
            }
        }
        return false;
    }

    private boolean startsLongValue(int token, Dictionary dictionary) {
        int nextPrefix = 2 * DISTINCTIVE_LENGTH;
        for (int end = token + 1; end <= tokenCount; end++) {
            int size = starts[end] - starts[token];
            for (; size >= nextPrefix; nextPrefix *= 2) {
                if (!hasMarker(starts[token], nextPrefix, dictionary)) {
                    return false;
                }
            }
            if (size >= DISTINCTIVE_LENGTH && hasValue(token, end, dictionary)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasMarker(int start, int prefix, Dictionary dictionary) {
        return start + prefix <= length && dictionary.containsEntry(hashRange(start, prefix, MARKER));
    }

    private boolean hasValue(int firstToken, int endToken, Dictionary dictionary) {
        return dictionary.containsEntry(hashRange(starts[firstToken], starts[endToken] - starts[firstToken], 0));
    }

    private boolean isNumber(int token) {
        return (bytes[starts[token]] & 0xFF) <= '9';
    }

    /** Never zero. */
    private long hashRange(int start, int count, int salt) {
        long hash = (count | salt) * 0x9E3779B97F4A7C15L;
        int position = start;
        for (; position <= start + count - Long.BYTES; position += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(bytes, position));
        }
        return finishHash(hash, position, count);
    }

    /** Apart from {@link #hashRange}, so that both are within the workers' limit for inlining. */
    private long finishHash(long hash, int position, int count) {
        long tail = (long) LONGS.get(bytes, position) & ((1L << (8 * (count & 7))) - 1);
        return (mix(hash ^ tail) & ~SHORT_ENTRY_BIT) | (count <= DISTINCTIVE_LENGTH ? SHORT_ENTRY_BIT : 0) | 1;
    }

    /** Whether the entry is of the few that a search probes for every token. */
    static boolean isShortEntry(long entry) {
        return (entry & SHORT_ENTRY_BIT) != 0;
    }

    /** A bijection in which every input bit affects every output bit. */
    static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }

    private void reserve(int count) {
        if (bytes.length < count + Long.BYTES) {
            bytes = new byte[count + count / 2 + Long.BYTES];
            starts = new int[bytes.length];
            markedTokens = new int[bytes.length];
        }
    }
}
