package dev.cordon.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Chooses an {@link Encoding} for one column and writes its chunk. The output is a function of the fields alone. */
final class ColumnEncoder {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MAX_NUMERIC_DICTIONARY_SIZE = 256;
    /** From this mean length on, a page holds only a few fields, so that sparse reads decode little else. */
    private static final int LONG_TEXT_BYTES = 512;

    private static final int LONG_TEXT_PAGE_BYTES = 6 << 10;
    private static final int PAGE_BYTES = 128 << 10;

    private final byte[] data;
    private final FieldList fields;
    private final FrameWriter output;
    private final int delimiter;
    private final int[] codes;
    /** The row that first holds each dictionary entry. */
    private final int[] entryRows;

    private int entryCount;

    ColumnEncoder(FieldList fields, int delimiter, FrameWriter output) {
        data = fields.data;
        this.fields = fields;
        this.delimiter = delimiter;
        this.output = output;
        codes = new int[fields.count];
        entryRows = new int[fields.count];
    }

    ColumnEntry writeChunk() {
        int start = output.getSize();
        int[] presentRows = new int[fields.count - fields.withheldCount];
        int[] gaps = new int[fields.withheldCount];
        long byteCount = 0;
        for (int row = 0, present = 0, previous = -1; row < fields.count; row++) {
            if (fields.isWithheld(row)) {
                gaps[row - present] = row - previous - 1;
                previous = row;
            } else {
                presentRows[present++] = row;
                byteCount += fields.lengths[row];
            }
        }
        if (gaps.length > 0) {
            output.writeIntegers(gaps, gaps.length);
        }
        boolean longText = byteCount > (long) LONG_TEXT_BYTES * presentRows.length;
        boolean numeric = presentRows.length > 0 && findScale(new int[] {presentRows[0]}) >= 0;
        boolean dictionary = !longText && presentRows.length > 0 && buildDictionary(presentRows);
        int[] distinctRows = dictionary ? Arrays.copyOf(entryRows, entryCount) : presentRows;
        int scale = numeric ? findScale(distinctRows) : -1;
        Encoding encoding;
        if (dictionary && (scale < 0 || entryCount <= MAX_NUMERIC_DICTIONARY_SIZE)) {
            encoding = Encoding.DICTIONARY;
            writeDictionary(distinctRows);
        } else if (scale >= 0) {
            encoding = Encoding.DECIMAL;
            output.writeIntegers(row -> parseRow(fields.isWithheld(row) ? presentRows[0] : row), fields.count);
        } else {
            encoding = Encoding.PLAIN;
            // Growth by doubling would allocate and copy a column of text several times.
            output.reserve((int) (byteCount / 2));
            writePages(longText ? LONG_TEXT_PAGE_BYTES : PAGE_BYTES);
        }
        return new ColumnEntry(
                encoding, findFacts(distinctRows), scale, fields.count, gaps.length, output.getSize() - start);
    }

