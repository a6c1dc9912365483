package dev.cordon.trusted.map;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.hadoop.MapperContext;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.entry.BlockCollector;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.replay.ReplayFrame;
import dev.cordon.runtime.replay.TracePacker;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.ReplayStage;
import dev.cordon.trusted.map.BlockMapping.OpenBlock;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.util.ReflectionUtils;

/** Maps a sampled block as if it were a whole split: with the job's own mapper, and with its prefix and its replay. */
final class ReplayCheck extends MapperContext {
    private final JobConf configuration;
    private final TaskCounters counters;
    private final ReplayFrame frame;
    private final BlockCollector collector;
    private final EmissionBatch output = new EmissionBatch();
    private boolean hasStarted;

    interface OwnMapper {
        MapSummary mapBlock(BlockContext location, EmissionBatch output) throws Exception;
    }

    private ReplayCheck(JobConf configuration, TaskCounters counters, ReplayFrame frame) {
        super(configuration, counters);
        this.configuration = configuration;
        this.counters = counters;
        this.frame = frame;
        collector = new BlockCollector(configuration, output);
    }

    /** Throws {@link SplitsRequiredException} if the emissions or the counters differ. */
    static void verifyBlock(
            JobResources job, ReplayStage replay, OpenBlock block, BlockContext location, OwnMapper ownMapper)
            throws Exception {
        BlockContext whole = new BlockContext(
                        location.path(),
                        location.offsetInFile(),
                        location.length(),
                        List.of(new SplitRange(location.offsetInFile(), location.length(), 0)))
                .withBlobId(location.blobId());
        JobRuntime prefix = job.selectMapper(location.path());
        JobConf configuration = replay.createConfiguration(prefix.getJob());
        try {
            EmissionBatch expected = new EmissionBatch();
            MapSummary own = ownMapper.mapBlock(whole, expected);
            EmissionBatch trace = new EmissionBatch();
            BlockMapper mapper = prefix.acquireMapper();
            TaskCounters actual =
                    mapper.beginOriginal(block.view(), whole, trace).finish().counters();
            prefix.releaseMapper(mapper);
            ReplayCheck check = new ReplayCheck(configuration, new TaskCounters(), replay.createFrame());
            check.replayTrace(trace);
            actual.addAll(check.counters);
            actual.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(check.output.getSize() - trace.getSize());
            if (!own.counters().hasSameValues(actual)
                    || !job.getOutputShuffle()
                            .matches(0, new Shuffle.Emissions(check.output), new EmissionBatch(), expected)) {
                throw new SplitsRequiredException("the replay of a sampled block differed from the job's own mapper");
            }
        } catch (Exception e) {
            // A mapper may fail on a part of its split alone, so only the real replay decides.
            if (!TaskException.isJobFailure(e)) {
                throw e;
            }
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    @SuppressWarnings("unchecked")
    private void replayTrace(EmissionBatch trace) throws Exception {
        OutputBuffer packed = new OutputBuffer();
        TracePacker.packRecords(trace, 0, trace.getSize(), packed);
        frame.openTrace(packed.getBytes(), packed.getLength());
        Thread.currentThread().setContextClassLoader(configuration.getClassLoader());
        if (configuration.getUseNewMapper()) {
            ((Mapper<Object, Object, Object, Object>) ReflectionUtils.newInstance(getMapperClass(), configuration))
                    .run(this);
            return;
        }
        try (org.apache.hadoop.mapred.Mapper<Object, Object, Object, Object> mapper =
                ReflectionUtils.newInstance(configuration.getMapperClass(), configuration)) {
            mapper.map(getCurrentKey(), frame, this, getReporter());
        }
    }

    @Override
    public boolean nextKeyValue() {
        if (hasStarted) {
            return false;
        }
        // The prefix has counted what setup does.
        counters.drain();
        hasStarted = true;
        return true;
    }

    @Override
    public Object getCurrentKey() {
        return NullWritable.get();
    }

    @Override
    public Object getCurrentValue() {
        return frame;
    }

    @Override
    public void write(Object key, Object value) throws IOException {
        collector.collect(key, value);
    }
}
