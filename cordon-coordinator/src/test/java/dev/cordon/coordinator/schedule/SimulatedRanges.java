package dev.cordon.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.schedule.SimulatedWorker.MappedSlice;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.shuffle.ShuffleKey;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.TaskFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The output of simulated reduce tasks. A partition holds the keys below {@link #KEY_COUNT}, and each split draws new
 * boundaries. Tasks state no offsets, so that any error of the scheduler reaches the output.
 */
final class SimulatedRanges {
    private static final long KEY_COUNT = 1000;
    private static final double SAMPLE_SECONDS = 0.01;

    private static final double BYTES_PER_SECOND = 40e6;

    private record Output(String path, long startKey, long endKey, List<MappedSlice> slices) {}

    boolean isEnabled;

    /** The jobs whose reduce stage cannot be split, although ranges are enabled. */
    Set<JobModel> serialModels = Set.of();

    Runnable onSplit = () -> {};
    int splitFileCount;

    private final Simulation simulation;
    private final List<Output> outputs = new ArrayList<>();

    SimulatedRanges(Simulation simulation) {
        this.simulation = simulation;
    }

    double getSeconds(ReduceTask task) {
        return task.getMaxRangeCount() > 1
                ? SAMPLE_SECONDS
                : simulation.getModel(task.getJobId()).reduceSeconds()
                        * ((double) (getEndKey(task)
                                        - task.getRange().getLower().getValue())
                                / KEY_COUNT);
    }

    long getSliceBytes(JobModel model) {
        return (long) (getPartitionBytes(model) * model.partitionCount() / simulation.blockCount);
    }

    private static double getPartitionBytes(JobModel model) {
        return model.reduceSeconds() * BYTES_PER_SECOND;
    }

    ReduceFinished answerTask(ReduceTask task, List<MappedSlice> slices, ReduceFinished.Builder finished) {
        if (task.getMaxRangeCount() > 1) {
            onSplit.run();
            return finished.addAllRanges(drawRanges(
                            task.getMaxRangeCount(),
                            getPartitionBytes(simulation.getModel(task.getJobId())) / KEY_COUNT))
                    .build();
        }
        if (task.hasRange() && simulation.drawTaskFault()) {
            // A range that ends within a group fails as the job's code would.
            return finished.setFailure(TaskFailure.newBuilder()
                            .setKind(
                                    simulation.clock.getRandom().nextBoolean()
                                            ? FailureKind.FAILURE_KIND_JOB
                                            : FailureKind.FAILURE_KIND_TRANSIENT))
                    .build();
        }
        Output output = new Output(
                "part-" + task.getPartition(), task.getRange().getLower().getValue(), getEndKey(task), slices);
        outputs.add(output);
        return finished.addFiles(FileEntry.newBuilder()
                        .setPath(output.path())
                        .setLength(output.endKey() - output.startKey())
                        .addBlocks(Block.newBuilder().setBlobId(Integer.toString(outputs.size() - 1))))
                .build();
    }

    /** Returns the slices that each range of the committed file was reduced from. */
    List<List<MappedSlice>> checkFile(FileEntry file) {
        List<Output> ranges = file.getBlocksList().stream()
                .map(block -> outputs.get(Integer.parseInt(block.getBlobId())))
                .toList();
        long nextKey = 0;
        for (Output range : ranges) {
            assertThat(range.path()).as("P2: a file holds only its partition").isEqualTo(file.getPath());
            assertThat(range.startKey())
                    .as("P2: ranges are adjacent and in key order")
                    .isEqualTo(nextKey);
            nextKey = range.endKey();
        }
        assertThat(List.of(nextKey, file.getLength()))
                .as("P2: a file holds all keys")
                .containsOnly(KEY_COUNT);
        splitFileCount += ranges.size() > 1 ? 1 : 0;
        return ranges.stream().map(Output::slices).toList();
    }

    private List<KeyRange> drawRanges(int rangeCount, double bytesPerKey) {
        List<KeyRange> ranges = new ArrayList<>();
        KeyRange.Builder range = KeyRange.newBuilder();
        for (long key : simulation
                .clock
                .getRandom()
                .longs(rangeCount - 1, 1, KEY_COUNT)
                .sorted()
                .distinct()
                .toArray()) {
            ShuffleKey boundary = ShuffleKey.newBuilder().setValue(key).build();
            ranges.add(range.setUpper(boundary)
                    .setEstimatedBytes(
                            (long) (bytesPerKey * (key - range.getLower().getValue())))
                    .build());
            range = KeyRange.newBuilder().setLower(boundary);
        }
        ranges.add(range.setEstimatedBytes(
                        (long) (bytesPerKey * (KEY_COUNT - range.getLower().getValue())))
                .build());
        return ranges;
    }

    private static long getEndKey(ReduceTask task) {
        return task.getRange().hasUpper() ? task.getRange().getUpper().getValue() : KEY_COUNT;
    }
}
