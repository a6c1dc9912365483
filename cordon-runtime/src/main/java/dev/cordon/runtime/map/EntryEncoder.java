package dev.cordon.runtime.map;

import com.google.protobuf.ByteString;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.symbolic.Guards;
import dev.cordon.runtime.symbolic.SymbolicText;
import dev.cordon.runtime.symbolic.term.CapturedOutput;
import dev.cordon.runtime.symbolic.term.Column;
import dev.cordon.runtime.symbolic.term.FieldTerm;
import dev.cordon.runtime.symbolic.term.OffsetKey;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.runtime.symbolic.term.Term;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.jspecify.annotations.Nullable;

/** Turns the keys, or the values, of one run into entries, or into programs where they need something withheld. */
final class EntryEncoder {
    /** The entry of an object that needs something withheld. No symbol has this index. */
    private static final long PENDING = -1;

    private static final int CACHED_STRING_COUNT = 512;
    private static final int MAX_CACHED_STRING_LENGTH = 32;
    private static final int[] NO_CODES = new int[0];

    private final EmissionCodec codec;
    private final EntryKind kind;
    private final boolean printsText;
    private final boolean acceptsUntrustedBytes;
    private final boolean capturesWritables;
    private final RowScope scope;
    private final EmissionColumn output;
    private final CapturedOutput captured = new CapturedOutput();
    private final OutputBuffer scratch = captured.getBuffer();
    /** The symbol of each dictionary code, plus one; zero where there is none yet. */
    private final Map<Column, int[]> successorSymbolsByColumn = new HashMap<>();

    private @Nullable Column lastColumn;
    private int[] codes = NO_CODES;
    private int[] successorSymbols = NO_CODES;

    private @Nullable String @Nullable [] cachedStrings;
    private int[] cachedHashes = NO_CODES;
    private int[] cachedSymbols = NO_CODES;

    EntryEncoder(EmissionCodec codec, boolean printsText, RowScope scope, EmissionColumn output) {
        this.codec = codec;
        this.printsText = printsText;
        this.scope = scope;
        this.output = output;
        kind = codec.getKind();
        acceptsUntrustedBytes = kind != EntryKind.SERIALIZED || codec.acceptsUntrustedBytes();
        capturesWritables = kind == EntryKind.SERIALIZED && !printsText && acceptsUntrustedBytes;
    }

    EmissionCodec getCodec() {
        return codec;
    }

    EntryKind getKind() {
        return kind;
    }

    boolean acceptsUntrustedBytes() {
        return acceptsUntrustedBytes;
    }

    /** Returns the object's entry. If {@link #isLate} holds afterwards, the entry is meaningless. */
    long encode(Object object) throws IOException {
        // The commonest classes come first, in a method that is small enough to be inlined.
        if (kind == EntryKind.TEXT && object instanceof SymbolicText text) {
            return encodeText(text);
        }
        if (kind == EntryKind.LONG && object.getClass() == LongWritable.class) {
            return ((LongWritable) object).get();
        }
        return kind == EntryKind.INT && object.getClass() == IntWritable.class
                ? ((IntWritable) object).get()
                : encodeOther(object);
    }

    private long encodeOther(Object object) throws IOException {
        if (object instanceof OffsetKey key) {
            return key.isWithheld() && kind == EntryKind.LONG
                    ? PENDING
                    : codec.encode(new LongWritable(key.get()), output);
        }
        return kind == EntryKind.SERIALIZED ? serialize(object) : codec.encode(object, output);
    }

    /** Whether {@code object}, for which {@link #encode} just returned {@code entry}, needs something withheld. */
    boolean isLate(Object object, long entry) {
        return entry == PENDING && (kind.hasSymbols() || (object instanceof OffsetKey key && key.isWithheld()));
    }

    /** Writes the object that was just encoded as {@code entry}. */
    void writeLate(Object object, long entry, LateEmissions late) {
        if (kind == EntryKind.TEXT && object instanceof SymbolicText text && text.findTerm() instanceof Term term) {
            term.writeProgram(late);
        } else if (!isLate(object, entry)) {
            writeEntry(entry, late);
        } else if (kind == EntryKind.LONG) {
            late.writeOffset();
        } else {
            late.writeCaptured(captured);
        }
    }

