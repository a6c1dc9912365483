package dev.cordon.trusted.plan;

import com.google.common.collect.Iterables;
import dev.cordon.analysis.JobCode;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.storage.FileBlocks;
import dev.cordon.trusted.plan.record.RecordInputs;
import dev.cordon.trusted.plan.record.UnsupportedReadException;
import java.io.IOException;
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
        if (mappers.stream().noneMatch(mapper -> mapper.wiring.readsRecords())) {
            return mappers;
        }
        RecordInputs records = RecordInputs.planReads(
                code,
                mappers.getFirst().wiring.configuration(),
                mappers.stream().map(MapperInputs::describeReader).toList());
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

    /** Returns the mappers of a MultipleInputs job, or none unless TextInputFormat reads all its files. */
    static List<MapperInputs> listDelegates(JobSpec spec, JobWiring wiring, List<FileEntry> inputs) throws IOException {
        Map<String, Set<Integer>> fileIndexesByMapper = new TreeMap<>();
        for (Split split : spec.getSplitsList()) {
            String tag = TaggedSplits.findLineMapper(split);
            if (tag.isEmpty() || split.getFileIndex() < 0) {
                return List.of();
            }
            fileIndexesByMapper
                    .computeIfAbsent(wiring.delegatesToTags() ? tag : wiring.getMapper(), _ -> new TreeSet<>())
                    .add(split.getFileIndex());
        }
        boolean sharesFiles =
                fileIndexesByMapper.values().stream().mapToInt(Set::size).sum() != inputs.size();
        return sharesFiles
                ? List.of()
                : fileIndexesByMapper.entrySet().stream()
                        .map(entry -> new MapperInputs(
                                wiring.selectMapper(entry.getKey()),
                                entry.getValue().stream().map(inputs::get).toList()))
                        .toList();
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

    /** Returns {@code spec} with plain file splits. */
    static JobSpec removeTags(JobSpec spec) {
        JobSpec.Builder plain = spec.toBuilder();
        plain.getSplitsBuilderList().forEach(split -> split.clearClassName().clearSerialized());
        return plain.build();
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
