package dev.cordon.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The keys or the values of an {@link EmissionBatch}, one {@code long} each.
 *
 * <p>For a fixed-width Writable (null, boolean, byte, short, int, long, their variable-length forms, float, double)
 * the entry is the value, sign-extended, or its raw bits. For any other class it is the index of a <em>symbol</em>: the
 * UTF-8 bytes of a {@code Text}, or the object's serialized form. Symbols need not be distinct, but a mapper reuses one
 * for each dictionary code, so that consumers hash it once.
 */
public final class EmissionColumn {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    /** Short symbols are copied in whole words, which may run past their end. */
    private static final int WORD_COPY_BYTES = 2 * Long.BYTES;

    private long[] entries = new long[1024];
    private byte[] symbolBytes = new byte[4096];
    private int[] symbolOffsets = new int[256];
    private int symbolCount;

    public long[] getEntries() {
        return entries;
    }

    public int getSymbolCount() {
        return symbolCount;
    }

    public byte[] getSymbolBytes() {
        return symbolBytes;
    }

    /** Symbol {@code i} spans from offset {@code i} to offset {@code i + 1}. */
    public int[] getSymbolOffsets() {
        return symbolOffsets;
    }

    public int getSymbolByteCount() {
        return symbolOffsets[symbolCount];
    }

    /** Copies the bytes and returns the new symbol's index. */
    public int addSymbol(byte[] source, int offset, int length) {
        return finishSymbol(writeSymbolBytes(getSymbolByteCount(), source, offset, length));
    }

    /** Writes a part of the next symbol, whose first part has {@link #getSymbolByteCount} as its {@code start}. Returns the end. */
    public int writeSymbolBytes(int start, byte[] source, int offset, int length) {
        byte[] target = symbolBytes;
        if (length > WORD_COPY_BYTES
                || offset > source.length - WORD_COPY_BYTES
                || start > target.length - WORD_COPY_BYTES) {
            return copyBytes(start, source, offset, length);
        }
        WORDS.set(target, start, (long) WORDS.get(source, offset));
        WORDS.set(target, start + Long.BYTES, (long) WORDS.get(source, offset + Long.BYTES));
        return start + length;
    }

    /** As {@link #writeSymbolBytes}, with a symbol of {@code source} as the part. */
    public int copySymbol(int start, EmissionColumn source, int symbol) {
        int offset = source.symbolOffsets[symbol];
        return writeSymbolBytes(start, source.symbolBytes, offset, source.symbolOffsets[symbol + 1] - offset);
    }

    /** Adds the symbol whose last part has this {@code end}, and returns its index. */
    public int finishSymbol(int end) {
        if (symbolCount + 2 > symbolOffsets.length) {
            symbolOffsets =
                    Arrays.copyOf(symbolOffsets, ArrayCapacity.growLength(symbolOffsets.length, symbolCount + 2L));
        }
        symbolOffsets[symbolCount + 1] = end;
        return symbolCount++;
    }

    private int copyBytes(int start, byte[] source, int offset, int length) {
        long end = (long) start + length;
        if (end > symbolBytes.length) {
            symbolBytes = Arrays.copyOf(symbolBytes, ArrayCapacity.growLength(symbolBytes.length, end));
        }
        System.arraycopy(source, offset, symbolBytes, start, length);
        return (int) end;
    }

    /** Replaces the symbols with ones of these lengths, and returns {@link #getSymbolBytes} for the caller to fill. */
    public byte[] allocateSymbols(long[] lengths) {

        symbolCount = lengths.length;
        if (symbolCount + 2 > symbolOffsets.length) {
            symbolOffsets = new int[symbolCount + 2];
        }
        for (int symbol = 0; symbol < symbolCount; symbol++) {
            symbolOffsets[symbol + 1] = Math.toIntExact(symbolOffsets[symbol] + lengths[symbol]);
        }
        if (symbolOffsets[symbolCount] > symbolBytes.length) {
            symbolBytes = new byte[symbolOffsets[symbolCount]];
        }
        return symbolBytes;
    }

    /** Copies all symbols of {@code other}, and returns the index of the first. */
    public int addSymbols(EmissionColumn other) {
        int base = symbolCount;
        int start = getSymbolByteCount();
        copyBytes(start, other.symbolBytes, 0, other.getSymbolByteCount());
        symbolCount += other.symbolCount;
        if (symbolCount + 2 > symbolOffsets.length) {
            symbolOffsets =
                    Arrays.copyOf(symbolOffsets, ArrayCapacity.growLength(symbolOffsets.length, symbolCount + 2L));
        }
        for (int symbol = 1; symbol <= other.symbolCount; symbol++) {
            symbolOffsets[base + symbol] = start + other.symbolOffsets[symbol];
        }
        return base;
    }

    public void grow(int capacity) {
        entries = Arrays.copyOf(entries, capacity);
    }

    void clear() {
        symbolCount = 0;
    }
}
