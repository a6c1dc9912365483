package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.table.ByteSearch.matchRange;
import static dev.cordon.ingest.table.ByteSearch.readWord;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.ingest.table.AsciiClasses;
import dev.cordon.ingest.table.ByteSearch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Splits a text into the tokens of a {@link NormalizedText}. */
public abstract sealed class TokenBuffer permits NormalizedText {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;

    /** So many token starts of a chunk are stored without a branch. Few chunks of prose have more. */
    private static final int UNROLLED_START_COUNT = 14;

    /** The spare elements of each array, for whole words and {@link #UNROLLED_START_COUNT}. */
    private static final int PADDING = 16;

    /** Has a word of zeros after the text, so that a hash may read whole words. */
    byte[] bytes = new byte[64];

    /** Token {@code i} is {@code bytes[starts[i], starts[i + 1])}. */
    int[] starts = new int[64];

    /** Whether no separator precedes each token. Tokens that have none between them form a run. */
    boolean[] continuesRun = new boolean[64];

    /** The tokens of digits. Most rules concern only these, and prose has few. */
    int[] numberTokens = new int[16];

    int length;
    int tokenCount;
    int numberCount;
    int totalDigitCount;
    boolean splitsCamelCase;

    /** False only if the ASCII text has none of {@code %&;<=>?[\]^_{|}~}, and a value no comma. */
    boolean hasRareSymbol;

    private boolean hasContinuedRun;
    private byte[] folded = {};

    /** The classes of the last chunk's 64 characters, one bit for each. */
    private long letters;

    private long digits;
    private long uppers;

    TokenBuffer() {}

    /**
     * Returns the first three bytes of the tokens of {@code text[start, end)}, with zeros after them, or -1 if its first eight
     * bytes do not tell.
     */
    public static int peekTrigram(byte[] text, int start, int end) {
        long word = readWord(text, start, end);
        long lowerCase = word | (0x20 * ONES);
        long kept = matchRange(lowerCase, 'a', 'z') | matchRange(word, '0', '9');
        int trigram = (int) Long.compress(lowerCase, (kept >>> 7) * 0xFF) & 0xFFFFFF;
        return (word & HIGH_BITS) != 0 || (end - start > Long.BYTES && trigram <= 0xFFFF) ? -1 : trigram;
    }

    /** Returns false, with meaningless tokens, when the text is not ASCII. */
    final boolean splitAscii(byte[] text, int offset, int end) {
        clearTokens(end - offset);
        letters = 0;
        digits = 0;
        uppers = 0;
        for (int index = offset; index < end; index += Long.SIZE) {
            if (!splitChunk(text, index, Math.min(end, index + Long.SIZE))) {
                return false;
            }
        }
        finishTokens();
        return true;
    }

    /** Classifies eight bytes at a time and without branches, since word lengths are unpredictable. */
    private boolean splitChunk(byte[] text, int start, int end) {
        byte[] output = bytes;
        int size = length;
        long letterBits = 0;
        long digitBits = 0;
        long lowerBits = 0;
        long allBits = 0;
        long symbols = 0;
        boolean isFull = end - start == Long.SIZE;
        char lastSymbol = splitsCamelCase ? '&' : ',';
        for (int shift = 0; shift < end - start; shift += Long.BYTES) {
            long word = isFull ? (long) LONGS.get(text, start + shift) : readWord(text, start + shift, end);
            long lowerCase = word | (0x20 * ONES);
            long letterBytes = matchRange(lowerCase, 'a', 'z');
            long digitBytes = matchRange(word, '0', '9');
            long kept = letterBytes | digitBytes;
            LONGS.set(output, size, Long.compress(lowerCase, (kept >>> 7) * 0xFF));
            size += Long.bitCount(kept);
            letterBits |= Long.compress(letterBytes, HIGH_BITS) << shift;
            digitBits |= Long.compress(digitBytes, HIGH_BITS) << shift;
            lowerBits |= Long.compress(word, 0x20 * ONES) << shift;
            allBits |= word;
            // The first term finds the last five characters of each 32.
            symbols |= ((word | (0x60 * ONES)) + 5 * ONES) | matchRange(word, '%', lastSymbol);
        }
        if ((allBits & HIGH_BITS) != 0) {
            return false;
        }
        hasRareSymbol |= (symbols & HIGH_BITS) != 0;
        addTokens(letterBits, digitBits, splitsCamelCase ? letterBits & ~lowerBits : 0);
        length = size;
        return true;
    }

