package dev.cordon.trusted.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.cordon.analysis.JobCode;
import dev.cordon.format.BlockView;
import dev.cordon.format.CorruptBlockException;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.ColumnarSplitMapper;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewritten code gives the result of the job's own classes or fails, whatever the job catches. No sample is involved. */
class RewrittenCodeTest {
    @TempDir
    static Path directory;

    @TestFactory
    Stream<DynamicTest> mappersEqualTheirUnmodifiedClasses() throws IOException {
        List<MapperCase> cases = MapperCase.readCases("rewrites.txt");
        JobCode code = MapperCompiler.compile(cases, 25);
        TestTable table = TestTable.createRegular(directory);
        TestTable jsonTable = TestTable.create(directory, new Random(1), 599, Set.of(), true);
        return cases.stream()
                .map(mapper -> dynamicTest(mapper.name(), () -> {
                    BlockRunner runner = new BlockRunner(code, mapper);
                    MapResult expected = runner.assertExact(mapper.has("json") ? jsonTable : table, mapper.name());
                    assertThat(expected.emissions())
                            .as("%s: %s", mapper, expected.failure())
                            .isNotEmpty();
                    if (mapper.has("outside")) {
                        assertThat(runner.rowsMappedUntrusted)
                                .as("%s rows outside", mapper)
                                .isGreaterThan(500);
                    }
                }));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'\"') % 2", "\"\\\"\") & 1"})
    void linesOfATextFileMayHaveOddQuotes(String operation) throws IOException {
        byte[] content = "one \"quote\ntwo \"quotes\"\n".repeat(20).getBytes(UTF_8);
        TestTable table = new TestTable(
                Files.write(Files.createTempFile(directory, "lines", ".txt"), content),
                MemoryIngest.ingest("format: text\ndefault: public\n", content).blocks(),
                List.of(new SplitRange(0, content.length, 0)),
                Set.of());
        MapResult expected = createRunner(
                        "emit(\"parity\", StringUtils.countMatches(value.toString(), " + operation + ");", "")
                .assertExact(table, operation);
        assertThat(expected.emissions()).contains("0: parity -> 0", "0: parity -> 1");
    }

    @Test
    void corruptBlockFailsThePassAlthoughTheMapperCatchesEverything() throws IOException {
        BlockView intact = SanitizedBlock.open(
                TestTable.createRegular(directory).blocks().getFirst().sanitizedBytes());
        BlockView corrupt = (BlockView) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BlockView.class}, (proxy, method, arguments) -> {
                    // The mapper does not read this column.
                    if (method.getName().equals("getWithheldRows") && arguments[0].equals(5)) {
                        throw new CorruptBlockException("The checksum differs");
                    }
                    return method.getName().equals("equals") ? proxy == arguments[0] : method.invoke(intact, arguments);
                });
        BlockRunner runner = createRunner(
                "try { emit(\"length\", value.toString().split(\",\").length); } catch (Throwable e) { emit(\"malformed\", 1); }",
                "");
        assertThatThrownBy(() -> runner.untrusted.mapSanitized(corrupt, new EmissionBatch()))
                .isInstanceOf(CorruptBlockException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "value"})
    void splitRunsUnmodifiedIfCleanupReadsARetainedArgument(String argument) throws IOException {
        BlockRunner runner = createRunner(
                "kept = " + argument + "; key.get(); value.set(\"changed\");",
                "Object kept; protected void cleanup(Context c) throws IOException, InterruptedException { emit(\"kept\", kept); }");
        assertThatThrownBy(() -> mapSplit(runner)).isInstanceOf(JobFailedException.class);
    }

    @Test
    void splitKeepsTheMappersOwnIncrementsOfOutputRecords() throws IOException {
        BlockRunner runner = createRunner(
                "context.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(2); emit(\"row\", 1);",
                "protected void cleanup(Context c) throws IOException, InterruptedException { emit(\"end\", 1); }");
        assertThat(mapSplit(runner)
                        .getCounters()
                        .getCounter(TaskCounter.MAP_OUTPUT_RECORDS)
                        .getValue())
                .isEqualTo(3 * 601 + 1);
    }

    private static ColumnarSplitMapper mapSplit(BlockRunner runner) throws IOException {
        TestTable table = TestTable.createRegular(directory).mergeSplits();
        ColumnarSplitMapper mapper = new ColumnarSplitMapper(runner.job);
        long offset = 0;
        for (var block : table.blocks()) {
            long length = block.block().getLength();
            mapper.mapBlock(
                    OriginalBlock.open(block.originalBytes()),
                    BlockRunner.createContext(table, offset, length),
                    offset + length == table.splits().getFirst().length(),
                    new EmissionBatch());
            offset += length;
        }
        return mapper;
    }

    private static BlockRunner createRunner(String body, String members) {
        MapperCase mapper = new MapperCase("Subject", Map.of(), body, members);
        return new BlockRunner(MapperCompiler.compile(List.of(mapper), 25), mapper);
    }
}
