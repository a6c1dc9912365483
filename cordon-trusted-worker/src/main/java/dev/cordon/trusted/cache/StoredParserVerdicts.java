package dev.cordon.trusted.cache;

import com.google.common.util.concurrent.Futures;
import dev.cordon.protocol.verdict.ParserCallKey;
import dev.cordon.runtime.symbolic.ParserVerdicts;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link ParserVerdicts} in a {@link VerdictStore} until it is closed. It uses the disk on a thread of its own, since the
 * file accesses of a mapper's thread count as the job's.
 */
public final class StoredParserVerdicts implements ParserVerdicts.Store, AutoCloseable {
    private final VerdictStore store;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("parser-verdicts").factory());

    private StoredParserVerdicts(VerdictStore store) {
        this.store = store;
    }

    public static StoredParserVerdicts open(VerdictStore store) {
        StoredParserVerdicts verdicts = new StoredParserVerdicts(store);
        verdicts.executor.prestartCoreThread();
        ParserVerdicts.addStore(verdicts);
        return verdicts;
    }

    @Override
    public byte @Nullable [] findMisreadRows(ParserCallKey key) {
        try {
            return Futures.getUnchecked(executor.submit(() -> store.findValue(key)));
        } catch (RejectedExecutionException _) {
            return null;
        }
    }

    /** Waits for the write, so that it precedes the end of the job, after which a purge erases again. */
    @Override
    public void putMisreadRows(ParserCallKey key, byte[] rows) {
        try {
            Futures.getUnchecked(executor.submit(() -> store.putValue(key, rows)));
        } catch (RejectedExecutionException _) {
            // The worker is closed.
        }
    }

    @Override
    public void close() {
        ParserVerdicts.removeStore(this);
        executor.shutdown();
    }
}
