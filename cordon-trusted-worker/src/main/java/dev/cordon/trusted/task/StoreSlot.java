package dev.cordon.trusted.task;

import dev.cordon.protocol.task.StoreReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** At most one store of a job, which a store with a higher ID replaces. Not thread-safe. */
final class StoreSlot {
    private final TaskServices services;
    private final long jobId;
    private @Nullable Store store;
    private long lowestNewStoreId = Long.MIN_VALUE;

    StoreSlot(TaskServices services, long jobId) {
        this.services = services;
        this.jobId = jobId;
    }

    Store openStore(long storeId) {
        if (store != null && holdsStore(storeId)) {
            return store;
        }
        StoreReference reference = StoreReference.newBuilder()
                .setJobId(jobId)
                .setWorkerId(services.workerId())
                .setStoreId(storeId)
                .build();
        if (storeId < lowestNewStoreId) {
            throw TaskException.forLostStores("Store " + storeId + " was dropped", List.of(reference));
        }
        dropStore(storeId - 1);
        lowestNewStoreId = storeId + 1;
        store = new Store(reference, services.spillSpace());
        return store;
    }

    boolean holdsStore(long storeId) {
        return store != null && store.getReference().getStoreId() == storeId;
    }

    @Nullable
    Store findStore() {
        return store;
    }

    /** Drops the stores up to {@code storeId}, also those that a queued task has not yet created. */
    void dropStore(long storeId) {
        lowestNewStoreId = Math.max(lowestNewStoreId, storeId + 1);
        if (store != null && store.getReference().getStoreId() <= storeId) {
            store.discard();
            store = null;
        }
    }
}