    /** Gives up when more than three quarters of the fields are distinct. */
    private boolean buildDictionary(int[] presentRows) {
        int maxEntries = Math.max(1, presentRows.length - presentRows.length / 4);
        int[] slots = new int[Integer.highestOneBit(maxEntries) * 4];
        long[] entryHashes = new long[maxEntries];
        int shift = Long.SIZE - Integer.numberOfTrailingZeros(slots.length);
        for (int row : presentRows) {
            int offset = fields.offsets[row];
            int end = offset + fields.lengths[row];
            long hash = (readWord(offset, end) + fields.lengths[row]) * HASH_MULTIPLIER;
            for (int index = offset + Long.BYTES; index < end; index += Long.BYTES) {
                hash = (Long.rotateLeft(hash, 29) ^ readWord(index, end)) * HASH_MULTIPLIER;
            }
            int slot = (int) (((hash ^ hash >>> Integer.SIZE) * HASH_MULTIPLIER) >>> shift);
            while (slots[slot] != 0
                    && (entryHashes[slots[slot] - 1] != hash || !matchesRow(entryRows[slots[slot] - 1], row))) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                if (entryCount == maxEntries) {
                    return false;
                }
                entryHashes[entryCount] = hash;
                entryRows[entryCount++] = row;
                slots[slot] = entryCount;
            }
            codes[row] = slots[slot] - 1;
        }
        return true;
    }

    /** For rows of equal hashes. The hash of one word is a bijection, so equal lengths then imply equal bytes. */
    private boolean matchesRow(int row, int otherRow) {
        int length = fields.lengths[row];
        int offset = fields.offsets[row];
        int otherOffset = fields.offsets[otherRow];
        return length == fields.lengths[otherRow]
                && (length <= Long.BYTES
                        || Arrays.equals(data, offset, offset + length, data, otherOffset, otherOffset + length));
    }

    /** The eight bytes from {@code offset}, with zeros from {@code end} on. */
    private long readWord(int offset, int end) {
        long word = (long) LONGS.get(data, offset);
        return end - offset >= Long.BYTES ? word : word & ((1L << (Byte.SIZE * (end - offset))) - 1);
    }

    private int findScale(int[] rows) {
        int scale = Decimals.getScale(data, fields.offsets[rows[0]], fields.lengths[rows[0]]);
        for (int row : rows) {
            if (Decimals.getScale(data, fields.offsets[row], fields.lengths[row]) != scale) {
                return -1;
            }
        }
        return scale;
    }

    private long parseRow(int row) {
        return Decimals.parseUnscaled(data, fields.offsets[row], fields.lengths[row]);
    }

    private void writeDictionary(int[] rows) {
        output.writeIntegers(entry -> fields.lengths[rows[entry]], rows.length);
        byte[] entries =
                new byte[IntStream.of(rows).map(row -> fields.lengths[row]).sum()];
        int position = 0;
        for (int row : rows) {
            System.arraycopy(data, fields.offsets[row], entries, position, fields.lengths[row]);
            position += fields.lengths[row];
        }
        output.writeFrame(entries, 0, entries.length);
        output.writeIntegers(codes, fields.count);
    }

    private void writePages(int pageBytes) {
        output.writeIntegers(row -> Math.max(0, fields.lengths[row]), fields.count);
        int pagesStart = output.getSize();
        int[] rowCounts = new int[fields.count];
        int[] storedSizes = new int[fields.count];
        int pageCount = 0;
        int size = 0;
        for (int row = 0; row < fields.count; row++) {
            int length = Math.max(0, fields.lengths[row]);
            size += length;
            rowCounts[pageCount]++;
            if (size >= pageBytes || row == fields.count - 1) {
                int start = output.getSize();
                output.writeFrame(data, fields.offsets[row] + length - size, size);
                storedSizes[pageCount++] = output.getSize() - start;
                size = 0;
            }
        }
        int pagesEnd = output.getSize();
        output.writeIntegers(rowCounts, pageCount);
        output.writeIntegers(storedSizes, pageCount);
        output.moveBytes(pagesEnd, pagesStart);
    }

    private ColumnFacts findFacts(int[] rows) {
        boolean hasEmpty = false;
        boolean hasOuterWhitespace = false;
        long highBits = 0;
        long quotes = 0;
        long delimiters = 0;
        long lineBreaks = 0;
        for (int row : rows) {
            int offset = fields.offsets[row];
            int end = offset + fields.lengths[row];
            if (offset == end) {
                hasEmpty = true;
                continue;
            }
            hasOuterWhitespace |= (data[offset] & 0xFF) <= ' ' || (data[end - 1] & 0xFF) <= ' ';
            for (offset = skipPlainText(offset, end); offset < end; offset += Long.BYTES) {
                long word = end - offset >= Long.BYTES ? (long) LONGS.get(data, offset) : readTail(offset, end);
                highBits |= word;
                quotes |= findByte(word, '"');
                delimiters |= findByte(word, delimiter & 0xFF);
                lineBreaks |= findByte(word, '\n') | findByte(word, '\r');
            }
        }
        return new ColumnFacts(
                false,
                (highBits & (ONES << 7)) == 0,
                hasEmpty,
                hasOuterWhitespace,
                quotes != 0,
                delimiter >= 0 && delimiters != 0,
                lineBreaks != 0);
    }

    /** Skips whole words of printable ASCII without a quote or the delimiter. */
    private int skipPlainText(int offset, int end) {
        long delimiters = (delimiter & 0x7F) * ONES;
        int index = offset;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = (long) LONGS.get(data, index);
            // With its second bit flipped, a quote is the only printable character up to a space.
            if (((word | ((word ^ (2 * ONES)) - (' ' + 1) * ONES) | ((word ^ delimiters) - ONES)) & (ONES << 7)) != 0) {
                break;
            }
        }
        return index;
    }

    /** Fewer than eight bytes, padded with copies of the first. */
    private long readTail(int offset, int end) {
        return readWord(offset, end) | ((data[offset] & 0xFF) * ONES) << (Byte.SIZE * (end - offset));
    }

    /** Nonzero when a byte of {@code word} equals {@code value}. */
    private static long findByte(long word, int value) {
        long difference = word ^ (value * ONES);
        return (difference - ONES) & ~difference & (ONES << 7);
    }
}
