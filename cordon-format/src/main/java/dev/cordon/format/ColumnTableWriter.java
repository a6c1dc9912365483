package dev.cordon.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link ColumnTable} to the end of {@code output}, one column at a time. */
public final class ColumnTableWriter {
    private final List<ColumnEntry> entries = new ArrayList<>();
    private final FrameWriter output;
    private final int start;
    private final int delimiter;
    private boolean hasCopiedColumn;

    public ColumnTableWriter(FrameWriter output, RecordLayout layout) {
        this.output = output;
        delimiter = layout.getSpecialByte();
        start = output.getSize();
    }

    public void addColumn(FieldList fields) {
        entries.add(new ColumnEncoder(fields, delimiter, output).writeChunk());
    }

    public void addAlwaysWithheldColumn(int rowCount) {
        entries.add(ColumnEntry.createAlwaysWithheld(rowCount));
    }

    /** The table's bytes then depend only on those of the columns, and not on the compressor's version. */
    void copyColumn(ColumnTable.Column column) {
        entries.add(column.copyChunk(output));
        hasCopiedColumn = true;
    }

    public void finishTable() {
        int chunksEnd = output.getSize();
        ByteBuffer directory =
                ByteBuffer.allocate(entries.size() * ColumnEntry.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        entries.forEach(entry -> entry.write(directory));
        if (hasCopiedColumn) {
            output.writeFrame(directory.array(), 0, directory.capacity(), false);
        } else {
            output.writeFrame(directory.array(), 0, directory.capacity());
        }
        output.moveBytes(chunksEnd, start);
    }
}
