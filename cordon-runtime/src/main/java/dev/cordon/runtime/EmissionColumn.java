package dev.cordon.runtime;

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

    /** Copies the bytes and returns the new symbol's index. */
    public int addSymbol(byte[] source, int offset, int length) {
        int start = symbolOffsets[symbolCount];
        int end = Math.addExact(start, length);
        if (end > symbolBytes.length) {
            symbolBytes = Arrays.copyOf(symbolBytes, Math.max(end, symbolBytes.length * 2));
        }
        if (symbolCount + 2 > symbolOffsets.length) {
            symbolOffsets = Arrays.copyOf(symbolOffsets, symbolOffsets.length * 2);
        }
        System.arraycopy(source, offset, symbolBytes, start, length);
        symbolOffsets[symbolCount + 1] = end;
        return symbolCount++;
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
        int start = symbolOffsets[base];
        int length = other.symbolOffsets[other.symbolCount];
        symbolCount += other.symbolCount;
        if (Math.addExact(start, length) > symbolBytes.length) {
            symbolBytes = Arrays.copyOf(symbolBytes, start + length);
        }
        if (symbolCount + 2 > symbolOffsets.length) {
            symbolOffsets = Arrays.copyOf(symbolOffsets, symbolCount + 2);
        }
        System.arraycopy(other.symbolBytes, 0, symbolBytes, start, length);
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
