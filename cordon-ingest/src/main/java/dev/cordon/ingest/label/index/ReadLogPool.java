package dev.cordon.ingest.label.index;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Reuses the logs of consecutive searches, since a new one for each block would fill the old generation. An idle log keeps no
 * heap from other tasks. Thread-safe.
 */
public final class ReadLogPool {
    private final int maxReads;
    private final Deque<WeakReference<ReadLog>> idleLogs = new ConcurrentLinkedDeque<>();

    public ReadLogPool() {
        this(ReadLog.DEFAULT_MAX_READS);
    }

    /** @param maxReads bounds the heap of a search, which writes its postings after this many reads */
    public ReadLogPool(int maxReads) {
        this.maxReads = maxReads;
    }

    ReadLog takeLog() {
        for (WeakReference<ReadLog> idle; (idle = idleLogs.pollFirst()) != null; ) {
            if (idle.get() instanceof ReadLog log) {
                return log;
            }
        }
        return new ReadLog(maxReads);
    }

    void returnLog(ReadLog log) {
        idleLogs.addFirst(new WeakReference<>(log));
    }
}