    /** Adds the tokens that start in a chunk, whose kept characters start at {@link #length}. */
    private void addTokens(long letterBits, long digitBits, long upperBits) {
        long kept = letterBits | digitBits;
        long afterLetter = letterBits << 1 | letters >>> 63;
        long afterDigit = digitBits << 1 | digits >>> 63;
        long afterUpper = upperBits << 1 | uppers >>> 63;
        // HIVpositive and HIVPositive look alike, so a token starts both at and before the first small letter.
        long acronymEnds = letterBits & ~upperBits & afterUpper & (upperBits << 2 | uppers >>> 62);
        if ((acronymEnds & 1) != 0) {
            markContinuedRun(tokenCount);
            starts[tokenCount++] = length - 1;
        }
        long firsts = (letterBits & ~afterLetter)
                | (digitBits & ~afterDigit)
                | (upperBits & ~afterUpper)
                | acronymEnds
                | acronymEnds >>> 1;
        for (long inner = firsts & (afterLetter | afterDigit); inner != 0; inner &= inner - 1) {
            markContinuedRun(tokenCount + Long.bitCount(firsts & (inner - 1) & ~inner));
        }
        for (long numbers = firsts & digitBits; numbers != 0; numbers &= numbers - 1) {
            addNumberToken(tokenCount + Long.bitCount(firsts & (numbers - 1) & ~numbers));
        }
        addStarts(Long.compress(firsts, kept));
        totalDigitCount += Long.bitCount(digitBits);
        letters = letterBits;
        digits = digitBits;
        uppers = upperBits;
    }

    private void addStarts(long startBits) {
        int[] output = starts;
        int chunkStart = length;
        int token = tokenCount;
        long remaining = startBits;
        tokenCount += Long.bitCount(startBits);
        if (chunkStart > 0) {
            for (int index = 0; index < UNROLLED_START_COUNT; index++, remaining &= remaining - 1) {
                output[token + index] = chunkStart + Long.numberOfTrailingZeros(remaining);
            }
            token += UNROLLED_START_COUNT;
        }
        for (; remaining != 0; remaining &= remaining - 1) {
            output[token++] = chunkStart + Long.numberOfTrailingZeros(remaining);
        }
    }

    private void markContinuedRun(int token) {
        continuesRun[token] = true;
        hasContinuedRun = true;
    }

    private void addNumberToken(int token) {
        if (numberCount == numberTokens.length) {
            numberTokens = Arrays.copyOf(numberTokens, 2 * numberCount);
        }
        numberTokens[numberCount++] = token;
    }

    /** As {@link #splitFolded}, for UTF-8. Returns false unless each character has a {@link Folding#getAsciiForm}. */
    final boolean splitFoldableUtf8(byte[] text, int offset, int end) {
        if (folded.length < end - offset + PADDING) {
            folded = new byte[end - offset + PADDING];
        }
        int size = 0;
        for (int index = offset; index < end; ) {
            int asciiEnd = ByteSearch.findNonAscii(text, index, end);
            System.arraycopy(text, index, folded, size, asciiEnd - index);
            size += asciiEnd - index;
            if (asciiEnd == end) {
                break;
            }
            int character = decodeCharacter(text, asciiEnd, end);
            int byteCount = character < 0x800 ? 2 : 3;
            String form = character < 0 ? null : Folding.getAsciiForm((char) character);
            if (form == null || form.length() > byteCount) {
                return false;
            }
            for (int position = 0; position < form.length(); position++) {
                folded[size++] = (byte) form.charAt(position);
            }
            index = asciiEnd + byteCount;
        }
        return splitAscii(folded, 0, size);
    }

