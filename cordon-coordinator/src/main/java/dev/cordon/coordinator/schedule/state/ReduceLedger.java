package dev.cordon.coordinator.schedule.state;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.OutputKind;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.task.ReduceFinished;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reduce stage of one job. A partition is reduced by one task, or that task answers with key ranges, which are then
 * reduced by one task each. Ranges are cut from one set of stores, so they are valid only until a store is lost.
 */
public final class ReduceLedger {
    /**
     * The input of one task.
     *
     * @param range null for the whole partition
     * @param epoch raised whenever running tasks become void
     */
    public record Unit(
            int partition, int rangeIndex, @Nullable KeyRange range, int epoch) {
        /** Omits the keys of the range, which are sensitive. */
        @Override
        public String toString() {
            return "partition " + partition + ", range " + rangeIndex;
        }
    }

    private record SplitPartition(int rangeCount, Map<Integer, ReduceFinished> finishedRanges) {}

    private final Queue<Unit> pending =
            new PriorityQueue<>(Comparator.comparingLong((Unit unit) -> -getBytes(unit, Long.MAX_VALUE))
                    .thenComparingInt(Unit::partition)
                    .thenComparingInt(Unit::rangeIndex));
    private final Map<Integer, SplitPartition> splitPartitions = new HashMap<>();
    /** The results of each partition, in key order. */
    private final Map<Integer, List<ReduceFinished>> finishedPartitions = new TreeMap<>();
    /** Empty until the first task of partition 0 has answered. */
    private List<Long> partitionBytes = List.of();

    /** The running units that write outside the cluster. They have fetched their input, so no lost store voids them. */
    private final Map<Integer, Unit> writingUnitsByPartition = new HashMap<>();

    private int partitionCount;
    private int epoch;
    private boolean isSplitRejected;

    /** Starts the stage again with nothing kept. */
    public void restart(int newPartitionCount) {
        partitionCount = newPartitionCount;
        finishedPartitions.clear();
        writingUnitsByPartition.clear();
        repeatUnfinished();
    }

    /** Call after {@link #restart}, with the results that stay valid. */
    void restorePartitions(Map<Integer, ReduceFinished> results) {
        results.forEach((partition, result) -> finishedPartitions.put(partition, List.of(result)));
        pending.removeIf(unit -> results.containsKey(unit.partition()));
    }

    public void addWritingUnit(Unit unit) {
        writingUnitsByPartition.put(unit.partition(), unit);
    }

    boolean isFinishedOrWriting(int partition) {
        return finishedPartitions.containsKey(partition) || writingUnitsByPartition.containsKey(partition);
    }

    /** Whether some partition has yet to read the stores. */
    public boolean needsStores() {
        return getUnfinishedCount() > writingUnitsByPartition.size();
    }

    public boolean hasMapFiles() {
        return finishedPartitions.values().stream().flatMap(List::stream).anyMatch(ReduceFinished::getHasMapFiles);
    }

    /** Voids all running tasks, and the ranges of every partition that is not finished. */
    void repeatUnfinished() {
        epoch++;
        pending.clear();
        splitPartitions.clear();
        IntStream.range(0, partitionCount)
                .filter(partition -> !isFinishedOrWriting(partition))
                .forEach(partition -> pending.add(new Unit(partition, 0, null, epoch)));
    }

    /** Reduces each unfinished partition in one task from now on. */
    public void rejectSplit() {
        isSplitRejected = true;
        repeatUnfinished();
    }

    public boolean isSplitRejected() {
        return isSplitRejected;
    }

    boolean isCurrent(Unit unit) {
        return unit.epoch() == epoch || unit.equals(writingUnitsByPartition.get(unit.partition()));
    }

    public int getPendingCount() {
        return pending.size();
    }

    public int getUnfinishedCount() {
        return partitionCount - finishedPartitions.size();
    }

    /** Takes the largest pending unit, as far as sizes are known. */
    public Unit takeUnit() {
        return pending.remove();
    }

    Unit peekUnit() {
        return pending.element();
    }

    /** Returns null unless the whole {@code partition} is pending. */
    public @Nullable Unit tryTakePartition(int partition) {
        Unit unit = new Unit(partition, 0, null, epoch);
        return pending.remove(unit) ? unit : null;
    }

