package dev.cordon.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.DictionaryIndex;
import dev.cordon.ingest.label.dictionary.ForwardingIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DictionaryIndexTest {
    /** Sizes the tables beyond what the heap holds. */
    private static final int LARGE_RANGE_COUNT = 100;

    private final long[] entries = new Random(1).longs(40_000).toArray();

    @TempDir
    Path directory;

    @Test
    void onlyALargeIndexNeedsTheDisk() throws IOException {
        Path unwritable = Files.createFile(directory.resolve("file")).resolve("dictionary");
        DictionaryIndex small = new DictionaryIndex(unwritable).addEntries(entries, 1);
        DictionaryIndex large = new DictionaryIndex(directory).addEntries(entries, LARGE_RANGE_COUNT);

        assertThat(LongStream.of(entries))
                .anyMatch(entry -> small.getFlags(entry & ~0xFL) != 0)
                .allMatch(entry -> small.getFlags(entry & ~0xFL) == large.getFlags(entry & ~0xFL));
        assertThatThrownBy(() -> small.addEntries(entries, LARGE_RANGE_COUNT)).isInstanceOf(IOException.class);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void outgrownAndReleasedTablesAreUnmappedAndTheirReadersGoOn() throws IOException {
        DictionaryIndex first = new DictionaryIndex(directory).addEntries(entries, LARGE_RANGE_COUNT);
        long mappingCount = countMappings();
        List<Integer> expectedFlags = listFlags(first);

        DictionaryIndex grown = first.addEntries(entries, 2 * LARGE_RANGE_COUNT);
        assertThat(countMappings()).isPositive().isEqualTo(mappingCount);
        assertThat(listFlags(new ForwardingIndex(first, _ -> grown))).isEqualTo(expectedFlags);

        grown.releaseFiles();
        assertThat(countMappings()).isZero();
        assertThatThrownBy(() -> listFlags(new ForwardingIndex(grown, _ -> {
                    throw new IOException("The catalog is unavailable");
                })))
                .isInstanceOf(UncheckedIOException.class);
    }

    private List<Integer> listFlags(Dictionary dictionary) {
        return LongStream.of(entries)
                .mapToObj(entry -> dictionary.getFlags(entry & ~0xFL))
                .toList();
    }

    private long countMappings() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains(directory.toString()))
                .count();
    }
}
