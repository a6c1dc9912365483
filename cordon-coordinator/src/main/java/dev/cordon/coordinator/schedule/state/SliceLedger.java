package dev.cordon.coordinator.schedule.state;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.task.HeldPartial;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Coverage accounting for one job. Each slice is in exactly one state:
 *
 * <pre>
 * pending   -> in a task                     (take)
 * in a task -> stored | pending | reserved   (accept, requeue, reserveSlice)
 * stored    -> pending | reserved            (dropStore, reserveStores)
 * reserved  -> pending                       (releaseReservation)
 * pending   -> stored                        (adoptStore)
 * </pre>
 *
 * A slice is reserved while its worker has no session but may return with its store.
 */
public final class SliceLedger {
    private static final int MAX_RECENT_SLICES = 256;

    /** The scheduler's record of one store on a worker. */
    public static final class Store {
        public final String workerId;
        public final long storeId;
        /** The partials of covered slices that are still in the untrusted pool. */
        final HeldPartialLog heldPartials = new HeldPartialLog();

        long rowsMappedUntrusted;
        long rowsMappedTrusted;
        long rowsDeferred;
        long rowsReused;
        /** Belongs to {@link WorkerSession#openMainStore}. */
        @Nullable
        WorkerSession definingSession;

        private RoaringBitmap coverage = new RoaringBitmap();
        /** A night has thousands of stores, and a bitmap that is not in the processor's cache takes five misses to reach. */
        private final int[] recentSlices = new int[MAX_RECENT_SLICES];

        private int recentCount;
        private long byteCount;
        private boolean isDropped;

        private Store(String workerId, long storeId) {
            this.workerId = workerId;
            this.storeId = storeId;
        }

        /** Makes room for the next slice, which also loads the store into the processor's cache. */
        public void prepareAddition() {
            if (recentCount == recentSlices.length) {
                flushCoverage();
            }
        }

        private void addSlice(int slice) {
            prepareAddition();
            recentSlices[recentCount++] = slice;
        }

        private RoaringBitmap flushCoverage() {
            coverage.addN(recentSlices, 0, recentCount);
            recentCount = 0;
            return coverage;
        }

        private void addRows(MapStatistics statistics) {
            rowsMappedUntrusted += statistics.getRowsMappedUntrusted();
            rowsMappedTrusted += statistics.getRowsMappedTrusted();
            rowsDeferred += statistics.getRowsDeferred();
            rowsReused += statistics.getRowsReused();
        }
    }

    private final int sliceCount;
    /** The slices that are not pending in both pools. It grows with the job's progress, so a waiting job costs nothing. */
    private final BitSet taken = new BitSet();
    /** The pending slices whose untrusted result was unusable. They stay in {@code taken}. */
    private final RoaringBitmap pendingTrustedOnly = new RoaringBitmap();

    private final RoaringBitmap trustedOnly = new RoaringBitmap();
    /** For each location's sorted slices, an index before which none is pending. */
    private final Map<int[], int[]> cursors = new IdentityHashMap<>();

    private final Map<Long, Store> stores = new LinkedHashMap<>();
    private final Map<String, Store> mainStoresByWorker = new HashMap<>();
    private final Map<String, RoaringBitmap> reservedByWorker = new HashMap<>();
    /** The slices of each worker's lost tasks that must not be asked of the untrusted pool apart from its stored ones. */
    private final Map<String, BitSet> interruptedByWorker = new HashMap<>();
    /** The workers that had stored a slice when their session was lost. */
    private final Set<String> filledWorkerIds = new HashSet<>();
    /** A cache of {@code mainStoresByWorker}, by {@link WorkerSession#workerIndex}. It may hold dropped stores. */
    private @Nullable Store[] mainStores = {};

    private int pendingCount;
    private int storedCount;
    private long byteCount;
    private int holdingStoreCount;

    /** The slices that one attempt has stored, and that another may still add to a second store. */
    private final RoaringBitmap supersededSlices = new RoaringBitmap();
    /** Those of them whose store was dropped. They become pending once the other attempt has answered. */
    private final RoaringBitmap blockedSlices = new RoaringBitmap();

    SliceLedger(int sliceCount) {
        this.sliceCount = sliceCount;

        pendingCount = sliceCount;
    }

    public int getPendingCount() {
        return pendingCount;
    }

    public int getUnstoredCount() {
        return sliceCount - storedCount;
    }

    public boolean isComplete() {
        return storedCount == sliceCount && supersededSlices.isEmpty();
    }

    /** The estimated size of the stores' map output. */
    long getByteCount() {
        return byteCount;
    }

    boolean hasHeldPartials() {
        return holdingStoreCount > 0;
    }

    public Collection<Store> getStores() {
        return stores.values();
    }

