package dev.cordon.gateway;

import static dev.cordon.gateway.MappedCounter.LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.link.EpochBytes;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.WorkerEpochBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The bytes that this gateway has counted on its sockets to each worker in each recent epoch, in mapped memory. A slot
 * is a key, which is zero in a free slot, and a counter. Thread-safe.
 */
final class EpochSlots {
    private static final int SLOT_COUNT = 4_096;
    private static final long SLOT_BYTES = Long.BYTES + MappedCounter.BYTES;
    static final long BYTES = SLOT_COUNT * SLOT_BYTES;
    /** Above what flow control lets the connections of one epoch hold unread. It bounds the effect of a false report. */
    static final long MAX_UNCOUNTED_BYTES = 64 << 20;

    record Slot(MemorySegment memory) {
        MappedCounter getCounter() {
            return new MappedCounter(memory.asSlice(Long.BYTES));
        }

        private long getKey() {
            return (long) LONG.getVolatile(memory, 0L);
        }

        private void setKey(long key) {
            LONG.setVolatile(memory, 0L, key);
        }
    }

    private final Deque<Slot> freeSlots = new ArrayDeque<>();
    /** The slots of ended epochs that await their worker's report. */
    private final SequencedMap<Long, Slot> closedSlotsByKey = new LinkedHashMap<>();

    EpochSlots(MemorySegment memory) {
        for (int index = 0; index < SLOT_COUNT; index++) {
            closeSlot(new Slot(memory.asSlice(index * SLOT_BYTES, SLOT_BYTES)));
        }
    }

    /** Reuses the oldest closed slot when none is free. When all are open, the result is not in the file. */
    synchronized Slot openSlot(long epoch, String workerId) {
        Slot slot = freeSlots.pollFirst();
        if (slot == null) {
            Map.Entry<Long, Slot> oldest = closedSlotsByKey.pollFirstEntry();
            slot = oldest != null ? oldest.getValue() : new Slot(Arena.ofAuto().allocate(SLOT_BYTES, Long.BYTES));
        }
        slot.memory.fill((byte) 0);
        slot.setKey(computeKey(epoch, workerId));
        return slot;
    }

    synchronized void closeSlot(Slot slot) {
        if (slot.getKey() == 0 || closedSlotsByKey.putIfAbsent(slot.getKey(), slot) != null) {
            freeSlot(slot);
        }
    }

    /** Returns what {@code report} has beyond the count of a closed slot, and zero for any later report of its epoch. */
    synchronized LinkBytes takeUncountedBytes(WorkerEpochBytes report) {
        EpochBytes reported = report.getBytes();
        Slot slot = closedSlotsByKey.remove(computeKey(reported.getEpoch(), report.getWorkerId()));
        if (slot == null) {
            return LinkBytes.getDefaultInstance();
        }
        LinkBytes counted = slot.getCounter().get();
        freeSlot(slot);
        return LinkBytes.newBuilder()
                .setToUntrusted(
                        Math.clamp(reported.getToUntrusted() - counted.getToUntrusted(), 0, MAX_UNCOUNTED_BYTES))
                .setToTrusted(Math.clamp(reported.getToTrusted() - counted.getToTrusted(), 0, MAX_UNCOUNTED_BYTES))
                .build();
    }

    private void freeSlot(Slot slot) {
        slot.setKey(0);
        freeSlots.addLast(slot);
    }

    private static long computeKey(long epoch, String workerId) {
        return Hashing.sha256()
                .newHasher()
                .putLong(epoch)
                .putString(workerId, UTF_8)
                .hash()
                .asLong();
    }
}