    /** Returns the character of the well-formed sequence of two or three bytes at {@code index}, or else -1. */
    private static int decodeCharacter(byte[] text, int index, int end) {
        int first = text[index] & 0xFF;
        if (first < 0xC2 || first > 0xEF || index + 1 == end || (text[index + 1] & 0xC0) != 0x80) {
            return -1;
        }
        int character = (first & 0x1F) << 6 | (text[index + 1] & 0x3F);
        if (first < 0xE0) {
            return character;
        }
        return character >= 0x20 && index + 2 < end && (text[index + 2] & 0xC0) == 0x80
                ? character << 6 | (text[index + 2] & 0x3F)
                : -1;
    }

    final void splitFolded(String text) {
        String spaced = Folding.NON_ASCII_SEPARATOR.replaceFrom(Folding.foldUnicode(text), ' ');
        if (AsciiClasses.isAscii(spaced)) {
            splitAscii(spaced.getBytes(UTF_8), 0, spaced.length());
        } else {
            splitUnicode(spaced);
        }
    }

    /** As {@link #splitAscii}, for a folded text with other characters. */
    private void splitUnicode(String text) {
        clearTokens(4 * text.length());
        hasContinuedRun = true;
        int previous = ' ';
        int previousStart = 0;
        int upperCount = 0;
        for (int index = 0, current; index < text.length(); index += Character.charCount(current), previous = current) {
            current = text.codePointAt(index);
            boolean isUpper = splitsCamelCase && Character.isUpperCase(current);
            if (Character.isLetterOrDigit(current)) {
                boolean endsAcronym = upperCount > 1 && Character.isLowerCase(current);
                if (endsAcronym) {
                    continuesRun[tokenCount] = true;
                    starts[tokenCount++] = previousStart;
                }
                if (endsAcronym || (isUpper && upperCount == 0) || !continuesToken(previous, current)) {
                    continuesRun[tokenCount] = Character.isLetterOrDigit(previous);
                    starts[tokenCount++] = length;
                }
                previousStart = length;
                appendCodePoint(Character.toLowerCase(Character.toUpperCase(current)));
            }
            upperCount = isUpper && Character.isLetter(current) ? upperCount + 1 : 0;
        }
        finishTokens();
        for (int token = 0; token < tokenCount; token++) {
            if ((bytes[starts[token]] & 0xFF) <= '9') {
                addNumberToken(token);
                totalDigitCount += starts[token + 1] - starts[token];
            }
        }
    }

    /** Scripts without case mostly have no spaces either, so each of their letters is a token. */
    private static boolean continuesToken(int previous, int current) {
        return Character.isDigit(current)
                ? Character.isDigit(previous)
                : Character.isLetter(previous)
                        && Character.getType(previous) != Character.OTHER_LETTER
                        && Character.getType(current) != Character.OTHER_LETTER;
    }

    private void appendCodePoint(int codePoint) {
        if (codePoint < 0x80) {
            bytes[length++] = (byte) codePoint;
            return;
        }
        for (byte value : Character.toString(codePoint).getBytes(UTF_8)) {
            bytes[length++] = value;
        }
    }

    private void clearTokens(int maxLength) {
        if (bytes.length < maxLength + PADDING) {
            bytes = new byte[maxLength + maxLength / 2 + PADDING];
            starts = new int[bytes.length];
            continuesRun = new boolean[bytes.length];
        } else if (hasContinuedRun) {
            Arrays.fill(continuesRun, 0, tokenCount, false);
        }
        length = 0;
        tokenCount = 0;
        numberCount = 0;
        totalDigitCount = 0;
        hasRareSymbol = false;
        hasContinuedRun = false;
    }

    private void finishTokens() {
        starts[tokenCount] = length;
        LONGS.set(bytes, length, 0L);
    }
}
