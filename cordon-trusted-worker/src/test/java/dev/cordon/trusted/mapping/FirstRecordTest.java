package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.trusted.mapping.TestTable.Irregularity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FirstRecordTest {
    private static final MapperCase SKIPPING =
            new MapperCase("Skipping", Map.of("flag", "started"), """
            if (!started) { started = true; context.getCounter("rows", "skipped").increment(1); return; }
            emit(value.toString().split(",", -1)[0], 1);
            """, "private boolean started;");

    private static final JobCode CODE = MapperCompiler.compile(List.of(SKIPPING), 25);

    @ParameterizedTest
    @EnumSource(names = {"CARRIAGE_RETURNS", "LINE_BREAKS", "EXCLUDED_RECORDS"})
    void flagDropsOneRecordOfEachSplit(Irregularity irregularity, @TempDir Path directory) throws IOException {
        BlockRunner runner = new BlockRunner(CODE, SKIPPING);
        for (int seed = 0; seed < 4; seed++) {
            TestTable table = TestTable.create(directory, new Random(seed), 60, EnumSet.of(irregularity));
            long fileLength = Files.size(table.file());
            long blockEnd = table.blocks().getFirst().block().getLength();
            // The second split starts at each byte of the first block's last lines, and of the next block's first.
            for (long start = blockEnd - 120; start < Math.min(blockEnd + 4, fileLength); start++) {
                List<SplitRange> splits =
                        List.of(new SplitRange(0, start, 0), new SplitRange(start, fileLength - start, 1));
                runner.assertExact(
                        new TestTable(table.file(), table.blocks(), splits, table.irregularities()), "start " + start);
            }
        }
        assertThat(runner.rowsMappedUntrusted).isPositive();
        assertThat(runner.rejectedBlockCount).isPositive();
    }
}
