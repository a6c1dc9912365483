package dev.cordon.coordinator.schedule;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.schedule.cost.CostModel;
import dev.cordon.coordinator.schedule.dispatch.ReuseDispatcher;
import dev.cordon.coordinator.schedule.dispatch.UntrustedDispatcher;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.Scan;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.VerificationSampler;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.Fallback;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Starts, restarts and ends jobs, and adopts the stores that workers kept through a lost session or leader. */
final class JobLifecycle {
    private final Map<String, WorkerSession> sessions;
    private final JobQueue jobs;
    private final UntrustedDispatcher untrusted;
    private final ReuseDispatcher reuse;
    private final VerificationSampler sampler;
    private final JobCatalog catalog;
    private final UntrustedPool pool;
    private final Scheduler.Environment environment;

    JobLifecycle(
            Map<String, WorkerSession> sessions,
            JobQueue jobs,
            UntrustedDispatcher untrusted,
            ReuseDispatcher reuse,
            VerificationSampler sampler,
            JobCatalog catalog,
            UntrustedPool pool,
            Scheduler.Environment environment) {
        this.sessions = sessions;
        this.jobs = jobs;
        this.untrusted = untrusted;
        this.reuse = reuse;
        this.sampler = sampler;
        this.catalog = catalog;
        this.pool = pool;
        this.environment = environment;
    }

    void start(ScheduledJob job, JobPlan workerPlan) {
        if (JobLimits.checkReduceCount(workerPlan.getPartitionCount()).orElse(null) instanceof String problem) {
            fail(job, JobState.JOB_STATE_FAILED, problem);
            return;
        }
        byte[] codeDigest = Hashing.sha256()
                .newHasher()
                .putBytes(workerPlan.getUntrustedCode().getCode().asReadOnlyByteBuffer())
                .putBytes(workerPlan.getRedactedCode().asReadOnlyByteBuffer())
                .hash()
                .asBytes();
        JobPlan plan = workerPlan.toBuilder()
                .setUntrustedCodeDigest(ByteString.copyFrom(codeDigest))
                .build();
        job.hasStablePartitions = plan.getMapperTraits().getDeterministic() && !plan.getHasUnstablePartitions();
        plan.getExplanation().getReasonsList().forEach(job::addReason);
        // An earlier leader may have restarted the job under a more careful plan, which its stores still carry.
        JobPlan newest = plan;
        for (WorkerSession session : sessions.values()) {
            StoreState store = session.reportedStores.get(job.id);
            if (store != null && store.getPlan().getGeneration() > newest.getGeneration()) {
                newest = expandSummary(store.getPlan(), plan);
            }
        }
        if (plan.getUntrustedCode().getCode().size() > JobLimits.MAX_UNTRUSTED_CODE_BYTES) {
            job.addReason("the map stage stays inside, because its code exceeds "
                    + (JobLimits.MAX_UNTRUSTED_CODE_BYTES >> 20) + " MiB");
        } else if (plan.hasUntrustedCode()
                && job.spec.getPlacement() != Placement.PLACEMENT_TRUSTED
                && JobPlans.areEquivalent(
                        plan,
                        newest.toBuilder().setGeneration(plan.getGeneration()).build())) {
            defineUntrustedCode(job, plan.getUntrustedCode());
        }
        Scan scan = MapStrategy.of(newest).mapsBlocks() ? jobs.getBlockScan(job.inputs) : jobs.getSplitScan(job);
        boolean isNewScan = jobs.getAll().stream().noneMatch(other -> other.scan == scan);
        job.start(newest, scan);
        if (isNewScan && scan.isOfBlocks()) {
            untrusted.getGroups().locateBlocks(scan);
        }
        sessions.values().forEach(session -> adoptStore(session, job));
    }

    /** Returns the plan of a store's {@code summary}, with what that omits taken from the job's new {@code plan}. */
    private static JobPlan expandSummary(JobPlan summary, JobPlan plan) {
        JobPlan.Builder expanded = summary.toBuilder();
        if (plan.hasExplanation()) {
            expanded.setExplanation(plan.getExplanation());
        }
        if (!summary.getUntrustedCodeDigest().equals(plan.getUntrustedCodeDigest())) {
            // The code that filled the stores and sampled the cached dates is gone, so the job starts again inside.
            expanded.setGeneration(summary.getGeneration() + 1).clearCacheKey().clearSplitCacheKey();
        } else if (plan.hasRedactedCode() && summary.getIsolation() == Isolation.ISOLATION_SHARED) {
            expanded.setRedactedCode(plan.getRedactedCode());
        }
        return expanded.build();
    }

