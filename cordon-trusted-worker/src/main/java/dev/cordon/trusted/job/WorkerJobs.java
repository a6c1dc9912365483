package dev.cordon.trusted.job;

import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.trusted.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The jobs that a worker holds. Only one session at a time changes it. */
public final class WorkerJobs {
    private final TaskServices services;
    private final Map<Long, WorkerJob> jobs = new ConcurrentHashMap<>();
    private final Set<Long> definedInSession = ConcurrentHashMap.newKeySet();

    public WorkerJobs(TaskServices services) {
        this.services = services;
    }

    public @Nullable WorkerJob findJob(long jobId) {
        return jobs.get(jobId);
    }

    public void defineJob(JobDefinition definition) {
        WorkerJob held = jobs.get(definition.getJobId());
        if (held == null || !JobPlans.areEquivalent(held.getPlan(), definition.getPlan())) {
            releaseJob(definition.getJobId());
            jobs.put(definition.getJobId(), new WorkerJob(services, definition));
        }
        definedInSession.add(definition.getJobId());
    }

    public void releaseJob(long jobId) {
        definedInSession.remove(jobId);
        WorkerJob job = jobs.remove(jobId);
        if (job != null) {
            job.release();
        }
    }

    public void dropStore(StoreReference store) {
        WorkerJob job = jobs.get(store.getJobId());
        if (job != null) {
            job.dropStore(store.getStoreId());
            if (!definedInSession.contains(store.getJobId()) && job.findMainStore() == null) {
                releaseJob(store.getJobId());
            }
        }
    }

    /** After all tasks are cancelled: releases the jobs that have neither an intact store nor a process, and describes the other stores. */
    public List<StoreState> listIntactStores(LongPredicate hasProcess) throws InterruptedException {
        definedInSession.clear();
        List<StoreState> states = new ArrayList<>();
        for (Map.Entry<Long, WorkerJob> entry : jobs.entrySet()) {
            if (hasProcess.test(entry.getKey())) {
                continue;
            }
            entry.getValue().dropSessionStores();
            Store store = entry.getValue().findMainStore();
            StoreState.Builder state = store == null ? null : store.describeIfIntact();
            if (state == null) {
                releaseJob(entry.getKey());
            } else {
                states.add(state.setPlan(JobPlans.summarize(entry.getValue().getPlan()))
                        .build());
            }
        }
        return states;
    }

    public void enforceTimeouts(long nowNanos) {
        jobs.values().forEach(job -> job.enforceTimeouts(nowNanos));
    }

    /** Any thread may call this for jobs that have ended. */
    public void releaseJobs(LongPredicate hasEnded) {
        jobs.keySet().stream().filter(hasEnded::test).forEach(this::releaseJob);
    }

    public boolean isEmpty() {
        return jobs.isEmpty();
    }

    public void releaseAll() {
        jobs.keySet().forEach(this::releaseJob);
    }
}
