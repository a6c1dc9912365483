package dev.cordon.runtime.vector;

import dev.cordon.format.FieldBytes;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.OutputBuffer;
import dev.cordon.runtime.symbolic.CapturedOutput.Encoding;
import dev.cordon.runtime.symbolic.Column;
import dev.cordon.runtime.symbolic.Term;
import dev.cordon.runtime.vector.Expression.NumberFormat;
import dev.cordon.runtime.vector.Expression.StringFormat;
import dev.cordon.runtime.vector.Expression.Symbol;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.io.WritableUtils;
import org.jspecify.annotations.Nullable;

/**
 * Serializes keys or values one part at a time, for all selected rows, each into its own slot. It rejects a row whose
 * bytes exceed the slot, or need an encoding's general form.
 */
final class SymbolWriter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    /** An odd number of cache lines, so that the slots spread over the cache's sets. */
    private static final int SLOT_BYTES = 320;
    /** Short parts are copied in whole words, which may run past their end. */
    private static final int WORD_COPY_BYTES = 2 * Long.BYTES;

    private static final int MAX_SYMBOL_BYTES = SLOT_BYTES - WORD_COPY_BYTES;

    private final byte[] slots = new byte[Tile.MAX_ROWS * SLOT_BYTES];
    private final int[] lengths = new int[Tile.MAX_ROWS];
    private final int[] stringStarts = new int[Tile.MAX_ROWS];
    private final OutputBuffer scratch = new OutputBuffer();
    private final DataOutputStream scratchStream = new DataOutputStream(scratch);

    /** Returns the ASCII column whose field is all of the symbol's bytes, if there is one. */
    static @Nullable Column findWholeField(Symbol symbol, Evaluator evaluator) {
        return symbol.formats().equals(List.of(new StringFormat(Encoding.UTF8)))
                        && evaluator.findColumn(symbol.operands().getFirst()) instanceof Column column
                        && column.getFacts().ascii()
                ? column
                : null;
    }

    long[] addSymbols(Symbol symbol, Selection selection, Evaluator evaluator, EmissionColumn output) {
        long[] entries = selection.tile.takeArray();
        if (findWholeField(symbol, evaluator) instanceof Column column) {
            for (int index = 0; index < selection.size; index++) {
                FieldBytes field = column.readField(selection.rows[index]);
                entries[index] = output.addSymbol(field.array, field.offset, field.length);
            }
            return entries;
        }
        Arrays.fill(lengths, 0, selection.size, 0);
        for (int part = 0; part < symbol.formats().size(); part++) {
            Expression value = symbol.operands().get(part);
            switch (symbol.formats().get(part)) {
                case NumberFormat(int byteCount) ->
                    appendNumbers(evaluator.evaluate(value, selection), byteCount, selection);
                case StringFormat(Encoding encoding) -> appendEncoded(value, encoding, selection, evaluator);
            }
        }
        for (int index = 0; index < selection.size; index++) {
            if (!selection.isRejected(index)) {
                entries[index] = output.addSymbol(slots, index * SLOT_BYTES, lengths[index]);
            }
        }
        return entries;
    }

    private void appendNumbers(long[] values, int byteCount, Selection selection) {
        for (int index = 0; index < selection.size; index++) {
            if (byteCount == 0) {
                encodeVariableLength(values[index]);
                appendBytes(selection, index, scratch.getBytes(), 0, scratch.getLength());
            } else {
                long shifted = values[index] << Byte.SIZE * (Long.BYTES - byteCount);
                LONGS.set(slots, index * SLOT_BYTES + lengths[index], shifted);
                extendSlot(selection, index, byteCount);
            }
        }
    }

    private void encodeVariableLength(long value) {
        scratch.reset();
        try {
            WritableUtils.writeVLong(scratchStream, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void appendEncoded(Expression string, Encoding encoding, Selection selection, Evaluator evaluator) {
        int prefixBytes = switch (encoding) {
            case UTF8 -> 0;
            case VINT_PREFIXED -> Byte.BYTES;
            case MODIFIED_UTF8 -> Short.BYTES;
            case INT_PREFIXED -> Integer.BYTES;
            case LOW_BYTES, UTF16 -> throw new IllegalArgumentException("Unexpected encoding " + encoding);
        };
        for (int index = 0; prefixBytes > 0 && index < selection.size; index++) {
            LONGS.set(slots, index * SLOT_BYTES + lengths[index], 0L);
            extendSlot(selection, index, prefixBytes);
            stringStarts[index] = lengths[index];
        }
        for (Expression piece : string instanceof Expression.Concatenation ? string.operands() : List.of(string)) {
            if (evaluator.findColumn(piece) instanceof Column column
                    && column.getFacts().ascii()) {
                appendFields(column, selection);
            } else {
                appendStrings(evaluator.evaluate(piece, selection), selection, evaluator);
            }
        }
        for (int index = 0; prefixBytes > 0 && index < selection.size; index++) {
            int start = index * SLOT_BYTES + stringStarts[index];
            int length = lengths[index] - stringStarts[index];
            // Below 128, each encoding has the length in the last byte of its prefix.
            if (length > Byte.MAX_VALUE || (encoding == Encoding.MODIFIED_UTF8 && !isPlainAscii(start, length))) {
                selection.rejectRow(index);
            } else if (!selection.isRejected(index)) {
                slots[start - 1] = (byte) length;
            }
        }
    }

    private boolean isPlainAscii(int start, int length) {
        int signs = 0;
        for (int offset = start; offset < start + length; offset++) {
            signs |= slots[offset] - 1;
        }
        return signs >= 0;
    }

    private void appendFields(Column column, Selection selection) {
        for (int index = 0; index < selection.size; index++) {
            FieldBytes field = column.readField(selection.rows[index]);
            appendBytes(selection, index, field.array, field.offset, field.length);
        }
    }

    private void appendStrings(long[] values, Selection selection, Evaluator evaluator) {
        long encodedValue = -1;
        boolean hasSurrogate = false;
        for (int index = 0; index < selection.size; index++) {
            if (selection.isRejected(index)) {
                continue;
            }
            if (values[index] != encodedValue) {
                encodedValue = values[index];
                hasSurrogate = encodeString((String) Objects.requireNonNull(evaluator.getObject(encodedValue)));
            }
            // Half a surrogate pair has no UTF-8 form, and may pair up with a neighboring piece.
            if (hasSurrogate) {
                selection.rejectRow(index);
            } else {
                appendBytes(selection, index, scratch.getBytes(), 0, scratch.getLength());
            }
        }
    }

    /** Puts the string's UTF-8 form in {@link #scratch}, and returns whether the string has a surrogate. */
    private boolean encodeString(String string) {
        scratch.reset();
        Term.appendUtf8(string, scratch);
        for (int index = 0; index < string.length(); index++) {
            if (Character.isSurrogate(string.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private void appendBytes(Selection selection, int index, byte[] source, int offset, int length) {
        int target = index * SLOT_BYTES + lengths[index];
        if (length <= WORD_COPY_BYTES && offset <= source.length - WORD_COPY_BYTES) {
            LONGS.set(slots, target, (long) LONGS.get(source, offset));
            LONGS.set(slots, target + Long.BYTES, (long) LONGS.get(source, offset + Long.BYTES));
        } else if (length <= MAX_SYMBOL_BYTES - lengths[index]) {
            System.arraycopy(source, offset, slots, target, length);
        }
        extendSlot(selection, index, length);
    }

    private void extendSlot(Selection selection, int index, int byteCount) {
        if (byteCount <= MAX_SYMBOL_BYTES - lengths[index]) {
            lengths[index] += byteCount;
        } else {
            selection.rejectRow(index);
        }
    }
}
