package dev.cordon.coordinator.schedule.dispatch;

import dev.cordon.coordinator.schedule.cost.LinkRateEstimator;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.JobSchedulingException;
import dev.cordon.coordinator.schedule.state.OffloadTask;
import dev.cordon.coordinator.schedule.state.Scan;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.MapperIndexes;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the block and the jobs of each task for the untrusted pool. */
final class OffloadTaskBuilder {
    private static final int MAX_UNMEASURED_SLICES = 2;

    private static final double MAX_TASK_LINK_SECONDS = 0.5;
    private static final double MAX_TASK_LINK_BYTES = 8e6;
    private static final long MIN_MAX_RESULT_BYTES = 16 * 1024;
    private static final double RESULT_SIZE_TOLERANCE = 3;
    /** The share of the link that may go to measuring jobs which are placed in the trusted pool. */
    private static final double PROBE_LINK_SHARE = 0.04;

    /** About what any task costs the trusted pool: its messages, and opening and decoding its block. */
    private static final double TASK_OVERHEAD_NANOS = 3e6;

    /** A job whose block takes less than this fraction of the pool's least task is cheap for that pool. */
    private static final int MAX_TASK_SHORTFALL = 8;

    /** Jobs wait for the plans of others only until the untrusted pool has this much work. */
    private static final double MAX_DEFERRED_SECONDS = 10;

    private record RunInput(JobQueue.Share share, String manifestHash) {
        RunInput(ScheduledJob job) {
            this(job.share, job.spec.getManifestHash());
        }
    }

    private final JobQueue jobs;
    private final LinkRateEstimator linkRate;
    private final LongSupplier newTaskId;
    /** The jobs that may leave, in order; then those that could fill the link by themselves, and the others. */
    private List<ScheduledJob> candidates = List.of();

    private List<ScheduledJob> linkBoundJobs = List.of();
    private List<ScheduledJob> cpuBoundJobs = List.of();
    private List<ScheduledJob> cheapJobs = List.of();

    /** The scans of which a job waits for its first result. */
    private Set<Scan> unmeasuredScans = Set.of();

    /** The inputs whose measured jobs start no task, because more jobs over them are about to be planned. */
    private Set<RunInput> deferredInputs = Set.of();

    private double minTaskNanos;
    private long nextProbeNanos = Long.MIN_VALUE;

    OffloadTaskBuilder(JobQueue jobs, LinkRateEstimator linkRate, LongSupplier newTaskId) {
        this.jobs = jobs;
        this.linkRate = linkRate;
        this.newTaskId = newTaskId;
    }

    /** Call after each placement decision. */
    void classifyJobs(int untrustedThreadCount) {
        double threadBytesPerNano = linkRate.getBytesPerSecond() / 1e9 / Math.max(1, untrustedThreadCount);
        minTaskNanos = TaskSize.getMinNanos(untrustedThreadCount);
        candidates = jobs.getOrder().stream().filter(ScheduledJob::mayOffload).toList();
        cheapJobs = candidates.stream().filter(OffloadTaskBuilder::isCheap).toList();
        unmeasuredScans = candidates.stream()
                .filter(job -> job.untrustedSlicesInFlight > 0
                        && !job.costs.hasLinkEstimate()
                        && !job.costs.areResultsUnusable())
                .map(job -> job.scan)
                .collect(Collectors.toSet());
        linkBoundJobs = new ArrayList<>();
        cpuBoundJobs = new ArrayList<>();
        for (ScheduledJob job : candidates) {
            boolean isLinkBound = getExpectedBytes(job, 1) > threadBytesPerNano * job.costs.getUntrustedNanos(1);
            (isLinkBound ? linkBoundJobs : cpuBoundJobs).add(job);
        }
    }

    /**
     * An idle pool would map all blocks for each job as soon as it is planned, and the trusted pool would then decode each
     * block once for each job. While every trusted worker has plans queued, none would complete a result anyway.
     */
    void deferInputs(double untrustedSeconds, Collection<WorkerSession> sessions) {
        deferredInputs =
                untrustedSeconds < MAX_DEFERRED_SECONDS && sessions.stream().allMatch(WorkerSession::hasQueuedPlan)
                        ? jobs.getAll().stream()
                                .filter(job -> job.phase == ScheduledJob.Phase.PLANNING)
                                .map(RunInput::new)
                                .collect(Collectors.toSet())
                        : Set.of();
    }

