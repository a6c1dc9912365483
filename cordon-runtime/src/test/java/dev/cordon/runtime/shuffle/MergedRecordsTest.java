package dev.cordon.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes runs and merges them, with keys and positions at the edges of their encodings. */
class MergedRecordsTest {
    private static final byte[] KEY_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
    private static final long[] NUMBERS = {Long.MIN_VALUE, Long.MAX_VALUE, 0, 1L << 62};
    private static final Comparator<Emission> ORDER = Comparator.comparingLong(Emission::number)
            .thenComparing(Emission::hexKey)
            .thenComparingLong(Emission::position);

    @TempDir
    Path directory;

    enum Keys {
        NUMBERS,
        SHORT(0, 1, 7, 8, 9, 14, 15),
        /** The merge starts with short keys only, and meets a long one later. */
        MOSTLY_SHORT(0, 0, 1, 7, 8, 9, 14, 15, 15, 16),
        LONG(15, 16, 62, 63, 64, 65, 255, 256, 257);

        @SuppressWarnings("ImmutableEnumChecker")
        final int[] lengths;

        Keys(int... lengths) {
            this.lengths = lengths;
        }
    }

    private record Emission(long number, String hexKey, long position) {}

    @ParameterizedTest
    @EnumSource
    void mergeEqualsASortOfAllRecords(Keys keys) throws IOException {
        JobConf configuration = new JobConf(false);
        configuration.setMapOutputKeyClass(keys == Keys.NUMBERS ? LongWritable.class : Text.class);
        KeyOrder order = new KeyOrder(configuration);
        SpillSpace space = new SpillSpace(directory, 1 << 30);
        for (int runCount : new int[] {1, 2, 3, 7, 8, 9, 70}) {
            Random random = new Random(runCount);
            TreeSet<Emission> expected = new TreeSet<>(ORDER);
            List<ByteLog.Range> outputs = new ArrayList<>();
            for (int run = 0; run < runCount; run++) {
                List<Emission> emissions = new ArrayList<>();
                for (int count = random.nextInt(1 + 20_000 / runCount); count > 0; count--) {
                    Emission emission = createEmission(keys, random);
                    if (expected.add(emission)) {
                        emissions.add(emission);
                    }
                }
                emissions.sort(ORDER);
                outputs.add(writeOutput(emissions, order.getKind(), space));
            }

            List<Emission> merged = new ArrayList<>();
            try (MergedRecords records = MergedRecords.open(order, EntryKind.LONG, outputs, space)) {
                while (records.next()) {
                    EntryRef key = records.getKey();
                    Emission emission = new Emission(
                            key.value,
                            HexFormat.of().formatHex(key.bytes, key.offset, key.offset + key.length),
                            records.getPosition());
                    assertThat(records.getValue().value).isEqualTo(emission.hashCode());
                    assertThat(records.repeatsKey())
                            .isEqualTo(!merged.isEmpty() && hasSameKey(merged.getLast(), emission));
                    merged.add(emission);
                }
            }
            assertThat(merged).isEqualTo(List.copyOf(expected));
        }
    }

    private static Emission createEmission(Keys keys, Random random) {
        long inSlice = random.nextBoolean()
                ? EmissionBatch.getRowPosition(random.nextInt(1 << random.nextInt(21))) + random.nextInt(-2, 6)
                : random.nextLong(1L << random.nextInt(EmissionBatch.POSITION_BITS + 1));
        long position = random.nextLong(1L << random.nextInt(24)) << EmissionBatch.POSITION_BITS | inSlice;
        if (keys == Keys.NUMBERS) {
            return new Emission(NUMBERS[random.nextInt(NUMBERS.length)] + random.nextInt(-50, 50), "", position);
        }
        byte[] key = new byte[keys.lengths[random.nextInt(keys.lengths.length)]];
        Arrays.fill(key, KEY_BYTES[random.nextInt(KEY_BYTES.length)]);
        if (key.length > 0) {
            key[random.nextInt(key.length)] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return new Emission(0, HexFormat.of().formatHex(key), position);
    }

    private static boolean hasSameKey(Emission first, Emission second) {
        return first.number() == second.number() && first.hexKey().equals(second.hexKey());
    }

    /** Returns one run in the form of {@link SortBuffer#writePartition}. */
    private static ByteLog.Range writeOutput(List<Emission> emissions, EntryKind keyKind, SpillSpace space)
            throws IOException {
        ByteLog run = new ByteLog(space);
        RunWriter writer = new RunWriter(keyKind, EntryKind.LONG, run);
        for (int index = 0; index < emissions.size(); index++) {
            Emission emission = emissions.get(index);
            byte[] bytes = HexFormat.of().parseHex(emission.hexKey());
            EntryRef key = new EntryRef().setBytes(bytes, 0, bytes.length);
            key.value = emission.number();
            EntryRef value = new EntryRef();
            value.value = emission.hashCode();
            writer.appendRecord(
                    key, index > 0 && hasSameKey(emissions.get(index - 1), emission), emission.position(), value);
        }
        ByteLog output = new ByteLog(space);
        output.write(Longs.toByteArray(1));
        output.write(Longs.toByteArray(writer.finishFrame()));
        run.getContent().writeTo(output);
        return output.getContent();
    }
}
