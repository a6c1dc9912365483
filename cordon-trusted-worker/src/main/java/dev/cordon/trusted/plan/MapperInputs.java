package dev.cordon.trusted.plan;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.input.InputAdapter;
import dev.cordon.storage.FileBlocks;
import dev.cordon.trusted.plan.record.MapOutputs;
import dev.cordon.trusted.plan.record.RecordInputs;
import dev.cordon.trusted.plan.record.UnsupportedReadException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.hadoop.mapred.JobConf;

/** One mapper of a job, wired as if it were the only one, and the files that it reads. */
record MapperInputs(JobWiring wiring, List<FileEntry> files, RecordInputs records) {
    MapperInputs(JobWiring wiring, List<FileEntry> files) {
        this(wiring, files, RecordInputs.NONE);
    }

    /** Returns {@code mappers} with the plans by which they read typed tables. They all share one {@link RecordInputs}. */
    static List<MapperInputs> planReads(JobCode code, List<MapperInputs> mappers) throws UnsupportedReadException {
        if (mappers.isEmpty()) {
            return mappers;
        }
        MapOutputs outputs = mappers.getFirst().wiring.describeOutputs();
        boolean emitsRecords = !outputs.listLibraryClasses().isEmpty()
                && InputAdapter.find(mappers.getFirst().wiring.configuration()).isPresent();
        if (!emitsRecords && mappers.stream().noneMatch(mapper -> mapper.wiring.readsRecords())) {
            return mappers;
        }
        RecordInputs records = RecordInputs.planReads(
                code,
                mappers.getFirst().wiring.configuration(),
                mappers.stream().map(MapperInputs::describeReader).toList(),
                outputs);
        return mappers.stream().map(mapper -> mapper.addRecords(records)).toList();
    }

    private RecordInputs.Reader describeReader() {
        return new RecordInputs.Reader(
                wiring.getInputFormat(),
                wiring.hasReducer()
                        ? List.of(wiring.getMapper(), wiring.getKeyClass(), wiring.getValueClass())
                        : List.of(wiring.getMapper()),
                files.stream().map(FileEntry::getTable).distinct().toList());
    }

    private MapperInputs addRecords(RecordInputs planned) {
        JobConf configuration = JobConfigurations.copy(
                wiring.configuration(), wiring.configuration().getClassLoader());
        planned.createSettings().forEach(configuration::set);
        return new MapperInputs(new JobWiring(configuration), files, planned);
    }

    /** Returns the mappers of a MultipleInputs job, or none unless an adapter reads each of its files for one of them. */
    static List<MapperInputs> listDelegates(JobSpec spec, JobWiring wiring, List<FileEntry> inputs) throws IOException {
        // By mapper and input format.
        Map<List<String>, Set<Integer>> fileIndexes =
                new TreeMap<>(Comparators.lexicographical(Comparator.<String>naturalOrder()));
        FileRanges ranges = new FileRanges(inputs);
        for (Split split : spec.getSplitsList()) {
            TaggedSplits.Tag tag = TaggedSplits.readTag(split);
            for (Split range : ranges.listRanges(split)) {
                if (tag.inputFormat().isEmpty() || range.getFileIndex() < 0) {
                    return List.of();
                }
                fileIndexes
                        .computeIfAbsent(
                                List.of(
                                        wiring.delegatesToTags() ? tag.mapper() : wiring.getMapper(),
                                        tag.inputFormat()),
                                _ -> new TreeSet<>())
                        .add(range.getFileIndex());
            }
        }
        List<MapperInputs> mappers = fileIndexes.entrySet().stream()
                .map(entry -> new MapperInputs(
                        wiring.selectMapper(
                                entry.getKey().getFirst(), entry.getKey().getLast()),
                        entry.getValue().stream().map(inputs::get).toList()))
                .toList();
        // The settings that name the columns of rows are those of one table.
        return mappers.stream().mapToInt(mapper -> mapper.files.size()).sum() == inputs.size()
                        && mappers.stream()
                                .allMatch(mapper -> InputAdapter.find(mapper.wiring.configuration())
                                                .isPresent()
                                        && !mapper.wiring.readsRows())
                ? mappers
                : List.of();
    }

    /** Returns {@code JobPlan.mapper_indexes}. */
    static Map<String, Integer> indexPaths(List<MapperInputs> mappers) {
        Map<String, Integer> indexes = new TreeMap<>();
        for (int index = 0; index < mappers.size(); index++) {
            for (FileEntry file : mappers.get(index).files()) {
                indexes.put(file.getPath(), index);
            }
        }
        Map<String, Integer> runs = new HashMap<>();
        int previous = -1;
        for (Map.Entry<String, Integer> entry : indexes.entrySet()) {
            if (entry.getValue() != previous) {
                previous = entry.getValue();
                runs.put(entry.getKey(), previous);
            }
        }
        return runs;
    }

    /** Returns the splits of a job that reads only {@link #files}, from the {@code ranges} of all {@code inputs}. */
    JobSpec selectRanges(List<Split> ranges, List<FileEntry> inputs) {
        Map<String, Integer> indexesByPath = new HashMap<>();
        files.forEach(file -> indexesByPath.put(file.getPath(), indexesByPath.size()));
        JobSpec.Builder selected = JobSpec.newBuilder();
        for (Split range : ranges) {
            if (range.getFileIndex() < 0) {
                selected.addSplits(range);
            } else if (indexesByPath.get(inputs.get(range.getFileIndex()).getPath()) instanceof Integer index) {
                selected.addSplits(range.toBuilder().setFileIndex(index));
            }
        }
        return selected.build();
    }

    /** Leaves out the empty files, unless all are empty: their columns are only the policy's. */
    List<Table> listTables() {
        List<FileEntry> filled = files.stream()
                .filter(file -> (FileBlocks.isConverted(file) ? file.getConvertedLength() : file.getLength()) > 0)
                .toList();
        return (filled.isEmpty() ? files : filled)
                .stream().map(FileEntry::getTable).distinct().toList();
    }

    /** Returns -1 unless all tables have their labels in the same column. */
    int findLabelColumn() {
        List<Integer> indexes = listTables().stream()
                .map(table -> Iterables.indexOf(table.getColumnsList(), TableColumn::getHoldsLabels))
                .distinct()
                .toList();
        return indexes.size() == 1 ? indexes.getFirst() : -1;
    }
}
