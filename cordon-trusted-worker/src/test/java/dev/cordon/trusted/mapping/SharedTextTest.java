package dev.cordon.trusted.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.format.BlockView;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the mappers of text.txt one after another on the same view of a block, as the jobs of a task are run. */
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
    private static final List<String> WIDE_WORDS = List.of("Café", "İSTANBUL", "\ud83d\ude00", "ΟΔΟΣ");

    @ParameterizedTest
    @ValueSource(ints = {8, 25})
    void equalsTheUnmodifiedMappersInBothPools(int release, @TempDir Path directory) throws IOException {
        TestTable table = createTable(directory);
        assertThat(table.blocks()).hasSize(1);
        EncodedBlock block = table.blocks().getFirst();
        OriginalBlock original = OriginalBlock.open(block.originalBytes());
        BlockView sanitized = SanitizedBlock.open(block.sanitizedBytes());
        List<MapperCase> cases = MapperCase.readCases("text.txt");
        var code = MapperCompiler.compile(cases, release);
        // An operation's results are stored from its second job on, so each pool has three passes.
        for (boolean hybrid : new boolean[] {false, false, false, true, true, true}) {
            for (MapperCase mapper : cases) {
                BlockRunner runner = new BlockRunner(code, mapper);
                MapResult expected = ReferenceMapper.mapTable(runner.job, table);
                assertThat(expected.emissions()).as("%s", mapper).isNotEmpty();
                assertThat(runner.mapTable(table, hybrid, _ -> original, _ -> sanitized))
                        .as("%s, hybrid %s", mapper, hybrid)
                        .isEqualTo(expected);
                assertThat(runner.rowsMappedUntrusted > 100)
                        .as("%s maps outside", mapper)
                        .isEqualTo(hybrid && !mapper.has("rejected"));
            }
        }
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
