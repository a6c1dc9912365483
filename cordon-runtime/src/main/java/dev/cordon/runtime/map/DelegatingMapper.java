package dev.cordon.runtime.map;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.untrusted.DelegateMapper;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.symbolic.Assumptions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** Maps each block of a MultipleInputs job with the mapper for its number of columns, since a sanitized block has no path. */
public final class DelegatingMapper implements BlockMapper {
    private final Map<Integer, BlockMapper> mappersByColumnCount = new HashMap<>();
    private BlockMapper lastMapper;

    DelegatingMapper(Map<Integer, LoadedJob> delegates) {
        delegates.forEach((columnCount, job) ->
                mappersByColumnCount.put(columnCount, new BlockMapperFactory(job).createMapper()));
        lastMapper = mappersByColumnCount.values().iterator().next();
    }

    /** Returns the job as each of its delegates sees it, by column count; empty for a job with one mapper. */
    public static Map<Integer, LoadedJob> listDelegates(LoadedJob job) {
        Map<Integer, LoadedJob> delegates = new HashMap<>();
        for (DelegateMapper delegate : job.mapperTraits().getDelegatesList()) {
            JobConf configuration = JobConfigurations.copy(
                    job.configuration(), job.configuration().getClassLoader());
            configuration.set(MRJobConfig.MAP_CLASS_ATTR, delegate.getClassName());
            configuration.setInt(Assumptions.LABEL_COLUMN_SETTING, delegate.getLabelColumnIndex());
            delegates.put(delegate.getColumnCount(), new LoadedJob(job.code(), configuration, delegate.getTraits()));
        }
        return delegates;
    }

    public static boolean hasFirstRecordFlags(MapperTraits traits) {
        return traits.getFirstRecordFlagsCount() > 0
                || traits.getDelegatesList().stream().anyMatch(delegate -> hasFirstRecordFlags(delegate.getTraits()));
    }

    @Override
    public BlockPass<ByteString, RuntimeException> beginSanitized(BlockView sanitized, EmissionBatch output) {
        return selectMapper(sanitized).beginSanitized(sanitized, output);
    }

    @Override
    public BlockPass<MapSummary, UnusableResultException> beginCompletion(
            OriginalView original, BlockContext context, ByteString residue, EmissionBatch output) {
        return selectMapper(original).beginCompletion(original, context, residue, output);
    }

    @Override
    public BlockPass<MapSummary, RuntimeException> beginOriginal(
            OriginalView original, BlockContext context, EmissionBatch output) {
        return selectMapper(original).beginOriginal(original, context, output);
    }

    @Override
    public BitSet getColumnsRead() {
        return lastMapper.getColumnsRead();
    }

    @Override
    public int getDeferredRowCount() {
        return lastMapper.getDeferredRowCount();
    }

    private BlockMapper selectMapper(BlockView view) {
        lastMapper = Objects.requireNonNull(
                mappersByColumnCount.get(view.getColumnCount()),
                () -> "No mapper for " + view.getColumnCount() + " columns");
        return lastMapper;
    }
}
