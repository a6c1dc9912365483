package dev.cordon.trusted.task;

import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.jvm.JvmOptions;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.task.FetchMapOutputRequest;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.MapOutputSummary;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.job.ComputeEnvironment;
import dev.cordon.trusted.job.WorkerJob;
import dev.cordon.trusted.job.WorkerJobs;
import dev.cordon.trusted.reduce.MapOutputEndpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** The JVMs of a worker's isolated jobs: one for each job, or one for each stage when their JVM options differ. Thread-safe. */
final class JobProcesses implements MapOutputEndpoint.OtherProcesses {
    private final NodeConfig config;
    private final Path scratch;
    private final Map<Long, IsolatedJob> jobsById = new ConcurrentHashMap<>();
    /** The sender of the latest session. */
    private volatile CompletableFuture<Consumer<WorkerEvent>> sender = new CompletableFuture<>();

    JobProcesses(NodeConfig config, Path scratch) {
        this.config = config;
        this.scratch = scratch;
    }

    /** Returns whether the command is a task that a job's process will answer. Other commands reach the processes too. */
    synchronized boolean forwardCommand(WorkerCommand command, WorkerJobs jobs) {
        if (command.hasCancelTaskId() || command.hasDropStore() || command.hasPermitWriteTaskId()) {
            listProcesses().forEach(process -> process.sendCommand(command));
        }
        long jobId = command.hasMap()
                ? command.getMap().getJobs(0).getJobId()
                : command.getReduce().getJobId();
        WorkerJob job = jobs.findJob(jobId);
        // This JVM refuses the tasks of a job whose environment differs.
        if (job == null
                || job.getPlan().getIsolation() == Isolation.ISOLATION_SHARED
                || ComputeEnvironment.findDifference(job.getPlan().getEnvironmentMap())
                        .isPresent()) {
            return false;
        }
        jobsById.computeIfAbsent(jobId, _ -> new IsolatedJob(job))
                .getProcess(command.hasMap())
                .sendCommand(command);
        return true;
    }

    boolean containsJob(long jobId) {
        return jobsById.containsKey(jobId);
    }

    /** Describes the jobs for a new session's hello. Each event is in the result, or goes to {@code nextSender}, or both. */
    synchronized List<StoreState> retainJobs(CompletableFuture<Consumer<WorkerEvent>> nextSender) {
        sender = nextSender;
        return jobsById.values().stream()
                .map(isolated -> {
                    StoreState.Builder state = StoreState.newBuilder()
                            .setJobId(isolated.job.getJobId())
                            .setPlan(JobPlans.summarize(isolated.job.getPlan()));
                    isolated.processes.values().forEach(process -> process.retainTasks(state));
                    return state.build();
                })
                .toList();
    }

    private void sendEvent(WorkerEvent event) {
        var unused = sender.thenAccept(session -> session.accept(event));
    }

    /** Ends the processes of the jobs that {@code jobs} no longer holds under the same plan. */
    synchronized void stopReleasedJobs(WorkerJobs jobs) {
        jobsById.forEach((jobId, isolated) -> {
            if (jobs.findJob(jobId) != isolated.job) {
                jobsById.remove(jobId);
                isolated.processes.values().forEach(JobProcess::stop);
            }
        });
    }

    synchronized void stopAll() {
        listProcesses().forEach(JobProcess::stop);
        jobsById.clear();
    }

    void killSilentProcesses(long nowNanos) {
        listProcesses().forEach(process -> process.killIfSilent(nowNanos));
    }

    Map<Long, Long> getStalledJobIdsByTask() {
        Map<Long, Long> stalled = new HashMap<>();
        listProcesses().forEach(process -> stalled.putAll(process.getStalledJobIdsByTask()));
        return stalled;
    }

    @Override
    public @Nullable MapOutputSummary tryWritePartition(FetchMapOutputRequest request, OutputStream output)
            throws IOException {
        return jobsById.get(request.getStore().getJobId()) instanceof IsolatedJob job
                        && job.processes.get(job.mapOptions) instanceof JobProcess process
                ? process.writePartition(request, output)
                : null;
    }

    private Stream<JobProcess> listProcesses() {
        return jobsById.values().stream().flatMap(job -> job.processes.values().stream());
    }

    private final class IsolatedJob {
        final WorkerJob job;
        final JvmOptions mapOptions;
        final JvmOptions reduceOptions;
        final Map<JvmOptions, JobProcess> processes = new ConcurrentHashMap<>();

        IsolatedJob(WorkerJob job) {
            this.job = job;
            JobConf configuration = JobConfigurations.create(job.getSpec().getSettingsMap(), HadoopClassPath.LOADER);
            mapOptions = JvmOptions.forMapTasks(configuration);
            reduceOptions = job.getSpec().getReduceCount() == 0 ? mapOptions : JvmOptions.forReduceTasks(configuration);
        }

        JobProcess getProcess(boolean isMap) {
            return processes.compute(
                    isMap ? mapOptions : reduceOptions,
                    (options, existing) -> existing != null && !existing.hasEnded()
                            ? existing
                            : new JobProcess(
                                    config, scratch, job.getDefinition(), options, JobProcesses.this::sendEvent));
        }
    }
}
