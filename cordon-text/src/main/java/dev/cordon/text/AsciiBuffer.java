package dev.cordon.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A thread's reused copy of one text as bytes, which can be read a word at a time. A character that is not ASCII is <em>wide</em>,
 * and is copied as zero. */
final class AsciiBuffer {
    /** This many bytes of arbitrary ASCII follow the text. */
    static final int PADDING_BYTES = 32;

    static final long EACH_BYTE = 0x0101010101010101L;
    static final long HIGH_BITS = 0x8080808080808080L;

    private static final int MAX_LENGTH = 1 << 20;
    /** From this length on, checking a text's characters costs more than looking up an earlier job's check. */
    private static final int MIN_SHARED_LENGTH = 2048;

    /** A text with a wide character in fewer than this many is searched faster as a string. */
    private static final int MIN_CHARACTERS_PER_WIDE = 16;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final ThreadLocal<AsciiBuffer> BUFFERS = ThreadLocal.withInitial(AsciiBuffer::new);

    private final CharsetEncoder encoder = US_ASCII.newEncoder();
    private char[] characters = new char[0];
    private byte[] bytes = new byte[0];
    private int[] indexes = new int[0];
    private long[] marks = new long[0];
    private int[] wideIndexes = new int[0];
    private int wideCount;
    /** The text that {@link #bytes} holds. The jobs of a round search it one after another. */
    private @Nullable String loadedText;

    /** Returns the thread's buffer with {@code text} in it; null if it is too long, or has a surrogate or many wide characters. */
    @SuppressWarnings({"ReferenceEquality", "StringEquality"})
    static @Nullable AsciiBuffer loadText(String text) {
        AsciiBuffer buffer = BUFFERS.get();
        ResultTable asciiTexts =
                text.length() < MIN_SHARED_LENGTH ? null : RoundCache.findTable(AsciiBuffer.class, text);
        if (text != buffer.loadedText) {
            buffer.loadedText = null;
            if (text.length() > MAX_LENGTH || !buffer.copyText(text, asciiTexts)) {
                return null;
            }
            buffer.loadedText = text;
        }
        return buffer;
    }

    /** As {@link #loadText}, for a text that is known to be ASCII and not too long. */
    @SuppressWarnings({"ReferenceEquality", "StringEquality"})
    static AsciiBuffer loadAsciiText(String text) {
        AsciiBuffer buffer = BUFFERS.get();
        if (text != buffer.loadedText) {
            buffer.copyLowBytes(text);
            buffer.loadedText = text;
        }
        return buffer;
    }

    static long readWord(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
    }

    /** Returns the first {@code length} bytes in lower case, and a few arbitrary ones after them. */
    byte[] copyLowerCase(int length) {
        byte[] source = bytes;
        byte[] lowered = new byte[length + Long.BYTES];
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = readWord(source, offset);
            // A sum has its high bit set from 'A' on, and the other one after 'Z'.
            long capitals = ((word + (0x80 - 'A') * EACH_BYTE) ^ (word + (0x7f - 'Z') * EACH_BYTE)) & HIGH_BITS;
            WORDS.set(lowered, offset, word | capitals >>> 2);
        }
        return lowered;
    }

    byte[] getBytes() {
        return bytes;
    }

    int getWideCount() {
        return wideCount;
    }

    /** The index in the text of the wide character with this {@code ordinal}. */
    int getWideIndex(int ordinal) {
        return wideIndexes[ordinal];
    }

    /** Scratch space with more entries than the text has characters. */
    int[] getIndexes() {
        return indexes;
    }

    /** Scratch space with a byte for each character, in whole groups of 64. It is all zeros, and must be left so. */
    long[] getMarks() {
        return marks;
    }

    @SuppressWarnings("deprecation") // That getBytes copies without a charset.
    private void copyLowBytes(String text) {
        int length = text.length();
        if (length >= characters.length) {
            characters = new char[length + length / 2 + 1];
            bytes = new byte[characters.length + PADDING_BYTES];
            indexes = new int[characters.length];
            marks = new long[characters.length / Long.BYTES + Long.BYTES];
            wideIndexes = new int[characters.length / MIN_CHARACTERS_PER_WIDE + 1];
        }
        wideCount = 0;
        text.getBytes(0, length, bytes, 0);
    }

    @SuppressWarnings("deprecation") // That constructor widens bytes without a charset.
    private boolean copyText(String text, @Nullable ResultTable asciiTexts) {
        int length = text.length();
        copyLowBytes(text);
        if (asciiTexts != null && asciiTexts.findResult(text) != null) {
            return true;
        }
        // The copy has dropped each character's high byte. The JDK's encoder is fast only in a caller that is
        // optimized.
        if (hasOnlyAscii(length) && new String(bytes, 0, 0, length).equals(text)) {
            if (asciiTexts != null) {
                asciiTexts.addResult(text, true);
            }
            return true;
        }
        Arrays.fill(bytes, 0, length, (byte) 0);
        text.getChars(0, length, characters, 0);
        CharBuffer source = CharBuffer.wrap(characters, 0, length);
        ByteBuffer target = ByteBuffer.wrap(bytes);
        while (!encoder.reset().encode(source, target, true).isUnderflow()) {
            if (wideCount > length / MIN_CHARACTERS_PER_WIDE || Character.isSurrogate(source.get())) {
                return false;
            }
            wideIndexes[wideCount++] = target.position();
            target.put((byte) 0);
        }
        return true;
    }

    private boolean hasOnlyAscii(int length) {
        byte[] source = bytes;
        long union = 0;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            union |= readWord(source, offset);
        }
        return (union & HIGH_BITS) == 0;
    }
}
