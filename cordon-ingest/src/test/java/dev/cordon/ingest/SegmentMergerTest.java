package dev.cordon.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.label.dictionary.DictionaryIndex;
import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.ingest.label.dictionary.EntryRange;
import dev.cordon.ingest.label.dictionary.SegmentMerger;
import dev.cordon.ingest.label.entry.SegmentSpool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentMergerTest {
    private static List<DictionarySegment> mergeSegments(
            Path directory, List<DictionarySegment> previous, List<long[]> additions, List<long[]> removals)
            throws IOException {
        List<DictionarySegment> merged = new ArrayList<>();
        try (SegmentSpool added = new SegmentSpool(directory, _ -> {});
                SegmentSpool removed = new SegmentSpool(directory, _ -> {})) {
            for (long[] entries : additions) {
                added.addSegment(entries);
            }
            for (long[] entries : removals) {
                removed.addSegment(entries);
            }
            SegmentMerger merger = new SegmentMerger(
                    added, removed, segment -> merged.add(DictionarySegment.decode(ByteBuffer.wrap(segment.encode()))));
            for (DictionarySegment segment : previous) {
                merger.mergeSegment(segment);
            }
            merger.finishMerge();
        }
        return merged;
    }

    private static long[] sortDistinct(Stream<long[]> segments) {
        return segments.flatMapToLong(LongStream::of).sorted().distinct().toArray();
    }

    @Test
    void anEntryStaysUntilItsLastSegmentIsRemoved(@TempDir Path directory) throws IOException {
        Random random = new Random(7);
        long[] values = random.longs(2_000_000).map(value -> value | 1).toArray();
        List<long[]> segments = Stream.generate(() -> LongStream.concat(
                        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE),
                        random.ints(700_000, 0, values.length).mapToLong(index -> values[index])))
                .limit(6)
                .map(entries -> entries.sorted().distinct().toArray())
                .toList();

        List<DictionarySegment> first = mergeSegments(directory, List.of(), segments.subList(0, 4), List.of());
        List<DictionarySegment> second =
                mergeSegments(directory, first, segments.subList(4, 6), segments.subList(0, 3));

        long[] expected = sortDistinct(segments.stream().skip(3));
        assertThat(second).hasSize(2);
        assertThat(Arrays.mismatch(
                        expected,
                        second.stream()
                                .flatMapToLong(segment -> LongStream.of(segment.entries()))
                                .toArray()))
                .isEqualTo(-1);
        DictionaryIndex index = new DictionaryIndex(directory);
        for (DictionarySegment segment : second) {
            index = index.addEntries(segment.entries(), second.size());
        }
        DictionaryIndex merged = index;
        assertThat(LongStream.of(values)
                        .filter(entry -> merged.getFlags(entry & ~0xFDL) != 0)
                        .count())
                .isEqualTo(expected.length - 2);
        assertThat(mergeSegments(directory, second, List.of(), segments.subList(3, 6)))
                .isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8_192, 8_193, 100_000})
    void spoolGivesEachEntryWithItsCountAndReadsEachByteOnce(int runEntries, @TempDir Path directory)
            throws IOException {
        Random random = new Random(runEntries);
        Map<Long, Integer> expected = new TreeMap<>();
        Map<Long, Integer> actual = new LinkedHashMap<>();
        LongAdder readBytes = new LongAdder();
        long entryCount = 0;
        try (SegmentSpool spool = new SegmentSpool(directory, readBytes::add, runEntries)) {
            while (entryCount < Math.min(200_000, 50 * runEntries)) {
                long[] entries = random.longs(random.nextInt(20 * Math.min(50, runEntries)), -20_000, 20_000)
                        .sorted()
                        .toArray();
                LongStream.of(entries).forEach(entry -> expected.merge(entry, 1, Integer::sum));
                spool.addSegment(entries);
                entryCount += entries.length;
            }
            while (spool.hasEntry()) {
                long entry = spool.peekEntry();
                assertThat(actual.put(entry, spool.takeEntries(entry))).isNull();
            }
        }

        assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(readBytes.sum()).isEqualTo(entryCount * Long.BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 140})
    void rangesTogetherGiveEachEntryOfASegmentOnce(int rangeCount) throws IOException {
        Random random = new Random(rangeCount);
        List<EntryRange> ranges = IntStream.range(0, rangeCount)
                .mapToObj(index -> EntryRange.create(index, rangeCount))
                .toList();
        for (int entryCount : new int[] {0, 1, 50, 3_000, 200_000}) {
            // The others are below or above where uniform hashes would be.
            for (long skew : new long[] {0, Long.MIN_VALUE >> 3, Long.MAX_VALUE >> 3}) {
                long[] entries = sortDistinct(Stream.of(
                        random.longs(entryCount).toArray(),
                        random.ints(skew == 0 ? 0 : entryCount / 4)
                                .mapToLong(low -> skew + low)
                                .toArray(),
                        ranges.stream()
                                .flatMapToLong(range -> LongStream.of(range.first(), range.last()))
                                .toArray()));
                byte[] encoded = new DictionarySegment(entries).encode();
                LongStream.Builder actual = LongStream.builder();
                LongAdder readBytes = new LongAdder();
                for (EntryRange range : ranges) {
                    LongStream.of(range.tryReadEntries(encoded.length, (offset, length) -> {
                                        readBytes.add(length);
                                        return Optional.of(ByteBuffer.wrap(encoded, (int) offset, length));
                                    })
                                    .orElseGet(() -> {
                                        readBytes.add(encoded.length);
                                        return range.selectEntries(new DictionarySegment(entries))
                                                .entries();
                                    }))
                            .forEach(actual);
                }

                assertThat(Arrays.mismatch(actual.build().toArray(), entries)).isEqualTo(-1);
                if (skew == 0 && entryCount == 200_000) {
                    assertThat(readBytes.sum()).isLessThan(3L * encoded.length);
                }
            }
        }
    }

    @Test
    void firstRangeRefusesASegmentOfAnotherVersion() {
        ByteBuffer encoded = ByteBuffer.wrap(
                new DictionarySegment(new Random(1).longs(10_000).sorted().toArray()).encode());
        encoded.putInt(Integer.BYTES, 99);

        assertThatThrownBy(() -> EntryRange.create(0, 10)
                        .tryReadEntries(
                                encoded.capacity(),
                                (offset, length) -> Optional.of(encoded.slice((int) offset, length))))
                .hasMessageContaining("unsupported version");
    }

    @Test
    void refusesToRemoveAnEntryThatIsNotCounted(@TempDir Path directory) {
        List<DictionarySegment> previous = List.of(new DictionarySegment(new long[] {3, 7}, new int[] {1, 1}));

        for (long[] removed : List.of(new long[] {5}, new long[] {3, 3}, new long[] {9})) {
            assertThatThrownBy(() -> mergeSegments(directory, previous, List.of(), List.of(removed)))
                    .hasMessageContaining("does not count");
        }
    }
}