    /** The stores that a reader of the job's output needs. */
    public List<StoreReference> listFilledStores(long jobId) {
        return stores.values().stream()
                .filter(store -> store.recentCount > 0 || !store.coverage.isEmpty())
                .map(store -> StoreReference.newBuilder()
                        .setJobId(jobId)
                        .setWorkerId(store.workerId)
                        .setStoreId(store.storeId)
                        .build())
                .toList();
    }

    /** Takes the first pending slice. */
    public int takeFirst() {
        int slice = taken.nextClearBit(0);
        take(slice);
        return slice;
    }

    public boolean isPending(int slice) {
        return !taken.get(slice);
    }

    public boolean isPendingTrustedOnly(int slice) {
        return pendingTrustedOnly.contains(slice);
    }

    /** The first of the sorted, distinct {@code slices} that is pending and may run in either pool, or -1. */
    public int findPending(int[] slices) {
        if (pendingCount == 0 || slices.length == 0) {
            return -1;
        }
        int[] cursor = cursors.computeIfAbsent(slices, _ -> new int[1]);
        int index = cursor[0];
        // A new leader's cursors start before millions of taken slices, so each step skips a whole run of them.
        while (index < slices.length && taken.get(slices[index])) {
            int pending = taken.nextClearBit(slices[index]);
            int endIndex = Math.min(slices.length, index + pending - slices[index]);
            int found = Arrays.binarySearch(slices, index + 1, endIndex, pending);
            index = found >= 0 ? found : -found - 1;
        }
        cursor[0] = index;
        return index < slices.length ? slices[index] : -1;
    }

    public int findPendingTrustedOnly() {
        return pendingTrustedOnly.isEmpty() ? -1 : pendingTrustedOnly.first();
    }

    public void clearCursors() {
        cursors.clear();
    }

    public void take(int slice) {
        if (taken.get(slice) && !pendingTrustedOnly.checkedRemove(slice)) {
            throw new IllegalStateException("slice " + slice + " is not pending");
        }
        taken.set(slice);
        pendingCount--;
    }

    /** Takes and returns those of {@code slices} that are pending in any pool. */
    public BitSet takePending(BitSet slices) {
        BitSet pending = (BitSet) slices.clone();
        pending.andNot(taken);
        taken.or(pending);
        if (!pendingTrustedOnly.isEmpty()) {
            RoaringBitmap inside = RoaringBitmap.and(pendingTrustedOnly, BitSetUtil.bitmapOf(slices));
            pendingTrustedOnly.andNot(inside);
            inside.forEach((int slice) -> pending.set(slice));
        }
        pendingCount -= pending.cardinality();
        return pending;
    }

    /** Bars those of {@code slices} that are pending in both pools from the untrusted one, and clears the others. Returns whether any is left. */
    public boolean keepInside(BitSet slices) {
        slices.andNot(taken);
        if (slices.isEmpty()) {
            return false;
        }
        taken.or(slices);
        RoaringBitmap barred = BitSetUtil.bitmapOf(slices);
        trustedOnly.or(barred);
        pendingTrustedOnly.or(barred);
        return true;
    }

    public void requeue(int slice) {
        requeue(RoaringBitmap.bitmapOf(slice));
    }

    /** Whether the slice was ever barred from the untrusted pool. */
    public boolean isTrustedOnly(int slice) {
        return trustedOnly.contains(slice);
    }

    public void requeueTrustedOnly(int slice) {
        trustedOnly.add(slice);
        pendingTrustedOnly.add(slice);
        pendingCount++;
    }

    /** The worker's main store, which is created when there is none. */
    public Store openMainStore(WorkerSession session, LongSupplier newStoreId) {
        if (session.workerIndex >= mainStores.length) {
            mainStores = Arrays.copyOf(mainStores, session.workerIndex + 1);
        }
        Store store = mainStores[session.workerIndex];
        if (store == null || store.isDropped) {
            store = mainStoresByWorker.computeIfAbsent(session.workerId, id -> createStore(id, newStoreId.getAsLong()));
            mainStores[session.workerIndex] = store;
        }
        return store;
    }

    Store createStore(String workerId, long storeId) {
        Store store = new Store(workerId, storeId);
        stores.put(storeId, store);
        return store;
    }

    /** As {@link #addSlice}, with the slice's rows and its held partial. */
    public void accept(Store store, int slice, SliceOutcome outcome) {
        addSlice(store, slice);
        store.addRows(outcome.getStatistics());
        recordStoreBytes(store, outcome.getStoreBytes());
        if (outcome.hasHeldPartial()) {
            addHeldPartials(
                    store,
                    List.of(outcome.getHeldPartial().toBuilder()
                            .clearKeySample()
                            .build()));
        }
    }

    void recordStoreBytes(Store store, long storeBytes) {
        if (!store.isDropped) {
            byteCount += storeBytes - store.byteCount;
            store.byteCount = storeBytes;
        }
    }

