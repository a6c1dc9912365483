package dev.cordon.trusted.task;

import dev.cordon.runtime.BlockMapper.BlockContext;
import dev.cordon.runtime.BlockMapper.MapSummary;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.LoadedJob;
import dev.cordon.runtime.hadoop.JobClassLoaders;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/** Maps blocks with a job's unmodified classes, keeping one {@link UnmodifiedMapper} for each thread that needs one. */
final class UnmodifiedMappers {
    private final LoadedJob job;
    private final Deque<UnmodifiedMapper> idleMappers = new ConcurrentLinkedDeque<>();

    UnmodifiedMappers(LoadedJob job) {
        this.job = job;
    }

    MapSummary mapBlock(
            List<byte[]> bytes, Supplier<List<String>> columnNames, BlockContext location, EmissionBatch output)
            throws Exception {
        UnmodifiedMapper idle = idleMappers.poll();
        UnmodifiedMapper mapper =
                idle != null ? idle : new UnmodifiedMapper(JobClassLoaders.createMapConfiguration(job));
        MapSummary summary = mapper.mapBlock(bytes, columnNames, location, output);
        idleMappers.push(mapper);
        return summary;
    }

    void close() {
        idleMappers.forEach(
                mapper -> JobClassLoaders.releaseLoader((org.apache.hadoop.mapred.JobConf) mapper.getConfiguration()));
    }
}
