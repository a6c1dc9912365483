package dev.cordon.trusted.task;

import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.runtime.hadoop.isolation.HeapGuard;
import dev.cordon.runtime.shuffle.SpillSpace;
import dev.cordon.trusted.cache.ResultCache;
import dev.cordon.trusted.input.ClusterFiles;
import dev.cordon.trusted.input.WorkingDirectory;
import dev.cordon.trusted.job.JarCache;
import dev.cordon.trusted.job.JobLogs;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.job.WorkerJobs;
import dev.cordon.trusted.map.BlockMapping;
import dev.cordon.trusted.map.SegmentMapping;
import dev.cordon.trusted.map.SplitMapping;
import dev.cordon.trusted.reduce.MapOutputEndpoint;
import dev.cordon.trusted.reduce.Reduction;
import dev.cordon.trusted.reduce.TraceLocating;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.hadoop.fs.FileUtil;

/** Runs the tasks of the jobs in this JVM, which is a worker's or one job's own. */
final class JobHost implements AutoCloseable {
    /** The share of the heap for map output. Idle mappers may take as much; running tasks need the rest. */
    private static final double BUFFER_HEAP_FRACTION = 0.25;

    final TaskServices services;
    final WorkerJobs jobs;
    final MapOutputEndpoint mapOutput;
    final TaskQueue queue;

    /** Deletes what an earlier process left in {@code scratch}. Side files are linked in the process's working directory. */
    JobHost(
            Transport transport,
            ClusterFiles files,
            Path scratch,
            TaskQueue queue,
            MapOutputEndpoint.OtherProcesses otherProcesses)
            throws IOException {
        NodeConfig config = transport.getConfig();
        FileUtil.fullyDelete(scratch.toFile());
        Files.createDirectories(scratch);
        services = new TaskServices(
                config.getSelf().id(),
                transport,
                files,
                new JarCache(files, scratch.resolve("jars")),
                new JobLogs(config.directory().resolve("job-logs"), transport.getCoordinator()),
                new WorkingDirectory(
                        Path.of("").toAbsolutePath(),
                        scratch,
                        Files.isSameFile(Path.of("").toAbsolutePath(), config.directory())),
                new SpillSpace(scratch, (long) (Runtime.getRuntime().maxMemory() * BUFFER_HEAP_FRACTION)),
                new ResultCache(config.directory().resolve("cache")),
                scratch);

        jobs = new WorkerJobs(services);
        mapOutput = new MapOutputEndpoint(jobs, otherProcesses);
        this.queue = queue;
        HeapGuard.addEviction(() -> services.jars().evictIdleEntries(0));
    }

    void handleCommand(WorkerCommand command, Consumer<WorkerEvent> reply) {
        switch (command.getCommandCase()) {
            case DEFINE_JOB -> jobs.defineJob(command.getDefineJob());
            case RELEASE_JOB_ID -> jobs.releaseJob(command.getReleaseJobId());
            case DROP_STORE -> jobs.dropStore(command.getDropStore());
            case MAP -> queue.submit(createMapTask(command.getMap()), reply);
            case SEGMENT -> queue.submit(new SegmentMapping(services, command.getSegment(), jobs), reply);
            case REDUCE ->
                queue.submit(
                        new Reduction(services, command.getReduce(), jobs, mapOutput, queue.exclusiveProcess), reply);
            case CANCEL_TASK_ID -> queue.cancelTask(command.getCancelTaskId());
            case PERMIT_WRITE_TASK_ID -> queue.permitWrite(command.getPermitWriteTaskId());
            // The listing reads the disk, and must not wait behind running tasks.
            case CACHE_LOOKUP ->
                Thread.startVirtualThread(() -> reply.accept(WorkerEvent.newBuilder()
                        .setCacheListing(services.cache().listResults(command.getCacheLookup()))
                        .build()));
            case PLAN, HEARTBEAT, COMMAND_NOT_SET -> {}
        }
    }

    private Task createMapTask(MapTask message) {
        if (message.hasBlock()) {
            return new BlockMapping(services, message, jobs);
        }
        return message.getLocatesTraces()
                ? new TraceLocating(services, message, jobs, mapOutput)
                : new SplitMapping(services, message, jobs, mapOutput);
    }

    /** Enforces timeouts, and reports the stalled tasks. One thread calls this periodically. */
    Heartbeat monitorTasks() {
        jobs.enforceTimeouts(System.nanoTime());
        queue.abandonStuckTasks(System.nanoTime());
        return Heartbeat.newBuilder()
                .putAllStalledJobIdsByTask(queue.getStalledJobIdsByTask())
                .build();
    }

    @Override
    public void close() {
        queue.close();
        jobs.releaseAll();
    }
}
