package dev.cordon.bench.peers;

import dev.cordon.bench.night.Workload.Run;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A running engine with the benchmark's data loaded. */
public interface Engine extends Closeable {
    /**
     * The cost of some jobs.
     *
     * @param cpuSeconds of all the engine's processes, compilation and garbage collection included
     * @param runs the jobs that the engine could express
     */
    record Measurement(double cpuSeconds, double elapsedSeconds, List<Run> runs) {}

    /** Runs the jobs, and leaves each one's output under its name in {@code outputDirectory}. */
    Measurement runJobs(List<Run> runs, Path outputDirectory) throws IOException;
}
