package dev.cordon.runtime.sample;

import dev.cordon.runtime.map.BlockPass;
import dev.cordon.runtime.map.Interleaver;

/** A sample job's pass over a block. Unlike a real slice, it throws its failure, which ends the warm-up. */
public record SampleSlice<T>(BlockPass<T, ?> pass, Completion<T> completion) implements Interleaver.Slice {
    /** Takes the result of the pass. */
    public interface Completion<T> {
        void accept(T result) throws Exception;
    }

    @Override
    public int mapUntil(int endRowIndex) {
        return pass.mapUntil(endRowIndex);
    }

    @Override
    public long getOutputBytes() {
        return pass.getOutputBytes();
    }

    @Override
    public void finish(long cpuNanos) {
        try {
            completion.accept(pass.finish());
        } catch (Exception e) {
            throw new IllegalStateException("A sample job failed", e);
        }
    }
}