    /**
     * Takes one of the group's blocks for some jobs, or returns null. Link-bound jobs go first, but only while the link
     * has room. The others fill the task, so that neither the link nor the pool waits for the other.
     */
    @Nullable
    OffloadTask buildTask(int group, double taskNanos, boolean hasLinkRoom, long nowNanos) {
        for (ScheduledJob leader : hasLinkRoom ? candidates : cpuBoundJobs) {
            if (isEligible(leader, nowNanos)
                    && mayChooseBlock(leader)
                    && leader.ledger.findPending(leader.scan.getGroupSlices(group)) >= 0) {
                Draft draft = new Draft(leader, group, taskNanos, nowNanos);
                double maxBytes = Math.min(MAX_TASK_LINK_BYTES, linkRate.getBytesPerSecond() * MAX_TASK_LINK_SECONDS);
                if (hasLinkRoom) {
                    draft.addJobs(linkBoundJobs, maxBytes);
                }
                draft.addJobs(cpuBoundJobs, 2 * MAX_TASK_LINK_BYTES);
                if (hasLinkRoom) {
                    draft.addCheapJobs(maxBytes);
                }
                draft.addSmallRemainder(hasLinkRoom ? candidates : cpuBoundJobs, maxBytes);
                return draft.task;
            }
        }
        return null;
    }

    static UntrustedTask createMessage(OffloadTask task) {
        UntrustedTask.Builder message = UntrustedTask.newBuilder()
                .setTaskId(task.id)
                .setSanitizedId(task.scan.getSlice(task.slice).block().getSanitizedId());
        long sanitizedBytes = task.getSanitizedBytes();
        String path = task.scan.getSlice(task.slice).path();
        UntrustedJobSlice.Builder jobSlice = UntrustedJobSlice.newBuilder();
        for (OffloadTask.Part part : task.parts) {
            JobSchedulingException.runForJob(
                    part.job,
                    () -> message.addJobs(jobSlice.clear()
                            .setJobId(part.job.id)
                            .setSliceIndex(task.slice)
                            .setMapperIndex(
                                    part.job.hasSeveralMappers ? MapperIndexes.findMapperIndex(part.job.plan, path) : 0)
                            .setMinHeldBytes(MergePolicy.getMinHeldBytes(part.job))
                            .setMaxResultBytes(getMaxResultBytes(part.job, sanitizedBytes))));
        }
        return message.build();
    }

    /** Whether a block costs the job less outside, and loses it less inside, than a task of its own would cost. */
    private static boolean isCheap(ScheduledJob job) {
        double length = job.scan.getMeanLength();
        return job.costs.hasLinkEstimate()
                && !job.costs.areResultsUnusable()
                && Math.max(job.costs.getUntrustedNanos(length), -job.costs.getSavedNanos(length))
                        < TASK_OVERHEAD_NANOS;
    }

    /** A cheap job that was measured first would otherwise run through the blocks alone. */
    private boolean mayChooseBlock(ScheduledJob job) {
        if (job.costs.hasLinkEstimate() && !deferredInputs.isEmpty() && deferredInputs.contains(new RunInput(job))) {
            return false;
        }
        return !(unmeasuredScans.contains(job.scan)
                && (isCheap(job)
                        || (job.costs.hasLinkEstimate()
                                && job.costs.getUntrustedNanos(job.scan.getMeanLength())
                                        < minTaskNanos / MAX_TASK_SHORTFALL)));
    }

    private static boolean hasWorkToOffload(ScheduledJob job) {
        return job.phase == ScheduledJob.Phase.RUNNING
                && !job.reuse.isLookingUp
                && job.mayOffload()
                && job.ledger.getPendingCount() > 0;
    }

    private boolean isEligible(ScheduledJob job, long nowNanos) {
        if (!hasWorkToOffload(job)) {
            return false;
        }
        if (!job.offloaded) {
            return job.costs.needsUntrustedProbe()
                    && job.untrustedSlicesInFlight == 0
                    && (isLinkLimited(job) || nowNanos >= nextProbeNanos);
        }
        return job.costs.hasLinkEstimate() || job.untrustedSlicesInFlight < MAX_UNMEASURED_SLICES;
    }