    /** Runs the job again under the plan that {@code fallback} gives. */
    void fallBack(ScheduledJob job, Fallback fallback, String reason) {
        job.plan = fallback.changePlan(job.plan, job.spec);
        if (fallback.includesFallback(Fallback.WHOLE_SPLITS)) {
            job.scan = jobs.getSplitScan(job);
        }
        if (!fallback.includesFallback(Fallback.TRUSTED_POOL)) {
            job.costs = new CostModel();
            if (job.untrustedCode != null) {
                defineUntrustedCode(
                        job,
                        job.untrustedCode.toBuilder().setIgnoresCombiner(true).build());
            }
        } else if (job.untrustedCode != null) {
            job.untrustedCode = null;
            job.offloaded = false;
            pool.releaseJob(job.id);
        }
        restart(job, reason);
    }

    private void defineUntrustedCode(ScheduledJob job, SealedCode code) {
        job.untrustedCode = code;
        pool.defineJob(job.id, code);
    }

    /** Discards all of the job's map output, and runs it again under its current plan. */
    void restart(ScheduledJob job, String reason) {
        job.addReason(reason);
        job.start(
                job.plan.toBuilder().setGeneration(job.plan.getGeneration() + 1).build(), job.scan);
        sessions.values().forEach(session -> session.redefineJob(job));
    }

    /** {@code isolation} is a fallback to a process of the job's own. */
    void restartIsolated(ScheduledJob job, Fallback isolation, String cause) {
        job.outOfMemoryCount = 0;
        fallBack(job, isolation, "the job runs in a process of its own, because " + cause);
    }

    /** Gives the worker no more of the job's tasks. When no worker is left, one of them plans the job again. */
    void excludeWorker(ScheduledJob job, WorkerSession session) {
        session.admission.excludeJob(job.id);
        if (job.phase == ScheduledJob.Phase.RUNNING
                && sessions.values().stream().allMatch(other -> other.admission.isExcluded(job.id))) {
            fallBack(
                    job,
                    Fallback.TRUSTED_POOL,
                    "restarted, because no worker that is left computes as the first ones did");
            sessions.values().forEach(other -> other.releaseJob(job.id));
            job.enterPhase(ScheduledJob.Phase.UNPLANNED);
        }
    }

    /** Runs the job again with one task that runs every mapper and reducer in the reference's order, or else fails it. */
    void restartAsOneTask(ScheduledJob job, String cause) {
        if (!job.writes.getAll().isEmpty()) {
            failAfterExternalWrite(job, cause);
        } else if (Fallback.SINGLE_TASK.isLegalFor(job.plan)) {
            fallBack(
                    job,
                    Fallback.SINGLE_TASK,
                    "one task runs all mappers and reducers, because several writers change one file");
        } else {
            fail(
                    job,
                    JobState.JOB_STATE_FAILED,
                    JobPlans.defersMapStage(job.plan)
                            ? cause
                            : cause + "; give each task its own file, or both stages the same JVM options");
        }
    }

    void adoptStore(WorkerSession session, ScheduledJob job) {
        StoreState store = job.phase == ScheduledJob.Phase.RUNNING ? session.reportedStores.get(job.id) : null;
        if (store == null || TaskAdoption.describesProcess(store)) {
            return;
        }
        session.reportedStores.remove(job.id);
        if (store.getRejectedHeldPartial()) {
            job.merging.rejectHeldPartials();
        }
        List<String> untrustedIds = store.getUntrustedWorkerIdsList();
        // A retry that has started since then has undone the cluster files of the store's tasks.
        if (!job.hasMapSideEffects()
                && JobPlans.areEquivalent(store.getPlan(), job.plan)
                && untrustedIds.stream().noneMatch(reuse::isRevoked)
                && job.ledger.adoptStore(session.workerId, store)) {
            untrustedIds.forEach(id -> job.untrustedWorkers.set(sampler.getWorkerIndex(id)));
            session.recordHeldJob(job);
        } else {
            session.defineJob(job);
            sendDropStore(job, session.workerId, store.getStoreId());
        }
    }

    void dropStore(ScheduledJob job, String workerId, long storeId) {
        if (job.ledger.dropStore(storeId) || job.replays.dropStore(storeId)) {
            job.onMapOutputLost();
            sendDropStore(job, workerId, storeId);
        } else if (job.merging.hasSegmentStore(workerId, storeId)) {
            job.onMapOutputLost();
        }
    }

    /** Drops all that the worker holds of the job's map output. */
    void dropStores(ScheduledJob job, String workerId) {
        Stream.of(job.ledger, job.replays)
                .flatMap(ledger -> ledger.getStores().stream())
                .filter(store -> store.workerId.equals(workerId))
                .toList()
                .forEach(store -> dropStore(job, workerId, store.storeId));
        if (job.merging.hasSegmentStore(workerId)) {
            job.onMapOutputLost();
        }
    }

