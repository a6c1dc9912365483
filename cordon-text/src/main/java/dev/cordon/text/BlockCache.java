package dev.cordon.text;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The results of pure text operations that the jobs of one block share. It belongs to one thread, and ends with the
 * block. Once its memory budget is spent, it accepts no more results, and later rows are computed by each job.
 */
public final class BlockCache {
    /** From this length on, a library operation on a text costs more than a lookup. */
    static final int MIN_LONG_TEXT_LENGTH = 48;

    private static final long BUDGET_BYTES = Math.min(
            256L << 20,
            Runtime.getRuntime().maxMemory() / 4 / Runtime.getRuntime().availableProcessors());
    private static final ThreadLocal<@Nullable BlockCache> ACTIVE = new ThreadLocal<>();
    /** Between jobs, and after the block's last one, the collector may take the cache. */
    private static final ThreadLocal<@Nullable SoftReference<BlockCache>> LATEST = new ThreadLocal<>();

    /**
     * The operations that several jobs used in the latest block in which this thread used them. Storing costs more than
     * it saves for one job, so any other operation is stored only from its second job on.
     */
    private static final ThreadLocal<Set<Object>> SHARED_OPERATIONS = ThreadLocal.withInitial(HashSet::new);

    private static final int MAX_SHARED_OPERATIONS = 1024;

    private final WeakReference<Object> block;
    private final Map<Object, ResultTable> tables = new HashMap<>();
    private final Map<String, String> longTexts = new HashMap<>();
    private @Nullable TokenDictionary dictionary;
    private @Nullable ResultTable lastTable;
    private long remainingBytes;
    private int runIndex;

    private BlockCache(Object block, long budgetBytes) {
        this.block = new WeakReference<>(block);
        remainingBytes = budgetBytes;
    }

    /** Starts a job's run on this thread. Consecutive runs share results if {@code block} is the same object. */
    public static void enterBlock(Object block) {
        enterBlock(block, BUDGET_BYTES);
    }

    static void enterBlock(Object block, long budgetBytes) {
        SoftReference<BlockCache> latest = LATEST.get();
        BlockCache cache = latest == null ? null : latest.get();
        if (cache == null || !cache.block.refersTo(block)) {
            cache = new BlockCache(block, budgetBytes);
            LATEST.set(new SoftReference<>(cache));
        }
        cache.runIndex++;
        cache.lastTable = null;
        ACTIVE.set(cache);
    }

    /** Ends the run that {@link #enterBlock} started. */
    public static void exitBlock() {
        ACTIVE.set(null);
    }

    /** Returns the table of {@code operation}, or null outside a run and where sharing does not pay. */
    static @Nullable ResultTable findTable(Object operation) {
        BlockCache cache = ACTIVE.get();
        if (cache == null) {
            return null;
        }
        ResultTable table = cache.lastTable;
        if (table == null || table.operation != operation) {
            table = cache.loadTable(operation);
        }
        return table == null || table.isDisabled() ? null : table;
    }

    private @Nullable ResultTable loadTable(Object operation) {
        lastTable = tables.get(operation);
        if (lastTable == null && hasBudget()) {
            lastTable = new ResultTable(this, operation);
            tables.put(operation, lastTable);
            chargeBytes(ResultTable.EMPTY_TABLE_BYTES);
            lastTable.runIndex = runIndex;
            lastTable.isShared = SHARED_OPERATIONS.get().remove(operation);
        } else if (lastTable != null && lastTable.runIndex != runIndex) {
            lastTable.runIndex = runIndex;
            lastTable.isShared = true;
            Set<Object> operations = SHARED_OPERATIONS.get();
            if (operations.size() == MAX_SHARED_OPERATIONS) {
                operations.clear();
            }
            operations.add(operation);
        }
        return lastTable;
    }

    TokenDictionary getDictionary() {
        if (dictionary == null) {
            dictionary = new TokenDictionary(this);
        }
        return dictionary;
    }

    boolean hasBudget() {
        return remainingBytes > 0;
    }

    void chargeBytes(long byteCount) {
        remainingBytes -= byteCount;
    }

    /** Returns an equal string for a table to keep. A long text is kept and charged once for all tables. */
    String retainText(String text) {
        String retained = longTexts.putIfAbsent(text, text);
        if (retained != null) {
            return retained;
        }
        chargeBytes(ResultTable.ENTRY_BYTES + text.length());
        return text;
    }
}
