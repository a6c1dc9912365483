package dev.cordon.trusted.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.cordon.analysis.JobCode;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.BlockMapperFactory;
import dev.cordon.trusted.map.BlockMapping.OpenBlock;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A mapper sees the failures that its own objects cause in the collector, and can hide no other. */
class BlockOutputLimitTest {
    private static final int ROW_COUNT = 20;
    private static final byte[] CONTENT = ("name,amount\n" + "a,1\n".repeat(ROW_COUNT)).getBytes(UTF_8);

    enum MapPath {
        SANITIZED,
        ORIGINAL,
        UNMODIFIED,
        VERIFIED
    }

    public static class CatchingMapper extends Mapper<LongWritable, Text, Text, Object> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) {
            for (int index = 0; index < 3; index++) {
                try {
                    context.write(
                            new Text("key"),
                            index == 0 ? null : index == 1 ? new LongWritable() : new Text("x".repeat(100)));
                } catch (Exception e) {
                    context.getCounter("rows", "malformed").increment(1);
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void mapperCatchesTheFailuresOfItsOwnObjects(MapPath path) throws Exception {
        EmissionBatch output = new EmissionBatch();
        mapBlock(path, output);
        assertThat(output.getSize()).isEqualTo(path == MapPath.SANITIZED ? ROW_COUNT : ROW_COUNT + 1);
    }

    @ParameterizedTest
    @EnumSource
    void outputAboveTheLimitVoidsTheRun(MapPath path) {
        assertThatThrownBy(() -> mapBlock(path, new EmissionBatch(1000)))
                .isInstanceOf(SplitsRequiredException.class)
                .hasMessageContaining("the output of one block exceeds");
    }

    private static void mapBlock(MapPath path, EmissionBatch output) throws Exception {
        String name = CatchingMapper.class.getName().replace('.', '/');
        JobCode code =
                new JobCode(Map.of(name, Resources.toByteArray(Resources.getResource(name + ".class"))), List.of());
        Map<String, String> settings = Map.of(
                "mapred.mapper.new-api",
                "true",
                MRJobConfig.MAP_CLASS_ATTR,
                CatchingMapper.class.getName(),
                MRJobConfig.OUTPUT_KEY_CLASS,
                Text.class.getName());
        LoadedJob job = new LoadedJob(
                code,
                JobConfigurations.create(settings, JobClassLoaders.getSharedLoader(code)),
                MapperTraits.newBuilder()
                        .setDeterministic(true)
                        .setIndependent(true)
                        .build());
        OriginalView view = OriginalBlock.open(MemoryIngest.ingest("format: csv\ndefault: public\n", CONTENT)
                .blocks()
                .getFirst()
                .originalBytes());
        BlockContext context =
                new BlockContext("/table.csv", 0, CONTENT.length, List.of(new SplitRange(0, CONTENT.length, 0)));
        BlockMapper mapper = new BlockMapperFactory(job).createMapper();
        new JobExecution(job.configuration().getClassLoader(), OutputStream.nullOutputStream())
                .call(() -> switch (path) {
                    case SANITIZED -> mapper.mapSanitized(view.getSanitizedView(), output);
                    case ORIGINAL -> mapper.beginOriginal(view, context, output).finish();
                    case UNMODIFIED ->
                        mapper.beginUnmodified(view, view::readParts, context, output)
                                .finish();
                    case VERIFIED ->
                        VerifyingMapper.mapBlock(job, new OpenBlock(view, view::readParts), context, output);
                });
    }
}
