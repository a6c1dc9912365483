package dev.cordon.format;

import static dev.cordon.format.CorruptBlockException.check;

import org.jspecify.annotations.Nullable;

/** Fields stored back to back in pages, each decompressed on first use. */
final class PlainVector extends AbstractVector {
    private final int[] lengths;
    private final int[] pageIndexes;
    private final int[] offsetsInPage;
    private final int[] pageSizes;
    private final long[] storedOffsets;
    private final StoredBytes storedPages;
    private final byte[] @Nullable [] pages;

    PlainVector(ColumnEntry entry, long[] withheldBits, FrameReader chunk) {
        super(entry.fieldCount(), withheldBits);
        int rowCount = entry.fieldCount();
        lengths = chunk.readExactInts(rowCount, BlockLimits.MAX_COLUMN_BYTES);
        int[] rowCounts = chunk.readInts(rowCount, rowCount);
        int[] storedSizes = chunk.readExactInts(rowCounts.length, Integer.MAX_VALUE);
        storedPages = chunk.takeRest();
        pageIndexes = new int[rowCount];
        offsetsInPage = new int[rowCount];
        pageSizes = new int[rowCounts.length];
        storedOffsets = new long[rowCounts.length + 1];
        pages = new byte[rowCounts.length][];
        int row = 0;
        long byteCount = 0;
        for (int page = 0; page < rowCounts.length; page++) {
            int end = row + rowCounts[page];
            check(end <= rowCount, "the pages hold too many rows");
            long size = 0;
            for (; row < end; row++) {
                pageIndexes[row] = page;
                offsetsInPage[row] = (int) size;
                size += lengths[row];
            }
            byteCount += size;
            pageSizes[page] = (int) size;
            storedOffsets[page + 1] = storedOffsets[page] + storedSizes[page];
        }
        check(byteCount <= BlockLimits.MAX_COLUMN_BYTES, "a column is too large");
        check(
                row == rowCount && storedOffsets[rowCounts.length] == storedPages.length(),
                "the pages do not match their column");
    }

    @Override
    public void readField(int rowIndex, FieldBytes field) {
        int pageIndex = pageIndexes[rowIndex];
        byte[] page = pages[pageIndex];
        field.array = page == null ? readPage(pageIndex) : page;
        field.offset = offsetsInPage[rowIndex];
        field.length = lengths[rowIndex];
    }

    private byte[] readPage(int pageIndex) {
        byte[] page = new FrameReader(storedPages.slice(
                        storedOffsets[pageIndex], storedOffsets[pageIndex + 1] - storedOffsets[pageIndex]))
                .readFrame(pageSizes[pageIndex]);
        check(page.length == pageSizes[pageIndex], "a page is short");
        pages[pageIndex] = page;
        return page;
    }
}