    private static double getExpectedBytes(ScheduledJob job, long length) {
        return isLinkLimited(job) ? 0 : job.costs.getLinkBytes(length);
    }

    /** A result far above its job's estimate is only measured, so that neither a probe nor a change in the data floods the link. */
    private static long getMaxResultBytes(ScheduledJob job, long sanitizedBytes) {
        if (PlacementPolicy.isForced(job)) {
            return 0;
        }
        return MIN_MAX_RESULT_BYTES
                + (isLinkLimited(job)
                        ? 0
                        : (long) (RESULT_SIZE_TOLERANCE * job.costs.getLinkBytesBySanitizedSize(sanitizedBytes)));
    }

    /** Whether the job stays in the trusted pool only because others use the link better. */
    private static boolean isLinkLimited(ScheduledJob job) {
        return !job.offloaded && PlacementPolicy.savesTime(job.costs);
    }

    private final class Draft {
        private final ScheduledJob leader;
        private final int group;
        private final TaskSize size;
        private final long nowNanos;
        private @Nullable OffloadTask task;

        Draft(ScheduledJob leader, int group, double taskNanos, long nowNanos) {
            this.leader = leader;
            this.group = group;
            size = new TaskSize(taskNanos, TaskSize.MAX_SHARING_NANOS);
            this.nowNanos = nowNanos;
        }

        /** The first job chooses the block, and later ones join if they still need it. */
        void addJobs(List<ScheduledJob> offered, double maxBytes) {
            for (ScheduledJob job : offered) {
                if (task != null && (size.isFull() || task.linkBytes >= maxBytes)) {
                    return;
                }
                if (!mayAdd(job) || (task == null && !mayChooseBlock(job))) {
                    continue;
                }
                if (task == null) {
                    int slice = job.ledger.findPending(job.scan.getGroupSlices(group));
                    task = slice < 0 ? null : new OffloadTask(newTaskId.getAsLong(), group, job.scan, slice, nowNanos);
                }
                if (task != null) {
                    addJob(task, job);
                }
            }
        }

        /**
         * Cheap jobs join even a full task, and until the link has been congested also when they are placed inside.
         * Their estimates are noisy, and each block that one of them missed would need another task.
         */
        void addCheapJobs(double maxBytes) {
            for (ScheduledJob job : cheapJobs) {
                if (task != null
                        && task.linkBytes < maxBytes
                        && (job.offloaded || !linkRate.wasCongested())
                        && hasWorkToOffload(job)
                        && mayShareTask(job)) {
                    addJob(task, job);
                }
            }
        }

        /** Adds all jobs that still need the block if they are less work than the task. Each task costs a decoding inside. */
        void addSmallRemainder(List<ScheduledJob> offered, double maxBytes) {
            if (task == null) {
                return;
            }
            List<ScheduledJob> remainder = new ArrayList<>();
            double nanos = 0;
            double bytes = task.linkBytes;
            for (ScheduledJob job : offered) {
                if (mayAdd(job)) {
                    remainder.add(job);
                    nanos += job.costs.getUntrustedNanos(task.getLength());
                    bytes += getExpectedBytes(job, task.getLength());
                    if (nanos > task.cpuNanos || bytes > maxBytes) {
                        return;
                    }
                }
            }
            for (ScheduledJob job : remainder) {
                addJob(task, job);
            }
        }

        private boolean mayAdd(ScheduledJob job) {
            return mayShareTask(job) && isEligible(job, nowNanos);
        }

        private boolean mayShareTask(ScheduledJob job) {
            return (task == null || (job.scan == task.scan && job.ledger.isPending(task.slice)))
                    && jobs.mayJoin(job, leader);
        }

        private void addJob(OffloadTask target, ScheduledJob job) {
            double expectedBytes = getExpectedBytes(job, target.getLength());
            job.ledger.take(target.slice);
            job.costs.recordDispatch(true);
            target.addPart(job, expectedBytes);
            double jobNanos = job.costs.getUntrustedNanos(target.getLength());
            size.addJob(jobNanos);
            jobs.addService(job, jobNanos);
            if (!job.offloaded && expectedBytes > 0) {
                nextProbeNanos =
                        nowNanos + (long) (expectedBytes / linkRate.getBytesPerSecond() / PROBE_LINK_SHARE * 1e9);
            }
        }
    }
}
