package dev.cordon.runtime.hadoop;

import com.google.common.hash.Hashing;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapred.Counters;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.counters.GenericCounter;
import org.apache.hadoop.mapreduce.counters.LimitExceededException;

/**
 * Counters with Hadoop's names and default limits, but without its locks and resource bundle lookups. Not thread-safe.
 */
public final class TaskCounters {
    private static final String FRAMEWORK_GROUP = TaskCounter.class.getName();

    private final Map<String, Map<String, Cell>> cellsByGroup = new HashMap<>();
    private final Map<Enum<?>, Cell> cellsByConstant = new HashMap<>();
    private final List<Cell> cells = new ArrayList<>();
    private int userCounterCount;
    private long markCount;

    public Cell getCounter(Enum<?> name) {
        Cell cell = cellsByConstant.get(name);
        if (cell == null) {
            cell = getCounter(name.getDeclaringClass().getName(), name.name());
            cellsByConstant.put(name, cell);
        }
        cell.markUsed();
        return cell;
    }

    public Cell getCounter(String fullGroup, String fullName) {
        String group = truncate(fullGroup, MRJobConfig.COUNTER_GROUP_NAME_MAX_DEFAULT);
        String name = truncate(fullName, MRJobConfig.COUNTER_NAME_MAX_DEFAULT);
        Map<String, Cell> groupCells = cellsByGroup.computeIfAbsent(group, this::createGroup);
        Cell cell = groupCells.get(name);
        if (cell == null) {
            if (!group.equals(FRAMEWORK_GROUP) && ++userCounterCount > MRJobConfig.COUNTERS_MAX_DEFAULT) {
                throw new LimitExceededException(
                        "Too many counters: " + userCounterCount + " max=" + MRJobConfig.COUNTERS_MAX_DEFAULT);
            }
            cell = new Cell(group, name);
            groupCells.put(name, cell);
            cells.add(cell);
        }
        cell.markUsed();
        return cell;
    }

    private Map<String, Cell> createGroup(String group) {
        int userGroupCount = cellsByGroup.size() + (cellsByGroup.containsKey(FRAMEWORK_GROUP) ? 0 : 1);
        if (!group.equals(FRAMEWORK_GROUP) && userGroupCount > MRJobConfig.COUNTER_GROUPS_MAX_DEFAULT) {
            throw new LimitExceededException(
                    "Too many counter groups: " + userGroupCount + " max=" + MRJobConfig.COUNTER_GROUPS_MAX_DEFAULT);
        }
        return new HashMap<>();
    }

    /** In order of creation. Callers must not modify the list. */
    public List<Cell> getCells() {
        return cells;
    }

    public void addAll(TaskCounters other) {
        for (Cell cell : other.cells) {
            getCounter(cell.group, cell.name).increment(cell.value);
        }
    }

    /** Returns a copy of those used since the last call, and zeroes them. They stay valid, because job code may keep references to them. */
    public TaskCounters drain() {
        TaskCounters copy = new TaskCounters();
        for (Cell cell : cells) {
            if (cell.used) {
                copy.getCounter(cell.group, cell.name).increment(cell.value);
            }
            cell.used = false;
            cell.value = 0;
        }
        mark();
        return copy;
    }

    /** Starts a span of updates that {@link #rollBack} undoes; takes constant time. */
    public void mark() {
        markCount++;
    }

    /** Lists the counters that were used since the {@link #mark}, each followed by its value. */
    public List<Object> listUpdates() {
        List<Object> updates = new ArrayList<>();
        for (Cell cell : cells) {
            if (cell.markIndex == markCount) {
                updates.add(cell);
                updates.add(cell.value);
            }
        }
        return updates;
    }

    /** Returns a hash of the changes since the {@link #mark}, which does not depend on their order. */
    public long hashUpdates() {
        long hash = 0;
        for (Cell cell : cells) {
            if (cell.markIndex == markCount) {
                hash += Hashing.murmur3_128()
                        .newHasher()
                        .putUnencodedChars(cell.group)
                        .putInt(0)
                        .putUnencodedChars(cell.name)
                        .putLong(cell.value - cell.markedValue)
                        .hash()
                        .asLong();
            }
        }
        return hash;
    }

    public void rollBack() {
        for (Cell cell : cells) {
            if (cell.markIndex == markCount) {
                cell.value = cell.markedValue;
                cell.used = cell.markedUsed;
            }
        }
    }

    /** Whether both hold the same values, where an absent counter equals zero. */
    public boolean hasSameValues(TaskCounters other) {
        return collectNonzeroValues().equals(other.collectNonzeroValues());
    }

    private Map<List<String>, Long> collectNonzeroValues() {
        Map<List<String>, Long> values = new HashMap<>();
        for (Cell cell : cells) {
            if (cell.value != 0) {
                values.put(List.of(cell.group, cell.name), cell.value);
            }
        }
        return values;
    }

    /** Hadoop keeps one character less than its limit of an overlong name. */
    private static String truncate(String name, int limit) {
        return name.length() > limit ? name.substring(0, limit - 1) : name;
    }

    /** A counter of both APIs. */
    public final class Cell extends Counters.Counter {
        private final String group;
        private final String name;
        private long value;
        private boolean used;
        private boolean markedUsed;
        private long markedValue;
        private long markIndex = -1;

        private Cell(String group, String name) {
            this.group = group;
            this.name = name;
        }

        public String getGroup() {
            return group;
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public String getDisplayName() {
            return name;
        }

        @Override
        public long getValue() {
            return value;
        }

        @Override
        public void setValue(long newValue) {
            markUsed();
            value = newValue;
        }

        private void markUsed() {
            if (markIndex != markCount) {
                markIndex = markCount;
                markedValue = value;
                markedUsed = used;
            }
            used = true;
        }

        @Override
        public void increment(long amount) {
            setValue(value + amount);
        }

        @Override
        public Counter getUnderlyingCounter() {
            return this;
        }

        @Override
        public void write(DataOutput output) throws IOException {
            new GenericCounter(name, name, value).write(output);
        }

        @Override
        public void readFields(DataInput input) throws IOException {
            GenericCounter counter = new GenericCounter();
            counter.readFields(input);
            setValue(counter.getValue());
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }
    }
}
