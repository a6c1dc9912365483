package dev.cordon.bench.data;

/** The shape of a generated row. {@code columnCount} includes the label column. */
public enum Profile {
    WIDE(200, 10_000, 11_400),
    NARROW(24, 80, 240);

    final int columnCount;
    final int meanNoteBytes;
    final int meanRowBytes;

    Profile(int columnCount, int meanNoteBytes, int meanRowBytes) {
        this.columnCount = columnCount;
        this.meanNoteBytes = meanNoteBytes;
        this.meanRowBytes = meanRowBytes;
    }
}
