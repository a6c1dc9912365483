package dev.cordon.runtime;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields of one column of one block as symbols, which several jobs emit. Like the block, it belongs to one thread. */
public final class SharedSymbols {
    private final int columnIndex;
    private final EmissionColumn symbols;
    private final int[] symbolsByRow;
    private int useCount;
    private @Nullable Object dictionary;
    private int[] ids = new int[0];

    /** Takes ownership of the arguments. */
    public SharedSymbols(int columnIndex, EmissionColumn symbols, int[] symbolsByRow) {
        this.columnIndex = columnIndex;
        this.symbols = symbols;
        this.symbolsByRow = symbolsByRow;
    }

    public int getColumnIndex() {
        return columnIndex;
    }

    /** Callers must not modify it. */
    public EmissionColumn getSymbols() {
        return symbols;
    }

    /** Callers must not modify it. */
    public int[] getSymbolsByRow() {
        return symbolsByRow;
    }

    /** Whether several batches have had these symbols as keys. */
    public boolean isReused() {
        return useCount > 1;
    }

    /** Returns each symbol's ID in {@code newDictionary}, which {@code intern} computes for the first job that asks. */
    public int[] getIds(Object newDictionary, Function<EmissionColumn, int[]> intern) {
        if (dictionary != newDictionary) {
            ids = intern.apply(symbols);
            dictionary = newDictionary;
        }
        return ids;
    }

    void recordUse() {
        useCount++;
    }
}
