package dev.cordon.cli;

import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.pool.EndedIncarnation;
import dev.cordon.protocol.pool.PoolMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Divides access records into those that the recoveries since the last {@code link open} have lost, and those that they kept. */
final class RecoveryHistory {
    private final String incarnationId;
    private final PoolMode mode;
    private final List<String> endedIds;
    private final Set<String> earlierIds = new TreeSet<>();
    private final List<AccessRecord> records = new ArrayList<>();
    private boolean hasPrunedLostRecords;

    RecoveryHistory(String incarnationId, PoolMode mode) {
        this.incarnationId = incarnationId;
        this.mode = mode;
        endedIds = mode.getEndedIncarnationsList().stream()
                .map(EndedIncarnation::getId)
                .toList();
        earlierIds.addAll(endedIds);
    }

    /** Takes each incarnation's records oldest first. */
    void addRecord(AccessRecord record) {
        record.getPrunedMillisByIncarnationMap().forEach((id, millis) -> hasPrunedLostRecords |= checkLost(id, millis));
        String id = record.getIncarnationId();
        if (checkLost(id, record.getCatalogMillis()) || id.equals(incarnationId) || endedIds.contains(id)) {
            records.add(record);
        }
    }

    private boolean checkLost(String id, long catalogMillis) {
        boolean isLost = isLost(id, catalogMillis);
        if (isLost) {
            earlierIds.add(id);
        }
        return isLost;
    }

    /** Catalog times are comparable only within an incarnation. One that is no ancestor of the current one is wholly lost. */
    private boolean isLost(String id, long catalogMillis) {
        if (id.isEmpty()
                || id.equals(incarnationId)
                || mode.getCheckedIncarnationIdsList().contains(id)) {
            return false;
        }
        int index = endedIds.indexOf(id);
        return index < 0 || catalogMillis > mode.getEndedIncarnations(index).getKeptMillis();
    }

    LostChanges findLostChanges() {
        LostChanges changes = new LostChanges();
        // An incarnation's kept records precede its lost ones, even if the coordinators' clocks differ.
        records.sort(Comparator.comparingInt((AccessRecord record) -> computeRank(record.getIncarnationId()))
                .thenComparing(record -> isLost(record.getIncarnationId(), record.getCatalogMillis())));
        for (AccessRecord record : records) {
            if (isLost(record.getIncarnationId(), record.getCatalogMillis())) {
                changes.addLostRecord(record);
            } else {
                changes.addKeptRecord(record);
            }
        }
        return changes;
    }

    /** The ancestors come first, then the wholly lost incarnations, then the current one. */
    private int computeRank(String id) {
        int index = endedIds.indexOf(id);
        return index >= 0 ? index : endedIds.size() + (id.equals(incarnationId) ? 1 : 0);
    }

    boolean hasPrunedLostRecords() {
        return hasPrunedLostRecords;
    }

    /** The incarnations whose lost changes {@link #findLostChanges} covers. */
    Set<String> getEarlierIncarnationIds() {
        return earlierIds;
    }
}
