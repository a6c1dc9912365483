package dev.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.WorkerEpochBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes that this gateway has counted on its sockets to each worker in each open epoch, in mapped memory. A slot
 * is a key and a counter. One that is in use when the process starts belongs to a killed process. Thread-safe.
 */
final class EpochSlots {
    private static final int SLOT_COUNT = 4_096;
    private static final long SLOT_BYTES = Long.BYTES + MappedCounter.BYTES;
    static final long BYTES = SLOT_COUNT * SLOT_BYTES;
    /** Above what flow control lets the connections of one epoch hold unread. It bounds the effect of a false report. */
    static final long MAX_UNCOUNTED_BYTES = 64 << 20;

    /** Counts until it is closed. */
    final class Slot implements AutoCloseable {
        private final MemorySegment memory;
        private final MappedCounter counter;

        private Slot(MemorySegment memory) {
            this.memory = memory;
            this.counter = new MappedCounter(memory.asSlice(Long.BYTES));
        }

        MappedCounter getCounter() {
            return counter;
        }

        @Override
        public void close() {
            synchronized (EpochSlots.this) {
                MappedCounter.LONG.setVolatile(memory, 0L, 0L);
                freeSlots.addLast(this);
            }
        }
    }

    private final Deque<Slot> freeSlots = new ArrayDeque<>();
    private final Map<Long, Slot> orphansByKey = new HashMap<>();

    EpochSlots(MemorySegment memory) {
        for (int index = 0; index < SLOT_COUNT; index++) {
            Slot slot = new Slot(memory.asSlice(index * SLOT_BYTES, SLOT_BYTES));
            long key = (long) MappedCounter.LONG.getVolatile(slot.memory, 0L);
            // Orphans that no worker reports must not take every slot.
            if (key == 0 || orphansByKey.size() == SLOT_COUNT / 2 || orphansByKey.putIfAbsent(key, slot) != null) {
                slot.close();
            }
        }
    }

    /** When every slot is in use, the result counts in memory that does not outlive the process. */
    synchronized Slot openSlot(long epoch, String workerId) {
        Slot slot = freeSlots.isEmpty() ? new Slot(Arena.ofAuto().allocate(SLOT_BYTES, Long.BYTES)) : freeSlots.removeFirst();
        slot.memory.fill((byte) 0);
        MappedCounter.LONG.setVolatile(slot.memory, 0L, computeKey(epoch, workerId));
        return slot;
    }

    /** Returns what {@code report} has beyond a killed process's count, and zero for any later report of that epoch. */
    synchronized LinkBytes takeUncountedBytes(WorkerEpochBytes report) {
        try (Slot slot = orphansByKey.remove(computeKey(report.getBytes().getEpoch(), report.getWorkerId()))) {
            if (slot == null) {
                return LinkBytes.getDefaultInstance();
            }
            LinkBytes counted = slot.counter.get();
            return LinkBytes.newBuilder()
                    .setToUntrusted(Math.clamp(report.getBytes().getToUntrusted() - counted.getToUntrusted(), 0, MAX_UNCOUNTED_BYTES))
                    .setToTrusted(Math.clamp(report.getBytes().getToTrusted() - counted.getToTrusted(), 0, MAX_UNCOUNTED_BYTES))
                    .build();
        }
    }

    private static long computeKey(long epoch, String workerId) {
        return Hashing.sha256().newHasher().putLong(epoch).putString(workerId, UTF_8).hash().asLong();
    }
}
