package dev.cordon.runtime.hadoop.entry;

import dev.cordon.runtime.ArrayCapacity;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array for one thread; the JDK's and Hadoop's take a lock for each byte. */
public final class OutputBuffer extends OutputStream {
    static final int MAX_WORD_COPY_BYTES = 4 * Long.BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = new byte[256];
    private int length;

    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void reset() {
        length = 0;
    }

    /** Drops the bytes from index {@code newLength} on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    @Override
    public void write(int value) {
        reserve(1);
        bytes[length++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int count) {
        reserve(count);
        copyWords(source, offset, bytes, length, count);
        length += count;
    }

    /** As {@link System#arraycopy} between two arrays, but faster for a few bytes, and may overwrite those after them. */
    public static void copyWords(byte[] source, int offset, byte[] target, int start, int count) {
        if (count < 0
                || count > MAX_WORD_COPY_BYTES
                || offset > source.length - MAX_WORD_COPY_BYTES
                || start > target.length - MAX_WORD_COPY_BYTES) {
            System.arraycopy(source, offset, target, start, count);
            return;
        }
        WORDS.set(target, start, (long) WORDS.get(source, offset));
        WORDS.set(target, start + Long.BYTES, (long) WORDS.get(source, offset + Long.BYTES));
        if (count > 2 * Long.BYTES) {
            WORDS.set(target, start + 2 * Long.BYTES, (long) WORDS.get(source, offset + 2 * Long.BYTES));
            WORDS.set(target, start + 3 * Long.BYTES, (long) WORDS.get(source, offset + 3 * Long.BYTES));
        }
    }

    /** Appends {@code count} bytes of undefined content, and returns the offset of the first. */
    public int allocateBytes(int count) {
        reserve(count);
        length += count;
        return length - count;
    }

    /** Writes seven bits per byte, lowest first; the high bit marks a following byte. */
    public void writeVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            bytes[length++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[length++] = (byte) remaining;
    }

    /** Writes a varint in zigzag encoding. */
    public void writeSignedVarint(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    private void reserve(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, ArrayCapacity.growLength(bytes.length, (long) length + count));
        }
    }
}