    void writeEntry(long entry, LateEmissions late) {
        if (kind.hasSymbols()) {
            int[] offsets = output.getSymbolOffsets();
            late.writeBytes(
                    output.getSymbolBytes(), offsets[(int) entry], offsets[(int) entry + 1] - offsets[(int) entry]);
        } else {
            late.writeNumber(kind, entry);
        }
    }

    /** Returns equal objects for equal entries. */
    Object describeEntry(int emissionIndex) {
        long entry = output.getEntries()[emissionIndex];
        int[] offsets = output.getSymbolOffsets();
        return kind.hasSymbols()
                ? ByteString.copyFrom(
                        output.getSymbolBytes(), offsets[(int) entry], offsets[(int) entry + 1] - offsets[(int) entry])
                : (Object) entry;
    }

    /** Returns the symbol of a visible field; the rows that share a dictionary code share it. */
    private int addField(Column column, int rowIndex) {
        if (column != lastColumn) {
            selectColumn(column);
        }
        if (codes == NO_CODES) {
            return copyField(column, rowIndex);
        }
        int code = codes[rowIndex];
        int successor = successorSymbols[code];
        if (successor == 0) {
            successor = copyField(column, rowIndex) + 1;
            successorSymbols[code] = successor;
        }
        return successor - 1;
    }

    private int addBytes(OutputBuffer bytes) {
        return output.addSymbol(bytes.getBytes(), 0, bytes.getLength());
    }

    private long encodeText(SymbolicText text) {
        Term term = text.findTerm();
        return term instanceof FieldTerm field && !field.isWithheld()
                ? addField(field.getColumn(), scope.getRowIndex())
                : encodeOtherText(text, term);
    }

    private long encodeOtherText(SymbolicText text, @Nullable Term term) {
        if (term == null) {
            return text.getPending() instanceof String string
                    ? addString(string)
                    : output.addSymbol(text.getBytes(), 0, text.getLength());
        }

        if (term.isWithheld()) {
            return PENDING;
        }
        scratch.reset();
        term.appendUtf8(scratch);
        return addBytes(scratch);
    }

    private long serialize(Object object) throws IOException {
        captured.reset();
        if (capturesWritables && codec.hasDeclaredClass(object)) {
            codec.writeObject(object, captured);
        } else if (printsText && object instanceof SymbolicText text && text.findTerm() instanceof Term term) {
            // The printed form that EmissionCodec specifies.
            captured.write(0);
            captured.writeTerm(term, CapturedOutput.Encoding.UTF8);
        } else {
            // A job without a reducer may emit null, or any object that prints.
            return codec.encode(object == null ? object : Objects.requireNonNull(Guards.materialize(object)), output);
        }
        return captured.getGapCount() > 0 ? PENDING : addBytes(scratch);
    }

    /** Short strings mostly repeat, so a direct-mapped cache spares the consumer most of its hashing. */
    private int addString(String string) {
        if (string.length() > MAX_CACHED_STRING_LENGTH) {
            return copyString(string);
        }
        if (cachedStrings == null) {
            cachedStrings = new String[CACHED_STRING_COUNT];
            cachedHashes = new int[CACHED_STRING_COUNT];
            cachedSymbols = new int[CACHED_STRING_COUNT];
        }
        int hash = string.hashCode();
        int slot = (hash ^ hash >>> 16) & (CACHED_STRING_COUNT - 1);
        if (cachedHashes[slot] != hash || !string.equals(cachedStrings[slot])) {
            cachedHashes[slot] = hash;
            cachedStrings[slot] = string;
            cachedSymbols[slot] = copyString(string);
        }
        return cachedSymbols[slot];
    }

    private int copyString(String string) {
        scratch.reset();
        Term.appendUtf8(string, scratch);
        return addBytes(scratch);
    }

    private int copyField(Column column, int rowIndex) {
        if (column.getFacts().ascii()) {
            FieldBytes field = column.readField(rowIndex);
            return output.addSymbol(field.array, field.offset, field.length);
        }
        scratch.reset();
        column.appendUtf8(rowIndex, false, scratch);
        return addBytes(scratch);
    }

    private void selectColumn(Column column) {
        ColumnVector vector = column.getVector();
        int size = vector.getDictionarySize();
        codes = size == 0 ? NO_CODES : vector.getCodes();
        successorSymbols = successorSymbolsByColumn.computeIfAbsent(column, _ -> new int[size]);
        lastColumn = column;
    }
}
