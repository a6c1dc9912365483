package dev.cordon.trusted.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.BlockPass;
import dev.cordon.runtime.map.Interleaver;
import dev.cordon.runtime.map.Residues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the mappers of text.txt interleaved on the same view of a block, as the jobs of a task are run. */
class SharedTextTest {
    private static final List<String> WORDS = List.of(
            "the",
            "of",
            "The",
            "thing",
            "",
            "Warranty.",
            "section 12",
            "stations",
            "\t",
            "x-ray",
            "a".repeat(23),
            "a".repeat(24));
    private static final List<String> WIDE_WORDS = List.of("Café", "\u212aind", "İSTANBUL", "\ud83d\ude00", "ΟΔΟΣ");

    @ParameterizedTest
    @ValueSource(ints = {8, 25})
    void equalsTheUnmodifiedMappersInBothPools(int release, @TempDir Path directory) throws IOException {
        TestTable table = createTable(directory);
        assertThat(table.blocks()).hasSize(1);
        EncodedBlock block = table.blocks().getFirst();
        OriginalBlock original = OriginalBlock.open(block.originalBytes());
        BlockView sanitized = SanitizedBlock.open(block.sanitizedBytes());
        List<MapperCase> cases = MapperCase.readCases("text.txt").stream()
                .filter(mapper -> mapper.getMinimumRelease() <= release)
                .toList();
        var code = MapperCompiler.compile(cases, release);
        List<BlockRunner> runners =
                cases.stream().map(mapper -> new BlockRunner(code, mapper)).toList();
        BlockContext context = BlockRunner.createContext(table, 0, block.block().getLength());

        Map<BlockRunner, MapSummary> whole =
                interleave(runners, runner -> runner.trusted.beginOriginal(original, context, runner.remainder));
        assertThat(whole.keySet()).containsExactlyInAnyOrderElementsOf(runners);
        whole.forEach((runner, summary) -> assertExact(runner, table, context, summary));

        Map<BlockRunner, Residue> residues = new LinkedHashMap<>();
        for (Map.Entry<BlockRunner, ByteString> encoded : interleave(
                        runners, runner -> runner.untrusted.beginSanitized(sanitized, runner.partial))
                .entrySet()) {
            residues.put(encoded.getKey(), Residues.decode(encoded.getValue()));
        }
        Map<BlockRunner, MapSummary> completed = interleave(
                residues.keySet(),
                runner -> runner.trusted.beginCompletion(original, context, residues.get(runner), runner.remainder));
        completed.forEach((runner, summary) -> assertExact(runner, table, context, summary));
        for (int index = 0; index < cases.size(); index++) {
            assertThat(completed.get(runners.get(index)) instanceof MapSummary summary
                            && summary.rowsMappedUntrusted() > 100)
                    .as("%s maps outside", cases.get(index))
                    .isEqualTo(!cases.get(index).has("rejected"));
        }
    }

    private static void assertExact(BlockRunner runner, TestTable table, BlockContext context, MapSummary summary) {
        MapResult expected = ReferenceMapper.mapTable(runner.job, table);
        assertThat(expected.emissions()).isNotEmpty();
        MapResult actual = MapResult.createEmpty();
        runner.addBlock(actual, context, summary);
        assertThat(actual)
                .as(runner.job.configuration().get(MRJobConfig.MAP_CLASS_ATTR))
                .isEqualTo(expected);
    }

    /** Returns the results of the passes that succeed, and asserts that several were paused at once. */
    private static <T> Map<BlockRunner, T> interleave(
            Collection<BlockRunner> runners, Function<BlockRunner, BlockPass<T, ?>> beginPass) {
        Map<BlockRunner, T> results = new LinkedHashMap<>();
        List<BlockRunner> turns = new ArrayList<>();
        Interleaver.mapSlices(runners.stream()
                .map(runner -> new Interleaver.Slice() {
                    private final BlockPass<T, ?> pass = beginPass.apply(runner);

                    @Override
                    public int mapUntil(int endRowIndex) {
                        if (turns.isEmpty() || !turns.getLast().equals(runner)) {
                            turns.add(runner);
                        }
                        return pass.mapUntil(endRowIndex);
                    }

                    @Override
                    public long getOutputBytes() {
                        return pass.getOutputBytes();
                    }

                    @Override
                    public void finish(long cpuNanos) {
                        try {
                            results.put(runner, pass.finish());
                        } catch (Exception e) {
                            assertThat(e).isInstanceOfAny(JobFailedException.class, UnusableResultException.class);
                        }
                    }
                })
                .toList());
        assertThat(turns).hasSizeGreaterThan(3 * runners.size());
        return results;
    }

    private static TestTable createTable(Path directory) throws IOException {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder(TestTable.HEADER);
        for (int row = 0; row < 200; row++) {
            text.append("\nPt%d,F%d,2026-01-01,E11.1,%d,1.00,open,".formatted(7000 + row, row % 5, row));
            for (int count = random.nextInt(80); count > 0; count--) {
                List<String> words = random.nextInt(150) == 0 ? WIDE_WORDS : WORDS;
                text.append(words.get(random.nextInt(words.size()))).append(' ');
            }
            text.append(row % 10 == 0 ? ",note" : ",");
        }
        byte[] bytes = text.toString().getBytes(UTF_8);
        return new TestTable(
                Files.write(directory.resolve("notes.csv"), bytes),
                MemoryIngest.ingest(TestTable.POLICY, bytes, 100 * bytes.length).blocks(),
                List.of(new SplitRange(0, bytes.length, 0)),
                Set.of());
    }
}
