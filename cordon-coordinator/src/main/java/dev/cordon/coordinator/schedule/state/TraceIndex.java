package dev.cordon.coordinator.schedule.state;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.TraceLocations;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The stores that hold the traces of each split. It is valid until one of the job's trace stores is lost. */
public final class TraceIndex {
    private final List<StoreReference> stores;
    private final List<RoaringBitmap> splitsByStore;
    private final List<Long> splitBytes;

    /** {@code stores} are those of the task that has answered with {@code locations}. */
    public TraceIndex(List<StoreReference> stores, TraceLocations locations) {
        this.stores = stores;
        splitsByStore =
                locations.getSplitIndexesList().stream().map(Bitmaps::decode).toList();
        splitBytes = locations.getSplitBytesList();
    }

    /** Adds the stores that the replay of {@code splitIndex} has to call, and the bytes that they must supply. */
    public void addStores(int splitIndex, MapTask.Builder replay) {
        replay.setTraceBytes(splitBytes.get(splitIndex));
        for (int index = 0; index < stores.size(); index++) {
            if (splitsByStore.get(index).contains(splitIndex)) {
                replay.getTracesBuilder().addStores(stores.get(index));
            }
        }
    }
}
