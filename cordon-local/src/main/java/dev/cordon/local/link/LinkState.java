package dev.cordon.local.link;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The emulated link's controls and byte counts, in a file that the emulator and its controllers all map. A change
 * therefore applies at once, and the counts outlive the emulator. The file holds seven native-order longs: magic number
 * with version, rate, round-trip time, a down bit for each direction, each direction's count and the
 * count of accepted bytes. They change in place, so there is no checksum.
 */
public final class LinkState {
    /** The rate of a link without a limit. */
    public static final long UNLIMITED_RATE = 0;

    private static final String FILE_NAME = "link.state";
    private static final long MAGIC_AND_VERSION = 0x434f_5244_4c4e_4b03L;
    private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();
    private static final long MAGIC_OFFSET = 0;
    private static final long RATE_OFFSET = 8;
    private static final long ROUND_TRIP_OFFSET = 16;
    private static final long DOWN_OFFSET = 24;
    private static final long COUNTS_OFFSET = 32;
    private static final long ACCEPTED_OFFSET = 48;
    private static final long FILE_BYTES = 56;

    /** Each direction has the whole rate. */
    public enum Direction {
        TO_UNTRUSTED,
        TO_TRUSTED
    }

    private final MemorySegment memory;

    private LinkState(MemorySegment memory) {
        this.memory = memory;
    }

    /** Maps the state in {@code directory}. A new link is up, unlimited and without delay. */
    public static LinkState open(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            MemorySegment memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
            long magic = (long) LONG.compareAndExchange(memory, MAGIC_OFFSET, 0L, MAGIC_AND_VERSION);
            if (magic != 0 && magic != MAGIC_AND_VERSION) {
                throw new IOException(file + " is not a link state file of this version");
            }
            return new LinkState(memory);
        }
    }

    public long getBitsPerSecond() {
        return (long) LONG.getVolatile(memory, RATE_OFFSET);
    }

    public void setBitsPerSecond(long bitsPerSecond) {
        LONG.setVolatile(memory, RATE_OFFSET, bitsPerSecond);
    }

    public Duration getRoundTripTime() {
        return Duration.ofNanos((long) LONG.getVolatile(memory, ROUND_TRIP_OFFSET));
    }

    public void setRoundTripTime(Duration roundTripTime) {
        LONG.setVolatile(memory, ROUND_TRIP_OFFSET, roundTripTime.toNanos());
    }

    public boolean isDown() {
        return (long) LONG.getVolatile(memory, DOWN_OFFSET) != 0;
    }

    boolean isDown(Direction direction) {
        return ((long) LONG.getVolatile(memory, DOWN_OFFSET) & getDownBit(direction)) != 0;
    }

    /** Stalls only {@code direction}, until {@link #setDown} is called. New connections are refused. */
    public void cutDirection(Direction direction) {
        LONG.setVolatile(memory, DOWN_OFFSET, getDownBit(direction));
    }

    /** While the link is down, open connections stall without being closed, and new ones are refused. */
    public void setDown(boolean isDown) {
        LONG.setVolatile(memory, DOWN_OFFSET, isDown ? -1L : 0L);
    }

    /** Returns the TCP payload bytes delivered so far, TLS framing included. */
    public long getByteCount(Direction direction) {
        return (long) LONG.getVolatile(memory, getCountOffset(direction));
    }

    /**
     * Returns the bytes of both directions that have entered the link. Unlike {@link #getByteCount}, that
     * includes what was then lost in a cut or met a reset socket, and the proxy's handshakes.
     */
    public long getAcceptedByteCount() {
        return (long) LONG.getVolatile(memory, ACCEPTED_OFFSET);
    }

    void addAcceptedBytes(long byteCount) {
        LONG.getAndAdd(memory, ACCEPTED_OFFSET, byteCount);
    }

    void addBytes(Direction direction, long byteCount) {
        LONG.getAndAdd(memory, getCountOffset(direction), byteCount);
    }

    private static long getDownBit(Direction direction) {
        return direction == Direction.TO_UNTRUSTED ? 1 : 2;
    }

    private static long getCountOffset(Direction direction) {
        return COUNTS_OFFSET + (direction == Direction.TO_UNTRUSTED ? 0 : Long.BYTES);
    }
}
