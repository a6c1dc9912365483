package dev.cordon.runtime.vector;

import dev.cordon.runtime.EmissionBatch;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.io.WritableUtils;

/** Serializes keys and values into the symbols of a batch. */
final class SymbolWriter {
    private final EmissionBatch output;
    private final OutputBuffer bytes = new OutputBuffer();
    private final DataOutputStream stream = new DataOutputStream(bytes);
    private final OutputBuffer operand = new OutputBuffer();

    /** Appends its bytes for one index of the selection, or throws if the row must be rejected. */
    private interface Part {
        void appendBytes(int index, OutputBuffer target) throws IOException;
    }

    SymbolWriter(EmissionBatch output) {
        this.output = output;
    }

    long[] addSymbols(Symbol symbol, Selection selection, Evaluator evaluator) {
        List<Part> parts = new ArrayList<>();
        for (int index = 0; index < symbol.formats().size(); index++) {
            Expression value = symbol.operands().get(index);
            switch (symbol.formats().get(index)) {
                case NumberFormat(int byteCount) ->
                    parts.add(createNumberPart(evaluator.evaluate(value, selection), byteCount));
                case StringFormat(Encoding encoding) -> {
                    List<Part> pieces = listPieces(value, selection, evaluator);
                    parts.addAll(encoding == Encoding.UTF8 ? pieces : List.of(createEncodedPart(pieces, encoding)));
                }
            }
        }
        Part[] sequence = parts.toArray(new Part[0]);
        EmissionColumn column = symbol.isKey() ? output.getKeys() : output.getValues();
        long[] entries = new long[selection.size];
        for (int index = 0; index < entries.length; index++) {
            try {
                if (!selection.isRejected(index)) {
                    bytes.reset();
                    for (Part part : sequence) {
                        part.appendBytes(index, bytes);
                    }
                    entries[index] = column.addSymbol(bytes.getBytes(), 0, bytes.getLength());
                }
            } catch (IOException _) {
                selection.rejectRow(index);
            }
        }
        return entries;
    }

    private Part createNumberPart(long[] values, int byteCount) {
        if (byteCount == 0) {
            return (index, _) -> WritableUtils.writeVLong(stream, values[index]);
        }
        return (index, target) -> {
            int offset = target.allocateBytes(byteCount);
            for (int position = 0; position < byteCount; position++) {
                target.getBytes()[offset + position] = (byte) (values[index] >> Byte.SIZE * (byteCount - 1 - position));
            }
        };
    }

    private Part createEncodedPart(List<Part> pieces, Encoding encoding) {
        return (index, _) -> {
            operand.reset();
            for (int piece = 0; piece < pieces.size(); piece++) {
                pieces.get(piece).appendBytes(index, operand);
            }
            encoding.writeBytes(stream, operand);
        };
    }

    /** The parts that append the UTF-8 bytes of a string. */
    private static List<Part> listPieces(Expression string, Selection selection, Evaluator evaluator) {
        List<Part> pieces = new ArrayList<>();
        for (Expression piece : string instanceof Expression.Concatenation ? string.operands() : List.of(string)) {
            if (evaluator.findColumn(piece) instanceof Column column) {
                pieces.add((index, target) -> column.appendUtf8(selection.rows[index], false, target));
            } else {
                long[] values = evaluator.evaluate(piece, selection);
                pieces.add((index, target) ->
                        appendString((String) Objects.requireNonNull(evaluator.getObject(values[index])), target));
            }
        }
        return pieces;
    }

    /** Half a surrogate pair has no UTF-8 form, and may pair up with a neighboring piece. */
    private static void appendString(String string, OutputBuffer target) throws IOException {
        for (int index = 0; index < string.length(); index++) {
            if (Character.isSurrogate(string.charAt(index))) {
                throw new IOException("A computed string has a surrogate at index " + index);
            }
        }
        Term.appendUtf8(string, target);
    }
}
