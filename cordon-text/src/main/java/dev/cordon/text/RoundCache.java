package dev.cordon.text;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of pure text operations that jobs share while they map the same few rows in turn. It belongs to one
 * thread. Once a round's memory budget is spent, it accepts no more results, and each job computes its own.
 */
public final class RoundCache implements AutoCloseable {
    /** From this length on, a library operation on a text costs more than a lookup. */
    static final int MIN_LONG_TEXT_LENGTH = 48;

    static final long BUDGET_BYTES = 8L << 20;

    private static final int MAX_TABLE_COUNT = 256;
    private static final ThreadLocal<@Nullable RoundCache> ACTIVE = new ThreadLocal<>();

    private final Map<Object, ResultTable> tables = new HashMap<>();
    private @Nullable ResultTable lastTable;
    private final SharedAnchors anchors = new SharedAnchors(this);
    private long usedBytes;
    private int turnIndex;
    private boolean hasLongText;

    private RoundCache() {}

    /** Makes a new cache the calling thread's, until it is closed. */
    public static RoundCache open() {
        RoundCache cache = new RoundCache();
        ACTIVE.set(cache);
        return cache;
    }

    @Override
    public void close() {
        ACTIVE.set(null);
    }

    /** Starts one job's part of a round. */
    public void beginTurn() {
        turnIndex++;
        lastTable = null;
        hasLongText = false;
    }

    /** Whether the current turn has asked for a result of a long text. */
    public boolean hasLongText() {
        return hasLongText;
    }

    /** Drops all results, and returns about how many bytes they took. */
    public long endRound() {
        tables.values().forEach(ResultTable::clearResults);
        anchors.clearTexts();
        long byteCount = usedBytes;
        usedBytes = 0;
        return byteCount;
    }

    /** Returns the table of {@code operation}, or null without a cache and where sharing saves no time. */
    static @Nullable ResultTable findTable(Object operation, String argument) {
        RoundCache cache = ACTIVE.get();
        if (cache == null) {
            return null;
        }
        cache.hasLongText |= argument.length() >= MIN_LONG_TEXT_LENGTH;
        ResultTable table = cache.lastTable;
        if (table == null || table.operation != operation) {
            table = cache.loadTable(operation);
        }
        return table == null || table.isDisabled() ? null : table;
    }

    /** For a search of a long text; returns null without a cache. */
    static @Nullable SharedAnchors findAnchors() {
        RoundCache cache = ACTIVE.get();
        if (cache == null) {
            return null;
        }
        cache.hasLongText = true;
        return cache.anchors;
    }

    /** Returns the table of {@code operation} if the current turn has used no other since; otherwise null. */
    static @Nullable ResultTable findLastTable(Object operation) {
        return ACTIVE.get() instanceof RoundCache cache
                        && cache.lastTable instanceof ResultTable table
                        && table.operation == operation
                ? table
                : null;
    }

    private @Nullable ResultTable loadTable(Object operation) {
        ResultTable table = tables.get(operation);
        // An operation may hold a string of the row, such as a replacement.
        if (table == null && tables.size() < MAX_TABLE_COUNT) {
            table = new ResultTable(this, operation);
            tables.put(operation, table);
        }
        if (table != null) {
            table.enterTurn(turnIndex);
        }
        lastTable = table;
        return table;
    }

    boolean hasBudget() {
        return usedBytes < BUDGET_BYTES;
    }

    void chargeBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
