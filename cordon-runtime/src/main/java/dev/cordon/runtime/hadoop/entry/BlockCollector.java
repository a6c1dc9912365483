package dev.cordon.runtime.hadoop.entry;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import org.apache.hadoop.mapred.JobConf;

/** Collects the whole output of a block for a mapper of real objects. The mapper sees only the failures that its objects cause. */
public final class BlockCollector {
    private final EmissionCodec keys;
    private final EmissionCodec values;
    private final EmissionBatch output;

    public BlockCollector(JobConf configuration, EmissionBatch output) {
        keys = EmissionCodec.forKeys(configuration);
        values = EmissionCodec.forValues(configuration);
        this.output = output;
    }

    public void collect(Object key, Object value) throws IOException {
        try {
            output.add(output.getSize(), keys.encode(key, output.getKeys()), values.encode(value, output.getValues()));
            output.checkBlockLimit();
        } catch (IOException | RuntimeException e) {
            if (keys.isObjectFailure(key, e) || values.isObjectFailure(value, e)) {
                throw e;
            }
            throw abortBlock(e);
        }
    }

    /** Voids the run of a block after the engine's own {@code failure} to collect an emission, and returns an error to throw. */
    public static Error abortBlock(Exception failure) {
        return JobExecution.abortCurrent(
                failure instanceof SplitsRequiredException
                        ? failure
                        : new SplitsRequiredException("the collector of a block failed with "
                                + failure.getClass().getName()));
    }
}
