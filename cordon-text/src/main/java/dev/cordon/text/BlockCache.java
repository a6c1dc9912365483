package dev.cordon.text;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of pure text operations that the jobs of one block share. It belongs to one thread, and ends with the
 * block. Once its memory budget is spent, it accepts no more results, and later rows are computed by each job.
 */
public final class BlockCache {
    /** From this length on, a library operation on a text costs more than a lookup. */
    static final int MIN_LONG_TEXT_LENGTH = 48;

    /** For more rows, the collector's copying of {@link PlainTokens} costs more than a dictionary. */
    private static final int MAX_PLAIN_ROW_COUNT = 256;

    private static final long BUDGET_BYTES = Math.min(
            256L << 20,
            Runtime.getRuntime().maxMemory() / 4 / Runtime.getRuntime().availableProcessors());
    private static final ThreadLocal<@Nullable BlockCache> ACTIVE = new ThreadLocal<>();
    /** Between jobs, and after the block's last one, the collector may take the cache. */
    private static final ThreadLocal<@Nullable SoftReference<BlockCache>> LATEST = new ThreadLocal<>();

    private final WeakReference<Object> block;
    private final long budgetBytes;
    private final Map<Object, ResultTable> tables = new HashMap<>();
    private final Map<String, String> longTexts = new HashMap<>();
    private @Nullable TokenDictionary dictionary;
    private @Nullable ResultTable lastTable;
    private long remainingBytes;
    private boolean hasFewRows;
    private ReuseDetector.Run run = new ReuseDetector.Run(0, 0);

    private BlockCache(Object block, long budgetBytes) {
        this.block = new WeakReference<>(block);
        this.budgetBytes = budgetBytes;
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
        cache.run = new ReuseDetector.Run(cache.run.index() + 1, 0);
        cache.hasFewRows = false;
        cache.tables.values().forEach(ResultTable::beginRun);
        ACTIVE.set(cache);
    }

    /** Names the job of the current run by an object that is the same in its other blocks. It affects only speed. */
    public static void identifyJob(Object job) {
        if (ACTIVE.get() instanceof BlockCache cache) {
            cache.run = new ReuseDetector.Run(cache.run.index(), System.identityHashCode(job));
        }
    }

    /** Says that the current run maps only {@code rowCount} of the block's rows. It affects only speed. */
    public static void expectRows(int rowCount) {
        if (ACTIVE.get() instanceof BlockCache cache) {
            cache.hasFewRows = rowCount <= MAX_PLAIN_ROW_COUNT;
        }
    }

    /** Ends the run that {@link #enterBlock} started. */
    public static void exitBlock() {
        ACTIVE.set(null);
    }

    /** Returns the table of {@code operation}, or null outside a run and where sharing does not pay. */
    static @Nullable ResultTable findTable(Object operation, String argument) {
        BlockCache cache = ACTIVE.get();
        if (cache == null) {
            return null;
        }
        ResultTable table = cache.lastTable;
        if (table == null || table.operation != operation) {
            table = cache.loadTable(operation);
        }
        return table == null || table.isDisabled() || !table.reuse.observeCall(cache.run, argument) ? null : table;
    }

    private @Nullable ResultTable loadTable(Object operation) {
        lastTable = tables.get(operation);
        if (lastTable == null && hasBudget()) {
            lastTable = new ResultTable(this, operation);
            tables.put(operation, lastTable);
            chargeBytes(ResultTable.EMPTY_TABLE_BYTES);
        }
        return lastTable;
    }

    TokenDictionary getDictionary() {
        if (dictionary == null) {
            dictionary = new TokenDictionary(this);
        }
        return dictionary;
    }

    /** A dictionary costs a cache miss for each rare token in every pass, so it serves only to bound the memory. */
    boolean keepsPlainTokens() {
        return hasFewRows && remainingBytes > budgetBytes / 2;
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