    public void requeue(Unit unit) {
        writingUnitsByPartition.remove(unit.partition());
        pending.add(new Unit(unit.partition(), unit.rangeIndex(), unit.range(), epoch));
    }

    /** Records a task's success; returns false when the ranges of its partition overlap or leave a gap. */
    public boolean accept(Unit unit, ReduceFinished finished) {
        int partition = unit.partition();
        writingUnitsByPartition.remove(partition);
        if (finished.getPartitionBytesCount() > 0) {
            List<Unit> units = List.copyOf(pending);
            pending.clear();
            partitionBytes = finished.getPartitionBytesList();
            pending.addAll(units);
        }
        if (finished.getRangesCount() > 0) {
            splitPartitions.put(partition, new SplitPartition(finished.getRangesCount(), new TreeMap<>()));
            for (int index = 0; index < finished.getRangesCount(); index++) {
                pending.add(new Unit(partition, index, finished.getRanges(index), epoch));
            }
            return true;
        }
        SplitPartition split = splitPartitions.get(partition);
        if (split == null) {
            finishedPartitions.put(partition, List.of(finished));
            return true;
        }
        split.finishedRanges().put(unit.rangeIndex(), finished);
        if (split.finishedRanges().size() == split.rangeCount()) {
            List<ReduceFinished> ranges = List.copyOf(split.finishedRanges().values());
            if (!areAdjacent(ranges)) {
                return false;
            }
            splitPartitions.remove(partition);
            finishedPartitions.put(partition, ranges);
        }
        return true;
    }

    /** The number of tasks whose results the finished partitions hold. */
    int getFinishedTaskCount() {
        return finishedPartitions.values().stream().mapToInt(List::size).sum();
    }

    /** The files that the ranges of one partition wrote under one path are concatenated. A later partition replaces a file, as a later task does. */
    public List<FileEntry> listFiles() {
        Map<String, FileEntry> files = new LinkedHashMap<>();
        for (List<ReduceFinished> ranges : finishedPartitions.values()) {
            Map<String, FileEntry> filesByPath = new LinkedHashMap<>();
            ranges.stream()
                    .flatMap(range -> range.getFilesList().stream())
                    .forEach(file -> filesByPath.merge(
                            file.getPath(),
                            file,
                            (first, second) -> first.toBuilder()
                                    .setLength(first.getLength() + second.getLength())
                                    .addAllBlocks(second.getBlocksList())
                                    .build()));
            files.putAll(filesByPath);
        }
        return files.values().stream()
                .map(file -> file.toBuilder().clearFromMapTask().build())
                .toList();
    }

    /** Whether two finished partitions have written or deleted a selected file of the same path. */
    public boolean hasCollidingFiles(Predicate<FileEntry> isSelected) {
        Set<String> paths = new HashSet<>();
        return !finishedPartitions.values().stream()
                .flatMap(ranges -> ranges.stream()
                        .flatMap(range -> range.getFilesList().stream())
                        .filter(file -> file.getOutputKind() != OutputKind.OUTPUT_KIND_DIRECTORY)
                        .filter(isSelected)
                        .map(FileEntry::getPath)
                        .distinct())
                .allMatch(paths::add);
    }

    public List<CounterValue> sumCounters() {
        Map<List<String>, CounterValue> sums = new LinkedHashMap<>();
        Stream<ReduceFinished> tasks = finishedPartitions.values().stream().flatMap(List::stream);
        tasks.flatMap(task -> task.getCountersList().stream())
                .forEach(counter -> sums.merge(
                        List.of(counter.getGroup(), counter.getName()),
                        counter,
                        (left, right) -> left.toBuilder()
                                .setValue(left.getValue() + right.getValue())
                                .build()));
        return List.copyOf(sums.values());
    }

    /** Returns {@code defaultBytes} until a task has reported the size of {@code unit}. */
    long getBytes(Unit unit, long defaultBytes) {
        KeyRange range = unit.range();
        if (range != null) {
            return range.getEstimatedBytes();
        }
        return unit.partition() < partitionBytes.size() ? partitionBytes.get(unit.partition()) : defaultBytes;
    }

    private static boolean areAdjacent(List<ReduceFinished> ranges) {
        return IntStream.range(1, ranges.size())
                .allMatch(index -> ranges.get(index - 1).getEndOffsetSum()
                        == ranges.get(index).getStartOffsetSum());
    }
}
