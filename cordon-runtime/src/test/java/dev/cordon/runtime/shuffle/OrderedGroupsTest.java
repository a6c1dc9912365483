package dev.cordon.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.InconsistentOrderException;
import dev.cordon.runtime.StorageException;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MarkableIterator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedGroupsTest {
    private static final long BUDGET_BYTES = 1 << 20;
    private static final String PADDING = " ".repeat(1000);

    @TempDir
    Path directory;

    private final JobCode code = new JobCode(Map.of(), List.of());
    private final JobConf configuration = JobConfigurations.create(Map.of(), JobClassLoaders.getSharedLoader(code));

    abstract static class NumberComparator extends WritableComparator {
        NumberComparator() {
            super(IntWritable.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable first, WritableComparable second) {
            return compareNumbers(((IntWritable) first).get(), ((IntWritable) second).get());
        }

        abstract int compareNumbers(int first, int second);
    }

    static final class NeverEqual extends NumberComparator {
        @Override
        int compareNumbers(int first, int second) {
            return first > second ? -1 : 1;
        }
    }

    static final class AsymmetricTies extends NumberComparator {
        @Override
        int compareNumbers(int first, int second) {
            return first == second ? 0 : first / 2 > second / 2 ? 1 : -1;
        }
    }

    static final class TruncatedDifference extends NumberComparator {
        @Override
        int compareNumbers(int first, int second) {
            return (first - second) / 2;
        }
    }

    @BeforeEach
    void configureJob() {
        configuration.setUseNewReducer(true);
        configuration.setNumReduceTasks(1);
        configuration.setMapOutputKeyClass(IntWritable.class);
        configuration.setMapOutputValueClass(Text.class);
    }

    @ParameterizedTest
    @ValueSource(classes = {NeverEqual.class, AsymmetricTies.class, TruncatedDifference.class})
    void reportsAnInconsistentComparatorEvenIfTheReducerCatchesIt(Class<? extends WritableComparator> comparator)
            throws IOException {
        configuration.setOutputKeyComparatorClass(comparator);
        Shuffle.ReduceInput input = openInput(createSpace(), 3, 1, 2, 0, 4, 5);

        assertThatThrownBy(() -> {
                    while (input.nextGroup()) {
                        input.getValues().forEach(_ -> {});
                    }
                })
                .isInstanceOf(InconsistentOrderException.class);
        assertThatThrownBy(input::close).isInstanceOf(InconsistentOrderException.class);
    }

    @Test
    void hasACurrentKeyWhenHadoopHasOne() throws IOException {
        try (Shuffle.ReduceInput input = openInput(createSpace(), 7)) {
            assertThat(input.getKey()).isNull();
            assertThat(input.getValue()).isNull();
            assertThat(input.nextGroup()).isTrue();
            assertThat(input.nextGroup()).isFalse();
            assertThat(input.getKey()).isEqualTo(new IntWritable(7));
            assertThat(input.nextRecord()).isFalse();
            assertThat(input.getKey()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsProgressForEachValue(boolean usesNewApi) throws Exception {
        configuration.setUseNewReducer(usesNewApi);
        JobExecution execution = new JobExecution(configuration.getClassLoader(), OutputStream.nullOutputStream());
        try (Shuffle.ReduceInput input = openInput(createSpace(), new int[10])) {
            List<Boolean> progress = execution.call(() -> {
                input.nextGroup();
                List<Boolean> taken = new ArrayList<>();
                input.getValues().forEach(_ -> taken.add(execution.takeProgress()));
                return taken;
            });

            assertThat(progress).hasSize(10).containsOnly(true);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failureToReadMapOutputVoidsAReducerThatCatchesIt(boolean usesNewApi) throws Exception {
        configuration.setUseNewReducer(usesNewApi);
        Shuffle shuffle = new OrderedShuffle(new LoadedJob(code, configuration, MapperTraits.getDefaultInstance()));
        ByteLog.Range mapOutput = writeMapOutput(shuffle, 0, PADDING, new int[3000]);
        try (Shuffle.ReduceInput input = shuffle.openPartition(0, List.of(mapOutput), createSpace())) {
            input.nextGroup();
            mapOutput.log().close();
            assertVoidsReducer(() -> readValues(input.getValues().iterator()));
        }
    }

    @Test
    void failureToSpillMarkedValuesVoidsAReducerThatCatchesIt() throws Exception {
        try (Shuffle.ReduceInput input = openInput(createSpace(), new int[3000])) {
            input.nextGroup();
            Files.createFile(directory.resolve("reduce"));
            MarkableIterator<Object> values =
                    new MarkableIterator<>(input.getValues().iterator());
            values.next();
            values.mark();
            assertVoidsReducer(() -> readValues(values));
        }
    }

    private void assertVoidsReducer(Runnable reducer) {
        JobExecution execution = new JobExecution(configuration.getClassLoader(), OutputStream.nullOutputStream());
        assertThatThrownBy(() -> execution.call(() -> catchThrowable(reducer::run)))
                .isInstanceOf(StorageException.class);
    }

    @Test
    void spillsMarkedValues() throws IOException {
        int valueCount = 3000;
        SpillSpace space = createSpace();
        try (Shuffle.ReduceInput input = openInput(space, new int[valueCount])) {
            input.nextGroup();
            MarkableIterator<Object> values =
                    new MarkableIterator<>(input.getValues().iterator());
            values.next();
            values.mark();
            readValues(values);
            values.reset();

            assertThat(directory.resolve("reduce"))
                    .as("the directory of spill files")
                    .exists();
            assertThat(readValues(values))
                    .isEqualTo(IntStream.range(0, valueCount)
                            .mapToObj(index -> index + PADDING)
                            .toList());
        }
    }

    @Test
    void mergesFewRunsAtOnceWhenTheirValuesAreLarge() throws IOException {
        LoadedJob job = new LoadedJob(code, configuration, MapperTraits.getDefaultInstance());
        List<ByteLog.Range> mapOutputs = new ArrayList<>();
        for (int slice = 0; slice < 16; slice++) {
            mapOutputs.add(writeMapOutput(new OrderedShuffle(job), slice, " ".repeat(1 << 20), 0));
        }

        SpillSpace space = new SpillSpace(directory.resolve("reduce"), 8 << 20);
        try (Shuffle.ReduceInput input = new OrderedShuffle(job).openPartition(0, mapOutputs, space)) {
            input.nextGroup();

            assertThat(directory.resolve("reduce"))
                    .as("the directory of intermediate merges")
                    .exists();
            assertThat(readValues(input.getValues().iterator())).hasSize(16);
        }
    }

    @Test
    void spillsTheValuesOfASortInTheMapTask() throws IOException {
        try (StatefulSorter sorter = new StatefulSorter(configuration, 0, createSpace())) {
            for (int index = 0; index < 3; index++) {
                sorter.addRecord(0, new EntryRef(), new EntryRef().setBytes(new byte[1 << 20], 0, 1 << 20));
            }

            assertThat(directory.resolve("reduce"))
                    .as("the directory of spill files")
                    .exists();
        }
    }

    private static List<String> readValues(Iterator<Object> values) {
        List<String> texts = new ArrayList<>();
        values.forEachRemaining(value -> texts.add(value.toString()));
        return texts;
    }

    private SpillSpace createSpace() {
        return new SpillSpace(directory.resolve("reduce"), BUDGET_BYTES);
    }

    private Shuffle.ReduceInput openInput(SpillSpace space, int... keys) throws IOException {
        Shuffle shuffle = new OrderedShuffle(new LoadedJob(code, configuration, MapperTraits.getDefaultInstance()));
        return shuffle.openPartition(0, List.of(writeMapOutput(shuffle, 0, PADDING, keys)), space);
    }

    /** Each value is its index, followed by {@code padding}. */
    private ByteLog.Range writeMapOutput(Shuffle shuffle, int sliceIndex, String padding, int... keys)
            throws IOException {
        EmissionBatch batch = new EmissionBatch();
        for (int index = 0; index < keys.length; index++) {
            batch.add(
                    index,
                    keys[index],
                    EmissionCodec.forValues(configuration).encode(new Text(index + padding), batch.getValues()));
        }
        SpillSpace mapSpace = new SpillSpace(directory.resolve("map"), Integer.MAX_VALUE);
        ByteLog output = new ByteLog(mapSpace);
        try (Shuffle.MapOutputBuffer buffer = shuffle.createBuffer(mapSpace)) {
            buffer.addBatch(sliceIndex, batch);
            buffer.writePartition(0, output);
        }
        return output.getContent();
    }
}