    private void addHeldPartials(Store store, List<HeldPartial> partials) {
        if (!store.isDropped && !partials.isEmpty()) {
            holdingStoreCount += store.heldPartials.isEmpty() ? 1 : 0;
            store.heldPartials.addPartials(partials);
        }
    }

    /** Records a mapped slice; requeues it if its store was dropped meanwhile. */
    void addSlice(Store store, int slice) {
        if (store.isDropped) {
            requeue(slice);
        } else {
            store.addSlice(slice);
            storedCount++;
        }
    }

    public void addSupersededTask(int slice) {
        supersededSlices.add(slice);
    }

    public void removeSupersededTask(int slice) {
        supersededSlices.remove(slice);
        if (blockedSlices.checkedRemove(slice)) {
            requeue(slice);
        }
    }

    /** Returns whether the store was known. */
    public boolean dropStore(long storeId) {
        Store store = stores.get(storeId);
        if (store != null) {
            requeue(removeStore(store));
        }
        return store != null;
    }

    /** Reserves the slices of the worker's main store and drops its others. Returns whether it had stored any slice. */
    public boolean reserveStores(String workerId) {
        int previousCount = storedCount;
        Store main = mainStoresByWorker.get(workerId);
        if (main != null) {
            reservedByWorker.computeIfAbsent(workerId, _ -> new RoaringBitmap()).or(removeStore(main));
        }
        List.copyOf(stores.values()).stream()
                .filter(store -> store.workerId.equals(workerId))
                .forEach(store -> dropStore(store.storeId));
        if (storedCount < previousCount) {
            filledWorkerIds.add(workerId);
        }
        return storedCount < previousCount;
    }

    public void reserveSlice(String workerId, int slice) {
        reservedByWorker.computeIfAbsent(workerId, _ -> new RoaringBitmap()).add(slice);
    }

    /** Marks a slice of {@link #reserveSlice} for {@link #keepInterruptedInside}. */
    public void markInterrupted(String workerId, int slice) {
        interruptedByWorker.computeIfAbsent(workerId, _ -> new BitSet()).set(slice);
    }

    /** Follows a worker's return. If its store is lost, all its slices are pending alike, and a missing one would stand out. */
    public void keepInterruptedInside(String workerId) {
        boolean hasLostStore = filledWorkerIds.remove(workerId) && !mainStoresByWorker.containsKey(workerId);
        if (interruptedByWorker.remove(workerId) instanceof BitSet slices && !hasLostStore) {
            keepInside(slices);
        }
    }

    public void releaseReservation(String workerId) {
        RoaringBitmap reserved = reservedByWorker.remove(workerId);
        if (reserved != null) {
            requeue(reserved);
        }
    }

    /** Counts on a main store that a worker reports; returns false unless all of its slices are pending. */
    public boolean adoptStore(String workerId, StoreState state) {
        RoaringBitmap coverage = Bitmaps.decode(state.getCoverage());
        if (mainStoresByWorker.containsKey(workerId)
                || (!coverage.isEmpty() && Integer.toUnsignedLong(coverage.last()) >= sliceCount)) {
            return false;
        }
        int[] slices = coverage.toArray();
        for (int slice : slices) {
            if (taken.get(slice)) {
                return false;
            }
        }
        Store store = createStore(workerId, state.getStoreId());
        for (int slice : slices) {
            taken.set(slice);
        }
        pendingCount -= slices.length;
        store.coverage = coverage;
        store.addRows(state.getStatistics());
        recordStoreBytes(store, state.getStoreBytes());
        addHeldPartials(store, state.getHeldPartialsList());
        storedCount += slices.length;
        mainStoresByWorker.put(workerId, store);
        return true;
    }

    /** Returns the store's slices. */
    private RoaringBitmap removeStore(Store store) {
        stores.remove(store.storeId);
        mainStoresByWorker.remove(store.workerId, store);
        recordStoreBytes(store, 0);
        holdingStoreCount -= store.heldPartials.isEmpty() ? 0 : 1;
        store.isDropped = true;
        storedCount -= store.flushCoverage().getCardinality();
        return store.coverage;
    }

    void requeue(RoaringBitmap lostSlices) {
        blockedSlices.or(RoaringBitmap.and(lostSlices, supersededSlices));
        RoaringBitmap slices = RoaringBitmap.andNot(lostSlices, supersededSlices);
        if (slices.isEmpty()) {
            return;
        }
        slices.stream().forEach(taken::clear);
        pendingCount += slices.getCardinality();
        int first = slices.first();
        cursors.forEach((location, cursor) -> {
            int found = Arrays.binarySearch(location, first);
            cursor[0] = Math.min(cursor[0], found >= 0 ? found : -found - 1);
        });
    }
}
