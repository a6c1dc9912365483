package dev.cordon.trusted.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.TraceLocations;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.trusted.task.ScriptedLeader.Session;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** The stores of a job with one partition for each split stand for those of traces. */
@Timeout(120)
class TraceLocatingTest {
    /** There is a split for each line, and {@link DigitPartitioner} sends a line to the partition that it names. */
    private static final List<String> LINES = List.of("1\n", "2\n", "2\n");

    private static final List<Integer> TASK_INDEXES = List.of(2, 0, 1);

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<Session> workers = new ArrayList<>();

    public static class DigitPartitioner extends Partitioner<Object, Text> {
        @Override
        public int getPartition(Object key, Text value, int partitionCount) {
            return Integer.parseInt(value.toString());
        }
    }

    @BeforeEach
    void fillStores(@TempDir Path directory) throws Exception {
        ClusterDirectory cluster = ClusterDirectory.provisionLoopback(directory.resolve("cluster"), 1, 1, 2, 0);
        ScriptedLeader leader = new ScriptedLeader();
        Transport coordinator = cluster.openNodeTransport("coordinator-1");
        resources.add(coordinator);
        coordinator.startServer(List.of(GuardedService.allow(leader, Role.TRUSTED_WORKER)));
        JobDefinition definition =
                createDefinition(Files.writeString(directory.resolve("input"), String.join("", LINES)));
        for (String workerId : List.of("trusted-1", "trusted-2")) {
            Transport transport = cluster.openNodeTransport(workerId);
            TaskRunner runner = new TaskRunner(
                    transport, new LocalClusterFiles(), _ -> (_, _, _, _, _, _) -> JobPlan.getDefaultInstance());
            resources.addAll(List.of(transport, runner));
            transport.startServer(runner.getServices());
            runner.start();
            workers.add(leader.acceptSession(workerId));
            workers.getLast().send(WorkerCommand.newBuilder().setDefineJob(definition));
        }
        // The first split reads two lines, so the first worker has partitions 1 and 2, and the second only 2.
        for (int split = 0; split < LINES.size(); split++) {
            assertThat(runTask(workers.get(Math.min(split, 1)), MapTask.newBuilder(), split)
                            .getOutcomes(0)
                            .hasFailure())
                    .isFalse();
        }
    }

    @AfterEach
    void stopWorkers() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void replayFailsUnlessItsStoresSupplyTheLocatedBytes() throws Exception {
        MapFinished incomplete = runTask(workers.getFirst(), createTask(1).setLocatesTraces(true), 0);
        assertThat(incomplete.hasTraceLocations()).isFalse();
        assertThat(incomplete.getOutcomes(0).getFailure().getMessage()).contains("1 of 3 slices");

        TraceLocations locations = runTask(workers.getFirst(), createTask(2).setLocatesTraces(true), 0)
                .getTraceLocations();
        assertThat(locations.getSplitIndexesList().stream().map(Bitmaps::decode))
                .containsExactly(RoaringBitmap.bitmapOf(0, 1, 2), RoaringBitmap.bitmapOf(0, 1));

        SliceOutcome outcome = runTask(workers.getLast(), createTask(1).setTraceBytes(locations.getSplitBytes(0)), 0)
                .getOutcomes(0);
        assertThat(outcome.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_STORE_LOST);
        assertThat(outcome.getFailure().getMessage()).endsWith("partition's " + locations.getSplitBytes(0) + " bytes");
    }

    private static JobDefinition createDefinition(Path input) {
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setReduceCount(LINES.size())
                .setOutputPath("/output")
                .addInputFiles(InputFile.newBuilder().setPath(input.toString()))
                .putSettings("mapred.mapper.new-api", "true")
                .putSettings("mapred.reducer.new-api", "true")
                .putSettings(MRJobConfig.PARTITIONER_CLASS_ATTR, DigitPartitioner.class.getName())
                .putSettings(MRJobConfig.NUM_REDUCES, Integer.toString(LINES.size()))
                .putSettings(FileOutputFormat.OUTDIR, "cordon:/output");
        for (int index = 0; index < LINES.size(); index++) {
            spec.addSplitsBuilder().setStart(2L * index).setLength(2).setTaskIndex(TASK_INDEXES.get(index));
        }
        return JobDefinition.newBuilder()
                .setJobId(1)
                .setSpec(spec)
                .setPlan(JobPlan.newBuilder().setPartitionCount(LINES.size()))
                .build();
    }

    private MapTask.Builder createTask(int storeCount) {
        ReduceTask.Builder traces = ReduceTask.newBuilder().setSliceCount(LINES.size());
        workers.subList(0, storeCount)
                .forEach(worker -> traces.addStoresBuilder()
                        .setJobId(1)
                        .setWorkerId(worker.workerId)
                        .setStoreId(1));
        return MapTask.newBuilder().setTraces(traces);
    }

    private static MapFinished runTask(Session worker, MapTask.Builder task, int splitIndex)
            throws InterruptedException {
        task.addJobsBuilder().setJobId(1).setSliceIndex(splitIndex).setStoreId(1);
        return worker.runTask(WorkerCommand.newBuilder().setMap(task)).getMapFinished();
    }
}