    void fail(ScheduledJob job, JobState state, String failure) {
        if (job.phase != ScheduledJob.Phase.ENDING && job.phase != ScheduledJob.Phase.ENDED) {
            job.report.setFailure(failure);
            end(job, state);
        } else if (job.deferredEnd == null) {
            job.deferredEnd = () -> {
                job.report.setFailure(failure);
                end(job, state);
            };
        }
    }

    void failAfterExternalWrite(ScheduledJob job, String cause) {
        fail(
                job,
                JobState.JOB_STATE_FAILED,
                "the job has written outside the cluster (to a local file, a connection or a subprocess), and then "
                        + cause
                        + "; those writes may be incomplete, so check or remove them before the job runs again");
    }

    /** Ends a job whose partitions are all finished. */
    void commit(ScheduledJob job) {
        boolean hasWritten = !job.writes.getAll().isEmpty();
        if (hasWritten && job.reduces.hasCollidingFiles(file -> file.getFollowsLookup() && !file.getFromMapTask())) {
            failAfterExternalWrite(job, "two reducers changed the same file in the output directory");
            return;
        }
        if (job.plan.getHasSideEffects() && !hasWritten && job.reduces.hasCollidingFiles(_ -> true)) {
            // The later reducer may have chosen another name, appended or failed, had it seen the earlier one's file.
            fallBack(
                    job,
                    Fallback.SINGLE_REDUCE_TASK,
                    "one task runs all reducers, because two of them write a file of the same name");
            return;
        }
        JobLimits.checkCounters(job.reduces.sumCounters())
                .ifPresentOrElse(
                        problem -> {
                            // No client could read a report with so many counters.
                            job.reduces.restart(job.plan.getPartitionCount());
                            fail(job, JobState.JOB_STATE_FAILED, problem);
                        },
                        () -> end(job, JobState.JOB_STATE_SUCCEEDED));
    }

    void end(ScheduledJob job, JobState state) {
        job.enterPhase(ScheduledJob.Phase.ENDING);
        boolean succeeded = state == JobState.JOB_STATE_SUCCEEDED;
        JobReport report = job.buildReport(environment.getCurrentMillis())
                .setState(state)
                .clearWaitingReason()
                .build();
        var unused = catalog.endJob(
                        report, succeeded ? job.reduces.listFiles() : List.of(), Set.copyOf(job.acceptedAttemptNumbers))
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error != null && job.phase == ScheduledJob.Phase.ENDING) {
                                onEndFailed(job, state, Status.fromThrowable(error));
                            }
                        },
                        environment);
    }

    /** Frees everything that the ended job held. */
    void release(long jobId) {
        ScheduledJob job = jobs.remove(jobId);
        if (job != null) {
            job.enterPhase(ScheduledJob.Phase.ENDED);
            if (job.untrustedCode != null) {
                pool.releaseJob(jobId);
            }
        }
        sessions.values().forEach(session -> session.releaseJob(jobId));
    }

    private void onEndFailed(ScheduledJob job, JobState state, Status status) {
        String description = Objects.requireNonNullElse(
                status.getDescription(), status.getCode().name());
        if (state == JobState.JOB_STATE_SUCCEEDED && job.deferredEnd != null) {
            // If the commit took effect after all, the catalog keeps it.
            job.deferredEnd.run();
        } else if (state != JobState.JOB_STATE_SUCCEEDED || status.getCode() == Status.Code.UNAVAILABLE) {
            job.stateToRecord = state;
            job.backOff(environment.getNanos(), "the catalog is unavailable: " + description);
        } else if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
            job.enterPhase(ScheduledJob.Phase.RUNNING);
            if (!job.writes.getAll().isEmpty()) {
                failAfterExternalWrite(job, "its output files were lost: " + description);
            } else if (job.reduces.hasMapFiles()) {
                // Nothing repairs an unpublished blob, and the stores would supply the same ones again.
                restart(job, "restarted, because a file lost a replica before the commit");
            } else {
                job.discardReduceResults();
            }
            job.backOff(environment.getNanos(), description);
        } else if (status.getCode() == Status.Code.DATA_LOSS) {
            job.enterPhase(ScheduledJob.Phase.RUNNING);
            job.plan = job.plan.toBuilder().setHasSideEffects(true).build();
            job.awaitsMapTasks = !job.isMapped();
            if (!job.awaitsMapTasks) {
                restartAsOneTask(job, description);
            }
        } else {
            job.report.setFailure("the output could not be committed: " + description);
            end(job, JobState.JOB_STATE_FAILED);
        }
    }

    private void sendDropStore(ScheduledJob job, String workerId, long storeId) {
        WorkerSession session = sessions.get(workerId);
        if (session != null) {
            session.connection.send(WorkerCommand.newBuilder()
                    .setDropStore(StoreReference.newBuilder()
                            .setJobId(job.id)
                            .setWorkerId(workerId)
                            .setStoreId(storeId))
                    .build());
        }
    }
}
