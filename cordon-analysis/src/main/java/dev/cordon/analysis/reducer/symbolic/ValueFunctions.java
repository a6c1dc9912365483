package dev.cordon.analysis.reducer.symbolic;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableUtils;

/** The functions that generated evaluators call. Each reader takes a value's array, an offset and the value's end. */
public final class ValueFunctions {
    private static final double MAXIMUM_WHOLE_DOUBLE = 0x1p53;

    private static final String PLAIN_SEPARATORS = ",\t:; _-/#@=~";
    private static final String ESCAPED_SEPARATORS = "|.^$*+";

    private ValueFunctions() {}

    public static boolean readBoolean(byte[] bytes, int offset, int end) {
        return readByte(bytes, offset, end) != 0;
    }

    public static byte readByte(byte[] bytes, int offset, int end) {
        return bytes[Objects.checkIndex(offset, end)];
    }

    public static short readShort(byte[] bytes, int offset, int end) {
        return (short) readChar(bytes, offset, end);
    }

    public static char readChar(byte[] bytes, int offset, int end) {
        return (char) WritableComparator.readUnsignedShort(bytes, Objects.checkFromIndexSize(offset, Short.BYTES, end));
    }

    public static int readInt(byte[] bytes, int offset, int end) {
        return WritableComparator.readInt(bytes, Objects.checkFromIndexSize(offset, Integer.BYTES, end));
    }

    public static long readLong(byte[] bytes, int offset, int end) {
        return WritableComparator.readLong(bytes, Objects.checkFromIndexSize(offset, Long.BYTES, end));
    }

    public static float readFloat(byte[] bytes, int offset, int end) {
        return Float.intBitsToFloat(readInt(bytes, offset, end));
    }

    public static double readDouble(byte[] bytes, int offset, int end) {
        return Double.longBitsToDouble(readLong(bytes, offset, end));
    }

    public static int readVInt(byte[] bytes, int offset, int end) throws IOException {
        return Math.toIntExact(readVLong(bytes, offset, end));
    }

    public static long readVLong(byte[] bytes, int offset, int end) throws IOException {
        skipVarint(bytes, offset, end);
        return WritableComparator.readVLong(bytes, offset);
    }

    public static int skipVarint(byte[] bytes, int offset, int end) {
        return skip(offset, WritableUtils.decodeVIntSize(readByte(bytes, offset, end)), end);
    }

    public static String readUtf(byte[] bytes, int offset, int end) throws IOException {
        int next = skipUtf(bytes, offset, end);
        String text = readBytes(bytes, offset + Short.BYTES, next);
        return isAscii(text)
                ? text
                : new DataInputStream(new ByteArrayInputStream(bytes, offset, next - offset)).readUTF();
    }

    public static int skipUtf(byte[] bytes, int offset, int end) {
        return skip(offset + Short.BYTES, readChar(bytes, offset, end), end);
    }

    /** Reads a serialized {@code Text}, in the form of {@link #readBytes}. */
    public static String readText(byte[] bytes, int offset, int end) throws IOException {
        return readBytes(bytes, skipVarint(bytes, offset, end), skipText(bytes, offset, end));
    }

    public static int skipText(byte[] bytes, int offset, int end) throws IOException {
        return skip(skipVarint(bytes, offset, end), readVInt(bytes, offset, end), end);
    }

    private static int skip(int offset, int length, int end) {
        return Objects.checkFromIndexSize(offset, length, end) + length;
    }

    /** Returns one character for each byte, so that such strings compare as {@code Text} objects do. */
    public static String readBytes(byte[] bytes, int offset, int end) {
        return new String(bytes, offset, end - offset, StandardCharsets.ISO_8859_1);
    }

    public static String decodeText(String bytes) throws CharacterCodingException {
        return isAscii(bytes) ? bytes : Text.decode(bytes.getBytes(StandardCharsets.ISO_8859_1));
    }

    public static String encodeText(String text) throws CharacterCodingException {
        ByteBuffer encoded = Text.encode(text);
        return readBytes(encoded.array(), 0, encoded.limit());
    }

    /** Equals {@link String#split(String)}. For one plain or escaped punctuation mark, it builds no list. */
    public static String[] splitString(String text, String regex) {
        boolean isLiteral = regex.length() == 1
                ? PLAIN_SEPARATORS.indexOf(regex.charAt(0)) >= 0
                : regex.length() == 2 && regex.charAt(0) == '\\' && ESCAPED_SEPARATORS.indexOf(regex.charAt(1)) >= 0;
        if (!isLiteral || text.isEmpty()) {
            return text.split(regex, 0);
        }
        char separator = regex.charAt(regex.length() - 1);
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == separator) {
            end--;
        }
        int pieceCount = end == 0 ? 0 : 1;
        for (int index = 0; index < end; index++) {
            pieceCount += text.charAt(index) == separator ? 1 : 0;
        }
        String[] pieces = new String[pieceCount];
        for (int piece = 0, start = 0; piece < pieceCount; piece++) {
            int next = piece == pieceCount - 1 ? end : text.indexOf(separator, start);
            pieces[piece] = text.substring(start, next);
            start = next + 1;
        }
        return pieces;
    }

    private static boolean isAscii(String text) {
        int bits = 0;
        for (int index = 0; index < text.length(); index++) {
            bits |= text.charAt(index);
        }
        return bits < 0x80;
    }

    /** Returns the sign of the comparison, or 2 when the operands are unordered. */
    public static int compareFloating(double left, double right) {
        return left < right ? -1 : left == right ? 0 : left > right ? 1 : 2;
    }

    /** Maps a number to a long with the order of {@link Double#compare}. */
    public static long rankFloating(double value) {
        require(!Double.isNaN(value));
        long bits = Double.doubleToRawLongBits(value);
        return bits ^ ((bits >> 63) >>> 1);
    }

    public static long toWholeNumber(double value) {
        require(value == Math.rint(value) && Math.abs(value) <= MAXIMUM_WHOLE_DOUBLE);
        return (long) value;
    }

    public static int require(boolean assumption) {
        if (!assumption) {
            throw new ArithmeticException("a value breaks an assumption of the combiner");
        }
        return 0;
    }
}
