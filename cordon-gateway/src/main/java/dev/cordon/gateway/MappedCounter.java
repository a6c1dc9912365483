package dev.cordon.gateway;

import dev.cordon.protocol.pool.LinkBytes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/** Two longs of a mapped file: the bytes to the untrusted pool, and those to the trusted pool. Thread-safe. */
record MappedCounter(MemorySegment memory) {
    static final long BYTES = 2 * Long.BYTES;
    static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();

    void add(long bytesToUntrusted, long bytesToTrusted) {
        LONG.getAndAdd(memory, 0L, bytesToUntrusted);
        LONG.getAndAdd(memory, (long) Long.BYTES, bytesToTrusted);
    }

    LinkBytes get() {
        return LinkBytes.newBuilder()
                .setToUntrusted((long) LONG.getVolatile(memory, 0L))
                .setToTrusted((long) LONG.getVolatile(memory, (long) Long.BYTES))
                .build();
    }
}
