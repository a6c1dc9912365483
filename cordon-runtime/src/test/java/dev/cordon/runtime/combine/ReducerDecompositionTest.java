package dev.cordon.runtime.combine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.reducer.ReducerAnalysis;
import dev.cordon.analysis.reducer.ReducerAnalyzer;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.combine.ShuffleDriver.Emission;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.shuffle.OrderedShuffle;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.SpillSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares each derived combiner with the unmodified reducer on ordered values. */
class ReducerDecompositionTest {
    private static final int RUN_COUNT = Integer.getInteger("cordon.test.runs", 9);

    @TempDir
    static Path directory;

    @TestFactory
    List<DynamicTest> decomposesListedReducersExactly() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        for (int release : List.of(8, 17, 25)) {
            List<ReducerCase> cases = ReducerCase.readCases().stream()
                    .filter(reducer -> reducer.isCompilableFor(release))
                    .toList();
            JobCode code = ReducerCase.compile(cases, release, directory.resolve("release" + release));
            for (ReducerCase reducer : cases) {
                tests.add(DynamicTest.dynamicTest(reducer + " on Java " + release, () -> {
                    LoadedJob job = reducer.createJob(code, 2);
                    ReducerAnalysis analysis = ReducerAnalyzer.analyze(code, job.configuration());
                    assertThat(classify(analysis))
                            .as("%s: %s", reducer, describe(analysis))
                            .isIn(reducer.options());
                    if (analysis instanceof ReducerAnalysis.Decomposed) {
                        assertThat(countRejections(reducer, job, release) > 0)
                                .as("%s is rejected on plain data", reducer)
                                .isEqualTo(reducer.options().contains("rejected"));
                    }
                }));
            }
        }
        return tests;
    }

    @TestFactory
    List<DynamicTest> decomposesGeneratedReducersExactly() throws IOException {
        Random random = new Random(Long.getLong("cordon.test.seed", 1));
        List<ReducerCase> cases = IntStream.range(0, Integer.getInteger("cordon.test.reducers", 300))
                .mapToObj(index -> index % 3 == 2
                        ? new ReducerGenerator(random).generateVectorReducer("Generated" + index)
                        : new ReducerGenerator(random).generateReducer("Generated" + index))
                .toList();
        JobCode code = ReducerCase.compile(cases, 25, directory.resolve("generated"));
        List<DynamicTest> tests = new ArrayList<>();
        for (ReducerCase reducer : cases) {
            LoadedJob job = reducer.createJob(code, 1);
            if (!classify(ReducerAnalyzer.analyze(code, job.configuration())).equals("ordered")) {
                tests.add(DynamicTest.dynamicTest(reducer.name(), () -> countRejections(reducer, job, 0)));
            }
        }
        assertThat(tests).hasSizeGreaterThan(cases.size() / 4);
        return tests;
    }

    private static String classify(ReducerAnalysis analysis) {
        assertThat(describe(analysis)).doesNotContain("does not understand");
        return analysis instanceof ReducerAnalysis.Decomposed decomposed
                ? (decomposed.description().startsWith("keeps each distinct") ? "distinct" : "fold")
                : "ordered";
    }

    private static String describe(ReducerAnalysis analysis) {
        return switch (analysis) {
            case ReducerAnalysis.Decomposed decomposed -> decomposed.description();
            case ReducerAnalysis.Ordered ordered ->
                ordered.reason().getMessage() + " at line " + ordered.reason().getLine();
        };
    }

    /** Checks each run that is not rejected. Runs with extreme values may be rejected, and are not counted. */
    private static int countRejections(ReducerCase reducer, LoadedJob job, int seed) throws Exception {
        int rejectionCount = 0;
        SpillSpace spillSpace = new SpillSpace(directory.resolve("spill"), 1 << 26);
        Shuffle ordered = new OrderedShuffle(job);
        Shuffle combining = CombiningShuffle.create(job);
        for (int run = 0; run < RUN_COUNT; run++) {
            Random random =
                    new Random(seed * 1_000_003L + run * 7919L + reducer.name().hashCode());
            boolean includesExtremes = run % 3 == 2;
            List<Emission> emissions = ShuffleDriver.generateEmissions(job, random, includesExtremes);
            List<String> expected;
            try (Shuffle.MapOutputBuffer all = ordered.createBuffer(spillSpace)) {
                all.addBatch(0, ShuffleDriver.encodeBatch(job, emissions, _ -> true));
                expected = ShuffleDriver.reduce(job, ordered, List.of(all), spillSpace);
            }
            // A buffer that is short of memory leaves such small batches uncombined.
            for (int contendedCount : new int[] {0, 1 + run % 2}) {
                try (Shuffle.MapOutputBuffer first = createBuffer(combining, spillSpace, contendedCount > 0);
                        Shuffle.MapOutputBuffer second = createBuffer(combining, spillSpace, contendedCount > 1)) {
                    addSlices(job, combining, emissions, List.of(first, second), random);
                    assertThat(ShuffleDriver.reduce(job, combining, List.of(first, second), spillSpace))
                            .as("%s%s%non %s with %d contended", reducer, reducer.body(), emissions, contendedCount)
                            .isEqualTo(expected);
                } catch (CombinerRejectedException _) {
                    rejectionCount += includesExtremes ? 0 : 1;
                }
            }
        }
        return rejectionCount;
    }

    private static Shuffle.MapOutputBuffer createBuffer(Shuffle shuffle, SpillSpace spillSpace, boolean isContended)
            throws IOException {
        if (!isContended) {
            return shuffle.createBuffer(spillSpace);
        }
        SpillSpace contended = new SpillSpace(directory.resolve("contended"), 1 << 16);
        contended.addUsedBytes(contended.getLimitBytes() * 3 / 8);
        Shuffle.MapOutputBuffer buffer = shuffle.createBuffer(contended);
        buffer.addBatch(0, new EmissionBatch());
        return buffer;
    }

    /** Adds the slices in random order to random buffers, most of them as a partial and a remainder. */
    private static void addSlices(
            LoadedJob job,
            Shuffle shuffle,
            List<Emission> emissions,
            List<Shuffle.MapOutputBuffer> buffers,
            Random random)
            throws Exception {
        List<List<Emission>> slices = Lists.partition(emissions, 1 + random.nextInt(emissions.size()));
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, slices.size()).boxed().toList());
        Collections.shuffle(order, random);
        for (int sliceIndex : order) {
            List<Emission> slice = slices.get(sliceIndex);
            Shuffle.MapOutputBuffer buffer = buffers.get(random.nextInt(buffers.size()));
            EmissionBatch whole = ShuffleDriver.encodeBatch(job, slice, _ -> true);
            int period = 1 + random.nextInt(4);
            if (period == 1) {
                buffer.addBatch(sliceIndex, whole);
                continue;
            }
            EmissionBatch remainder = ShuffleDriver.encodeBatch(job, slice, row -> row % period == 0);
            Shuffle.Partial partial = shuffle.decodePartial(
                    sliceIndex,
                    shuffle.encodePartial(sliceIndex, ShuffleDriver.encodeBatch(job, slice, row -> row % period != 0)));
            assertThat(shuffle.matches(sliceIndex, partial, remainder, whole)).isTrue();
            buffer.addPartial(sliceIndex, partial, remainder);
        }
    }
}
