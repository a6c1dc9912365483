package dev.cordon.ingest.label.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexMemoryTest {
    private static final long SEGMENT_BYTES = 1 << 20;

    @TempDir
    Path directory;

    @Test
    void filesGrowToAQuarterOfTheFreeSpace() throws IOException {
        AtomicLong diskBytes = new AtomicLong(28 * SEGMENT_BYTES);
        IndexMemory memory = new IndexMemory(directory, mappedBytes -> diskBytes.get() - mappedBytes);
        MemorySegment first = memory.allocate(SEGMENT_BYTES);
        for (int index = 1; index < 7; index++) {
            memory.allocate(SEGMENT_BYTES);
        }

        assertThatIOException()
                .isThrownBy(() -> memory.allocate(SEGMENT_BYTES))
                .withMessageContaining("share of the disk");
        assertThat(memory.isFull()).isTrue();

        memory.release(first);
        assertThat(memory.isFull()).isFalse();
        assertThat(memory.allocate(SEGMENT_BYTES).address()).isEqualTo(first.address());
        diskBytes.set(60 * SEGMENT_BYTES);
        assertThat(memory.allocate(SEGMENT_BYTES).byteSize()).isEqualTo(SEGMENT_BYTES);
    }

    @Test
    void directoryIsCreatedBeforeItsSpaceIsRead() throws IOException {
        assertThat(new IndexMemory(directory.resolve("new")).allocate(8).byteSize())
                .isEqualTo(8);
    }
}
