package dev.cordon.trusted.reduce;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.TraceLocations;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.job.WorkerJob;
import dev.cordon.trusted.job.WorkerJobs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Checks the coverage of a job's trace stores, and finds those that each split's replay has to call. */
public final class TraceLocating extends Task {
    private final MapTask message;
    private final @Nullable WorkerJob job;
    private final FetchedPartition fetched;
    private TraceLocations locations = TraceLocations.getDefaultInstance();

    public TraceLocating(TaskServices services, MapTask message, WorkerJobs jobs, MapOutputEndpoint localStores) {
        this.message = message;
        job = jobs.findJob(message.getJobs(0).getJobId());
        fetched = new FetchedPartition(services, localStores);
    }

    @Override
    public long getTaskId() {
        return message.getTaskId();
    }

    @Override
    public Kind getKind() {
        return Kind.MAP;
    }

    @Override
    public void prepare() throws IOException {
        if (job == null) {
            throw TaskException.forCancellation();
        }
        List<Split> splits = job.loadResources().getSpec().getSplitsList();
        // Each store answers a query of partition 0 with the sizes of all its partitions.
        fetched.fetchStores(message.getTraces(), PartitionQuery.getDefaultInstance(), this);
        long[] splitBytes = new long[splits.size()];
        TraceLocations.Builder found = TraceLocations.newBuilder();
        for (PartitionLayout layout : fetched.listLayouts()) {
            RoaringBitmap splitIndexes = new RoaringBitmap();
            for (int index = 0; index < splitBytes.length; index++) {
                int partition = splits.get(index).getTaskIndex();
                splitBytes[index] += layout.getPartitionBytes(partition);
                // Partition 0 also carries the counters of every store.
                if (partition == 0 || layout.getPartitionBytes(partition) > 0) {
                    splitIndexes.add(index);
                }
            }
            found.addSplitIndexes(Bitmaps.encode(splitIndexes));
        }
        Arrays.stream(splitBytes).forEach(found::addSplitBytes);
        locations = found.build();
    }

    @Override
    public boolean needsCpuThread() {
        return false;
    }

    @Override
    public void run() {}

    @Override
    public WorkerEvent complete(@Nullable TaskFailure failure) {
        fetched.close();
        MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(getTaskId());
        SliceOutcome.Builder outcome = finished.addOutcomesBuilder();
        outcome.getStatisticsBuilder().setCpuNanos(fetched.getCpuNanos());
        if (failure == null) {
            finished.setTraceLocations(locations);
        } else {
            outcome.setFailure(failure);
        }
        return WorkerEvent.newBuilder().setMapFinished(finished).build();
    }
}
